package dpf_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/testutil"
)

// decodeWriteKeys returns the three keys of the write in early.
func decodeWriteKeys(g dpf.Geometry, early [dpf.GroupCount][]byte) (keys [dpf.GroupCount]dpftest.DecodedKey) {
	for group := range keys {
		keys[group] = dpftest.DecodeKey(newStatement(g, group), early[group])
	}
	return keys
}

// getCellKey returns the seeds and the control bits of a cell, counted from the start of the table.
func getCellKey(g dpf.Geometry, key dpftest.DecodedKey, tableIndex int) (seeds [2][16]byte, control uint32) {
	return key.Pairs[tableIndex/g.CellCount][tableIndex%g.CellCount], key.Controls[tableIndex/g.CellCount][tableIndex%g.CellCount]
}

// In every cell, any two groups must see exactly one common seed, and its positions
// and their control bits must be jointly uniform.
func TestViewOfTwoGroupsIsIndependentOfTargets(t *testing.T) {
	const sampleCount, outcomeCount = 6400, 64
	// With 63 degrees of freedom, the statistic exceeds 140 with probability 1e-7.
	const maxChiSquared = 140
	g, random := dpf.Geometry{ProjectionCount: 3, CellCount: 3, PointCount: 2}, newRandom(8)
	var histograms [dpf.GroupCount][9][outcomeCount]float64
	for range sampleCount {
		keys := decodeWriteKeys(g, generateParts(t, g, []dpf.Point{{Slot: dpf.Slot{2, 1, 0}}, {Slot: dpf.Slot{0, 1, 1}}}, random).Early)
		for group := range keys {
			for cellIndex := range g.ProjectionCount * g.CellCount {
				seeds, control := getCellKey(g, keys[group], cellIndex)
				otherSeeds, otherControl := getCellKey(g, keys[(group+1)%dpf.GroupCount], cellIndex)
				var matches []uint32
				for positions := range uint32(4) {
					if seeds[positions/2] == otherSeeds[positions%2] {
						matches = append(matches, positions)
					}
				}
				if len(matches) != 1 {
					t.Fatalf("cell %d: group %d and the next have %d common seeds, expected 1", cellIndex, group, len(matches))
				}
				histograms[group][cellIndex][matches[0]<<4|control<<2|otherControl]++
			}
		}
	}
	for group := range histograms {
		for cellIndex, histogram := range histograms[group] {
			const expected = sampleCount / outcomeCount
			chiSquared := 0.0
			for _, count := range histogram {
				chiSquared += (count - expected) * (count - expected) / expected
			}
			if chiSquared > maxChiSquared {
				t.Errorf("cell %d, group %d and the next: chi-squared is %.0f, expected at most %d", cellIndex, group, chiSquared, maxChiSquared)
			}
		}
	}
}

// A reused or omitted pad makes a subset of the words XOR to zero, and so reveals the
// XOR of their values, or that their points share a cell.
func TestWordsOfPointsInOneCellAreIndependent(t *testing.T) {
	g := dpf.Geometry{ProjectionCount: 2, CellCount: 24, PointCount: 24}
	points := make([]dpf.Point, g.PointCount)
	for index := range points {
		points[index].Slot = dpf.Slot{0, uint16(index % 3)}
	}
	parts := generateParts(t, g, points, newRandom(12))
	const wordsOffset = 2 + 3*32
	words := slices.Concat(parts.Early[0][wordsOffset:][:g.PointCount*(2*16+dpf.CellSize)], parts.Late[0][32:])
	auditWords, correctionWords := words[:2*g.PointCount*16], words[2*g.PointCount*16:]
	allWords := slices.AppendSeq(slices.Collect(slices.Chunk(auditWords, 16)), slices.Chunk(correctionWords, dpf.CellSize))
	testutil.RequireEqual(t, "rank of the words", computeRank(allWords), 4*g.PointCount)
}

// computeRank returns the rank over GF(2) of the first 16 bytes of words.
func computeRank(words [][]byte) int {
	var basis []*big.Int
	for _, word := range words {
		vector := new(big.Int).SetBytes(word[:16])
		for _, element := range basis {
			if vector.Bit(element.BitLen()-1) == 1 {
				vector.Xor(vector, element)
			}
		}
		if vector.Sign() != 0 {
			basis = append(basis, vector)
		}
	}
	return len(basis)
}

// Two groups must see three independent seeds in every cell: a linear relation could mark a
// target. The fourth seed of each target, and the third master seed, must be outside their span.
func TestSeedsOfTwoGroupsHaveNoLinearRelation(t *testing.T) {
	// A key has the same role in projections 0 and 3.
	g := dpf.Geometry{ProjectionCount: 4, CellCount: 6, PointCount: 2}
	points := []dpf.Point{{Slot: dpf.Slot{0, 1, 2, 3}}, {Slot: dpf.Slot{5, 4, 3, 0}}}
	var seeds [dpf.GroupCount][][]byte
	for group, key := range decodeWriteKeys(g, generateParts(t, g, points, newRandom(13)).Early) {
		for _, pair := range append(slices.Concat(key.Pairs...), key.MasterSeed) {
			seeds[group] = append(seeds[group], pair[0][:], pair[1][:])
		}
	}
	expected := 3*g.ProjectionCount*g.CellCount + 4
	for group := range seeds {
		testutil.RequireEqual(t, "rank of two keys", computeRank(slices.Concat(seeds[group], seeds[(group+1)%dpf.GroupCount])), expected)
	}
	testutil.RequireEqual(t, "rank of three keys", computeRank(slices.Concat(seeds[:]...)), expected+g.ProjectionCount*len(points)+2)
}

