package aggregator_test

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestOneGroupVoidsARoundThatItsStrideLeavesOut(t *testing.T) {
	n := newNetwork(t, 1)
	for id, a := range n.aggregators {
		a.IsRoundUnused = func(uint64) bool { return id.Group == 0 }
	}
	n.submitAttempts(1)
	n.runUntilIdle()
	testutil.RequireEqual(t, "candidate count", len(n.listCandidates()), 0)
}
