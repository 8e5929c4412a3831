package dpf_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
)

var (
	defaultGeometry = dpf.Geometry{ProjectionCount: 2, CellCount: 181, PointCount: 8}
	largeGeometry   = dpf.Geometry{ProjectionCount: 3, CellCount: 384, PointCount: 8}
	plainGeometry   = dpf.Geometry{ProjectionCount: 1, CellCount: 32000, PointCount: 1}
	smallGeometry   = dpf.Geometry{ProjectionCount: 2, CellCount: 5, PointCount: 2}

	testContext = dpf.Context{LedgerID: [32]byte{1, 31: 2}, ConfigurationHash: [32]byte{3, 31: 4}, Round: 1<<40 + 5, Member: 5999}
)

type shareSet = [dpf.GroupCount][]byte

func formatGeometry(g dpf.Geometry) string {
	return fmt.Sprintf("%dx%d-W%d", g.ProjectionCount, g.CellCount, g.PointCount)
}

func newRandom(seed byte) *rand.ChaCha8 {
	return rand.NewChaCha8([32]byte{seed})
}

func createRandomPoints(g dpf.Geometry, pointCount int, random *rand.ChaCha8) [][]dpf.Point {
	points := make([][]dpf.Point, g.ProjectionCount)
	for projection := range points {
		for _, index := range rand.New(random).Perm(g.CellCount)[:pointCount] {
			point := dpf.Point{Index: index}
			_, _ = random.Read(point.Value[:]) // ChaCha8.Read never fails.
			points[projection] = append(points[projection], point)
		}
	}
	return points
}

// allocateShares returns nonzero buffers, to expose bytes that Generate does not overwrite.
func allocateShares(g dpf.Geometry) (shares shareSet) {
	for group := range shares {
		shares[group] = bytes.Repeat([]byte{0xa5}, g.ShareSize())
	}
	return shares
}

func generateShares(tb testing.TB, g dpf.Geometry, points [][]dpf.Point, random io.Reader) shareSet {
	tb.Helper()
	shares := allocateShares(g)
	if err := dpf.Generate(g, testContext, points, random, shares); err != nil {
		tb.Fatal(err)
	}
	return shares
}

func newSubmission(share []byte, allowance int) *dpf.Submission {
	return &dpf.Submission{Context: testContext, Share: share, Allowance: allowance}
}

func drainTable(g dpf.Geometry, accumulators ...*dpf.Accumulator) []byte {
	table := make([]byte, g.TableSize())
	for _, accumulator := range accumulators {
		accumulator.Drain(table)
	}
	return table
}

// auditShares adds all three shares to accumulator and returns the audit's verdict.
func auditShares(accumulator *dpf.Accumulator, shares shareSet, allowance int) (batch []*dpf.Submission, isAccepted bool) {
	for _, share := range shares {
		batch = append(batch, newSubmission(share, allowance))
	}
	accumulator.Add(batch)
	var digests [dpf.GroupCount][32]byte
	var tags [dpf.GroupCount][16]byte
	for group, submission := range batch {
		digests[group], tags[group] = submission.Digest, submission.Tag
	}
	return batch, dpf.CheckAudit(digests, tags)
}

func buildExpectedTable(g dpf.Geometry, points [][]dpf.Point) []byte {
	table := make([]byte, g.TableSize())
	for projection := range points {
		for _, point := range points[projection] {
			copy(table[(projection*g.CellCount+point.Index)*dpf.CellSize:], point.Value[:])
		}
	}
	return table
}

func isZero(data []byte) bool {
	return bytes.Equal(data, make([]byte, len(data)))
}
