package sim

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const (
	// With its table of 32 attempts, targetRequestInterval loads a scaled roster as the peak loads the default table.
	targetRequestInterval = 200 * time.Millisecond
	targetFaultDuration   = 30 * time.Second
	// Requests go on for targetTailDuration after the fault. The full rate must hold from maxFullRateDelay on.
	targetTailDuration, maxFullRateDelay = 30 * time.Second, 10 * time.Second
)

// overloadCost is what the clients of an overloaded ledger see.
type overloadCost struct {
	// latency is the 99th percentile from a request to its member's copy of the block, over the whole run.
	latency time.Duration
	// goodput is the share of the requests of the fault that is saved in as much time, from onsetDuration into the fault.
	goodput     float64
	maxBlockGap time.Duration
	// fullRateDelay is from the end of the fault until every round has a block for good.
	fullRateDelay time.Duration
}

func (c overloadCost) String() string {
	return fmt.Sprintf("{p99 %.1f s, goodput %.2f, block gap %.1f s, full rate after %.1f s}", c.latency.Seconds(), c.goodput, c.maxBlockGap.Seconds(), c.fullRateDelay.Seconds())
}

// overloadTarget gives a resource of all servers fraction of what they need.
type overloadTarget struct {
	listResources func(*machine) []*resource
	fraction      float64
	limits        overloadCost
}

var serviceTargets = map[string]overloadTarget{
	"processors at 85%": {(*machine).listProcessors, 0.85, overloadCost{6 * time.Second, 0.95, 5 * time.Second, maxFullRateDelay}},
	"processors at 60%": {(*machine).listProcessors, 0.6, overloadCost{10 * time.Second, 0.9, 5 * time.Second, maxFullRateDelay}},
	"processors at 30%": {(*machine).listProcessors, 0.3, overloadCost{never, 0.3, 10 * time.Second, maxFullRateDelay}},
	"links at 60%":      {(*machine).listLinks, 0.6, overloadCost{10 * time.Second, 0.9, 5 * time.Second, maxFullRateDelay}},
	"links at 30%":      {(*machine).listLinks, 0.3, overloadCost{never, 0.3, 10 * time.Second, maxFullRateDelay}},
}

// TestServiceTargets runs in the memoizing binary.
func TestServiceTargets(t *testing.T) {
	if !*hasLoad {
		t.Skip("-sim.load is not set")
	}
	for name, target := range serviceTargets {
		// In runs with an odd seed, a third of the members is far.
		for parity, distance := range []string{"near", "far"} {
			t.Run(distance+" "+name, func(t *testing.T) {
				t.Parallel()
				runSeeds(t, newOptions(*firstSeed), cmp.Or(*seedCount, 1), func(options Options) Result {
					options.Seed = 2*options.Seed + uint64(parity)
					return runSchedule(options, func(s *simulation) { s.checkServiceTarget(t, target) })
				})
			})
		}
	}
}

func (s *simulation) checkServiceTarget(t *testing.T, target overloadTarget) {
	cost, limits := s.measureOverload(target), target.limits
	t.Logf("%s, run %d: %v", t.Name(), s.options.Seed, cost)
	if cost.latency > limits.latency || cost.goodput < limits.goodput || cost.maxBlockGap > limits.maxBlockGap || cost.fullRateDelay > limits.fullRateDelay {
		s.reportViolation(PropertyRecovery, "the cost is %v, and the limits are %v", cost, limits)
	}
}

func runServiceTargets(t *testing.T, pattern string, seedCount int) (output string, err error) {
	binaryPath := filepath.Join(t.TempDir(), "sim.test")
	buildBinary(t, binaryPath)
	output, err = runBinary(t, binaryPath, "-test.run=^TestServiceTargets$/"+pattern, "-sim.load", fmt.Sprint("-sim.count=", seedCount))
	t.Log(output)
	return output, err
}

func TestSlowProcessorsMeetTheServiceTargets(t *testing.T) {
	testutil.SkipIfShort(t)
	_, err := runServiceTargets(t, "(near_processors|far_processors_at_30)", 1)
	testutil.RequireSuccess(t, err)
}

func TestKnownIssueFarMembersMissTheServiceTargets(t *testing.T) {
	testutil.SkipIfShort(t)
	output, err := runServiceTargets(t, "far_processors_at_(60|85)", 3)
	expectExcessCost(t, output, err)
}

