package mailbox

import (
	"cmp"
	"errors"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// ErrBehind means that the node cannot show that it has the latest blocks. A retry
// succeeds once it has caught up, so the HTTP status is 503.
var ErrBehind = errors.New("the node has not caught up")

// Membership is the node's status in the roster.
type Membership string

// The values of Membership. Only an active member sends shares.
const (
	// MembershipUnknown means that no configuration has had one of the node's keys.
	MembershipUnknown Membership = "unknown"
	// MembershipPending means that the member is admitted and not yet activated.
	MembershipPending Membership = "pending"
	MembershipActive  Membership = "active"
	MembershipRevoked Membership = "revoked"
	// MembershipKeyReplaced means that the member's current key is not among the node's keys.
	MembershipKeyReplaced Membership = "key_replaced"
)

// View is an immutable snapshot of what the public half has verified. A reader must
// not modify its slices.
type View struct {
	// Tip is verified, and may be ahead of the store.
	Tip ledger.Tip
	// HeaderRound is the round of the latest certified header. If that is above Tip, all rounds
	// since Tip have had a decoded table, and their blocks have not arrived yet.
	HeaderRound uint64
	// NamedRounds is that of the latest certified header.
	NamedRounds uint32
	// Summaries holds consecutive heights that end at Tip. The heights between the
	// store's tip and GetFirstHeight are a gap: certified, and not yet readable. The store
	// fills a gap in ascending order. A gap can appear between any two views.
	Summaries []*ledger.Summary
	// Membership follows from Tip.Configuration.
	Membership Membership
	// Epoch changes when a new round duration renumbers the rounds after Tip.Round.
	// NextRound may then decrease, and no attempt for those rounds can be certified.
	Epoch uint64
	// NextRound is the round of the next Take; 0 means that nothing is sent.
	NextRound uint64
	// ArrivalRound is the round after the latest one whose take has passed, used or not.
	ArrivalRound uint64
	// SessionKeys are those of NextRound. A missing one is zero.
	SessionKeys [ledger.GroupCount]attempt.PublicKey
	// Admission applies to NextRound.
	Admission ledger.Admission
	// BarrierRound bounds the rounds in which a previous process of this member
	// can have sent. No attempt is made while it is 0 or above Tip.Round.
	BarrierRound uint64
	// IsDuplicate is true while the node stands down for another process with its key.
	IsDuplicate bool
	// HasDuplicateReport is true while any group reports such a process. One group does not make the node stand down.
	HasDuplicateReport bool
	// IsDuplicateUnknown is true until workers have answered enough shares to have reported such a process.
	IsDuplicateUnknown bool
	// AcceptedRounds lists the recent rounds in which the groups reported this
	// member's share accepted.
	AcceptedRounds []uint64
	// AttendedRounds adds the rounds in which a majority of the groups had this process's share, and
	// reported no other process. Both lists ascend.
	AttendedRounds []uint64
}

// GetFirstHeight returns the height of the first summary, or Tip.Height+1 without one.
func (v *View) GetFirstHeight() uint64 { return v.Tip.Height + 1 - uint64(len(v.Summaries)) }

// HasGap reports whether a height up to Tip is neither in a store whose tip is at
// storeHeight nor in Summaries.
func (v *View) HasGap(storeHeight uint64) bool { return storeHeight+1 < v.GetFirstHeight() }

// FindSummary returns the summary of height, or nil if Summaries lacks it.
func (v *View) FindSummary(height uint64) *ledger.Summary {
	if height < v.GetFirstHeight() || height > v.Tip.Height {
		return nil
	}
	return v.Summaries[height-v.GetFirstHeight()]
}

// AllowsAttempts reports whether attempts may be offered for NextRound.
func (v *View) AllowsAttempts() bool {
	return v.BarrierRound != 0 && v.Tip.Round >= v.BarrierRound && v.NextRound > v.Tip.Round && v.IsInAttemptWindow(v.NextRound)
}

// GetRoundID identifies NextRound.
func (v *View) GetRoundID() attempt.Round {
	return attempt.Round{LedgerID: v.Tip.LedgerID, ConfigurationHash: v.Tip.Configuration.Hash(), Number: v.NextRound}
}

// ComputeKeysDigest returns what an offer for NextRound must name.
func (v *View) ComputeKeysDigest() attempt.Digest {
	return attempt.ComputeDigest(v.GetRoundID(), v.SessionKeys)
}

// IsInAttemptWindow reports whether the latest header is recent enough for an attempt in round.
// The next process derives its barrier from this limit.
func (v *View) IsInAttemptWindow(round uint64) bool { return round <= v.GetWindowEnd() }

// GetWindowEnd returns the last round that the latest header names. No earlier header names a later one.
func (v *View) GetWindowEnd() uint64 {
	return protocol.GetAttemptWindowEnd(v.Tip.Configuration.Parameters.RoundDuration, max(v.Tip.Round, v.HeaderRound), v.NamedRounds)
}

// GetArrivalRound returns the first round that could carry an entry submitted at now if every round
// were used. The view stands still while the member is cut off.
func (v *View) GetArrivalRound(now time.Time) uint64 {
	return max(cmp.Or(min(v.ArrivalRound, v.NextRound), v.NextRound), v.Tip.Round+1, v.Tip.Configuration.RoundAt(now))
}
