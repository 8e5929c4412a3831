// Package table maps ciphertexts to the cells of a round's table and back.
//
// The table is a grid of CellCount^ProjectionCount slots, of which servers hold
// only the projections: an entry is XORed into one cell of each. A member calls
// EncodeCell and PlacePoints to obtain the input of dpf.Generate. An aggregator
// calls Decode on the combined table. docs/table.md is the specification.
package table

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/ledger"
)

// Cell: version, ciphertext length, zero-padded ciphertext, checksum.
const (
	formatVersion    = 1
	lengthOffset     = 1
	ciphertextOffset = lengthOffset + 2
	checksumOffset   = dpf.CellSize - checksumSize
	// The checksum has one word per projection, which selects the cell index.
	checksumSize  = ledger.MaxProjectionCount * indexWordSize
	indexWordSize = 4

	// MaxCiphertextSize is the capacity of a cell in bytes.
	MaxCiphertextSize = checksumOffset - ciphertextOffset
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

// EncodeCell returns the cell value that carries ciphertext. Its slot is a
// pseudorandom function of c and ciphertext. It panics if ciphertext is longer
// than MaxCiphertextSize, which the output of envelope.Encrypt never is.
func EncodeCell(c Context, ciphertext []byte) dpf.Cell {
	if len(ciphertext) > MaxCiphertextSize {
		panic(fmt.Sprintf("table: ciphertext has %d bytes, expected at most %d", len(ciphertext), MaxCiphertextSize))
	}
	cell := dpf.Cell{formatVersion}
	binary.BigEndian.PutUint16(cell[lengthOffset:], uint16(len(ciphertext)))
	copy(cell[ciphertextOffset:], ciphertext)
	*getChecksum(&cell) = computeChecksum(c, &cell)
	return cell
}

// GetCellIndex returns the index, within projection, of the cell to which value
// belongs. It runs in constant time.
func GetCellIndex(g dpf.Geometry, value *dpf.Cell, projection int) int {
	return reduceWord(getChecksum(value)[projection*indexWordSize:], g.CellCount)
}

// reduceWord maps a big-endian 32-bit word to [0, limit). It multiplies because
// the duration of a division can depend on its operands.
func reduceWord(word []byte, limit int) int {
	return int(uint64(binary.BigEndian.Uint32(word)) * uint64(limit) >> 32)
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
	return value[0] == formatVersion && end <= checksumOffset &&
		bytes.Equal(value[end:checksumOffset], zeroCell[end:checksumOffset]) &&
		*getChecksum(value) == computeChecksum(c, value)
}

func validateGeometry(g dpf.Geometry) error {
	if g.ProjectionCount > ledger.MaxProjectionCount {
		return fmt.Errorf("table: ProjectionCount is %d, expected 1 to %d", g.ProjectionCount, ledger.MaxProjectionCount)
	}
	return g.Validate()
}
