package table

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/ledger"
)

var defaultGeometry = NewGeometry(ledger.DefaultParameters())

func newTestGeometry(projectionCount, cellCount int) dpf.Geometry {
	return dpf.Geometry{ProjectionCount: projectionCount, CellCount: cellCount, PointCount: min(cellCount, ledger.MaxWriteCount)}
}

// fixture builds a table from seeded random values.
type fixture struct {
	Context
	source *rand.ChaCha8
	random *rand.Rand
	table  []byte
}

func newFixture(g dpf.Geometry, seed int) *fixture {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], uint64(seed))
	source := rand.NewChaCha8(key)
	return &fixture{Context{Geometry: g, LedgerID: [32]byte{1}, Round: 7}, source, rand.New(source), make([]byte, g.TableSize())}
}

func (f *fixture) generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = f.source.Read(data) // ChaCha8.Read never fails
	return data
}

// generateValue returns a valid value whose slot starts with slotPrefix.
func (f *fixture) generateValue(slotPrefix ...int) *dpf.Cell {
	slot := GenerateSlot(f.Geometry, f.source)
	for projection, index := range slotPrefix {
		slot[projection] = uint16(index)
	}
	value := EncodeCell(f.Context, slot, f.generateBytes(envelope.CiphertextSize))
	return &value
}

func listIndices(g dpf.Geometry, value *dpf.Cell) []int {
	indices := make([]int, g.ProjectionCount)
	for projection := range indices {
		indices[projection] = int(GetSlot(value)[projection])
	}
	return indices
}

func getCiphertext(value *dpf.Cell) []byte { return value[ciphertextOffset:getCiphertextEnd(value)] }

func (f *fixture) addPoint(projection, index int, value *dpf.Cell) {
	cell := f.table[(projection*f.Geometry.CellCount+index)*dpf.CellSize:][:dpf.CellSize]
	subtle.XORBytes(cell, cell, value[:])
}

// addEntry writes value to all of its cells, as an honest member does.
func (f *fixture) addEntry(value *dpf.Cell) *dpf.Cell {
	for projection, index := range listIndices(f.Geometry, value) {
		f.addPoint(projection, index, value)
	}
	return value
}

// TestVectors pins the cell format and the slot. Byte strings in the file are base64.
func TestVectors(t *testing.T) {
	var vectors []struct {
		LedgerID   []byte   `json:"ledger_id"`
		Round      uint64   `json:"round"`
		CellCount  int      `json:"cell_count"`
		Ciphertext []byte   `json:"ciphertext"`
		Cell       []byte   `json:"cell"`
		Slot       dpf.Slot `json:"slot"`
	}
	data, err := os.ReadFile("testdata/cells.json")
	if err == nil {
		err = json.Unmarshal(data, &vectors)
	}
	if err != nil || len(vectors) == 0 {
		t.Fatalf("loaded %d vectors: %v", len(vectors), err)
	}
	for index, vector := range vectors {
		f := newFixture(newTestGeometry(len(vector.Slot), vector.CellCount), 0)
		f.LedgerID, f.Round = [32]byte(vector.LedgerID), vector.Round
		value := EncodeCell(f.Context, vector.Slot, vector.Ciphertext)
		if slot := GetSlot(&value); !bytes.Equal(value[:], vector.Cell) || slot != vector.Slot {
			t.Errorf("vector %d: got slot %v and cell %x, expected %v and %x", index, slot, value, vector.Slot, vector.Cell)
		}
		f.addEntry(&value)
		assertCiphertexts(t, Decode(f.Context, f.table), &value)
	}
}

func TestSizeMismatchesPanic(t *testing.T) {
	c := Context{Geometry: defaultGeometry}
	for expected, call := range map[string]func(){
		"ciphertext has 1254 bytes": func() { EncodeCell(c, dpf.Slot{}, make([]byte, MaxCiphertextSize+1)) },
		"table has 1280 bytes":      func() { Decode(c, make([]byte, dpf.CellSize)) },
		"ProjectionCount is 5":      func() { Decode(Context{Geometry: newTestGeometry(5, 8)}, nil) },
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if actual := fmt.Sprint(recover()); !strings.Contains(actual, expected) {
					t.Errorf("panic value is %q", actual)
				}
			}()
			call()
		})
	}
}

// The two slots of one member must be jointly uniform, so they collide as those of two members do.
func TestSlotsAreUniformAndIndependent(t *testing.T) {
	// With 80 degrees of freedom, the statistic exceeds 165 with probability 1e-7.
	const outcomeCount, expectedCount, maxChiSquared = 81, 200, 165
	f := newFixture(newTestGeometry(2, 3), 0)
	histogram := map[[2]dpf.Slot]float64{}
	for range outcomeCount * expectedCount {
		histogram[[2]dpf.Slot{GenerateSlot(f.Geometry, f.source), GenerateSlot(f.Geometry, f.source)}]++
	}
	chiSquared := 0.0
	for _, count := range histogram {
		chiSquared += (count - expectedCount) * (count - expectedCount) / expectedCount
	}
	if len(histogram) != outcomeCount || chiSquared > maxChiSquared {
		t.Errorf("%d outcomes with chi-squared %.0f, expected %d with at most %d", len(histogram), chiSquared, outcomeCount, maxChiSquared)
	}
}
