package table

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/testutil"
)

// generateCells returns writeCount cells, of which realCount random ones are nonzero.
func (f *fixture) generateCells(writeCount, realCount int) []dpf.Cell {
	cells := make([]dpf.Cell, writeCount)
	for _, write := range f.random.Perm(writeCount)[:realCount] {
		cells[write] = *f.generateValue()
	}
	return cells
}

func (f *fixture) placePoints(t testing.TB, cells []dpf.Cell) [][]dpf.Point {
	points, err := PlacePoints(f.Geometry, cells, f.source)
	if err != nil {
		t.Fatal(err)
	}
	return points
}

func TestReleasePointsErasesCells(t *testing.T) {
	f := newFixture(defaultGeometry, 0)
	projections := f.placePoints(t, f.generateCells(5, 5))
	ReleasePoints(projections)
	if slices.ContainsFunc(slices.Concat(projections...), func(point dpf.Point) bool { return point != dpf.Point{} }) {
		t.Error("a released point is not zero")
	}
}

// Equality with the plain sum implies that a member's slots are independent.
func TestPointsAreDistinctAndSumToTheCells(t *testing.T) {
	for _, g := range []dpf.Geometry{newTestGeometry(1, 1), newTestGeometry(2, 3), newTestGeometry(4, 8), newTestGeometry(3, 11), newTestGeometry(1, 300)} {
		for seed := range 300 {
			expected, actual := newFixture(g, seed), newFixture(g, seed)
			writeCount := 1 + actual.random.IntN(g.PointCount)
			cells := actual.generateCells(writeCount, actual.random.IntN(writeCount+1))
			for write := range cells {
				expected.addEntry(&cells[write])
			}
			for projection, points := range actual.placePoints(t, cells) {
				validIndices := map[int]bool{}
				for _, point := range points {
					if point.Index >= 0 && point.Index < g.CellCount {
						validIndices[point.Index] = true
						actual.addPoint(projection, point.Index, &point.Value)
					}
				}
				if len(points) != writeCount || len(validIndices) != writeCount {
					t.Fatalf("%+v, seed %d: %d points have %d distinct valid indices, expected %d", g, seed, len(points), len(validIndices), writeCount)
				}
			}
			if !bytes.Equal(actual.table, expected.table) {
				t.Fatalf("%+v, seed %d: the sum of the points differs from the sum of the cells", g, seed)
			}
		}
	}
}

func TestPointIndicesAreUniformForAnyRealCount(t *testing.T) {
	const (
		writeCount    = 3
		tupleCount    = 5 * 4 * 3
		expectedCount = 200
		// criticalValue is the 0.9999 quantile of chi-squared with tupleCount-1 degrees of freedom.
		criticalValue = 108.2
	)
	for realCount := range writeCount + 1 {
		f := newFixture(newTestGeometry(1, 5), realCount)
		counts := map[[writeCount]int]float64{}
		for range tupleCount * expectedCount {
			points := f.placePoints(t, f.generateCells(writeCount, realCount))[0]
			counts[[...]int{points[0].Index, points[1].Index, points[2].Index}]++
		}
		statistic := 0.0
		for _, count := range counts {
			statistic += (count - expectedCount) * (count - expectedCount) / expectedCount
		}
		if len(counts) != tupleCount || statistic > criticalValue {
			t.Errorf("%d real cells: %d index tuples with chi-squared %.1f, expected %d and at most %v", realCount, len(counts), statistic, tupleCount, criticalValue)
		}
	}
}

func TestRandomConsumptionIsIndependentOfCells(t *testing.T) {
	f := newFixture(newTestGeometry(2, 8), 0)
	for realCount := range 9 {
		random := bytes.NewReader(f.generateBytes(2 * 8 * indexWordSize))
		if _, err := PlacePoints(f.Geometry, f.generateCells(8, realCount), random); err != nil || random.Len() != 0 {
			t.Errorf("%d real cells: %d random bytes are unread, error %v; expected 0 and nil", realCount, random.Len(), err)
		}
	}
}

func TestPlacePointsRejectsInvalidArguments(t *testing.T) {
	for _, c := range []struct {
		geometry   dpf.Geometry
		writeCount int
		expected   string
	}{
		{defaultGeometry, 0, "cells has 0 elements"},
		{defaultGeometry, 9, "cells has 9 elements"},
		{defaultGeometry, 1, "random bytes: EOF"},
		{dpf.Geometry{ProjectionCount: 1, CellCount: 2, PointCount: 3}, 3, "PointCount is 3"},
	} {
		_, err := PlacePoints(c.geometry, make([]dpf.Cell, c.writeCount), strings.NewReader(""))
		testutil.RequireErrorContains(t, err, c.expected)
	}
}

// BenchmarkPlacePoints interleaves idle and writing calls at random, so that
// their medians are comparable on a machine whose speed drifts.
func BenchmarkPlacePoints(b *testing.B) {
	f := newFixture(defaultGeometry, 0)
	inputs := [...][]dpf.Cell{f.generateCells(8, 0), f.generateCells(8, 8)}
	var durations [len(inputs)][]time.Duration
	cells := make([]dpf.Cell, 8)
	b.ReportAllocs()
	for b.Loop() {
		for _, input := range f.random.Perm(len(inputs)) {
			copy(cells, inputs[input])
			start := time.Now()
			f.placePoints(b, cells)
			durations[input] = append(durations[input], time.Since(start))
		}
	}
	for input, unit := range [...]string{"idle-median-ns", "writing-median-ns"} {
		slices.Sort(durations[input])
		b.ReportMetric(float64(durations[input][len(durations[input])/2]), unit)
	}
}
