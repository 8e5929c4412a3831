package history

import (
	"math"
	"slices"
)

// missedBlockTolerance is the number of blocks that the checker can wrongly count as
// missed, because a crash loses the last reports of acceptance.
const missedBlockTolerance = 5

// outage is a run of rounds, after the step previous and before the step next, that
// were unused, void, overflowed, damaged, barred or not reported as accepted.
type outage struct{ previous, next int }

func (t *timeline) listOutages() (outages []outage) {
	previous := -1
	for index, s := range t.steps {
		if !s.isGood() && !s.mayAllowRetries || s.isUnsampled || s.isBarred {
			continue
		}
		if previous >= 0 && t.steps[previous].round+1 < s.round {
			outages = append(outages, outage{previous, index})
		}
		previous = index
	}
	return outages
}

// getLostRounds returns the range of rounds whose arrivals o has certainly left held.
func (t *timeline) getLostRounds(o outage) (firstRound, lastRound int) {
	first := o.previous
	for first+1 < o.next && first < o.previous+missedBlockTolerance && !t.steps[first+1].isAccepted {
		first++
	}
	return t.steps[first].round + 1, t.steps[o.next].round - 1
}

// heldRequest has lower bounds, in rounds, of the held time before and after a request's own.
type heldRequest struct{ olderRounds, newerRounds float64 }

// listHeldRequests returns the requests that o has left held, and the sorted first rounds of the others
// that were queued at its end or later. Those can pass their release to an older request.
func (t *timeline) listHeldRequests(o outage) (held []heldRequest, otherRounds []int) {
	firstRound, lastRound := t.getLostRounds(o)
	for _, r := range t.ownRequests {
		sentRound, queuedRound := t.getRound(r.StartTime), t.getQueuedRound(r)
		switch cancellationRound := t.getCancellationRound(r); {
		case r.isSaved && int(t.blocks[r.last.height].Round) <= lastRound, cancellationRound > 0 && cancellationRound < firstRound:
		case sentRound > firstRound && queuedRound < lastRound-sendDelay:
			// A process that starts without a request holds no earlier time.
			startRound := max(firstRound, t.findPossibleRestart(firstRound, queuedRound))
			held = append(held, heldRequest{float64(sentRound - 1 - startRound), float64(lastRound - queuedRound - sendDelay)})
		default:
			otherRounds = append(otherRounds, sentRound)
		}
	}
	slices.Sort(otherRounds)
	return held, otherRounds
}

// countStartedRequests returns, by height, the requests that have their first entry in the block.
func (t *timeline) countStartedRequests() map[uint64]int {
	counts := map[uint64]int{}
	for _, r := range t.ownRequests {
		if len(r.positions) > 0 {
			counts[slices.MinFunc(r.positions, comparePositions).height]++
		}
	}
	return counts
}

// checkHeldRelease requires that the member starts no more requests after o than the release rule can
// have reached from both ends of the held time. o is a case if a release at full speed would be a violation.
func (t *timeline) checkHeldRelease(o outage, startedCounts map[uint64]int) {
	held, otherRounds := t.listHeldRequests(o)
	firstRound, lastRound := t.getLostRounds(o)
	// The member releases time for a round before it knows the previous ones' outcomes.
	roundCount, missedCount, startedCount, fullSpeedCount, unstartedCount := sendDelay, 0, 0, 0, len(held)
	var olderRounds, newerRounds, extraCount float64
	isInterrupted, isCase, isRestartCase := t.hasInterruptedBarrier(o), false, false
	for index := o.next; index < len(t.steps) && len(held) > 0; index, roundCount = index+1, 0 {
		s, previousRound := t.steps[index], max(lastRound, t.steps[index-1].round)
		if missedCount++; s.isAccepted || s.isUnsampled {
			missedCount = 0
		} else if missedCount > missedBlockTolerance {
			continue // A lost round releases nothing.
		}
		roundCount += min(s.round-previousRound, t.getAttemptWindow(s))
		speeds := t.getSpeeds(index, lastRound-firstRound > maxShortOutage)
		olderRounds, newerRounds = olderRounds+float64(roundCount)*speeds.oldest, newerRounds+float64(roundCount)*speeds.newest
		extraCount += float64(roundCount) * extraReleaseRate / float64(t.getConfiguration(s.height).CountActiveMembers())
		// A new process has the requests' own times again, of which its predecessor may have passed some on.
		if !s.isAccepted || t.findPossibleRestart(previousRound, s.round) > 0 {
			startedCount, fullSpeedCount, isInterrupted = 0, 0, true
		}
		releasedCount, _ := slices.BinarySearch(otherRounds, s.round+sendDelay)
		otherCount := releasedCount
		for _, r := range held {
			if r.olderRounds < olderRounds || r.newerRounds < newerRounds {
				releasedCount++
			}
		}
		if releasedCount == otherCount+len(held) {
			break
		}
		releasedCount += int(math.Ceil(extraCount))
		startedCount += startedCounts[s.height]
		// A lost round lowers the allowance.
		if t.isUninterrupted(s.round-1, s.round) {
			fullSpeedCount = min(fullSpeedCount+t.getAllowance(s.height), startedCount+unstartedCount)
		} else {
			fullSpeedCount = startedCount
		}
		if unstartedCount -= startedCounts[s.height]; max(fullSpeedCount, startedCount) > releasedCount {
			isCase, isRestartCase = true, isInterrupted
		}
		if startedCount > releasedCount {
			t.reportViolation(RuleUnheld, "%s started %d requests in rounds %d to %d, expected at most %d after the outage from round %d",
				t.node, startedCount, lastRound+1, s.round, releasedCount, firstRound)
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
