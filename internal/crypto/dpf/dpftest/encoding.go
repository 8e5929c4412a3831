package dpftest

import (
	"slices"

	"meridian.example/meridian/internal/crypto/dpf"
)

// share is the decoded early and late part of one group.
type share struct {
	statement           dpf.Statement
	version, pointCount byte
	// functions holds the write, then the decoys.
	functions   []*function
	earlyDigest [32]byte
	lateWords   []dpf.Cell
}

// function is a write or a decoy. The outer index of its two-dimensional fields, and
// of those of key, is the projection.
type function struct {
	commitments     [dpf.GroupCount][32]byte
	auditWords      [][]word
	correctionWords [][]dpf.Cell
	keys            []*key
}

// key holds the encoded fields of a key. Each projection has only the fields of its role.
type key struct {
	salt   [32]byte
	master [2]word
	// firstSeeds belongs to role 1, and pairs and controls to role 2.
	firstSeeds [][]word
	pairs      [][][2]word
	controls   [][]byte
	padding    []byte
}

// newKeys returns three zero keys, padded to one size.
func newKeys(g dpf.Geometry) (keys [dpf.GroupCount]*key) {
	var sizes [dpf.GroupCount]int
	for index := range keys {
		k := &key{firstSeeds: make([][]word, g.ProjectionCount), pairs: make([][][2]word, g.ProjectionCount), controls: make([][]byte, g.ProjectionCount)}
		for projection := range g.ProjectionCount {
			switch (index + projection) % dpf.GroupCount {
			case 1:
				k.firstSeeds[projection] = make([]word, g.CellCount)
			case 2:
				k.pairs[projection], k.controls[projection] = make([][2]word, g.CellCount), make([]byte, g.CellCount)
			}
		}
		keys[index], sizes[index] = k, len(slices.Concat(k.listFields()...))
	}
	for index, k := range keys {
		k.padding = make([]byte, slices.Max(sizes[:])-sizes[index])
	}
	return keys
}

func allocateRows[T any](rowCount, columnCount int) [][]T {
	return slices.Collect(slices.Chunk(make([]T, rowCount*columnCount), columnCount))
}

func newFunction(s dpf.Statement, pointCapacity, keyCount int) *function {
	f := &function{
		auditWords:      allocateRows[word](s.Geometry.ProjectionCount, pointCapacity),
		correctionWords: allocateRows[dpf.Cell](s.Geometry.ProjectionCount, pointCapacity),
	}
	keys := newKeys(s.Geometry)
	for position := range keyCount {
		f.keys = append(f.keys, keys[(s.Group+position)%dpf.GroupCount])
	}
	return f
}

func decodeShare(s dpf.Statement, early, late []byte) *share {
	write := newFunction(s, s.Geometry.PointCount, 1)
	write.correctionWords[0] = nil
	decoded := &share{
		statement: s, version: early[0], pointCount: early[1],
		functions: []*function{write}, lateWords: make([]dpf.Cell, s.Geometry.PointCount),
	}
	for range s.DecoyCount {
		decoded.functions = append(decoded.functions, newFunction(s, 1, 2))
	}
	fillFields(decoded.listEarlyFields(), early[2:])
	fillFields(decoded.listLateFields(), late)
	return decoded
}

func fillFields(fields [][]byte, encoded []byte) {
	for _, field := range fields {
		copy(field, encoded)
		encoded = encoded[len(field):]
	}
}

func (s *share) encodeParts() (early, late []byte) {
	return append([]byte{s.version, s.pointCount}, slices.Concat(s.listEarlyFields()...)...), slices.Concat(s.listLateFields()...)
}

// listEarlyFields returns the storage of every field after the header, in encoding order.
func (s *share) listEarlyFields() (fields [][]byte) {
	for _, f := range s.functions {
		fields = append(fields, f.commitments[0][:], f.commitments[1][:], f.commitments[2][:])
		for _, words := range f.auditWords {
			for point := range words {
				fields = append(fields, words[point][:])
			}
		}
		fields = append(fields, listCells(f.correctionWords...)...)
		for _, k := range f.keys {
			fields = append(fields, k.listFields()...)
		}
	}
	return fields
}

func (s *share) listLateFields() [][]byte {
	return append([][]byte{s.earlyDigest[:]}, listCells(s.lateWords)...)
}

func (k *key) listFields() [][]byte {
	fields := [][]byte{k.salt[:], k.master[0][:], k.master[1][:]}
	for projection, pairs := range k.pairs {
		for cellIndex := range k.firstSeeds[projection] {
			fields = append(fields, k.firstSeeds[projection][cellIndex][:])
		}
		for cellIndex := range pairs {
			fields = append(fields, pairs[cellIndex][0][:], pairs[cellIndex][1][:])
		}
		fields = append(fields, k.controls[projection])
	}
	return append(fields, k.padding)
}

func listCells(rows ...[]dpf.Cell) (fields [][]byte) {
	for _, row := range rows {
		for index := range row {
			fields = append(fields, row[index][:])
		}
	}
	return fields
}
