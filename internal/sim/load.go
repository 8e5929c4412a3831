package sim

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/ledger"
)

const (
	// A roster of scaledMemberCount stands for 6,000 members. With 15 replicas it fits a machineSet.
	scaledMemberCount = 48
	// serverLoadDivisor gives the messages between its servers the share of the load that they have with 6,000.
	serverLoadDivisor = 16
	// Smaller rosters run on servers with these real rates, in bytes per second.
	realLinkRate, realProcessorRate = 125e6, 400e6
	// After the loss of one server, a scaled roster's submissions need these shares of the others' resources.
	provisionedLinkUse, provisionedProcessorUse = 0.6, 0.4
	// A link is provisioned for at least minProvisionedSize bytes per member and round, since it also carries the blocks.
	minProvisionedSize = 13000
	// The cluster starts within startupDuration. Its needs are then measured for needDuration.
	startupDuration, needDuration = 8 * time.Second, 4 * time.Second
	loadRequestInterval           = 300 * time.Millisecond
)

// loadScenario is a run with limited links and processors, and one fault.
type loadScenario struct {
	replicaCount, memberCount int
	// isWorldwide gives the last third of the members a round trip of 250 ms with 0.5% loss, and the others 30 ms.
	isWorldwide   bool
	fault         loadFault
	faultDuration time.Duration
	limits        RecoveryCost
}

// loadFault is a fault of a loadScenario. inject starts it, and it ends at endTime.
type loadFault struct {
	name   string
	inject func(s *simulation, endTime time.Duration)
}

var (
	aggregatorLoss = loadFault{"loss of the aggregators", func(s *simulation, endTime time.Duration) {
		s.cutOffMachines(func(m *machine) bool { return m.role == RoleReplica && m.process.server.GetStatus().IsAggregator }, endTime)
	}}
	replicaLoss = loadFault{"loss of one replica per group", func(s *simulation, endTime time.Duration) {
		s.cutOffMachines(func(m *machine) bool { return slices.Contains(s.listByIndex(1), m) }, endTime)
	}}
	memberLoss = loadFault{"loss of a third of the members", func(s *simulation, endTime time.Duration) {
		s.cutOffMachines(func(m *machine) bool { return slices.Contains(s.listFarMembers(), m) }, endTime)
	}}
	slowLinks = loadFault{"links at 60%", func(s *simulation, endTime time.Duration) {
		s.limitResources(s.listByRole(RoleReplica), (*machine).listLinks, 0.6, endTime)
	}}
	oneSlowLink = loadFault{"one link at 60%", func(s *simulation, endTime time.Duration) {
		s.limitResources(s.listByIndex(1)[:1], (*machine).listLinks, 0.6, endTime)
	}}
	slowProcessors = loadFault{"processors at 60%", func(s *simulation, endTime time.Duration) {
		s.limitResources(s.listByRole(RoleReplica), (*machine).listProcessors, 0.6, endTime)
	}}
	processorStall = loadFault{"processors at 25%", func(s *simulation, endTime time.Duration) {
		s.limitResources(s.listByRole(RoleReplica), (*machine).listProcessors, 0.25, endTime)
	}}
	loadFaults = []loadFault{aggregatorLoss, replicaLoss, memberLoss, slowLinks, oneSlowLink, slowProcessors, processorStall}
)

// RunLoad is Run for a random loadScenario.
func RunLoad(options Options) Result {
	return runSchedule(options, func(s *simulation) {
		s.runLoadScenario(loadScenario{
			replicaCount: drawItem(s, []int{3, 3, 5}), memberCount: drawItem(s, []int{12, scaledMemberCount}), isWorldwide: s.drawBool(0.5),
			fault: loadFaults[options.Seed%uint64(len(loadFaults))], faultDuration: s.drawDuration(2*time.Second, time.Minute), limits: recoveryLimits,
		})
	})
}

