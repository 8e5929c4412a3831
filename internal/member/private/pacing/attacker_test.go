package pacing

import (
	"math"
	"slices"
	"sort"
)

// This file holds two attackers. Both know the outage's first and last round, the
// defence, the background's distribution and the suspect's rate if it writes.

// trial is one background observed with an idle and with a writing suspect.
type trial struct {
	idle, writing []int
}

// scoreFunction is higher for counts that suggest a writing suspect.
type scoreFunction func(counts []int) float64

func sumCounts(counts []int) float64 {
	sum := 0
	for _, count := range counts {
		sum += count
	}
	return float64(sum)
}

// listWindowEdges divides the observation into windows that grow with their
// distance from the outage's two ends.
func listWindowEdges(o outage) []int {
	total := o.countObservedRounds()
	edges := []int{0, total}
	for _, end := range []int{roundsBeforeOutage, roundsBeforeOutage + o.pauseRounds, roundsBeforeOutage + o.roundCount} {
		for _, distance := range []int{0, 1, 2, 4, 8, 12, 20, 40, 80, 160, 300, 600, 900, 1200, 1500, 1800} {
			edges = append(edges, max(0, end-distance), min(total, end+distance))
		}
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// trainDiscriminant fits Fisher's linear discriminant to the window means of the
// counts, and of the counts clipped at writeCount, which ignore overlapping batches.
func trainDiscriminant(trials []trial, o outage) scoreFunction {
	edges := listWindowEdges(o)
	extractFeatures := func(counts []int) (features []float64) {
		for index := range edges[1:] {
			window, clippedSum := counts[edges[index]:edges[index+1]], 0
			for _, count := range window {
				clippedSum += min(count, writeCount)
			}
			size := float64(len(window))
			features = append(features, sumCounts(window)/size, float64(clippedSum)/size)
		}
		return append(features, 1)
	}

	// Least squares on the labels -1 and 1 gives the discriminant's direction.
	size := len(extractFeatures(trials[0].idle))
	system := make([][]float64, size)
	for row := range system {
		system[row] = make([]float64, size+1)
		system[row][row] = 1e-4 * float64(len(trials))
	}
	for _, t := range trials {
		for class, counts := range [][]int{t.idle, t.writing} {
			values := append(extractFeatures(counts), float64(2*class-1))
			for row := range system {
				addScaled(system[row], values, values[row])
			}
		}
	}
	for pivot := range system {
		for row := range system {
			if row != pivot {
				addScaled(system[row], system[pivot], -system[row][pivot]/system[pivot][pivot])
			}
		}
	}
	return func(counts []int) (score float64) {
		for index, value := range extractFeatures(counts) {
			score += value * system[index][size] / system[index][index]
		}
		return score
	}
}

func addScaled(target, source []float64, factor float64) {
	for index, value := range source {
		target[index] += factor * value
	}
}

// The hidden Markov model tracks the decoy rate in levelCount levels, once every binRounds.
const (
	levelStep      = 0.05
	levelCount     = 140
	binRounds      = 10
	maxLevelChange = 30
)

// markovModel counts the levels of a decoyTrace and the transitions between them.
type markovModel struct {
	occupancy   [levelCount]float64
	transitions [levelCount][levelCount]float64
}

// trainLikelihoodRatio returns the log-likelihood ratio of a hidden Markov model
// of the decoy rate, with and without the suspect's mean rate profile. Unlike the
// discriminant it exploits the intervals in which the decoy rate is constant.
func trainLikelihoodRatio(trials []trial, steadyRate float64, decoys *decoyTrace) scoreFunction {
	model := new(markovModel)
	for round, level := range decoys.levels[:len(decoys.levels)-binRounds] {
		model.transitions[level][decoys.levels[round+binRounds]]++
		model.occupancy[level]++
	}
	profile := make([]float64, len(trials[0].idle)/binRounds)
	for _, t := range trials {
		for round := range t.idle {
			profile[round/binRounds] += float64(t.writing[round]-t.idle[round]) / float64(len(trials))
		}
	}

	scoreIdle := model.newLogLikelihood(steadyRate, make([]float64, len(profile)))
	scoreWriting := model.newLogLikelihood(steadyRate, profile)
	return func(counts []int) float64 { return scoreWriting(counts) - scoreIdle(counts) }
}

// newLogLikelihood returns the forward algorithm for counts whose mean in each bin
// is that of steadyRate and the decoy rate, plus profile[bin]. It omits terms that
// depend only on the counts.
func (m *markovModel) newLogLikelihood(steadyRate float64, profile []float64) scoreFunction {
	computeMean := func(bin, level int) float64 { return (steadyRate+float64(level)*levelStep)*binRounds + profile[bin] }
	emissions := map[[2]int]*[levelCount]float64{}
	getEmission := func(bin int, observed float64) *[levelCount]float64 {
		key := [2]int{bin, int(observed)}
		if emissions[key] == nil {
			masses := new([levelCount]float64)
			for level := range masses {
				mean := computeMean(bin, level)
				masses[level] = math.Exp(observed*math.Log(mean/(observed+1)) - mean + observed)
			}
			emissions[key] = masses
		}
		return emissions[key]
	}
	return func(counts []int) (logLikelihood float64) {
		prior := m.occupancy
		for bin := range profile {
			evidence := 0.0
			for level, mass := range getEmission(bin, sumCounts(counts[bin*binRounds:][:binRounds])) {
				prior[level] *= mass
				evidence += prior[level]
			}
			var next [levelCount]float64
			for level, weight := range &prior {
				if weight > 1e-4*evidence && m.occupancy[level] > 0 {
					low, high := max(0, level-maxLevelChange), min(levelCount, level+maxLevelChange+1)
					addScaled(next[low:high], m.transitions[level][low:high], weight/evidence/m.occupancy[level])
				}
			}
			prior = next
			logLikelihood += math.Log(evidence)
		}
		return logLikelihood
	}
}

// computeAUC returns the probability that a writing suspect scores above an idle
// one, when the attacker adds the scores of outageCount independent outages.
func computeAUC(score scoreFunction, trials []trial, outageCount int) float64 {
	sampleCount := len(trials) / outageCount
	idleScores, writingScores := make([]float64, sampleCount), make([]float64, sampleCount)
	for index, t := range trials[:sampleCount*outageCount] {
		idleScores[index/outageCount] += score(t.idle)
		writingScores[index/outageCount] += score(t.writing)
	}
	slices.Sort(idleScores)
	rankSum := 0
	for _, value := range writingScores {
		rankSum += sort.SearchFloat64s(idleScores, value) + sort.SearchFloat64s(idleScores, math.Nextafter(value, math.Inf(1)))
	}
	return float64(rankSum) / float64(2*sampleCount*sampleCount)
}
