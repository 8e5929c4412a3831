package pacing

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/admission"
	"meridian.example/meridian/ledger"
)

// pauseAttack stops the ledger, so that every member has a backlog, and then cuts the
// suspect off while the other members send theirs.
type pauseAttack struct {
	pauseRounds, cutRounds int
	// isSpoiling replaces the pause with blocks that have no entry, which start no drain.
	isSpoiling bool
}

// pauseDefence selects the mechanisms that act in addition to defaultDefence.
type pauseDefence struct {
	name                                     string
	hasDrain, detectsStalls, hasDecoyBacklog bool
}

var defaultPauseDefence = pauseDefence{"drain + stalls + decoy backlog", true, true, true}

var allPauseDefences = []pauseDefence{
	{"none", false, false, false},
	{"drain", true, false, false},
	{"drain + stalls", true, true, false},
	{"drain + decoy backlog", true, false, true},
	defaultPauseDefence,
}

// simulateCounts returns the entries per round with a writer of the given rate that misses
// cutRounds blocks. All other members share one queue, which has less noise than theirs.
func (a pauseAttack) simulateCounts(generator *rand.Rand, otherArrivals []int, rate float64, cutRounds int, d pauseDefence) []int {
	var (
		drain                   admission.Drain
		backlog, otherBacklog   admission.Backlog
		queuedCount, otherCount int
		height                  uint64
	)
	parameters, pacer := ledger.DefaultParameters(), NewPacer(generator, 0, 0, Recovery{})
	counts, resumeIndex := make([]int, len(otherArrivals)), roundsBeforeOutage+a.pauseRounds
	for index := range counts {
		round := uint64(index + 1)
		queuedCount, otherCount = queuedCount+drawPoisson(generator, rate), otherCount+otherArrivals[index]
		isStalled := index >= roundsBeforeOutage && index < resumeIndex
		if isStalled && !a.isSpoiling && index < resumeIndex-1 { // The block that ends a pause is empty.
			continue
		}
		var acceptedRounds []uint64
		sentCount, otherSentCount := 0, 0
		if index < resumeIndex || index >= resumeIndex+cutRounds {
			acceptedRounds = []uint64{round}
		}
		if !isStalled {
			sentCount = len(acceptedRounds) * min(writeCount, pacer.GetLimit(round, queuedCount), backlog.GetLimit(drain, queuedCount, generator))
			otherSentCount = otherBacklog.GetLimit(drain, otherCount, generator)
		}
		counts[index] = min(sentCount+otherSentCount, parameters.RoundCapacity)
		height++
		if d.hasDrain {
			drain = drain.Append(&ledger.Header{
				Height: height, Round: round, EntryCount: uint32(counts[index]),
				Admission: ledger.Admission{Allowance: writeCount, Probability: ledger.ProbabilityOne},
			}, parameters)
		}
		pacer.ObserveChain(height, round, acceptedRounds)
		otherCount -= counts[index]
		for range sentCount {
			if generator.IntN(sentCount+otherSentCount) < counts[index] {
				queuedCount, otherCount = queuedCount-1, otherCount+1
				pacer.CountRelease(round)
			}
		}
		otherCount = max(otherCount, 0)
		if d.detectsStalls {
			pacer.ObserveQueue(queuedCount, drain.GetSpeed())
		}
	}
	return counts
}

// measurePauseAUC returns the discriminant's held-out AUC for a writer of 0.1 entries a round.
func (e *experiment) measurePauseAUC(a pauseAttack, b background, d pauseDefence) float64 {
	const rate = 0.1
	o := outage{roundCount: a.pauseRounds + a.cutRounds, pauseRounds: a.pauseRounds}
	simulateTrials := func(seed uint64, decoys *decoyTrace) []trial {
		generator, trials := newGenerator(seed), make([]trial, e.trialCount)
		for index := range trials {
			others := make([]int, o.countObservedRounds())
			if decoys.addWindow(generator, others); !d.hasDecoyBacklog || a.isSpoiling {
				clear(others[roundsBeforeOutage:][:a.pauseRounds])
			}
			for round, count := range b.simulateCounts(generator, len(others)) {
				others[round] += count
			}
			trials[index] = trial{idle: a.simulateCounts(generator, others, rate, 0, d), writing: a.simulateCounts(generator, others, rate, a.cutRounds, d)}
		}
		return trials
	}
	score := trainDiscriminant(simulateTrials(e.baseSeed+3, e.trainingDecoys), o)
	return computeAUC(score, simulateTrials(e.baseSeed+4, e.heldOutDecoys), 1)
}

// TestReportPauseAndCut logs the worst AUC over two backgrounds for cuts of several lengths.
func TestReportPauseAndCut(t *testing.T) {
	if *reportTrialCount == 0 {
		t.Skip("set -leak-trials to print the report")
	}
	e := newExperiment(*reportTrialCount, *reportBaseSeed)
	for _, a := range []pauseAttack{{pauseRounds: 60}, {pauseRounds: 600}, {pauseRounds: 60, isSpoiling: true}, {pauseRounds: 600, isSpoiling: true}} {
		for _, d := range allPauseDefences {
			row := fmt.Sprintf("| %d s, spoiled = %t | %s", a.pauseRounds, a.isSpoiling, d.name)
			t.Run(row, func(t *testing.T) {
				t.Parallel()
				for _, cutRounds := range []int{3, 8, 15, 29, 60} {
					attack := pauseAttack{a.pauseRounds, cutRounds, a.isSpoiling}
					row += fmt.Sprintf(" | %.2f", max(e.measurePauseAUC(attack, oracleBackground, d), e.measurePauseAUC(attack, steadyBackground, d)))
				}
				t.Log(row + " |")
			})
		}
	}
}
