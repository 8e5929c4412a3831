package sim

import (
	"os"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/ledger"
)

// runScenario runs a fixed schedule of faults on three members and groups of three
// replicas, and then requires progress without the machines that injectFaults returns.
// The seed selects only delays and keys.
func runScenario(t *testing.T, injectFaults func(*simulation) (stopped []*machine)) {
	t.Parallel()
	for seed := range uint64(2) {
		options := Options{Seed: seed, LogsFrames: *logLevel > 1}
		if *logLevel > 0 {
			options.Log = os.Stdout
		}
		result := runSchedule(options, func(s *simulation) {
			s.buildCluster(ledgertest.Options{Seed: seed, ReplicaCount: 3, MemberCount: 3, Parameters: s.drawTable(ledger.DefaultParameters())})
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

// The member returns to rounds that it has used, for longer than convergence may take.
func TestMemberWritesAfterLedgerTimeWasBehind(t *testing.T) {
	const step = convergenceTimeout + 20*time.Second
	runScenario(t, func(s *simulation) []*machine { return s.moveLedgerTime(step+3*time.Second, -step) })
}
