package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var (
	errBlockReplaced  = errors.New("another block has the height of a certified block")
	errLateResumption = errors.New("rounds do not resume in time although every group has a running majority")
	errSlowCatchUp    = errors.New("a member that has returned still lacks blocks")
)

// runCheck calls check at startTime, on three members and groups of three replicas.
func runCheck(seed uint64, startTime time.Duration, check func(*simulation) error) (err error) {
	hasReturned := false
	result := runSchedule(newOptions(seed), func(s *simulation) {
		s.buildCluster(ledgertest.Options{ReplicaCount: 3, MemberCount: 3, Parameters: s.drawTable(ledger.DefaultParameters())})
		s.runUntil(startTime)
		err, hasReturned = check(s), true
	})
	if !hasReturned {
		return result.Violation
	}
	return err
}

// checkUnwitnessedBlock stops all nodes when the first replica has stored the next block. It restarts all
// but silent, those in rolledBack on earlier disks, and compares their block at that height.
func (s *simulation) checkUnwitnessedBlock(rolledBack, silent []*machine) error {
	taken, height := s.takeSnapshot(rolledBack), s.chain.getTip().Height+1
	s.waitUntil(PropertyProgress, 10*time.Microsecond, func() error {
		if s.chain.getTip().Height < height {
			return fmt.Errorf("no replica has block %d", height)
		}
		return nil
	})
	if s.result.Violation != nil {
		return s.result.Violation
	}
	if s.memberHeight >= height {
		return fmt.Errorf("a member has height %d, expected less than %d", s.memberHeight, height)
	}
	for _, m := range silent {
		m.cutPower(never)
	}
	s.restoreSnapshot(taken, s.now)
	injectEach(s.listByRole(RoleMember), s.now, injectKill)
	s.startMachines(s.listMachines(func(m *machine) bool { return !slices.Contains(silent, m) }))
	// runUntil would stop at the first repeated vote, before the block.
	for deadline := s.now + convergenceTimeout; s.runNextEvent(deadline); {
		if p := rolledBack[0].process; p != nil && p.getTip().Height == height {
			if actual, expected := p.getTip().Hash, s.chain.tips[height].Hash; actual != expected {
				return fmt.Errorf("%w: block %d has hash %s, expected %s", errBlockReplaced, height, actual, expected)
			}
			break
		}
	}
	return nil
}

func TestKnownIssueRollbackReplacesAnUnwitnessedBlock(t *testing.T) {
	for name, selectReplicas := range map[string]func(*simulation) (rolledBack, silent []*machine){
		"all replicas": func(s *simulation) (_, _ []*machine) { return s.listByRole(RoleReplica), nil },
		"one old disk and one silent replica in each group": func(s *simulation) (_, _ []*machine) {
			s.stopReplicas(2)
			return s.listByIndex(0), s.listByIndex(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runCheck(0, 3600*time.Millisecond, func(s *simulation) error { return s.checkUnwitnessedBlock(selectReplicas(s)) })
			testutil.ExpectFailure(t, errBlockReplaced, result)
		})
	}
}

// checkBlockWithin runs for timeout, and requires a block of a round that began in that time.
func (s *simulation) checkBlockWithin(timeout time.Duration) error {
	startTime, height := s.now, s.chain.getTip().Height
	s.runUntil(startTime + timeout)
	if tip := s.chain.getTip(); tip.Height == height || s.rounds.getRound(tip.Round).startTime < startTime {
		return fmt.Errorf("%w: no new round has a block after %v", errLateResumption, timeout)
	}
	return nil
}

func TestKnownIssueEmptyDisksAndStoppedReplicasHaltTheLedger(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(3600 * time.Millisecond)
		emptied, stopped := s.stopReplicas(0), s.stopReplicas(1)
		for _, m := range emptied {
			m.eraseDisk()
		}
		s.startMachines(emptied)
		testutil.ExpectFailure(t, errLateResumption, s.checkBlockWithin(6*resumeTimeout))
		s.startMachines(stopped)
		return nil
	})
}

// checkEachPhase calls check at the phases of a round in turn, and returns the first error.
func checkEachPhase(check func(*simulation) error) (err error) {
	const firstTime, phaseCount = 3225 * time.Millisecond, 40
	for phase := uint64(0); phase < phaseCount && err == nil; phase++ {
		err = runCheck(phase, firstTime+time.Duration(phase)*time.Second/phaseCount, check)
	}
	return err
}

// All machines lose power, one group loses its disks, and one replica of each group stays down.
// Round trips take 160 ms between replicas, and 250 ms from members.
func TestKnownIssueRoundsResumeLateOnLongPaths(t *testing.T) {
	t.Parallel()
	pathDelays := map[Role]time.Duration{RoleReplica: 40 * time.Millisecond, RoleMember: 85 * time.Millisecond}
	testutil.ExpectFailure(t, errLateResumption, checkEachPhase(func(s *simulation) error {
		endTime := s.now + 3*time.Second
		for _, m := range s.machines {
			m.pathDelay = pathDelays[m.role]
			m.cutPower(endTime)
		}
		for _, m := range s.listByGroup(0, RoleReplica) {
			m.eraseDisk()
		}
		s.runUntil(endTime)
		s.stopReplicas(0)
		err := s.checkBlockWithin(resumeTimeout)
		if s.waitForBlock(); s.result.Violation != nil {
			return s.result.Violation
		}
		return err
	}))
}

// The stripes take 57% of the declared link rate, so the budget for catch-up is at its minimum.
func TestKnownIssueReturningMembersCatchUpSlowlyOnBusyLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const replicaCount, memberCount, linkUse = 3, 6, 0.57
	result := runSchedule(newOptions(0), func(s *simulation) {
		s.buildLoadCluster(loadScenario{replicaCount: replicaCount, memberCount: memberCount, isWorldwide: true})
		blockSize := ledger.MaxBlockSize(s.chain.getTip().Configuration.Parameters.GetAttemptCount())
		for _, m := range s.listByRole(RoleReplica) {
			m.declaredRate = float64(memberCount*blockSize) / (replicaCount * ledger.GroupCount) / linkUse
		}
		s.runUntil(startupDuration)
		endTime := s.now + 30*time.Second
		memberLoss.inject(s, endTime)
		s.runUntil(endTime)
		height := s.chain.getTip().Height
		s.runUntil(endTime + convergenceTimeout)
		var err error
		for _, m := range s.listFarMembers() {
			if m.process.checkedHeight < height {
				err = fmt.Errorf("%w: %s has height %d after %v, expected at least %d", errSlowCatchUp, m.name, m.process.checkedHeight, convergenceTimeout, height)
			}
		}
		testutil.ExpectFailure(t, errSlowCatchUp, err)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
