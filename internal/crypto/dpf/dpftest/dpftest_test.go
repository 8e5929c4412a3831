package dpftest

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
)

var testGeometry = dpf.Geometry{ProjectionCount: 2, CellCount: 260, PointCount: 3}

const testAllowance = 2

func buildCase(t *testing.T, c Case) [dpf.GroupCount][]byte {
	t.Helper()
	shares, err := c.Build(testGeometry, dpf.Context{}, testAllowance, rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	return shares
}

// If updateProof were wrong, every case would be rejected for that reason alone.
func TestUpdateProofPreservesValidSubmission(t *testing.T) {
	keepDraft := func(*draft) {}
	if !reflect.DeepEqual(buildCase(t, Case{corrupt: keepDraft}), buildCase(t, Case{corrupt: withUpdatedProof(keepDraft)})) {
		t.Error("updateProof changed a valid submission")
	}
}

func TestRankCasesDefeatEveryOtherCheck(t *testing.T) {
	for _, name := range []string{"zero-audit-word", "dependent-audit-words"} {
		c, _ := FindCase(name)
		tableSum := make([]byte, testGeometry.TableSize())
		var digests [dpf.GroupCount][32]byte
		var tags [dpf.GroupCount][16]byte
		for group, encoded := range buildCase(t, c) {
			var table []byte
			table, digests[group], tags[group] = Evaluate(testGeometry, dpf.Context{}, encoded)
			xorInto(tableSum, table)
		}
		changedCount := 0
		for cell := range slices.Chunk(tableSum, dpf.CellSize) {
			if dpf.Cell(cell) != (dpf.Cell{}) {
				changedCount++
			}
		}
		if isAccepted := dpf.CheckAudit(digests, tags); !isAccepted || changedCount < testGeometry.CellCount {
			t.Errorf("%s: CheckAudit = %t with %d changed cells, expected true with a whole projection", name, isAccepted, changedCount)
		}
	}
}

func TestListCases(t *testing.T) {
	names := map[string]bool{}
	for _, c := range ListCases(testGeometry, testAllowance) {
		names[c.Name] = true
	}
	if expected := len(localCases) + len(auditCases); len(names) != expected {
		t.Errorf("%d distinct names, expected %d", len(names), expected)
	}
	c, _ := FindCase("point-count-above-allowance")
	if _, err := c.Build(testGeometry, dpf.Context{}, testGeometry.PointCount, rand.NewChaCha8([32]byte{})); err == nil {
		t.Error("Build succeeded for an allowance that cannot be exceeded")
	}
}
