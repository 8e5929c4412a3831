package admission

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/ledger"
)

var (
	reportGeometries = flag.String("report", "", "print all measurements for these comma-separated geometries, each PROJECTIONSxCELLS/WRITES/CAPACITY, such as 2x181/8/80")
	reportSeedCount  = flag.Int("seeds", 9, "number of seeds per measurement of -report")
)

// measurement is one figure of one scenario, and its target with the default parameters.
type measurement struct {
	name     string
	scenario scenario
	measure  func(*simulation) float64
	// target is nil for a figure that is only reported.
	target *interval
}

type interval struct{ minimum, maximum float64 }

func requireAtMost(maximum float64) *interval  { return &interval{0, maximum} }
func requireAtLeast(minimum float64) *interval { return &interval{minimum, math.Inf(1)} }

func newJamScenario(jammerCount int, kind jamKind) scenario {
	return scenario{roundCount: 320, rate: peakRate, jammerCount: jammerCount, jamKind: kind}
}

// measureWorstGoodput returns the lowest 5-round mean from 10 rounds after the event on.
func measureWorstGoodput(s *simulation) float64 {
	worst := math.Inf(1)
	for round := eventRound + 10; round+4 <= s.roundCount; round++ {
		worst = min(worst, s.getGoodput(round, round+4))
	}
	return worst
}

func measureInitialGoodput(s *simulation) float64 { return s.getGoodput(eventRound, eventRound+9) }
func measureMeanGoodput(s *simulation) float64    { return s.getGoodput(eventRound, s.roundCount) }
func measureP99(s *simulation) float64            { return s.getP99(0) }
func measureQuietP99(s *simulation) float64       { return s.getP99(firstQuietMember) }
func measureSaveTime(s *simulation) float64       { return s.getSaveTime(eventRound + s.voidRoundCount) }
func measureDrainTime(s *simulation) float64      { return s.getDrainTime(eventRound + s.voidRoundCount) }

// measureQuietLatency returns a measure of the quiet members' entries that arrive in
// the 60 rounds from firstRound.
func measureQuietLatency(quantile, firstRound float64) func(*simulation) float64 {
	return func(s *simulation) float64 {
		return s.getLatency(quantile, func(entry simulatedEntry) bool {
			return entry.member >= firstQuietMember && entry.arrivalTime >= firstRound && entry.arrivalTime < firstRound+60
		})
	}
}

func measureRecoveryTime(s *simulation) float64 {
	return s.getRecoveryTime(eventRound + s.voidRoundCount + s.spoiledRoundCount)
}

func measureGoodputAfterSpoiling(s *simulation) float64 {
	return s.getGoodput(eventRound+s.spoiledRoundCount, eventRound+s.spoiledRoundCount+4)
}

