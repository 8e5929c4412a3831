package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const (
	// A run is measured for slowRunDuration. Its fault begins after slowFaultOffset and lasts for half of it.
	slowRunDuration, slowFaultOffset = time.Minute, 15 * time.Second
	// settleDuration lets the far members reach their lead before a measurement.
	settleDuration = 16 * time.Second
	// maxExtraLatency is the most by which one slow server per group may raise the p99 of a run.
	maxExtraLatency = time.Second
	// maxOnsetLatency bounds the cases that miss that target, and maxFailoverLatency those of stoppedAggregators.
	maxOnsetLatency, maxFailoverLatency = 4500 * time.Millisecond, 2500 * time.Millisecond
)

// stoppedAggregators matches the cases in which far members lose two rounds, because they have encrypted
// for both to the key of an aggregator that fails.
var stoppedAggregators = regexp.MustCompile("^(disk/one aggregator|(.* partition|repeated cuts)/.*aggregator)")

// slowFault makes one server slow until endTime. An alarm of kind alarm must name that server.
type slowFault struct {
	alarm  telemetry.AlarmKind
	inject func(m *machine, endTime time.Duration)
}

var slowFaults = map[string]slowFault{
	"link":   {telemetry.AlarmLinkOverload, func(m *machine, endTime time.Duration) { m.divideRates(m.listLinks(), 3, endTime) }},
	"egress": {telemetry.AlarmLinkOverload, func(m *machine, endTime time.Duration) { m.divideRates([]*resource{&m.egress}, 3, endTime) }},
	"processors": {telemetry.AlarmProcessorOverload, func(m *machine, endTime time.Duration) {
		m.divideRates(m.listProcessors(), 3, endTime)
	}},
	"disk": {telemetry.AlarmDiskOverload, func(m *machine, _ time.Duration) {
		m.diskFault = func(call memfs.Call) memfs.Fault {
			if isSyncCall(call) {
				m.process.blockOnDisk(m.process.getTime() + 400*time.Millisecond)
			}
			return memfs.FaultNone
		}
	}},
	"outbound partition": {telemetry.AlarmUnreachableServer, func(m *machine, endTime time.Duration) {
		m.sim.network.faults = append(m.sim.network.faults, pathFault{sources: newMachineSet(m), destinations: newMachineSet(m.sim.listByRole(serverRoles...)...), endTime: endTime})
	}},
	"inbound partition": {telemetry.AlarmUnreachableServer, func(m *machine, endTime time.Duration) {
		m.sim.network.faults = append(m.sim.network.faults, pathFault{sources: newMachineSet(m.sim.listByRole(serverRoles...)...), destinations: newMachineSet(m), endTime: endTime})
	}},
	"repeated cuts":          {telemetry.AlarmLinkOverload, repeatFault(injectIsolation, 3*time.Second, 7*time.Second)},
	"repeated long freezes":  {telemetry.AlarmProcessorOverload, repeatFault(injectPause, 900*time.Millisecond, 3300*time.Millisecond)},
	"repeated short freezes": {telemetry.AlarmProcessorOverload, repeatFault(injectPause, 400*time.Millisecond, 1300*time.Millisecond)},
}

func (m *machine) divideRates(resources []*resource, divisor float64, endTime time.Duration) {
	for _, r := range resources {
		usualRate := r.rate
		r.rate /= divisor
		m.sim.scheduleAt(endTime, func() { r.rate = usualRate })
	}
}

// repeatFault returns the fault that applies inject for duration in every period.
func repeatFault(inject func(*machine, time.Duration) bool, duration, period time.Duration) func(*machine, time.Duration) {
	return func(m *machine, endTime time.Duration) {
		for startTime := m.sim.now; startTime+duration <= endTime; startTime += period {
			m.sim.scheduleAt(startTime, func() { inject(m, startTime+duration) })
		}
	}
}

