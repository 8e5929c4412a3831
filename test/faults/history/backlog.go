package history

import (
	"cmp"
	"slices"
	"sort"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/margin"
	"meridian.example/meridian/ledger"
)

// The constants of docs/outbox.md, "The release rule". Times are in rounds.
const (
	maxShortOutage                                 = 10
	throttledSpare, damagedSpare, maxBriefThrottle = 0.6, 0.2, 60
	extraReleaseRate                               = 2.5 // entries per round, of the whole roster
)

// findPossibleRestart returns the latest round by which a process may have started from
// firstRound to lastRound, or 0. A process is older than two samples if it has sent more rounds than lie
// between them, or if the later one continues the count of the earlier one.
func (t *timeline) findPossibleRestart(firstRound, lastRound int) (round int) {
	index := sort.Search(len(t.samples), func(index int) bool { return t.getRound(t.samples[index].StartTime) >= firstRound })
	for index = max(index, 1); index < len(t.samples); index++ {
		previous, next := t.samples[index-1], t.samples[index]
		previousRound, nextRound := t.getRound(previous.StartTime), t.getRound(next.StartTime)
		if previousRound > lastRound {
			break
		}
		count, previousCount := int(next.Health.SentRoundCount), int(previous.Health.SentRoundCount)
		isContinued := previousCount > 0 && count == previousCount+len(next.Health.Traffic)
		if count < previousCount || count <= nextRound-previousRound+1 && !isContinued {
			round = nextRound
		}
	}
	return round
}

func (t *timeline) getMargin(s step) margin.Margin {
	configuration := t.getConfiguration(s.height)
	return margin.Compute(configuration.Parameters, configuration.CountActiveMembers())
}

// mayBePaced reports whether a header that the member may have followed at t.steps[index] leaves out rounds. An
// unknown one may do so if a neighbouring one does, or if a round that it can have named has no block.
func (t *timeline) mayBePaced(index int) bool {
	isPaced := func(s step) bool {
		header := t.headers[s.height]
		return header.StrideShift > 0 || admission.IsPaced(header.Gap, header.NamedRounds)
	}
	followed := t.steps[max(0, index-maxAdmissionDelay):index]
	if slices.ContainsFunc(followed, func(s step) bool { return t.headers[s.height].Height == 0 }) {
		followed = t.steps[max(0, index-2*maxAdmissionDelay):min(len(t.steps), index+t.getAttemptWindow(t.steps[index]))]
		if followed[len(followed)-1].round-followed[0].round >= len(followed) {
			return true
		}
	}
	return slices.ContainsFunc(followed, isPaced)
}

// releaseSpeeds are upper bounds of the rounds that one round takes from each end of the held time, beside its own.
type releaseSpeeds struct{ oldest, newest float64 }

func (t *timeline) getSpeeds(index int, isLongOutage bool) releaseSpeeds {
	m := t.getMargin(t.steps[index])
	switch spare := m.Speedup - 1; {
	case t.mayBePaced(index):
		return releaseSpeeds{m.PacedSpeedup, (m.PacedSpeedup - 1) / 2}
	case isLongOutage:
		return releaseSpeeds{spare / 2, spare / 2}
	default:
		return releaseSpeeds{spare, spare / 2}
	}
}

// listThrottledCounts returns, for each step, an upper bound of the blocks with a reduced allowance, less two for each
// other block. An unknown header has a reduced allowance.
func (t *timeline) listThrottledCounts() []int {
	counts := make([]int, len(t.steps))
	for index, s := range t.steps[:len(t.steps)-1] {
		counts[index+1] = max(0, counts[index]-2)
		if header := t.headers[s.height]; header.GetRate() < uint32(t.getConfiguration(s.height).Parameters.WriteCount)*ledger.RateOne {
			counts[index+1] = max(counts[index], 2*sendDelay) + 1
		}
	}
	return counts
}

// backlogStep is a certainly good step. Its times are in rounds.
type backlogStep struct {
	round int
	// lostTime is an upper bound of the time that has been held since the previous backlogStep, and backlog one
	// of the time that stays held after this one. newestTime is a lower bound of what it takes from the newest end.
	lostTime, backlog, newestTime float64
	// mayHoldArrivals means that the step's own arrivals may wait. mayRestart, that released time may be held again.
	mayHoldArrivals, mayRestart bool
}

