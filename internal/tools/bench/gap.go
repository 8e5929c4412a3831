package bench

import (
	"time"
)

// maxDrainedAgeRounds is the greatest age of an unsaved entry in a ledger without a
// backlog. An entry that is saved in its first round never reaches it.
const maxDrainedAgeRounds = 2

// findLongestGap returns the longest wait for a block in any of chains during a load of
// loadDuration, and the offset at which it ended.
func findLongestGap(chains []ledgerCopy, loadDuration time.Duration) (maxGap, endOffset time.Duration) {
	for _, chain := range chains {
		var previousOffset time.Duration
		endGap := func(offset time.Duration) {
			if gap := offset - previousOffset; gap > maxGap {
				maxGap, endOffset = gap, offset
			}
			previousOffset = max(offset, 0)
		}
		for _, block := range chain.Blocks[:chain.FinalHeight] {
			endGap(block.ArrivalOffset)
		}
		endGap(loadDuration)
	}
	return maxGap, endOffset
}

// measureGapDrain finds the first instant from gapEndOffset on at which no entry has been
// unsaved for more than maxDrainedAgeRounds. r.saved is in schedule order.
func (r *Report) measureGapDrain(gapEndOffset, roundDuration time.Duration) {
	drainedOffset := gapEndOffset
	for _, record := range r.saved {
		if r.workload.arrivals[record.Index].offset+maxDrainedAgeRounds*roundDuration >= drainedOffset {
			break
		}
		drainedOffset = max(drainedOffset, record.SavedOffset)
	}
	r.GapDrainDuration = toMilliseconds(drainedOffset - gapEndOffset)
}
