package table

import (
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/peeling"
	"meridian.example/meridian/internal/must"
)

// Result is the content of a table.
type Result = peeling.Result

// Decode is peeling.Decode for the table of c. It panics if c.Geometry is invalid.
func Decode(c Context, table []byte) Result {
	must.Succeed(c.Geometry.Validate())
	return peeling.Decode(format(c), table)
}

// format implements peeling.Format.
type format Context

func (f format) GetDimensions() (projectionCount, cellCount, cellSize int) {
	return f.Geometry.ProjectionCount, f.Geometry.CellCount, dpf.CellSize
}

func (f format) GetCellIndex(value []byte, projection int) int {
	return int(GetSlot((*dpf.Cell)(value))[projection])
}

func (f format) IsValid(value []byte) bool { return isValidValue(Context(f), (*dpf.Cell)(value)) }

func (f format) GetContent(value []byte) []byte {
	end := getCiphertextEnd((*dpf.Cell)(value))
	return value[ciphertextOffset:end:end]
}
