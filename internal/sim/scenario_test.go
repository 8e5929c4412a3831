package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// runScenario runs a fixed schedule of faults on three members and groups of three
// replicas, and then requires progress without the machines that injectFaults returns.
// The seed selects only delays and keys.
func runScenario(t *testing.T, injectFaults func(*simulation) (stopped []*machine)) {
	runScenarioWithWaits(t, 0, injectFaults)
}

// runScenarioWithWaits requires expectedWaitCount waits for the stopped machines.
func runScenarioWithWaits(t *testing.T, expectedWaitCount int, injectFaults func(*simulation) (stopped []*machine)) {
	runSizedScenario(t, ledgertest.Options{MemberCount: 3}, expectedWaitCount, injectFaults)
}

// runSizedScenario takes the numbers of members and stand-alone workers from size.
func runSizedScenario(t *testing.T, size ledgertest.Options, expectedWaitCount int, injectFaults func(*simulation) (stopped []*machine)) {
	t.Parallel()
	parameters := cmp.Or(size.Parameters, ledger.DefaultParameters())
	for seed := range uint64(2) {
		result := runSchedule(newOptions(seed), func(s *simulation) {
			size.Seed, size.ReplicaCount, size.Parameters = seed, 3, s.drawTable(parameters)
			s.buildCluster(size)
			s.scheduleRequests()
			stopped := injectFaults(s)
			for _, m := range s.listByRole(RoleMember) {
				m.createRequest()
			}
			s.checkProgress(stopped)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		testutil.RequireEqual(t, hiddenDecisionEvent, result.Coverage[hiddenDecisionEvent], expectedWaitCount)
	}
}

// moveLedgerTime restarts two groups at startTime with clocks that are off by offset, and
// 6 s later with correct ones. Only one member runs until then, so no block records the time.
func (s *simulation) moveLedgerTime(startTime, offset time.Duration) []*machine {
	endTime := startTime + 6*time.Second
	for _, m := range s.listByRole(RoleMember)[1:] {
		m.killProcess(endTime)
	}
	restartGroups := func(restartTime, wallOffset time.Duration) {
		s.runUntil(restartTime)
		s.faults.hasClockFault = true
		for _, m := range append(s.listByGroup(0, RoleReplica), s.listByGroup(1, RoleReplica)...) {
			m.wallOffset = wallOffset
			m.killProcess(s.now)
		}
	}
	restartGroups(startTime, offset)
	restartGroups(endTime, 0)
	return nil
}

func TestMemberWritesAfterLedgerTimeWasAhead(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine { return s.moveLedgerTime(3*time.Second, time.Hour) })
}

// The step is longer than convergence may take.
func TestMemberWritesAfterLedgerTimeWasBehind(t *testing.T) {
	const step = convergenceTimeout + 20*time.Second
	runScenario(t, func(s *simulation) []*machine { return s.moveLedgerTime(step+3*time.Second, -step) })
}

// After a pause, ledger time returns to the latest block, and so to its attempt window.
func TestIdleMemberRepeatsNoRoundInWhichItCouldAttempt(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		const pauseTime, stepTime, endTime = 3 * time.Second, 20 * time.Second, 26 * time.Second
		s.runUntil(pauseTime)
		for _, m := range s.listByRole(RoleMember)[1:] {
			m.killProcess(endTime)
		}
		s.runUntil(stepTime)
		s.faults.hasClockFault = true
		for _, m := range s.listByRole(RoleReplica) {
			m.wallOffset = -time.Hour
			m.killProcess(s.now)
		}
		s.runUntil(endTime)
		return nil
	})
}

// The member restarts just after an attempt, so it misses no round and the release rule
// delays no entry. Only the start-up barrier then prevents an attempt in the next round.
func TestRestartedMemberWaitsForItsUndecidedAttempt(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(6 * time.Second)
		m := s.listByRole(RoleMember)[0]
		m.createRequest()
		r := m.client.requests[0]
		s.waitUntil(PropertyProgress, time.Millisecond, func() error {
			if r.attemptRound == 0 {
				return fmt.Errorf("request %s has no attempt", r.name)
			}
			return nil
		})
		// The shares arrive. Then each group can confirm its height, but none can order the round until endTime.
		s.runUntil(s.now + s.network.maxDelay)
		endTime := s.now + 2500*time.Millisecond
		group, replicas := newMachineSet(s.listByGroup(0, RoleReplica)...), newMachineSet(s.listByRole(RoleReplica)...)
		s.network.faults = append(s.network.faults, pathFault{sources: group, destinations: replicas &^ group, endTime: endTime})
		m.killProcess(s.now)
		s.runUntil(endTime)
		testutil.RequireEqual(t, "the attempt is undecided", s.chain.getTip().Round < r.attemptRound, true)
		return nil
	})
}

// stopReplicas cuts the power of the replica with index in each group.
func (s *simulation) stopReplicas(index int) (stopped []*machine) {
	stopped = s.listByIndex(index)
	for _, m := range stopped {
		m.cutPower(never)
	}
	return stopped
}

