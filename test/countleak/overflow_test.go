package countleak

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Without an overflow, four colluders learn nothing. The long run also checks the AUC.
func TestTablesLeaveRoomForFourColluders(t *testing.T) {
	testutil.SkipIfShort(t)
	cancelledTables := singleStrategies[slices.IndexFunc(singleStrategies, func(s strategy) bool { return s.name == "cancelled tables" })]
	// These outages put all members in FIFO order.
	newRepeatedPauses := func(roundCount uint64, gap ledger.Gap) strategy {
		return newCutStrategy("repeated pauses", roundCount, func(elapsed uint64) deviation {
			return deviation{gap: gap, isCancelled: elapsed%12 < 5}
		})
	}
	full := getPrimitives(fullRosterSize)
	experiments := map[string]experiment{
		"long gap 2":               {full, gapAndCut, peakLoad},
		"repeated pauses":          {full, newRepeatedPauses(2*pauseRoundCount, 0), peakLoad},
		"repeated pauses at gap 2": {full, newRepeatedPauses(2*pauseRoundCount, 2), peakLoad},
		"second release's table":   {newTablePrimitives(3, 128, 8, 160), cancelledTables, peakLoad},
		"third release's table":    {getThirdReleasePrimitives(), newRepeatedPauses(2*pauseRoundCount, 0), peakLoad},

		"long repeated pauses":                                {full, newRepeatedPauses(cutRoundCount, 0), peakLoad},
		"long repeated pauses at gap 2":                       {full, newRepeatedPauses(cutRoundCount, 2), peakLoad},
		"long repeated pauses with the third release's table": {getThirdReleasePrimitives(), newRepeatedPauses(cutRoundCount, 0), peakLoad},
	}
	for gap := ledger.Gap(1); gap <= ledger.MaxGap; gap++ {
		experiments["gap "+gap.String()] = experiment{full, newCutStrategy("gap", 2*pauseRoundCount, func(uint64) deviation { return deviation{gap: gap} }), peakLoad}
	}
	experiments["changing gap"] = experiment{full, newCutStrategy("changing gap", cutRoundCount, func(elapsed uint64) deviation {
		return deviation{gap: ledger.Gap(elapsed / 12 * 5 % 7), isCancelled: elapsed%24 == 11}
	}), peakLoad}
	for name, e := range experiments {
		t.Run(name, func(t *testing.T) {
			c := e.measureCells(max(16, *trialCount), []coalition{fourColluders}, []float64{0.5})[0]
			t.Log(c)
			if c.overflowCount >= 0.25 || *trialCount > 0 && c.auc.value+c.auc.margin > maxAnonymousAUC {
				t.Errorf("expected fewer than 0.25 overflows a trial, and an AUC below %.2f", maxAnonymousAUC)
			}
		})
	}
}
