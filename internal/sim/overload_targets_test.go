package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// overloadTargets have one finite limit each.
var overloadTargets = map[string]loadScenario{
	"block_gap":      {3, 12, false, slowLinks, 30 * time.Second, RecoveryCost{never, 8 * time.Second, unlimitedCount, unlimitedCount, unlimitedCount}},
	"starved_blocks": {3, 12, false, processorStall, time.Minute, RecoveryCost{never, 20 * time.Second, unlimitedCount, unlimitedCount, unlimitedCount}},
	"worker_changes": {3, 12, false, processorStall, time.Minute, RecoveryCost{never, never, unlimitedCount, recoveryLimits.WorkerChanges, unlimitedCount}},
}

// TestOverloadTargets runs in the memoizing binary.
func TestOverloadTargets(t *testing.T) {
	testutil.SkipIfShort(t)
	if !*hasLoad {
		t.Skip("-sim.load is not set")
	}
	for name, scenario := range overloadTargets {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, newOptions(*firstSeed), *seedCount, func(options Options) Result {
				return runSchedule(options, func(s *simulation) { s.runLoadScenario(scenario) })
			})
		})
	}
}

func runOverloadTarget(t *testing.T, name string) (output string, err error) {
	binaryPath := filepath.Join(t.TempDir(), "sim.test")
	buildBinary(t, binaryPath)
	output, err = runBinary(t, binaryPath, "-test.run=^TestOverloadTargets$/"+name, "-sim.load", "-sim.count=32", "-sim.until="+string(PropertyRecovery))
	t.Log(output)
	return output, err
}

func TestStarvedProcessorsCauseFewWorkerChanges(t *testing.T) {
	testutil.SkipIfShort(t)
	_, err := runOverloadTarget(t, "worker_changes")
	testutil.RequireSuccess(t, err)
}

func TestKnownIssueOverloadExceedsRecoveryTargets(t *testing.T) {
	testutil.SkipIfShort(t)
	output, err := runOverloadTarget(t, "block_gap")
	expectExcessCost(t, output, err)
}

func TestKnownIssueStarvedSmallLedgerHasFewBlocks(t *testing.T) {
	testutil.SkipIfShort(t)
	output, err := runOverloadTarget(t, "starved_blocks")
	expectExcessCost(t, output, err)
}

var excessCostPattern = regexp.MustCompile(`seed \d+: .* the cost is .*`)

// expectExcessCost takes the results of runBinary.
func expectExcessCost(t *testing.T, output string, err error) {
	errExcessCost := errors.New("a recovery exceeds its target")
	if violation := excessCostPattern.FindString(output); violation != "" {
		err = fmt.Errorf("%w: %s", errExcessCost, violation)
	}
	testutil.ExpectFailure(t, errExcessCost, err)
}

// A seed keeps its cluster and its first faults when the code changes, but not its exact timing.
func TestSeedsThatFailedEarlier(t *testing.T) {
	testutil.SkipIfShort(t)
	binaryPath := filepath.Join(t.TempDir(), "sim.test")
	buildBinary(t, binaryPath)
	for seed, isLoadSeed := range map[int]bool{20851: false, 21094: false, 701292: false, 701379: false, 701406: false, 701499: false, 13: true, 34: true, 56: true} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if output, err := runBinary(t, binaryPath, fmt.Sprint("-sim.first=", seed), "-sim.count=1", fmt.Sprint("-sim.load=", isLoadSeed)); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}

// Seed 701858 has an outage of all replicas, and one group's disks are empty afterwards. Any change of
// the nodes' code moves the random draws, so the test takes the first variant with a violation.
func TestKnownIssueRoundsResumeLateAfterAnOutageWithEmptyDisks(t *testing.T) {
	t.Parallel()
	const variantCount = 320
	var err error
	for options := newOptions(701858); err == nil && options.Variant < variantCount; options.Variant++ {
		if result := Run(options); result.Violation != nil {
			err = result.Violation
			if result.Violation.Property == PropertyResumption && result.ResumeDelay > resumeTimeout {
				err = fmt.Errorf("%w: %w", errLateResumption, err)
			}
		}
	}
	testutil.ExpectFailure(t, errLateResumption, err)
}
