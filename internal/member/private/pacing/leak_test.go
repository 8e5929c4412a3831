package pacing

import (
	"flag"
	"fmt"
	"slices"
	"testing"
)

var (
	reportTrialCount = flag.Int("leak-trials", 0, "held-out trials per figure of TestReportCountLeak; 0 skips it")
	reportBaseSeed   = flag.Uint64("leak-seed", 0, "TestReportCountLeak uses the four seeds after this one; the defence was tuned with 0")
)

type defence struct {
	name      string
	getLimit  limitFunction // nil: no pacing
	hasDecoys bool
}

var (
	noDefence      = defence{name: "none"}
	pacingDefence  = defence{name: "pacing", getLimit: (*Pacer).GetLimit}
	decoyDefence   = defence{name: "decoys", hasDecoys: true}
	defaultDefence = defence{name: "pacing + decoys", getLimit: (*Pacer).GetLimit, hasDecoys: true}
	allDefences    = []defence{noDefence, pacingDefence, decoyDefence, defaultDefence}
)

// scenario asks whether a writer of the given rate is the suspect, or another
// member that stayed online. The ledger's long-run mean is equal in both cases.
type scenario struct {
	rate       float64
	outage     outage
	background background
	defence    defence
}

// experiment keeps the training and the held-out trials independent.
type experiment struct {
	trialCount                    int
	baseSeed                      uint64
	trainingDecoys, heldOutDecoys *decoyTrace
}

func newExperiment(trialCount int, baseSeed uint64) *experiment {
	const decoyRoundsPerTrial = 300
	roundCount := trialCount * decoyRoundsPerTrial
	heldOut := make(chan *decoyTrace)
	go func() { heldOut <- simulateDecoys(baseSeed+2, roundCount) }()
	return &experiment{trialCount: trialCount, baseSeed: baseSeed, trainingDecoys: simulateDecoys(baseSeed+1, roundCount), heldOutDecoys: <-heldOut}
}

func (e *experiment) simulateTrials(s scenario, seed uint64, decoys *decoyTrace) []trial {
	generator := newGenerator(seed)
	trials := make([]trial, e.trialCount)
	for index := range trials {
		others := s.background.simulateCounts(generator, s.outage.countObservedRounds())
		if s.defence.hasDecoys {
			decoys.addWindow(generator, others)
		}
		idle := slices.Clone(others)
		writing, _ := simulateSuspect(generator, s.rate, s.outage, s.defence.getLimit)
		for round, count := range others {
			idle[round] += drawPoisson(generator, s.rate)
			writing[round] += count
		}
		trials[index] = trial{idle: idle, writing: writing}
	}
	return trials
}

// measureAUC returns the held-out AUC of the discriminant or, with isHiddenMarkov,
// of the likelihood ratio.
func (e *experiment) measureAUC(s scenario, outageCount int, isHiddenMarkov bool) float64 {
	training, heldOut := e.simulateTrials(s, e.baseSeed+3, e.trainingDecoys), e.simulateTrials(s, e.baseSeed+4, e.heldOutDecoys)
	if isHiddenMarkov {
		return computeAUC(trainLikelihoodRatio(training, s.background.steadyRate+s.rate, e.trainingDecoys), heldOut, outageCount)
	}
	return computeAUC(trainDiscriminant(training, s.outage), heldOut, outageCount)
}

