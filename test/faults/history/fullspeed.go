package history

import (
	"math"
	"slices"
	"sort"
)

// The constants of docs/table.md, "Admission".
const (
	admissionDelay      = 2 // rounds from a block until its admission is in force
	fullProbability     = 1 << 16
	minPauseRoundCount  = 10
	drainBlocksPerRound = 2
	drainDelay          = 6 // blocks
)

const (
	// sendDelay is the number of rounds from the acknowledgment of a request, or from the
	// block of its predecessor, after which the member must be able to send it.
	sendDelay = 2
	// steadyRoundCount rounds without a disturbance precede each case of RuleOverpaced.
	steadyRoundCount = 4
	// A member violates RuleOverpaced if maxShortfallCount of shortfallWindowLength
	// consecutive cases lack an entry. If collisions affect 3% of a member's rounds, that
	// has a probability below maxTailProbability.
	maxShortfallCount, shortfallWindowLength = 8, 12
)

// checkFullSpeedRelease requires that a member that may not pace its entries uses its
// whole allowance. Its cases are the blocks for which such a member had an entry ready.
func (t *timeline) checkFullSpeedRelease(recoveries []recovery) {
	readyCounts, drainEnd := t.countReadyEntries(), 0
	var shortfalls []int // case numbers
	caseNumber, returnCaseNumber, hasParticipated := 0, math.MinInt, false
	for index, s := range t.steps {
		if voidCount := s.round - t.steps[max(0, index-1)].round - 1; voidCount >= minPauseRoundCount {
			drainEnd = max(drainEnd, index+drainDelay+blockCountTolerance) + drainBlocksPerRound*voidCount
		}
		if t.isReturn(index) && hasParticipated {
			returnCaseNumber = caseNumber
		}
		hasParticipated = hasParticipated || s.isAccepted
		if slices.ContainsFunc(recoveries, func(r recovery) bool { return r.permitsPacing(s.round) }) {
			returnCaseNumber = math.MinInt
			continue
		}
		if index < drainEnd || !t.isSteady(index) {
			continue
		}
		expected := min(readyCounts[index], t.getAllowance(index))
		if expected == 0 {
			continue
		}
		t.countCase(RuleOverpaced)
		if caseNumber++; caseNumber == returnCaseNumber+maxShortfallCount {
			t.ShortOutageCount++
		}
		shortfalls = slices.DeleteFunc(shortfalls, func(number int) bool { return number <= caseNumber-shortfallWindowLength })
		if s.entryCount < expected {
			shortfalls = append(shortfalls, caseNumber)
		}
		if len(shortfalls) == maxShortfallCount {
			shortfalls = nil
			t.reportViolation(RuleOverpaced, "%s withheld entries from %d blocks without a long outage; round %d has %d, expected %d",
				t.node, maxShortfallCount, s.round, s.entryCount, expected)
		}
	}
}

// countReadyEntries returns, for each step, the number of entries that were queued and
// that no other request of their ordering key can have blocked.
func (t *timeline) countReadyEntries() []int {
	readyCounts, queues := make([]int, len(t.steps)), map[string][]*request{}
	for _, r := range t.ownRequests {
		if r.isSaved {
			queues[r.Request.OrderingKey] = append(queues[r.Request.OrderingKey], r)
		}
	}
	for _, queue := range queues {
		slices.SortFunc(queue, func(a, b *request) int { return comparePositions(a.last, b.last) })
		predecessorRound := 0
		for _, r := range queue {
			readyRound, entryRounds := max(predecessorRound, t.getQueuedRound(r)), t.listEntryRounds(r)
			for _, round := range entryRounds {
				for index := t.findStepAfter(round) - 1; index >= 0 && t.steps[index].round-sendDelay >= readyRound; index-- {
					readyCounts[index]++
				}
			}
			predecessorRound = slices.Max(entryRounds)
		}
	}
	return readyCounts
}

// isSteady reports whether, up to t.steps[index], the member took part in consecutive
// rounds, got their blocks in time, and was writable without an alarm.
func (t *timeline) isSteady(index int) bool {
	lastRound := t.steps[index].round
	firstRound := lastRound - steadyRoundCount
	if !t.isUninterrupted(firstRound, lastRound) ||
		slices.ContainsFunc(t.steps[max(0, index-steadyRoundCount):index], func(s step) bool { return s.deliveryRound > s.round+1 }) {
		return false
	}
	findSampleAfter := func(round int) int {
		return sort.Search(len(t.samples), func(index int) bool { return t.getRound(t.samples[index].StartTime) > round })
	}
	first, last := findSampleAfter(firstRound)-1, findSampleAfter(lastRound-1)
	return 0 <= first && first < last && last < len(t.samples) &&
		!slices.ContainsFunc(t.samples[first:last+1], func(event *Event) bool { return !event.Health.IsWritable || len(event.Health.Alarms) > 0 })
}

// getAllowance returns the number of entries that the member could add to the block of a
// steady step. It is 0 if that block is full, or no receipt or checkpoint shows the admission.
func (t *timeline) getAllowance(index int) int {
	height := t.steps[index].height
	admission := t.admissions[height-admissionDelay]
	if admission.Probability < fullProbability || len(t.blocks[height].Entries) >= t.getConfiguration(height).Parameters.RoundCapacity {
		return 0
	}
	return int(admission.Allowance)
}
