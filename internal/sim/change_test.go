package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Members have sent the next rounds by the time of the change's block, whose longer rounds use those numbers again.
func TestMembersSendSharesForRenumberedRounds(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		for _, m := range s.listByRole(RoleReplica) {
			m.pathDelay = 50 * time.Millisecond
		}
		s.runUntil(5 * time.Second)
		configuration := s.chain.getTip().Configuration
		change := s.fixture.SignChange(configuration, &ledger.Change{Parameters: new(configuration.Parameters.WithRoundDuration(4 * time.Second))})
		testutil.RequireSuccess(t, s.listByRole(RoleReplica)[0].process.server.SubmitChange(change))
		s.runUntil(20 * time.Second)
		testutil.RequireEqual(t, "configuration sequence", s.chain.getTip().Configuration.Sequence, 1)
		for _, m := range s.listByRole(RoleReplica) {
			m.pathDelay = 0
		}
		return nil
	})
}

// A member that has missed the rotation of a replica's key believes evidence under the old one, until it has the change.
func TestForkUnderARetiredKeyEndsWithTheChange(t *testing.T) {
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(4 * time.Second)
		previous, m := s.chain.getTip(), s.listByRole(RoleMember)[0]
		fork, e := s.forgeFork(previous), &edit{sim: s, group: previous.Configuration.Groups[0].Clone()}
		m.killProcess(never)
		rotated := s.listByGroup(0, RoleReplica)[fork.First.Certificate[0].Replica.Index]
		e.rotateKeyOf(rotated)
		rotated.killProcess(s.now)
		s.runUntil(9 * time.Second)
		testutil.RequireSuccess(t, rotated.process.server.SubmitChange(s.fixture.SignChange(previous.Configuration, &e.Change)))
		s.runUntil(14 * time.Second)
		testutil.RequireEqual(t, "configuration sequence", s.chain.getTip().Configuration.Sequence, 1)
		s.startMachines([]*machine{m})
		for endTime := s.now + time.Second; !s.faults.hasForgery && s.now < endTime; s.runUntil(s.now + 100*time.Microsecond) {
			m.deliverFrame(witness.NewFrame(witness.KindFork, fork))
		}
		testutil.RequireEqual(t, "the member has the evidence", s.faults.hasForgery, true)
		return nil
	})
}