// injectNoise stops m for a fifth of the time, in bursts of exponentially distributed length.
func injectNoise(m *machine, meanBurst time.Duration) {
	s := m.sim
	burst := time.Duration(s.random.ExpFloat64() * float64(meanBurst))
	s.scheduleAfter(time.Duration(s.random.ExpFloat64()*float64(4*meanBurst)), func() {
		injectPause(m, s.now+burst)
		s.scheduleAfter(burst, func() { injectNoise(m, meanBurst) })
	})
}

// memberTrace has the times at which a member sent each late part and stored each block.
type memberTrace struct {
	rounds     []uint64
	sendTimes  []time.Duration
	storeTimes map[uint64]time.Duration
	height     uint64
}

// serviceMeter samples all nodes, and derives what a run has cost the members.
type serviceMeter struct {
	// changeRounds has the tip's round at each group's latest change of aggregator. One change
	// per group and run is not counted if isDemotionRequired explains it.
	changeRounds      [ledger.GroupCount]uint64
	hasExemptedChange [ledger.GroupCount]bool
	sim               *simulation
	startTime         time.Duration
	startRound        uint64
	traces            map[*machine]*memberTrace
	aggregators       [ledger.GroupCount]*machine
	// aggregatorChanges counts how often a replica has taken over the role in each group.
	aggregatorChanges [ledger.GroupCount]int
}

// serviceCost describes one measurement.
type serviceCost struct {
	p50, p99, maxLatency time.Duration
	// nearP99 leaves out the far members.
	nearP99           time.Duration
	voidCount         int
	aggregatorChanges [ledger.GroupCount]int
	// wrongAlarms describes the slow servers that an alarm has not named as expected.
	wrongAlarms []string
	// workerChanges is the mean per member, over all groups.
	workerChanges float64
}

func (c serviceCost) String() string {
	return fmt.Sprintf("p50 %.2f s, p99 %.2f s, near p99 %.2f s, maximum %.2f s, %d rounds without a block, aggregator changes %v, %.2f worker changes per member",
		c.p50.Seconds(), c.p99.Seconds(), c.nearP99.Seconds(), c.maxLatency.Seconds(), c.voidCount, c.aggregatorChanges, c.workerChanges)
}

// startServiceMeter builds the reference network, calls prepare, and lets it settle.
func (s *simulation) startServiceMeter(prepare func(*simulation)) *serviceMeter {
	s.buildLoadCluster(loadScenario{replicaCount: 5, memberCount: scaledMemberCount, isWorldwide: true})
	s.runUntil(startupDuration)
	prepare(s)
	s.runUntil(s.now + settleDuration)
	s.recovery = newRecoveryMeter(s)
	meter := &serviceMeter{sim: s, startTime: s.now, startRound: s.chain.getTip().Round, traces: map[*machine]*memberTrace{}}
	for _, m := range s.listByRole(RoleMember) {
		meter.traces[m] = &memberTrace{storeTimes: map[uint64]time.Duration{}, height: m.process.checkedHeight}
	}
	meter.sampleNodes()
	meter.aggregatorChanges = [ledger.GroupCount]int{}
	return meter
}

func (meter *serviceMeter) sampleNodes() {
	s := meter.sim
	for m, trace := range meter.traces {
		if round := m.process.latePartRound; len(trace.rounds) == 0 || round != trace.rounds[len(trace.rounds)-1] {
			trace.rounds, trace.sendTimes = append(trace.rounds, round), append(trace.sendTimes, s.now)
		}
		for ; trace.height < m.process.checkedHeight; trace.height++ {
			trace.storeTimes[trace.height+1] = s.now
		}
	}
	isAggregator := func(m *machine) bool { return m.process != nil && m.process.server.GetStatus().IsAggregator }
	for group := range uint8(ledger.GroupCount) {
		// A replica that is cut off still claims the role, so the claim of another one decides.
		claimants := slices.DeleteFunc(s.listByGroup(group, RoleReplica), func(m *machine) bool { return !isAggregator(m) })
		if len(claimants) == 1 && claimants[0] != meter.aggregators[group] {
			s.logf("%s has become the aggregator", claimants[0].name)
			meter.aggregators[group] = claimants[0]
			if !meter.hasExemptedChange[group] && s.isDemotionRequired(meter.changeRounds[group]) {
				meter.hasExemptedChange[group] = true
			} else {
				meter.aggregatorChanges[group]++
			}
			meter.changeRounds[group] = s.chain.getTip().Round
		}
	}
	s.scheduleAfter(10*time.Millisecond, meter.sampleNodes)
}

