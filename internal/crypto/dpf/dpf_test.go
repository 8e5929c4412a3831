package dpf_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/testutil"
)

// checkAgainstReference compares every kernel's results for one share with the oracle's.
func checkAgainstReference(t *testing.T, s dpf.Statement, parts dpftest.Parts) {
	t.Helper()
	expected := dpftest.Evaluate(s, parts.Early[s.Group], parts.Late[s.Group])
	share, digest := parseShare(t, s, parts)
	for _, kernel := range dpf.ListKernels() {
		accumulator := kernel.NewAccumulator(s.Geometry)
		if tag := accumulator.AddEarly(share); digest != expected.Digest || tag != expected.Tag {
			t.Fatalf("%s: digest %x, tag %x; expected digest %x, tag %x", kernel.GetName(), digest, tag, expected.Digest, expected.Tag)
		}
		accumulator.AddLate([]*dpf.Share{share})
		if !bytes.Equal(drainTable(s.Geometry, accumulator), expected.Table) {
			t.Fatalf("%s: table differs from the reference", kernel.GetName())
		}
	}
}

// checkRoundTrip generates one submission with every kernel, audits it and reconstructs it.
func checkRoundTrip(t *testing.T, g dpf.Geometry, pointCount int, seed byte) {
	t.Helper()
	points := dpftest.GeneratePoints(g, pointCount, newRandom(seed))
	expected := dpf.NewParts(g)
	testutil.RequireSuccess(t, dpf.Generate(g, testContext, listSlots(points), newRandom(seed), expected))
	for _, kernel := range dpf.ListKernels() {
		actual := allocateParts(g)
		testutil.RequireSuccess(t, kernel.Generate(g, testContext, listSlots(points), newRandom(seed), actual))
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%s and %s generate different shares", kernel.GetName(), dpf.KernelName())
		}
	}
	parts, statement := generateParts(t, g, points, newRandom(seed)), newStatement(g, int(seed%dpf.GroupCount))
	checkAgainstReference(t, statement, parts)
	accumulator := dpf.NewAccumulator(g)
	requireAccepted(t, accumulator, statement, parts)
	if !bytes.Equal(drainTable(g, accumulator), buildExpectedTable(g, points)) {
		t.Fatalf("the shares of %d points do not reconstruct them", pointCount)
	}
}

// In the small geometries, most points share a cell with others.
func TestRoundTrip(t *testing.T) {
	geometries := []dpf.Geometry{defaultGeometry, largeGeometry, plainGeometry,
		{ProjectionCount: 1, CellCount: 256, PointCount: 4},
		{ProjectionCount: 2, CellCount: 257, PointCount: 5},
		{ProjectionCount: dpf.MaxProjectionCount, CellCount: 9, PointCount: 8},
		{ProjectionCount: 3, CellCount: 33, PointCount: 32},
		{ProjectionCount: 2, CellCount: 21, PointCount: 17},
	}
	for cellCount := 1; cellCount <= 18; cellCount++ {
		geometries = append(geometries, dpf.Geometry{ProjectionCount: 1 + cellCount%3, CellCount: cellCount, PointCount: min(cellCount, 8)})
	}
	for index, g := range geometries {
		t.Run(formatGeometry(g), func(t *testing.T) {
			t.Parallel()
			for pointCount := 1; pointCount <= g.PointCount; pointCount++ {
				if g.CellCount > 100 && pointCount > 9 && pointCount%8 > 1 {
					continue // Small geometries cover the counts within a plane.
				}
				checkRoundTrip(t, g, pointCount, byte(index*dpf.MaxPointCount+pointCount))
			}
		})
	}
}

func TestEveryCellIsWritable(t *testing.T) {
	g := dpf.Geometry{ProjectionCount: 1, CellCount: 259, PointCount: 1}
	random, accumulator := newRandom(1), dpf.NewAccumulator(g)
	points := dpftest.GeneratePoints(g, g.CellCount, random)
	for index := range points {
		points[index].Slot = dpf.Slot{uint16(index)}
		requireAccepted(t, accumulator, newStatement(g, 0), generateParts(t, g, points[index:][:1], random))
	}
	if !bytes.Equal(drainTable(g, accumulator), buildExpectedTable(g, points)) {
		t.Error("the table is not the sum of the writes")
	}
}

