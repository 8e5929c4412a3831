package sim

import (
	"slices"
	"time"
)

// faultSchedule is the state of fault injection.
type faultSchedule struct {
	// Every fault has ended at endTime, except for wrong wall clocks.
	endTime time.Duration
	// enabled is this run's subset of faultKinds. A small subset repeats and
	// combines its faults more often than the full set would.
	enabled []faultKind
	// triggerCount is the number of server messages until the next fault, or 0.
	triggerCount int
	// interruptionCount is the number of pending interruptions of ordering.
	interruptionCount int
	// armedSteps has one step name for each pending failover.
	armedSteps    []string
	hasClockFault bool
	// isTimeUnreliable is true once replicas of two groups have been starting with
	// wrong clocks at the same time, after which ledger time can step back.
	isTimeUnreliable bool
	// rollbackHeight is 0, or the height from which a quorum of replicas was rolled back.
	rollbackHeight uint64
	hasForgery     bool
}

// faultKind is a fault of one machine with one of roles. inject starts the fault,
// which ends at endTime, and reports whether it was applicable.
type faultKind struct {
	name   string
	roles  []Role
	inject func(m *machine, endTime time.Duration) bool
}

var (
	allRoles     = []Role{RoleReplica, RoleWorker, RoleMember}
	serverRoles  = []Role{RoleReplica, RoleWorker}
	storageRoles = []Role{RoleReplica, RoleMember}
	replicaRoles = []Role{RoleReplica}
)

var faultKinds = []faultKind{
	{"kill", allRoles, injectKill},
	{"pause", allRoles, injectPause},
	{"power loss", allRoles, injectPowerLoss},
	{"outage of a group", replicaRoles, injectGroupOutage},
	{"outage of all", storageRoles, injectRoleOutage},
	{"interrupted ordering", replicaRoles, injectInterruptions},
	{"failover in a step", serverRoles, injectStepFailover},
	{"burst of requests", []Role{RoleMember}, injectBurst},
	{"clock jump", allRoles, injectClockJump},
	{"start with a wrong clock", allRoles, injectWrongClock},
	{"wrong clocks in a group", replicaRoles, injectWrongGroupClocks},

	{"isolation", allRoles, injectIsolation},
	{"partition", replicaRoles, injectPartition},
	{"one-way partition", allRoles, injectOneWayPartition},
	{"slow group", replicaRoles, injectSlowGroup},
	{"connection stall", allRoles, injectStall},
	{"connection reset", allRoles, injectReset},
	{"peer that does not read", allRoles, injectReadStop},

	{"power loss at a disk call", storageRoles, injectPowerLossAtCall},
	{"failed disk call", storageRoles, injectFailedCall},
	{"failed fsync", storageRoles, injectFailedSync},
	{"hanging fsync", storageRoles, injectHangingSync},
	{"full disk", storageRoles, injectFullDisk},
	{"empty disk", storageRoles, injectEmptyDisk},
	{"old disk", storageRoles, injectOldDisk},
	{"empty disks in a group", replicaRoles, injectEmptyGroupDisks},
	{"rollback of a quorum", replicaRoles, injectRollback},
	{"torn tail", storageRoles, injectTornTail},
	{"flipped bit", storageRoles, injectFlippedBit},
}

func (s *simulation) scheduleFaults() {
	s.faults.endTime = s.drawDuration(8*time.Second, 20*time.Second)
	if s.drawBool(0.03) {
		s.faults.endTime *= 4
	}
	// A short range of seeds thus has every kind.
	s.faults.enabled = []faultKind{faultKinds[s.options.Seed%uint64(len(faultKinds))]}
	s.scheduleAt(s.drawDuration(0, s.faults.endTime/2), func() {
		s.faults.armedSteps = append(s.faults.armedSteps, stepNames[s.options.Seed%uint64(len(stepNames))])
	})
	for range s.random.IntN(8) {
		s.faults.enabled = append(s.faults.enabled, drawItem(s, faultKinds))
	}
	if s.drawBool(0.2) {
		// Safety depends most on these few milliseconds of each round.
		s.scheduleAt(s.drawDuration(0, s.faults.endTime/2), func() { s.faults.interruptionCount = 8 })
	}
	maxGap := drawItem(s, []time.Duration{time.Second, 3 * time.Second, 6 * time.Second})
	for startTime := s.drawDuration(0, 5*time.Second); startTime < s.faults.endTime; startTime += s.drawDuration(0, maxGap) {
		s.scheduleAt(startTime, func() {
			// A round is active for a small part of its duration, so half of the
			// faults wait for one of its messages.
			if s.faults.triggerCount == 0 && s.drawBool(0.5) {
				s.faults.triggerCount = 1 + s.random.IntN(80)
			} else {
				s.injectFault(nil)
			}
		})
	}
	if s.drawBool(0.1) {
		s.countEvent("fault/offline throughout/member")
		drawItem(s, s.listByRole(RoleMember)).killProcess(s.faults.endTime)
	}
	s.scheduleBackups()
}

