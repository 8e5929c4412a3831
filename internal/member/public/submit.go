package public

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
)

// advanceSubmission prepares and sends the parts that are due. It returns the monotonic time of its next step.
func (n *Node) advanceSubmission(state *chainState) (wakeTime time.Duration, err error) {
	s, host, configuration := n.sender, n.options.Host, state.tip.Configuration
	now, prepareLead := n.clock.Now(), getPrepareLead(configuration)
	s.hasSubmitted = false
	switch round := configuration.RoundAt(now.Add(s.getLead() + prepareLead)); {
	case s.sendTime != 0:
	case round != s.checkedRound:
		s.checkedRound = round
		err = n.beginRound(state, round, now)
	case s.earlyRound != 0 && !now.Add(prepareLead).Before(s.getEarlyTime()):
		err = n.prepareEarlyParts(state)
	}
	if err != nil || s.sendTime > host.Now() {
		return s.sendTime, err
	}
	if s.sendTime != 0 {
		n.sendParts(state)
	}
	now = n.clock.Now()
	delay := protocol.GetDelayUntilPhase(configuration, now, -s.getLead()-prepareLead)
	if configuration.RoundAt(now.Add(s.getLead()+prepareLead)) != s.checkedRound {
		delay = 0
	} else if s.earlyRound != 0 {
		delay = min(delay, s.getEarlyTime().Sub(now)-prepareLead)
	}
	return host.Now() + delay, nil
}

func (s *sender) getLead() time.Duration { return time.Duration(s.lead.Load()) }

func (s *sender) getEarlyTime() time.Time { return time.Unix(0, s.earlyTime.Load()) }

// scheduleSend selects a random instant in the send window that opens at the ledger time windowTime.
func (n *Node) scheduleSend(windowTime time.Time, window time.Duration) error {
	var fraction uint32
	if err := binary.Read(n.options.Random, binary.BigEndian, &fraction); err != nil {
		return fmt.Errorf("draw a send instant: %w", err)
	}
	start := n.options.Host.Now() + windowTime.Sub(n.clock.Now())
	n.sender.sendTime, n.sender.sendWindowEnd = max(1, start+time.Duration(float64(window)*float64(fraction)/(1<<32))), start+window
	return nil
}

func (n *Node) sendParts(state *chainState) {
	s := n.sender
	wasStalled := n.options.Host.Now()-s.sendWindowEnd > state.tip.Configuration.Parameters.ReleaseInterval/2
	if s.sendTime = 0; s.isRepairWindow {
		s.isRepairWindow = false
		return
	}
	if s.shares.lateParts[0] == nil {
		n.links.sendEarlyParts(s.shares, wasStalled)
		return
	}
	n.links.sendLateParts(s.shares, s.getLead(), wasStalled)
	s.shares.erase()
	s.shares, s.hasSubmitted = nil, true
	n.announceRoundAfter(s.checkedRound)
}

// announceRoundAfter tells the writer to prepare the first used round after round.
func (n *Node) announceRoundAfter(round uint64) {
	n.sender.arrivalRound.Store(round + 1)
	n.announceRound(n.findNextRound(round))
}

// announceRound tells the writer which round to prepare.
func (n *Node) announceRound(round uint64) {
	n.sender.nextRound.Store(round)
	n.publishView()
}

func (n *Node) findNextRound(round uint64) uint64 { return n.links.getSchedule().FindNextRound(round) }

func (n *Node) isRoundUsed(round uint64) bool { return n.links.getSchedule().IsUsed(round) }

// followHeaders verifies new headers, and changes the next round if they or the reports demand it. It
// chooses no round that is about to be taken: a share that the writer could not fill is known to be empty.
func (n *Node) followHeaders(state *chainState) {
	s, configuration, hasAdvanced := n.sender, state.tip.Configuration, n.links.headers.advance(state)
	n.links.headers.advanceNewest(state)
	imminentRound := max(s.checkedRound, configuration.RoundAt(n.clock.Now().Add(s.getLead()+configuration.Parameters.RoundDuration/2)))
	if next := s.nextRound.Load(); next > imminentRound && next != n.findNextRound(imminentRound) {
		n.scheduleEarlyParts(state, imminentRound)
		n.announceRound(n.findNextRound(imminentRound))
	} else if hasAdvanced {
		n.publishView()
	}
}

