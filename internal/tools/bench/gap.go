package bench

import (
	"time"
)

// maxDrainedAgeRounds is the greatest age of an unsaved entry in a ledger without a
// backlog. An entry that is saved in its first round never reaches it.
const maxDrainedAgeRounds = 2

// measureBlockGaps finds the longest wait for a block at the members with a full ledger
// copy, and returns the offset at which it ended.
func (r *Report) measureBlockGaps(chains []ledgerCopy) (endOffset time.Duration) {
	var maxGap time.Duration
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
		endGap(r.workload.plan.Duration)
	}
	r.MaxBlockGap = toMilliseconds(maxGap)
	return endOffset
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
