package dpf_test

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/testutil"
)

var (
	defaultGeometry = dpf.Geometry{ProjectionCount: 3, CellCount: 128, PointCount: 8}
	largeGeometry   = dpf.Geometry{ProjectionCount: 3, CellCount: 512, PointCount: 32}
	plainGeometry   = dpf.Geometry{ProjectionCount: 1, CellCount: 32000, PointCount: 1}
	smallGeometry   = dpf.Geometry{ProjectionCount: 2, CellCount: 5, PointCount: 2}

	testContext = dpf.Context{LedgerID: [32]byte{1, 31: 2}, ConfigurationHash: [32]byte{3, 31: 4}, Round: 1<<40 + 5, Member: 5999}
)

func formatGeometry(g dpf.Geometry) string {
	return fmt.Sprintf("%dx%d-W%d", g.ProjectionCount, g.CellCount, g.PointCount)
}

func newRandom(seed byte) *rand.ChaCha8 {
	return rand.NewChaCha8([32]byte{seed})
}

func newStatement(g dpf.Geometry, group int) dpf.Statement {
	return dpf.Statement{Geometry: g, Context: testContext, Group: group, Allowance: g.PointCount}
}

// allocateParts returns nonzero buffers, to expose bytes that Generate does not overwrite.
func allocateParts(g dpf.Geometry) dpf.Parts {
	parts := dpf.Parts{Late: bytes.Repeat([]byte{0xa5}, g.GetLateSize())}
	for group := range parts.Early {
		parts.Early[group] = bytes.Repeat([]byte{0xa5}, g.GetEarlySize())
	}
	return parts
}

func listSlots(points []dpf.Point) (slots []dpf.Slot) {
	for index := range points {
		slots = append(slots, points[index].Slot)
	}
	return slots
}

func generateParts(tb testing.TB, g dpf.Geometry, points []dpf.Point, random io.Reader) dpftest.Parts {
	tb.Helper()
	parts, err := dpftest.GenerateParts(g, testContext, points, random)
	testutil.RequireSuccess(tb, err)
	return parts
}

func parseShare(tb testing.TB, s dpf.Statement, parts dpftest.Parts) (share *dpf.Share, digest [32]byte) {
	tb.Helper()
	share, err := dpf.ParseShare(s, parts.Early[s.Group])
	testutil.RequireSuccess(tb, err)
	digest, err = share.AttachLate(parts.Late[s.Group])
	testutil.RequireSuccess(tb, err)
	return share, digest
}

func drainTable(g dpf.Geometry, accumulators ...*dpf.Accumulator) []byte {
	table := make([]byte, g.TableSize())
	for _, accumulator := range accumulators {
		accumulator.Drain(table)
	}
	return table
}

// auditParts runs the audit of all three groups. It adds the early parts that pass the
// local checks to accumulator, and returns their shares.
func auditParts(accumulator *dpf.Accumulator, s dpf.Statement, parts dpftest.Parts) (shares []*dpf.Share, isAccepted bool, localErr error) {
	var digests [dpf.GroupCount][32]byte
	var tags [dpf.GroupCount][16]byte
	for group := range dpf.GroupCount {
		s.Group = group
		share, err := dpf.ParseShare(s, parts.Early[group])
		if err == nil {
			shares, tags[group] = append(shares, share), accumulator.AddEarly(share)
			digests[group], err = share.AttachLate(parts.Late[group])
		}
		localErr = errors.Join(localErr, err)
	}
	return shares, dpf.CheckAudit(digests, tags), localErr
}

func requireAccepted(t *testing.T, accumulator *dpf.Accumulator, s dpf.Statement, parts dpftest.Parts) []*dpf.Share {
	t.Helper()
	shares, isAccepted, err := auditParts(accumulator, s, parts)
	if !isAccepted {
		t.Fatalf("the audit rejected a valid submission; local error: %v", err)
	}
	accumulator.AddLate(shares)
	return shares
}

func buildExpectedTable(g dpf.Geometry, points []dpf.Point) []byte {
	table := make([]byte, g.TableSize())
	for _, point := range points {
		for projection := range g.ProjectionCount {
			cell := table[(projection*g.CellCount+int(point.Slot[projection]))*dpf.CellSize:]
			subtle.XORBytes(cell, cell, point.Value[:])
		}
	}
	return table
}

func isZero(data []byte) bool {
	return bytes.Equal(data, make([]byte, len(data)))
}
