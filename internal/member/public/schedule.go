package public

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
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
	seed, incarnation uint64
	// nextRound is the round that the writer should prepare, or 0.
	nextRound atomic.Uint64
	// lastRound is the latest round with shares, and takenRound is the highest one taken from
	// the mailbox, both in epoch.
	lastRound, takenRound, epoch uint64
	// hasClockStepped is true from a large correction until the next submission.
	hasClockStepped bool
	// checkedRound is the latest round whose preparation time has been seen.
	checkedRound uint64
	prepared     *preparedRound
	// The times are monotonic. maintenanceTime is 0 before the first Tick.
	startTime, maintenanceTime, catchUpTime, sendWindowEnd time.Duration
}

// getPrepareLead returns how long before a round's start its shares are generated.
func getPrepareLead(configuration *ledger.Configuration) time.Duration {
	return min(maxPrepareLead, configuration.Parameters.RoundDuration/16)
}

// Tick does the public half's work that is due and returns the delay until the
// next call. Calls are sequential. An error means that randomness is unavailable.
func (n *Node) Tick() (time.Duration, error) {
	s, host, state := n.sender, n.options.Host, n.chain.getState()
	if s.epoch != state.getEpoch() {
		n.renumberRounds(state.getEpoch())
	}
	configuration := state.tip.Configuration
	ledgerTime, prepareLead := n.clock.Now(), getPrepareLead(configuration)
	wakeTime := host.Now() + protocol.GetDelayUntilPhase(configuration, ledgerTime, -prepareLead)
	if round := configuration.RoundAt(ledgerTime.Add(prepareLead)); round != s.checkedRound {
		s.checkedRound = round
		if err := n.beginRound(state, round, ledgerTime); err != nil {
			return 0, err
		}
	}
	if s.prepared != nil {
		if delay := s.prepared.sendTime - host.Now(); delay > 0 {
			return delay, nil
		}
		n.links.sendShares(s.prepared.header, s.prepared.shares)
		s.nextRound.Store(s.prepared.header.Round + 1)
		s.prepared = nil
		n.publishView()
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
	n.options.Mailbox.ReopenRounds()
}

// beginRound reports whether the member can submit as self, and whether it may send shares
// instead of a probe. A process starts with a probe, so that the workers have heard any older
// process with the same key before this one competes with it.
func (l *links) beginRound(self *identity) (canSubmit, canSendShares bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pool.configure(self)
	return self.key != nil && slices.Contains(l.timing.hasReported[:], true),
		l.timing.isSynchronized && self.membership == mailbox.MembershipActive && l.history.totals.sentRoundCount > 0 && !l.duplicate.isStandingDown()
}

// beginRound prepares the submission for round unless it is too late for it.
func (n *Node) beginRound(state *chainState, round uint64, now time.Time) error {
	s, configuration := n.sender, state.tip.Configuration
	canSubmit, canSendShares := n.links.beginRound(state.identity)
	if !canSubmit {
		s.nextRound.Store(0)
		n.publishView()
		return nil
	}
	if round == 0 || now.Sub(configuration.RoundStart(round)) > configuration.Parameters.SubmissionDeadline {
		return nil
	}
	var err error
	s.sendWindowEnd = n.options.Host.Now() + configuration.RoundStart(round).Sub(n.clock.Now()) + configuration.Parameters.SendWindow
	s.prepared, err = n.prepareRound(state, round, canSendShares && s.claimRound(round))
	return err
}

// claimRound reports whether the submission for round holds shares. After a long backward
// step of the clock, that includes rounds whose earlier shares were beyond the attempt window,
// and so publicly zeros. It excludes rounds that the mailbox has closed or that the writer has
// not prepared: their shares would be known to be zeros while those of other members are not.
func (s *sender) claimRound(round uint64) bool {
	isUnprepared := s.hasClockStepped && round != s.nextRound.Load()
	s.hasClockStepped = false
	if round+maxRewindRounds < s.lastRound {
		s.lastRound = s.takenRound
	}
	if isUnprepared || round <= s.lastRound {
		return false
	}
	s.lastRound = round
	return true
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
	lead, maintenancePhase := getPrepareLead(configuration), s.getMaintenancePhase(configuration)
	// In a short round the first interval can end within the second.
	for _, interval := range [...]struct{ start, end time.Duration }{
		{maintenancePhase - lead, maintenancePhase + pauseMargin},
		{-lead - pauseMargin, configuration.Parameters.SendWindow + pauseMargin},
	} {
		if remaining := protocol.GetDelayUntilPhase(configuration, now.Add(pause), interval.end); remaining <= interval.end-interval.start {
			pause += remaining
		}
	}
	return pause
}

// HasPreparedRound reports whether a submission waits for its send instant. Only the
// caller of Tick may call it.
func (n *Node) HasPreparedRound() bool { return n.sender.prepared != nil }

// GetSendWindowEnd returns the monotonic time at which the send window of the latest
// prepared round ends. Only the caller of Tick may call it.
func (n *Node) GetSendWindowEnd() time.Duration { return n.sender.sendWindowEnd }

// GetReplyDelay returns the least time from a submission to its round's frames.
func (n *Node) GetReplyDelay() time.Duration {
	parameters := n.chain.getState().tip.Configuration.Parameters
	return parameters.ReleaseOffset - parameters.SendWindow - pauseMargin
}
