package history

import (
	"math"
	"slices"
)

// The constants of docs/outbox.md, "After an outage".
const (
	longOutageBlockCount  = 30
	stallMissedBlockCount = 4
	emptyDiskBlockCount   = 600
	pacedRoundsPerBlock   = 3
	maxPacedRoundCount    = 3600
	releaseRateFactor     = 1.5
	// A backlog of n entries may also leave at smallBacklogFactor/n per round.
	smallBacklogFactor = 3.0
)

const (
	// blockCountTolerance is the difference that the checker allows between its count of
	// missed blocks and the member's. A crash can lose the last reports of acceptance.
	blockCountTolerance = 5
	// A window of up to maxWindowLength blocks violates RuleUnpaced if a Poisson
	// release reaches its entry count with a probability below maxTailProbability.
	maxWindowLength    = 32
	maxTailProbability = 1e-9
)

// recovery is the pacing after one outage. From returnRound on, the member must pace
// its entries before minEndRound, and may pace them before maxEndRound.
type recovery struct {
	// The outage began between minStartRound and maxStartRound.
	minStartRound, maxStartRound          int
	returnRound, minEndRound, maxEndRound int
	// isDiskEmpty reports that the outbox has no request from before the outage.
	isDiskEmpty bool
}

// newRecovery describes an outage of minBlockCount to maxBlockCount missed blocks.
func newRecovery(minStartRound, returnRound, minBlockCount, maxBlockCount int) recovery {
	getEndRound := func(blockCount int) int {
		if blockCount < longOutageBlockCount {
			return returnRound
		}
		return returnRound + min(pacedRoundsPerBlock*blockCount, maxPacedRoundCount)
	}
	return recovery{
		minStartRound: minStartRound, maxStartRound: returnRound - max(minBlockCount, longOutageBlockCount),
		returnRound: returnRound, minEndRound: getEndRound(minBlockCount), maxEndRound: getEndRound(maxBlockCount),
	}
}

func (r recovery) requiresPacing(round int) bool {
	return r.returnRound <= round && round < r.minEndRound
}

func (r recovery) permitsPacing(round int) bool {
	return r.returnRound <= round && round < r.maxEndRound
}

func (t *timeline) listEventRounds(kind Kind) (rounds []int) {
	for _, event := range t.events[kind] {
		if event.Node == t.node {
			rounds = append(rounds, t.getRound(event.EndTime))
		}
	}
	return slices.Compact(rounds)
}

// listRecoveries returns a recovery for each run of missed blocks and each declared loss.
func (t *timeline) listRecoveries() (recoveries []recovery) {
	firstMissed := 0
	for index, s := range t.steps {
		if t.isReturn(index) {
			recoveries = append(recoveries, t.describeOutage(firstMissed, index))
		}
		if s.isAccepted {
			firstMissed = index + 1
		}
	}
	addLoss := func(startRound, round int) {
		if end := t.findReturn(round); end < len(t.steps) {
			recoveries = append(recoveries, newRecovery(startRound, t.steps[end].round, 0, end-t.findStepAfter(startRound)+blockCountTolerance))
		}
	}
	for _, round := range t.listEventRounds(KindLedgerLoss) {
		round = t.getStartRound(round)
		addLoss(t.findLastWrite(round), round)
	}
	for _, round := range t.listEventRounds(KindEmptyDisk) {
		if t.findStepAfter(round) >= emptyDiskBlockCount+blockCountTolerance {
			r := newRecovery(round, round, emptyDiskBlockCount, emptyDiskBlockCount)
			r.isDiskEmpty = true
			recoveries = append(recoveries, r)
		}
	}
	// The replacement of an outbox can have any age, and need not know of an outage.
	for _, round := range t.listEventRounds(KindOutboxLoss) {
		addLoss(0, t.getStartRound(round))
		for index, r := range recoveries {
			if r.isDiskEmpty && t.findStepAfter(round) > t.findReturn(r.returnRound) || !r.isDiskEmpty && round >= r.minStartRound {
				recoveries[index].minEndRound = min(r.minEndRound, round)
			}
		}
	}
	return recoveries
}

