package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// cutPaths drops the packets between first and second, both ways, until endTime.
func (s *simulation) cutPaths(first, second []*machine, endTime time.Duration) {
	firstSet, secondSet := newMachineSet(first...), newMachineSet(second...)
	s.network.faults = append(s.network.faults, pathFault{firstSet, secondSet, 0, endTime}, pathFault{secondSet, firstSet, 0, endTime})
}

func TestDistantMemberAnswersNoReadEarly(t *testing.T) {
	// A clock that is behind by less than the path's delay is never corrected.
	for name, wallOffset := range map[string]time.Duration{"correct clock": 0, "clock behind": -240 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) []*machine {
				m := s.listByRole(RoleMember)[2]
				m.pathDelay, m.wallOffset = 125*time.Millisecond-wallOffset/2, wallOffset
				s.runUntil(20 * time.Second)
				return nil
			})
		})
	}
}

// The last member uses the stand-alone workers. They catch up while rounds lack participants.
func TestWorkerReportsTheHeightOfItsCheckpoint(t *testing.T) {
	runSizedScenario(t, ledgertest.Options{MemberCount: 4, WorkerCount: 1}, 0, func(s *simulation) []*machine {
		const healTime, endTime = 22 * time.Second, 40 * time.Second
		members := s.listByRole(RoleMember)
		s.runUntil(5 * time.Second)
		s.cutPaths(append(s.listByRole(RoleWorker), members[3]), s.listByRole(RoleReplica), healTime)
		s.runUntil(healTime - 2*time.Second)
		injectEach(members[1:3], endTime, injectKill)
		s.runUntil(endTime)
		return nil
	})
}

// Half of the members return to the workers of group 0, so no round has a block without those.
func TestWorkerListsMembersAfterACheckpointInAPause(t *testing.T) {
	runSizedScenario(t, ledgertest.Options{MemberCount: 6, WorkerCount: 3}, 0, func(s *simulation) []*machine {
		const pauseTime, endTime = 22 * time.Second, 50 * time.Second
		s.runUntil(5 * time.Second)
		injectEach(s.listByGroup(0, RoleWorker), pauseTime+3*time.Second, injectPause)
		s.runUntil(pauseTime + 600*time.Millisecond)
		injectEach(s.listByGroup(1, RoleReplica)[:2], endTime, injectKill)
		s.runUntil(endTime)
		return nil
	})
}

// Slow rounds are certified after the last heartbeat that reaches the stand-alone workers, which
// still count their replicas as live at the report deadline.
func TestReportFromOldHeartbeatsAnswersNoLaterRead(t *testing.T) {
	testutil.SkipIfShort(t)
	// With short rounds, that also holds for the report on the member's next submission.
	for _, roundDuration := range []time.Duration{time.Second, 250 * time.Millisecond} {
		options := ledgertest.Options{MemberCount: 4, WorkerCount: 1}
		if roundDuration < time.Second {
			options.Parameters = ledger.DefaultParameters().WithRosterSize(options.MemberCount).WithRoundDuration(roundDuration)
		}
		// The member leaves its stand-alone workers after a cut, so each needs a cluster of its own.
		for cutTime := 4400 * time.Millisecond; cutTime <= 4600*time.Millisecond; cutTime += 50 * time.Millisecond {
			t.Run(fmt.Sprint(roundDuration, " at ", cutTime), func(t *testing.T) { runWithOldHeartbeats(t, options, cutTime) })
		}
	}
}

func runWithOldHeartbeats(t *testing.T, options ledgertest.Options, cutTime time.Duration) {
	runSizedScenario(t, options, 0, func(s *simulation) []*machine {
		replicas := s.listByRole(RoleReplica)
		for _, m := range replicas {
			m.pathDelay = 18 * time.Millisecond
		}
		s.network.maxDelay = time.Millisecond
		s.runUntil(cutTime)
		testutil.RequireEqual(t, "worker in group 0", s.listByRole(RoleMember)[3].process.member.GetHealth().Groups[0].Worker, s.listByGroup(0, RoleWorker)[0].name)
		s.cutPaths(s.listByRole(RoleWorker), replicas, s.now+time.Second)
		s.runUntil(s.now + time.Second)
		return nil
	})
}

// A read must see every block that a member stored before it. All replicas restart with clocks
// that are 3 s ahead, and 5 s later with correct ones.
func TestReadIsCurrentAfterLedgerTimeStepsBack(t *testing.T) {
	t.Parallel()
	for phase := range uint64(4) {
		err := runCheck(phase, 3225*time.Millisecond+time.Duration(phase)*time.Second/4, func(s *simulation) error {
			s.faults.hasClockFault = true
			for _, wallOffset := range []time.Duration{3 * time.Second, 0} {
				for _, m := range s.listByRole(RoleReplica) {
					m.wallOffset = wallOffset
					m.killProcess(s.now)
				}
				s.runUntil(s.now + 5*time.Second)
				// The next restart interrupts the delivery of a block after its first member.
				for height, deadline := s.memberHeight, s.now+time.Second; s.memberHeight == height && s.now < deadline && s.result.Violation == nil; {
					s.runUntil(s.now + 10*time.Microsecond)
				}
			}
			if s.result.Violation != nil {
				return s.result.Violation
			}
			return nil
		})
		if err != nil {
			t.Errorf("phase %d: %v", phase, err)
		}
	}
}
