//go:build linux

// Package wire checks on captured packets that a member's traffic does not show
// whether it writes. docs/leakcheck.md describes the method.
package wire

import (
	"errors"
	"flag"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/tools/leakcheck"
	"meridian.example/meridian/ledger"
)

var isLong = flag.Bool("long", false, "observe more than 100,000 member-rounds, which takes about 28 minutes")

const (
	longMemberCount, longRoundCount   = 48, 64
	shortMemberCount, shortRoundCount = 16, 12
)

var (
	defaultSendWindow = ledger.DefaultParameters().SendWindow
	faultCycle        = []fault{noFault, noFault, failoverFault, noFault, pauseFault}
)

func prepareExecutable(t *testing.T, edits ...testutil.Edit) string {
	capture, err := leakcheck.StartCapture("lo", nil, nil)
	if errors.Is(err, leakcheck.ErrCaptureUnavailable) && os.Getenv("CI") == "" {
		t.Skipf("traffic is NOT checked for leaks: %v", err)
	}
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, capture.Close())
	return testutil.BuildExecutable(t, slices.Concat(wireEdits, edits)...)
}

func TestWire(t *testing.T) {
	testutil.SkipIfShort(t)
	executable := prepareExecutable(t)
	roundDuration = testutil.ScaleRoundDuration(t, minRoundDuration, roundProcessorTime)
	runSubtest := func(name string, test func(*testing.T, string)) {
		t.Run(name, func(t *testing.T) { test(t, executable) })
	}
	if *isLong {
		runSubtest("scenarios", checkScenariosLong)
		runSubtest("planted_delay", checkPlantedDelayLong)
		runSubtest("zero_window", measureZeroWindow)
	} else {
		runSubtest("scenarios", checkScenariosShort)
		runSubtest("planted_delay", checkPlantedDelayShort)
	}
}

func sumResults(results []result) (total result, pairs []leakcheck.Pair) {
	for _, r := range results {
		pairs = append(pairs, r.Pair)
		total.attemptCount += r.attemptCount
		total.collisionCount += r.collisionCount
		total.refusalCount += r.refusalCount
		total.searchCount += r.searchCount
		total.catchUpCount += r.catchUpCount
		total.regularCounts[0] += r.regularCounts[0]
		total.regularCounts[1] += r.regularCounts[1]
	}
	return total, pairs
}

func analyzeResults(t *testing.T, title string, results []result) *leakcheck.Report {
	total, pairs := sumResults(results)
	report, err := leakcheck.Analyze(pairs)
	testutil.RequireSuccess(t, err)
	t.Logf("%s: %d attempts, %d collisions, %d refused batches; regular rounds: %d active, %d idle\n%v",
		title, total.attemptCount, total.collisionCount, total.refusalCount, total.regularCounts[0], total.regularCounts[1], report)
	return report
}

func splitByTransport(results []result) map[string][]result {
	subsets := map[string][]result{"TCP": nil, "datagrams": nil}
	for _, r := range results {
		name := "TCP"
		if usesDatagrams(r.Unit) {
			name = "datagrams"
		}
		subsets[name] = append(subsets[name], r)
	}
	return subsets
}

// listLeakingTransports fits one classifier per transport that has enough pairs.
func listLeakingTransports(t *testing.T, title string, results []result) (leaking []string) {
	for name, subset := range splitByTransport(results) {
		if len(subset) >= leakcheck.MinPairCount && analyzeResults(t, title+" with "+name, subset).HasLeak {
			leaking = append(leaking, name)
		}
	}
	return leaking
}

// analyzeScenarios fits one classifier per scenario and lists the scenarios that leak.
func analyzeScenarios(t *testing.T, results []result) (leaking []string) {
	scenarios := map[string][]result{}
	for _, r := range results {
		scenarios[r.scenario] = append(scenarios[r.scenario], r)
	}
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		if analyzeResults(t, name, scenarios[name]).HasLeak {
			leaking = append(leaking, name)
		}
	}
	return leaking
}

// checkCoverage requires that results include every kind of event that could leak.
func checkCoverage(t *testing.T, results []result) {
	total, _ := sumResults(results)
	counts := map[string]int{
		"collisions": total.collisionCount, "searches": total.searchCount, "catch-up connections": total.catchUpCount,
		"refused batches": total.refusalCount,
	}
	for name, subset := range splitByTransport(results) {
		if len(subset) < leakcheck.MinPairCount {
			t.Errorf("%d pairs use %s, and the analysis needs %d", len(subset), name, leakcheck.MinPairCount)
		}
		total, _ := sumResults(subset)
		counts["regular active rounds with "+name], counts["regular idle rounds with "+name] = total.regularCounts[0], total.regularCounts[1]
	}
	t.Logf("coverage: %v", counts)
	for name, count := range counts {
		if count == 0 {
			t.Errorf("the trials have no %s", name)
		}
	}
}

