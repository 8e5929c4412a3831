package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
)

// restoreAcrossChange backs up all replicas, saves the change of group 0 that editGroup makes, calls
// finishChange, and restores the backups once members have adopted the change.
func (s *simulation) restoreAcrossChange(t *testing.T, editGroup func(*edit) bool, finishChange func()) {
	s.runUntil(3600 * time.Millisecond)
	taken := s.takeSnapshot(s.listByRole(RoleReplica))
	taken.removeVotes()
	s.saveChange(t, editGroup)
	finishChange()
	s.runUntil(18600 * time.Millisecond)
	testutil.RequireEqual(t, "the new configuration has a block", len(s.chain.configurations) == 2 && s.isConfigurationSettled(), true)
	s.restoreSnapshot(taken, s.now+3*time.Second)
}

func TestRestoredBackupsContinueTheChainAcrossAddedWorkers(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.restoreAcrossChange(t, (*edit).addSixWorkers, func() {})
		return nil
	})
}

func (s *simulation) restoreAcrossMove(t *testing.T, movedCount int) {
	moved := s.listByGroup(0, RoleReplica)[:movedCount]
	s.restoreAcrossChange(t, func(e *edit) bool {
		for index, m := range moved {
			m.unusedAddress = "moved." + m.address
			(*e.editServers(RoleReplica))[index].Address = m.unusedAddress
		}
		return true
	}, func() {
		for _, m := range moved {
			m.unusedAddress, m.address = m.address, m.unusedAddress
			m.killProcess(s.now)
		}
	})
}

func TestRestoredBackupsContinueTheChainAcrossMovedReplicas(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.restoreAcrossMove(t, 2)
		return nil
	})
}

// No replica of group 0 can be dialed, so that group cannot confirm that blocks are missing.
func TestRestoredBackupsRaiseAnAlarmIfAWholeGroupHasMoved(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		var current *snapshot
		s.scheduleAt(18500*time.Millisecond, func() { current = s.takeSnapshot(s.listByRole(RoleReplica)) })
		s.restoreAcrossMove(t, 3)
		s.runUntil(s.now + 4*time.Second)
		for _, m := range append(s.listByGroup(1, RoleReplica), s.listByGroup(2, RoleReplica)...) {
			s.waitUntil(PropertyRestoration, time.Second, func() error {
				if !m.hasAlarm(telemetry.AlarmMissingBlocks) {
					return errors.New(m.name + " lacks the alarm missing_blocks")
				}
				return nil
			})
		}
		// This stands for the import that the alarm advises.
		s.restoreSnapshot(current, s.now)
		return nil
	})
}

// saveChange runs until a change of group 0 that build makes is in the chain.
func (s *simulation) saveChange(t *testing.T, build func(*edit) bool) {
	configuration := s.chain.getTip().Configuration
	e := &edit{sim: s, group: configuration.Groups[0].Clone()}
	s.operator.changeCount++
	s.faults.endTime = s.now // New machines start by then.
	build(e)
	testutil.RequireSuccess(t, s.listByRole(RoleReplica)[0].process.server.SubmitChange(s.fixture.SignChange(configuration, &e.Change)))
	s.waitUntil(PropertyProgress, time.Second, func() error {
		if s.chain.getTip().Configuration == configuration {
			return errors.New("the change is not saved")
		}
		return nil
	})
}

// The founding members are restored too, and are enough participants for a fork after each change.
func TestMemberAdmittedAfterTheBackupsIsAWitness(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(3600 * time.Millisecond)
		taken := s.takeSnapshot(s.listByRole(storageRoles...))
		taken.removeVotes()
		s.saveChange(t, (*edit).admitMember)
		s.runUntil(12600 * time.Millisecond)
		s.restoreSnapshot(taken, s.now+3*time.Second)
		return nil
	})
}

func TestMemberAdmittedAfterTheBackupsIsAWitnessAfterARestart(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(3600 * time.Millisecond)
		replicas := s.listByRole(RoleReplica)
		taken := s.takeSnapshot(s.listByRole(storageRoles...))
		taken.removeVotes()
		s.saveChange(t, (*edit).admitMember)
		s.runUntil(12600 * time.Millisecond)
		s.restoreSnapshot(taken, s.now+3*time.Second)
		s.runUntil(s.now + 3*time.Second)
		// Without members, recovery saves a consensus state, and no round has a block.
		restartTime := s.now + 15*time.Second
		for _, m := range s.listByRole(RoleMember) {
			m.killProcess(restartTime)
		}
		s.runUntil(restartTime - time.Millisecond)
		for _, m := range replicas {
			m.killProcess(restartTime)
		}
		return nil
	})
}

// All nodes that had the blocks before the admission are restored, and the admitted member's copy starts after them.
func TestKnownIssueBlocksBeforeAnAdmissionExistNowhere(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, errLateResumption, runCheck(0, 3600*time.Millisecond, func(s *simulation) error {
		taken := s.takeSnapshot(s.listByRole(storageRoles...))
		taken.removeVotes()
		s.runUntil(6600 * time.Millisecond)
		s.saveChange(t, func(e *edit) bool {
			isAdmitted := e.admitMember()
			s.machines[len(s.machines)-1].retainBlocks = 1000
			return isAdmitted
		})
		s.runUntil(15600 * time.Millisecond)
		s.restoreSnapshot(taken, s.now+3*time.Second)
		err := s.checkBlockWithin(6 * resumeTimeout)
		if s.result.Violation != nil {
			return s.result.Violation
		}
		testutil.RequireEqual(t, "has the alarm missing_blocks", s.listByRole(RoleReplica)[0].hasAlarm(telemetry.AlarmMissingBlocks), err != nil)
		return err
	}))
}

func TestRemovingAllWorkersVoidsAtMostOneRound(t *testing.T) {
	errVoidRounds := errors.New("more than one round after the change is void")
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(3600 * time.Millisecond)
		s.saveChange(t, (*edit).addSixWorkers)
		s.runUntil(14600 * time.Millisecond)
		s.saveChange(t, func(e *edit) bool {
			for range 6 {
				e.removeServer(RoleWorker)
			}
			return true
		})
		change := s.chain.getTip()
		s.runUntil(s.now + 8*time.Second)
		var err error
		if tips := slices.DeleteFunc(slices.Clone(s.chain.tips[change.Height:]), s.chain.isClosing); tips[3].Round > change.Round+4 {
			err = errVoidRounds
		}
		testutil.RequireSuccess(t, err)
		return nil
	})
}

func (e *edit) addSixWorkers() bool {
	for range 6 {
		e.sim.operator.changeCount++
		e.addServer(RoleWorker)
	}
	return true
}
