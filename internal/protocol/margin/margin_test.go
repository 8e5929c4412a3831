package margin

import (
	"fmt"
	"math"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func computeMargin(memberCount, peakRate, capacity int) Margin {
	p := ledger.DefaultParameters()
	p.PeakRate, p.RoundCapacity = peakRate, capacity
	return Compute(p, memberCount)
}

func TestSpeedupFollowsTheTable(t *testing.T) {
	for _, test := range []struct {
		memberCount, peakRate, capacity int
		speedup, pacedSpeedup           float64
		colluderCount                   int
	}{
		{6000, 40, 200, 2.06, 2.12, 4}, {6000, 40, 240, 2.68, 2.79, 4}, {6000, 80, 200, 1.4, 1.4, 0},
		// Without a peak rate: the default tables of all releases, and a table that an operator has enlarged.
		{6000, 0, 200, 2.06, 2.12, 4}, {6000, 0, 170, 1.6, 2.12, 3}, {6000, 0, 160, 1.44, 1.47, 2}, {6000, 0, 80, 1.4, 1.4, 0},
		{6000, 0, 720, 2.2, 2.2, 55}, {12, 0, 40, 2.2, 2.2, 0},
	} {
		m := computeMargin(test.memberCount, test.peakRate, test.capacity)
		if m.Speedup != test.speedup || m.PacedSpeedup != test.pacedSpeedup || m.CountToleratedColluders() != test.colluderCount {
			t.Errorf("%+v: the margin is %+v for %d colluders", test, m, m.CountToleratedColluders())
		}
	}
}

func TestListsGetTheRoomThatSingleEntriesLeave(t *testing.T) {
	m := computeMargin(6000, 40, 200)
	for roundCount := 1.01; roundCount <= m.Speedup; roundCount += 0.01 {
		mean, writeCount := roundCount*42.5, m.CountListWrites(roundCount)
		if spareCount := 160 - 32 - mean - 4*math.Sqrt(mean) - 4.5*float64(writeCount); spareCount < 0 && writeCount > 1 || spareCount >= 4.5 {
			t.Errorf("%d writes beside %.2f rounds leave %.1f attempts, expected 0 to 4.5", writeCount, roundCount, spareCount)
		}
	}
	for memberCount, expected := range map[int]int{12: 500, 1500: 4, 6000: 1} {
		testutil.RequireEqual(t, fmt.Sprint("writes without a peak rate among ", memberCount), computeMargin(memberCount, 0, 200).CountListWrites(2.2), expected)
	}
}