// describeOutage returns the recovery after the member missed t.steps[first:end].
func (t *timeline) describeOutage(first, end int) recovery {
	startRound, returnRound := t.steps[max(0, first-1)].round, t.steps[end].round
	minBlockCount, maxBlockCount := end-first-blockCountTolerance, end-first+blockCountTolerance
	if first == 0 {
		minBlockCount = 0 // The member is new, or the recorder started after it.
	}
	if stallRound, isStalled := t.findStall(first, end); isStalled && t.hasDecoys() {
		startRound, maxBlockCount = stallRound, returnRound-stallRound+blockCountTolerance
	}
	return newRecovery(startRound, returnRound, minBlockCount, maxBlockCount)
}

// findStall returns the start of the earliest long interval in which queued entries were
// not saved, and since which the member missed blocks, up to t.steps[end], before its queue emptied.
func (t *timeline) findStall(first, end int) (startRound int, isStalled bool) {
	isQueueEmpty := func(s step) bool { return s.isAccepted && s.backlogSize == 0 }
	missedCount := end - first
	for end < len(t.steps)-1 && t.steps[end].entryCount == 0 && !isQueueEmpty(t.steps[end]) {
		end++
	}
	laterRound := t.steps[end].round
	for index, s := range slices.Backward(t.steps[:first]) {
		if !s.isAccepted {
			missedCount++
		}
		if s.entryCount == 0 && !isQueueEmpty(s) && index > 0 {
			continue
		}
		// The member can count one more missed block, whose report of acceptance is late.
		if laterRound-s.round+blockCountTolerance >= longOutageBlockCount && missedCount+1 >= stallMissedBlockCount {
			startRound, isStalled = s.round, true
		}
		if laterRound = s.round; isQueueEmpty(s) {
			break
		}
	}
	return startRound, isStalled
}

// getStartRound returns the latest round in which the process that ran after round can have
// started. A recorder also declares a loss when only the recorder itself has started.
func (t *timeline) getStartRound(round int) int {
	for _, event := range t.clockSamples {
		if health := event.Health; int(health.Round) > round {
			return min(round, int(health.Round-health.SentRoundCount))
		}
	}
	return round
}

// findReturn returns the index of the first accepted step after round, or len(t.steps).
func (t *timeline) findReturn(round int) int {
	index := t.findStepAfter(round)
	for index < len(t.steps) && !t.steps[index].isAccepted {
		index++
	}
	return index
}

// findLastWrite returns the last round before round in which a request was acknowledged.
func (t *timeline) findLastWrite(round int) (writeRound int) {
	for _, r := range t.ownRequests {
		if queuedRound := t.getQueuedRound(r); queuedRound < round {
			writeRound = max(writeRound, queuedRound)
		}
	}
	return writeRound
}

// listArrivalRounds returns, in ascending order, the round of submission of each entry
// that can count as an arrival since the outage of r began.
func (t *timeline) listArrivalRounds(r recovery) (rounds []int) {
	for _, request := range t.ownRequests {
		// After a lost outbox, the repetition of a saved request is an arrival too.
		isRepeated := slices.ContainsFunc(request.observations, func(event *Event) bool {
			return event.Kind == KindResponse && t.getRound(event.EndTime) >= r.minStartRound && t.hasLoss(KindOutboxLoss, t.node, request.StartTime, event.EndTime)
		})
		for _, savedRound := range t.listEntryRounds(request) {
			if isRepeated || savedRound >= r.minStartRound {
				rounds = append(rounds, t.getRound(request.StartTime))
			}
		}
	}
	slices.Sort(rounds)
	return rounds
}

