package dpf_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
)

// checkAgainstReference compares every kernel's results for one share with the oracle's.
func checkAgainstReference(t *testing.T, g dpf.Geometry, share []byte) {
	t.Helper()
	table, digest, tag := dpftest.Evaluate(g, testContext, share)
	for _, kernel := range dpf.ListKernels() {
		accumulator, submission := kernel.NewAccumulator(g), newSubmission(share, g.PointCount)
		accumulator.Add([]*dpf.Submission{submission})
		if submission.Err != nil || submission.Digest != digest || submission.Tag != tag {
			t.Fatalf("%s: error %v, digest %x, tag %x; expected digest %x, tag %x",
				kernel.GetName(), submission.Err, submission.Digest, submission.Tag, digest, tag)
		}
		if !bytes.Equal(drainTable(g, accumulator), table) {
			t.Fatalf("%s: table differs from the reference", kernel.GetName())
		}
	}
}

// checkRoundTrip generates one submission with every kernel, audits it and reconstructs it.
func checkRoundTrip(t *testing.T, g dpf.Geometry, points [][]dpf.Point, seed byte) {
	t.Helper()
	shares := generateShares(t, g, points, newRandom(seed))
	for _, kernel := range dpf.ListKernels() {
		actual := allocateShares(g)
		if err := kernel.Generate(g, testContext, points, newRandom(seed), actual); err != nil {
			t.Fatal(err)
		}
		if !slices.EqualFunc(actual[:], shares[:], bytes.Equal) {
			t.Fatalf("%s and %s generate different shares", kernel.GetName(), dpf.KernelName())
		}
	}
	checkAgainstReference(t, g, shares[seed%dpf.GroupCount])
	accumulator := dpf.NewAccumulator(g)
	if _, isAccepted := auditShares(accumulator, shares, len(points[0])); !isAccepted {
		t.Fatalf("the audit rejected a valid submission of %d points", len(points[0]))
	}
	if !bytes.Equal(drainTable(g, accumulator), buildExpectedTable(g, points)) {
		t.Fatalf("the shares of %d points do not reconstruct them", len(points[0]))
	}
}

func TestRoundTrip(t *testing.T) {
	geometries := []dpf.Geometry{defaultGeometry, largeGeometry, plainGeometry,
		{ProjectionCount: 1, CellCount: 256, PointCount: 4},
		{ProjectionCount: 2, CellCount: 257, PointCount: 5},
		{ProjectionCount: dpf.MaxProjectionCount, CellCount: 9, PointCount: 8},
	}
	for cellCount := 1; cellCount <= 18; cellCount++ {
		geometries = append(geometries, dpf.Geometry{ProjectionCount: 1 + cellCount%3, CellCount: cellCount, PointCount: min(cellCount, 8)})
	}
	for index, g := range geometries {
		t.Run(formatGeometry(g), func(t *testing.T) {
			t.Parallel()
			random := newRandom(byte(index))
			for pointCount := 1; pointCount <= g.PointCount; pointCount++ {
				checkRoundTrip(t, g, createRandomPoints(g, pointCount, random), byte(random.Uint64()))
			}
		})
	}
}

func TestEveryCellIsWritable(t *testing.T) {
	g := dpf.Geometry{ProjectionCount: 1, CellCount: 259, PointCount: 1}
	random, accumulator := newRandom(1), dpf.NewAccumulator(g)
	points := createRandomPoints(g, g.CellCount, random)
	for _, point := range points[0] {
		if _, isAccepted := auditShares(accumulator, generateShares(t, g, [][]dpf.Point{{point}}, random), 1); !isAccepted {
			t.Fatalf("the audit rejected a write to cell %d", point.Index)
		}
	}
	if !bytes.Equal(drainTable(g, accumulator), buildExpectedTable(g, points)) {
		t.Error("the table is not the sum of the writes")
	}
}

func TestRemoveOnAnotherAccumulator(t *testing.T) {
	g, random := defaultGeometry, newRandom(2)
	var batch []*dpf.Submission
	for _, pointCount := range []int{8, 1, 5, 4} {
		share := generateShares(t, g, createRandomPoints(g, pointCount, random), random)[0]
		batch = append(batch, newSubmission(share, g.PointCount))
	}
	batch = append(batch, newSubmission(batch[0].Share, 7), newSubmission(nil, 8))
	first, second := dpf.NewAccumulator(g), dpf.NewAccumulator(g)
	first.Add(batch)
	before := *batch[1]
	second.Remove(batch[1:])
	if batch[1].Digest != before.Digest || batch[1].Tag != before.Tag {
		t.Error("Remove modified a submission")
	}
	if expected, _, _ := dpftest.Evaluate(g, testContext, batch[0].Share); !bytes.Equal(drainTable(g, first, second), expected) {
		t.Error("the table is not that of the one remaining share")
	}
	if !isZero(drainTable(g, first)) {
		t.Error("Drain did not erase the accumulator")
	}
}

