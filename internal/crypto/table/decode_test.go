package table

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/peeling"
)

func containsValue(result Result, value *dpf.Cell) bool {
	return slices.ContainsFunc(result.Ciphertexts, func(ciphertext []byte) bool { return bytes.Equal(ciphertext, getCiphertext(value)) })
}

func assertCiphertexts(t *testing.T, result Result, expected ...*dpf.Cell) {
	t.Helper()
	if len(result.Ciphertexts) != len(expected) {
		t.Fatalf("decoded %d ciphertexts, expected %d", len(result.Ciphertexts), len(expected))
	}
	assertContainsValues(t, result, expected)
}

func assertContainsValues(t *testing.T, result Result, expected []*dpf.Cell) {
	t.Helper()
	for index, value := range expected {
		if !containsValue(result, value) {
			t.Fatalf("expected value %d of %d was not decoded", index, len(expected))
		}
	}
}

// occupancyModel counts the writes to each (projection, index). It is the
// reference for Decode, and never reads a table.
type occupancyModel map[[2]int]int

// peelEntries adds entries, then removes and returns each that is alone in a cell.
func (m occupancyModel) peelEntries(g dpf.Geometry, entries []*dpf.Cell) (peeled []*dpf.Cell) {
	addToCells := func(entry *dpf.Cell, increment int) {
		for projection, index := range listIndices(g, entry) {
			m[[2]int{projection, index}] += increment
		}
	}
	tryPeel := func(entry *dpf.Cell) bool {
		for projection, index := range listIndices(g, entry) {
			if m[[2]int{projection, index}] == 1 {
				addToCells(entry, -1)
				peeled = append(peeled, entry)
				return true
			}
		}
		return false
	}
	for _, entry := range entries {
		addToCells(entry, 1)
	}
	for remaining, previousCount := slices.Clone(entries), -1; len(peeled) > previousCount; {
		previousCount = len(peeled)
		remaining = slices.DeleteFunc(remaining, tryPeel)
	}
	return peeled
}

func (f *fixture) addRandomEntries(count int) (entries []*dpf.Cell) {
	for range count {
		entries = append(entries, f.addEntry(f.generateValue()))
	}
	return entries
}

// addDishonestWrite writes to the projections in projectionMask. kind selects
// garbage, one valid value, a valid value per projection, or a valid value at a
// random index.
func (f *fixture) addDishonestWrite(model occupancyModel, kind, projectionMask int) {
	value := f.generateValue()
	for projection := range f.Geometry.ProjectionCount {
		switch kind {
		case 0:
			value = (*dpf.Cell)(f.generateBytes(dpf.CellSize))
		case 2:
			value = f.generateValue()
		}
		index := int(GetSlot(value)[projection])
		if kind == 0 || kind == 3 {
			index = f.random.IntN(f.Geometry.CellCount)
		}
		if projectionMask>>projection&1 == 1 {
			f.addPoint(projection, index, value)
			model[[2]int{projection, index}]++
		}
	}
}

const dishonestKindCount = 4

// runSeededTables calls check with seeded empty tables of many geometries, and
// with entry counts from zero to beyond the peeling threshold.
func runSeededTables(t *testing.T, check func(t *testing.T, f *fixture, entryCount int)) {
	for _, c := range []struct{ projectionCount, cellCount, maxEntryCount, seedCount int }{
		{1, 1, 3, 10}, {2, 8, 14, 300}, {3, 8, 22, 300}, {4, 16, 50, 100},
		{2, 181, 300, 50}, {3, 64, 180, 50}, {3, 384, 1000, 15}, {1, 32000, 800, 3},
	} {
		for seed := range c.seedCount {
			t.Run(fmt.Sprintf("%dx%d/seed=%d", c.projectionCount, c.cellCount, seed), func(t *testing.T) {
				check(t, newFixture(newTestGeometry(c.projectionCount, c.cellCount), seed), c.maxEntryCount*seed/(c.seedCount-1))
			})
		}
	}
}

