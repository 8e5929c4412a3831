package history

import (
	"math"
	"slices"
)

// The constants of docs/outbox.md, "The hold rule".
const (
	goodRoundCredit    = 0.6
	failoverRoundCount = 2
	maxDebt            = 2160
	// While the roster drains a backlog, its batches share batchWriteCount writes a round.
	batchWriteCount  = 6000
	extraReleaseRate = 2.5 // entries per round, of the whole roster
)

const (
	// missedBlockTolerance is the number of blocks that the checker can wrongly count as
	// missed, because a crash loses the last reports of acceptance.
	missedBlockTolerance = 5
	// maxTailProbability is the probability below which a random count is a violation.
	maxTailProbability = 1e-9
)

// outage is a run of rounds, after the step previous and before the step next, that
// were void, overflowed, damaged, barred or not reported as accepted.
type outage struct{ previous, next int }

func (t *timeline) listOutages() (outages []outage) {
	previous := -1
	for index, s := range t.steps {
		if !s.isGood() || s.isUnsampled || s.isBarred {
			continue
		}
		if previous >= 0 && t.steps[previous].round+1 < s.round {
			outages = append(outages, outage{previous, index})
		}
		previous = index
	}
	return outages
}

// computeMinDebt returns the debt that o certainly gave an entry that was queued in queuedRound.
func (t *timeline) computeMinDebt(o outage, queuedRound int) int {
	previous, next := t.steps[o.previous], t.steps[o.next]
	missedCount := len(slices.DeleteFunc(slices.Clone(t.steps[o.previous:o.next]), func(s step) bool { return s.isAccepted }))
	tolerance, stride := min(missedCount, missedBlockTolerance), t.getMaxStride(o)
	badCount := next.round - previous.round - stride*(1+tolerance)
	if badCount <= failoverRoundCount || queuedRound >= next.round {
		return 0
	}
	return max(0, min(badCount-max(0, queuedRound+sendDelay-previous.round), maxDebt))
}

// getMaxStride bounds the distance between the used rounds of o. A stride lasts for several blocks.
func (t *timeline) getMaxStride(o outage) int {
	stride := 1
	for index := max(1, o.previous); index <= min(o.next, len(t.steps)-2); index++ {
		round := t.steps[index].round
		stride = max(stride, min(round-t.steps[index-1].round, t.steps[index+1].round-round, maxStride))
	}
	return stride
}

// isImprobable applies the Chernoff bound to count events of a Poisson process with mean.
func isImprobable(count int, mean float64) bool {
	n := float64(count)
	return n > mean && n-mean-n*math.Log(n/mean) < math.Log(maxTailProbability)
}

// isImprobableRelease applies the Chernoff bound to the release of releasedCount out of heldCount
// entries, which are released independently and number mean on average.
func isImprobableRelease(releasedCount, heldCount int, mean float64) bool {
	released := float64(min(releasedCount, heldCount))
	if released <= mean {
		return false
	}
	logProbability := released * math.Log(mean/released)
	if remaining := float64(heldCount) - released; remaining > 0 {
		logProbability += remaining * math.Log((float64(heldCount)-mean)/remaining)
	}
	return logProbability < math.Log(maxTailProbability)
}

