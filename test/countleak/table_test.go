// Package countleak measures what attackers learn about how often a member writes, and what
// the release and admission rules cost. docs/count-leak.md has the method and the results.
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

	// maxAUCs has the targets, which apply at every rate. Passive members see no more than their group.
	maxAUCs = map[coalition]float64{oneGroup: 0.52, rival: 0.52, fourColluders: maxAnonymousAUC}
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

// hasDistinctPair reports whether one group can tell apart the transcripts 2i and 2i+1 for any i.
func hasDistinctPair(transcripts []transcript) bool {
	for pair := range slices.Chunk(transcripts, 2) {
		if !slices.EqualFunc(pair[0].observations, pair[1].observations, func(a, b observation) bool {
			a.hiddenCount = b.hiddenCount
			return a == b
		}) {
			return true
		}
	}
	return false
}

func (e *experiment) measureCells(pairCount int, coalitions []coalition, rates []float64) []measurement {
	// If no pair differs, every attacker has an AUC of 0.5, and needs no training.
	attackers, variants := e.trainAttackers(0, coalitions, rates)
	transcripts := make([][]transcript, pairCount)
	parallel.ForEach(pairCount, func(trial int) { transcripts[trial] = e.runTrial(*firstSeed+uint64(trial), variants) })
	if slices.ContainsFunc(coalitions, func(c coalition) bool { return c.groupCount > 1 }) || slices.ContainsFunc(transcripts, hasDistinctPair) {
		attackers, _ = e.trainAttackers(min(1+pairCount/4, 48), coalitions, rates)
	}
	scores, alarms := make([][]float64, len(variants)), make([][]overflowAlarm, len(variants))
	for index := range variants {
		scores[index], alarms[index] = make([]float64, pairCount), make([]overflowAlarm, pairCount)
	}
	parallel.ForEach(pairCount, func(trial int) {
		for index, t := range transcripts[trial] {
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

// setting is a table with a load that it is sized for.
type setting struct {
	*primitives
	load
}

func (s setting) String() string {
	return fmt.Sprintf("%d members, K=%d, %s", s.rosterSize, s.parameters.GetAttemptCount(), s.name)
}

// listSettings covers both loads on rosters of 12 to 10,000, and the default tables at mean load.
func listSettings() (settings []setting) {
	for _, p := range []*primitives{getPrimitives(fullRosterSize), getThirdReleasePrimitives()} {
		settings = append(settings, setting{p, meanLoad}, setting{p, peakLoad})
	}
	for _, rosterSize := range []int{12, 300} {
		settings = append(settings, setting{getPrimitives(rosterSize), meanLoadWithLists}, setting{getDerivedPrimitives(rosterSize, peakRate, busiestRate), peakLoad},
			setting{getDerivedPrimitives(rosterSize, worldPeakRate, worldBusiestRate), worldLoad})
	}
	return append(settings, setting{getWorldPrimitives(), worldLoad}, setting{getPrimitives(fullRosterSize), arrivingListsLoad})
}

// Without an overflow, the view of a group and its passive members is independent of the others' entries. A
// few trials cannot resolve an AUC, so this test requires equal scores under both hypotheses.
func TestPassiveAttackersObserveNoDifference(t *testing.T) {
	for _, s := range listSettings() {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			runExperiments(t, s.primitives, singleStrategies, []load{s.load}, func(t *testing.T, e experiment) {
				e.strategy.roundCount = min(e.strategy.roundCount, 200)
				for _, c := range e.measureCells(3, []coalition{oneGroup}, e.load.listTargetRates()) {
					if c.overflowCount > 0 || c.auc.value != 0.5 {
						t.Errorf("%v, expected an AUC of 0.5 and no overflow", c)
					}
				}
				if s.rosterSize >= fullRosterSize {
					checkPlantedLeak(t, e, 3, targetCoalitions)
				}
			})
		})
	}
}

// The table of the third release tolerates four colluders only while every round is used.
func TestTargets(t *testing.T) {
	skipUnlessLong(t)
	for _, s := range listSettings() {
		strategies := singleStrategies
		if s.rosterSize >= fullRosterSize && s.primitives != getThirdReleasePrimitives() && s.load != meanLoad {
			strategies = listAllStrategies()
		}
		t.Run(s.String(), func(t *testing.T) {
			runExperiments(t, s.primitives, strategies, []load{s.load}, func(t *testing.T, e experiment) {
				for _, c := range e.measureCells(*trialCount, targetCoalitions, e.load.listTargetRates()) {
					limit := maxAUCs[c.coalition]
					if t.Log(c); c.auc.value+c.auc.margin > limit || c.coalition == oneGroup && c.tenOutageAUC.value > limit {
						t.Errorf("%s at %.1f/s: expected a confidence interval below %.2f", c.name, c.targetRate, limit)
					}
				}
			})
		})
	}
}

// The reports have no limit to resolve, and use a fraction of the trials.
const reportDivisor = 8

func TestReportLargeCoalitions(t *testing.T) {
	skipUnlessLong(t)
	coalitions := []coalition{{name: "two groups", groupCount: 2}}
	for _, memberCount := range []int{6, 8, 12, 16} {
		coalitions = append(coalitions, coalition{name: fmt.Sprint("group+", memberCount), groupCount: 1, memberCount: memberCount, isProbing: true})
	}
	runExperiments(t, getPrimitives(fullRosterSize), []strategy{cut, pauseAndCut}, bothLoads, func(t *testing.T, e experiment) {
		reportCells(t, e, *trialCount/reportDivisor, coalitions)
	})
}
