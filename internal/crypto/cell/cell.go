// Package cell puts attempts into the cells of a table, with a tag of degree 2 that the
// aggregators can compute on shares of a decoy.
//
//	cell = attempt (1,128) || slot (8) || tag (16)
//
// The slot is uniform. The low [Geometry.CountIndexBits] bits of its little-endian 16-bit field p, modulo
// the cell count, name the cell of projection p. With the first 1,136 bytes as the elements m[0] to m[70] of package gf128:
//
//	tag      = m[0] m[1] + m[2] m[3] + ... + m[68] m[69] + m[70] m[0]^2 + constant
//	constant = the first 16 bytes of ledger.ComputeHash("cell/constant", round, projection count || cell count)
//
// round is attempt.Round.Encode, and the counts are little-endian in 4 bytes each. Whoever XORs a
// nonzero offset into a cell without knowing its attempt leaves it valid with a probability of at
// most 2^-127. Without the square, equal offsets to m[1] and m[70] would cancel.
package cell

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/gf128"
	"meridian.example/meridian/internal/crypto/peeling"
	"meridian.example/meridian/ledger"
)

const (
	// Size is the size of a Cell in bytes.
	Size = tagOffset + gf128.Size
	// ElementCount is the number of field elements before the tag.
	ElementCount = tagOffset / gf128.Size
	// ProductCount is the number of products in the tag.
	ProductCount = (ElementCount + 1) / 2
	// MaxProjectionCount is the number of fields of a Slot.
	MaxProjectionCount = 4
	// MinCellCount is the lower limit of Geometry.CellCount, and divides it.
	MinCellCount = 8
	// MaxCellCount is the upper limit of Geometry.CellCount.
	MaxCellCount = 1 << 12

	slotFieldBits = 16
	slotOffset    = attempt.Size
	tagOffset     = slotOffset + 8
)

// Cell is the value that one attempt adds to each cell of its slot.
type Cell = [Size]byte

// Slot names one cell in each projection. All its bits must be uniform, as those of a decoy are.
// A member's slots are independent, even if they then share cells.
type Slot uint64

// Geometry holds the dimensions of a table, which is stored projection by projection.
type Geometry struct {
	ProjectionCount int
	// CellCount is per projection.
	CellCount int
}

// Validate returns an error if a dimension is outside its limits.
func (g Geometry) Validate() error {
	if g.ProjectionCount < 1 || g.ProjectionCount > MaxProjectionCount {
		return fmt.Errorf("cell: ProjectionCount is %d, expected 1 to %d", g.ProjectionCount, MaxProjectionCount)
	}
	if g.CellCount < MinCellCount || g.CellCount > MaxCellCount || g.CellCount%MinCellCount != 0 {
		return fmt.Errorf("cell: CellCount is %d, expected a multiple of %d up to %d", g.CellCount, MinCellCount, MaxCellCount)
	}
	return nil
}

// GetTableSize returns the size of a table in bytes.
func (g Geometry) GetTableSize() int { return g.ProjectionCount * g.CellCount * Size }

// CountIndexBits returns the number of bits of a slot that name one cell. Unless CellCount is a power of
// two, a cell has 2 to 4 of their values. Attempts and decoys have the same bias, so it reveals nothing.
func (g Geometry) CountIndexBits() int {
	if bits.OnesCount(uint(g.CellCount)) == 1 {
		return bits.Len(uint(g.CellCount - 1))
	}
	return bits.Len(uint(g.CellCount)) + 1
}

// GetCellIndex returns the cell that slot names in projection, in constant time.
func (g Geometry) GetCellIndex(slot Slot, projection int) int {
	index := int(slot>>(slotFieldBits*projection)) & (1<<g.CountIndexBits() - 1)
	for range 3 {
		index -= g.CellCount & ((g.CellCount - 1 - index) >> (bits.UintSize - 1))
	}
	return index
}

// GetIndexExponent returns the exponent, within m[70], of a bit of the cell index in projection.
func GetIndexExponent(projection, bit int) int {
	return 8*(slotOffset%gf128.Size) + slotFieldBits*projection + bit
}

// GetFactors returns the two elements of a product of the tag. The last product squares its second.
func GetFactors(product int) (left, right int) { return 2 * product, (2*product + 1) % ElementCount }

// Format encodes and decodes the cells of one round. It is immutable.
type Format struct {
	Geometry
	constant gf128.Element
}

// NewFormat fails if g is invalid.
func NewFormat(g Geometry, round attempt.Round) (*Format, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	counts := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(g.ProjectionCount)), uint32(g.CellCount))
	digest := ledger.ComputeHash("cell/constant", round.Encode(), counts)
	return &Format{g, gf128.Decode(digest[:])}, nil
}

// GetConstant returns the constant of the tag. It keeps zero, and the cells of other rounds, invalid.
func (f *Format) GetConstant() gf128.Element { return f.constant }

// Encode returns the cell that carries a in slot, in constant time.
func (f *Format) Encode(a *attempt.Attempt, slot Slot) (value Cell) {
	copy(value[:], a[:])
	binary.LittleEndian.PutUint64(value[slotOffset:], uint64(slot))
	gf128.Append(value[:tagOffset], f.computeTag(&value))
	return value
}

// GetSlot returns the slot of value.
func GetSlot(value *Cell) Slot { return Slot(binary.LittleEndian.Uint64(value[slotOffset:])) }

func (f *Format) computeTag(value *Cell) gf128.Element {
	var lefts, rights [ProductCount]gf128.Element
	for product := range ProductCount {
		left, right := GetFactors(product)
		lefts[product], rights[product] = gf128.Decode(value[left*gf128.Size:]), gf128.Decode(value[right*gf128.Size:])
	}
	last := &rights[ProductCount-1]
	*last = last.Multiply(*last)
	return gf128.SumProducts(lefts[:], rights[:]).Add(f.constant)
}

// Content is what a table holds.
type Content struct {
	// Attempts are distinct, and their order depends only on the table.
	Attempts []attempt.Attempt
	// UndecodedCellCount is the number of cells that peeling did not resolve.
	UndecodedCellCount int
}

// Decode peels the sum of the three groups' tables, and overwrites it. It panics unless table has
// GetTableSize bytes.
func (f *Format) Decode(table []byte) Content {
	result := peeling.Decode((*peelingFormat)(f), table)
	attempts := make([]attempt.Attempt, len(result.Ciphertexts))
	for index, ciphertext := range result.Ciphertexts {
		attempts[index] = attempt.Attempt(ciphertext)
	}
	return Content{attempts, result.UndecodedCellCount}
}

// peelingFormat implements peeling.Format.
type peelingFormat Format

func (f *peelingFormat) GetDimensions() (projectionCount, cellCount, cellSize int) {
	return f.ProjectionCount, f.CellCount, Size
}

func (f *peelingFormat) GetCellIndex(value []byte, projection int) int {
	return f.Geometry.GetCellIndex(GetSlot((*Cell)(value)), projection)
}

func (f *peelingFormat) IsValid(value []byte) bool {
	return (*Format)(f).computeTag((*Cell)(value)) == gf128.Decode(value[tagOffset:])
}

func (f *peelingFormat) GetContent(value []byte) []byte { return value[:slotOffset] }