func TestMalformedSubmissionsAreRejected(t *testing.T) {
	for _, test := range []struct {
		geometry  dpf.Geometry
		allowance int
	}{{defaultGeometry, 8}, {defaultGeometry, 1}, {largeGeometry, 5}, {dpf.Geometry{ProjectionCount: 1, CellCount: 3, PointCount: 1}, 1}} {
		cases := dpftest.ListCases(test.geometry, test.allowance)
		if len(cases) == 0 {
			t.Fatalf("no cases for %+v", test)
		}
		for _, malformed := range cases {
			t.Run(formatGeometry(test.geometry)+"/"+malformed.Name, func(t *testing.T) {
				checkRejection(t, test.geometry, test.allowance, malformed)
			})
		}
	}
}

func checkRejection(t *testing.T, g dpf.Geometry, allowance int, malformed dpftest.Case) {
	shares, err := malformed.Build(g, testContext, allowance, newRandom(3))
	if err != nil {
		t.Fatal(err)
	}
	if size := len(shares[0]); (size != g.ShareSize()) != malformed.HasWrongSize {
		t.Errorf("share size is %d, but HasWrongSize is %t", size, malformed.HasWrongSize)
	}
	accumulator := dpf.NewAccumulator(g)
	batch, isAccepted := auditShares(accumulator, shares, allowance)
	if isAccepted {
		t.Error("the audit accepted the submission")
	}
	var localErr error
	for _, submission := range batch {
		localErr = errors.Join(localErr, submission.Err)
	}
	if !errors.Is(localErr, malformed.LocalErr) {
		t.Errorf("local error is %v, expected %v", localErr, malformed.LocalErr)
	}
	accumulator.Remove(batch)
	if !isZero(drainTable(g, accumulator)) {
		t.Error("the table is not zero after Remove")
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

func TestFailedLocalCheckLeavesNoTag(t *testing.T) {
	g, random := smallGeometry, newRandom(4)
	batch, _ := auditShares(dpf.NewAccumulator(g), generateShares(t, g, createRandomPoints(g, 2, random), random), 2)
	batch[0].Allowance = 1
	accumulator := dpf.NewAccumulator(g)
	accumulator.Add(batch[:1])
	if s := batch[0]; s.Err == nil || !isZero(s.Digest[:]) || !isZero(s.Tag[:]) || !isZero(drainTable(g, accumulator)) {
		t.Errorf("error %v, digest %x, tag %x; expected an error, zero results and a zero table", s.Err, s.Digest, s.Tag)
	}
}

func TestEveryByteIsAuthenticated(t *testing.T) {
	g, random := smallGeometry, newRandom(5)
	accumulator := dpf.NewAccumulator(g)
	for pointCount := 1; pointCount <= g.PointCount; pointCount++ {
		shares := generateShares(t, g, createRandomPoints(g, pointCount, random), random)
		for offset := range g.ShareSize() {
			// The bit is flipped in one, two and then all three shares.
			bit := byte(1) << (random.Uint64() % 8)
			for group := range shares {
				shares[group][offset] ^= bit
				if _, isAccepted := auditShares(accumulator, shares, g.PointCount); isAccepted {
					t.Fatalf("accepted with bit %#x of byte %d flipped in shares 0 to %d", bit, offset, group)
				}
			}
			for group := range shares {
				shares[group][offset] ^= bit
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
		for range 1 + random.IntN(dpf.MaxPointCount) {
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
	f.Add(generateShares(f, g, createRandomPoints(g, 2, random), random)[0])
	for _, malformed := range dpftest.ListCases(g, g.PointCount) {
		shares, err := malformed.Build(g, testContext, g.PointCount, random)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(shares[1])
	}
	f.Fuzz(func(t *testing.T, share []byte) {
		accumulator, submission := dpf.NewAccumulator(g), newSubmission(share, g.PointCount)
		accumulator.Add([]*dpf.Submission{submission})
		if submission.Err == nil {
			checkAgainstReference(t, g, share)
		} else if !isZero(drainTable(g, accumulator)) || !isZero(submission.Tag[:]) {
			t.Errorf("table or tag is not zero after %v", submission.Err)
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(byte(1), uint16(180), byte(7), byte(7), byte(0))
	f.Fuzz(func(t *testing.T, projectionCount byte, cellCount uint16, maxPointCount, pointCount, seed byte) {
		g := dpf.Geometry{ProjectionCount: 1 + int(projectionCount%4), CellCount: 1 + int(cellCount%520)}
		g.PointCount = 1 + int(maxPointCount)%min(g.CellCount, dpf.MaxPointCount)
		checkRoundTrip(t, g, createRandomPoints(g, 1+int(pointCount)%g.PointCount, newRandom(seed)), seed)
	})
}
