package cell

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/peeling"
	"meridian.example/meridian/internal/testutil"
)

// occupancyModel counts the points in each (projection, index). It is the reference for Decode, and reads no table.
type occupancyModel map[[2]int]int

// peelValues adds values, then removes and returns each that is alone in a cell.
func (m occupancyModel) peelValues(g Geometry, values []Cell) (peeled []attempt.Attempt) {
	addPoints := func(value *Cell, increment int) {
		for projection := range g.ProjectionCount {
			m[[2]int{projection, g.GetCellIndex(GetSlot(value), projection)}] += increment
		}
	}
	tryPeel := func(value Cell) bool {
		for projection := range g.ProjectionCount {
			if m[[2]int{projection, g.GetCellIndex(GetSlot(&value), projection)}] == 1 {
				addPoints(&value, -1)
				peeled = append(peeled, attempt.Attempt(value[:]))
				return true
			}
		}
		return false
	}
	for index := range values {
		addPoints(&values[index], 1)
	}
	for previousCount := -1; len(peeled) > previousCount; {
		previousCount = len(peeled)
		values = slices.DeleteFunc(values, tryPeel)
	}
	return peeled
}

func (f *fixture) addHonestValues(count int) (values []Cell) {
	for index := range count {
		values = append(values, f.generateValue())
		f.addValue(values[index])
	}
	return values
}

// The kinds of a dishonest write.
const (
	writesGarbage = iota
	writesOneValue
	writesValuePerProjection
	writesAtRandomIndex
	dishonestKindCount
)

// addDishonestWrite writes to the projections in projectionMask.
func (f *fixture) addDishonestWrite(model occupancyModel, kind int, projectionMask uint64) {
	value := f.generateValue()
	for projection := range f.ProjectionCount {
		switch kind {
		case writesGarbage:
			_, _ = f.random.Read(value[:])
		case writesValuePerProjection:
			value = f.generateValue()
		}
		slot := GetSlot(&value)
		if kind == writesAtRandomIndex {
			slot = Slot(f.random.Uint64())
		}
		if projectionMask>>projection&1 == 1 {
			f.addToCell(value, slot, projection)
			model[[2]int{projection, f.GetCellIndex(slot, projection)}]++
		}
	}
}

// generateValueAt returns a value for a table of two projections.
func (f *fixture) generateValueAt(first, second Slot) Cell {
	value := f.generateValue()
	return f.Encode((*attempt.Attempt)(value[:]), first|second<<slotFieldBits)
}

// runSeededTables calls check with empty tables, and with counts from zero to beyond the peeling threshold.
func runSeededTables(t *testing.T, check func(t *testing.T, f *fixture, count int)) {
	for _, c := range []struct{ projectionCount, cellCount, maxCount, seedCount int }{
		{1, 8, 12, 20}, {2, 8, 14, 200}, {3, 8, 22, 200}, {4, 16, 50, 50}, {2, 256, 400, 20}, {3, 128, 360, 20},
	} {
		for seed := range c.seedCount {
			t.Run(fmt.Sprintf("%dx%d/seed=%d", c.projectionCount, c.cellCount, seed), func(t *testing.T) {
				check(t, newFixture(Geometry{c.projectionCount, c.cellCount}, seed), c.maxCount*seed/(c.seedCount-1))
			})
		}
	}
}

func requireAttempts(t *testing.T, content Content, expected []attempt.Attempt) {
	t.Helper()
	for index := range expected {
		if !slices.Contains(content.Attempts, expected[index]) {
			t.Fatalf("attempt %d of %d was not decoded", index, len(expected))
		}
	}
}

func TestDecodeMatchesModelOnHonestTables(t *testing.T) {
	runSeededTables(t, func(t *testing.T, f *fixture, count int) {
		model, undecodedCount := occupancyModel{}, 0
		expected := model.peelValues(f.Geometry, f.addHonestValues(count))
		for _, pointCount := range model {
			undecodedCount += min(pointCount, 1)
		}
		content := f.Decode(f.table)
		requireAttempts(t, content, expected)
		testutil.RequireEqual(t, "attempt count", len(content.Attempts), len(expected))
		testutil.RequireEqual(t, "UndecodedCellCount", content.UndecodedCellCount, undecodedCount)
	})
}

// The model treats every dishonest point as garbage that blocks only its own cell.
func TestDishonestWritesBlockOnlyTheirOwnCells(t *testing.T) {
	runSeededTables(t, func(t *testing.T, f *fixture, count int) {
		model := occupancyModel{}
		for range 1 + count/3 {
			f.addDishonestWrite(model, int(f.random.Uint64()%dishonestKindCount), f.random.Uint64())
		}
		expected := model.peelValues(f.Geometry, f.addHonestValues(count/2))
		requireAttempts(t, f.Decode(f.table), expected)
	})
}

func TestPartialValuesDoNotBlockASharedCell(t *testing.T) {
	for partialCount := 1; partialCount <= peeling.MaxBacktrackCount; partialCount++ {
		f := newFixture(Geometry{2, 8}, partialCount)
		// Cell 0 of projection 1 is the only way to blocked. The decoder reaches
		// the partial values, which claim that cell too, before neighbor.
		for index := range Slot(partialCount) {
			f.addToCell(f.generateValueAt(index, 0), index, 0)
		}
		neighbor, blocked := f.addValue(f.generateValueAt(6, 0)), f.addValue(f.generateValueAt(7, 0))
		f.addToCell(Cell{1}, 7, 0)
		testutil.RequireEqual(t, "loss", f.countLosses(t, []attempt.Attempt{neighbor, blocked}), 0)
	}
}

// FuzzDecode takes a sequence of writes besides raw bytes, because mutation alone never produces a valid tag.
func FuzzDecode(fuzz *testing.F) {
	fuzz.Add(uint8(1), uint8(0), []byte{0xff, 0xff, 0x11, 0x23, 0x32, 0x01, 0xff}, []byte{1, 0xff, 0xff})
	fuzz.Add(uint8(3), uint8(1), bytes.Repeat([]byte{0x11, 0x18, 0xff}, 12), []byte{})
	fuzz.Fuzz(func(t *testing.T, projectionCount, cellShift uint8, writes, rawPrefix []byte) {
		f := newFixture(Geometry{1 + int(projectionCount%MaxProjectionCount), MinCellCount << (cellShift % 3)}, 0)
		copy(f.table, rawPrefix)
		for _, write := range writes {
			if kind := int(write >> 4); kind < dishonestKindCount {
				f.addDishonestWrite(occupancyModel{}, kind, uint64(write))
			} else {
				f.addValues(1)
			}
		}
		content := f.Decode(bytes.Clone(f.table))
		if !reflect.DeepEqual(content, f.Decode(f.table)) {
			t.Error("two results for one table differ")
		}
		distinct := map[attempt.Attempt]bool{}
		for _, decoded := range content.Attempts {
			distinct[decoded] = true
		}
		if resolvedCount := len(f.table)/Size - content.UndecodedCellCount; len(distinct) != len(content.Attempts) || len(distinct) > resolvedCount {
			t.Errorf("%d resolved cells gave %d attempts, %d of them distinct", resolvedCount, len(content.Attempts), len(distinct))
		}
	})
}
