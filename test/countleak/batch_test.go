package countleak

import (
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/testutil"
)

// findBatchAuthor returns the member whose exclusions best explain the transcript.
func (a *attacker) findBatchAuthor(s strategy, seed uint64, t *transcript) int {
	scores := make([]float64, a.rosterSize)
	for _, o := range t.observations {
		o.context.suspectState = suspectAbsent
		logRatio, d := a.computeLogRatio(&o), s.getDeviation(seed, uint64(o.context.round))
		for member := 0; logRatio != 0 && member < len(scores); member++ {
			scores[member] += selectIf(d.isExcluded(member), logRatio)
		}
	}
	return slices.Index(scores, slices.Max(scores))
}

// countNamedAuthors returns, for each of targetCoalitions, the trials in which it names the author.
func (e *experiment) countNamedAuthors(sampleCount int) []atomic.Int64 {
	attackers, variants := e.trainAttackers(min(sampleCount/2, 48), targetCoalitions, []float64{0})
	variants = slices.DeleteFunc(variants, func(v variant) bool { return !v.isSuspect })
	namedCounts := make([]atomic.Int64, len(attackers))
	parallel.ForEach(sampleCount, func(trial int) {
		seed := *firstSeed + uint64(trial)
		for index, t := range e.runTrial(seed, variants) {
			if attackers[index].findBatchAuthor(e.strategy, seed, &t) == getSuspect(seed) {
				namedCounts[index].Add(1)
			}
		}
	})
	return namedCounts
}

func TestBatchAuthorIsNotNamed(t *testing.T) {
	testutil.SkipIfShort(t)
	runOnBothTables(t, checkBatchAuthorIsNotNamed)
}

func checkBatchAuthorIsNotNamed(t *testing.T, p *primitives) {
	sampleCount, plantedCount := max(10, *trialCount), max(6, *trialCount/20)
	runExperiments(t, p, batchStrategies, bothLoads, func(t *testing.T, e experiment) {
		padded := e.countNamedAuthors(sampleCount)
		e.primitives = e.removePadding()
		unpadded := e.countNamedAuthors(plantedCount)
		for index, c := range targetCoalitions {
			namedCount, unpaddedCount := int(padded[index].Load()), int(unpadded[index].Load())
			t.Logf("%-8s names the author in %d of %d trials (at most %.2f%%); without padding in %d of %d",
				c.name, namedCount, sampleCount, 100*computeUpperBound(namedCount, sampleCount), unpaddedCount, plantedCount)
			if 100*namedCount > sampleCount || 2*unpaddedCount < plantedCount {
				t.Errorf("%s: expected at most 1%% with padding, and at least 50%% without", c.name)
			}
		}
	})
}