func TestDefaultDefenceHidesTenMinuteOutage(t *testing.T) {
	e := newExperiment(500, 0)
	for _, s := range []scenario{
		{rate: 0.1, outage: longCut, background: oracleBackground, defence: defaultDefence},
		{rate: 0.1, outage: longRestart, background: steadyBackground, defence: defaultDefence},
	} {
		t.Run(s.outage.name, func(t *testing.T) {
			t.Parallel()
			if auc := max(e.measureAUC(s, 1, false), e.measureAUC(s, 1, true)); auc > 0.6 {
				t.Errorf("%s, %s: AUC = %.3f, expected at most 0.6", s.outage.name, s.background.name, auc)
			}
		})
	}
	for d, isDetected := range map[pauseDefence]bool{defaultPauseDefence: false, {"no stalls", true, false, true}: true} {
		t.Run("pause and cut, "+d.name, func(t *testing.T) {
			t.Parallel()
			if auc := e.measurePauseAUC(pauseAttack{pauseRounds: 600, cutRounds: 15}, oracleBackground, d); (auc > 0.6) != isDetected {
				t.Errorf("AUC = %.3f, expected (AUC > 0.6) = %t", auc, isDetected)
			}
		})
	}
	t.Run("pause and restart", func(t *testing.T) {
		t.Parallel()
		if auc := e.measurePauseAUC(pauseAttack{pauseRounds: 600, cutRounds: 15, isRestart: true}, oracleBackground, defaultPauseDefence); auc > 0.6 {
			t.Errorf("AUC = %.3f, expected at most 0.6", auc)
		}
	})
	// The attackers must detect the suspect if either half of the defence is missing.
	for _, partial := range []defence{noDefence, pacingDefence, decoyDefence} {
		s := scenario{rate: 0.1, outage: longCut, background: steadyBackground, defence: partial}
		t.Run(partial.name, func(t *testing.T) {
			t.Parallel()
			if auc := e.measureAUC(s, 1, false); auc < 0.75 {
				t.Errorf("defence %q: AUC = %.3f, expected at least 0.75", partial.name, auc)
			}
		})
	}
}

// TestReportCountLeak logs the tables of journal/count-leak.md, one row per subtest.
func TestReportCountLeak(t *testing.T) {
	if *reportTrialCount == 0 {
		t.Skip("set -leak-trials to print the report")
	}
	e := newExperiment(*reportTrialCount, *reportBaseSeed)
	for _, d := range allDefences {
		t.Run(d.name, func(t *testing.T) { e.reportDefence(t, d) })
	}
	// Zipf 1.0 over 6,000 members: the last, the median, ranks 50 and 5, and the first.
	for _, rate := range []float64{0.00008, 0.00017, 0.01, 0.1, 0.5} {
		for _, o := range []outage{longRestart, longCut, shortCut, unpacedCut} {
			t.Run(fmt.Sprint(rate, " ", o.name), func(t *testing.T) { e.reportSuspect(t, rate, o) })
		}
	}
}

var allBackgrounds = []background{burstyBackground, oracleBackground, steadyBackground}

func (e *experiment) reportDefence(t *testing.T, d defence) {
	t.Parallel()
	row := "| " + d.name
	for _, b := range allBackgrounds {
		s := scenario{rate: 0.1, outage: longCut, background: b, defence: d}
		row += fmt.Sprintf(" | %.3f", e.measureAUC(s, 1, false))
		if d.hasDecoys && b != burstyBackground {
			row += fmt.Sprintf(" (%.3f)", e.measureAUC(s, 1, true))
		}
	}
	t.Logf("%s | %.0f s |", row, measureBacklogDelay(0.1, longCut, d))
}

func (e *experiment) reportSuspect(t *testing.T, rate float64, o outage) {
	t.Parallel()
	row := fmt.Sprintf("| %.5f | %s", rate, o.name)
	for _, b := range allBackgrounds {
		undefended := e.measureAUC(scenario{rate, o, b, noDefence}, 1, false)
		defended := e.measureAUC(scenario{rate, o, b, defaultDefence}, 1, false)
		row += fmt.Sprintf(" | %.2f / %.2f", undefended, defended)
		if defended > undefended+0.02 {
			t.Errorf("%s: the defence raises the AUC from %.3f to %.3f", b.name, undefended, defended)
		}
	}
	repeated := e.measureAUC(scenario{rate, o, steadyBackground, defaultDefence}, 10, false)
	t.Logf("%s | %.2f | %.0f s |", row, repeated, measureBacklogDelay(rate, o, defaultDefence))
}

// measureBacklogDelay returns the mean rounds from the end of the outage until as
// many entries are sent as the suspect's queue then held.
func measureBacklogDelay(rate float64, o outage, d defence) float64 {
	const trialCount = 1000
	generator, sum := newGenerator(5), 0
	for range trialCount {
		_, drainRounds := simulateSuspect(generator, rate, o, d.getLimit)
		sum += drainRounds
	}
	return float64(sum) / trialCount
}
