package table

import (
	"crypto/subtle"
	"fmt"
	"math/bits"

	"meridian.example/meridian/internal/crypto/dpf"
)

// maxBacktrackCount is the number of a cell's earlier subtractions that the
// decoder tries to undo, in every combination. It is part of the protocol.
const maxBacktrackCount = 5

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
	cell dpf.Cell
	// occurrenceCount is the number of resolved cells that contained the value.
	occurrenceCount int
}

// decoder addresses cells by table index: projection*CellCount + cell index.
type decoder struct {
	context Context
	table   []byte
	// isResolved marks the cells whose whole content is known. They are zero in table.
	isResolved []bool
	// subtracted lists the values that were XORed out of an unresolved cell.
	subtracted map[int][]*decodedValue
	// values is the work queue. Resolving a cell appends at most one value.
	values     []*decodedValue
	byChecksum map[checksum]*decodedValue
}

// Decode recovers the ciphertexts of a combined table and overwrites the table.
// It is deterministic, and its work is linear in the table size for any content.
// It panics if c.Geometry is invalid or does not match len(table).
//
// The audit cannot force a member to write the same value to all projections.
// Subtracting such a partial value from a cell that lacks it would destroy that
// cell, so subtractions are tentative. A value that is missing from one of its
// resolved cells is left out of the result.
func Decode(c Context, table []byte) Result {
	if err := c.Geometry.Validate(); err != nil {
		panic(err)
	}
	if len(table) != c.Geometry.TableSize() {
		panic(fmt.Sprintf("table: table has %d bytes, expected %d", len(table), c.Geometry.TableSize()))
	}
	d := decoder{
		context:    c,
		table:      table,
		isResolved: make([]bool, len(table)/dpf.CellSize),
		subtracted: map[int][]*decodedValue{},
		byChecksum: map[checksum]*decodedValue{},
	}
	var result Result
	for tableIndex := range d.isResolved {
		if *d.getCell(tableIndex) == zeroCell {
			d.isResolved[tableIndex] = true
			result.EmptyCellCount++
		} else {
			d.tryResolve(tableIndex)
		}
	}
	for next := 0; next < len(d.values); next++ {
		for projection := range c.Geometry.ProjectionCount {
			d.subtractValue(d.values[next], d.getTableIndex(&d.values[next].cell, projection))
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
		end := getCiphertextEnd(&value.cell)
		ciphertext := value.cell[ciphertextOffset:end:end]
		if !d.isPartial(value) && !isListed[string(ciphertext)] {
			isListed[string(ciphertext)] = true
			ciphertexts = append(ciphertexts, ciphertext)
		}
	}
	return ciphertexts
}

func (d *decoder) getCell(tableIndex int) *dpf.Cell {
	return (*dpf.Cell)(d.table[tableIndex*dpf.CellSize:])
}

func (d *decoder) getTableIndex(value *dpf.Cell, projection int) int {
	return projection*d.context.Geometry.CellCount + int(GetSlot(value)[projection])
}

// tryResolve resolves a cell if it holds exactly one valid value that belongs there.
func (d *decoder) tryResolve(tableIndex int) bool {
	cell := d.getCell(tableIndex)
	if d.getTableIndex(cell, tableIndex/d.context.Geometry.CellCount) != tableIndex || !isValidValue(d.context, cell) {
		return false
	}
	value := d.byChecksum[*getChecksum(cell)]
	if value == nil {
		value = &decodedValue{cell: *cell}
		d.byChecksum[*getChecksum(cell)] = value
		d.values = append(d.values, value)
	}
	value.occurrenceCount++
	*cell, d.isResolved[tableIndex] = zeroCell, true
	return true
}

// subtractValue XORs value out of an unresolved cell, and tries to resolve the
// cell with every subset of its recent subtractions undone, in Gray code order.
func (d *decoder) subtractValue(value *decodedValue, tableIndex int) {
	if d.isResolved[tableIndex] {
		return
	}
	cell, earlier := d.getCell(tableIndex), d.subtracted[tableIndex]
	recent := earlier[max(len(earlier)-maxBacktrackCount, 0):]
	d.subtracted[tableIndex] = append(d.subtracted[tableIndex], value)
	xorCell(cell, &value.cell)

	undoneMask := 0
	for step := uint(1); !d.tryResolve(tableIndex); step++ {
		if step == 1<<len(recent) {
			// The last Gray code has only its highest bit set.
			if undoneMask != 0 {
				xorCell(cell, &recent[len(recent)-1].cell)
			}
			return
		}
		bit := bits.TrailingZeros(step)
		undoneMask ^= 1 << bit
		xorCell(cell, &recent[bit].cell)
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
	for projection := range d.context.Geometry.ProjectionCount {
		if d.isResolved[d.getTableIndex(&value.cell, projection)] {
			resolvedCount++
		}
	}
	return value.occurrenceCount < resolvedCount
}

func xorCell(destination, source *dpf.Cell) {
	subtle.XORBytes(destination[:], destination[:], source[:])
}
