package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// rollBackBlocks takes a snapshot of machines, calls prepare, and restores the snapshot once
// entries have been saved. Both instants are between two rounds.
func (s *simulation) rollBackBlocks(t *testing.T, machines []*machine, prepare func(*snapshot)) {
	s.runUntil(3600 * time.Millisecond)
	taken := s.takeSnapshot(machines)
	prepare(taken)
	for _, m := range s.listByRole(RoleMember) {
		m.createRequest()
	}
	s.runUntil(9600 * time.Millisecond)
	testutil.RequireEqual(t, "has saved entries", s.result.Coverage["chain/entry"] > 0, true)
	s.restoreSnapshot(taken, s.now)
}

func TestRolledBackQuorumContinuesTheChain(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.rollBackBlocks(t, slices.Concat(s.listByIndex(1), s.listByIndex(2)), func(*snapshot) { s.stopReplicas(2) })
		s.startMachines(s.listByIndex(2))
		stopped := s.stopReplicas(0)
		s.waitForBlock()
		s.startMachines(stopped)
		return nil
	})
}

func (s *simulation) waitForBlock() {
	height := s.chain.getTip().Height
	s.waitUntil(PropertyRestoration, time.Second, func() error {
		if s.chain.getTip().Height == height {
			return fmt.Errorf("the chain ends at height %d", height)
		}
		return nil
	})
}

// The members that are rolled back too are enough participants for a fork.
func TestSingleWitnessProtectsItsBlocks(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		outdated := s.listByRole(RoleMember)[1:]
		s.rollBackBlocks(t, slices.Concat(s.listByRole(RoleReplica), outdated), func(*snapshot) {})
		injectEach(outdated, s.now+2*time.Second, injectKill)
		// The witness is connected, but uploads nothing for a while.
		s.listByRole(RoleMember)[0].process.blockOnDisk(s.now + 8*time.Second)
		return nil
	})
}

func TestRestoredBackupsContinueTheChainAcrossAChange(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.rollBackBlocks(t, s.listByRole(RoleReplica), func(taken *snapshot) {
			taken.removeVotes()
			s.submitLargerTable(t)
		})
		testutil.RequireEqual(t, "configuration count", len(s.chain.configurations), 2)
		return nil
	})
}

func (s *simulation) submitLargerTable(t *testing.T) {
	configuration := s.chain.getTip().Configuration
	parameters := configuration.Parameters
	parameters.CellCount *= 2
	change := s.fixture.SignChange(configuration, &ledger.Change{Parameters: &parameters})
	testutil.RequireSuccess(t, s.listByRole(RoleReplica)[0].process.server.SubmitChange(change))
}

// The only running member reconnects 2.5 s after the rolled-back replicas start.
func TestChangeWithoutATableWaitsForWitnesses(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		members := s.listByRole(RoleMember)
		s.rollBackBlocks(t, s.listByRole(RoleReplica), func(*snapshot) {})
		injectPause(members[0], s.now+2500*time.Millisecond)
		for _, m := range members[1:] {
			m.killProcess(never)
		}
		s.runUntil(s.now + 500*time.Millisecond)
		s.submitLargerTable(t)
		s.waitForBlock()
		s.startMachines(members[1:])
		return nil
	})
}

func TestForkStopsAllNodesAcrossRestarts(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(3600 * time.Millisecond)
		fork := s.forgeFork(s.chain.getTip())
		s.listByRole(RoleMember)[0].deliverFrame(witness.NewFrame(witness.KindFork, fork))
		height, name := s.chain.getTip().Height, fmt.Sprintf("fork-%d.json", fork.First.Header.Height)
		for range 2 {
			s.runUntil(s.now + 4*time.Second)
			injectEach(s.machines, s.now, injectPowerLoss)
		}
		for _, m := range s.machines {
			if err := m.disk.Remove(name); err != nil || s.chain.getTip().Height != height {
				s.reportViolation(PropertyDetection, "the chain has grown from height %d to %d, or %s has no evidence: %v", height, s.chain.getTip().Height, m.name, err)
			}
		}
		return nil
	})
}

// Rolled-back servers confirm their old height before they hear a witness.
func TestFalseConfirmationLowersNoBarrier(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(time.Second)
		taken, m := s.takeSnapshot(s.listByRole(RoleReplica)), s.listByRole(RoleMember)[0]
		s.runUntil(5600 * time.Millisecond)
		m.killProcess(s.now)
		m.createRequest()
		s.runUntil(6950 * time.Millisecond)
		s.restoreSnapshot(taken, s.now)
		return nil
	})
}

func TestRolledBackReplicasAreNotReadyBeforeTheyHearWitnesses(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.rollBackBlocks(t, s.listByRole(RoleReplica), func(*snapshot) {})
		injectEach(s.listByRole(RoleMember), s.now+2*time.Second, injectPause)
		for endTime := s.now + 6*time.Second; s.now < endTime && s.result.Violation == nil; {
			s.runUntil(s.now + 50*time.Millisecond)
			for _, m := range s.listByRole(RoleReplica) {
				status := m.process.server.GetStatus()
				testutil.RequireEqual(t, "is ready and far behind", status.IsReady && status.Tip.Height+3 < s.chain.getTip().Height, false)
			}
		}
		return nil
	})
}

func (m *machine) hasAlarm(kind telemetry.AlarmKind) bool {
	return slices.ContainsFunc(m.process.server.Recorder().ListAlarms(), func(a telemetry.Alarm) bool { return a.Kind == kind })
}

// The only member with the later blocks is down at first, so only the checkpoint shows the rollback.
func TestReplicasWaitBelowTheirTrustedCheckpoint(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		replicas, members := s.listByRole(RoleReplica), s.listByRole(RoleMember)
		s.rollBackBlocks(t, slices.Concat(replicas, members[1:]), func(*snapshot) {})
		genesis := must.Get(s.fixture.Genesis.WithTrustedCheckpoint(must.Get(members[0].process.blocks.GetCheckpoint())))
		for _, m := range replicas {
			m.trustedGenesis = genesis
		}
		members[0].killProcess(never)
		s.runUntil(s.now + 12*time.Second)
		testutil.RequireEqual(t, "violation", s.result.Violation, nil)
		for _, m := range replicas {
			testutil.RequireErrorContains(t, m.process.server.GetStatus().CheckReadiness(), fmt.Sprint("of ", genesis.GetTrustedHeight()))
			testutil.RequireEqual(t, "has the alarm missing_blocks", m.hasAlarm(telemetry.AlarmMissingBlocks), true)
		}
		s.startMachines(members[:1])
		return nil
	})
}