// scheduleEarlyParts selects the instants of the parts of the first used round after round.
func (n *Node) scheduleEarlyParts(state *chainState, round uint64) {
	s, configuration, next := n.sender, state.tip.Configuration, n.findNextRound(round)
	if s.shares != nil && s.shares.header.Round == next {
		return
	}
	if s.earlyRound != next {
		parameters := configuration.Parameters
		// A longer wait is for the queues to drain, or for a header that may change the round.
		distance := min(next-round, max(2, n.links.getSchedule().GetGap().GetMaxDistance(), uint64(3*n.links.state.Load().latePartsDuration/parameters.RoundDuration)+1))
		offsets := computeSendOffsets(parameters, distance, n.links.estimatePath(parameters), s.getLead(), n.links.state.Load().latePartsDuration, state.identity.index)
		s.targetLead = offsets.lateLead
		s.earlyTime.Store(configuration.RoundStart(next).Add(-offsets.earlyLead).UnixNano())
	}
	s.earlyRound = next
}

func (n *Node) prepareEarlyParts(state *chainState) error {
	s, configuration, round := n.sender, state.tip.Configuration, n.sender.earlyRound
	s.earlyRound = 0
	// A step must not move the latest round's preparation time into the future.
	lead := s.getLead() + clock.LimitCorrection(s.targetLead-s.getLead(), configuration.Parameters.RoundDuration/20)
	if configuration.RoundAt(n.clock.Now().Add(lead+getPrepareLead(configuration))) >= s.checkedRound {
		s.lead.Store(int64(lead))
	}
	canSubmit, canSendShares := n.links.beginRound(state.identity)
	if !canSubmit || !n.isRoundUsed(round) {
		return nil
	}
	if err := n.prepareShares(state, round, !canSendShares || !s.canClaimRound(round)); err != nil {
		return err
	}
	return n.scheduleSend(s.getEarlyTime(), configuration.Parameters.SendWindow)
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

// beginRound prepares the submission for round unless its deadline has passed.
func (n *Node) beginRound(state *chainState, round uint64, now time.Time) error {
	s, configuration := n.sender, state.tip.Configuration
	canSubmit, canSendShares := n.links.beginRound(state.identity)
	isPassedOver := s.arrivalRound.Load() <= round && round < s.nextRound.Load()
	isUsed := !isPassedOver && n.isRoundUsed(round)
	n.scheduleEarlyParts(state, round)
	// An overloaded worker keeps the round open for the members whose early parts it has.
	isAwaited := s.shares != nil && s.shares.header.Round == round
	switch {
	case !canSubmit:
		n.announceRound(0)
		return nil
	case !isUsed:
		// The next used round is at least 0.3 rounds away even at the highest lead.
		s.lead.Store(int64(max(s.getLead(), s.targetLead)))
		n.announceRoundAfter(round)
		if s.isRepairWindow = n.links.hasPendingDatagrams(); s.isRepairWindow {
			return n.scheduleSend(configuration.RoundStart(round).Add(-s.getLead()), configuration.Parameters.SendWindow)
		}
		return nil
	case round == 0 || !isAwaited && now.Sub(configuration.RoundStart(round)) > configuration.Parameters.SubmissionDeadline:
		return nil
	}
	if err := n.prepareShares(state, round, !canSendShares || !s.claimRound(round)); err != nil {
		return err
	}
	if err := n.scheduleSend(configuration.RoundStart(round).Add(-s.getLead()), configuration.Parameters.SendWindow); err != nil {
		return err
	}
	return n.finishShares(state)
}

// canClaimRound reports whether the submission for round holds shares. After a long backward
// step of the clock, that includes rounds whose earlier shares were beyond the attempt window,
// and so publicly zeros. It excludes rounds that the mailbox has closed or that the writer has
// not prepared: their shares would be known to be zeros while those of other members are not.
func (s *sender) canClaimRound(round uint64) bool {
	isUnprepared := s.hasClockStepped && round != s.nextRound.Load()
	return !isUnprepared && round > s.getLastRound(round)
}

// getLastRound returns the highest round that may not get shares again once round is current.
func (s *sender) getLastRound(round uint64) uint64 {
	if round+maxRewindRounds < s.lastRound {
		return s.takenRound
	}
	return s.lastRound
}

// claimRound is canClaimRound for the late parts, and records its result.
func (s *sender) claimRound(round uint64) bool {
	isClaimed := s.canClaimRound(round)
	s.hasClockStepped, s.lastRound = false, s.getLastRound(round)
	if isClaimed {
		s.lastRound = round
	}
	return isClaimed
}
