package sim

import (
	"crypto/subtle"
	"flag"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// defaultSeedCount is the size of the default range. A range of at least this
// size must reach the expected coverage.
const defaultSeedCount = 250

var (
	firstSeed    = flag.Uint64("sim.first", 0, "first seed of TestSeeds")
	seedCount    = flag.Int("sim.count", 0, "number of seeds of TestSeeds")
	logLevel     = flag.Int("sim.log", 0, "1 prints faults, blocks and node logs, and 2 also frames; use it with -sim.count=1")
	stopProperty = flag.String("sim.until", "", "start no further seed after a violation of this property")
	unsyncedRole = flag.String("sim.unsynced", "", "replica or member: the role whose disks ignore fsync")
	hasLoad      = flag.Bool("sim.load", false, "limit links and processors, and check the cost of a recovery")
	outputPath   = flag.String("sim.output", "", "absolute path at which TestBuildBinary writes the memoizing test binary")
)

func TestMain(m *testing.M) {
	// A run has a small live heap and allocates quickly.
	debug.SetGCPercent(400)
	m.Run()
}

// newOptions returns the options that the flags select for seed.
func newOptions(seed uint64) Options {
	options := Options{Seed: seed, LogsFrames: *logLevel > 1, UnsyncedRole: Role(*unsyncedRole)}
	if *logLevel > 0 {
		options.Log = os.Stdout
	}
	return options
}

// summary combines the results of a range of seeds, in any order.
type summary struct {
	mutex        sync.Mutex
	traceHash    ledger.Hash
	coverage     map[string]int
	resumeDelays []time.Duration
	isStopped    atomic.Bool
}

func (s *summary) addResult(result Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	subtle.XORBytes(s.traceHash[:], s.traceHash[:], result.TraceHash[:])
	s.coverage["seeds"]++
	for name, count := range result.Coverage {
		s.coverage[name] += count
	}
	if result.ResumeDelay > 0 {
		s.resumeDelays = append(s.resumeDelays, result.ResumeDelay)
	}
}

// runSeeds runs count seeds from first.Seed on all cores.
func runSeeds(t *testing.T, first Options, count int, runSeed func(Options) Result) *summary {
	total := &summary{coverage: map[string]int{}}
	parallel.ForEach(count, func(index int) {
		if total.isStopped.Load() {
			return
		}
		options := first
		options.Seed += uint64(index)
		result := runSeed(options)
		if result.Scenario != "" {
			t.Logf("seed %d: %s: %v", options.Seed, result.Scenario, result.Recovery)
		}
		if result.Coverage[hiddenDecisionEvent] > 0 {
			// A replica that recovers too slowly from a lost disk also causes this wait.
			t.Logf("seed %d: %s", options.Seed, hiddenDecisionEvent)
		}
		total.addResult(result)
		if result.Violation != nil {
			t.Errorf("seed %d: %v", options.Seed, result.Violation)
			total.isStopped.CompareAndSwap(false, result.Violation.Property == Property(*stopProperty))
		}
	})
	return total
}

// TestSeeds runs the range that the flags select.
func TestSeeds(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("-sim.count is not set")
	}
	if *hasLoad {
		runSeeds(t, newOptions(*firstSeed), *seedCount, RunLoad)
		return
	}
	total := runSeeds(t, newOptions(*firstSeed), *seedCount, Run)
	for _, name := range slices.Sorted(maps.Keys(total.coverage)) {
		t.Logf("%9d %s", total.coverage[name], name)
	}
	if delays := total.resumeDelays; len(delays) > 0 {
		slices.Sort(delays)
		t.Logf("resume delay of %d seeds: median %v, p99 %v, maximum %v", len(delays), delays[len(delays)/2], delays[len(delays)*99/100], slices.Max(delays))
	}
	t.Logf("trace hash %s", total.traceHash)
	if total.coverage["seeds"] >= defaultSeedCount {
		checkCoverage(t, total.coverage)
	}
}

func TestDefaultRange(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "sim.test")
	buildBinary(t, binaryPath)

	for name, arguments := range map[string][]string{
		"properties hold":     {"-sim.count=" + strconv.Itoa(defaultSeedCount)},
		"recovery is bounded": {"-sim.load", "-test.run=^TestLoadScenarios$"},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.SkipIfShort(t)
			output, err := runBinary(t, binaryPath, arguments...)
			if t.Log(output); err != nil {
				t.Error(err)
			}
		})
	}
	// The two runs differ in their process, memoization, logging and core count.
	t.Run("seed determines trace", func(t *testing.T) {
		const count = 6
		expected := runSeeds(t, Options{Log: io.Discard}, count, Run).traceHash
		if output, _ := runBinary(t, binaryPath, "-test.cpu=1", "-sim.count="+strconv.Itoa(count)); expected == (ledger.Hash{}) || !strings.Contains(output, expected.String()) {
			t.Errorf("expected the nonzero trace hash %s in the output:\n%s", expected, output)
		}
	})
}
