package pacing

import (
	"math"
	"slices"
	"testing"
)

// TestReportBatchExclusion logs how often servers that exclude random members in every
// round find the author of one batch, which adds writeCount entries to each round in
// which it takes part. They know the start of the batch and the mean background rate.
func TestReportBatchExclusion(t *testing.T) {
	if *reportTrialCount == 0 {
		t.Skip("set -leak-trials to print the report")
	}
	const memberCount, batchSize, maxRoundCount = 6000, 500, 300
	const author = memberCount - 1 // The last index loses every tie.
	generator, decoys := newGenerator(*reportBaseSeed+1), simulateDecoys(*reportBaseSeed+2, 100000)
	for _, excludedShare := range []float64{0.01, 0.05, 0.45} {
		successCount := 0
		for range *reportTrialCount {
			counts := steadyBackground.simulateCounts(generator, maxRoundCount)
			decoys.addWindow(generator, counts)
			mean, scores := sumCounts(counts)/maxRoundCount, make([]float64, memberCount)
			for round, sentCount := 0, 0; sentCount+writeCount <= batchSize; round++ {
				isAuthorExcluded := generator.Float64() < excludedShare
				if !isAuthorExcluded {
					counts[round], sentCount = counts[round]+writeCount, sentCount+writeCount
				}
				logLikelihoodRatio := float64(counts[round])*math.Log(mean/(mean+writeCount)) + writeCount
				for member := range scores {
					if member == author && isAuthorExcluded || member != author && generator.Float64() < excludedShare {
						scores[member] += logLikelihoodRatio
					}
				}
			}
			if slices.Index(scores, slices.Max(scores)) == author {
				successCount++
			}
		}
		t.Logf("| %.0f%% | %.1f%% |", 100*excludedShare, 100*float64(successCount)/float64(*reportTrialCount))
	}
}
