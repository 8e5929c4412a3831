package countleak

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
)

// normalQuantile gives two-sided 95% confidence intervals.
const normalQuantile = 1.96

// minSquareSum implements the rule of three: if all pairs have equal scores, the margin is
// the effect of three pairs that differ.
const minSquareSum = 1.5 * 1.5 / (normalQuantile * normalQuantile)

// estimate is a value with the half-width of its confidence interval.
type estimate struct{ value, margin float64 }

func (e estimate) String() string { return fmt.Sprintf("%.3f±%.3f", e.value, e.margin) }

// computeRank returns the fraction of sorted that is below score. A tie counts half.
func computeRank(sorted []float64, score float64) float64 {
	end := sort.Search(len(sorted), func(index int) bool { return sorted[index] > score })
	return float64(sort.SearchFloat64s(sorted, score)+end) / float64(2*len(sorted))
}

// estimateAUC takes scores that are paired by seed. The variance is DeLong's with the
// covariance of the pairs.
func estimateAUC(negatives, positives []float64) estimate {
	sortedNegatives, sortedPositives := slices.Sorted(slices.Values(negatives)), slices.Sorted(slices.Values(positives))
	pairCount, sum, squareSum := float64(len(positives)), 0.0, minSquareSum
	for index := range positives {
		term := computeRank(sortedNegatives, positives[index]) + 1 - computeRank(sortedPositives, negatives[index])
		sum, squareSum = sum+term, squareSum+term*term
	}
	return estimate{sum / pairCount / 2, normalQuantile * math.Sqrt(squareSum-sum*sum/pairCount) / pairCount}
}

// estimateRepeatedAUC returns the AUC of the sum of the scores of outageCount independent
// outages. It resamples pairs, and its variance is that of the resulting U-statistic.
func estimateRepeatedAUC(negatives, positives []float64, outageCount int) estimate {
	const sampleCount = 20000
	generator := rand.New(rand.NewPCG(1, 0))
	drawSum := func(count int) (negative, positive float64) {
		for range count {
			index := generator.IntN(len(positives))
			negative, positive = negative+negatives[index], positive+positives[index]
		}
		return negative, positive
	}
	// A score wins its comparison if it exceeds the threshold that all other scores set.
	var negativeSums, positiveSums, negativeThresholds, positiveThresholds [sampleCount]float64
	for index := range sampleCount {
		negativeSums[index], positiveSums[index] = drawSum(outageCount)
		negativeRest, positiveRest := drawSum(outageCount - 1)
		negativeThresholds[index], positiveThresholds[index] = positiveSums[index]-negativeRest, negativeSums[index]-positiveRest
	}
	slices.Sort(negativeThresholds[:])
	slices.Sort(positiveThresholds[:])
	pairCount, sum, squareSum := float64(len(positives)), 0.0, minSquareSum
	for index := range positives {
		term := computeRank(positiveThresholds[:], positives[index]) - computeRank(negativeThresholds[:], negatives[index])
		sum, squareSum = sum+term, squareSum+term*term
	}
	resampled := estimateAUC(negativeSums[:], positiveSums[:])
	return estimate{resampled.value, math.Hypot(resampled.margin, normalQuantile*float64(outageCount)*math.Sqrt(squareSum-sum*sum/pairCount)/pairCount)}
}

// computeUpperBound returns the upper end of Wilson's interval for a proportion.
func computeUpperBound(successCount, sampleCount int) float64 {
	successes, samples, square := float64(successCount), float64(sampleCount), normalQuantile*normalQuantile
	return (successes + square/2 + normalQuantile*math.Sqrt(successes*(samples-successes)/samples+square/4)) / (samples + square)
}

func TestIntervalsCoverGaussianAUC(t *testing.T) {
	const shift, repeatCount = 0.1, 20
	generator, coveredCount := rand.New(rand.NewPCG(1, 0)), 0
	for range repeatCount {
		var negatives, positives [400]float64
		for index := range positives {
			negatives[index] = generator.NormFloat64()
			positives[index] = shift + 0.96*negatives[index] + 0.28*generator.NormFloat64()
		}
		for outageCount, auc := range map[float64]estimate{1: estimateAUC(negatives[:], positives[:]), 10: estimateRepeatedAUC(negatives[:], positives[:], 10)} {
			if expected := (1 + math.Erf(shift*math.Sqrt(outageCount)/2)) / 2; math.Abs(auc.value-expected) <= auc.margin && auc.margin < 0.015*math.Sqrt(outageCount) {
				coveredCount++
			}
		}
	}
	if coveredCount < 35 {
		t.Errorf("%d of %d intervals are narrow and cover the true AUC, expected at least 35", coveredCount, 2*repeatCount)
	}
}
