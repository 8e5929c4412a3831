package public

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/ledger"
)

// Health describes the public half of a member. Only what describes the disk can
// depend on the outbox.
type Health struct {
	// Name is the member's name in the roster, or empty.
	Name       string
	Membership mailbox.Membership
	// Round is the current round by ledger time.
	Round uint64
	// TipHeight is the highest verified height, which the store may still lack.
	TipHeight uint64
	// IsCatchingUp is true if CheckCaughtUp fails, and BehindCause is the text of its error.
	IsCatchingUp bool
	BehindCause  string
	// IsPaused is true if rounds are paused because a group has no quorum.
	IsPaused bool
	// IsDuplicate is true while the node stands down for an older process with its key, or any group reports one.
	IsDuplicate bool
	// Gap is the distance between the present used rounds.
	Gap ledger.Gap
	// ParticipantCount is the anonymity set of the latest block, out of RosterSize.
	ParticipantCount, RosterSize int
	Groups                       [ledger.GroupCount]GroupHealth
	Alarms                       []Alarm
	// ClockOffset is ledger time minus the machine's clock.
	ClockOffset time.Duration
	// SendLead is how long before a round's start its send window opens.
	SendLead time.Duration
	// IsWritable is true once the chain has passed every round that an earlier
	// process of this member may have submitted for, if the node sends shares.
	IsWritable bool
	// Traffic describes the latest rounds, oldest first.
	Traffic []RoundTraffic
	// The totals count round frames since the start, without TLS and catch-up.
	SentRoundCount, UploadBytes, DownloadBytes uint64
}

// GroupHealth describes the member's connections to one group.
type GroupHealth struct {
	// Worker is the name of the worker that gets the next submission.
	Name, Worker            string
	IsConnected, HasStandby bool
	// MissCount is the number of rounds in Traffic for which the group is blamed.
	MissCount int
	// IsPaused is true if the group pauses the rounds, because it has no quorum.
	IsPaused bool
	// Failure has the cause for each worker whose latest connection has failed.
	Failure string
}

// RoundTraffic is the frames of one round.
type RoundTraffic struct {
	Round                      uint64
	UploadBytes, DownloadBytes int
	IsAccepted                 bool
	// AbandonedPartCount counts the early parts that no late part followed on their connection,
	// and StripeRequestCount the requests to standbys.
	AbandonedPartCount, StripeRequestCount uint8
}

// GetHealth returns the current state of the public half. It takes no lock.
func (n *Node) GetHealth() Health {
	state, links := n.chain.getState(), n.links.state.Load()
	configuration, traffic := state.tip.Configuration, &links.traffic
	health := Health{
		Name: state.identity.name, Membership: state.identity.membership,
		Round: configuration.RoundAt(n.clock.Now()), ClockOffset: n.clock.GetWallOffset(), SendLead: n.sender.getLead(),
		TipHeight: state.tip.Height, Gap: state.gap,
		ParticipantCount: state.headers.latest[0].participantCount, RosterSize: configuration.CountActiveMembers(),
		Groups: links.groups, Alarms: slices.Clone(links.alarms), IsDuplicate: links.isDuplicate || links.hasDuplicateReport,
		IsPaused:       slices.ContainsFunc(links.groups[:], func(g GroupHealth) bool { return g.IsPaused }),
		SentRoundCount: traffic.sentRoundCount, UploadBytes: traffic.uploadBytes, DownloadBytes: traffic.downloadBytes,
	}
	health.IsWritable = n.canWrite(state, links) && links.barrierRound != 0 && state.tip.Round >= links.barrierRound
	if err := n.CheckCaughtUp(ReadBarrier{}); err != nil {
		health.IsCatchingUp, health.BehindCause = true, err.Error()
	}
	if traffic.sentRoundCount > 0 {
		health.Traffic = slices.Concat(traffic.earlier, []RoundTraffic{traffic.latest})
	}
	return health
}

// describeUnreachableGroups returns one text for each group without a connection.
func describeUnreachableGroups(groups [ledger.GroupCount]GroupHealth) (descriptions []string) {
	for _, group := range groups {
		if !group.IsConnected {
			descriptions = append(descriptions, fmt.Sprintf("no worker of group %s is reachable [%s]", group.Name, cmp.Or(group.Failure, "connecting")))
		}
	}
	return descriptions
}

// ListAlarms returns the Alarms of GetHealth.
func (n *Node) ListAlarms() []Alarm { return slices.Clone(n.links.state.Load().alarms) }
