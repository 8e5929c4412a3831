package member

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// The kinds of alarms.
const (
	// AlarmExcluded means that the member's submissions are repeatedly not accepted,
	// or that a group keeps it behind its start-up barrier.
	AlarmExcluded = "excluded"
	// AlarmDisconnected means that no worker of some group is reachable.
	AlarmDisconnected = "disconnected"
	// AlarmNoBlocks means that rounds are paused, or blocks are withheld.
	AlarmNoBlocks = "no_blocks"
	// AlarmClock means that a group reports a time that the others contradict.
	AlarmClock = "clock"
	// AlarmInvalidFrame means that a worker sent a frame that failed verification.
	AlarmInvalidFrame = "invalid_frame"
	// AlarmNotInRoster means that the configuration has none of the member's keys.
	AlarmNotInRoster = "not_in_roster"
	// AlarmOutbox means that queued entries cannot be sent. Cover traffic continues.
	AlarmOutbox = "outbox"
	// AlarmStorage means that verified blocks do not reach the disk. Cover traffic continues.
	AlarmStorage = "storage"
)

const (
	// alarmRounds is how long a condition may last without an alarm.
	alarmRounds = 3
	// maxStalledRounds is how long the chain may stay at one height without an alarm.
	maxStalledRounds = 2 * alarmRounds
	// alarmStallCount is the number of rounds without a block, out of the last 16,
	// that raises an alarm.
	alarmStallCount = 12
	// alarmMissLevel is the miss level of one worker that raises an alarm.
	alarmMissLevel = 2
	// alarmLifetimeRounds is how long an alarm stays after it was last raised.
	alarmLifetimeRounds = 60
)

// Health describes the public half of a member. Only AlarmOutbox, and what describes
// the disk, can depend on the outbox.
type Health struct {
	// Name is the member's name in the roster, or empty.
	Name string
	// Round is the current round by ledger time.
	Round uint64
	// ReleasedRound is the latest round whose block another member may already have.
	ReleasedRound uint64
	// IsCatchingUp is true from the start until the chain is current, or has stalled
	// for long enough to raise an alarm. It is also true while the store lags the chain.
	IsCatchingUp bool
	// MayLackBlocks is false only if every group is reachable and has recently reported a
	// height that the store has. An old tip then means that the ledger is paused.
	MayLackBlocks bool
	// SuspendedDuration is how far Round may be behind, because the machine's wall clock
	// has advanced that much more than its monotonic clock since an accepted submission.
	SuspendedDuration time.Duration
	// Configuration is the latest verified one, whose block may still wait for the disk.
	Configuration *ledger.Configuration
	// ParticipantCount is the anonymity set of the latest block, out of RosterSize.
	ParticipantCount, RosterSize int
	Groups                       [ledger.GroupCount]GroupHealth
	Alarms                       []Alarm
	// ClockOffset is ledger time minus the machine's clock.
	ClockOffset time.Duration
	// IsWritable is true once the chain has passed every round that an earlier
	// process of this member may have submitted for.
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
}

// Alarm is a condition that the member's operator must look at.
type Alarm struct{ Kind, Message string }

// RoundTraffic is the frames of one round.
type RoundTraffic struct {
	Round                      uint64
	UploadBytes, DownloadBytes int
	IsAccepted                 bool
}

// healthRecord is the part of links that exists for GetHealth and alarms.
type healthRecord struct {
	sentRoundCount, uploadBytes, downloadBytes uint64
	alarms                                     []activeAlarm
	// cutOffRounds counts consecutive rounds without a worker in some group, and
	// stalledRounds those in which the chain stayed at stalledHeight.
	cutOffRounds, stalledRounds int
	// stallHistory has bit i set if no block arrived i rounds ago.
	stallHistory  uint16
	stalledHeight uint64
	// unconfirmedRounds counts consecutive rounds with a current chain and no barrier round.
	unconfirmedRounds int
	// unstoredRounds counts the rounds for which the block at awaitedHeight has waited for the store.
	unstoredRounds int
	awaitedHeight  uint64
	suspension     suspension
	// reportedHeights[g] is the height in the latest welcome or report of group g.
	reportedHeights [ledger.GroupCount]uint64
	// reportTimes[g] is the SendTime of group g's latest report, which may have waited in a socket.
	reportTimes [ledger.GroupCount]int64
}

