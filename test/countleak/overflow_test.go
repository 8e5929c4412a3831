package countleak

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// Without an overflow, four colluders learn only what any four suppliers do. The long run also checks the AUC.
func TestTablesLeaveRoomForFourColluders(t *testing.T) {
	testutil.SkipIfShort(t)
	cancelledTables := singleStrategies[slices.IndexFunc(singleStrategies, func(s strategy) bool { return s.name == "cancelled tables" })]
	// These outages put all members in FIFO order.
	newRepeatedPauses := func(roundCount uint64, strideShift uint8) strategy {
		return newCutStrategy("repeated pauses", roundCount, func(elapsed uint64) deviation {
			return deviation{strideShift: strideShift, isCancelled: elapsed%12 < 5, hasQueuePerRound: true}
		})
	}
	full := getPrimitives(fullRosterSize)
	for name, e := range map[string]experiment{
		"stride 2":                    {full, strideAndCut, peakLoad},
		"repeated pauses":             {full, newRepeatedPauses(2*pauseRoundCount, 0), peakLoad},
		"repeated pauses at stride 2": {full, newRepeatedPauses(2*pauseRoundCount, 1), peakLoad},
		"second release's table":      {newTablePrimitives(3, 128, 8, 160), cancelledTables, peakLoad},
		"third release's table":       {getThirdReleasePrimitives(), newRepeatedPauses(2*pauseRoundCount, 0), peakLoad},

		"long repeated pauses":                                {full, newRepeatedPauses(cutRoundCount, 0), peakLoad},
		"long repeated pauses at stride 2":                    {full, newRepeatedPauses(cutRoundCount, 1), peakLoad},
		"long repeated pauses with the third release's table": {getThirdReleasePrimitives(), newRepeatedPauses(cutRoundCount, 0), peakLoad},
	} {
		t.Run(name, func(t *testing.T) {
			c := e.measureCells(max(16, *trialCount), []coalition{fourColluders}, []float64{0.5})[0]
			t.Log(c)
			if c.overflowCount >= 0.25 || *trialCount > 0 && c.auc.value+c.auc.margin > maxAnonymousAUC {
				t.Errorf("expected fewer than 0.25 overflows a trial, and an AUC below %.2f", maxAnonymousAUC)
			}
		})
	}
}
