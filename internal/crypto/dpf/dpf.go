// Package dpf implements Meridian's anonymous write: a three-party distributed
// multi-point function that is private against any two parties, and its
// non-interactive audit. docs/dpf.md is the specification.
//
// A share has an early part, which does not depend on the written values, and a
// late part. A member calls [Generate] and, once it knows the values, [AddValue].
// Each group calls [ParseShare] and [Accumulator.AddEarly], which gives its tag,
// then [Share.AttachLate], which gives its digest. If [CheckAudit] accepts the
// three digests and tags, each group calls [Accumulator.AddLate], and the XOR of
// their tables has changed in at most the declared number of cells per
// projection. Otherwise each group calls [Accumulator.RemoveEarly].
package dpf

import (
	"encoding/binary"
	"fmt"
)

const (
	// CellSize is the size of a table cell in bytes.
	CellSize = 1152
	// GroupCount is the number of shares of one submission.
	GroupCount = 3
	// MaxProjectionCount is the upper limit of Geometry.ProjectionCount.
	MaxProjectionCount = 4
	// MaxCellCount is the upper limit of Geometry.CellCount.
	MaxCellCount = 1 << 16
	// MaxPointCount is the upper limit of Geometry.PointCount.
	MaxPointCount = 32
)

// Cell is the value of one table cell.
type Cell = [CellSize]byte

// Geometry holds the dimensions of a table and of the shares that write to it.
type Geometry struct {
	// ProjectionCount is the number of projections in the table.
	ProjectionCount int
	// CellCount is the number of cells in one projection.
	CellCount int
	// PointCount is W, the number of points per projection that a share can hold.
	PointCount int
}

// Validate returns an error if a dimension is outside its limits.
func (g Geometry) Validate() error {
	if g.ProjectionCount < 1 || g.ProjectionCount > MaxProjectionCount {
		return fmt.Errorf("dpf: ProjectionCount is %d, expected 1 to %d", g.ProjectionCount, MaxProjectionCount)
	}
	if g.CellCount < 1 || g.CellCount > MaxCellCount {
		return fmt.Errorf("dpf: CellCount is %d, expected 1 to %d", g.CellCount, MaxCellCount)
	}
	if limit := min(MaxPointCount, g.CellCount); g.PointCount < 1 || g.PointCount > limit {
		return fmt.Errorf("dpf: PointCount is %d, expected 1 to %d", g.PointCount, limit)
	}
	return nil
}

// TableSize returns the size of a table in bytes. Cell j of projection p starts
// at offset (p*CellCount + j) * CellSize.
func (g Geometry) TableSize() int {
	return g.countCells() * CellSize
}

// countCells returns the number of cells in all projections.
func (g Geometry) countCells() int {
	return g.ProjectionCount * g.CellCount
}

// countPlanes returns the number of control bytes of a cell. Plane q holds the bits of the
// points 8q to 8q+7, one byte for each cell of a projection.
func (g Geometry) countPlanes() int { return (g.PointCount + planePointCount - 1) / planePointCount }

// Context identifies one submission. A share fails the local checks in every
// context except the one that it was generated for.
type Context struct {
	LedgerID, ConfigurationHash [32]byte
	Round                       uint64
	Member                      uint32
}

// Slot is one cell index per projection. Elements beyond Geometry.ProjectionCount are zero.
type Slot [MaxProjectionCount]uint16

// SlotSize is the size of an encoded Slot in bytes.
const SlotSize = 2 * MaxProjectionCount

// Append appends the big-endian encoding of s to buffer.
func (s Slot) Append(buffer []byte) []byte {
	for _, index := range s {
		buffer = binary.BigEndian.AppendUint16(buffer, index)
	}
	return buffer
}

// ContainsSlot reports whether slot is in the table. It takes the same branches for
// every slot that is.
func (g Geometry) ContainsSlot(slot Slot) bool {
	for projection, index := range slot {
		if int(index) >= g.CellCount || projection >= g.ProjectionCount && index != 0 {
			return false
		}
	}
	return true
}

// Point is one write: Value is XORed into every cell of Slot.
type Point struct {
	Slot  Slot
	Value Cell
}