func TestOperationsOnDifferentAccumulators(t *testing.T) {
	// The late parts need several passes, and the cells several tiles.
	const acceptedCount = 25
	g, random := dpf.Geometry{ProjectionCount: 3, CellCount: 21, PointCount: 20}, newRandom(2)
	var shares []*dpf.Share
	var acceptedPoints []dpf.Point
	for index := range acceptedCount + 2 {
		points := dpftest.GeneratePoints(g, 1+index%g.PointCount, random)
		shares = append(shares, requireAccepted(t, dpf.NewAccumulator(g), newStatement(g, 0), generateParts(t, g, points, random))...)
		if index < acceptedCount {
			acceptedPoints = append(acceptedPoints, points...)
		}
	}
	for _, kernel := range dpf.ListKernels() {
		first, second := kernel.NewAccumulator(g), kernel.NewAccumulator(g)
		for _, share := range shares {
			first.AddEarly(share)
		}
		second.AddLate(shares[:acceptedCount*dpf.GroupCount])
		for _, share := range shares[acceptedCount*dpf.GroupCount:] {
			second.RemoveEarly(share)
		}
		if !bytes.Equal(drainTable(g, first, second), buildExpectedTable(g, acceptedPoints)) {
			t.Errorf("%s: the table is not that of the accepted submissions", kernel.GetName())
		}
		if !isZero(drainTable(g, first)) {
			t.Errorf("%s: Drain did not erase the accumulator", kernel.GetName())
		}
	}
}

func TestMalformedSubmissionsAreRejected(t *testing.T) {
	for _, s := range []dpf.Statement{
		{Geometry: defaultGeometry, Allowance: 8},
		{Geometry: dpf.Geometry{ProjectionCount: 2, CellCount: 256, PointCount: 8}, Allowance: 1},
		{Geometry: largeGeometry, Allowance: 5},
		{Geometry: dpf.Geometry{ProjectionCount: 3, CellCount: 64, PointCount: 32}, Allowance: 32},
		{Geometry: dpf.Geometry{ProjectionCount: 1, CellCount: 3, PointCount: 1}, Allowance: 1},
	} {
		cases := dpftest.ListCases(s)
		if len(cases) == 0 {
			t.Fatalf("no cases for %+v", s)
		}
		for _, malformed := range cases {
			t.Run(formatGeometry(s.Geometry)+"/"+malformed.Name, func(t *testing.T) { checkRejection(t, s, malformed) })
		}
	}
}

func checkRejection(t *testing.T, s dpf.Statement, malformed dpftest.Case) {
	g := s.Geometry
	parts, err := malformed.Build(s, newRandom(3))
	testutil.RequireSuccess(t, err)
	hasWrongSize := len(parts.Early[0]) != g.GetEarlySize() || len(parts.Late[0]) != g.GetLateSize()
	testutil.RequireEqual(t, "HasWrongSize", malformed.HasWrongSize, hasWrongSize)
	accumulator := dpf.NewAccumulator(g)
	shares, isAccepted, localErr := auditParts(accumulator, s, parts)
	if isAccepted {
		t.Error("the audit accepted the submission")
	}
	if !errors.Is(localErr, malformed.LocalErr) {
		t.Errorf("local error is %v, expected %v", localErr, malformed.LocalErr)
	}
	for _, share := range shares {
		accumulator.RemoveEarly(share)
	}
	if !isZero(drainTable(g, accumulator)) {
		t.Error("the table is not zero after RemoveEarly")
	}
}

