// Package table maps ciphertexts to the cells of a round's table and back.
//
// The table is a grid of CellCount^ProjectionCount slots, of which servers hold
// only the projections: an entry is XORed into one cell of each. A member calls
// GenerateSlot and EncodeCell to obtain the inputs of package dpf. An aggregator
// calls Decode on the combined table. docs/table.md is the specification.
package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/ledger"
)

// Cell: version, ciphertext length, zero-padded ciphertext, slot, checksum.
const (
	formatVersion    = 2
	lengthOffset     = 1
	ciphertextOffset = lengthOffset + 2
	slotOffset       = checksumOffset - dpf.SlotSize
	checksumOffset   = dpf.CellSize - checksumSize
	checksumSize     = 16

	// MaxCiphertextSize is the capacity of a cell in bytes.
	MaxCiphertextSize = slotOffset - ciphertextOffset
)

type checksum = [checksumSize]byte

// zeroCell is read-only.
var zeroCell dpf.Cell

// NewGeometry returns the table dimensions of p.
func NewGeometry(p ledger.Parameters) dpf.Geometry {
	return dpf.Geometry{ProjectionCount: p.ProjectionCount, CellCount: p.CellCount, PointCount: p.WriteCount}
}

// Context identifies one table. A cell is valid only for its ledger and round.
type Context struct {
	Geometry dpf.Geometry
	LedgerID [32]byte
	Round    uint64
}

// GenerateSlot returns a uniformly random slot of g, in constant time.
//
// A member's slots must be independent, even if they then share cells: if one
// member's entries avoided each other, the collision rate would reveal how skewed
// authorship is.
func GenerateSlot(g dpf.Geometry, source rand.Source) (slot dpf.Slot) {
	for projection := range g.ProjectionCount {
		// This multiplies because the duration of a division can depend on its operands.
		index, _ := bits.Mul64(source.Uint64(), uint64(g.CellCount))
		slot[projection] = uint16(index)
	}
	return slot
}

// EncodeCell returns the cell value that carries ciphertext in slot. It panics if
// ciphertext is longer than MaxCiphertextSize, which the output of envelope.Encrypt
// never is. Its duration depends only on len(ciphertext).
func EncodeCell(c Context, slot dpf.Slot, ciphertext []byte) dpf.Cell {
	if len(ciphertext) > MaxCiphertextSize {
		panic(fmt.Sprintf("table: ciphertext has %d bytes, expected at most %d", len(ciphertext), MaxCiphertextSize))
	}
	cell := dpf.Cell{formatVersion}
	binary.BigEndian.PutUint16(cell[lengthOffset:], uint16(len(ciphertext)))
	copy(cell[ciphertextOffset:], ciphertext)
	slot.Append(cell[:slotOffset])
	*getChecksum(&cell) = computeChecksum(c, &cell)
	return cell
}

// GetSlot returns the slot that value names.
func GetSlot(value *dpf.Cell) (slot dpf.Slot) {
	for projection := range slot {
		slot[projection] = binary.BigEndian.Uint16(value[slotOffset+2*projection:])
	}
	return slot
}

func getChecksum(value *dpf.Cell) *checksum { return (*checksum)(value[checksumOffset:]) }

func computeChecksum(c Context, value *dpf.Cell) checksum {
	hash := ledger.ComputeHash("table/cell", c.LedgerID[:], binary.BigEndian.AppendUint64(nil, c.Round), value[:checksumOffset])
	return checksum(hash[:])
}

// getCiphertextEnd returns the offset at which the padding of value starts.
func getCiphertextEnd(value *dpf.Cell) int {
	return ciphertextOffset + int(binary.BigEndian.Uint16(value[lengthOffset:]))
}

// isValidValue reports whether value is an output of EncodeCell for c.
func isValidValue(c Context, value *dpf.Cell) bool {
	end := getCiphertextEnd(value)
	return value[0] == formatVersion && end <= slotOffset &&
		bytes.Equal(value[end:slotOffset], zeroCell[end:slotOffset]) &&
		c.Geometry.ContainsSlot(GetSlot(value)) &&
		*getChecksum(value) == computeChecksum(c, value)
}
