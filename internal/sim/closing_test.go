package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// getUndamagedParameters returns a table that is too large to be damaged by chance, which
// would lower the write rate and demote the aggregators.
func getUndamagedParameters() ledger.Parameters {
	parameters := ledger.DefaultParameters()
	parameters.ProjectionCount, parameters.CellCount, parameters.WriteCount, parameters.RoundCapacity = 3, 32, 2, 10
	return parameters
}

func runFailover(t *testing.T, injectFault func(*simulation)) {
	t.Parallel()
	result := runSchedule(newOptions(0), func(s *simulation) {
		s.buildCluster(ledgertest.Options{ReplicaCount: 3, MemberCount: 6, Parameters: getUndamagedParameters()})
		s.scheduleRequests()
		injectFault(s)
		s.runUntil(s.now + 2*time.Second)
		s.checkProgress(nil)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// The aggregator fails once member 1, which uses another worker, has encrypted to its key.
func TestAuthorRetriesInTheRoundAfterAVoidOne(t *testing.T) {
	for name, inject := range map[string]func(*machine, time.Duration) bool{"exit": injectKill, "freeze": injectPause, "partition": injectIsolation} {
		t.Run(name, func(t *testing.T) {
			runFailover(t, func(s *simulation) {
				const roundStart = 12 * time.Second
				s.runUntil(roundStart - 900*time.Millisecond)
				author := s.listByRole(RoleMember)[1]
				author.createRequest()
				r := author.client.requests[0]
				s.waitUntil(PropertyProgress, time.Millisecond, func() error {
					if r.attemptRound == 0 {
						return fmt.Errorf("request %s has no attempt", r.name)
					}
					return nil
				})
				voidRound, aggregator := r.attemptRound, s.listByGroup(0, RoleReplica)[0]
				testutil.RequireEqual(t, "replica 0 is the aggregator", aggregator.process.server.GetStatus().IsAggregator, true)
				inject(aggregator, s.now+3*time.Second)
				s.runUntil(s.now + 1900*time.Millisecond)
				testutil.RequireEqual(t, "the round is closed", slices.Contains(s.chain.closedRounds, voidRound), true)
				testutil.RequireEqual(t, "round of the second attempt", r.attemptRound, voidRound+1)
			})
		})
	}
}

// The successor's keys reach the members in time, which they would not after the failure timeout.
func TestExitOfAnAggregatorBetweenRoundsVoidsNone(t *testing.T) {
	runFailover(t, func(s *simulation) {
		s.runUntil(12*time.Second + 500*time.Millisecond)
		tip := s.chain.getTip()
		injectKill(s.listByGroup(0, RoleReplica)[0], s.now+3*time.Second)
		s.runUntil(s.now + 3*time.Second)
		testutil.RequireEqual(t, "round of the next block", s.chain.tips[tip.Height+1].Round, tip.Round+1)
		testutil.RequireEqual(t, "number of closing blocks", len(s.chain.closedRounds), 0)
	})
}
