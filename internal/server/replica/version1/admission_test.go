package version1

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Release edd0bbd computed the results in the file from random inputs.
func TestAdmissionMatchesTheRelease(t *testing.T) {
	for line := range strings.Lines(testutil.ReadFile(t, "testdata/admission.txt")) {
		var expected ledger.Admission
		var p ledger.Parameters
		var c Candidate
		var headerCount int
		fields := strings.NewReader(line)
		must.Get(fmt.Fscan(fields, &expected.Allowance, &expected.Probability, &p.ProjectionCount, &p.CellCount, &p.WriteCount, &p.RoundCapacity,
			&c.Round, &c.Load.EmptyCellCount, &c.Load.UndecodedCellCount, &c.Load.DecodedCount, &headerCount))
		previous := make([]ledger.Header, headerCount)
		for index := range previous {
			h := &previous[index]
			must.Get(fmt.Fscan(fields, &h.Round, &h.ParticipantCount, &h.Admission.Allowance, &h.Admission.Probability))
		}
		testutil.RequireEqual(t, "admission of "+line, c.ComputeAdmission(p, previous), expected)
	}
}