func TestCheckAudit(t *testing.T) {
	digests, tags := [dpf.GroupCount][32]byte{{1}, {1}, {1}}, [dpf.GroupCount][16]byte{{1, 15: 4}, {2, 15: 4}, {3}}
	if !dpf.CheckAudit(digests, tags) {
		t.Error("equal digests and cancelling tags were rejected")
	}
	for group := range dpf.GroupCount {
		changedDigests, changedTags := digests, tags
		changedDigests[group][31] ^= 1
		changedTags[group][7*group] ^= 1
		if dpf.CheckAudit(changedDigests, tags) || dpf.CheckAudit(digests, changedTags) {
			t.Errorf("a changed digest or tag of group %d was accepted", group)
		}
	}
	if dpf.CheckAudit([dpf.GroupCount][32]byte{}, [dpf.GroupCount][16]byte{}) {
		t.Error("the results of three failed local checks were accepted")
	}
}

func TestEveryByteIsAuthenticated(t *testing.T) {
	g, random := smallGeometry, newRandom(5)
	accumulator := dpf.NewAccumulator(g)
	for pointCount := 1; pointCount <= 2; pointCount++ {
		parts := generateParts(t, g, dpftest.GeneratePoints(g, pointCount, random), random)
		// Equal changes to all three late parts are a valid write of another value.
		for _, encodings := range [][][]byte{parts.Early[:], parts.Late[:2]} {
			for offset := range encodings[0] {
				// The bit is flipped in one, two and then all of encodings.
				bit := byte(1) << (random.Uint64() % 8)
				for group, part := range encodings {
					part[offset] ^= bit
					if _, isAccepted, _ := auditParts(accumulator, newStatement(g, 0), parts); isAccepted {
						t.Fatalf("accepted with bit %#x of byte %d of %d flipped for groups 0 to %d", bit, offset, len(part), group)
					}
				}
				for _, part := range encodings {
					part[offset] ^= bit
				}
			}
		}
	}
}

func TestRankMatchesSubsetEnumeration(t *testing.T) {
	random := rand.New(newRandom(6))
	for range 2000 {
		// Words over ten random bit positions are often dependent.
		positions := random.Perm(128)[:10]
		var words []byte
		span, expected := []int{0}, true
		for range 1 + random.IntN(8) {
			value, word := random.IntN(1<<len(positions)), [16]byte{}
			for bit, position := range positions {
				word[position/8] |= byte(value>>bit&1) << (position % 8)
			}
			words = append(words, word[:]...)
			expected = expected && !slices.Contains(span, value)
			for _, sum := range span {
				span = append(span, sum^value)
			}
		}
		if actual := dpf.HasFullRank(words); actual != expected {
			t.Fatalf("HasFullRank(%x) = %t, expected %t", words, actual, expected)
		}
	}
}

func FuzzAdd(f *testing.F) {
	g, random := smallGeometry, newRandom(7)
	s := newStatement(g, 0)
	valid := generateParts(f, g, dpftest.GeneratePoints(g, 2, random), random)
	f.Add(valid.Early[0], valid.Late[0])
	for _, malformed := range dpftest.ListCases(s) {
		parts, err := malformed.Build(s, random)
		testutil.RequireSuccess(f, err)
		f.Add(parts.Early[0], parts.Late[0])
	}
	f.Fuzz(func(t *testing.T, early, late []byte) {
		share, err := dpf.ParseShare(s, early)
		if err != nil {
			return
		}
		if digest, err := share.AttachLate(late); err == nil {
			checkAgainstReference(t, s, dpftest.Parts{Early: [dpf.GroupCount][]byte{early}, Late: [dpf.GroupCount][]byte{late}})
		} else if !isZero(digest[:]) {
			t.Errorf("digest is not zero after %v", err)
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(byte(1), uint16(180), byte(7), byte(7), byte(0))
	f.Fuzz(func(t *testing.T, projectionCount byte, cellCount uint16, maxPointCount, pointCount, seed byte) {
		g := dpf.Geometry{ProjectionCount: 1 + int(projectionCount%4), CellCount: 1 + int(cellCount%520)}
		g.PointCount = 1 + int(maxPointCount)%min(g.CellCount, dpf.MaxPointCount)
		checkRoundTrip(t, g, 1+int(pointCount)%g.PointCount, seed)
	})
}