// Without members there is no candidate, so all disks are lost at one height.
func TestReadyReplicaHasMadeUpForItsLostDisk(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		const endTime = 10 * time.Second
		for _, m := range s.listByRole(RoleMember) {
			m.killProcess(endTime)
		}
		s.runUntil(time.Second)
		for group := range uint8(ledger.GroupCount) {
			m := s.listByGroup(group, RoleReplica)[0]
			m.killProcess(s.now)
			m.disk = memfs.New(1)
			s.waitUntil(PropertyProgress, time.Millisecond, func() error { return m.findUnfinishedWork(0) })
			testutil.RequireEqual(t, "hasLostDisk of a ready replica", m.hasLostDisk(), false)
		}
		testutil.RequireEqual(t, "replicas are ready without a candidate", s.now < endTime, true)
		stopped := s.stopReplicas(1)
		s.runUntil(endTime)
		return stopped
	})
}

func TestSharesAreCombinedDuringRecovery(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(3300 * time.Millisecond)
		for _, m := range s.listByRole(RoleReplica) {
			m.killProcess(s.now)
		}
		stopped, start := s.stopReplicas(2), s.chain.getTip()
		nextRound := start.Configuration.RoundAt(s.listByRole(RoleMember)[0].process.WallTime()) + 1
		// Recovery waits 1.5 s for the stopped replicas, and the next round begins after 0.7 s.
		s.runUntil(s.now + resumeTimeout)
		// A candidate that was locked before the restart comes first.
		height := start.Height + 1
		if s.chain.tips[height].Round < nextRound {
			height++
		}
		testutil.RequireEqual(t, "round of the next block", s.chain.tips[height].Round, nextRound)
		testutil.RequireEqual(t, "that block is a closing one", s.chain.isClosing(s.chain.tips[height]), false)
		return stopped
	})
}

// The members have not heard from group 0, so they have no shares to send to group 1.
func TestWaitingMemberReplacesHalfOpenConnections(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		const endTime = 9100 * time.Millisecond
		s.runUntil(3 * time.Second)
		for _, m := range s.listByRole(RoleMember) {
			m.killProcess(s.now)
		}
		for _, m := range s.listByGroup(0, RoleReplica) {
			m.killProcess(endTime)
		}
		s.runUntil(5500 * time.Millisecond)
		for _, m := range s.listByGroup(1, RoleReplica) {
			m.cutPower(s.now)
		}
		height := s.chain.getTip().Height
		s.runUntil(endTime + 2500*time.Millisecond)
		testutil.RequireEqual(t, "has a block within two rounds", s.chain.getProgressTip().Height > height, true)
		return nil
	})
}

func TestInitializedNewReplicaIsAWitness(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		configuration := s.chain.getTip().Configuration
		e := &edit{sim: s, group: configuration.Groups[0].Clone()}
		identity, _ := s.fixture.NewServer("server-0-new")
		e.removeServer(RoleReplica)
		e.group.Replicas = append(e.group.Replicas, identity)
		added := s.addServer(RoleReplica, 0, identity)
		added.initializeDisk()
		s.operator.change = s.fixture.SignChange(configuration, &e.Change)
		s.runOperator()
		s.runUntil(10 * time.Second)
		testutil.RequireEqual(t, "isConfigurationSettled", s.isConfigurationSettled(), true)
		added.scheduleStart(s.now)
		injectEmptyDisk(s.listByGroup(1, RoleReplica)[1], s.now)
		injectEmptyDisk(s.listByGroup(2, RoleReplica)[1], s.now)
		return s.stopReplicas(0)
	})
}

// Replicas 0 and 1 of each group certify blocks while replica 2 is down. Then replica 0 loses
// its disk, replica 1 stops and replica 2 starts, so a quorum runs without those blocks. The
// members lose them too, or they would be witnesses.
func TestQuorumWaitsForHiddenBlocks(t *testing.T) {
	runScenarioWithWaits(t, 1, func(s *simulation) []*machine {
		s.runUntil(3 * time.Second)
		outdated, height := s.stopReplicas(2), s.chain.getTip().Height
		s.runUntil(9 * time.Second)
		testutil.RequireEqual(t, "has new blocks", s.chain.getTip().Height > height, true)
		for _, m := range s.stopReplicas(0) {
			m.eraseDisk()
			outdated = append(outdated, m)
		}
		injectEach(s.listByRole(RoleMember), s.now, injectEmptyDisk)
		s.startMachines(outdated)
		return s.stopReplicas(1)
	})
}

func TestReadableStatePermitsNoWait(t *testing.T) {
	for name, injectFault := range map[string]func(*machine, time.Duration) bool{
		"old disk": injectOldDisk,
		"flipped bit": func(m *machine, endTime time.Duration) bool {
			// The state file is the only file, and one of its two slots stays intact.
			data := must.Get(vfs.ReadFile(m.disk, consensusPath))
			m.disk = memfs.New(1)
			must.Succeed(vfs.ReplaceFile(m.disk, consensusPath, data))
			return injectFlippedBit(m, endTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) []*machine {
				m := s.listByGroup(0, RoleReplica)[1]
				m.backup = &backup{disk: m.disk.Clone()}
				s.runUntil(3 * time.Second)
				damaged, stopped := s.stopReplicas(1), s.stopReplicas(0)
				testutil.RequireEqual(t, "is injected", injectFault(m, s.now), true)
				for _, other := range damaged[1:] {
					other.eraseDisk()
				}
				testutil.RequireEqual(t, "canHideDecision", s.canHideDecision(stopped), false)
				s.startMachines(damaged)
				return stopped
			})
		})
	}
}

// eraseDisk empties the disk of a stopped replica, without the limit of permitDataLoss.
func (m *machine) eraseDisk() {
	m.disk, m.synced, m.hasLostVotes = memfs.New(1), position{}, true
}