func TestDecodeMatchesModelOnHonestTables(t *testing.T) {
	runSeededTables(t, func(t *testing.T, f *fixture, entryCount int) {
		model := occupancyModel{}
		expected := model.peelEntries(f.Geometry, f.addRandomEntries(entryCount))
		result := Decode(f.Context, f.table)
		clear(f.table)
		assertCiphertexts(t, result, expected...)
		emptyCount, undecodedCount := len(f.table)/dpf.CellSize-len(model), 0
		for _, writeCount := range model {
			undecodedCount += min(writeCount, 1)
		}
		if result.EmptyCellCount != emptyCount || result.UndecodedCellCount != undecodedCount {
			t.Errorf("%d cells are empty and %d undecoded, expected %d and %d", result.EmptyCellCount, result.UndecodedCellCount, emptyCount, undecodedCount)
		}
	})
}

// The model treats every dishonest point as garbage that blocks only its own cell.
func TestDishonestWritesBlockOnlyTheirOwnCells(t *testing.T) {
	runSeededTables(t, func(t *testing.T, f *fixture, entryCount int) {
		model := occupancyModel{}
		for range 1 + entryCount/3 {
			f.addDishonestWrite(model, f.random.IntN(dishonestKindCount), f.random.Int())
		}
		expected := model.peelEntries(f.Geometry, f.addRandomEntries(entryCount/2))
		assertContainsValues(t, Decode(f.Context, f.table), expected)
	})
}

func TestPartialValuesDoNotDestroyAnotherCell(t *testing.T) {
	for partialCount := 1; partialCount <= peeling.MaxBacktrackCount; partialCount++ {
		f := newFixture(newTestGeometry(2, 8), partialCount)
		// Cell 0 of projection 1 is the only way to blocked. The decoder reaches
		// the partial values, which claim that cell too, before neighbor.
		for index := range partialCount {
			f.addPoint(0, index, f.generateValue(index, 0))
		}
		neighbor, blocked := f.addEntry(f.generateValue(6, 0)), f.addEntry(f.generateValue(7, 0))
		f.addPoint(0, 7, (*dpf.Cell)(f.generateBytes(dpf.CellSize)))
		assertCiphertexts(t, Decode(f.Context, f.table), neighbor, blocked)
	}
}

func TestDifferentValuesPerProjectionAreDropped(t *testing.T) {
	f := newFixture(newTestGeometry(2, 8), 0)
	f.addPoint(0, 1, f.generateValue(1, 2))
	f.addPoint(1, 2, f.generateValue(3, 2))
	honest := f.addEntry(f.generateValue(1, 4))
	assertCiphertexts(t, Decode(f.Context, f.table), honest)
}

func TestEntriesInOneSlotCollide(t *testing.T) {
	f := newFixture(newTestGeometry(2, 8), 0)
	f.addEntry(f.generateValue(1, 2))
	f.addEntry(f.generateValue(1, 2))
	other := f.addEntry(f.generateValue(1, 3))
	assertCiphertexts(t, Decode(f.Context, f.table), other)
}

func TestCiphertextInTwoSlotsIsListedOnce(t *testing.T) {
	f := newFixture(newTestGeometry(2, 8), 0)
	original := f.addEntry(f.generateValue(1, 2))
	duplicate := EncodeCell(f.Context, dpf.Slot{3, 4}, getCiphertext(original))
	f.addEntry(&duplicate)
	assertCiphertexts(t, Decode(f.Context, f.table), original)
}

func TestDecodeRejectsInvalidSlots(t *testing.T) {
	f := newFixture(newTestGeometry(2, 8), 0)
	changedSlot := *f.generateValue(0, 1)
	changedSlot[slotOffset+3] = 0
	for name, value := range map[string]dpf.Cell{
		"index equal to the cell count":   EncodeCell(f.Context, dpf.Slot{0, 8}, nil),
		"index in an absent projection":   EncodeCell(f.Context, dpf.Slot{0, 0, 1}, nil),
		"slot changed after the checksum": changedSlot,
	} {
		clear(f.table)
		f.addPoint(0, 0, &value)
		f.addPoint(1, 0, &value)
		if result := Decode(f.Context, f.table); !reflect.DeepEqual(result, Result{EmptyCellCount: 14, UndecodedCellCount: 2}) {
			t.Errorf("%s: result is %+v, expected two undecoded cells", name, result)
		}
	}
}