func listMeasurements() []measurement {
	steady := scenario{roundCount: 660, rate: peakRate}
	batch := scenario{roundCount: 160, rate: peakRate, burstMemberCount: 1, burstSize: 500}
	overload := scenario{roundCount: 140, rate: peakRate, rateAfterEvent: 10 * peakRate}
	burst := scenario{roundCount: 70, rate: peakRate, burstMemberCount: 3000, burstSize: 1}
	pause := scenario{roundCount: 320, rate: peakRate, voidRoundCount: 60, emptyRoundCount: 1, decoyRate: meanDecoyRate}
	slowResumption, offPeakPause, risingPause, fallingPause, jammedPause := pause, pause, pause, pause, pause
	slowResumption.emptyRoundCount = 5
	offPeakPause.rate = 4.6
	jammedPause.rate, jammedPause.jammerCount = offPeakPause.rate, 60
	risingPause.rate, risingPause.rateAfterEvent = peakRate/2, peakRate
	fallingPause.rateAfterEvent = offPeakPause.rate
	shortPause := scenario{roundCount: 60, rate: peakRate, voidRoundCount: 2}
	spoiled := scenario{roundCount: 100, rate: peakRate, spoiledRoundCount: 5}
	longSpoiled := scenario{roundCount: 60, rate: peakRate, spoiledRoundCount: 30}
	return []measurement{
		{"40/s: retried attempts, %", steady, (*simulation).getRetryPercentage, requireAtMost(0.3)},
		{"40/s: p99, s", steady, measureP99, requireAtMost(1.1)},
		{"40/s: throttled rounds", steady, (*simulation).countThrottledRounds, requireAtMost(0)},
		{"batch of 500: saved after, s", batch, measureSaveTime, requireAtMost(70)},
		{"batch of 500: throttled rounds", batch, (*simulation).countThrottledRounds, requireAtMost(0)},
		{"400/s: worst goodput after 10 s", overload, measureWorstGoodput, requireAtLeast(60)},
		{"3,000 at once: goodput in the first 10 s", burst, measureInitialGoodput, nil},
		{"3,000 at once: worst goodput after 10 s", burst, measureWorstGoodput, requireAtLeast(60)},
		{"60 s pause: backlog saved after, s", pause, measureSaveTime, requireAtMost(120)},
		{"60 s pause without decoys: backlog saved after, s", scenario{roundCount: 320, rate: peakRate, voidRoundCount: 60}, measureSaveTime, requireAtMost(120)},
		{"60 s pause: drained after, s", pause, measureDrainTime, requireAtMost(120)},
		{"60 s pause: quiet p50 of the backlog, s", pause, measureQuietLatency(0.5, eventRound), nil},
		{"60 s pause: quiet p50 in the next 60 s, s", pause, measureQuietLatency(0.5, eventRound+60), nil},
		{"60 s pause: quiet p99 in the next 60 s, s", pause, measureQuietLatency(0.99, eventRound+60), nil},
		{"60 s pause, then 5 empty blocks: drained after, s", slowResumption, measureDrainTime, requireAtMost(120)},
		{"60 s pause at 4.6/s: drained after, s", offPeakPause, measureDrainTime, requireAtMost(15)},
		{"60 s pause, load rises from 20/s: drained after, s", risingPause, measureDrainTime, requireAtMost(120)},
		{"60 s pause, load falls to 4.6/s: drained after, s", fallingPause, measureDrainTime, requireAtMost(20)},
		{"60 s pause at 4.6/s, 60 jammers: drained after, s", jammedPause, measureDrainTime, requireAtMost(60)},
		{"2 s pause: backlog saved after, s", shortPause, measureSaveTime, requireAtMost(5)},
		{"5 spoiled rounds: goodput in the next 5 s", spoiled, measureGoodputAfterSpoiling, requireAtLeast(peakRate)},
		{"5 spoiled rounds: under 40 queued after, s", spoiled, measureRecoveryTime, requireAtMost(20)},
		{"30 spoiled rounds: goodput in the next 5 s", longSpoiled, measureGoodputAfterSpoiling, requireAtLeast(peakRate)},
		{"20 garbage jammers: quiet p99, s", newJamScenario(20, jamGarbage), measureQuietP99, requireAtMost(10)},
		{"20 garbage jammers: goodput", newJamScenario(20, jamGarbage), measureMeanGoodput, nil},
		{"60 garbage jammers: quiet p99, s", newJamScenario(60, jamGarbage), measureQuietP99, requireAtMost(10)},
		{"60 garbage jammers: goodput", newJamScenario(60, jamGarbage), measureMeanGoodput, requireAtLeast(35)},
		{"60 valid jammers: quiet p99, s", newJamScenario(60, jamValid), measureQuietP99, requireAtMost(10)},
		{"60 partial jammers: quiet p99, s", newJamScenario(60, jamPartial), measureQuietP99, requireAtMost(10)},
		{"60 intermittent jammers: quiet p99, s", newJamScenario(60, jamIntermittent), measureQuietP99, requireAtMost(10)},
		{"60 disjoint jammers: quiet p99, s", newJamScenario(60, jamDisjoint), measureQuietP99, requireAtMost(10)},
		{"60 disjoint jammers: goodput", newJamScenario(60, jamDisjoint), measureMeanGoodput, nil},
		{"130 garbage jammers: quiet p99, s", newJamScenario(130, jamGarbage), measureQuietP99, nil},
		{"130 garbage jammers: goodput", newJamScenario(130, jamGarbage), measureMeanGoodput, requireAtLeast(peakRate / 2)},
		{"200 garbage jammers: goodput", newJamScenario(200, jamGarbage), measureMeanGoodput, nil},
		{"300 garbage jammers: goodput", newJamScenario(300, jamGarbage), measureMeanGoodput, nil},
	}
}

