package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// A change after the next round's early parts would void that round too.
func TestChangeWithoutATableFollowsTheVoidVerdict(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		const roundStart = 12 * time.Second
		s.runUntil(4 * time.Second)
		stopped := s.listByRole(RoleMember)[1:]
		injectEach(stopped, never, injectKill)
		s.runUntil(roundStart - 100*time.Millisecond)
		s.submitLargerTable(t)
		s.runUntil(roundStart + 600*time.Millisecond)
		testutil.RequireEqual(t, "configuration sequence", s.chain.getTip().Configuration.Sequence, 1)
		s.startMachines(stopped)
		return nil
	})
}
