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
		allowance := t.getAllowance(s.height)
		expected := min(readyCounts[index].singleCount+min(readyCounts[index].batchCount, batchLimits[index], getListAllowance(allowance)), allowance)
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

// getListAllowance returns the part of allowance that lists may use. From 4 writes on they leave an eighth, and at least one.
func getListAllowance(allowance int) int {
	if allowance < 4 {
		return allowance
	}
	return allowance - max(1, allowance/8)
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

// listCatchUpRounds returns, for each step, the round from which the lists submitted by then have certainly started.
// It is 0 unless lists may have started slower than single entries since they last had no backlog.
func (t *timeline) listCatchUpRounds(batchLimits []int) []int {
	rounds, backlog, firstIndex, isSlower := make([]int, len(t.steps)), 0.0, 0, false
	endEpisode := func(endIndex, round int) {
		for ; firstIndex < endIndex; firstIndex++ {
			if isSlower {
				rounds[firstIndex] = round
			}
		}
		backlog, isSlower = 0, false
	}
	for index, throttledCount := range t.listThrottledCounts() {
		s, previous := t.steps[index], t.steps[max(0, index-1)]
		m, writeCount := t.getMargin(s), float64(t.getConfiguration(s.height).Parameters.WriteCount)
		span := float64(min(batchLimits[index], m.CountListWrites(1))) / writeCount
		if throttledCount > 0 {
			span /= writeCount
		}
		span = min(span, (span+1)/2)
		if backlog += float64(s.round - previous.round); t.findPossibleRestart(previous.round, s.round) > 0 {
			backlog = float64(s.round - t.steps[firstIndex].round + sendDelay)
		}
		if !s.isCertainlyGood() || s.round > previous.round+1 {
			backlog += sendDelay * max(0, min(span, m.Speedup)-1) // A member learns of a loss late.
		}
		if s.isCertainlyGood() {
			backlog -= min(span, m.Speedup)
		}
		if backlog <= 0 {
			endEpisode(index, s.round+maxAdmissionDelay)
			firstIndex++
		} else {
			isSlower = isSlower || span < max(m.Speedup, m.PacedSpeedup)
		}
	}
	endEpisode(len(t.steps), math.MaxInt)
	return append(rounds, 0)
}

// findListHeads returns the requests that are certainly in the head of a list. The lists of one round share it.
func (t *timeline) findListHeads() map[*request]bool {
	isHead, entryCount, lastRound := map[*request]bool{}, 0, 0
	for _, r := range t.ownRequests {
		if r.batch == 0 {
			continue
		}
		if t.getRound(r.StartTime)-sendDelay > lastRound {
			entryCount = 0
		}
		// A record can compress far better than its estimate, so only public entries have a certain size.
		if entryCount++; len(r.Request.Recipients) > 0 {
			entryCount += listHeadCount
		}
		isHead[r], lastRound = entryCount <= listHeadCount, max(lastRound, t.getQueuedRound(r))
	}
	return isHead
}

// readyCount counts the entries of single submissions and of batches.
type readyCount struct{ singleCount, batchCount int }

// countReadyEntries returns, for each step, the number of entries that were queued and
// that neither the release rule nor another request of their queues can have blocked.
func (t *timeline) countReadyEntries(backlogSteps []backlogStep, batchLimits []int) []readyCount {
	readyCounts, exchangeRounds := make([]readyCount, len(t.steps)), t.computeExchangeRounds(backlogSteps)
	savedCounts, startRounds, catchUpRounds, isListHead := map[int64]int{}, map[int64]int{}, t.listCatchUpRounds(batchLimits), t.findListHeads()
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
		// The head of a list is released like single entries, and only a later entry shows that the rest has
		// started. A new process holds the rest again.
		if savedCounts[r.batch]++; r.batch != 0 && !isListHead[r] {
			if savedCounts[r.batch] <= listHeadCount+1 || t.findPossibleRestart(startRounds[r.batch]+1, savedRound) > 0 {
				startRounds[r.batch] = savedRound
			}
			first := t.findStepAfter(t.getRound(r.StartTime) - 1)
			catchUpRound := slices.Max(catchUpRounds[first : max(first, t.findStepAfter(min(t.getQueuedRound(r), savedRound)+sendDelay))+1])
			releaseRound = max(releaseRound, min(startRounds[r.batch], catchUpRound))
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
