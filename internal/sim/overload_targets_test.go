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

// missedTargets have one finite limit each, which some seeds exceed.
var missedTargets = map[string]loadScenario{
	"block_gap":      {3, 12, false, slowLinks, 30 * time.Second, RecoveryCost{never, 8 * time.Second, unlimitedCount, unlimitedCount, unlimitedCount}},
	"worker_changes": {3, 12, false, processorStall, time.Minute, RecoveryCost{never, never, unlimitedCount, recoveryLimits.WorkerChanges, unlimitedCount}},
}

// TestMissedTargets runs in the memoizing binary.
func TestMissedTargets(t *testing.T) {
	if !*hasLoad {
		t.Skip("-sim.load is not set")
	}
	for name, scenario := range missedTargets {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, newOptions(*firstSeed), *seedCount, func(options Options) Result {
				return runSchedule(options, func(s *simulation) { s.runLoadScenario(scenario) })
			})
		})
	}
}

func TestKnownIssueOverloadExceedsRecoveryTargets(t *testing.T) {
	binaryPath, errExcessCost := filepath.Join(t.TempDir(), "sim.test"), errors.New("a recovery exceeds its target")
	buildBinary(t, binaryPath)
	for name := range missedTargets {
		t.Run(name, func(t *testing.T) {
			output, err := runBinary(t, binaryPath, "-test.run=^TestMissedTargets$/"+name, "-test.cpu=4", "-sim.load", "-sim.count=32", "-sim.until="+string(PropertyRecovery))
			if violation := regexp.MustCompile(`seed \d+: .* the cost is .*`).FindString(output); violation != "" {
				err = fmt.Errorf("%w: %s", errExcessCost, violation)
			}
			t.Log(output)
			testutil.ExpectFailure(t, errExcessCost, err)
		})
	}
}
