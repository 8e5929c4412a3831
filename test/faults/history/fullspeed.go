package history

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// The admission of a block is in force after admissionDelay rounds, or after the named ones. The bounds allow for an error of one.
	minAdmissionDelay, admissionDelay, maxAdmissionDelay = 2, 3, 4
	maxStride                                            = 1 << ledger.MaxStrideShift
	// sendDelay is the number of rounds from the acknowledgment of a request, or from the
	// block of its predecessor, after which the member must be able to send it.
	sendDelay = 2
	// steadyRoundCount rounds without a disturbance precede each case of RuleOverheld.
	steadyRoundCount = 4
	// A member violates RuleOverheld if maxShortfallCount of shortfallWindowLength
	// consecutive cases lack an entry. If collisions affect 3% of a member's rounds, that
	// has a probability below maxTailProbability.
	maxShortfallCount, shortfallWindowLength = 8, 12
	// Each cancellation has one tombstone, and a round at most maxTombstoneCount.
	maxTombstoneCount = 2
	// The first listHeadCount entries of a list are released like single ones.
	listHeadCount = 8
)

// checkFullSpeedRelease requires that a member uses its whole allowance for entries that
// it may not hold. Its cases are the blocks for which the member had such an entry.
func (t *timeline) checkFullSpeedRelease(backlogSteps []backlogStep) {
	batchLimits := t.listBatchLimits()
	readyCounts, caseNumber := t.countReadyEntries(backlogSteps, batchLimits), 0
	var shortfalls []int // case numbers
	tombstoneCounts := t.listTombstoneCounts()
	for index, s := range t.steps {
		expected := min(readyCounts[index].singleCount+min(readyCounts[index].batchCount, batchLimits[index]), t.getAllowance(s.height))
		if expected == 0 || !t.isSteady(index) {
			continue
		}
		t.countCase(RuleOverheld)
		caseNumber++
		shortfalls = slices.DeleteFunc(shortfalls, func(number int) bool { return number <= caseNumber-shortfallWindowLength })
		if s.entryCount+tombstoneCounts[index] < expected {
			shortfalls = append(shortfalls, caseNumber)
		}
		if len(shortfalls) == maxShortfallCount {
			shortfalls = nil
			t.reportViolation(RuleOverheld, "%s withheld released entries from %d blocks; round %d has %d, expected %d",
				t.node, maxShortfallCount, s.round, s.entryCount, expected)
		}
	}
}

// getCancellationRound returns the round in which r was first reported cancelled, or 0.
func (t *timeline) getCancellationRound(r *request) int {
	index := slices.IndexFunc(r.observations, func(event *Event) bool { return event.Status.State == client.StateCancelled })
	if index < 0 {
		return 0
	}
	return t.getRound(r.observations[index].EndTime)
}

// getLastBlockedRound returns the round up to which the cancelled request r may block its queues:
// that of the confirmation, but for at most an attempt window and sendDelay steady rounds.
func (t *timeline) getLastBlockedRound(r *request) int {
	round, steadyCount := t.getCancellationRound(r), 0
	for index := t.findStepAfter(t.getRound(r.StartTime)); index < t.findStepAfter(round); index++ {
		if t.isSteady(index) {
			steadyCount++
		}
		if steadyCount >= sendDelay+int(protocol.GetAttemptWindow(t.getConfiguration(t.steps[index].height).Parameters.RoundDuration)) {
			return t.steps[index].round
		}
	}
	return round
}

// listTombstoneCounts returns, for each step, the writes that tombstones may have used. They look like decoys,
// so each is assigned to the first unused write of a steady step from the report of its cancellation on.
func (t *timeline) listTombstoneCounts() []int {
	addedCounts := make([]int, len(t.steps)+1)
	for _, r := range t.ownRequests {
		if round := t.getCancellationRound(r); round > 0 {
			addedCounts[t.findStepAfter(round)]++
		}
	}
	counts, unsentCount := make([]int, len(t.steps)), 0
	for index, s := range t.steps {
		if unsentCount += addedCounts[index]; unsentCount > 0 && t.isSteady(index) {
			counts[index] = max(0, min(unsentCount, maxTombstoneCount, t.getAllowance(s.height)-s.entryCount))
			unsentCount -= counts[index]
		}
	}
	return counts
}

// listBatchLimits returns, for each step, the number of writes that batches may certainly use.
// It is lower while the roster may be draining the backlog of earlier rounds.
func (t *timeline) listBatchLimits() []int {
	limits, backlog, peakCount := make([]int, len(t.steps)), 0.0, 0
	throttledCounts := t.listThrottledCounts()
	for index, s := range t.steps {
		if index > 0 && s.round > t.steps[index-1].round+1 {
			backlog += float64(s.round - t.steps[index-1].round + maxAdmissionDelay)
		}
		limits[index] = math.MaxInt
		if backlog > 0 || throttledCounts[index] > maxBriefThrottle {
			limits[index] = t.getMargin(s).CountListWrites(t.getMargin(s).PacedSpeedup)
		}
		participantCount := t.blocks[s.height].ParticipantCount
		peakCount = max(peakCount, participantCount)
		if s.isGood() && s.deliveryRound <= s.round+sendDelay && 10*participantCount >= 9*peakCount {
			backlog = max(0, backlog-throttledSpare)
		} else {
			backlog = max(backlog, sendDelay) + 1
		}
	}
	return limits
}