// advanceTrigger counts a server message of sender toward the next fault.
func (s *simulation) advanceTrigger(sender *machine) {
	if s.faults.triggerCount == 1 {
		s.scheduleAfter(s.drawDuration(0, maxSyncDuration), func() { s.injectFault(sender) })
	}
	s.faults.triggerCount = max(0, s.faults.triggerCount-1)
}

// injectFault starts a random fault. If preferred is not nil, it is a likely target.
func (s *simulation) injectFault(preferred *machine) {
	if s.now >= s.faults.endTime {
		return
	}
	kind := drawItem(s, s.faults.enabled)
	target := drawItem(s, s.listByRole(kind.roles...))
	if preferred != nil && slices.Contains(kind.roles, preferred.role) && s.drawBool(0.5) {
		target = preferred
	}
	if endTime := s.drawFaultEnd(); kind.inject(target, endTime) {
		s.logf("FAULT %s: %s until %v", kind.name, target.name, endTime)
		s.countEvent("fault/" + kind.name + "/" + string(target.role))
	}
}

func (s *simulation) drawFaultEnd() time.Duration {
	maxDuration := drawItem(s, []time.Duration{50 * time.Millisecond, time.Second, 3 * time.Second, s.faults.endTime / 2})
	return min(s.now+s.drawDuration(0, maxDuration), s.faults.endTime)
}

func injectKill(m *machine, endTime time.Duration) bool {
	isRunning := m.process != nil
	m.killProcess(endTime)
	return isRunning
}

func injectPowerLoss(m *machine, endTime time.Duration) bool {
	m.cutPower(endTime)
	return true
}

func injectPause(m *machine, endTime time.Duration) bool {
	if m.process != nil {
		m.process.resumeTime = max(m.process.resumeTime, endTime)
	}
	return m.process != nil
}

// injectEach applies inject to all machines at once. The faults end at random
// times in the second before endTime.
func injectEach(machines []*machine, endTime time.Duration, inject func(*machine, time.Duration) bool) (isInjected bool) {
	for _, m := range machines {
		isInjected = inject(m, m.sim.drawDuration(max(m.sim.now, endTime-time.Second), endTime)) || isInjected
	}
	return isInjected
}

func (s *simulation) drawOutage() func(*machine, time.Duration) bool {
	return drawItem(s, []func(*machine, time.Duration) bool{injectKill, injectPause, injectPowerLoss, injectPowerLoss})
}

func injectGroupOutage(m *machine, endTime time.Duration) bool {
	return injectEach(m.sim.listByGroup(m.group, serverRoles...), endTime, m.sim.drawOutage())
}

func injectRoleOutage(m *machine, endTime time.Duration) bool {
	return injectEach(m.sim.listByRole(m.role), endTime, m.sim.drawOutage())
}

func injectInterruptions(m *machine, _ time.Duration) bool {
	m.sim.faults.interruptionCount = 1 + m.sim.random.IntN(4)
	return true
}

// interruptOrdering runs when sender has sent a vote, shares or a signature. It
// may fault sender and many other replicas at once, which leaves a height partly
// locked, decided or certified. The next interruption often hits the same height.
func (s *simulation) interruptOrdering(sender *machine) {
	if s.faults.interruptionCount == 0 || !s.drawBool(0.06) {
		return
	}
	s.faults.interruptionCount--
	s.scheduleAfter(s.drawDuration(0, maxSyncDuration+s.network.maxDelay), func() {
		probability := s.random.Float64()
		for _, m := range s.listByRole(RoleReplica) {
			if s.now < s.faults.endTime && (m == sender || s.drawBool(probability)) {
				inject := drawItem(s, []func(*machine, time.Duration) bool{injectPowerLoss, injectPowerLoss, injectOldDisk, injectEmptyDisk, injectStall, injectIsolation})
				inject(m, s.drawFaultEnd())
			}
		}
	})
}

