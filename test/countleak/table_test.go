// Package countleak measures what attackers learn about how often a member writes, and what
// the hold and admission rules cost. docs/count-leak.md has the method and the results.
package countleak

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/parallel"
)

var (
	trialCount = flag.Int("leak-trials", 0, "pairs of trials for each cell of the attacker table; 0 selects the quick version")
	firstSeed  = flag.Uint64("leak-seed", 1, "seed of the first trial")
)

var (
	oneGroup      = coalition{name: "group", groupCount: 1}
	rival         = coalition{name: "rival", memberCount: 1, isProbing: true}
	fourColluders = coalition{name: "group+4", groupCount: 1, memberCount: 4, isProbing: true}

	// maxAUCs has the target for each of targetRates.
	maxAUCs = map[coalition][]float64{oneGroup: {0.52, 0.52, 0.52}, rival: {0.53, 0.53, 0.62}, fourColluders: {0.55, 0.55, 1}}
)

func skipUnlessLong(t *testing.T) {
	t.Helper()
	if *trialCount == 0 {
		t.Skip("needs -leak-trials")
	}
}

// measurement is the result of one coalition against one target rate.
type measurement struct {
	variant
	auc, tenOutageAUC estimate
	// overflowCount is a mean per trial, and alarmFraction the fraction of trials with an overflow alarm.
	overflowCount, alarmFraction float64
}

func (c measurement) String() string {
	return fmt.Sprintf("%-16s %.1f/s: AUC %v, ten outages %v, %.3f overflows, alarm in %.0f%%", c.name, c.targetRate, c.auc, c.tenOutageAUC, c.overflowCount, 100*c.alarmFraction)
}

// trainAttackers returns an attacker for each coalition and rate. Attacker i has the variants 2i
// and 2i+1. Training uses seeds that no measurement does.
func (e *experiment) trainAttackers(pairCount int, coalitions []coalition, rates []float64) (attackers []attacker, variants []variant) {
	for _, c := range coalitions {
		for _, rate := range rates {
			attackers = append(attackers, attacker{e.primitives, c, new(histogram), new(histogram)})
			variants = append(variants, variant{c, rate, false}, variant{c, rate, true})
		}
	}
	var mutex sync.Mutex
	parallel.ForEach(pairCount, func(trial int) {
		transcripts := e.runTrial(1<<40+uint64(trial), variants)
		mutex.Lock()
		defer mutex.Unlock()
		for index, a := range attackers {
			a.other.addTranscript(&transcripts[2*index])
			a.suspect.addTranscript(&transcripts[2*index+1])
		}
	})
	return attackers, variants
}

func (e *experiment) measureCells(pairCount int, coalitions []coalition, rates []float64) []measurement {
	attackers, variants := e.trainAttackers(min(1+pairCount/4, 48), coalitions, rates)
	scores, alarms := make([][]float64, len(variants)), make([][]overflowAlarm, len(variants))
	for index := range variants {
		scores[index], alarms[index] = make([]float64, pairCount), make([]overflowAlarm, pairCount)
	}
	parallel.ForEach(pairCount, func(trial int) {
		for index, t := range e.runTrial(*firstSeed+uint64(trial), variants) {
			scores[index][trial], alarms[index][trial] = attackers[index/2].scoreTranscript(&t), t.alarm
		}
	})
	cells := make([]measurement, len(attackers))
	for index := range cells {
		negatives, positives := scores[2*index], scores[2*index+1]
		c := measurement{variant: variants[2*index], auc: estimateAUC(negatives, positives)}
		if *trialCount > 0 {
			c.tenOutageAUC = estimateRepeatedAUC(negatives, positives, 10)
		}
		for _, alarm := range slices.Concat(alarms[2*index], alarms[2*index+1]) {
			c.overflowCount += float64(alarm.overflowCount) / float64(2*pairCount)
			c.alarmFraction += selectIf(alarm.isRaisedByMember || alarm.isRaisedByServer, 1/float64(2*pairCount))
		}
		cells[index] = c
	}
	return cells
}

// runExperiments runs check in a subtest for each strategy and load.
func runExperiments(t *testing.T, p *primitives, strategies []strategy, loads []load, check func(*testing.T, experiment)) {
	t.Helper()
	for _, s := range strategies {
		for _, l := range loads {
			t.Run(s.name+"/"+l.name, func(t *testing.T) { check(t, experiment{p, s, l}) })
		}
	}
}

var bothLoads, targetCoalitions = []load{meanLoad, peakLoad}, []coalition{oneGroup, rival, fourColluders}

// checkPlantedLeak requires that each coalition finds the busiest member without padding.
func checkPlantedLeak(t *testing.T, e experiment, pairCount int, coalitions []coalition) {
	t.Helper()
	e.primitives = e.removePadding()
	for _, c := range e.measureCells(pairCount, coalitions, []float64{busiestRate}) {
		t.Logf("without padding: %s AUC %.3f", c.name, c.auc.value)
		if c.auc.value < 0.75 {
			t.Errorf("%s has an AUC of %v without padding, expected at least 0.75", c.name, c.auc)
		}
	}
}

