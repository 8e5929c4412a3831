package writer

import (
	"slices"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
)

// An absence of less than an attempt window ends no term, so the terms of two processes can overlap.
// Another process that took part in a round keeps its term for one window, and its attempts reach one
// window further.

// overlap is the part of presence that tracks those rounds.
type overlap struct {
	// missedRounds holds the rounds of the blocks up to checkedHeight that this process did not attend,
	// until hasOverlapEnded.
	missedRounds  []uint64
	checkedHeight uint64
	// No block from overlapHeight+1 to checkedHeight holds an attempt of an overlapping term.
	overlapHeight uint64
	// attendedAboveTip outlasts the view's short list of attended rounds.
	attendedAboveTip map[uint64]bool
	// longWindowEnd is that of the latest block with a stride, or 0.
	longWindowEnd uint64
}

// getOverlapEnd returns the last round in which a process that last attended missedRound can make an attempt.
func (s *sender) getOverlapEnd(missedRound uint64) uint64 {
	lastTipRound := s.getWindowEnd(missedRound) - 1
	return max(s.getWindowEnd(lastTipRound), min(s.getLongWindowEnd(lastTipRound), s.longWindowEnd))
}

func (s *sender) trackOverlap() {
	v := &s.view
	for _, summary := range v.Summaries {
		if summary.Header.StrideShift > 0 {
			s.longWindowEnd = s.getLongWindowEnd(summary.Header.Round)
		}
	}
	if s.attendedAboveTip == nil || v.Tip.Height != s.checkedHeight {
		s.attendedAboveTip = map[uint64]bool{}
	}
	for _, round := range v.AttendedRounds {
		if round > v.Tip.Round && round <= s.getOverlapEnd(v.Tip.Round) {
			s.attendedAboveTip[round] = true
		}
	}
	if v.Membership == mailbox.MembershipActive {
		for height, round := v.Tip.Height, v.Tip.Round; height > s.checkedHeight; height, round = height-1, round-1 {
			if header := s.findHeader(height); header != nil { // Otherwise round is an upper bound.
				round = header.Round
			}
			if s.hasAttended(round) {
				continue
			}
			s.missedRounds = append(s.missedRounds, round)
			if s.getOverlapEnd(round) <= v.Tip.Round {
				break
			}
		}
	}
	s.missedRounds = slices.DeleteFunc(s.missedRounds, s.hasAttended) // reports can follow the block
	if len(s.missedRounds) > 0 {
		s.overlapHeight = v.Tip.Height
	}
	s.missedRounds = slices.DeleteFunc(s.missedRounds, s.hasOverlapEnded)
	s.checkedHeight = v.Tip.Height
}

func (s *sender) hasAttended(round uint64) bool {
	_, isFound := slices.BinarySearch(s.view.AttendedRounds, round)
	return isFound || s.attendedAboveTip[round]
}

// hasOverlapEnded reports whether no block above the view's tip can hold an attempt of a process
// that last attended missedRound.
func (s *sender) hasOverlapEnded(missedRound uint64) bool {
	for round := s.getOverlapEnd(missedRound); round > s.view.Tip.Round; round-- {
		if !s.hasAttended(round) {
			return s.view.Membership == mailbox.MembershipRevoked
		}
	}
	return true
}

// hasScannedOverlap reports whether a lookup finds every request of kind that an overlapping term saves.
// Before the barrier, the open gap covers those blocks.
func (s *sender) hasScannedOverlap(kind outbox.Kind) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.coverage.barrierHeight.Load() == 0 || s.overlapHeight == 0 ||
		len(s.missedRounds) == 0 && s.coverage.getScanStateAt(s.overlapHeight).isCompleteFor(kind)
}