func TestKnownIssueSlowLinksMissTheServiceTargets(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, pattern := range []string{"near_links_at_60", "near_links_at_30"} {
		t.Run(pattern, func(t *testing.T) {
			output, err := runServiceTargets(t, pattern, 1)
			expectExcessCost(t, output, err)
		})
	}
}

// overloadRequest is a request with the times of its creation and of its member's copy of its block.
type overloadRequest struct {
	*request
	author              *machine
	startTime, saveTime time.Duration
}

// overloadMeter follows the requests and the blocks of a run.
type overloadMeter struct {
	requests               []*overloadRequest
	tip                    ledger.Tip
	blockTime, maxBlockGap time.Duration
	// fullRateTime is when the first round began of the latest run of consecutive blocks.
	fullRateTime time.Duration
}

// poll runs periodically, and returns the number of unsaved requests.
func (m *overloadMeter) poll(s *simulation) (unsavedCount int) {
	for _, tip := range s.chain.tips[m.tip.Height+1:] {
		if tip.Round > m.tip.Round+1 {
			m.fullRateTime = s.rounds.getRound(tip.Round).startTime
		}
		m.tip, m.blockTime, m.maxBlockGap = tip, s.now, max(m.maxBlockGap, s.now-m.blockTime)
	}
	for _, r := range m.requests {
		if r.saveTime == 0 && r.location.Height != 0 && r.location.Height <= r.author.process.checkedHeight {
			r.saveTime = s.now
		} else if r.saveTime == 0 {
			unsavedCount++
		}
	}
	return unsavedCount
}

func (s *simulation) measureOverload(target overloadTarget) (cost overloadCost) {
	const onsetDuration = 5 * time.Second
	s.buildLoadClusterWith(loadScenario{replicaCount: 3, memberCount: scaledMemberCount, isWorldwide: s.options.Seed%2 == 1}, ledger.DefaultParameters().WithRosterSize(scaledMemberCount))
	s.network.hasRealPackets = true
	startTime := 2*startupDuration + needDuration + s.drawDuration(0, time.Second)
	endTime := startTime + targetFaultDuration
	s.runUntil(startTime - needDuration)
	s.resetByteCounts()
	s.traceLinks()
	s.scheduleAt(startTime, func() {
		s.logf("FAULT")
		s.limitResources(s.listByRole(RoleReplica), target.listResources, target.fraction, endTime)
	})
	s.scheduleAt(endTime, func() { s.logf("END of the fault") })
	meter := overloadMeter{tip: s.chain.getTip(), blockTime: s.now}
	for s.now < endTime+targetTailDuration && s.result.Violation == nil {
		author := drawItem(s, s.listByRole(RoleMember))
		meter.requests = append(meter.requests, &overloadRequest{request: author.submitUnorderedRequest(), author: author, startTime: s.now})
		s.runUntil(s.now + targetRequestInterval)
		meter.poll(s)
	}
	s.waitUntil(PropertyProgress, targetRequestInterval, func() error {
		if count := meter.poll(s); count > 0 {
			return fmt.Errorf("%d requests are not saved", count)
		}
		return nil
	})
	var latencies []time.Duration
	for _, r := range meter.requests {
		latencies = append(latencies, r.saveTime-r.startTime)
		s.logf("LAT %.1f %s at %.1f", (r.saveTime - r.startTime).Seconds(), r.author.name, r.startTime.Seconds())
		if r.saveTime > startTime+onsetDuration && r.saveTime <= endTime+onsetDuration {
			cost.goodput += float64(targetRequestInterval) / float64(targetFaultDuration)
		}
	}
	slices.Sort(latencies)
	cost.latency, cost.maxBlockGap, cost.fullRateDelay = latencies[len(latencies)*99/100], meter.maxBlockGap, max(0, meter.fullRateTime-endTime)
	return cost
}

// submitUnorderedRequest submits a public entry that waits for no other.
func (m *machine) submitUnorderedRequest() *request {
	m.createRequest()
	r := m.client.requests[len(m.client.requests)-1]
	r.orderingKey, r.predecessor = "", nil
	m.process.runStep(m.submitRequests)
	return r
}
