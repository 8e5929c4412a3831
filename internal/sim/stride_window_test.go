package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// delayOrdering separates the first group from the others until endTime. Each can still confirm its height.
func (s *simulation) delayOrdering(endTime time.Duration) {
	group, replicas := newMachineSet(s.listByGroup(0, RoleReplica)...), newMachineSet(s.listByRole(RoleReplica)...)
	s.network.faults = append(s.network.faults, pathFault{sources: group, destinations: replicas &^ group, endTime: endTime})
}

// runUntilStride voids rounds until a stride is in force.
func (s *simulation) runUntilStride() {
	for _, startTime := range []time.Duration{6 * time.Second, 15 * time.Second} {
		s.runUntil(startTime)
		s.delayOrdering(startTime + 6*time.Second)
	}
	s.waitUntil(PropertyProgress, 10*time.Millisecond, func() error {
		if height := s.chain.getTip().Height - 3; s.chain.windowEnds[height] < s.chain.tips[height].Round+6 {
			return errors.New("no stride is in force")
		}
		return nil
	})
}

// The properties forbid an attempt before the end of the long window of the block at the restart.
func TestRestartedMemberWaitsForTheLongWindow(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntilStride()
		m := s.listByRole(RoleMember)[0]
		m.killProcess(s.now)
		for range 12 {
			s.runUntil(s.now + time.Second)
			m.createRequest()
		}
		return nil
	})
}

func TestMemberAttemptsWhileBlocksOfAStrideAreLate(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntilStride()
		s.runUntil(s.now + 2500*time.Millisecond) // the members pass the barrier that can follow the void rounds
		members, blockRound := s.listByRole(RoleMember), s.chain.getTip().Round
		s.delayOrdering(s.now + 7*time.Second)
		s.runUntil(s.now + 2*time.Second)
		for _, m := range members {
			m.createRequest()
		}
		s.runUntil(s.now + 5*time.Second)
		hasLateAttempt := slices.ContainsFunc(members, func(m *machine) bool { return m.process.attemptRound > blockRound+3 })
		testutil.RequireEqual(t, "an attempt follows the short window", hasLateAttempt, true)
		return nil
	})
}
