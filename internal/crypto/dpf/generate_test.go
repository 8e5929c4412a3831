package dpf_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/testutil"
)

// getCellKey returns the seeds and the control byte of a cell in a one-projection share.
func getCellKey(g dpf.Geometry, share []byte, cellIndex int) (seeds [][16]byte, control byte) {
	pair := share[len(share)-33*g.CellCount+32*cellIndex:]
	return [][16]byte{[16]byte(pair), [16]byte(pair[16:])}, share[len(share)-g.CellCount+cellIndex]
}

// In every cell, any two groups must see exactly one common seed, and its positions
// and their control bits must be jointly uniform.
func TestViewOfTwoGroupsIsIndependentOfTargets(t *testing.T) {
	const sampleCount, outcomeCount = 6400, 64
	// With 63 degrees of freedom, the statistic exceeds 140 with probability 1e-7.
	const maxChiSquared = 140
	g, random := dpf.Geometry{ProjectionCount: 1, CellCount: 3, PointCount: 2}, newRandom(8)
	var histograms [dpf.GroupCount][3][outcomeCount]float64
	for range sampleCount {
		shares := generateShares(t, g, [][]dpf.Point{{{Index: 2}, {Index: 0, Value: dpf.Cell{1}}}}, random)
		for group := range shares {
			for cellIndex := range g.CellCount {
				seeds, control := getCellKey(g, shares[group], cellIndex)
				otherSeeds, otherControl := getCellKey(g, shares[(group+1)%dpf.GroupCount], cellIndex)
				var matches []byte
				for positions := range byte(4) {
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

// No 16 bytes may repeat between cells, projections or rounds, even for zero values
// and a random source that repeats. The groups' salts must differ too.
func TestRandomnessIsNeverReused(t *testing.T) {
	g, shares := smallGeometry, allocateShares(smallGeometry)
	points := slices.Repeat([][]dpf.Point{{{Index: 0}, {Index: 1}}}, g.ProjectionCount)
	type window struct {
		group int
		data  [16]byte
	}
	windows, salts := map[window]bool{}, map[[32]byte]bool{}
	for round := range uint64(2) {
		if err := dpf.Generate(g, dpf.Context{Round: round}, points, newRandom(9), shares); err != nil {
			t.Fatal(err)
		}
		for group, share := range shares {
			salts[[32]byte(share[len(share)-33*g.ProjectionCount*g.CellCount-32:])] = true
			for offset := range len(share) - 15 {
				key := window{group, [16]byte(share[offset:])}
				if windows[key] {
					t.Fatalf("round %d, share %d: the 16 bytes at offset %d occurred before", round, group, offset)
				}
				windows[key] = true
			}
		}
	}
	if len(salts) != 2*dpf.GroupCount {
		t.Errorf("%d distinct salts, expected %d", len(salts), 2*dpf.GroupCount)
	}
}

func TestGenerateRejectsInvalidArguments(t *testing.T) {
	type arguments struct {
		geometry dpf.Geometry
		points   [][]dpf.Point
		random   io.Reader
		shares   shareSet
	}
	for _, test := range []struct {
		expected string
		edit     func(*arguments)
	}{
		{"ProjectionCount is 0", func(a *arguments) { a.geometry.ProjectionCount = 0 }},
		{"ProjectionCount is 17", func(a *arguments) { a.geometry.ProjectionCount = 17 }},
		{"CellCount is -1", func(a *arguments) { a.geometry.CellCount = -1 }},
		{"CellCount is 65537", func(a *arguments) { a.geometry.CellCount = 65537 }},
		{"PointCount is 6", func(a *arguments) { a.geometry.PointCount = 6 }},
		{"PointCount is 9", func(a *arguments) { a.geometry.CellCount, a.geometry.PointCount = 20, 9 }},
		{"has 1 projections", func(a *arguments) { a.points = a.points[:1] }},
		{"points[0] has 0 points", func(a *arguments) { a.points[0] = nil }},
		{"points[0] has 3 points", func(a *arguments) { a.points[0] = make([]dpf.Point, 3) }},
		{"points[1] has 1 points", func(a *arguments) { a.points[1] = a.points[1][:1] }},
		{"distinct indices", func(a *arguments) { a.points[1][1].Index = a.points[1][0].Index }},
		{"distinct indices", func(a *arguments) { a.points[1][1].Index = a.geometry.CellCount }},
		{"distinct indices", func(a *arguments) { a.points[0][0].Index = -1 }},
		{"distinct indices", func(a *arguments) { a.points[0][0].Index = math.MaxInt }},
		{"shares[2] has 7 bytes", func(a *arguments) { a.shares[2] = a.shares[2][:7] }},
		{"unexpected EOF", func(a *arguments) { a.random = io.LimitReader(a.random, 31) }},
	} {
		g, random := smallGeometry, newRandom(10)
		a := arguments{g, createRandomPoints(g, 2, random), random, allocateShares(g)}
		test.edit(&a)
		if err := dpf.Generate(a.geometry, testContext, a.points, a.random, a.shares); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
		if !bytes.Equal(a.shares[0], allocateShares(g)[0]) {
			t.Errorf("%s: Generate modified shares[0]", test.expected)
		}
	}
}

const vectorHeader = `# Inputs: ledger ID 01 00..00 02, configuration hash 03 00..00 04, round 2^40+5, member 5999,
# 32 random bytes of 0x2a. Point l of projection p has index (N-1-l+p) mod N, and each byte
# of its value is 16p+l+1. Shares and tables are given by their SHA-256 hashes.
`

func TestVectors(t *testing.T) {
	actual := []byte(vectorHeader)
	for _, test := range []struct {
		geometry   dpf.Geometry
		pointCount int
	}{{smallGeometry, 2}, {defaultGeometry, 8}, {defaultGeometry, 1}, {largeGeometry, 5}} {
		g := test.geometry
		points := make([][]dpf.Point, g.ProjectionCount)
		for projection := range points {
			for point := range test.pointCount {
				points[projection] = append(points[projection], dpf.Point{
					Index: (g.CellCount - 1 - point + projection) % g.CellCount,
					Value: dpf.Cell(bytes.Repeat([]byte{byte(16*projection + point + 1)}, dpf.CellSize)),
				})
			}
		}
		for group, share := range generateShares(t, g, points, bytes.NewReader(bytes.Repeat([]byte{0x2a}, 32))) {
			accumulator, submission := dpf.NewAccumulator(g), newSubmission(share, g.PointCount)
			accumulator.Add([]*dpf.Submission{submission})
			actual = fmt.Appendf(actual, "\ngeometry %s, w %d, group %d\nsize   %d\nshare  %x\ntable  %x\ndigest %x\ntag    %x\n",
				formatGeometry(g), test.pointCount, group, len(share),
				sha256.Sum256(share), sha256.Sum256(drainTable(g, accumulator)), submission.Digest, submission.Tag)
		}
	}
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", actual)
}
