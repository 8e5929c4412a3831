package dpftest

import (
	"slices"

	"meridian.example/meridian/internal/crypto/dpf"
)

// share is the decoded early and late part of one group. The outer index of its two-dimensional
// fields, and of those of key, is the projection.
type share struct {
	statement           dpf.Statement
	version, pointCount byte
	commitments         [dpf.GroupCount][32]byte
	auditWords          [][]word
	correctionWords     [][]dpf.Cell
	key                 *key
	earlyDigest         [32]byte
	lateWords           []dpf.Cell
}

// key holds the encoded fields of a key. Each projection has only the fields of its role.
type key struct {
	salt   [32]byte
	master [2]word
	// firstSeeds belongs to role 1, and pairs and controls to role 2. controls is ordered by plane.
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
				k.pairs[projection], k.controls[projection] = make([][2]word, g.CellCount), make([]byte, (g.PointCount+7)/8*g.CellCount)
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

func decodeShare(s dpf.Statement, early, late []byte) *share {
	g := s.Geometry
	decoded := &share{
		statement: s, version: early[0], pointCount: early[1], key: newKeys(g)[s.Group], lateWords: make([]dpf.Cell, g.PointCount),
		auditWords: allocateRows[word](g.ProjectionCount, g.PointCount), correctionWords: allocateRows[dpf.Cell](g.ProjectionCount, g.PointCount),
	}
	decoded.correctionWords[0] = nil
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
	fields = [][]byte{s.commitments[0][:], s.commitments[1][:], s.commitments[2][:]}
	for _, words := range s.auditWords {
		for point := range words {
			fields = append(fields, words[point][:])
		}
	}
	return slices.Concat(fields, listCells(s.correctionWords...), s.key.listFields())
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
