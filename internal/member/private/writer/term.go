package writer

import "meridian.example/meridian/internal/member/mailbox"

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
