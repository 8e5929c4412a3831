package admission

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/ledger"
)

func TestEstimateDensityMatchesLogarithm(t *testing.T) {
	for _, cellCount := range []int{1, 2, 362, ledger.MaxTableCellCount} {
		for emptyCount := range cellCount + 1 {
			expected := math.Log(float64(cellCount) / max(float64(emptyCount), 0.5))
			if actual := float64(estimateDensity(emptyCount, cellCount)) / one; math.Abs(actual-expected) > 1e-4 {
				t.Fatalf("%d of %d cells empty: density is %v, expected %v", emptyCount, cellCount, actual, expected)
			}
		}
	}
}

// TestVectors pins the rule, whose result is part of the block hash.
func TestVectors(t *testing.T) {
	data, err := os.ReadFile("testdata/rule.txt")
	if err != nil {
		t.Fatal(err)
	}
	_, rows, _ := strings.Cut(strings.TrimSpace(string(data)), "\n")
	for row := range strings.SplitSeq(rows, "\n") {
		var (
			geometry string
			header   = ledger.Header{Height: 1, Round: 1}
			round    uint64
			load     Load
			expected ledger.Admission
		)
		if _, err := fmt.Sscan(row, &geometry, &header.ParticipantCount, &header.Admission.Allowance, &header.Admission.Probability, &round,
			&load.EmptyCellCount, &load.UndecodedCellCount, &load.DecodedCount, &expected.Allowance, &expected.Probability); err != nil {
			t.Fatalf("row %q: %v", row, err)
		}
		p := parseGeometry(t, geometry)
		if actual := buildSchedule(p, header).ComputeNext(p, round, load); actual != expected {
			t.Errorf("row %q: got %+v", row, actual)
		}
	}
}

func FuzzComputeNext(f *testing.F) {
	f.Add(2, 181, 8, 80, uint8(8), uint32(one), uint32(6000), 290, 0, 40)
	f.Add(1, 1, 1, 1, uint8(0), uint32(0), uint32(0), math.MinInt, math.MinInt, math.MinInt)
	f.Add(4, 16384, 2, 4096, uint8(255), uint32(math.MaxUint32), uint32(math.MaxUint32), math.MaxInt, math.MaxInt, math.MaxInt)
	f.Fuzz(func(t *testing.T, projectionCount, cellCount, writeCount, capacity int, allowance uint8, probability, participantCount uint32, emptyCount, undecodedCount, decodedCount int) {
		p := ledger.DefaultParameters()
		p.ProjectionCount, p.CellCount, p.WriteCount, p.RoundCapacity = projectionCount, cellCount, writeCount, capacity
		if p.Validate() != nil {
			return
		}
		header := ledger.Header{Height: 1, Round: 1, ParticipantCount: participantCount, Admission: ledger.Admission{Allowance: allowance, Probability: probability}}
		actual := buildSchedule(p, header).ComputeNext(p, header.Round+Lag, Load{emptyCount, undecodedCount, decodedCount})
		if actual.Allowance < 1 || int(actual.Allowance) > writeCount || actual.Probability < 1 || actual.Probability > one {
			t.Errorf("got %+v, expected an allowance of 1 to %d and a probability of 1 to %d", actual, writeCount, one)
		}
	})
}
