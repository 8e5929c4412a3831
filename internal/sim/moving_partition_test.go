package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// checkMovingPartition cuts one replica of each group off from the other servers, and moves the cuts every 7 s.
func (s *simulation) checkMovingPartition() (result error) {
	const maxBlockInterval = 8 * time.Second
	s.runUntil(5 * time.Second)
	height, blockTime := s.chain.getTip().Height, s.now
	for step, seconds := range []time.Duration{6, 6, 6, 6, 30} {
		var isolated []*machine
		for group := range ledger.GroupCount {
			isolated = append(isolated, s.listByIndex((group + step) % 3)[group])
		}
		s.cutPaths(isolated, s.listByRole(serverRoles...), s.now+seconds*time.Second)
		for range seconds + 1 {
			s.runUntil(s.now + time.Second)
			if tip := s.chain.getProgressTip(); tip.Height > height {
				height, blockTime = tip.Height, s.now
			}
			if s.now-blockTime > maxBlockInterval {
				result = fmt.Errorf("%w: no block for over %v in step %d", errLateResumption, maxBlockInterval, step)
			}
		}
	}
	return result
}

func TestBlocksContinueDuringAMovingMinorityPartition(t *testing.T) {
	runSizedScenario(t, ledgertest.Options{MemberCount: 6}, 0, func(s *simulation) []*machine {
		testutil.RequireSuccess(t, s.checkMovingPartition())
		return nil
	})
}

// All members have a round trip of 250 ms.
func TestKnownIssueMovingPartitionDelaysBlocksOfDistantMembers(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, errLateResumption, checkEachPhase(func(s *simulation) error {
		for _, m := range s.listByRole(RoleMember) {
			m.pathDelay = 125 * time.Millisecond
		}
		s.runUntil(s.now + 6*time.Second)
		testutil.RequireSuccess(t, s.checkBlockWithin(resumeTimeout))
		err := s.checkMovingPartition()
		if s.waitForBlock(); s.result.Violation != nil {
			return s.result.Violation
		}
		return err
	}))
}

// A member alternates between two isolated workers, and must still dial a third one.
func TestMembersReplaceAnIsolatedStandby(t *testing.T) {
	t.Parallel()
	result := runSchedule(newOptions(0), func(s *simulation) {
		s.buildCluster(ledgertest.Options{ReplicaCount: 5, MemberCount: 2, Parameters: s.drawTable(ledger.DefaultParameters())})
		s.scheduleRequests()
		s.runUntil(5 * time.Second)
		s.cutPaths(append(s.listByIndex(0), s.listByIndex(1)...), s.listByRole(serverRoles...), never)
		s.runUntil(7 * time.Second)
		s.saveRequestOfEachMember()
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// Without two of its replicas, a group has no quorum. The third must not keep their members afterwards.
func TestBriefQuorumLossDoesNotConcentrateMembers(t *testing.T) {
	for _, duration := range []time.Duration{1500 * time.Millisecond, 2 * time.Second, 3 * time.Second, 4500 * time.Millisecond, 10 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runSizedScenario(t, ledgertest.Options{MemberCount: 6}, 0, func(s *simulation) []*machine {
				replicas := s.listByGroup(0, RoleReplica)
				s.runUntil(10 * time.Second)
				s.cutPaths(replicas[:2], s.listByRole(serverRoles...), s.now+duration)
				s.runUntil(s.now + duration + 15*time.Second)
				members := s.listMachines(func(m *machine) bool {
					return m.role == RoleMember && m.process.member.GetHealth().Groups[0].Worker == replicas[2].name
				})
				if len(members) > 3 {
					t.Errorf("%s has %d of 6 members, expected at most 3, as after the failure of one replica", replicas[2].name, len(members))
				}
				return nil
			})
		})
	}
}
