package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestKnownIssueMovingMinorityPartitionStopsBlocks(t *testing.T) {
	const maxBlockInterval = 8 * time.Second
	runSizedScenario(t, ledgertest.Options{MemberCount: 6}, 0, func(s *simulation) []*machine {
		s.runUntil(5 * time.Second)
		height, blockTime := s.chain.getTip().Height, s.now
		var result error
		for step, seconds := range []time.Duration{6, 6, 6, 6, 30} {
			var isolated []*machine
			for group := range ledger.GroupCount {
				isolated = append(isolated, s.listByIndex((group + step) % 3)[group])
			}
			s.cutPaths(isolated, s.listByRole(serverRoles...), s.now+seconds*time.Second)
			for range seconds + 1 {
				s.runUntil(s.now + time.Second)
				if tip := s.chain.getTip(); tip.Height > height {
					height, blockTime = tip.Height, s.now
				}
				if s.now-blockTime > maxBlockInterval {
					result = fmt.Errorf("%w: no block for over %v in step %d", errLateResumption, maxBlockInterval, step)
				}
			}
		}
		testutil.ExpectFailure(t, errLateResumption, result)
		return nil
	})
}