func TestDecodeRejectsInvalidValues(t *testing.T) {
	// In a table of one cell every value is at its own index.
	c := Context{Geometry: newTestGeometry(1, 1)}
	for name, modify := range map[string]func(*Context, *dpf.Cell){
		"other round":      func(author *Context, _ *dpf.Cell) { author.Round++ },
		"other ledger":     func(author *Context, _ *dpf.Cell) { author.LedgerID[0]++ },
		"other version":    func(_ *Context, value *dpf.Cell) { value[0]++ },
		"excessive length": func(_ *Context, value *dpf.Cell) { value[lengthOffset] = 0xff },
		"nonzero padding":  func(_ *Context, value *dpf.Cell) { value[slotOffset-1] = 1 },
	} {
		author, value := c, EncodeCell(c, dpf.Slot{}, []byte("ciphertext"))
		modify(&author, &value)
		*getChecksum(&value) = computeChecksum(author, &value)
		if result := Decode(c, value[:]); !reflect.DeepEqual(result, Result{UndecodedCellCount: 1}) {
			t.Errorf("%s: result is %+v, expected one undecoded cell", name, result)
		}
	}
}

// FuzzDecode takes a sequence of writes besides raw table bytes, because
// mutation alone never produces a valid checksum.
func FuzzDecode(fuzz *testing.F) {
	fuzz.Add(uint8(1), uint8(7), []byte{0xff, 0xff, 0x11, 0x23, 0x32, 0x01, 0xff}, []byte{formatVersion, 0xff, 0xff})
	fuzz.Add(uint8(3), uint8(15), bytes.Repeat([]byte{0x11, 0x18, 0xff}, 12), []byte{})
	fuzz.Fuzz(func(t *testing.T, projectionCount, cellCount uint8, writes, rawPrefix []byte) {
		f := newFixture(newTestGeometry(1+int(projectionCount%4), 1+int(cellCount%32)), 0)
		copy(f.table, rawPrefix)
		for _, write := range writes {
			if kind := int(write >> 4); kind < dishonestKindCount {
				f.addDishonestWrite(occupancyModel{}, kind, int(write))
			} else {
				f.addRandomEntries(1)
			}
		}
		result := Decode(f.Context, bytes.Clone(f.table))
		if !reflect.DeepEqual(result, Decode(f.Context, f.table)) {
			t.Error("two results for one table differ")
		}
		distinct := map[string]bool{}
		for _, ciphertext := range result.Ciphertexts {
			distinct[string(ciphertext)] = true
		}
		resolvedCount := len(f.table)/dpf.CellSize - result.EmptyCellCount - result.UndecodedCellCount
		if len(distinct) != len(result.Ciphertexts) || len(distinct) > resolvedCount {
			t.Errorf("%d resolved cells gave %d ciphertexts, %d of them distinct", resolvedCount, len(result.Ciphertexts), len(distinct))
		}
	})
}

func (f *fixture) measureDecode(b *testing.B) {
	table := make([]byte, len(f.table))
	for b.Loop() {
		copy(table, f.table)
		Decode(f.Context, table)
	}
}

// BenchmarkDecode includes one copy of the table.
func BenchmarkDecode(b *testing.B) {
	for _, c := range [][3]int{{2, 256, 128}, {2, 256, 160}, {3, 64, 40}, {3, 128, 40}, {3, 384, 800}, {1, 32000, 40}} {
		f := newFixture(newTestGeometry(c[0], c[1]), 0)
		f.addRandomEntries(c[2])
		b.Run(fmt.Sprintf("%dx%d/entries=%d", c[0], c[1], c[2]), f.measureDecode)
	}
	// Every cell of projection 0 holds a partial value that claims one cell, which
	// has the format of a valid value and never resolves.
	f := newFixture(defaultGeometry, 0)
	f.addPoint(1, 0, f.generateValue(0, 0))
	f.addPoint(1, 0, &dpf.Cell{ciphertextOffset: 1})
	for index := range f.Geometry.CellCount {
		f.addPoint(0, index, f.generateValue(index, 0))
	}
	b.Run("backtracking", f.measureDecode)
}
