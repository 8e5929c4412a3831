package table

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"meridian.example/meridian/internal/crypto/dpf"
)

// No branch, loop bound or memory index in this file may depend on the content
// of a cell, on a point's index, or on random data.

// pointPool holds zeroed points.
var pointPool = sync.Pool{New: func() any { return new([dpf.MaxPointCount]dpf.Point) }}

// PlacePoints returns len(cells) points with distinct indices for every
// projection. Their sum is each cell at its GetCellIndex. Every element of cells
// is an output of EncodeCell, or all zero for an unused write.
//
// Cells that share an index are XORed into one point and never moved: if one
// member's entries avoided each other, the collision rate would reveal how
// skewed authorship is. The points' indices are uniformly distributed, and the
// instructions and memory accesses are the same, whatever cells contains.
func PlacePoints(g dpf.Geometry, cells []dpf.Cell, random io.Reader) ([][]dpf.Point, error) {
	if err := validateGeometry(g); err != nil {
		return nil, err
	}
	if len(cells) < 1 || len(cells) > g.PointCount {
		return nil, fmt.Errorf("table: cells has %d elements, expected 1 to %d", len(cells), g.PointCount)
	}
	randomWords := make([]byte, g.ProjectionCount*len(cells)*indexWordSize)
	if _, err := io.ReadFull(random, randomWords); err != nil {
		return nil, fmt.Errorf("table: read %d random bytes: %w", len(randomWords), err)
	}
	projections := make([][]dpf.Point, g.ProjectionCount)
	for projection := range projections {
		points := pointPool.Get().(*[dpf.MaxPointCount]dpf.Point)[:len(cells)]
		for write := range cells {
			cell, earlier := &cells[write], points[:write]
			target := GetCellIndex(g, cell, projection)
			isSpare := subtle.ConstantTimeByteEq(cell[0], 0)
			for other := range earlier {
				isSpare |= compareIndices(earlier[other].Index, target)
			}
			freeIndex := selectFreeIndex(earlier, reduceWord(randomWords, g.CellCount-write))
			randomWords = randomWords[indexWordSize:]
			points[write].Index = subtle.ConstantTimeSelect(isSpare, freeIndex, target)
			for other := range write + 1 {
				xorConditionally(&points[other].Value, cell, compareIndices(points[other].Index, target))
			}
		}
		projections[projection] = points
	}
	return projections, nil
}

// ReleasePoints erases a result of PlacePoints and makes its memory available for reuse.
func ReleasePoints(projections [][]dpf.Point) {
	for _, points := range projections {
		clear(points)
		pointPool.Put((*[dpf.MaxPointCount]dpf.Point)(points[:dpf.MaxPointCount]))
	}
}

// compareIndices returns 1 if left equals right, else 0.
func compareIndices(left, right int) int { return subtle.ConstantTimeEq(int32(left), int32(right)) }

// selectFreeIndex returns the index that no point has and that exactly rank
// such indices precede. That is the least fixed point of "rank plus the number
// of points at or below it", which len(points) iterations always reach.
func selectFreeIndex(points []dpf.Point, rank int) int {
	index := rank
	for range points {
		next := rank
		for point := range points {
			next += subtle.ConstantTimeLessOrEq(points[point].Index, index)
		}
		index = next
	}
	return index
}

// xorConditionally XORs source into destination if condition is 1, and rewrites
// destination unchanged if it is 0.
func xorConditionally(destination, source *dpf.Cell, condition int) {
	const stepSize = 32
	mask, order := -uint64(condition), binary.LittleEndian
	for offset := 0; offset < dpf.CellSize; offset += stepSize {
		output, input := (*[stepSize]byte)(destination[offset:]), (*[stepSize]byte)(source[offset:])
		order.PutUint64(output[0:], order.Uint64(output[0:])^order.Uint64(input[0:])&mask)
		order.PutUint64(output[8:], order.Uint64(output[8:])^order.Uint64(input[8:])&mask)
		order.PutUint64(output[16:], order.Uint64(output[16:])^order.Uint64(input[16:])&mask)
		order.PutUint64(output[24:], order.Uint64(output[24:])^order.Uint64(input[24:])&mask)
	}
}
