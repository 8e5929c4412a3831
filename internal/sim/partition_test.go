package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/testutil"
)

// saveRequestOfEachMember requires progress for every member while the current faults last.
func (s *simulation) saveRequestOfEachMember() {
	members, height := s.listByRole(RoleMember), s.chain.getTip().Height
	for _, m := range members {
		m.createRequest()
	}
	for _, m := range members {
		s.waitUntil(PropertyProgress, time.Second, func() error { return m.findUnfinishedWork(height) })
	}
}

func TestMembersLeaveIsolatedServers(t *testing.T) {
	listTwoReplicas := func(s *simulation) []*machine { return []*machine{s.listByIndex(2)[0], s.listByIndex(1)[1]} }
	listServers := func(s *simulation) []*machine { return s.listByRole(serverRoles...) }
	for name, test := range map[string]struct {
		workerCount                   int
		listIsolated, listUnreachable func(*simulation) []*machine
	}{
		"replicas of two groups":     {0, listTwoReplicas, listServers},
		"replicas without one group": {0, listTwoReplicas, func(s *simulation) []*machine { return s.listByGroup(2, RoleReplica) }},
		"all servers of a member":    {0, func(s *simulation) []*machine { return s.listByIndex(2) }, listServers},
		"workers of one group":       {3, func(s *simulation) []*machine { return s.listByGroup(0, RoleWorker) }, listServers},
	} {
		t.Run(name, func(t *testing.T) {
			runSizedScenario(t, ledgertest.Options{MemberCount: 3 + test.workerCount, WorkerCount: test.workerCount}, 0, func(s *simulation) []*machine {
				s.runUntil(5 * time.Second)
				s.cutPaths(test.listIsolated(s), test.listUnreachable(s), never)
				s.runUntil(7 * time.Second)
				s.saveRequestOfEachMember()
				s.network.faults = nil
				return nil
			})
		})
	}
}

func TestGroupsElectAggregatorsThatReachEachOther(t *testing.T) {
	for name, pairs := range map[string][][2]int{"two groups": {{0, 1}}, "all groups": {{0, 1}, {0, 2}, {1, 2}}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) []*machine {
				s.runUntil(5 * time.Second)
				for index := range 3 {
					for _, pair := range pairs {
						s.cutPaths([]*machine{s.listByIndex(index)[pair[0]]}, []*machine{s.listByIndex(index)[pair[1]]}, never)
					}
				}
				s.runUntil(7 * time.Second)
				s.saveRequestOfEachMember()
				s.network.faults = nil
				return nil
			})
		})
	}
}

func TestMemberOfStandAloneWorkersRecognizesAPause(t *testing.T) {
	runSizedScenario(t, ledgertest.Options{MemberCount: 4, WorkerCount: 1}, 0, func(s *simulation) []*machine {
		const endTime = 30 * time.Second
		s.runUntil(5600 * time.Millisecond)
		node := s.listByRole(RoleMember)[3].process.member
		for _, group := range []uint8{1, 2} {
			injectEach(s.listByGroup(group, RoleReplica)[:2], endTime, injectKill)
			s.runUntil(s.now + 7*time.Second)
			barrier := node.NewReadBarrier()
			s.runUntil(s.now + 4*time.Second)
			health := node.GetHealth()
			testutil.RequireEqual(t, "worker in group 0", health.Groups[0].Worker, s.listByGroup(0, RoleWorker)[0].name)
			testutil.RequireEqual(t, "IsPaused", health.Groups[group].IsPaused, true)
			testutil.RequireEqual(t, "has the alarm paused", slices.ContainsFunc(health.Alarms, func(a public.Alarm) bool { return a.Kind == public.AlarmPaused }), true)
			testutil.RequireSuccess(t, node.CheckCaughtUp(barrier))
		}
		s.runUntil(endTime)
		return nil
	})
}

func TestNoWorkerIsReadyWhileAnyGroupLacksItsQuorum(t *testing.T) {
	runSizedScenario(t, ledgertest.Options{MemberCount: 4, WorkerCount: 1}, 0, func(s *simulation) []*machine {
		const endTime = 12 * time.Second
		s.runUntil(5 * time.Second)
		injectEach(s.listByGroup(1, RoleReplica)[:2], endTime, injectKill)
		s.runUntil(9 * time.Second)
		for _, m := range s.listByRole(RoleWorker) {
			testutil.RequireEqual(t, m.name+" is ready", m.process.server.GetStatus().IsReady, false)
		}
		s.runUntil(endTime)
		return nil
	})
}