func TestDefaultParametersMeetTargets(t *testing.T) {
	for _, m := range listMeasurements() {
		if m.target == nil {
			continue
		}
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				actual := m.measure(runSimulation(ledger.DefaultParameters(), m.scenario, seed))
				if actual < m.target.minimum || actual > m.target.maximum {
					t.Errorf("seed %d: got %.2f, expected %v to %v", seed, actual, m.target.minimum, m.target.maximum)
				}
			}
		})
	}
}

func parseGeometry(t *testing.T, text string) ledger.Parameters {
	t.Helper()
	p := ledger.DefaultParameters()
	if _, err := fmt.Sscanf(text, "%dx%d/%d/%d", &p.ProjectionCount, &p.CellCount, &p.WriteCount, &p.RoundCapacity); err != nil {
		t.Fatalf("geometry %q is not PROJECTIONSxCELLS/WRITES/CAPACITY: %v", text, err)
	}
	if err := p.Validate(); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestLargeTableCarriesTenTimesPeak(t *testing.T) {
	// The ten busiest members post 4.3 to 43 entries a round: near or above WriteCount.
	const firstMemberWithinAllowance = 10
	s := runSimulation(parseGeometry(t, "3x384/8/800"), scenario{roundCount: 160, rate: 10 * peakRate}, 0)
	if count := s.countThrottledRounds(); count != 0 {
		t.Errorf("%v rounds were throttled, expected 0", count)
	}
	if p99 := s.getP99(firstMemberWithinAllowance); p99 > 1.1 {
		t.Errorf("p99 is %.2f rounds, expected at most 1.1", p99)
	}
}

func TestOverloadGoodputScalesWithGeometry(t *testing.T) {
	for geometry, minGoodput := range map[string]float64{
		"1x1024/1/80": 60, "2x512/4/300": 225, "3x128/8/80": 60, "3x384/8/800": 600, "4x128/2/160": 120,
		"2x16/4/80": 8, // limited by the table, which decodes about 16 entries
	} {
		t.Run(geometry, func(t *testing.T) {
			t.Parallel()
			c := scenario{roundCount: 60, rate: 1, burstMemberCount: memberCount, burstSize: 8}
			actual := runSimulation(parseGeometry(t, geometry), c, 0).getGoodput(eventRound+10, c.roundCount)
			if actual < minGoodput {
				t.Errorf("goodput is %.1f, expected at least %v", actual, minGoodput)
			}
		})
	}
}

// TestPrintReport prints the tables of journal/table.md and journal/admission.md:
// the median over the seeds, and the range.
func TestPrintReport(t *testing.T) {
	if *reportGeometries == "" {
		t.Skip("requires -report")
	}
	names := strings.Split(*reportGeometries, ",")
	fmt.Printf("| | %s |\n|%s\n| upload per round, bytes |", strings.Join(names, " | "), strings.Repeat(" --- |", len(names)+1))
	for _, name := range names {
		fmt.Printf(" %d |", ledger.GroupCount*table.NewGeometry(parseGeometry(t, name)).ShareSize())
	}
	for _, m := range listMeasurements() {
		fmt.Printf("\n| %s |", m.name)
		for _, name := range names {
			p, values := parseGeometry(t, name), make([]float64, *reportSeedCount)
			parallel.ForEach(len(values), func(seed int) { values[seed] = m.measure(runSimulation(p, m.scenario, uint64(seed))) })
			slices.Sort(values)
			text := fmt.Sprintf("%.3g", values[len(values)/2])
			if lowest, highest := fmt.Sprintf("%.3g", values[0]), fmt.Sprintf("%.3g", slices.Max(values)); lowest != highest {
				text += " (" + lowest + " to " + highest + ")"
			}
			fmt.Printf(" %s |", text)
		}
	}
	fmt.Println()
}