// isDemotionRequired reports whether the aggregator that took over after changeRound has just had its second damaged
// table within ten rounds. The protocol then demotes it, and this small table is sometimes damaged by chance.
func (s *simulation) isDemotionRequired(changeRound uint64) bool {
	rounds := s.chain.damagedRounds
	last := len(rounds) - 1
	return last > 0 && rounds[last-1] > changeRound+2 && rounds[last] < rounds[last-1]+10 && s.chain.getTip().Round <= rounds[last]+1
}

// computeLatency returns the wait of an entry that m gets at submitTime. As in the writer, an
// attempt is repeated only after the member has stored a block of its round or a later one.
func (meter *serviceMeter) computeLatency(m *machine, submitTime time.Duration) time.Duration {
	s, trace := meter.sim, meter.traces[m]
	for readyTime := submitTime; ; {
		index, _ := slices.BinarySearch(trace.sendTimes, readyTime+1)
		if index == len(trace.rounds) {
			return s.now - submitTime
		}
		round := trace.rounds[index]
		height := slices.IndexFunc(s.chain.tips, func(tip ledger.Tip) bool { return tip.Round >= round })
		storeTime, isStored := trace.storeTimes[uint64(height)]
		if !isStored {
			return s.now - submitTime
		}
		isAuthor := func(sent *sentSubmission) bool { return sent.getAuthor() == m.name }
		if s.chain.tips[height].Round == round && slices.ContainsFunc(s.rounds.getRound(round).participants, isAuthor) {
			return storeTime - submitTime
		}
		readyTime = max(storeTime, trace.sendTimes[index])
	}
}

// finishMeasurement returns the cost since the meter's start, for an entry of each member every 50 ms.
func (meter *serviceMeter) finishMeasurement() serviceCost {
	s := meter.sim
	endTime, end := s.now, s.chain.getTip()
	blockCount := len(slices.DeleteFunc(slices.Clone(s.chain.tips), func(tip ledger.Tip) bool {
		return tip.Round <= meter.startRound || s.chain.isClosing(tip)
	}))
	cost := serviceCost{
		voidCount: int(end.Round-meter.startRound) - blockCount, aggregatorChanges: meter.aggregatorChanges,
		workerChanges: float64(s.recovery.workerChangeCount) / float64(len(meter.traces)),
	}
	s.runUntil(s.now + 8*time.Second)
	var latencies, nearLatencies []time.Duration
	for m := range meter.traces {
		isFar := slices.Contains(s.listFarMembers(), m)
		for submitTime := meter.startTime; submitTime < endTime; submitTime += 50 * time.Millisecond {
			latency := meter.computeLatency(m, submitTime)
			if !isFar {
				nearLatencies = append(nearLatencies, latency)
			}
			if latencies = append(latencies, latency); latency > 3*time.Second && (submitTime-meter.startTime)%time.Second == 0 {
				s.logf("an entry of %s at %v waits for %v", m.name, submitTime, latency.Round(time.Millisecond))
			}
		}
	}
	slices.Sort(latencies)
	slices.Sort(nearLatencies)
	cost.nearP99 = nearLatencies[len(nearLatencies)*99/100]
	cost.p50, cost.p99, cost.maxLatency = latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1]
	return cost
}

// measureSlowServers applies fault to the replicas that selectReplicas returns at its start.
func (s *simulation) measureSlowServers(fault slowFault, selectReplicas func(*serviceMeter) []*machine) serviceCost {
	meter := s.startServiceMeter(func(*simulation) {})
	s.runUntil(s.now + slowFaultOffset + s.drawDuration(0, time.Second))
	s.faults.endTime = s.now + slowRunDuration/2
	replicas := selectReplicas(meter)
	for _, m := range replicas {
		s.logf("FAULT at %s", m.name)
		fault.inject(m, s.faults.endTime)
	}
	s.runUntil(s.faults.endTime - time.Second)
	var wrongAlarms []string
	for _, m := range replicas {
		wrongAlarms = append(wrongAlarms, s.checkServerAlarms(m, fault.alarm, replicas)...)
	}
	s.runUntil(meter.startTime + slowRunDuration)
	cost := meter.finishMeasurement()
	cost.wrongAlarms = wrongAlarms
	return cost
}