// injectBurst gives all members enough independent requests to overflow a table.
func injectBurst(m *machine, _ time.Duration) bool {
	for _, member := range m.sim.listByRole(RoleMember) {
		for range min(4, max(0, 8-len(member.client.requests))) {
			member.createRequest()
			r := member.client.requests[len(member.client.requests)-1]
			r.orderingKey, r.predecessor = r.name, nil
		}
	}
	return true
}

func injectClockJump(m *machine, _ time.Duration) bool {
	s := m.sim
	m.wallOffset = drawItem(s, []time.Duration{-time.Hour, time.Hour, s.drawDuration(-3*time.Second, 3*time.Second)})
	s.logf("%s: wall clock offset is %v", m.name, m.wallOffset)
	s.faults.hasClockFault = true
	return true
}

func injectWrongClock(m *machine, endTime time.Duration) bool {
	m.killProcess(endTime)
	return injectClockJump(m, endTime)
}

func injectWrongGroupClocks(m *machine, endTime time.Duration) bool {
	injectClockJump(m, endTime)
	return injectEach(m.sim.listByGroup(m.group, serverRoles...), endTime, func(other *machine, endTime time.Duration) bool {
		other.wallOffset = m.wallOffset
		return injectKill(other, endTime)
	})
}

// recordStartClock notes the wall clock that the new process p starts with.
func (s *simulation) recordStartClock(p *process) {
	p.hasWrongStartClock = p.machine.role == RoleReplica && p.machine.wallOffset.Abs() > maxClockError
	for _, m := range s.machines {
		if other := m.process; p.hasWrongStartClock && m.group != p.machine.group && other != nil && other.hasWrongStartClock {
			s.faults.isTimeUnreliable = true
		}
	}
}

// separateMachines affects the paths between side and all other machines, both ways.
func (n *network) separateMachines(side machineSet, maxDelay, endTime time.Duration) bool {
	n.faults = append(n.faults, pathFault{side, ^side, maxDelay, endTime}, pathFault{^side, side, maxDelay, endTime})
	return true
}

// drawSide returns the servers of the group of m, or m with random other machines.
func drawSide(m *machine) machineSet {
	if m.role != RoleMember && m.sim.drawBool(0.3) {
		return newMachineSet(m.sim.listByGroup(m.group, serverRoles...)...)
	}
	return newMachineSet(m) | machineSet(m.sim.random.Uint64()&m.sim.random.Uint64())
}

func injectIsolation(m *machine, endTime time.Duration) bool {
	return m.sim.network.separateMachines(newMachineSet(m), 0, endTime)
}

func injectPartition(m *machine, endTime time.Duration) bool {
	return m.sim.network.separateMachines(drawSide(m), 0, endTime)
}

func injectOneWayPartition(m *machine, endTime time.Duration) bool {
	s, side := m.sim, drawSide(m)
	others := ^side & drawItem(s, []machineSet{^side, machineSet(s.random.Uint64())})
	s.network.faults = append(s.network.faults, drawItem(s, []pathFault{{side, others, 0, endTime}, {others, side, 0, endTime}}))
	return true
}

func injectSlowGroup(m *machine, endTime time.Duration) bool {
	s := m.sim
	return s.network.separateMachines(newMachineSet(s.listByGroup(m.group, serverRoles...)...), s.drawDuration(50*time.Millisecond, 700*time.Millisecond), endTime)
}

// affectSockets applies action to a random half of the open connections of m.
func affectSockets(m *machine, action func(*socket)) (isAffected bool) {
	if m.process == nil {
		return false
	}
	for _, c := range m.process.sockets {
		if !c.isClosed && c.peer != nil && m.sim.drawBool(0.5) {
			action(c)
			isAffected = true
		}
	}
	return isAffected
}

func injectStall(m *machine, endTime time.Duration) bool {
	return affectSockets(m, func(c *socket) { drawItem(m.sim, []*socket{c, c.peer}).stallEndTime = endTime })
}

func injectReset(m *machine, _ time.Duration) bool {
	return affectSockets(m, func(c *socket) { c.closeWithCause(errReset) })
}

func injectReadStop(m *machine, endTime time.Duration) bool {
	m.readTime = max(m.readTime, endTime)
	return true
}