// reportCells logs and returns the cells of e.
func reportCells(t *testing.T, e experiment, pairCount int, coalitions []coalition) []measurement {
	t.Helper()
	cells := e.measureCells(pairCount, coalitions, e.load.listTargetRates())
	for _, c := range cells {
		t.Log(c)
	}
	checkPlantedLeak(t, e, 8, coalitions)
	return cells
}

// Without an overflow, the view of one group is independent of the members' entries. A few
// trials cannot resolve an AUC, so this test requires equal scores under both hypotheses.
func TestOneGroupObservesNoDifference(t *testing.T) {
	runOnBothTables(t, checkOneGroupObservesNoDifference)
}

func checkOneGroupObservesNoDifference(t *testing.T, p *primitives) {
	runExperiments(t, p, singleStrategies, bothLoads, func(t *testing.T, e experiment) {
		e.strategy.roundCount = min(e.strategy.roundCount, 200)
		for _, c := range e.measureCells(3, []coalition{oneGroup}, e.load.listTargetRates()) {
			if c.overflowCount > 0 || c.auc.value != 0.5 {
				t.Errorf("%v, expected an AUC of 0.5 and no overflow", c)
			}
		}
		checkPlantedLeak(t, e, 3, targetCoalitions)
	})
}

// Every overflow that colluders can cause tests the real count against a threshold. This strategy
// gives them the most, and TestTargets needs fewer than about one in four trials.
func TestFourColludersRarelyCauseAnOverflow(t *testing.T) {
	runOnBothTables(t, checkFourColludersRarelyCauseAnOverflow)
}

func checkFourColludersRarelyCauseAnOverflow(t *testing.T, p *primitives) {
	const seedCount = 16
	index := slices.IndexFunc(singleStrategies, func(s strategy) bool { return s.name == "cancelled tables" })
	e, overflowCount := experiment{p, singleStrategies[index], peakLoad}, 0
	for seed := range uint64(seedCount) {
		overflowCount += e.runTrial(*firstSeed+seed, []variant{{fourColluders, 0.5, false}})[0].alarm.overflowCount
	}
	if 4*overflowCount >= seedCount {
		t.Errorf("%d overflows in %d trials, expected fewer than one in four", overflowCount, seedCount)
	}
}

func TestTargets(t *testing.T) {
	skipUnlessLong(t)
	runOnBothTables(t, checkTargets)
}

func checkTargets(t *testing.T, p *primitives) {
	runExperiments(t, p, singleStrategies, bothLoads, func(t *testing.T, e experiment) {
		for _, c := range reportCells(t, e, *trialCount, targetCoalitions) {
			limit := maxAUCs[c.coalition][slices.Index(e.load.listTargetRates(), c.targetRate)]
			if min(1, c.auc.value+c.auc.margin) > limit || c.coalition == oneGroup && c.tenOutageAUC.value+c.tenOutageAUC.margin > limit {
				t.Errorf("%s at %.1f/s: expected confidence intervals below %.2f", c.name, c.targetRate, limit)
			}
		}
	})
}

// The reports have no limit to resolve, and use a fraction of the trials.
const reportDivisor = 8

func TestReportCombinedStrategies(t *testing.T) {
	skipUnlessLong(t)
	runExperiments(t, getPrimitives(fullRosterSize), combinedStrategies, bothLoads, func(t *testing.T, e experiment) {
		reportCells(t, e, *trialCount/reportDivisor, []coalition{oneGroup})
	})
}

func TestReportFourColludersUnderHigherLoad(t *testing.T) {
	skipUnlessLong(t)
	longPause := newCutStrategy("long pause", cutRoundCount, func(elapsed uint64) deviation { return deviation{isPaused: elapsed < cutRoundCount*3/8} })
	runExperiments(t, getPrimitives(fullRosterSize), []strategy{gapAndCut, longPause}, []load{peakLoad}, func(t *testing.T, e experiment) {
		reportCells(t, e, *trialCount/2, []coalition{fourColluders})
	})
}

func TestReportLargeCoalitions(t *testing.T) {
	skipUnlessLong(t)
	runExperiments(t, getPrimitives(fullRosterSize), []strategy{cut}, bothLoads, func(t *testing.T, e experiment) {
		reportCells(t, e, *trialCount/reportDivisor, []coalition{
			{"group+16 passive", 1, 16, false}, {"group+60 passive", 1, 60, false}, {"two groups", 2, 0, false},
			{"group+16", 1, 16, true}, {"group+60", 1, 60, true},
		})
	})
}

func TestReportSmallRosters(t *testing.T) {
	skipUnlessLong(t)
	for _, rosterSize := range []int{12, 300} {
		t.Run(fmt.Sprint(rosterSize), func(t *testing.T) {
			reportCells(t, experiment{getPrimitives(rosterSize), cut, meanLoad}, *trialCount/2, targetCoalitions)
		})
	}
}
