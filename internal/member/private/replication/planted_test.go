package replication

import (
	"os/exec"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// Each edit removes one safeguard, which the seeded histories must detect.
func TestHistoriesDetectPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("each bug needs a build")
	}
	const directory = "internal/member/private/replication/"
	for name, edit := range map[string]testutil.Edit{
		"one copy is enough":            testutil.ReplaceSource(directory+"replica.go", "r.isAccepted\n", "r.isProposing\n"),
		"highest slot is dropped":       testutil.ReplaceSource(directory+"election.go", "delta := r.highestSlot.Delta", "var delta []byte"),
		"voters' states are not merged": testutil.ReplaceSource(directory+"election.go", "p.isSource = p.vote != nil", "p.isSource = false"),
		"restarted disk counts at once": testutil.ReplaceSource(directory+"election.go", "r.listVotes(), trustCurrent", "r.listVotes(), trustRestarted"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-failfast", "-overlay", testutil.WriteOverlay(t, edit), "-run", "TestRandomFaults", ".").CombinedOutput()
			if !strings.Contains(string(output), "violation is") {
				t.Errorf("no history reports a violation:\n%s", output)
			}
		})
	}
}