type activeAlarm struct {
	Alarm
	expiryTime time.Duration
	isLogged   bool
}

func (l *links) countDownload(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.health.downloadBytes += uint64(byteCount)
	if len(l.history) > 0 {
		l.history[len(l.history)-1].DownloadBytes += byteCount
	}
}

func (l *links) raiseAlarm(kind, message string) {
	lifetime := alarmLifetimeRounds * l.getRoundDuration()
	if kind == AlarmDisconnected || kind == AlarmNoBlocks || kind == AlarmNotInRoster || kind == AlarmStorage {
		// These are raised again every round while they hold.
		lifetime = l.getRoundDuration() / 2
	}
	index := slices.IndexFunc(l.health.alarms, func(a activeAlarm) bool { return a.Kind == kind })
	if index < 0 {
		index = len(l.health.alarms)
		l.health.alarms = append(l.health.alarms, activeAlarm{})
	}
	l.health.alarms[index].Alarm, l.health.alarms[index].expiryTime = Alarm{kind, message}, l.host.Now()+lifetime
}

func (l *links) hasUnloggedAlarm() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.health.alarms, func(a activeAlarm) bool { return !a.isLogged })
}

// logAlarms writes new alarms to the log, which may block, without the mutex.
func (l *links) logAlarms() {
	var alarms []Alarm
	l.mutex.Lock()
	for index := range l.health.alarms {
		if alarm := &l.health.alarms[index]; !alarm.isLogged {
			alarm.isLogged, alarms = true, append(alarms, alarm.Alarm)
		}
	}
	l.mutex.Unlock()
	for _, alarm := range alarms {
		l.logger.Warn("alarm", "kind", alarm.Kind, "detail", alarm.Message)
	}
}

// checkHealth runs once per round and raises the alarms for lasting conditions.
func (l *links) checkHealth(state *chainState) {
	h := &l.health
	cutOffGroup := slices.IndexFunc(l.workers[:], func(workers []*workerRecord) bool { return !slices.ContainsFunc(workers, (*workerRecord).isReady) })
	if h.cutOffRounds++; cutOffGroup < 0 {
		h.cutOffRounds = 0
	}
	if h.stalledRounds++; state.blockHeight != h.stalledHeight {
		h.stalledRounds, h.stalledHeight = 0, state.blockHeight
	}
	h.stallHistory = h.stallHistory<<1 | uint16(min(h.stalledRounds, 1))
	switch {
	case h.cutOffRounds > alarmRounds && l.key == nil:
		l.raiseAlarm(AlarmNotInRoster, fmt.Sprintf("configuration %d has none of this node's keys: ask the operators to admit it", l.configuration.Sequence))
	case h.cutOffRounds > alarmRounds:
		l.raiseAlarm(AlarmDisconnected, fmt.Sprintf("no worker of group %s has been reachable for %d rounds", l.configuration.Groups[cutOffGroup].Name, h.cutOffRounds))
	case h.stalledRounds > maxStalledRounds:
		l.raiseAlarm(AlarmNoBlocks, fmt.Sprintf("no block has arrived for %d rounds", h.stalledRounds))
	case bits.OnesCount16(h.stallHistory) >= alarmStallCount:
		l.raiseAlarm(AlarmNoBlocks, fmt.Sprintf("no block has arrived in %d of the last 16 rounds", bits.OnesCount16(h.stallHistory)))
	}
	recent := l.history[max(0, len(l.history)-alarmRounds):]
	if len(recent) == alarmRounds && !slices.ContainsFunc(recent, func(s submission) bool { return s.outcome&protocol.OutcomeMismatch == 0 }) {
		l.raiseAlarm(AlarmExcluded, fmt.Sprintf("the submissions of %d consecutive rounds up to %d were not accepted", alarmRounds, recent[alarmRounds-1].Round))
	}
	if h.unconfirmedRounds++; l.barrier.round != 0 || state.tip.Round+alarmRounds < l.configuration.RoundAt(l.clock.Now()) {
		h.unconfirmedRounds = 0
	}
	if h.unconfirmedRounds > alarmRounds {
		l.raiseAlarm(AlarmExcluded, fmt.Sprintf("this node may not write until every group confirms a height of at most %d: the confirmed heights are %v, with 0 for none",
			state.tip.Height, l.barrier.heights))
	}
	l.checkStorage(state)
	l.checkSuspension()
	now := l.host.Now()
	h.alarms = slices.DeleteFunc(h.alarms, func(a activeAlarm) bool { return now >= a.expiryTime })
}

