// Package peeling recovers the values of a table to which each was XORed in one cell of every
// projection. docs/table.md specifies the algorithm.
package peeling

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"math/bits"
)

// MaxBacktrackCount is the number of a cell's earlier subtractions that the
// decoder tries to undo, in every combination. It is part of the protocol.
const MaxBacktrackCount = 5

// Format describes a table and its values.
type Format interface {
	// GetDimensions returns the number of projections, the cells of each, and their size in bytes.
	GetDimensions() (projectionCount, cellCount, cellSize int)
	// GetCellIndex returns the cell that value names in projection. It is in range if value is valid.
	GetCellIndex(value []byte, projection int) int
	// IsValid reports whether value is one written value, rather than a sum of several.
	IsValid(value []byte) bool
	// GetContent returns the part of a valid value that Decode outputs.
	GetContent(value []byte) []byte
}

// Result is the content of a table.
type Result struct {
	// Ciphertexts are distinct, in a deterministic order, and do not alias the table.
	Ciphertexts [][]byte
	// EmptyCellCount is the number of zero cells, in all projections, before peeling.
	EmptyCellCount int
	// UndecodedCellCount is the number of cells that peeling did not resolve.
	UndecodedCellCount int
}

// decodedValue is a valid value that some cell contained.
type decodedValue struct {
	cell []byte
	// occurrenceCount is the number of resolved cells that contained the value.
	occurrenceCount int
}

// decoder addresses cells by table index: projection*cellCount + cell index.
type decoder struct {
	format                               Format
	projectionCount, cellCount, cellSize int
	table                                []byte
	// isResolved marks the cells whose whole content is known. They are zero in table.
	isResolved []bool
	// subtracted lists the values that were XORed out of an unresolved cell.
	subtracted [][]*decodedValue
	// values is the work queue. Resolving a cell appends at most one value.
	values []*decodedValue
	// byCell is keyed by the whole value, because a member can make algebraic tags collide.
	byCell map[string]*decodedValue
}

// Decode recovers the ciphertexts of a combined table and overwrites the table.
// It is deterministic, and its work is linear in the table size for any content.
// It panics if format does not match len(table).
//
// The audit cannot force a member to write the same value to all projections.
// Subtracting such a partial value from a cell that lacks it would destroy that
// cell, so subtractions are tentative. A value that is missing from one of its
// resolved cells is left out of the result.
func Decode(format Format, table []byte) (result Result) {
	d := decoder{format: format, table: table, byCell: map[string]*decodedValue{}}
	d.projectionCount, d.cellCount, d.cellSize = format.GetDimensions()
	totalCount := d.projectionCount * d.cellCount
	if len(table) != totalCount*d.cellSize {
		panic(fmt.Sprintf("peeling: table has %d bytes, expected %d", len(table), totalCount*d.cellSize))
	}
	d.isResolved, d.subtracted = make([]bool, totalCount), make([][]*decodedValue, totalCount)
	zeroCell := make([]byte, d.cellSize)
	for tableIndex := range d.isResolved {
		if bytes.Equal(d.getCell(tableIndex), zeroCell) {
			d.isResolved[tableIndex] = true
			result.EmptyCellCount++
		} else {
			d.tryResolve(tableIndex)
		}
	}
	for next := 0; next < len(d.values); next++ {
		for projection := range d.projectionCount {
			d.subtractValue(d.values[next], d.getTableIndex(d.values[next].cell, projection))
		}
	}
	for _, isResolved := range d.isResolved {
		if !isResolved {
			result.UndecodedCellCount++
		}
	}
	result.Ciphertexts = d.listCiphertexts()
	return result
}

// listCiphertexts returns the ciphertexts of the complete values. One that was written
// to several slots is listed once.
func (d *decoder) listCiphertexts() (ciphertexts [][]byte) {
	isListed := make(map[string]bool, len(d.values))
	for _, value := range d.values {
		if ciphertext := d.format.GetContent(value.cell); !d.isPartial(value) && !isListed[string(ciphertext)] {
			isListed[string(ciphertext)] = true
			ciphertexts = append(ciphertexts, ciphertext)
		}
	}
	return ciphertexts
}

func (d *decoder) getCell(tableIndex int) []byte { return d.table[tableIndex*d.cellSize:][:d.cellSize] }

func (d *decoder) getTableIndex(value []byte, projection int) int {
	return projection*d.cellCount + d.format.GetCellIndex(value, projection)
}

// tryResolve resolves a cell if it holds exactly one valid value that belongs there.
func (d *decoder) tryResolve(tableIndex int) bool {
	cell := d.getCell(tableIndex)
	if d.getTableIndex(cell, tableIndex/d.cellCount) != tableIndex {
		return false
	}
	value := d.byCell[string(cell)]
	if value == nil {
		if !d.format.IsValid(cell) {
			return false
		}
		value = &decodedValue{cell: bytes.Clone(cell)}
		d.byCell[string(cell)] = value
		d.values = append(d.values, value)
	}
	value.occurrenceCount++
	d.isResolved[tableIndex] = true
	clear(cell)
	return true
}

// subtractValue XORs value out of an unresolved cell, and tries to resolve the
// cell with every subset of its recent subtractions undone, in Gray code order.
func (d *decoder) subtractValue(value *decodedValue, tableIndex int) {
	if d.isResolved[tableIndex] {
		return
	}
	cell, earlier := d.getCell(tableIndex), d.subtracted[tableIndex]
	recent := earlier[max(len(earlier)-MaxBacktrackCount, 0):]
	d.subtracted[tableIndex] = append(d.subtracted[tableIndex], value)
	subtle.XORBytes(cell, cell, value.cell)

	undoneMask := 0
	for step := uint(1); !d.tryResolve(tableIndex); step++ {
		if step == 1<<len(recent) {
			// The last Gray code has only its highest bit set.
			if undoneMask != 0 {
				subtle.XORBytes(cell, cell, recent[len(recent)-1].cell)
			}
			return
		}
		bit := bits.TrailingZeros(step)
		undoneMask ^= 1 << bit
		subtle.XORBytes(cell, cell, recent[bit].cell)
	}
	for _, subtracted := range d.subtracted[tableIndex] {
		subtracted.occurrenceCount++
	}
	for bit, subtracted := range recent {
		subtracted.occurrenceCount -= undoneMask >> bit & 1
	}
}

// isPartial reports whether one of the resolved cells of value lacked it.
func (d *decoder) isPartial(value *decodedValue) bool {
	resolvedCount := 0
	for projection := range d.projectionCount {
		if d.isResolved[d.getTableIndex(value.cell, projection)] {
			resolvedCount++
		}
	}
	return value.occurrenceCount < resolvedCount
}
