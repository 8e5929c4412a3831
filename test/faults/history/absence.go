package history

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/meridian/internal/protocol"
)

// The rules of this file follow docs/outbox.md, "One writer per key". A process is absent if a block
// follows its last attended round by a whole attempt window. It then sends no entry for another window.

// MemberPartition is the Event.Fault that cuts all links of a member.
const MemberPartition = "partition: member"

func (t *timeline) getAttemptWindow(s step) int {
	return int(protocol.GetAttemptWindow(t.getConfiguration(s.height).Parameters.RoundDuration))
}

// listSteps returns the steps after afterRound, up to lastRound.
func (t *timeline) listSteps(afterRound, lastRound int) []step {
	return t.steps[t.findStepAfter(afterRound):t.findStepAfter(max(afterRound, lastRound))]
}

// markPossibleBarriers sets step.mayBeBarred.
func (t *timeline) markPossibleBarriers() {
	acceptedRound, barrierRound := 0, 0
	for index := range t.steps {
		s := &t.steps[index]
		if !s.isAccepted {
			continue
		}
		window := t.getAttemptWindow(*s)
		if acceptedRound > 0 && t.steps[index-1].round >= acceptedRound+window && !t.hasRestart(acceptedRound, s.round) && !t.isExcludedByOneGroup(acceptedRound, s.round) {
			barrierRound = s.round - 1 + window
		}
		s.mayBeBarred, acceptedRound = s.round <= barrierRound, s.round
	}
}

// markStartBarriers sets step.mayBeBarred until a new process is writable. It waits for the leases of its
// predecessor, which end an attempt window after the height that the workers confirm to it.
func (t *timeline) markStartBarriers() {
	previousRound, startRound := 0, t.getRound(t.samples[0].StartTime)
	for _, sample := range t.clockSamples {
		round := t.getRound(sample.StartTime)
		if startRound = max(startRound, t.findPossibleRestart(previousRound+1, round-1)); startRound > previousRound {
			acceptedCount, steps := 0, t.listSteps(previousRound, int(sample.Tip.Round))
			for index := 0; index < len(steps) && acceptedCount <= t.getAttemptWindow(steps[index])+sendDelay; index++ {
				if steps[index].mayBeBarred = true; steps[index].isAccepted && steps[index].round >= startRound {
					acceptedCount++
				}
			}
		}
		previousRound = round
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

// isExcludedByOneGroup reports whether the member blames one group, and no other, for every block
// between two accepted rounds. It has then attended those rounds.
func (t *timeline) isExcludedByOneGroup(previousRound, nextRound int) bool {
	findSampleAfter := func(round int) int {
		return slices.IndexFunc(t.samples, func(sample *Event) bool { return int(sample.Health.Round) > round })
	}
	first, last := findSampleAfter(previousRound)-1, findSampleAfter(nextRound)
	if first < 0 || last < 0 || len(t.samples[first].Health.Groups) != len(t.samples[last].Health.Groups) {
		return false
	}
	var missCounts []int
	for index, group := range t.samples[last].Health.Groups {
		if group.MissCount > 0 {
			missCounts = append(missCounts, group.MissCount-t.samples[first].Health.Groups[index].MissCount)
		}
	}
	return len(missCounts) == 1 && missCounts[0] >= nextRound-previousRound-1
}

// sentRound describes one round in a member's traffic.
type sentRound struct {
	// number counts the rounds of one process.
	number                int
	hasUpload, isWritable bool
}

func (t *timeline) listSentRounds() map[int]sentRound {
	sentRounds := map[int]sentRound{}
	for _, sample := range t.samples {
		for index, traffic := range sample.Health.Traffic {
			laterCount, round := len(sample.Health.Traffic)-1-index, int(traffic.Round)
			isWritable := sentRounds[round].isWritable || laterCount == 0 && sample.Health.IsWritable
			sentRounds[round] = sentRound{int(sample.Health.SentRoundCount) - laterCount, traffic.UploadBytes > 0, isWritable}
		}
	}
	return sentRounds
}

// markCertainBarriers sets step.isBarred after each run of rounds in which a writable process uploaded
// nothing, because it was frozen or had no connection.
func (t *timeline) markCertainBarriers() {
	sentRounds := t.listSentRounds()
	var current barrier
	// The process cannot have been absent before minRound, at which it became writable or returned.
	number, minRound, uploadRound := 0, 0, 0
	for _, round := range slices.Sorted(maps.Keys(sentRounds)) {
		sent := sentRounds[round]
		if sent.number != number+1 { // another process, or rounds that no sample lists
			minRound, uploadRound, current = 0, 0, barrier{}
		}
		number = sent.number
		if !sent.hasUpload {
			continue
		}
		if minRound > 0 && round > uploadRound+1 {
			current, minRound = cmp.Or(t.findBarrier(t.findMaxAttendedRound(minRound, uploadRound), round), current), round
		}
		if uploadRound = round; sent.isWritable && minRound == 0 {
			minRound = round
		}
		if steps := t.listSteps(round-1, round); len(steps) > 0 {
			steps[0].isBarred = current.firstRound <= round && round <= current.lastRound
		}
	}
}

// findMaxAttendedRound lowers uploadRound to the start of a partition since minRound that has dropped the uploads.
func (t *timeline) findMaxAttendedRound(minRound, uploadRound int) int {
	for _, fault := range t.events[KindFault] {
		if fault.Fault != MemberPartition || fault.Node != t.node {
			continue
		}
		round := t.getRound(fault.StartTime) + sendDelay
		if minRound <= round && round < uploadRound && !slices.ContainsFunc(t.listSteps(round, uploadRound), func(s step) bool { return s.isAccepted }) {
			return round
		}
	}
	return uploadRound
}

// barrier is a range of rounds in which a member may save no entry.
type barrier struct{ firstRound, lastRound int }

// findBarrier returns that of a process which took part in no round between attendedRound and
// returnRound, or the zero value if that is no absence.
func (t *timeline) findBarrier(attendedRound, returnRound int) barrier {
	missed := t.listSteps(attendedRound, returnRound-1)
	if len(missed) == 0 || slices.ContainsFunc(missed, func(s step) bool { return s.isAccepted }) || t.upgradeTime != 0 && attendedRound <= t.getRound(t.upgradeTime) {
		return barrier{}
	}
	window := t.getAttemptWindow(missed[0])
	last := missed[len(missed)-1]
	lastRound := int(protocol.GetAttemptWindowEnd(t.getConfiguration(last.height).Parameters.RoundDuration, uint64(last.round), t.headers[last.height].NamedRounds))
	if last.round < attendedRound+window || slices.ContainsFunc(t.listSteps(attendedRound, lastRound), func(s step) bool { return t.getAttemptWindow(s) != window }) {
		return barrier{}
	}
	// An earlier attempt needs no block that shows the absence, so it is barred only once the member has served one.
	firstRound := attendedRound + 2*window
	for _, s := range missed {
		if s.round >= attendedRound+window && s.deliveryRound < firstRound {
			firstRound = min(firstRound, s.deliveryRound+sendDelay+1)
		}
	}
	return barrier{firstRound, lastRound}
}

// checkBarriers requires that no block of a barrier has an entry of the member.
func (t *timeline) checkBarriers() {
	for _, s := range t.steps {
		if !s.isBarred || !s.isGood() {
			continue
		}
		if t.BarrierCount++; s.entryCount > 0 {
			t.reportViolation(RuleUnheld, "%s saved %d entries in round %d, within %d rounds of an absence", t.node, s.entryCount, s.round, t.getAttemptWindow(s))
		}
	}
}