func (l *links) checkStorage(state *chainState) {
	h, height := &l.health, l.chain.store.Tip().Height
	if h.unstoredRounds++; height >= h.awaitedHeight {
		h.unstoredRounds, h.awaitedHeight = 1, state.blockHeight
	}
	if h.unstoredRounds < alarmRounds {
		return
	}
	cause := "the disk is slow or hangs"
	if err := l.chain.storageErr.Load(); err != nil {
		cause = (*err).Error()
	}
	l.raiseAlarm(AlarmStorage, fmt.Sprintf("the ledger copy is at height %d of %d, and a block has waited for %d rounds: %s", height, state.blockHeight, h.unstoredRounds, cause))
}

// GetHealth returns the current state of the public half.
func (m *Member) GetHealth() Health {
	state, l := m.chain.getState(), m.links
	configuration := state.tip.Configuration
	health := Health{
		Round:            configuration.RoundAt(m.clock.Now()),
		ReleasedRound:    configuration.RoundAt(m.clock.Now().Add(-m.GetReplyDelay())),
		Configuration:    configuration,
		ParticipantCount: state.participantCount,
		RosterSize:       configuration.CountActiveMembers(),
		ClockOffset:      m.clock.GetWallOffset(),
	}
	if alarm := m.outboxAlarm.Load(); alarm != nil {
		health.Alarms = append(health.Alarms, *alarm)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	health.SentRoundCount, health.UploadBytes, health.DownloadBytes = l.health.sentRoundCount, l.health.uploadBytes, l.health.downloadBytes
	if l.key != nil {
		health.Name = l.configuration.Members[l.index].Name
		health.IsWritable = l.barrier.round != 0 && state.tip.Round >= l.barrier.round
	}
	storeHeight := m.chain.store.Tip().Height
	health.IsCatchingUp = storeHeight+alarmRounds < state.blockHeight ||
		!health.IsWritable && state.tip.Round < health.ReleasedRound && l.health.stalledRounds <= maxStalledRounds
	health.SuspendedDuration = l.getSuspendedDuration()
	reportAge := m.clock.Now().Sub(time.Unix(0, slices.Min(l.health.reportTimes[:]))) + health.SuspendedDuration
	health.MayLackBlocks = l.health.cutOffRounds > 0 || slices.Max(l.health.reportedHeights[:]) > storeHeight ||
		reportAge > maxStalledRounds*configuration.Parameters.RoundDuration
	for _, alarm := range l.health.alarms {
		health.Alarms = append(health.Alarms, alarm.Alarm)
	}
	health.Traffic = make([]RoundTraffic, len(l.history))
	for index, sent := range l.history {
		health.Traffic[index] = sent.RoundTraffic
	}
	for group := range uint8(ledger.GroupCount) {
		health.Groups[group] = l.getGroupHealth(group)
		health.Groups[group].Name = configuration.Groups[group].Name
	}
	return health
}

func (l *links) getGroupHealth(group uint8) GroupHealth {
	var health GroupHealth
	if active := selectActive(l.workers[group], l.host.Now()); active != nil {
		health.Worker, health.IsConnected = active.server.Name, true
		health.HasStandby = slices.ContainsFunc(l.workers[group], func(w *workerRecord) bool { return w != active && w.isReady() })
	}
	for _, sent := range l.history {
		if sent.outcome.IsBlamed(group) {
			health.MissCount++
		}
	}
	return health
}
