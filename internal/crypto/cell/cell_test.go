package cell

import (
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/gf128"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

var (
	testRound       = attempt.Round{LedgerID: [32]byte{1}, ConfigurationHash: [32]byte{2}, Number: 3}
	defaultGeometry = Geometry{ProjectionCount: 3, CellCount: 128}
	worldGeometry   = Geometry{ProjectionCount: 3, CellCount: 512}
)

type fixture struct {
	*Format
	random *rand.ChaCha8
	table  []byte
}

func newFixture(g Geometry, seed int) *fixture {
	return &fixture{must.Get(NewFormat(g, testRound)), rand.NewChaCha8([32]byte{byte(seed)}), make([]byte, g.GetTableSize())}
}

func (f *fixture) generateValue() Cell {
	var a attempt.Attempt
	_, _ = f.random.Read(a[:])
	return f.Encode(&a, Slot(f.random.Uint64()))
}

func (f *fixture) addToCell(value Cell, slot Slot, projection int) {
	target := f.table[(projection*f.CellCount+f.GetCellIndex(slot, projection))*Size:][:Size]
	subtle.XORBytes(target, target, value[:])
}

func (f *fixture) addValue(value Cell) attempt.Attempt {
	for projection := range f.ProjectionCount {
		f.addToCell(value, GetSlot(&value), projection)
	}
	return attempt.Attempt(value[:])
}

func (f *fixture) addValues(count int) (attempts []attempt.Attempt) {
	for range count {
		attempts = append(attempts, f.addValue(f.generateValue()))
	}
	return attempts
}

// countLosses decodes the table, and fails if it has an attempt that is not in written.
func (f *fixture) countLosses(t *testing.T, written []attempt.Attempt) int {
	t.Helper()
	decoded := f.Decode(f.table).Attempts
	for index := range decoded {
		if !slices.Contains(written, decoded[index]) || slices.Contains(decoded[:index], decoded[index]) {
			t.Fatalf("attempt %d is repeated or was not written", index)
		}
	}
	return len(written) - len(decoded)
}

func (f *fixture) isValid(value Cell) bool { return (*peelingFormat)(f.Format).IsValid(value[:]) }

func TestCellsAreAlmostEquallyLikely(t *testing.T) {
	for cellCount := MinCellCount; cellCount <= MaxCellCount; cellCount += MinCellCount {
		g, valueCounts := Geometry{2, cellCount}, make([]int, cellCount)
		for value := range Slot(1 << g.CountIndexBits()) {
			valueCounts[g.GetCellIndex((value|1<<g.CountIndexBits())<<slotFieldBits, 1)]++
		}
		if lowest, highest := slices.Min(valueCounts), slices.Max(valueCounts); 2*highest > 3*lowest {
			t.Fatalf("each of %d cells has %d to %d values, expected a ratio of at most 1.5", cellCount, lowest, highest)
		}
	}
}

func TestInvalidGeometriesAreRefused(t *testing.T) {
	for _, g := range []Geometry{{0, 128}, {5, 128}, {3, 132}, {3, 4}, {3, 0}, {3, -128}, {3, 2 * MaxCellCount}} {
		_, err := NewFormat(g, testRound)
		testutil.RequireErrorContains(t, err, "expected")
	}
}

func TestLossWithAndWithoutGarbage(t *testing.T) {
	for _, c := range []struct {
		geometry                   Geometry
		attemptCount, garbageCount int
		maxLoss                    float64
	}{{defaultGeometry, 160, 0, 0.001}, {worldGeometry, 640, 0, 0.001}, {defaultGeometry, 160, 4 * 8, 0.07}, {worldGeometry, 576, 4 * 32, 0.06}} {
		lostCount, tableCount := 0, 16000/c.attemptCount
		for seed := range tableCount {
			f := newFixture(c.geometry, seed)
			written := f.addValues(c.attemptCount)
			for range c.garbageCount {
				garbage := f.generateValue()
				garbage[0] ^= 1
				f.addValue(garbage)
			}
			lostCount += f.countLosses(t, written)
		}
		loss := float64(lostCount) / float64(tableCount*c.attemptCount)
		if t.Logf("%+v: loss %.5f", c, loss); loss > c.maxLoss {
			t.Errorf("%+v: loss is %.4f", c, loss)
		}
	}
}

// A valid cell with a changed attempt would decrypt to a random entry, and count as no loss.
func TestBlindOffsetsInvalidateACell(t *testing.T) {
	f := newFixture(defaultGeometry, 1)
	value := f.generateValue()
	testutil.RequireEqual(t, "validity", f.isValid(value), true)
	for bit := range 8 * Size {
		changed := value
		if changed[bit/8] ^= 1 << (bit % 8); f.isValid(changed) {
			t.Fatalf("the cell is valid with bit %d flipped", bit)
		}
	}
	for first := range Size / gf128.Size {
		for second := range first {
			changed := value
			changed[first*gf128.Size] ^= 1
			if changed[second*gf128.Size] ^= 1; f.isValid(changed) {
				t.Fatalf("the cell is valid with equal offsets to the elements %d and %d", first, second)
			}
		}
	}
}

func TestCellIsValidOnlyInItsTable(t *testing.T) {
	f := newFixture(defaultGeometry, 2)
	value := f.generateValue()
	testutil.RequireEqual(t, "validity of zero", f.isValid(Cell{}), false)
	testutil.RequireEqual(t, "validity in another geometry", newFixture(worldGeometry, 2).isValid(value), false)
	f.Format = must.Get(NewFormat(defaultGeometry, attempt.Round{LedgerID: testRound.LedgerID, ConfigurationHash: testRound.ConfigurationHash, Number: 4}))
	testutil.RequireEqual(t, "validity in another round", f.isValid(value), false)
}

// With m[0] = 0, the tag depends on neither m[1] nor the slot.
func TestValuesWithEqualTagsStayDistinct(t *testing.T) {
	f := newFixture(defaultGeometry, 3)
	written := f.addValues(100)
	for index := range 8 {
		a := attempt.Attempt{gf128.Size: byte(index)}
		value := f.Encode(&a, Slot(f.random.Uint64()))
		testutil.RequireEqual(t, "tag", gf128.Decode(value[tagOffset:]), f.GetConstant())
		written = append(written, f.addValue(value))
	}
	testutil.RequireEqual(t, "loss", f.countLosses(t, written), 0)
}

func TestRepeatedAttemptIsListedOnce(t *testing.T) {
	f := newFixture(defaultGeometry, 4)
	written := f.addValues(20)
	f.addValue(f.Encode(&written[0], Slot(f.random.Uint64())))
	testutil.RequireEqual(t, "loss", f.countLosses(t, written), 0)
}

func TestPartialValuesAreOmittedAndDestroyNothing(t *testing.T) {
	f := newFixture(defaultGeometry, 5)
	written := f.addValues(100)
	for range 8 {
		partial := f.generateValue()
		f.addToCell(partial, GetSlot(&partial), 0)
	}
	testutil.RequireEqual(t, "loss", f.countLosses(t, written), 0)
}

func TestVectors(t *testing.T) {
	f := newFixture(defaultGeometry, 6)
	value := f.generateValue()
	slot := GetSlot(&value)
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", fmt.Appendf(nil, "round %x\nprojection_count %d\ncell_count %d\nconstant %x\ncell %x\ncell_indices %d %d %d\n",
		testRound.Encode(), f.ProjectionCount, f.CellCount, gf128.Append(nil, f.GetConstant()), value, f.GetCellIndex(slot, 0), f.GetCellIndex(slot, 1), f.GetCellIndex(slot, 2)))
}

func BenchmarkDecode(b *testing.B) {
	for attemptCount, g := range map[int]Geometry{160: defaultGeometry, 640: worldGeometry} {
		b.Run(fmt.Sprint("K=", attemptCount), func(b *testing.B) {
			f := newFixture(g, 7)
			f.addValues(attemptCount)
			table := make([]byte, len(f.table))
			for b.Loop() {
				copy(table, f.table)
				f.Decode(table)
			}
		})
	}
}