// No 16 bytes may repeat between different submissions,
// even for zero values and a random source that repeats.
func TestRandomnessIsNeverReused(t *testing.T) {
	g := smallGeometry
	g.ProjectionCount = 3 // The keys then have no padding.
	keySize := 64 + 49*g.CellCount
	type window struct {
		group int
		data  [16]byte
	}
	windows, salts := map[window]bool{}, map[[32]byte]bool{}
	submissions := []struct {
		context dpf.Context
		slots   []dpf.Slot
	}{
		{dpf.Context{}, []dpf.Slot{{}, {}}},
		{dpf.Context{Round: 1}, []dpf.Slot{{}, {}}},
		{dpf.Context{}, []dpf.Slot{{}, {0, 1}}},
	}
	for index, s := range submissions {
		parts := dpf.NewParts(g)
		testutil.RequireSuccess(t, dpf.Generate(g, s.context, s.slots, newRandom(9), parts))
		for group, early := range parts.Early {
			salts[[32]byte(early[g.GetEarlySize()-keySize:])] = true
			data := slices.Concat(early, parts.Late)
			for offset := range len(data) - 15 {
				key := window{group, [16]byte(data[offset:])}
				if windows[key] {
					t.Fatalf("submission %d, group %d: the 16 bytes at offset %d occurred before", index, group, offset)
				}
				windows[key] = true
			}
		}
	}
	testutil.RequireEqual(t, "distinct salts", len(salts), len(submissions)*dpf.GroupCount)
}

func TestGenerateRejectsInvalidArguments(t *testing.T) {
	type arguments struct {
		geometry dpf.Geometry
		slots    []dpf.Slot
		random   io.Reader
		parts    dpf.Parts
	}
	for _, test := range []struct {
		expected string
		edit     func(*arguments)
	}{
		{"ProjectionCount is 0", func(a *arguments) { a.geometry.ProjectionCount = 0 }},
		{"ProjectionCount is 5", func(a *arguments) { a.geometry.ProjectionCount = 5 }},
		{"CellCount is -1", func(a *arguments) { a.geometry.CellCount = -1 }},
		{"CellCount is 65537", func(a *arguments) { a.geometry.CellCount = 65537 }},
		{"PointCount is 6", func(a *arguments) { a.geometry.PointCount = 6 }},
		{"PointCount is 33", func(a *arguments) { a.geometry.CellCount, a.geometry.PointCount = 40, 33 }},
		{"slots has 0 elements", func(a *arguments) { a.slots = nil }},
		{"slots has 3 elements", func(a *arguments) { a.slots = make([]dpf.Slot, 3) }},
		{"outside the table", func(a *arguments) { a.slots[1][1] = 5 }},
		{"outside the table", func(a *arguments) { a.slots[0][2] = 1 }},
		{"parts.Early[2] has 7 bytes", func(a *arguments) { a.parts.Early[2] = a.parts.Early[2][:7] }},
		{"parts.Late has 0 bytes", func(a *arguments) { a.parts.Late = nil }},
		{"unexpected EOF", func(a *arguments) { a.random = io.LimitReader(a.random, 31) }},
	} {
		parts := allocateParts(smallGeometry)
		a := arguments{smallGeometry, make([]dpf.Slot, 2), newRandom(10), parts}
		test.edit(&a)
		testutil.RequireErrorContains(t, dpf.Generate(a.geometry, testContext, a.slots, a.random, a.parts), test.expected)
		if !reflect.DeepEqual(parts, allocateParts(smallGeometry)) {
			t.Errorf("%s: Generate modified parts", test.expected)
		}
	}
}

const vectorHeader = `# Inputs: ledger ID 01 00..00 02, configuration hash 03 00..00 04, round 2^40+5, member 5999,
# 32 random bytes of 0x2a. The w points are numbered l = 0, 1, ... Each has
# index (N-1-floor(l/2)+p*l) mod N in projection p, and every byte of its value is l+1. Parts and
# tables are given by their SHA-256 hashes.
`

func TestVectors(t *testing.T) {
	actual := []byte(vectorHeader)
	for _, test := range []struct {
		geometry   dpf.Geometry
		pointCount int
	}{{smallGeometry, 2}, {defaultGeometry, 8}, {defaultGeometry, 1}, {largeGeometry, 13}, {largeGeometry, 32}} {
		g := test.geometry
		points := make([]dpf.Point, test.pointCount)
		for point := range points {
			points[point].Value = dpf.Cell(bytes.Repeat([]byte{byte(point + 1)}, dpf.CellSize))
			for projection := range g.ProjectionCount {
				points[point].Slot[projection] = uint16((g.CellCount - 1 - point/2 + projection*point) % g.CellCount)
			}
		}
		parts := generateParts(t, g, points, bytes.NewReader(bytes.Repeat([]byte{0x2a}, 32)))
		for group, early := range parts.Early {
			share, digest := parseShare(t, newStatement(g, group), parts)
			accumulator := dpf.NewAccumulator(g)
			tag := accumulator.AddEarly(share)
			accumulator.AddLate([]*dpf.Share{share})
			actual = fmt.Appendf(actual, "\ngeometry %s, w %d, group %d\nsizes  %d %d\nearly  %x\nlate   %x\ntable  %x\ndigest %x\ntag    %x\n",
				formatGeometry(g), test.pointCount, group, len(early), len(parts.Late[group]),
				sha256.Sum256(early), sha256.Sum256(parts.Late[group]), sha256.Sum256(drainTable(g, accumulator)), digest, tag)
		}
	}
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", actual)
}
