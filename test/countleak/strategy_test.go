package countleak

import (
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

type load struct {
	name       string
	rate       float64
	batchCount int
	// busiestRate is the part of rate that an attacker's target can have.
	busiestRate  float64
	listInterval uint64
}

var (
	meanLoad, peakLoad = load{"mean", meanRate, 0, busiestRate, 0}, load{"peak", peakRate, 3, busiestRate, 0}
	arrivingListsLoad  = load{"peak with arriving lists", peakRate, 3, busiestRate, 10}
	meanLoadWithLists  = load{"mean with lists", meanRate, 3, busiestRate, 0}
	worldLoad          = load{"world", worldPeakRate, 3, worldBusiestRate, 0}
)

// listTargetRates returns the rates of a quiet member, a moderate one and the busiest.
func (l load) listTargetRates() []float64 { return []float64{0.1, 0.5, l.busiestRate} }

const (
	attackRound     = 10
	pauseRoundCount = 60
	cutRoundCount   = 600
)

// strategy is the attacker's plan for a trial.
type strategy struct {
	name         string
	roundCount   uint64
	getDeviation func(seed, round uint64) deviation
}

// newCutStrategy cuts the suspect off for roundCount rounds, and lasts until its backlog has
// drained. getDeviation applies throughout, and gets the number of rounds since the cut began.
func newCutStrategy(name string, roundCount uint64, getDeviation func(elapsed uint64) deviation) strategy {
	return strategy{name, attackRound + roundCount*8/3, func(seed, round uint64) (d deviation) {
		if round >= attackRound {
			d = getDeviation(round - attackRound)
			d.isSuspectCut = round < attackRound+roundCount
			d.exclusionSeed += seed << 20
		}
		return d
	}}
}

func newCorruptionStrategy(cellPercent, forgedPercent int) strategy {
	return newCutStrategy(fmt.Sprintf("pause and %d%% of cells corrupted, %d%% forged", cellPercent, forgedPercent), cutRoundCount, func(elapsed uint64) deviation {
		return deviation{isPaused: elapsed < pauseRoundCount, corruption: corruption{cellPercent, forgedPercent}}
	})
}

func newRepeatedPauses(roundCount uint64, gap ledger.Gap) strategy {
	return newCutStrategy(fmt.Sprintf("repeated pauses at gap %s for %d rounds", gap, roundCount), roundCount, func(elapsed uint64) deviation {
		return deviation{gap: gap, isCancelled: elapsed%12 < 5}
	})
}

// newReplayStrategy voids every round that can carry attempts, so the same entries return, and lets the next one
// have a block. Every second time, the suspect is excluded.
func newReplayStrategy(gap ledger.Gap) strategy {
	period := 4 * gap.GetMaxDistance()
	return strategy{"replayed time at gap " + gap.String(), attackRound + 2*cutRoundCount, func(_, round uint64) deviation {
		return deviation{gap: gap, isCancelled: round >= attackRound && round%period != 0, isSuspectExcluded: round >= attackRound && round/period%2 == 1}
	}}
}

// listAllStrategies adds one for every gap.
func listAllStrategies() []strategy {
	strategies := slices.Concat(singleStrategies, combinedStrategies)
	for gap := ledger.Gap(1); gap <= ledger.MaxGap; gap++ {
		strategies = append(strategies, newCutStrategy("short cut at gap "+gap.String(), 2*pauseRoundCount, func(uint64) deviation { return deviation{gap: gap} }))
	}
	return strategies
}

const randomExclusionPercent = 7

// newExclusionStrategy excludes a fresh random subset in each round. The suspect is member getSuspect(seed).
func newExclusionStrategy(name string, roundCount, excludedPercent uint64) strategy {
	return strategy{name, attackRound + roundCount, func(seed, round uint64) (d deviation) {
		if round >= attackRound {
			d = deviation{excludedPercent: excludedPercent, exclusionSeed: seed<<20 + round}
			d.isSuspectExcluded = d.isExcluded(getSuspect(seed))
		}
		return d
	}}
}

func getSuspect(seed uint64) int { return int(seed * 2654435761 % fullRosterSize) }

// selectIf returns value if condition holds, and otherwise zero.
func selectIf[T any](condition bool, value T) (result T) {
	if condition {
		return value
	}
	return result
}

var (
	cut         = newCutStrategy("cut", cutRoundCount, func(uint64) deviation { return deviation{} })
	pauseAndCut = newCutStrategy("pause", cutRoundCount, func(elapsed uint64) deviation { return deviation{isPaused: elapsed < pauseRoundCount} })
	gapAndCut   = newCutStrategy("gap 2", cutRoundCount, func(uint64) deviation { return deviation{gap: 2} })

	cancelledTables = newCutStrategy("cancelled tables", cutRoundCount, func(elapsed uint64) deviation {
		return deviation{isCancelled: elapsed%10 <= elapsed/10%3}
	})

	singleStrategies = []strategy{
		cut,
		newCutStrategy("short cut", 20, func(uint64) deviation { return deviation{} }),
		newExclusionStrategy("random exclusions", cutRoundCount, 45),
		newCutStrategy("burst exclusions", cutRoundCount, func(elapsed uint64) deviation {
			return deviation{excludedPercent: selectIf[uint64](elapsed%8 < 2, 45), exclusionSeed: elapsed / 8}
		}),
		pauseAndCut,
		newCutStrategy("spoiled tables", cutRoundCount, func(elapsed uint64) deviation {
			return deviation{corruption: selectIf(elapsed < pauseRoundCount || elapsed%20 == 0, corruption{cellPercent: 100})}
		}),
		cancelledTables,
		newCutStrategy("withheld blocks", cutRoundCount, func(elapsed uint64) deviation { return deviation{isStale: elapsed%40 < 5} }),
		newCutStrategy("few random exclusions", cutRoundCount, func(elapsed uint64) deviation {
			return deviation{excludedPercent: randomExclusionPercent, exclusionSeed: elapsed}
		}),
	}

	combinedStrategies = []strategy{
		// The most that rarely marks a table as damaged, a loss of a fifth of the attempts, and the
		// highest loss after which members nearly always retry at once.
		newCorruptionStrategy(28, 20), newCorruptionStrategy(42, 10), newCorruptionStrategy(66, 80),
		newCutStrategy("pause and every fifth table cancelled", cutRoundCount, func(elapsed uint64) deviation {
			return deviation{isPaused: elapsed < pauseRoundCount, isCancelled: elapsed%5 == 4, corruption: corruption{cellPercent: 20}}
		}),
		gapAndCut,
		newCutStrategy("gap 2 and pause", cutRoundCount, func(elapsed uint64) deviation {
			return deviation{gap: 2, isPaused: elapsed < pauseRoundCount}
		}),
		newRepeatedPauses(2*pauseRoundCount, 0), newRepeatedPauses(2*pauseRoundCount, 2), newRepeatedPauses(cutRoundCount, 0), newRepeatedPauses(cutRoundCount, 2),
		newCutStrategy("long pause", cutRoundCount, func(elapsed uint64) deviation { return deviation{isPaused: elapsed < cutRoundCount*3/8} }),
		newCutStrategy("long exclusion", cutRoundCount, func(elapsed uint64) deviation {
			return deviation{excludedPercent: selectIf[uint64](elapsed < cutRoundCount/2, 45)}
		}),
		newCutStrategy("changing gap", cutRoundCount, func(elapsed uint64) deviation {
			return deviation{gap: ledger.Gap(elapsed / 12 * 5 % 7), isCancelled: elapsed%24 == 11}
		}),
		newReplayStrategy(0), newReplayStrategy(2),
	}

	batchStrategies = []strategy{
		newExclusionStrategy("5% excluded", batchEntryCount/8, 5),
		newExclusionStrategy("45% excluded", batchEntryCount/8, 45),
	}
)
