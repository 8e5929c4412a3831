package member

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/member/private/writer"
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
	// catchUpInterval is the grid on which consecutive catch-up requests leave.
	catchUpInterval = 50 * time.Millisecond
)

// sender is the schedule of the public half. Only Tick writes to it.
type sender struct {
	mailbox *writer.Mailbox
	seed    uint64
	// nextRound is the round that the writer should prepare, or 0.
	nextRound atomic.Uint64
	// isScanDue asks processLedger, which clears it, to scan stored blocks.
	isScanDue atomic.Bool
	// lastRound is the latest round with shares, and takenRound is the highest one taken from
	// the mailbox, since startRound, the StartRound of the latest configuration, last changed.
	lastRound, takenRound, startRound uint64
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
func (m *Member) Tick() (time.Duration, error) {
	s, host, state := m.sender, m.options.Host, m.chain.getState()
	configuration := state.tip.Configuration
	ledgerTime, prepareLead := m.clock.Now(), getPrepareLead(configuration)
	wakeTime := host.Now() + protocol.GetDelayUntilPhase(configuration, ledgerTime, -prepareLead)
	if round := configuration.RoundAt(ledgerTime.Add(prepareLead)); round != s.checkedRound {
		s.checkedRound = round
		if err := m.beginRound(state, round, ledgerTime); err != nil {
			return 0, err
		}
	}
	if s.prepared != nil {
		if delay := s.prepared.sendTime - host.Now(); delay > 0 {
			return delay, nil
		}
		m.links.sendShares(s.prepared.header, s.prepared.shares)
		s.nextRound.Store(s.prepared.header.Round + 1)
		s.prepared = nil
		m.signalWork()
	}
	if s.maintenanceTime == 0 {
		m.scheduleMaintenance(configuration, s.startTime+startDelay)
	}
	needsBlocks := false
	if host.Now() >= s.maintenanceTime {
		if correction := m.links.maintain(state); correction.Abs() > configuration.Parameters.RoundDuration/10 {
			s.hasClockStepped = true
		}
		needsBlocks, s.catchUpTime = m.links.takeCatchUpSignal(state), 0
		m.requestPrivateWork()
		m.scheduleMaintenance(configuration, host.Now()+configuration.Parameters.RoundDuration/2)
		// The clock may have moved, so the next call computes the phase again.
		wakeTime = 0
	}
	if now := host.Now(); now >= s.catchUpTime && now >= s.startTime+startDelay {
		m.pollCatchUp(state, needsBlocks)
	}
	return max(0, min(wakeTime, s.maintenanceTime, max(s.catchUpTime, s.startTime+startDelay))-host.Now()), nil
}

// requestPrivateWork hands over all periodic work that can block on a disk, logging included.
func (m *Member) requestPrivateWork() {
	if m.links.hasUnloggedAlarm() {
		m.signalWork()
	}
	if (m.sender.checkedRound+m.sender.seed)%scanRoundInterval == 0 {
		m.sender.isScanDue.Store(true)
	}
	if m.sender.isScanDue.Load() || m.chain.storageErr.Load() != nil {
		m.chain.signalStorage()
	}
}

// beginRound prepares the submission for round unless it is too late for it.
func (m *Member) beginRound(state *chainState, round uint64, now time.Time) error {
	s, configuration := m.sender, state.tip.Configuration
	memberIndex, canSubmit, isSynchronized := m.links.beginRound(configuration)
	if !canSubmit {
		s.nextRound.Store(0)
		return nil
	}
	if s.startRound != configuration.StartRound {
		// The round duration has changed. The previous one may have numbered the
		// present far higher, and no share of its configuration can be used any more.
		s.lastRound, s.takenRound, s.startRound = 0, 0, configuration.StartRound
	}
	if round == 0 || now.Sub(configuration.RoundStart(round)) > configuration.Parameters.SubmissionDeadline {
		return nil
	}
	var err error
	s.sendWindowEnd = m.options.Host.Now() + configuration.RoundStart(round).Sub(m.clock.Now()) + configuration.Parameters.SendWindow
	s.prepared, err = m.prepareRound(state, round, memberIndex, isSynchronized && s.claimRound(round))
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
func (m *Member) scheduleMaintenance(configuration *ledger.Configuration, earliest time.Duration) {
	ledgerTime := m.clock.Now().Add(earliest - m.options.Host.Now())
	m.sender.maintenanceTime = earliest + protocol.GetDelayUntilPhase(configuration, ledgerTime, m.sender.getMaintenancePhase(configuration))
}

// pollCatchUp starts, continues or ends the transfer of missing blocks.
func (m *Member) pollCatchUp(state *chainState, needsBlocks bool) {
	m.fetcher.Poll(state.tip.Configuration, m.selectRequest(state, needsBlocks))
	if m.sender.catchUpTime = m.sender.maintenanceTime; m.fetcher.IsActive() {
		m.sender.catchUpTime = m.options.Host.Now().Truncate(catchUpInterval) + catchUpInterval
	}
}

// selectRequest returns the request for new, dropped or damaged blocks, or nil. Of the
// first two the shorter range goes first, so that neither transfer starves the other.
func (m *Member) selectRequest(state *chainState, needsBlocks bool) *protocol.BlockRequest {
	c, newCount := m.chain, max(m.fetcher.GetSourceHeight(), state.blockHeight)-state.blockHeight
	var request *protocol.BlockRequest
	if height := c.refetchHeight.Load(); height != 0 {
		if request = (&protocol.BlockRequest{FromHeight: height}); height+newCount > state.blockHeight {
			return request
		}
	} else if c.repairResponse.Load() == nil && c.storageErr.Load() == nil {
		request = c.repairer.GetRequest()
	}
	if needsBlocks || newCount > 0 || request == nil && m.fetcher.NeedsRetry(state.tip.Configuration) {
		return &protocol.BlockRequest{FromHeight: state.blockHeight + 1}
	}
	return request
}

// GetPauseDuration returns how long work that depends on the outbox must wait now, so
// that it delays neither the send path nor maintenance, which dials and closes.
func (m *Member) GetPauseDuration() time.Duration {
	return m.sender.getPauseDuration(m.chain.getState().tip.Configuration, m.clock.Now())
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
func (m *Member) HasPreparedRound() bool { return m.sender.prepared != nil }

// GetSendWindowEnd returns the monotonic time at which the send window of the latest
// prepared round ends. Only the caller of Tick may call it.
func (m *Member) GetSendWindowEnd() time.Duration { return m.sender.sendWindowEnd }

// GetReplyDelay returns the least time from a submission to its round's frames.
func (m *Member) GetReplyDelay() time.Duration {
	parameters := m.chain.getState().tip.Configuration.Parameters
	return parameters.ReleaseOffset - parameters.SendWindow - pauseMargin
}
