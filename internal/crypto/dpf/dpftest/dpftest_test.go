package dpftest

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
)

var testGeometry = dpf.Geometry{ProjectionCount: 2, CellCount: 260, PointCount: 10}

var testStatement = dpf.Statement{Geometry: testGeometry, Allowance: 9}

func buildCase(t *testing.T, c Case) Parts {
	t.Helper()
	parts, err := c.Build(testStatement, rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	return parts
}

// If updateProof were wrong, every case would be rejected for that reason alone.
func TestUpdateProofPreservesValidSubmission(t *testing.T) {
	keepDraft := func(*draft) {}
	if !reflect.DeepEqual(buildCase(t, Case{corrupt: keepDraft}), buildCase(t, Case{corrupt: withUpdatedProof(keepDraft)})) {
		t.Error("updateProof changed a valid submission")
	}
}

// evaluateParts returns the reference's verdict, without local checks, and the number of changed cells.
func evaluateParts(parts Parts) (isAccepted bool, changedCount int) {
	tableSum, statement := make([]byte, testGeometry.TableSize()), testStatement
	var digests [dpf.GroupCount][32]byte
	var tags [dpf.GroupCount][16]byte
	for group := range dpf.GroupCount {
		statement.Group = group
		result := Evaluate(statement, parts.Early[group], parts.Late[group])
		digests[group], tags[group] = result.Digest, result.Tag
		xorInto(tableSum, result.Table)
	}
	for cell := range slices.Chunk(tableSum, dpf.CellSize) {
		if dpf.Cell(cell) != (dpf.Cell{}) {
			changedCount++
		}
	}
	return dpf.CheckAudit(digests, tags), changedCount
}

// If these keys were invalid, the cases that copy a cell would be rejected for that reason alone.
func TestKeysWithZeroDerivedFieldsAreValid(t *testing.T) {
	isAccepted, changedCount := evaluateParts(buildCase(t, Case{corrupt: withUpdatedProof((*draft).zeroDerivedFields)}))
	if expected := testGeometry.ProjectionCount * testStatement.Allowance; !isAccepted || changedCount != expected {
		t.Errorf("CheckAudit = %t with %d changed cells, expected true with %d", isAccepted, changedCount, expected)
	}
}

func TestRankCasesDefeatEveryOtherCheck(t *testing.T) {
	for _, name := range []string{"zero-audit-word", "dependent-audit-words"} {
		c, _ := FindCase(name)
		if isAccepted, changedCount := evaluateParts(buildCase(t, c)); !isAccepted || changedCount < testGeometry.CellCount {
			t.Errorf("%s: CheckAudit = %t with %d changed cells, expected true with a whole projection", name, isAccepted, changedCount)
		}
	}
}

func TestListCases(t *testing.T) {
	names := map[string]bool{}
	for _, c := range ListCases(testStatement) {
		names[c.Name] = true
	}
	if expected := len(listAllCases()); len(names) != expected {
		t.Errorf("%d distinct names, expected %d", len(names), expected)
	}
	c, _ := FindCase("point-count-above-allowance")
	if _, err := c.Build(dpf.Statement{Geometry: testGeometry, Allowance: testGeometry.PointCount}, rand.NewChaCha8([32]byte{})); err == nil {
		t.Error("Build succeeded for an allowance that cannot be exceeded")
	}
}
