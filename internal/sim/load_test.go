package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// withLimits returns recoveryLimits with a lower delay, and with limits on the time between blocks and on the headers with a gap.
func withLimits(delay, maxBlockGap time.Duration, gapBlockCount int) RecoveryCost {
	limits := recoveryLimits
	limits.Delay, limits.MaxBlockGap, limits.GapBlockCount = delay, maxBlockGap, gapBlockCount
	return limits
}

// A failover costs the members of the lost server one change of worker, and its return another.
var failoverLimits = RecoveryCost{Delay: 3 * time.Second, MaxBlockGap: 4 * time.Second, WorkerChanges: 1, ExtraRounds: 1}

var loadScenarios = map[string]loadScenario{
	"failover adds no load":               {5, scaledMemberCount, true, aggregatorLoss, 8 * time.Second, failoverLimits},
	"one slow link causes no gap":         {3, scaledMemberCount, false, oneSlowLink, 12 * time.Second, withLimits(3*time.Second, 8*time.Second, 0)},
	"returning members stop no rounds":    {5, scaledMemberCount, true, memberLoss, 20 * time.Second, withLimits(recoveryLimits.Delay, 4*time.Second, 0)},
	"far members return over lossy paths": {5, scaledMemberCount, true, memberLoss, time.Minute, withLimits(recoveryLimits.Delay, 4*time.Second, 0)},
	"stall moves no members":              {3, scaledMemberCount, false, processorStall, 5 * time.Second, RecoveryCost{4 * time.Second, 5 * time.Second, 0, 0.5, 0.5}},
	"slow processors use fewer rounds":    {3, scaledMemberCount, false, slowProcessors, 20 * time.Second, withLimits(recoveryLimits.Delay, 10*time.Second, unlimitedCount)},
	"slow links of a large roster decide": {3, scaledMemberCount, false, slowLinks, 24 * time.Second, withLimits(recoveryLimits.Delay, 16*time.Second, unlimitedCount)},
	"slow links of a small roster decide": {3, 12, false, slowLinks, 30 * time.Second, withLimits(recoveryLimits.Delay, 16*time.Second, unlimitedCount)},
}

// TestLoadScenarios runs in the memoizing binary.
func TestLoadScenarios(t *testing.T) {
	if !*hasLoad {
		t.Skip("-sim.load is not set")
	}
	runSubtest := func(name string, schedule func(*simulation)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, newOptions(*firstSeed), max(*seedCount, 1), func(options Options) Result { return runSchedule(options, schedule) })
		})
	}
	for name, scenario := range loadScenarios {
		runSubtest(name, func(s *simulation) { s.runLoadScenario(scenario) })
	}
	for phase := time.Duration(0); phase < time.Second; phase += 100 * time.Millisecond {
		runSubtest(fmt.Sprintf("silent cut at %v", phase), func(s *simulation) { s.checkSilentCut(phase) })
	}
}

// checkSilentCut cuts off the replicas with one index at phase of a round. A near member may
// then miss one round, and a far member two.
func (s *simulation) checkSilentCut(phase time.Duration) {
	const duration = 6 * time.Second
	s.buildLoadCluster(loadScenario{replicaCount: 3, memberCount: 12, isWorldwide: true})
	for _, m := range s.machines {
		m.lossProbability = 0
	}
	s.runUntil(2*startupDuration + phase) // The far members have reached their lead.
	for _, m := range s.listByIndex((int(s.options.Seed%3) + int(phase.Milliseconds())) % 3) {
		injectIsolation(m, never)
	}
	start := s.chain.getTip()
	s.runUntil(s.now + duration)
	for _, m := range s.listByRole(RoleMember) {
		missedCount, limit := int(duration/time.Second)-1, 1
		lastRound := start.Round + uint64(missedCount)
		for _, tip := range s.chain.tips[start.Height+1:] {
			if tip.Round <= lastRound && slices.ContainsFunc(s.rounds.getRound(tip.Round).participants, func(sent *sentSubmission) bool { return sent.getAuthor() == m.name }) {
				missedCount--
			}
		}
		if slices.Contains(s.listFarMembers(), m) {
			limit++
		}
		if missedCount > limit {
			s.reportViolation(PropertyRecovery, "%s has missed %d rounds, limit is %d", m.name, missedCount, limit)
		}
	}
}
