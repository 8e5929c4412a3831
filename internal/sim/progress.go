package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/ledger"
)

const (
	// resumeTimeout is the promised time from a quorum's return to the next block.
	// It is scaled up for rounds of more than one second.
	resumeTimeout = 5 * time.Second
	// convergenceTimeout is the promised time to drain a backlog.
	convergenceTimeout = 120 * time.Second
	// hiddenDecisionEvent counts the runs that rightly wait for their stopped replicas.
	hiddenDecisionEvent = "progress/wait for a hidden decision"
)

// checkProgress runs from the end of the faults until the cluster has converged.
// The stopped machines start once rounds have resumed.
func (s *simulation) checkProgress(stopped []*machine) {
	s.countEventIf(s.faults.isTimeUnreliable, "progress/wrong clocks in two groups")
	s.operator.isSuspended = true
	s.waitUntil(PropertyRestoration, 100*time.Millisecond, func() error {
		if s.isRolledBack() {
			return fmt.Errorf("some replica is not ready at height %d", s.faults.rollbackHeight)
		}
		return nil
	})
	s.checkResumption(stopped)
	s.operator.isSuspended = false
	s.startMachines(stopped)
	height := s.chain.getTip().Height
	s.waitUntil(PropertyProgress, 500*time.Millisecond, func() error { return s.findUnfinishedWork(height) })
	for _, m := range s.listByRole(storageRoles...) {
		s.waitUntil(PropertyRepair, 2*time.Second, func() error {
			err := s.chain.findDamage(m)
			s.countEventIf(err != nil, "progress/wait for a repair")
			return err
		})
	}
}

// stopMinority, in some runs, cuts the power of one replica in each group, so
// that rounds must resume without it.
func (s *simulation) stopMinority() (stopped []*machine) {
	if !s.isConfigurationSettled() || s.isRolledBack() || !s.drawBool(0.3) {
		return nil
	}
	s.countEvent("progress/one replica per group stays down")
	for group := range uint8(ledger.GroupCount) {
		m := drawItem(s, s.listByGroup(group, RoleReplica))
		m.cutPower(never)
		stopped = append(stopped, m)
	}
	return stopped
}

// checkResumption waits for a block of a round for which no member had submitted
// when the faults ended. If there is none because a decision may be hidden, it starts
// one stopped machine and repeats the check.
func (s *simulation) checkResumption(stopped []*machine) {
	s.logf("END of the faults")
	startTime, start := s.now, s.chain.getTip()
	err := s.pollCheck(20*time.Millisecond, func() error {
		if tip := s.chain.getTip(); tip.Height == start.Height || s.rounds.getRound(tip.Round).startTime < startTime {
			return fmt.Errorf("the chain ends at height %d and round %d", tip.Height, tip.Round)
		}
		return nil
	})
	if err != nil && s.canHideDecision(stopped) {
		s.countEvent(hiddenDecisionEvent)
		s.startMachines(stopped[:1])
		s.checkResumption(stopped[1:])
		return
	}
	s.reportTimeout(PropertyResumption, err)
	if s.faults.hasClockFault {
		return
	}
	roundDuration := max(time.Second, start.Configuration.Parameters.RoundDuration, s.chain.getTip().Configuration.Parameters.RoundDuration)
	s.result.ResumeDelay = (s.now - startTime) / (roundDuration / time.Second)
	if s.result.ResumeDelay > resumeTimeout {
		s.reportViolation(PropertyResumption, "rounds of at most %v resumed after %v", roundDuration, s.now-startTime)
	}
}

// canHideDecision reports whether, in every group, the stopped replicas and those that
// have lost their votes are a majority. That quorum can have certified a block of which
// no running replica knows, so ordering another one could fork the chain.
func (s *simulation) canHideDecision(stopped []*machine) bool {
	tip := s.chain.getTip()
	return len(stopped) > 0 && tip.Configuration.HasQuorum(func(id ledger.ServerID) bool {
		identity, _ := tip.Configuration.GetServer(id)
		return slices.ContainsFunc(s.machines, func(m *machine) bool {
			return m.name == identity.Name && (m.hasLostVotes || slices.Contains(stopped, m))
		})
	})
}

func (s *simulation) startMachines(machines []*machine) {
	for _, m := range machines {
		m.startTime = 0
		m.scheduleStart(s.now)
	}
}

// waitUntil reports a violation of property unless pollCheck succeeds.
func (s *simulation) waitUntil(property Property, interval time.Duration, check func() error) {
	s.reportTimeout(property, s.pollCheck(interval, check))
}

func (s *simulation) reportTimeout(property Property, err error) {
	if err != nil {
		s.reportViolation(property, "after %v: %v", convergenceTimeout, err)
	}
}

// pollCheck runs the simulation until check, called once per interval, returns nil or a
// property is violated. After convergenceTimeout it returns the error of check.
func (s *simulation) pollCheck(interval time.Duration, check func() error) error {
	for deadline := s.now + convergenceTimeout; s.result.Violation == nil; s.runUntil(s.now + interval) {
		if err := check(); err == nil || s.now >= deadline {
			return err
		}
	}
	return nil
}

// findUnfinishedWork returns nil once every node takes part in rounds at height
// or above, and every request and change is saved.
func (s *simulation) findUnfinishedWork(height uint64) error {
	if s.operator.change != nil {
		return fmt.Errorf("change %q is not saved", s.operator.changeName)
	}
	for _, m := range s.listByRole(allRoles...) {
		if err := m.findUnfinishedWork(height); err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
	}
	return nil
}

func (m *machine) findUnfinishedWork(height uint64) error {
	p := m.process
	switch {
	case p == nil:
		return errors.New("the process is not running")
	case p.checkedHeight < height || p.getTip().Configuration.Sequence != m.sim.chain.getTip().Configuration.Sequence:
		return fmt.Errorf("height is %d, and the chain has height %d", p.checkedHeight, m.sim.chain.getTip().Height)
	case p.server != nil && !p.server.GetStatus().IsReady:
		return errors.New("the server is not ready")
	case p.server != nil:
		return nil
	}
	if savedCount := m.countSavedRequests(); savedCount < len(m.client.requests) {
		return fmt.Errorf("%d of %d requests are saved", savedCount, len(m.client.requests))
	}
	health := p.member.GetHealth()
	round := m.sim.chain.tips[height].Round
	if !health.IsWritable || !slices.ContainsFunc(health.Traffic, func(sent public.RoundTraffic) bool { return sent.IsAccepted && sent.Round >= round }) {
		return fmt.Errorf("the member cannot write or has no accepted submission since round %d: IsWritable is %t, alarms are %v", round, health.IsWritable, health.Alarms)
	}
	return nil
}
