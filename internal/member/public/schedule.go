package public

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// maxPrepareLead gives a garbage collection time to end before the send instant.
	maxPrepareLead = 15 * time.Millisecond
	// pauseMargin extends the pause of private work on both sides of the send path.
	pauseMargin = 5 * time.Millisecond
	// startDelay is the least time from the start to the first dial. An outbox of
	// the default size loads within it.
	startDelay = 500 * time.Millisecond
	// maxRewindRounds is the largest backward step of ledger time that a member waits out.
	// It exceeds the step from which workers erase their later rounds.
	maxRewindRounds = 8
)

// sender is the schedule of the public half. Only Tick writes to it.
type sender struct {
	// incarnation is the random part of the protocol.Incarnation.
	seed, incarnation uint64
	run               shareRun
	// nextRound is the round that the writer should prepare, or 0.
	nextRound atomic.Uint64
	// arrivalRound is mailbox.View.ArrivalRound.
	arrivalRound atomic.Uint64
	// lastRound is the latest round with shares, and takenRound is the highest one taken from
	// the mailbox, both in epoch.
	lastRound, takenRound, epoch uint64
	// hasClockStepped is true from a large correction until the next submission.
	hasClockStepped bool
	// checkedRound is the latest round whose preparation time has been seen.
	checkedRound uint64
	// earlyRound is the next used round, or 0 once its early parts are prepared.
	earlyRound uint64
	// shares is nil between a submission and the preparation of the next one.
	shares *roundShares
	// deferredShares is nil, or for a later round that a header has preceded by another. Workers take an early part only once.
	deferredShares *roundShares
	// targetLead is what lead moves toward.
	targetLead time.Duration
	// lead is how long before a round its late parts start to leave, and earlyTime is the ledger time, in Unix
	// nanoseconds, at which the latest early parts leave.
	lead, earlyTime atomic.Int64
	isRepairWindow bool
	// hasSubmitted is true if the latest Tick has sent late parts.
	hasSubmitted bool
	// The times are monotonic. maintenanceTime is 0 before the first Tick, and sendTime is 0
	// unless parts of shares wait for it.
	startTime, maintenanceTime, catchUpTime, sendTime, sendWindowEnd time.Duration
}

// getPrepareLead returns how long before a round's start its shares are generated.
func getPrepareLead(configuration *ledger.Configuration) time.Duration {
	return min(maxPrepareLead, configuration.Parameters.RoundDuration/16)
}

// Tick does the public half's work that is due and returns the delay until the
// next call. Calls are sequential. An error means that randomness is unavailable.
func (n *Node) Tick() (delay time.Duration, err error) {
	defer func(startTime time.Duration) { n.recordTick(startTime, delay) }(n.options.Host.Now())
	s, host, state := n.sender, n.options.Host, n.chain.getState()
	if s.epoch != state.getEpoch() {
		n.renumberRounds(state.getEpoch())
	}
	if s.sendTime == 0 {
		n.followHeaders(state)
	}
	configuration := state.tip.Configuration
	wakeTime, err := n.advanceSubmission(state)
	if err != nil || s.sendTime != 0 {
		return max(0, wakeTime-host.Now()), err
	}
	if s.maintenanceTime == 0 {
		n.scheduleMaintenance(configuration, s.startTime+startDelay)
	}
	needsBlocks := false
	if host.Now() >= s.maintenanceTime {
		if correction := n.links.maintain(state); correction.Abs() > configuration.Parameters.RoundDuration/10 {
			s.hasClockStepped = true
		}
		needsBlocks, s.catchUpTime = n.links.takeCatchUpSignal(state), 0
		n.chain.scheduleStorageWork(s.checkedRound + s.seed)
		n.scheduleMaintenance(configuration, host.Now()+configuration.Parameters.RoundDuration/2)
		// The clock may have moved, so the next call computes the phase again.
		wakeTime = 0
	}
	if now := host.Now(); now >= s.catchUpTime && now >= s.startTime+startDelay {
		n.pollCatchUp(state, needsBlocks)
	}
	return max(0, min(wakeTime, s.maintenanceTime, max(s.catchUpTime, s.startTime+startDelay))-host.Now()), nil
}

// renumberRounds starts an epoch. The previous round duration may have numbered the present
// far higher, and no share of its configuration can be used any more.
func (n *Node) renumberRounds(epoch uint64) {
	n.sender.lastRound, n.sender.takenRound, n.sender.epoch = 0, 0, epoch
	n.sender.earlyRound = 0
	n.options.Mailbox.ReopenRounds()
}

// getMaintenancePhase spreads the members' maintenance over 60% to 90% of a round.
func (s *sender) getMaintenancePhase(configuration *ledger.Configuration) time.Duration {
	return configuration.Parameters.RoundDuration * time.Duration(600+s.seed%300) / 1000
}

// scheduleMaintenance selects the member's first maintenance instant after the
// monotonic time earliest.
func (n *Node) scheduleMaintenance(configuration *ledger.Configuration, earliest time.Duration) {
	ledgerTime := n.clock.Now().Add(earliest - n.options.Host.Now())
	n.sender.maintenanceTime = earliest + protocol.GetDelayUntilPhase(configuration, ledgerTime, n.sender.getMaintenancePhase(configuration))
}

// GetPauseDuration returns how long work that depends on the outbox must wait now, so
// that it delays neither the send path nor maintenance, which dials and closes.
func (n *Node) GetPauseDuration() time.Duration {
	return n.sender.getPauseDuration(n.chain.getState().tip.Configuration, n.clock.Now())
}

func (s *sender) getPauseDuration(configuration *ledger.Configuration, now time.Time) (pause time.Duration) {
	prepareLead, maintenancePhase := getPrepareLead(configuration), s.getMaintenancePhase(configuration)
	sendDuration := prepareLead + configuration.Parameters.SendWindow + 2*pauseMargin
	// In a short round one interval can end within another, in any order.
	for range 3 {
		instant := now.Add(pause)
		for _, interval := range [...]struct{ remaining, duration time.Duration }{
			{protocol.GetDelayUntilPhase(configuration, instant, maintenancePhase+pauseMargin), prepareLead + pauseMargin},
			{protocol.GetDelayUntilPhase(configuration, instant, configuration.Parameters.SendWindow+pauseMargin-s.getLead()), sendDuration},
			{s.getEarlyTime().Sub(instant) + configuration.Parameters.SendWindow + pauseMargin, sendDuration},
		} {
			if interval.remaining > 0 && interval.remaining <= interval.duration {
				pause += interval.remaining
				break
			}
		}
	}
	return pause
}

// HasPreparedParts reports whether parts of a submission wait for their send instant. Only
// the caller of Tick may call it, and the methods below.
func (n *Node) HasPreparedParts() bool { return n.sender.sendTime != 0 }

// GetSendWindow returns the monotonic times of the latest send window, and the limit for the packets that a slow path delays.
func (n *Node) GetSendWindow() (start, end, limit time.Duration) {
	parameters, end := n.chain.getState().tip.Configuration.Parameters, n.sender.sendWindowEnd
	return end - parameters.SendWindow, end, end + parameters.RoundDuration/4
}

// HasSubmitted reports whether the latest Tick sent late parts, which workers answer.
func (n *Node) HasSubmitted() bool { return n.sender.hasSubmitted }

// GetReplyDelay returns the least time from a submission to its round's frames.
func (n *Node) GetReplyDelay() time.Duration {
	parameters := n.chain.getState().tip.Configuration.Parameters
	return n.sender.getLead() + parameters.ReleaseOffset - parameters.SendWindow - pauseMargin
}
