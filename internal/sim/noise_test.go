package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestHandoverFromANoisyHostCostsNoMemberARound(t *testing.T) {
	t.Parallel()
	const memberCount = 6
	result := runSchedule(newOptions(0), func(s *simulation) {
		s.buildLoadClusterWith(loadScenario{replicaCount: 3, memberCount: memberCount}, getUndamagedParameters())
		s.runUntil(startupDuration + 2*time.Second)
		replicas, start := s.listByGroup(1, RoleReplica), s.chain.getTip()
		replicas[0].stolenPercent, replicas[1].stolenPercent = 60, 40
		s.runUntil(s.now + 10*time.Second)
		testutil.RequireEqual(t, "the quiet replica is the aggregator", replicas[2].process.server.GetStatus().IsAggregator, true)
		for round := start.Round + 1; round <= start.Round+10; round++ {
			testutil.RequireEqual(t, "participants of a round", len(s.rounds.getRound(round).participants), memberCount)
		}
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