// computeReleaseRates returns, for each step, the highest rate in entries per round that
// any of recoveries permits, or 0 if none of them requires pacing.
func (t *timeline) computeReleaseRates(recoveries []recovery) []float64 {
	rates, arrivalRounds := make([]float64, len(t.steps)), map[recovery][]int{}
	for index, s := range t.steps {
		startRound, endRound := math.MinInt, s.round
		for _, r := range recoveries {
			if r.requiresPacing(s.round) {
				startRound, endRound = max(startRound, r.maxStartRound), max(endRound, r.minEndRound)
			}
		}
		for _, r := range recoveries {
			if endRound == s.round || !r.permitsPacing(s.round) {
				continue
			}
			if arrivalRounds[r] == nil {
				arrivalRounds[r] = t.listArrivalRounds(r)
			}
			arrivalCount, _ := slices.BinarySearch(arrivalRounds[r], s.round+1)
			rates[index] = max(rates[index],
				releaseRateFactor*float64(arrivalCount)/float64(s.round-min(startRound, r.maxStartRound)),
				smallBacklogFactor/float64(max(1, s.backlogSize)),
				float64(s.backlogSize)/float64(endRound-s.round), // Nothing may remain for the end of the pacing.
			)
		}
	}
	return rates
}

// isImprobable applies the Chernoff bound to count events of a Poisson process with mean.
func isImprobable(count int, mean float64) bool {
	n := float64(count)
	return n > mean && n-mean-n*math.Log(n/mean) < math.Log(maxTailProbability)
}

// checkPacedRelease requires that a member that must pace its entries has no window of
// blocks with improbably many. Its cases are the member's returns with a backlog whose
// release at full speed would be such a window.
func (t *timeline) checkPacedRelease(recoveries []recovery) {
	rates := t.computeReleaseRates(recoveries)
	var paced []step
	var means []float64 // of the entry counts of paced
	for index, s := range t.steps {
		if rates[index] == 0 {
			paced, means = nil, nil
			continue
		}
		if !s.isAccepted {
			continue
		}
		isFirstReturn := slices.ContainsFunc(recoveries, func(r recovery) bool { return r.requiresPacing(s.round) && r.returnRound == s.round })
		roundCount := 1
		if len(paced) > 0 && !isFirstReturn {
			roundCount = s.round - paced[len(paced)-1].round
		}
		if t.isReturn(index) && t.isBurstDetectable(index, rates) {
			if t.countCase(RuleUnpaced); roundCount > 1 {
				t.PacedRestartCount++
			}
		}
		paced, means = append(paced, s), append(means, rates[index]*float64(roundCount))
		if t.reportBurst(paced, means) {
			paced, means = nil, nil
		}
	}
}

// isBurstDetectable reports whether, between t.steps[first] and the next missed block,
// the member has a backlog whose release at full speed would be improbable.
func (t *timeline) isBurstDetectable(first int, rates []float64) bool {
	end := first
	for end < len(t.steps) && t.steps[end].isAccepted && rates[end] > 0 {
		end++
	}
	for start := first; start < end; start++ {
		savedCount, burstSize, mean := 0, 0, rates[start]
		for offset, s := range t.steps[start:min(end, start+maxWindowLength)] {
			// A void round or a late block limits a member to one write.
			if previous := t.steps[start+offset-1]; offset > 0 && (previous.round+1 != s.round || s.deliveryRound > s.round+1) {
				break
			}
			burstSize = min(burstSize+t.getConfiguration(s.height).Parameters.WriteCount, savedCount+s.backlogSize)
			if savedCount, mean = savedCount+s.entryCount, mean+rates[start+offset]; isImprobable(burstSize, mean) {
				return true
			}
		}
	}
	return false
}

// reportBurst reports the shortest improbable window that ends paced, if there is one.
func (t *timeline) reportBurst(paced []step, means []float64) (isReported bool) {
	entryCount, mean := 0, 0.0
	for index := len(paced) - 1; index >= max(0, len(paced)-maxWindowLength); index-- {
		entryCount, mean = entryCount+paced[index].entryCount, mean+means[index]
		// The window can also hold retries of entries that were released just before it.
		if isImprobable(entryCount, mean+means[max(0, index-1)]) {
			t.reportViolation(RuleUnpaced, "%s has %d entries in rounds %d to %d after a long outage, expected a mean of at most %.1f",
				t.node, entryCount, paced[index].round, paced[len(paced)-1].round, mean)
			return true
		}
	}
	return false
}