func (s *simulation) runLoadScenario(scenario loadScenario) {
	s.result.Scenario = fmt.Sprintf("%s for %.0f s, 3 x %d replicas, %d members, worldwide %t",
		scenario.fault.name, scenario.faultDuration.Seconds(), scenario.replicaCount, scenario.memberCount, scenario.isWorldwide)
	s.buildLoadCluster(scenario)
	startTime := startupDuration + needDuration + s.drawDuration(0, time.Second)
	s.faults.endTime = startTime + scenario.faultDuration
	s.scheduleRequests()
	for requestTime := startupDuration; requestTime < s.faults.endTime; requestTime += loadRequestInterval {
		s.scheduleAt(requestTime, drawItem(s, s.listByRole(RoleMember)).createRequest)
	}
	s.runUntil(startTime - needDuration)
	s.resetByteCounts()
	s.recovery = newRecoveryMeter(s)
	s.runUntil(startTime)
	s.recovery.endBaseline()
	s.logf("FAULT %s", s.result.Scenario)
	scenario.fault.inject(s, s.faults.endTime)
	s.runUntil(s.faults.endTime)
	s.recovery.checkRecovery(scenario.limits)
	height := s.chain.getTip().Height
	s.waitUntil(PropertyProgress, 500*time.Millisecond, func() error { return s.findUnfinishedWork(height) })
}

// resetByteCounts starts the measurement on which limitResources relies.
func (s *simulation) resetByteCounts() {
	for _, m := range s.machines {
		m.egress.byteCount, m.ingress.byteCount, m.processor.byteCount = 0, 0, 0
	}
}

func (s *simulation) buildLoadCluster(scenario loadScenario) {
	parameters := ledger.DefaultParameters()
	parameters.ProjectionCount, parameters.CellCount, parameters.WriteCount, parameters.RoundCapacity = 2, 16, 2, 20
	s.buildLoadClusterWith(scenario, parameters)
}

func (s *simulation) buildLoadClusterWith(scenario loadScenario, parameters ledger.Parameters) {
	s.buildCluster(ledgertest.Options{Seed: s.options.Seed, ReplicaCount: scenario.replicaCount, MemberCount: scenario.memberCount, Parameters: parameters})
	s.network = network{maxDelay: time.Millisecond, maxQueuedFrames: transport.MaxQueuedFrames, hasPackets: true, isScaled: scenario.memberCount == scaledMemberCount}
	submissionSize := submission.GetEarlySize(parameters) + submission.GetLateSize(parameters)
	memberCount := float64(scenario.memberCount) / float64(scenario.replicaCount-1)
	for _, m := range s.listByRole(RoleReplica) {
		m.declaredRate, m.processor.rate = realLinkRate, realProcessorRate
		if s.network.isScaled {
			m.declaredRate, m.processor.rate = memberCount*float64(max(submissionSize, minProvisionedSize))/provisionedLinkUse, memberCount*float64(submissionSize)/provisionedProcessorUse
		}
		m.egress.rate, m.ingress.rate = m.declaredRate, m.declaredRate
	}
	if scenario.isWorldwide {
		for _, m := range s.listByRole(RoleMember) {
			m.pathDelay = 15 * time.Millisecond
		}
		for _, m := range s.listFarMembers() {
			m.pathDelay, m.lossProbability = 125*time.Millisecond, 0.005
		}
	}
}

func (s *simulation) listFarMembers() []*machine {
	members := s.listByRole(RoleMember)
	return members[len(members)*2/3:]
}

func (s *simulation) cutOffMachines(isSelected func(*machine) bool, endTime time.Duration) {
	for _, m := range s.listMachines(isSelected) {
		injectIsolation(m, endTime)
	}
}

func (m *machine) listLinks() []*resource      { return []*resource{&m.egress, &m.ingress} }
func (m *machine) listProcessors() []*resource { return []*resource{&m.processor} }

// limitResources gives each listed resource of machines fraction of the rate that the busiest
// of them has needed, until endTime.
func (s *simulation) limitResources(machines []*machine, listResources func(*machine) []*resource, fraction float64, endTime time.Duration) {
	var resources []*resource
	for _, m := range machines {
		resources = append(resources, listResources(m)...)
	}
	maxByteCount := slices.MaxFunc(resources, func(a, b *resource) int { return a.byteCount - b.byteCount }).byteCount
	for _, r := range resources {
		usualRate := r.rate
		r.rate = fraction * float64(maxByteCount) / needDuration.Seconds()
		s.scheduleAt(endTime, func() { r.rate = usualRate })
	}
}
