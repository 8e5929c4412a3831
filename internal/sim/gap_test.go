package sim

import (
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

var gapSeedCount = flag.Int("sim.gaps", 60, "number of seeds of TestPropertiesHoldAtAnyGap")

// hasRandomGaps is true in a binary with randomGapEdits.
const hasRandomGaps = false

// randomGapEdits make all workers request gaps of 1 to 4.5 rounds and leads of 2 to 5, which change
// every few rounds. No small roster overloads its servers. Rounds resume within as many used rounds as usual.
var randomGapEdits = []testutil.Edit{
	testutil.ReplaceSource("internal/server/worker/close.go", "	r.list = &protocol.AuditList{",
		"draw := number / 11 * 0x9e3779b97f4a7c15 >> 32; request.Gap, request.LeadRounds = ledger.Gap(draw%8*min(draw>>8%3, 1)), uint8(2+number%7*draw%4)\n$0"),
	testutil.ReplaceSource("internal/sim/progress.go", "resumeTimeout = 5 *", "resumeTimeout = 4 * 5 *"),
	testutil.ReplaceSource("internal/sim/gap_test.go", "const hasRandomGaps = "+"false", "const hasRandomGaps = true"),
}

func TestPropertiesHoldAtAnyGap(t *testing.T) {
	testutil.SkipIfShort(t)
	binaryPath := filepath.Join(t.TempDir(), "sim.test")
	buildBinary(t, binaryPath, randomGapEdits...)
	output, err := runBinary(t, binaryPath, "-test.run=^TestSeeds$|InAGap$", fmt.Sprint("-sim.count=", *gapSeedCount), fmt.Sprint("-sim.first=", *firstSeed))
	if err != nil || !regexp.MustCompile(`\d{3} chain/gap`).MatchString(output) {
		t.Errorf("error is %v, expected none and at least 100 blocks with a gap", err)
	}
	t.Log(output)
	if output, err := runBinary(t, binaryPath, "-test.run=^TestRecordSeeds$", fmt.Sprint("-sim.count=", *gapSeedCount/15), fmt.Sprint("-sim.first=", *firstSeed)); err != nil {
		t.Errorf("sealed records: %v:\n%s", err, output)
	}
}

// Each of these bugs is harmless in a ledger that uses every round.
func TestBugsInNamedRoundsAreDetected(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		property Property
		edit     testutil.Edit
	}{
		"barrier counts round durations": {PropertyRetry, testutil.ReplaceSource("internal/member/public/barrier.go", "round, namedRounds)", "round, 0*namedRounds)")},
		"header drops named rounds":      {PropertyAgreement, testutil.ReplaceSource("internal/protocol/admission/naming.go", "= named | uint32(", "= uint32(")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			binaryPath := filepath.Join(t.TempDir(), "sim.test")
			buildBinary(t, binaryPath, append(slices.Clone(randomGapEdits), test.edit)...)
			output, _ := runBinary(t, binaryPath, "-test.run=InAGap$")
			if !regexp.MustCompile(fmt.Sprintf(`property %q violated`, test.property)).MatchString(output) {
				t.Fatalf("no scenario violated the property %q:\n%s", test.property, output)
			}
		})
	}
}

// delayOrdering separates the first group from the others until endTime. Each can still confirm its height.
func (s *simulation) delayOrdering(endTime time.Duration) {
	group, replicas := newMachineSet(s.listByGroup(0, RoleReplica)...), newMachineSet(s.listByRole(RoleReplica)...)
	s.network.faults = append(s.network.faults, pathFault{sources: group, destinations: replicas &^ group, endTime: endTime})
}

// runGapScenario calls injectFaults when the latest header names a round at least 6 ahead.
func runGapScenario(t *testing.T, injectFaults func(*simulation)) {
	if !hasRandomGaps {
		t.Skip("the binary lacks randomGapEdits")
	}
	runScenario(t, func(s *simulation) []*machine {
		s.runUntil(startupDuration)
		s.waitUntil(PropertyProgress, 10*time.Millisecond, func() error {
			if tip := s.chain.getTip(); s.chain.windowEnds[tip.Height] < tip.Round+6 {
				return errors.New("no gap is in force")
			}
			return nil
		})
		injectFaults(s)
		return nil
	})
}

// The properties forbid an attempt before the last round that the block at the restart names.
func TestRestartedMemberWaitsForTheNamedRoundsInAGap(t *testing.T) {
	runGapScenario(t, func(s *simulation) {
		m := s.listByRole(RoleMember)[0]
		m.killProcess(s.now)
		for range 12 {
			s.runUntil(s.now + time.Second)
			m.createRequest()
		}
	})
}

// The properties forbid a header that names fewer rounds than the one before it.
func TestNamedRoundsOutlastTheRequestInAGap(t *testing.T) {
	runGapScenario(t, func(s *simulation) { s.runUntil(s.now + 2*time.Minute) })
}

func TestMemberAttemptsWhileBlocksAreLateInAGap(t *testing.T) {
	runGapScenario(t, func(s *simulation) {
		members, tip := s.listByRole(RoleMember), s.chain.getTip()
		windowDuration := time.Duration(s.chain.windowEnds[tip.Height]-tip.Round) * time.Second
		s.runUntil(s.now + 200*time.Millisecond)
		s.delayOrdering(s.now + windowDuration)
		for endTime := s.now + windowDuration; s.now < endTime && s.result.Violation == nil; s.runUntil(s.now + time.Second) {
			for _, m := range members {
				m.createRequest()
			}
		}
		hasLateAttempt := slices.ContainsFunc(members, func(m *machine) bool { return m.process.attemptRound > tip.Round+3 })
		testutil.RequireEqual(t, "an attempt follows three round durations", hasLateAttempt, true)
	})
}
