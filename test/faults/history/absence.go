package history

import (
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/protocol"
)

// MemberPartition is the Event.Fault that cuts all links of a member.
const MemberPartition = "partition: member"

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

// checkBarriers requires that a process which a partition has certainly made absent saves no entry
// for an attempt window after the last sample in which it had no connection.
func (t *timeline) checkBarriers() {
	hasConnection := func(sample *Event) bool {
		return slices.ContainsFunc(sample.Health.Groups, func(group client.GroupHealth) bool { return group.IsConnected })
	}
	for _, fault := range t.events[KindFault] {
		for index, next := range t.samples[1:] {
			if last := t.samples[index]; fault.Fault == MemberPartition && fault.Node == t.node && !hasConnection(last) && hasConnection(next) {
				t.checkBarrier(t.getRound(fault.StartTime)+sendDelay, last)
			}
		}
	}
}

func (t *timeline) checkBarrier(firstRound int, last *Event) {
	lastRound := int(last.Health.Round)
	window := int(protocol.GetAttemptWindow(t.getConfiguration(last.Tip.Height + 1).Parameters.RoundDuration))
	listSteps := func(afterRound, endRound int) []step {
		return t.steps[t.findStepAfter(afterRound):t.findStepAfter(max(afterRound, endRound))]
	}
	if len(listSteps(firstRound+window, lastRound-sendDelay)) == 0 || t.hasRestart(firstRound-sendDelay, lastRound+window) ||
		slices.ContainsFunc(listSteps(firstRound, lastRound-sendDelay), func(s step) bool { return s.isAccepted }) {
		return
	}
	t.BarrierCount++
	for _, s := range listSteps(lastRound, lastRound+window-sendDelay) {
		if s.entryCount > 0 {
			t.reportViolation(RuleUnheld, "%s saved an entry in round %d, within %d rounds of its absence in round %d", t.node, s.round, window, lastRound)
		}
	}
}
