package table

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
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
	for {
		value := EncodeCell(f.Context, f.generateBytes(envelope.CiphertextSize))
		if slices.Equal(getSlot(f.Geometry, &value)[:len(slotPrefix)], slotPrefix) {
			return &value
		}
	}
}

func getSlot(g dpf.Geometry, value *dpf.Cell) []int {
	slot := make([]int, g.ProjectionCount)
	for projection := range slot {
		slot[projection] = GetCellIndex(g, value, projection)
	}
	return slot
}

func getCiphertext(value *dpf.Cell) []byte { return value[ciphertextOffset:getCiphertextEnd(value)] }

func (f *fixture) addPoint(projection, index int, value *dpf.Cell) {
	xorCell((*dpf.Cell)(f.table[(projection*f.Geometry.CellCount+index)*dpf.CellSize:]), value)
}

// addEntry writes value to all of its cells, as an honest member does.
func (f *fixture) addEntry(value *dpf.Cell) *dpf.Cell {
	for projection, index := range getSlot(f.Geometry, value) {
		f.addPoint(projection, index, value)
	}
	return value
}

// TestVectors pins the cell format and the slot. Byte strings in the file are base64.
func TestVectors(t *testing.T) {
	var vectors []struct {
		LedgerID   []byte `json:"ledger_id"`
		Round      uint64 `json:"round"`
		CellCount  int    `json:"cell_count"`
		Ciphertext []byte `json:"ciphertext"`
		Cell       []byte `json:"cell"`
		Slot       []int  `json:"slot"`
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
		value := EncodeCell(f.Context, vector.Ciphertext)
		if slot := getSlot(f.Geometry, &value); !bytes.Equal(value[:], vector.Cell) || !slices.Equal(slot, vector.Slot) {
			t.Errorf("vector %d: got slot %v and cell %x, expected %v and %x", index, slot, value, vector.Slot, vector.Cell)
		}
		f.addEntry(&value)
		assertCiphertexts(t, Decode(f.Context, f.table), &value)
	}
}

func TestSizeMismatchesPanic(t *testing.T) {
	c := Context{Geometry: defaultGeometry}
	for expected, call := range map[string]func(){
		"ciphertext has 1262 bytes": func() { EncodeCell(c, make([]byte, MaxCiphertextSize+1)) },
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
