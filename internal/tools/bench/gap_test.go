package bench

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestBlockGapIsTheLongestOfAllLedgerCopies(t *testing.T) {
	newCopy := func(first, second time.Duration) ledgerCopy {
		return ledgerCopy{Blocks: []blockRecord{{ArrivalOffset: first}, {ArrivalOffset: second}}, FinalHeight: 2}
	}
	maxGap, endOffset := findLongestGap([]ledgerCopy{newCopy(2*time.Second, 4*time.Second), newCopy(time.Second, 6*time.Second)}, 5*time.Second)
	testutil.RequireEqual(t, "end of the gap", endOffset, 6*time.Second)
	testutil.RequireEqual(t, "longest gap", maxGap, 5*time.Second)
}

func TestGapDrainCoversEntriesQueuedBehindTheBacklog(t *testing.T) {
	r := &Report{workload: new(workload)}
	// The third entry is scheduled after the gap. The last is slow for another reason.
	for index, seconds := range [][2]time.Duration{{1, 2}, {5, 20}, {15, 30}, {29, 31}, {40, 50}} {
		r.workload.arrivals = append(r.workload.arrivals, arrival{offset: seconds[0] * time.Second})
		r.saved = append(r.saved, entryOutcome{Index: index, SavedOffset: seconds[1] * time.Second})
	}
	r.measureGapDrain(10*time.Second, time.Second)
	testutil.RequireEqual(t, "gap_drain_ms", r.GapDrainDuration, 20000)
}