// findListDelay returns the first round in which lists may have started slower than single entries, or math.MaxInt.
func (t *timeline) findListDelay(batchLimits []int) int {
	for index, throttledCount := range t.listThrottledCounts() {
		s := t.steps[index]
		m, writeCount := t.getMargin(s), float64(t.getConfiguration(s.height).Parameters.WriteCount)
		span := float64(min(batchLimits[index], m.CountListWrites(1))) / writeCount
		if throttledCount > 0 {
			span /= writeCount
		}
		if (span+1)/2 < max(m.Speedup, m.PacedSpeedup) {
			return s.round
		}
	}
	return math.MaxInt
}

// readyCount counts the entries of single submissions and of batches.
type readyCount struct{ singleCount, batchCount int }

// countReadyEntries returns, for each step, the number of entries that were queued and
// that neither the release rule nor another request of their queues can have blocked.
func (t *timeline) countReadyEntries(backlogSteps []backlogStep, batchLimits []int) []readyCount {
	readyCounts, exchangeRounds := make([]readyCount, len(t.steps)), t.computeExchangeRounds(backlogSteps)
	firstRounds, savedCounts, listDelayRound := map[int64]int{}, map[int64]int{}, t.findListDelay(batchLimits)
	// These describe the latest saved request of each queue.
	tailRounds, tailReleaseRounds := map[queueID]int{}, map[queueID]int{}
	saved := slices.DeleteFunc(slices.Clone(t.ownRequests), func(r *request) bool { return !r.isSaved })
	cancelled := slices.DeleteFunc(slices.Clone(t.ownRequests), func(r *request) bool { return t.getCancellationRound(r) == 0 })
	slices.SortStableFunc(saved, func(a, b *request) int { return comparePositions(a.last, b.last) })
	for _, r := range slices.CompactFunc(saved, func(a, b *request) bool { return a.last == b.last }) {
		queues := r.listQueues()
		predecessorRound, savedRound := 0, int(t.blocks[r.last.height].Round)
		releaseRound, isSingle := exchangeRounds[r]
		if !isSingle || r.batch != 0 {
			releaseRound = max(releaseRound, computeReleaseRound(backlogSteps, t.getRound(r.StartTime), t.getQueuedRound(r), savedRound))
		}
		if r.batch != 0 && int(t.blocks[r.first.height].Round) >= listDelayRound {
			// Only the entries after the head of a list show that it has started. A new process holds it again.
			if t.findPossibleRestart(max(firstRounds[r.batch], t.getRound(r.StartTime))+1, savedRound) > 0 {
				savedCounts[r.batch] = 0
			}
			if savedCounts[r.batch]++; savedCounts[r.batch] <= listHeadCount+1 {
				firstRounds[r.batch] = savedRound
			}
			releaseRound = max(releaseRound, firstRounds[r.batch])
		}
		for _, queue := range queues {
			if queue.recipient == "" { // The recipients restore the order of the other queues.
				predecessorRound = max(predecessorRound, tailRounds[queue])
			}
			// A held predecessor also keeps r out of its runs.
			releaseRound = max(releaseRound, tailReleaseRounds[queue])
		}
		for _, end := range r.copyEnds { // The last copy waits for the others.
			if end != r.last {
				predecessorRound = max(predecessorRound, int(t.blocks[end.height].Round))
			}
		}
		readyRound := max(predecessorRound, t.getQueuedRound(r), releaseRound)
		// Until its cancellation is confirmed, a request may be saved, and blocks its pack and its queues.
		for _, other := range cancelled {
			if other.StartTime <= r.acknowledgedTime && r.sharesQueue(other) {
				readyRound = max(readyRound, t.getLastBlockedRound(other))
			}
		}
		for _, location := range r.positions {
			if comparePositions(location, r.first) < 0 {
				continue // The entries of an earlier copy are shared with other records.
			}
			for index := t.findStepAfter(int(t.blocks[location.height].Round)) - 1; index >= 0 && t.steps[index].round-sendDelay >= readyRound; index-- {
				if r.batch != 0 {
					readyCounts[index].batchCount++
				} else {
					readyCounts[index].singleCount++
				}
			}
		}
		for _, queue := range queues {
			tailRounds[queue], tailReleaseRounds[queue] = savedRound, min(releaseRound, savedRound)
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

// getAllowance returns the number of entries that a member could certainly add to the block
// at height. It is 0 if no receipt or checkpoint shows the admission.
func (c *checker) getAllowance(height uint64) int {
	// A header changes the rate of no round that its predecessor has named.
	isNamedBefore := func(deciding uint64) bool {
		previous := c.headers[deciding-1]
		return previous.Round+uint64(bits.Len32(previous.NamedRounds)) >= c.blocks[height].Round
	}
	extraDelay := uint64(0)
	for isNamedBefore(height - admissionDelay - extraDelay) {
		extraDelay++
	}
	allowance := c.getConfiguration(height).Parameters.WriteCount
	for delay := minAdmissionDelay + extraDelay; delay <= maxAdmissionDelay+extraDelay; delay++ {
		allowance = min(allowance, int(c.headers[height-delay].GetRate()/ledger.RateOne))
	}
	return allowance
}
