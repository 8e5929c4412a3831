package countleak

import (
	"fmt"
	"math"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var (
	meanGoodput = metric{name: "entries a second", compute: func(w *workload, r *serviceResult) int {
		return r.computeGoodput(attackRound, w.roundCount+1)
	}}
	lowestGoodput = metric{name: "entries a second in the worst 5 s from 10 s on", compute: func(w *workload, r *serviceResult) int {
		lowest := math.MaxInt
		for endRound := uint64(attackRound + 15); endRound <= w.roundCount+1; endRound++ {
			lowest = min(lowest, r.computeGoodput(endRound-5, endRound))
		}
		return lowest
	}}
)

func newJamming(jammerCount int) workload {
	return workload{load: load{rate: peakRate}, jammerCount: jammerCount, faultRoundCount: 301, roundCount: attackRound + 300}
}

// Release edd0bbd, which had no padding, met these limits.
func TestKnownIssueFirstReleaseServiceLimits(t *testing.T) {
	t.Parallel()
	peak := load{rate: peakRate}
	for name, test := range map[string]struct {
		workload
		limit metric
	}{
		"pause at mean load":      {newPause(meanRate, 0, pauseRoundCount), drainTime.limitTo(15)},
		"pause with falling load": {newPause(peakRate, meanRate, pauseRoundCount), drainTime.limitTo(20)},
		"pause with 60 jammers":   {jammedPause, drainTime.limitTo(60)},
		"60 jammers":              {newJamming(60), meanGoodput.requireAtLeast(35)},
		"tenfold overload":        {workload{load: peak, laterRate: 10 * peakRate, roundCount: 130}, lowestGoodput.requireAtLeast(60)},
		"3,000 entries at once":   {workload{load: peak, burstMemberCount: 3000, burstSize: 1, roundCount: 60}, lowestGoodput.requireAtLeast(60)},
		"5 spoiled rounds": {
			workload{load: peak, fault: deviation{corruption: corruption{cellPercent: 100}}, faultRoundCount: 5, roundCount: 90},
			newRecoveryTime("seconds to recover", 0).limitTo(20),
		},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.ExpectFailure(t, errLimitMissed, test.evaluateMetrics(t, getPrimitives(fullRosterSize), test.limit))
		})
	}
}

func TestFirstReleaseGoodputWith130Jammers(t *testing.T) {
	t.Parallel()
	newJamming(130).checkMetrics(t, getPrimitives(fullRosterSize), meanGoodput.requireAtLeast(20))
}

func TestThirdReleaseTableWith130Jammers(t *testing.T) {
	t.Parallel()
	newJamming(130).checkMetrics(t, getThirdReleasePrimitives(), meanGoodput.requireAtLeast(20))
}

func newTablePrimitives(projectionCount, cellCount, writeCount, roundCapacity int) *primitives {
	p := ledger.DefaultParameters()
	p.ProjectionCount, p.CellCount, p.WriteCount, p.RoundCapacity = projectionCount, cellCount, writeCount, roundCapacity
	return newPrimitives(p, fullRosterSize)
}

// The tables and limits are those of release edd0bbd. Its sixth table has fewer cells than attempts,
// which CheckLimits refuses.
func TestKnownIssueFirstReleaseOverloadGoodput(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	burst := workload{load: load{rate: 1}, burstMemberCount: fullRosterSize, burstSize: 8, roundCount: 50}
	for _, test := range []struct{ projectionCount, cellCount, writeCount, roundCapacity, minGoodput int }{
		{1, 1024, 1, 80, 60}, {2, 512, 4, 300, 225}, {3, 128, 8, 80, 60}, {3, 384, 8, 800, 600}, {4, 128, 2, 160, 120},
	} {
		t.Run(fmt.Sprint(test.projectionCount, "x", test.cellCount), func(t *testing.T) {
			p := newTablePrimitives(test.projectionCount, test.cellCount, test.writeCount, test.roundCapacity)
			testutil.ExpectFailure(t, errLimitMissed, burst.evaluateMetrics(t, p, sustainedGoodput.requireAtLeast(test.minGoodput)))
		})
	}
}

func TestLargeTableCarriesTenTimesPeak(t *testing.T) {
	t.Parallel()
	// The ten busiest members post about as many entries as they have writes, or more.
	w := workload{load: load{rate: 10 * peakRate}, roundCount: 160}
	w.checkMetrics(t, newTablePrimitives(3, 384, 8, 800), throttledRoundCount.limitTo(0), newP99("p99 latency", 10).limitTo(1))
}