func checkScenariosShort(t *testing.T, executable string) {
	b := openTestbed(t, executable, shortMemberCount, newParameters(defaultSendWindow, true))
	// Half of the members crash in this trial, so its rounds are void and leave no gap.
	withoutGap := catchUpWorkload
	withoutGap.needsCatchUp = false
	// Each transport has half of the pairs, so two passes give each 48.
	for range 2 {
		for _, f := range faultCycle {
			b.runTrial(mixedWorkloads, f, shortRoundCount)
		}
		b.runTrial([]workload{collisionWorkload, withoutGap}, noFault, 2*shortRoundCount)
	}
	checkCoverage(t, b.results)
	if analyzeResults(t, "all scenarios", b.results).HasLeak || len(listLeakingTransports(t, "all scenarios", b.results)) > 0 {
		t.Error("the traffic depends on the members' activity")
	}
}

func checkScenariosLong(t *testing.T, executable string) {
	var results []result
	t.Run("production_table", func(t *testing.T) {
		b := openTestbed(t, executable, longMemberCount, newParameters(defaultSendWindow, false))
		for trial := range 31 {
			b.runTrial(mixedWorkloads, faultCycle[trial%len(faultCycle)], longRoundCount)
		}
		results = b.results
	})
	t.Run("small_table", func(t *testing.T) {
		b := openTestbed(t, executable, longMemberCount, newParameters(defaultSendWindow, true))
		for range 3 {
			b.runTrial([]workload{collisionWorkload}, noFault, longRoundCount)
		}
		results = append(results, b.results...)
	})
	if leaking := append(analyzeScenarios(t, results), listLeakingTransports(t, "all scenarios", results)...); len(leaking) > 0 {
		t.Errorf("scenarios %q leak", leaking)
	}
	checkCoverage(t, results)
	report := analyzeResults(t, "all scenarios", results)
	if report.HasLeak || report.RoundAUC.High > leakcheck.MaxAUC || report.SampleCount < 100_000 {
		t.Errorf("AUC is %v over %d member-rounds and leak is %t; expected at most %v over 100,000 and no leak",
			report.RoundAUC, report.SampleCount, report.HasLeak, leakcheck.MaxAUC)
	}
}

// measureZeroWindow reports the residual dependence that the send window masks. It
// asserts frame sizes and counts only.
func measureZeroWindow(t *testing.T, executable string) {
	b := openTestbed(t, executable, longMemberCount/2, newParameters(0, false))
	for range 16 {
		b.runTrial([]workload{steadyWorkload, batchWorkload, steadyWorkload, oneCoreWorkload}, noFault, longRoundCount/2)
	}
	analyzeScenarios(t, b.results)
	analyzeResults(t, "all scenarios", b.results)
}

func plantDelay(members []*devnet.Member, delay time.Duration) {
	for _, member := range members {
		member.Environment = append(member.Environment, plantedDelayVariable+"="+delay.String())
	}
}

func checkPlantedDelayLong(t *testing.T, executable string) {
	b := openTestbed(t, executable, longMemberCount, newParameters(defaultSendWindow, false))
	plantDelay(b.Members, time.Millisecond)
	for range 10 {
		b.runTrial([]workload{steadyWorkload}, noFault, longRoundCount)
	}
	report := analyzeResults(t, "planted delay", b.results)
	if effect := report.Effects[0]; report.RoundAUC.Value <= leakcheck.MaxAUC || effect.PValue > leakcheck.FalseAlarmRate {
		t.Errorf("AUC is %v and the lowest p-value is %g, expected above %v and below %g", report.RoundAUC, effect.PValue, leakcheck.MaxAUC, leakcheck.FalseAlarmRate)
	}
}

// checkPlantedDelayShort has no send window, which would take 20,000 member-rounds
// to average out. It adds trials until it detects the delay, so noise costs only time.
func checkPlantedDelayShort(t *testing.T, executable string) {
	const maxTrialCount = 200
	b := openTestbed(t, executable, 13, newParameters(0, true))
	plantDelay(b.Members, time.Millisecond)
	// Members that send at the same instant on two cores would delay each other.
	b.phaseStep = 6 * time.Millisecond
	for _, member := range b.Members {
		member.Environment = append(member.Environment, sendPhaseVariable+"="+b.getSendPhase(member).String())
	}
	// The command checks the unpaired member meanwhile, with far less data.
	unpaired := b.Members[len(b.Members)-1:]
	plantDelay(unpaired, 50*time.Millisecond)
	unpaired[0].Environment = append(unpaired[0].Environment, sendLeadVariable+"=100ms")
	b.prepareSubjects([]workload{steadyWorkload})
	var command sync.WaitGroup
	defer command.Wait()
	command.Go(func() { requireCommandDetectsLeak(t, executable, unpaired[0]) })
	for len(listLeakingTransports(t, "planted delay", b.results)) < 2 {
		if b.trialCount == maxTrialCount {
			t.Fatalf("the planted delay was not detected with both transports in %d trials", maxTrialCount)
		}
		b.runTrial([]workload{steadyWorkload}, noFault, 5)
	}
}