// checkServerAlarms requires a healthy peer to name slow in an alarm of kind, and to blame no other resource
// of it. A server that is not ejected needs no alarm, since the limit on the p99 shows that it is harmless.
func (s *simulation) checkServerAlarms(slow *machine, kind telemetry.AlarmKind, faulty []*machine) (wrongAlarms []string) {
	peers := slices.DeleteFunc(s.listByGroup(slow.group, RoleReplica), func(m *machine) bool { return slices.Contains(faulty, m) })
	var kinds []telemetry.AlarmKind
	for _, alarm := range peers[0].process.server.Recorder().ListAlarms() {
		if strings.Contains(alarm.Message, slow.name) && (alarm.Kind == kind || strings.HasSuffix(string(alarm.Kind), "_overload")) {
			kinds = append(kinds, alarm.Kind)
		}
	}
	isEjected := slices.ContainsFunc(peers[0].process.server.ListReports(), func(r server.Report) bool { return r.Name == slow.name && r.IsEjected })
	if !slices.Equal(kinds, []telemetry.AlarmKind{kind}) && (isEjected || len(kinds) > 0) {
		wrongAlarms = append(wrongAlarms, fmt.Sprintf("the alarms about %s are %v, expected %s", slow.name, kinds, kind))
	}
	return wrongAlarms
}

var replicaSelections = map[string]func(*serviceMeter) []*machine{
	"aggregators": func(meter *serviceMeter) []*machine { return slices.Clone(meter.aggregators[:]) },
	"one aggregator": func(meter *serviceMeter) []*machine {
		return []*machine{drawItem(meter.sim, meter.aggregators[:])}
	},
	"other replicas": func(meter *serviceMeter) (replicas []*machine) {
		for group, aggregator := range meter.aggregators {
			others := slices.DeleteFunc(meter.sim.listByGroup(uint8(group), RoleReplica), func(m *machine) bool { return m == aggregator })
			replicas = append(replicas, drawItem(meter.sim, others))
		}
		return replicas
	},
}

// runMeasurement runs measure for the seeds that the flags select, and passes each cost to checkCost.
func runMeasurement(t *testing.T, measure func(*simulation) serviceCost, checkCost func(serviceCost) error) {
	runSeeds(t, newOptions(*firstSeed), max(*seedCount, 1), func(options Options) Result {
		return runSchedule(options, func(s *simulation) {
			cost := measure(s)
			t.Logf("seed %d: %v", options.Seed, cost)
			for _, description := range cost.wrongAlarms {
				s.reportViolation(PropertyRecovery, "%s", description)
			}
			if err := checkCost(cost); err != nil {
				s.reportViolation(PropertyRecovery, "%v", err)
			}
		})
	})
}

// TestSlowServers runs in the memoizing binary.
func TestSlowServers(t *testing.T) {
	if !*hasLoad {
		t.Skip("-sim.load is not set")
	}
	getHealthyCost := sync.OnceValue(func() (cost serviceCost) {
		runSchedule(Options{}, func(s *simulation) {
			cost = s.measureSlowServers(slowFault{}, func(*serviceMeter) []*machine { return nil })
		})
		t.Logf("healthy: %v", cost)
		return cost
	})
	for faultName, fault := range slowFaults {
		for selectionName, selectReplicas := range replicaSelections {
			t.Run(faultName+"/"+selectionName, func(t *testing.T) {
				t.Parallel()
				runMeasurement(t, func(s *simulation) serviceCost { return s.measureSlowServers(fault, selectReplicas) }, func(cost serviceCost) error {
					healthy, maxLatency := getHealthyCost(), maxOnsetLatency
					if stoppedAggregators.MatchString(faultName + "/" + selectionName) {
						maxLatency = maxFailoverLatency
					}
					switch {
					case slices.Max(cost.aggregatorChanges[:]) > 1 || cost.p99 > healthy.p99+maxLatency:
						return fmt.Errorf("the cost exceeds one change of aggregator and %v: %v", maxLatency, cost)
					case cost.p99 > healthy.p99+maxExtraLatency:
						return fmt.Errorf("the p99 is %v, expected at most %v", cost.p99, healthy.p99+maxExtraLatency)
					}
					return nil
				})
			})
		}
	}
}

