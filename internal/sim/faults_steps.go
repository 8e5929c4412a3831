package sim

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
)

// stepNames are the steps of a round before ordering, each named after its message.
var stepNames = []string{
	"early part", "late part", "list", "bundle", "verdict", "count sum", "hello", "setup", "opening", "labels", "output",
	"keys", "decoy step 0", "decoy step 5", "worker table", "commitment", "sum", "endorsement",
}

// getStepName returns an element of stepNames, or "" for any other message.
func getStepName(m *protocol.Message) string {
	switch {
	case m.AuditList != nil:
		return "list"
	case m.AuditBundle != nil:
		return "bundle"
	case m.Verdict != nil:
		return "verdict"
	case m.CountSum != nil:
		return "count sum"
	case m.SessionStep != nil:
		return m.SessionStep.Message.Step.String()
	case m.KeyAnnouncement != nil:
		return "keys"
	case m.WorkerTable != nil:
		return "worker table"
	case m.Endorsement != nil:
		return "endorsement"
	}
	return ""
}

// injectStepFailover arms failovers in the middle of some steps.
func injectStepFailover(m *machine, _ time.Duration) bool {
	for range 1 + m.sim.random.IntN(3) {
		m.sim.faults.armedSteps = append(m.sim.faults.armedSteps, drawItem(m.sim, stepNames))
	}
	return true
}

// interruptStep runs when a message of step is sent on c. If a failover is armed for that
// step, it may fault a server at either end while the message is in flight.
func (s *simulation) interruptStep(c *socket, step string) {
	index := slices.Index(s.faults.armedSteps, step)
	if index < 0 || !s.drawBool(0.4) {
		return
	}
	s.faults.armedSteps = slices.Delete(s.faults.armedSteps, index, index+1)
	target := drawItem(s, []*machine{c.owner.machine, c.remote})
	if target.role == RoleMember {
		target = c.remote
	}
	s.scheduleAfter(s.drawDuration(0, s.network.maxDelay), func() {
		inject := drawItem(s, []func(*machine, time.Duration) bool{injectKill, injectKill, injectPowerLoss, injectPause, injectIsolation, injectReset})
		if endTime := s.drawFaultEnd(); s.now < endTime && inject(target, endTime) {
			s.logf("FAULT failover in step %s: %s until %v", step, target.name, endTime)
			s.countEvent("failover/" + step)
		}
	})
}