func TestServersThatRestartInAPauseConfirmReads(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		const endTime = 45 * time.Second
		s.runUntil(5600 * time.Millisecond)
		injectEach(s.listByGroup(1, RoleReplica)[:2], endTime, injectKill)
		for _, m := range s.listByGroup(0, RoleReplica) {
			s.runUntil(s.now + 3*time.Second)
			m.killProcess(s.now)
		}
		s.runUntil(endTime - 10*time.Second)
		node := s.listByRole(RoleMember)[0].process.member
		barrier := node.NewReadBarrier()
		s.runUntil(s.now + 4*time.Second)
		testutil.RequireSuccess(t, node.CheckCaughtUp(barrier))
		s.runUntil(endTime)
		return nil
	})
}

func TestServersThatAllRestartInAPauseConfirmReads(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		const endTime = 30 * time.Second
		s.runUntil(5600 * time.Millisecond)
		stopped := s.listByGroup(1, RoleReplica)[:2]
		injectEach(stopped, endTime, injectKill)
		s.runUntil(12 * time.Second)
		for _, m := range s.listByRole(RoleReplica) {
			if !slices.Contains(stopped, m) {
				m.killProcess(s.now)
			}
		}
		s.runUntil(endTime - 6*time.Second)
		node := s.listByRole(RoleMember)[0].process.member
		barrier := node.NewReadBarrier()
		s.runUntil(s.now + 4*time.Second)
		testutil.RequireSuccess(t, node.CheckCaughtUp(barrier))
		s.runUntil(endTime)
		return nil
	})
}

// The reader is rolled back with the replicas, and the witnesses reconnect 2 s after those serve members.
func TestRolledBackServersConfirmNoStaleReadInAPause(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		members := s.listByRole(RoleMember)
		s.rollBackBlocks(t, append(s.listByRole(RoleReplica), members[0]), func(*snapshot) {})
		stopped := s.listByGroup(1, RoleReplica)[:2]
		for _, m := range stopped {
			m.killProcess(never)
		}
		injectEach(members[1:], s.now+5*time.Second, injectPause)
		s.runUntil(s.now + time.Second)
		members[0].process.startRead()
		s.runUntil(s.now + 20*time.Second)
		s.startMachines(stopped)
		return nil
	})
}

// The replica gets all signatures of the block that rotates its key, but its own one, which the others need, is lost.
func TestOnlyTheRotatedReplicaHasTheCertificate(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		group, configuration := s.listByGroup(0, RoleReplica), s.chain.getTip().Configuration
		e := &edit{sim: s, group: configuration.Groups[0].Clone()}
		e.rotateServerKey()
		index := slices.IndexFunc(group, func(m *machine) bool { return len(m.keyring.SigningKeys) > 1 })
		rotated, stopped := group[index], group[(index+1)%len(group)]
		stopped.cutPower(never)
		s.runUntil(5600 * time.Millisecond)
		height := s.chain.getTip().Height + 1
		testutil.RequireSuccess(t, rotated.process.server.SubmitChange(s.fixture.SignChange(configuration, &e.Change)))
		s.waitUntil(PropertyProgress, 10*time.Microsecond, func() error {
			if !slices.ContainsFunc(s.listByRole(RoleReplica), func(m *machine) bool { return m != rotated && m.process != nil && m.process.releasedHeight == height }) {
				return fmt.Errorf("no other replica has decided height %d", height)
			}
			return nil
		})
		endTime := s.now + 3*time.Second
		s.network.faults = append(s.network.faults, pathFault{sources: newMachineSet(rotated), destinations: ^machineSet(0), endTime: endTime})
		s.runUntil(endTime - time.Second)
		for _, m := range s.listByRole(RoleReplica) {
			testutil.RequireEqual(t, m.name+" has the block", m.process != nil && m.process.getTip().Height == height, m == rotated)
		}
		rotated.cutPower(endTime)
		s.runUntil(endTime)
		s.waitForBlock()
		s.startMachines([]*machine{stopped})
		return nil
	})
}