// checkHeldRelease requires that the member does not release the backlog of o improbably
// early. At the earliest, an entry becomes ready at a uniform instant of the next debt / 0.6
// rounds. o is a case if a release at full speed would be a violation.
func (t *timeline) checkHeldRelease(o outage) {
	returnRound := t.steps[o.next].round
	var debts, otherRounds []int
	for _, entry := range t.entries {
		switch debt := t.computeMinDebt(o, entry.queuedRound); {
		case entry.savedRound < returnRound:
		case debt > 0:
			debts = append(debts, debt)
		default:
			otherRounds = append(otherRounds, entry.sentRound)
		}
	}
	slices.Sort(otherRounds)
	savedCount, fullSpeedCount, isInterrupted, isCase, isRestartCase := 0, 0, t.hasInterruptedBarrier(o), false, false
	// The member releases entries for a round before it knows the previous ones' outcomes.
	roundCount, missedCount := float64(sendDelay), 0
	for index := o.next; index < len(t.steps); index++ {
		s, configuration := t.steps[index], t.getConfiguration(t.steps[index].height)
		missedCount++
		if s.isAccepted || s.isUnsampled {
			missedCount = 0
		} else if missedCount > missedBlockTolerance {
			continue // A bad round releases nothing.
		}
		roundCount++
		mean := 0.0
		for _, debt := range debts {
			mean += min(1, goodRoundCredit*roundCount/float64(debt))
		}
		if !isImprobableRelease(len(debts), len(debts), mean) {
			break
		}
		otherCount, _ := slices.BinarySearch(otherRounds, s.round+sendDelay)
		otherCount += int(math.Ceil(roundCount * extraReleaseRate / float64(configuration.CountActiveMembers())))
		savedCount += s.entryCount
		// A bad round lowers the allowance.
		if t.isUninterrupted(s.round-1, s.round) {
			fullSpeedCount = min(fullSpeedCount+t.getAllowance(s.height), len(debts)+otherCount)
		} else {
			fullSpeedCount, isInterrupted = savedCount, isInterrupted || !s.isAccepted
		}
		if isImprobableRelease(fullSpeedCount-otherCount, len(debts), mean) {
			isCase, isRestartCase = true, isInterrupted
		}
		if isImprobableRelease(savedCount-otherCount, len(debts), mean) {
			isCase = true
			t.reportViolation(RuleUnheld, "%s released at least %d of %d held entries in rounds %d to %d, expected a mean of at most %.1f",
				t.node, savedCount-otherCount, len(debts), returnRound, s.round, mean)
			break
		}
	}
	if isCase {
		t.countCase(RuleUnheld)
	}
	if isRestartCase {
		t.HeldRestartCount++
	}
}

// hasInterruptedBarrier reports whether the member missed a block of o after its first return.
func (t *timeline) hasInterruptedBarrier(o outage) bool {
	steps := t.steps[o.previous:o.next]
	returnIndex := slices.IndexFunc(steps, func(s step) bool { return s.isBarred && s.isAccepted })
	return returnIndex >= 0 && slices.ContainsFunc(steps[returnIndex:], func(s step) bool { return !s.isAccepted })
}

// computeReleaseRound returns the round from which the hold rule certainly holds no entry
// that was submitted between startTime and the saving of r.
func (t *timeline) computeReleaseRound(startTime int64, r *request) int {
	// Rounds since the stored state count as missed, and a loss can make that state old.
	lossRound := 0
	for _, loss := range slices.Concat(t.events[KindLedgerLoss], t.events[KindOutboxLoss], t.events[KindUpgrade]) {
		if (loss.Node == t.node || loss.Kind == KindUpgrade) && loss.EndTime >= startTime && loss.StartTime <= r.savedTime {
			lossRound = max(lossRound, t.getRound(loss.EndTime))
		}
	}
	sentRound, savedRound := t.getRound(startTime)-1, int(t.blocks[r.last.height].Round)
	releaseRound, debt, goodRound := sentRound, 0.0, 0
	for _, s := range t.steps[:t.findStepAfter(savedRound)] {
		if !s.isCertainlyGood() || s.round <= lossRound {
			continue
		}
		// The round after a gap may carry no attempt. Under a stride every round follows a gap.
		if s.round > sentRound && s.round > goodRound+1 {
			debt += float64(s.round - max(goodRound, sentRound) + sendDelay)
			releaseRound = s.round + maxAdmissionDelay + int(math.Ceil(debt/goodRoundCredit))
		}
		goodRound, debt = s.round, max(0, debt-goodRoundCredit)
	}
	return releaseRound
}
