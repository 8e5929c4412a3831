package countleak

import (
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/testutil"
)

// greedyColluders claim all their writes in every round. If that makes no table overflow, no other claims do.
var greedyColluders = coalition{name: "group+4 greedy", groupCount: 1, memberCount: 4, isGreedy: true}

// countOverflowingTrials returns the trials, of two per seed, in which c sees an overflow, also in a round
// that it voids. In one the busiest member is the suspect. The AUC exceeds 0.5 by at most half of their share.
// blockCount is the number of overflowed blocks in all trials.
func (e experiment) countOverflowingTrials(c coalition, seedCount int) (trialCount, blockCount int) {
	var count, overflowCount atomic.Int64
	parallel.ForEach(seedCount, func(index int) {
		for _, t := range e.runTrial(*firstSeed+uint64(index), []variant{{c, e.load.busiestRate, false}, {c, e.load.busiestRate, true}}) {
			if slices.ContainsFunc(t.observations, func(o observation) bool { return o.isOverflow }) {
				count.Add(1)
				overflowCount.Add(int64(t.alarm.overflowCount))
			}
		}
	})
	return int(count.Load()), int(overflowCount.Load())
}

// Without an overflow, four colluders learn nothing. An AUC of 0.55 allows one in a tenth of the trials.
// Few trials resolve that only for all strategies together. TestTargets measures each AUC.
func TestTablesLeaveRoomForFourColluders(t *testing.T) {
	testutil.SkipIfShort(t)
	legacyStrategies := []strategy{cancelledTables, newRepeatedPauses(2*pauseRoundCount, 0), newRepeatedPauses(cutRoundCount, 0)}
	for name, test := range map[string]struct {
		table      *primitives
		load       load
		strategies []strategy
		seedCount  int
	}{
		"compact":                         {getPrimitives(fullRosterSize), peakLoad, listAllStrategies(), 16},
		"world":                           {getWorldPrimitives(), worldLoad, listAllStrategies(), 6},
		"arriving lists":                  {getPrimitives(fullRosterSize), arrivingListsLoad, slices.Concat(singleStrategies, combinedStrategies), 8},
		"pilot with arriving lists":       {getPrimitives(199), load{"mean with arriving lists", meanRate, 3, busiestRate, 10}, slices.Concat(singleStrategies, combinedStrategies), 4},
		"300 members with arriving lists": {getPrimitives(300), load{"mean with arriving lists", meanRate, 3, busiestRate, 10}, combinedStrategies, 2},
		"pilot":                           {getPrimitives(12), meanLoadWithLists, listAllStrategies(), 8},
		"third release's table":           {getThirdReleasePrimitives(), peakLoad, legacyStrategies, 32},
		"second release's table":          {newTablePrimitives(3, 128, 8, 160), peakLoad, legacyStrategies[:1], 32},
	} {
		t.Run(name, func(t *testing.T) {
			test.seedCount = max(test.seedCount, *trialCount)
			totalCount, trialCount := 0, 2*test.seedCount
			for _, s := range test.strategies {
				count, blockCount := experiment{test.table, s, test.load}.countOverflowingTrials(greedyColluders, test.seedCount)
				if totalCount += count; count > 0 {
					t.Logf("%s: %d of %d trials have an overflow, and %d blocks", s.name, count, trialCount, blockCount)
				}
				if 4*max(count, blockCount) >= trialCount {
					t.Errorf("%s: expected fewer than 0.25 overflows a trial", s.name)
				}
			}
			if 10*totalCount > trialCount*len(test.strategies) {
				t.Errorf("%d of %d trials have an overflow, expected at most a tenth", totalCount, trialCount*len(test.strategies))
			}
		})
	}
}

func TestFourColludersRarelyCauseAnOverflow(t *testing.T) {
	runOnBothTables(t, func(t *testing.T, p *primitives) {
		const seedCount = 16
		count, blockCount := experiment{p, cancelledTables, peakLoad}.countOverflowingTrials(greedyColluders, seedCount)
		if count = max(count, blockCount); 4*count >= 2*seedCount {
			t.Errorf("%d overflows in %d trials, expected fewer than one in four", count, 2*seedCount)
		}
	})
}

// A table with the margin of four colluders must not hide twice as many, or the test above would show nothing.
func TestEightColludersCauseOverflows(t *testing.T) {
	testutil.SkipIfShort(t)
	c := greedyColluders
	c.memberCount = 8
	for _, e := range []experiment{{getPrimitives(fullRosterSize), pauseAndCut, peakLoad}, {getWorldPrimitives(), pauseAndCut, worldLoad}} {
		count, _ := e.countOverflowingTrials(c, 2)
		testutil.RequireEqual(t, "trials with an overflow at the load "+e.load.name, count, 4)
	}
}
