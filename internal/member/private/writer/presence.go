package writer

import (
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol"
)

// No lease makes a process the only writer of its key. Servers accept one share of a member per
// round, so a process knows that it is the writer while they have its own shares. A term is such
// a period, and outbox.Checks hold only in the term in which they were made.

// presence is the part of the sender that tracks terms.
type presence struct {
	// term counts the interruptions since Open.
	term uint32
	// attendedRound is the round up to which every absence is accounted for. It is 0 until the
	// first of mailbox.View.AttendedRounds or start-up barrier.
	attendedRound uint64
	// Up to exclusiveHeight, no other process has written outside the coverage's gaps.
	exclusiveHeight uint64
	// takeoverRound is the barrier that follows the latest interruption, or 0.
	takeoverRound uint64
	overlap
}

func (s *sender) getWindowEnd(round uint64) uint64 {
	return protocol.GetAttemptWindowEnd(s.view.Tip.Configuration.Parameters.RoundDuration, round)
}

// mayHaveOtherWriter reports whether another process can have passed its barrier and written by round.
func (s *sender) mayHaveOtherWriter(round uint64) bool {
	return s.attendedRound > 0 && round >= s.getWindowEnd(s.attendedRound)
}

// trackPresence ends the term if s.view shows an interruption, and raises its BarrierRound accordingly.
func (s *sender) trackPresence() {
	v := &s.view
	latestRound := max(v.Tip.Round, v.HeaderRound)
	if s.attendedRound == 0 {
		s.attendedRound = v.BarrierRound
	}
	s.trackOverlap()
	foreignRound := s.findForeignRound(latestRound)
	if v.IsDuplicate {
		foreignRound = max(latestRound, 1)
	}
	if foreignRound > 0 {
		s.takeoverRound = max(s.takeoverRound, s.getWindowEnd(foreignRound))
		s.endTerm()
	}
	if v.Membership == mailbox.MembershipUnknown || v.Membership == mailbox.MembershipPending || v.Membership == mailbox.MembershipRevoked {
		s.attendedRound = max(s.attendedRound, latestRound) // no process can write with this key
	}
	if !s.mayHaveOtherWriter(v.Tip.Round) {
		s.exclusiveHeight = v.Tip.Height
	}
	if v.BarrierRound == 0 {
		return
	}
	v.BarrierRound = max(v.BarrierRound, s.takeoverRound)
	if v.Tip.Round >= v.BarrierRound && s.mayHaveLongWindowOpen(v.BarrierRound) {
		v.BarrierRound = v.Tip.Round + 1
	}
	if s.mayHaveOtherWriter(latestRound) { // until that round's reports, which can follow the block
		v.BarrierRound = max(v.BarrierRound, latestRound+1)
	}
}

// findForeignRound raises attendedRound, and returns the last round since its previous value in which
// another process may have been the writer, or 0. The tip alone decides nothing until the next block.
func (s *sender) findForeignRound(latestRound uint64) (foreignRound uint64) {
	v, stride := &s.view, uint64(1)
	if s.attendedRound == 0 || v.Membership == mailbox.MembershipUnknown || v.Membership == mailbox.MembershipPending {
		return 0
	}
	if summary := v.FindSummary(v.Tip.Height); summary != nil {
		stride <<= summary.Header.StrideShift
	}
	for _, round := range v.AttendedRounds {
		if round > s.attendedRound+stride && s.mayHaveOtherWriter(round-1) {
			if round > v.Tip.Round {
				break // the rounds before it may all be void
			}
			if s.hasForeignBlockBefore(round) {
				foreignRound = round - 1
			}
		}
		s.attendedRound = max(s.attendedRound, round)
	}
	if s.hasForeignBlockBefore(v.Tip.Round) {
		return latestRound
	}
	return foreignRound
}

// hasForeignBlockBefore reports whether the last block before round may have had another writer.
// round must not exceed that of the tip.
func (s *sender) hasForeignBlockBefore(round uint64) bool {
	if !s.mayHaveOtherWriter(max(round, 1) - 1) {
		return false
	}
	for height := s.view.Tip.Height - 1; height > 0; height-- {
		header := s.findHeader(height)
		if header == nil || height+maxHeaderCount < s.view.Tip.Height {
			return true
		}
		if header.Round < round {
			return s.mayHaveOtherWriter(header.Round)
		}
	}
	return false
}

// endTerm treats an interruption like downtime. Another process may have had a copy of the outbox
// or repetitions of its requests, and cancelled them or saved them in other entries.
func (s *sender) endTerm() {
	if s.isInterrupted() {
		return
	}
	s.term++
	s.pausedHeight = 0
	if s.view.IsDuplicate {
		s.exclusiveHeight = 0 // the workers may have alternated between the processes before they reported it
	}
	height := s.coverage.reopenGap(s.exclusiveHeight)
	if !s.recovery.isDone {
		height = min(height, s.recovery.height, s.recovery.reader.getFirstHeight()-1)
	}
	s.startRecovery(height, 0)
}

// isInterrupted reports whether a term has ended, and the barrier of the next is not passed.
func (s *sender) isInterrupted() bool { return s.term > 0 && s.coverage.barrierHeight.Load() == 0 }

func (s *sender) getTerm() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.term
}

// isTermCurrent reports whether no interruption can be hidden in blocks that the sender has yet to
// see, as it is just after a freeze or while the node is cut off.
func (t *tracker) isTermCurrent() bool {
	tip, err := t.getCurrentTip()
	s := t.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Before the barrier, no conclusion relies on the term.
	return s.coverage.barrierHeight.Load() == 0 || s.view.Membership == mailbox.MembershipRevoked || err == nil && !s.mayHaveOtherWriter(tip.Round)
}
