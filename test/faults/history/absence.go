package history

import "meridian.example/meridian/internal/protocol"

// markBarriers sets step.isBarred. It follows docs/outbox.md, "One writer per key": a process is
// absent if it has missed a block that follows its last accepted round by a whole attempt window.
func (t *timeline) markBarriers() {
	acceptedRound, barrierRound := 0, 0
	for index := range t.steps {
		s := &t.steps[index]
		if !s.isAccepted {
			continue
		}
		window := int(protocol.GetAttemptWindow(t.getConfiguration(s.height).Parameters.RoundDuration))
		if acceptedRound > 0 && t.steps[index-1].round >= acceptedRound+window && !t.hasRestart(acceptedRound, s.round) {
			barrierRound = s.round - 1 + window
		}
		s.isBarred, acceptedRound = s.round <= barrierRound, s.round
	}
}

// hasRestart reports whether a new process of the member sent its first round after afterRound, and by lastRound.
func (t *timeline) hasRestart(afterRound, lastRound int) bool {
	for index, sample := range t.samples[1:] {
		health := sample.Health
		if firstRound := int(health.Round) - int(health.SentRoundCount); health.SentRoundCount < t.samples[index].Health.SentRoundCount && afterRound < firstRound && firstRound <= lastRound {
			return true
		}
	}
	return false
}
