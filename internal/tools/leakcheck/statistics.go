package leakcheck

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const resampleCount = 1000

// Estimate is a value with its 95% confidence interval.
type Estimate struct{ Value, Low, High float64 }

// String formats e with three decimals.
func (e Estimate) String() string { return fmt.Sprintf("%.3f [%.3f, %.3f]", e.Value, e.Low, e.High) }

// observation is a labeled value that belongs to one resampling unit.
type observation struct {
	value    float64
	unit     int
	isActive bool
}

func sortObservations(observations []observation) []observation {
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.value, b.value) })
	return observations
}

// sortPresent returns a sorted copy of values without the missing ones.
func sortPresent(values []float64) []float64 {
	present := slices.DeleteFunc(slices.Clone(values), func(value float64) bool { return value == missing })
	slices.Sort(present)
	return present
}

// getQuantile returns missing if sorted is empty.
func getQuantile(sorted []float64, fraction float64) float64 {
	if len(sorted) == 0 {
		return missing
	}
	return sorted[min(int(fraction*float64(len(sorted))), len(sorted)-1)]
}

func computeMedian(values []float64) float64 { return getQuantile(sortPresent(values), 0.5) }

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// weighting returns how often a resample contains unit.
type weighting func(unit int) int

func getUnitWeight(int) int { return 1 }

// computeAUC returns the probability that an active observation exceeds an idle
// one. A tie counts half.
func computeAUC(sorted []observation, getWeight weighting) float64 {
	var area, activeTotal, idleTotal, activeTied, idleTied float64
	for index, o := range sorted {
		if o.isActive {
			activeTied += float64(getWeight(o.unit))
		} else {
			idleTied += float64(getWeight(o.unit))
		}
		if index+1 == len(sorted) || sorted[index+1].value != o.value {
			area += activeTied * (idleTotal + idleTied/2)
			activeTotal, idleTotal, activeTied, idleTied = activeTotal+activeTied, idleTotal+idleTied, 0, 0
		}
	}
	return area / (activeTotal * idleTotal)
}

// bootstrapStatistic returns statistic with a percentile interval from resampling
// the units 0 to unitCount-1.
func bootstrapStatistic(unitCount int, statistic func(weighting) float64) Estimate {
	generator := rand.New(rand.NewPCG(1, 1))
	values, weights := make([]float64, resampleCount), make([]int, unitCount)
	for index := range values {
		clear(weights)
		for range unitCount {
			weights[generator.IntN(unitCount)]++
		}
		values[index] = statistic(func(unit int) int { return weights[unit] })
	}
	slices.Sort(values)
	return Estimate{statistic(getUnitWeight), getQuantile(values, 0.025), getQuantile(values, 0.975)}
}

func estimateAUC(observations []observation, unitCount int) Estimate {
	sorted := sortObservations(observations)
	return bootstrapStatistic(unitCount, func(getWeight weighting) float64 { return computeAUC(sorted, getWeight) })
}

// boundPValue bounds the probability that the mean of pairAUCs is as far outside
// 0.5 ± margin as observed if traffic is independent of activity. In that case each
// pair's coin gives its deviation from 0.5 a random sign, so Hoeffding's inequality
// applies whatever the noise and its correlation are. The bound can exceed 1.
func boundPValue(pairAUCs []float64, margin float64) float64 {
	var sum, squareSum float64
	for _, auc := range pairAUCs {
		sum += auc - 0.5
		squareSum += (auc - 0.5) * (auc - 0.5)
	}
	excess := math.Abs(sum) - margin*float64(len(pairAUCs))
	if excess <= 0 {
		return 2
	}
	return 2 * math.Exp(-excess*excess/(2*squareSum))
}
