package history

import "slices"

// The constants of docs/outbox.md, "Repeated outages".
const (
	maxRepeatedDebt, maxCountedDebt = 30, 16
	strideCredit                    = 0.2
	// The change to FIFO order revokes at most revokedRoundCount used rounds of the credit after each outage.
	revokedRoundCount = 2
)

// backlogStep is a certainly good step. Its debts are upper bounds, in rounds.
type backlogStep struct {
	round int
	// outageDebt is that of the outage that ends at this step, or 0.
	outageDebt float64
	// backlogDebt is the time of arrivals that FIFO order may have left to send before this step.
	backlogDebt, credit float64
	// mayRequeue reports an outage or a configuration change, at which the member can hold entries again.
	mayRequeue, mayBeFIFO bool
}

// listBacklogSteps counts each outage as computeReleaseRound does. That overestimates it, so mayBeFIFO
// begins no later than the member's FIFO order, and ends no earlier.
func (t *timeline) listBacklogSteps() (steps []backlogStep) {
	var previous step
	var backlogDebt, revocableCredit, countedDebt, longestDebt float64
	var lastOutage backlogStep
	losses := slices.Concat(t.events[KindLedgerLoss], t.events[KindOutboxLoss], t.events[KindUpgrade])
	for index, s := range t.steps {
		if !s.isCertainlyGood() {
			continue
		}
		if previous.round == 0 {
			previous = t.steps[0]
		}
		minStride, highestStride := t.getStrideRange(index)
		next := backlogStep{round: s.round, credit: goodRoundCredit}
		if highestStride > 1 {
			next.credit = strideCredit
		}
		if s.round > previous.round+minStride {
			next.outageDebt = float64(s.round - previous.round + sendDelay)
		}
		// Rounds since the stored state count as missed, and a loss can make that state old.
		if slices.ContainsFunc(losses, func(loss *Event) bool {
			return (loss.Node == t.node || loss.Kind == KindUpgrade) && t.getRound(loss.StartTime) <= s.round && previous.round <= t.getRound(loss.EndTime)
		}) {
			next.outageDebt = max(next.outageDebt, float64(s.round-t.steps[0].round+sendDelay)-backlogDebt, 1)
		}
		wasFIFO := countedDebt-longestDebt > maxRepeatedDebt
		if next.outageDebt > 0 {
			if t.hasRestart(previous.round, s.round) {
				countedDebt, longestDebt = 0, 0
			}
			// Each step or barrier that may have been good can have divided the outage.
			outageCount := 1.0
			for _, uncertain := range t.listSteps(previous.round, s.round-1) {
				if uncertain.isAccepted && (!uncertain.mayBeBarred || !t.isUninterrupted(uncertain.round, uncertain.round+1)) {
					outageCount++
				}
			}
			debt := min(next.outageDebt, outageCount*maxCountedDebt)
			countedDebt, longestDebt = countedDebt+debt, max(longestDebt, debt/outageCount)
			backlogDebt, revocableCredit = backlogDebt+next.outageDebt+min(revocableCredit, float64(revokedRoundCount*highestStride)), 0
			// The first rounds after an outage may be bad too, which joins it to the next.
			if previous.round < lastOutage.round+sendDelay*highestStride {
				next.outageDebt += lastOutage.outageDebt
			}
			lastOutage = next
		}
		next.backlogDebt, next.mayBeFIFO = backlogDebt, wasFIFO || highestStride > 1 || countedDebt-longestDebt > maxRepeatedDebt
		next.mayRequeue = next.outageDebt > 0 || t.getConfiguration(s.height).Sequence != t.getConfiguration(previous.height).Sequence
		if backlogDebt, revocableCredit = backlogDebt-next.credit, revocableCredit+next.credit; backlogDebt <= 0 {
			backlogDebt, revocableCredit, countedDebt, longestDebt = 0, 0, 0, 0
		}
		steps, previous = append(steps, next), s
	}
	return steps
}

// getStrideRange returns the lowest and the highest stride of the headers that may be in force
// at t.steps[index]. An unknown header has none, so its unused rounds count as outages.
func (t *timeline) getStrideRange(index int) (lowest, highest int) {
	lowest = maxStride
	for _, s := range t.steps[max(0, index-maxAdmissionDelay) : index+1] {
		stride := max(1<<t.headers[s.height].StrideShift, int(t.headers[s.height].Gap.GetMaxDistance()))
		lowest, highest = min(lowest, stride), max(highest, stride)
	}
	return lowest, highest
}

// findIndependentBatches returns the batches that FIFO order certainly does not queue behind the backlog.
// A batch with one new request is a single submission, and a queue can pass one's wait on to a batch.
func (t *timeline) findIndependentBatches() map[int64]bool {
	requestCounts, hasSingle, isIndependent := map[int64]int{}, map[queueID]bool{}, map[int64]bool{}
	for _, r := range t.ownRequests {
		requestCounts[r.batch]++
		isIndependent[r.batch] = r.batch != 0 && requestCounts[r.batch] > 1 && t.upgradeTime == 0
	}
	for _, r := range t.ownRequests {
		// An earlier transmission without a response may have been a single submission.
		if r.batch != 0 && t.getQueuedRound(r) > t.getRound(r.StartTime) {
			isIndependent[r.batch] = false
		}
	}
	for _, r := range t.ownRequests {
		for _, queue := range r.listQueues() {
			hasSingle[queue] = hasSingle[queue] || !isIndependent[r.batch]
		}
	}
	for _, r := range t.ownRequests {
		if queues := r.listQueues(); len(queues) == 0 || slices.ContainsFunc(queues, func(queue queueID) bool { return hasSingle[queue] }) {
			isIndependent[r.batch] = false
		}
	}
	return isIndependent
}

// computeFIFOReleaseRound returns the round from which FIFO order certainly holds no entry that was
// submitted from entry.sentRound to entry.queuedRound, or 0. Only a step with mayRequeue extends the wait.
func computeFIFOReleaseRound(steps []backlogStep, entry ownEntry, isIndependentBatch bool) (releaseRound int) {
	// The entry follows initialBacklog rounds of arrivals, of which remainingBacklog are unsent.
	var initialBacklog, remainingBacklog, debt float64
	isQueued := false
	for _, s := range steps {
		if s.round > entry.savedRound {
			break
		}
		if s.round < entry.sentRound-sendDelay { // the member had this block before the entry
			continue
		}
		if !isQueued && !isIndependentBatch {
			initialBacklog = max(initialBacklog, s.backlogDebt+revokedRoundCount)
		}
		if s.mayBeFIFO && (!isQueued || s.mayRequeue) {
			// FIFO order may begin only now. A restart, a burst or a new seal replaces the entry's
			// position by a debt: that of the whole outage, or the part of the backlog that follows the entry.
			remainingBacklog = min(initialBacklog, s.backlogDebt)
			debt = max(debt, s.outageDebt, min(float64(s.round-entry.sentRound), s.backlogDebt))
		}
		isQueued = s.round > entry.queuedRound
		if remainingBacklog > 0 || debt > 0 {
			releaseRound = s.round + maxAdmissionDelay
		}
		remainingBacklog, debt = remainingBacklog-1-s.credit, debt-s.credit
	}
	return releaseRound
}