// TestNoisyHosts runs in the memoizing binary.
func TestNoisyHosts(t *testing.T) {
	if !*hasLoad {
		t.Skip("-sim.load is not set")
	}
	const minuteCount = 3
	conditions := map[string]func(*simulation){
		// A far member's submission then fills most of what one connection carries, as that of a small roster does.
		"small packets": func(s *simulation) { s.network.packetSize = 300 },
	}
	for _, meanBurst := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
		conditions[fmt.Sprint("bursts of ", meanBurst)] = func(s *simulation) {
			for _, m := range s.machines {
				injectNoise(m, meanBurst)
			}
		}
	}
	for name, prepare := range conditions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runMeasurement(t, func(s *simulation) serviceCost {
				meter := s.startServiceMeter(prepare)
				s.runUntil(s.now + minuteCount*time.Minute)
				return meter.finishMeasurement()
			}, func(cost serviceCost) error {
				if changes := cost.aggregatorChanges; changes[0]+changes[1]+changes[2] > minuteCount || cost.workerChanges > minuteCount/10.0 {
					return fmt.Errorf("the changes exceed their limits in %d minutes: %v", minuteCount, cost)
				}
				return nil
			})
		})
	}
}

// runSlowServerTests runs the tests that arguments select in the memoizing binary.
func runSlowServerTests(t *testing.T, arguments ...string) (output string, err error) {
	testutil.SkipIfShort(t)
	binaryPath := filepath.Join(t.TempDir(), "sim.test")
	buildBinary(t, binaryPath)
	output, err = runBinary(t, binaryPath, append(arguments, "-sim.load")...)
	t.Log(output)
	return output, err
}

// longBursts is the case of TestNoisyHosts in which rounds last over a second.
const longBursts = "^TestNoisyHosts$/_100ms$"

// missedTargets are the cases of TestSlowServers that can lose whole rounds before the ejection.
const missedTargets = "^TestSlowServers$/^(link|egress)$|^TestSlowServers$/./^other_replicas$|^TestSlowServers$/^(disk|.*_partition|repeated_cuts)$/aggregator|^TestSlowServers$/^processors$/^aggregators$"

func TestSlowServersAndNoisyHostsMeetTheirTargets(t *testing.T) {
	_, err := runSlowServerTests(t, "-test.run=^(TestSlowServers|TestNoisyHosts)$", "-test.skip="+missedTargets+"|"+longBursts)
	testutil.RequireSuccess(t, err)
}

// expectViolations expects the tests that pattern selects to report violations that all begin with prefix.
func expectViolations(t *testing.T, pattern, prefix string) {
	errMissedTarget := errors.New("a figure exceeds its target")
	output, err := runSlowServerTests(t, "-test.run="+pattern)
	if violations := regexp.MustCompile(`violated at \S+ `+prefix+`.*`).FindAllString(output, -1); len(violations) > 0 && len(violations) == strings.Count(output, "violated at") {
		err = fmt.Errorf("%w: %s", errMissedTarget, violations[0])
	}
	testutil.ExpectFailure(t, errMissedTarget, err)
}

// These cases must still have the right alarms and one change of aggregator, and stay within maxOnsetLatency.
func TestKnownIssueSlowServersCostRoundsBeforeTheirEjection(t *testing.T) {
	expectViolations(t, missedTargets, "the p99 ")
}

func TestKnownIssueLongStallsOfAllHostsMoveMembers(t *testing.T) {
	expectViolations(t, longBursts, "the changes exceed ")
}