func (t *timeline) listBacklogSteps() (steps []backlogStep) {
	losses := slices.Concat(t.events[KindLedgerLoss], t.events[KindOutboxLoss], t.events[KindUpgrade])
	// The member's oldest held time is certainly after carriedRound.
	previousIndex, carriedRound, backlog, isLongOutage := 0, float64(t.steps[0].round-1), 0.0, false
	throttledCounts := t.listThrottledCounts()
	for index, s := range t.steps {
		if !s.isCertainlyGood() {
			continue
		}
		previous, spare := t.steps[previousIndex], t.getMargin(s).Speedup-1
		if throttledCounts[index] > maxBriefThrottle {
			spare = damagedSpare
		} else if throttledCounts[index] > 0 {
			spare = min(spare, throttledSpare)
		}
		next := backlogStep{round: s.round, lostTime: float64(max(0, s.round-previous.round-1)), mayHoldArrivals: t.mayBePaced(index)}
		// A member learns of a loss late. An unused round is none.
		if s.round > previous.round+int(t.headers[previous.height].Gap.GetMaxDistance()) || index > previousIndex+1 {
			next.lostTime += sendDelay * spare
			returnIndex := previousIndex + 1 + slices.IndexFunc(t.steps[previousIndex+1:index+1], func(s step) bool { return s.isAccepted && !s.isBarred })
			firstRound, lastRound := t.getLostRounds(outage{previousIndex, returnIndex})
			isLongOutage = isLongOutage || lastRound-firstRound > maxShortOutage
		}
		backlog += next.lostTime
		// A new process holds all time since the stored state, and a loss can make that state old.
		if slices.ContainsFunc(losses, func(loss *Event) bool {
			return (loss.Node == t.node || loss.Kind == KindUpgrade) && t.getRound(loss.StartTime) <= s.round && previous.round <= t.getRound(loss.EndTime)
		}) {
			next.mayRestart, carriedRound = true, float64(t.steps[0].round-1)
		}
		if next.mayRestart = next.mayRestart || t.findPossibleRestart(previous.round, s.round) > 0; next.mayRestart {
			backlog, isLongOutage = float64(s.round+sendDelay)-carriedRound, false
		}
		if isLongOutage && !next.mayHoldArrivals {
			next.newestTime = spare / 2
		}
		if backlog, carriedRound = backlog-spare, carriedRound+spare/2; backlog <= 0 {
			backlog, carriedRound, isLongOutage = 0, float64(s.round-sendDelay), false
		}
		next.backlog, next.mayHoldArrivals = backlog, next.mayHoldArrivals && backlog > 0
		steps, previousIndex = append(steps, next), index
	}
	return steps
}

// computeReleaseRound returns the round from which the rule certainly holds no time of the rounds
// from sentRound to queuedRound, up to savedRound. It is 0 if the rule holds none of it.
func computeReleaseRound(steps []backlogStep, sentRound, queuedRound, savedRound int) (releaseRound int) {
	// While any of that time may be held, at most newerTime is held from it on.
	newerTime, isQueued := 0.0, false
	for _, s := range steps[sort.Search(len(steps), func(index int) bool { return steps[index].round >= sentRound }):] {
		if s.round > savedRound {
			break
		}
		switch age := float64(s.round - sentRound + sendDelay); {
		case s.mayRestart, s.mayHoldArrivals && (!isQueued || newerTime > 0):
			newerTime = age
		case s.lostTime > 0 && (!isQueued || newerTime > 0):
			newerTime = min(newerTime+s.lostTime, age)
		}
		if newerTime > 0 {
			releaseRound = s.round + maxAdmissionDelay
		}
		if newerTime, isQueued = max(0, newerTime-s.newestTime), s.round-sendDelay > queuedRound; s.backlog == 0 {
			newerTime = 0
		}
	}
	return releaseRound
}

// computeExchangeRounds returns, for each request that may be single, the round from which it is certainly released.
// A member spends each release on the oldest single request of its ordering key, or of all that are ordered
// by recipient. So that round follows from all of those that are queued together.
func (t *timeline) computeExchangeRounds(steps []backlogStep) map[*request]int {
	batchSizes, releaseRounds := map[int64]int{}, map[*request]int{}
	for _, r := range t.ownRequests {
		batchSizes[r.batch]++
	}
	chains, endRounds := map[queueID][]*request{}, map[queueID]int{}
	for _, r := range t.ownRequests {
		// An earlier transmission without a response may have been a single submission.
		sentRound := t.getRound(r.StartTime)
		if r.batch != 0 && batchSizes[r.batch] > 1 && t.getQueuedRound(r) == sentRound {
			continue
		}
		queues, id := r.listQueues(), queueID{recipient: "*"}
		if len(queues) == 0 {
			continue
		} else if queues[0].recipient == "" {
			id = queues[0]
		}
		if sentRound > endRounds[id]+sendDelay {
			t.addChainRounds(releaseRounds, steps, chains[id], endRounds[id])
			chains[id] = nil
		}
		lastRound := cmp.Or(t.getCancellationRound(r), t.steps[len(t.steps)-1].round)
		if r.isSaved {
			lastRound = int(t.blocks[r.last.height].Round)
		}
		chains[id], endRounds[id] = append(chains[id], r), max(endRounds[id], lastRound)
	}
	for id, chain := range chains {
		t.addChainRounds(releaseRounds, steps, chain, endRounds[id])
	}
	return releaseRounds
}

// addChainRounds takes requests of which one is always queued until endRound. Each is released once all time
// from the first one's to its own is, and once the rule has released as many requests as can precede it.
func (t *timeline) addChainRounds(releaseRounds map[*request]int, steps []backlogStep, chain []*request, endRound int) {
	var ownRounds []int
	for _, r := range chain {
		if queuedRound := t.getQueuedRound(r); r.isSaved && r.batch == 0 {
			ownRounds = append(ownRounds, max(queuedRound, computeReleaseRound(steps, t.getRound(r.StartTime), queuedRound, endRound)))
		}
	}
	slices.Sort(ownRounds)
	for _, r := range chain {
		if !r.isSaved {
			continue
		}
		releaseRounds[r] = computeReleaseRound(steps, t.getRound(chain[0].StartTime), t.getQueuedRound(r), int(t.blocks[r.last.height].Round))
		if count := sort.Search(len(chain), func(index int) bool { return chain[index].StartTime > r.acknowledgedTime }); 0 < count && count <= len(ownRounds) {
			releaseRounds[r] = min(releaseRounds[r], ownRounds[count-1])
		}
	}
}
