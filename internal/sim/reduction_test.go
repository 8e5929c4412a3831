package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestPartitionAmongWorkersVoidsNoRound(t *testing.T) {
	const requestEvent = "round/table request"
	// With fewer than six workers, the replicas serve members too, so every server reduces a slice.
	runSizedScenario(t, ledgertest.Options{MemberCount: 8, WorkerCount: 5}, 0, func(s *simulation) []*machine {
		s.runUntil(6 * time.Second)
		before, workers := s.chain.getTip(), s.listByGroup(0, RoleWorker)
		s.cutPaths(workers[:3], workers[3:], never)
		s.runUntil(12 * time.Second)
		after := s.chain.getTip()
		testutil.RequireEqual(t, "has blocks in the partition", after.Height >= before.Height+5, true)
		testutil.RequireEqual(t, "blocks in the partition", after.Height-before.Height, after.Round-before.Round)
		testutil.RequireEqual(t, "number of closing blocks", len(s.chain.closedRounds), 0)
		testutil.RequireEqual(t, "has requested slices", s.result.Coverage[requestEvent] > 0, true)
		s.saveRequestOfEachMember()

		s.network.faults = nil
		s.runUntil(s.now + 4*time.Second)
		requestCount := s.result.Coverage[requestEvent]
		s.runUntil(s.now + 3*time.Second)
		testutil.RequireEqual(t, "requests after the partition", s.result.Coverage[requestEvent], requestCount)
		return nil
	})
}

func TestWorkersGetEachBlockOnce(t *testing.T) {
	runSizedScenario(t, ledgertest.Options{MemberCount: 4, WorkerCount: 2}, 0, func(s *simulation) []*machine {
		countCopies := func() int {
			return s.result.Coverage["fan-out/whole block for a worker"] + s.result.Coverage["catch-up/worker"]
		}
		s.runUntil(6 * time.Second)
		copyCount, height := countCopies(), s.chain.getTip().Height
		s.runUntil(10*time.Second + 900*time.Millisecond)
		testutil.RequireEqual(t, "has new blocks", s.chain.getTip().Height >= height+4, true)
		testutil.RequireEqual(t, "whole blocks sent to workers", countCopies(), copyCount)
		for _, m := range s.listByRole(RoleWorker) {
			testutil.RequireEqual(t, "height of "+m.name, m.process.getTip().Height, s.chain.getTip().Height)
		}
		return nil
	})
}

func TestPartitionOfAnIdleReplicaVoidsNoRound(t *testing.T) {
	runSizedScenario(t, ledgertest.Options{MemberCount: 6, WorkerCount: 6}, 0, func(s *simulation) []*machine {
		s.runUntil(6 * time.Second)
		before := s.chain.getTip()
		replicas := slices.DeleteFunc(s.listByGroup(0, RoleReplica), func(m *machine) bool { return m.process.server.GetStatus().IsAggregator })
		s.cutPaths(s.listByGroup(0, RoleWorker), replicas[:1], s.now+3900*time.Millisecond)
		s.runUntil(s.now + 3900*time.Millisecond)
		after := s.chain.getTip()
		testutil.RequireEqual(t, "has requested slices", s.result.Coverage["round/table request"] > 0, true)
		testutil.RequireEqual(t, "blocks and rounds in the partition", [2]uint64{after.Height - before.Height, after.Round - before.Round}, [2]uint64{4, 4})
		testutil.RequireEqual(t, "number of closing blocks", len(s.chain.closedRounds), 0)
		return nil
	})
}

// With such short rounds, the wait for the lists ends before the failure is detected.
func TestReplicaWithoutAListSumsNoSlice(t *testing.T) {
	size := ledgertest.Options{MemberCount: 6, WorkerCount: 6, Parameters: ledger.DefaultParameters().WithRoundDuration(500 * time.Millisecond)}
	runSizedScenario(t, size, 0, func(s *simulation) []*machine {
		s.runUntil(6*time.Second - 10*time.Millisecond)
		before := s.chain.getTip()
		replica := slices.DeleteFunc(s.listByGroup(0, RoleReplica), func(m *machine) bool { return m.process.server.GetStatus().IsAggregator })[0]
		requestCount := s.result.Coverage["round/table request"]
		injectIsolation(replica, 9*time.Second)
		s.runUntil(s.now + 2*time.Second)
		after := s.chain.getTip()
		testutil.RequireEqual(t, "requests for slices", s.result.Coverage["round/table request"], requestCount)
		testutil.RequireEqual(t, "blocks and rounds after the failure", [2]uint64{after.Height - before.Height, after.Round - before.Round}, [2]uint64{4, 4})
		testutil.RequireEqual(t, "number of closing blocks", len(s.chain.closedRounds), 0)
		return nil
	})
}
