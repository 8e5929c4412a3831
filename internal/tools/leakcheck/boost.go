package leakcheck

import (
	"cmp"
	"math"
	"slices"
)

// Hyperparameters of the gradient-boosted trees.
const (
	treeCount    = 100
	treeDepth    = 4
	learningRate = 0.1
	binCount     = 128
	// leafPenalty is the L2 penalty on leaf values.
	leafPenalty = 5
	// minSplitAgreement is on the scale of a chi-squared statistic with one degree
	// of freedom.
	minSplitAgreement = 9
	// tolerance exceeds the rounding error of a gain.
	tolerance = 1e-9
)

// row is one sample for the classifier.
type row struct {
	// bins holds the quantile bin of each input.
	bins     []uint8
	pair     int
	isActive bool
	// score is the predicted log-odds of isActive.
	score float64
	loss  derivatives
}

// derivatives are those of the logistic loss, summed over rows.
type derivatives struct{ gradient, hessian float64 }

func (d *derivatives) add(other derivatives) {
	d.gradient += other.gradient
	d.hessian += other.hessian
}

func (d *derivatives) computeGain() float64 {
	return d.gradient * d.gradient / (d.hessian + leafPenalty)
}

// appendInput adds the quantile bin of values[i] to rows[i]. Each edge has a bin of
// its own, so a rare value is never merged with a frequent one.
func appendInput(rows []row, values []float64) {
	if slices.Min(values) == slices.Max(values) {
		return
	}
	var edges []float64
	if sorted := sortPresent(values); len(sorted) > 0 {
		for index := range binCount/2 - 1 {
			edges = append(edges, getQuantile(sorted, float64(index)/(binCount/2-1)))
		}
	}
	for index, value := range values {
		bin, isEdge := slices.BinarySearch(edges, value)
		if bin *= 2; isEdge {
			bin++
		}
		rows[index].bins = append(rows[index].bins, uint8(bin))
	}
}

// fitTrees fits the model to training and adds its predictions to the scores of
// both lists. It does not read the labels of heldOut.
func fitTrees(training, heldOut []*row, pairCount int) {
	for range treeCount {
		for _, r := range training {
			probability := 1 / (1 + math.Exp(-r.score))
			if r.loss = (derivatives{probability, probability * (1 - probability)}); r.isActive {
				r.loss.gradient--
			}
		}
		growTree(training, heldOut, pairCount, treeDepth)
	}
}

func growTree(training, heldOut []*row, pairCount, depth int) {
	var total derivatives
	for _, r := range training {
		total.add(r.loss)
	}
	if depth > 0 && len(training) > 0 {
		// The root always splits, so that the model is never constant by construction.
		if best := findSplit(training, total, pairCount); best.agreement >= minSplitAgreement || depth == treeDepth {
			trainingCount, heldOutCount := partitionRows(training, best), partitionRows(heldOut, best)
			growTree(training[:trainingCount], heldOut[:heldOutCount], pairCount, depth-1)
			growTree(training[trainingCount:], heldOut[heldOutCount:], pairCount, depth-1)
			return
		}
	}
	for _, r := range slices.Concat(training, heldOut) {
		r.score -= learningRate * total.gradient / (total.hessian + leafPenalty)
	}
}

// split separates the rows whose input is at most bin.
type split struct {
	input int
	bin   uint8
	// leftFraction is the separated rows' share of the hessian.
	gain, leftFraction float64
	// agreement measures, up to minSplitAgreement, how consistent the gain is across pairs.
	agreement float64
}

// listSplits returns the split with the highest gain for each input.
func listSplits(rows []*row, total derivatives) []split {
	histograms := make([][binCount]derivatives, len(rows[0].bins))
	for _, r := range rows {
		for input, bin := range r.bins {
			histograms[input][bin].add(r.loss)
		}
	}
	splits := make([]split, len(histograms))
	for input := range histograms {
		var left derivatives
		for bin := range uint8(binCount) {
			left.add(histograms[input][bin])
			right := derivatives{total.gradient - left.gradient, total.hessian - left.hessian}
			if gain := left.computeGain() + right.computeGain() - total.computeGain(); gain > splits[input].gain+tolerance {
				splits[input] = split{input: input, bin: bin, gain: gain, leftFraction: left.hessian / total.hessian}
			}
		}
	}
	return splits
}

// findSplit returns the split with the highest gain among those that pairs agree
// on. The rounds of a period are correlated, so gain alone would select inputs that
// only identify the training periods.
func findSplit(rows []*row, total derivatives, pairCount int) split {
	splits := listSplits(rows, total)
	contrasts := make([]float64, pairCount*len(splits))
	for _, r := range rows {
		pairContrasts := contrasts[r.pair*len(splits):]
		for index := range splits {
			weight := -splits[index].leftFraction
			if r.bins[index] <= splits[index].bin {
				weight++
			}
			pairContrasts[index] += weight * r.loss.gradient
		}
	}
	for index := range splits {
		sum, squareSum := 0.0, tolerance
		for pair := range pairCount {
			contrast := contrasts[pair*len(splits)+index]
			sum, squareSum = sum+contrast, squareSum+contrast*contrast
		}
		if splits[index].gain > 0 {
			splits[index].agreement = min(sum*sum/squareSum, minSplitAgreement)
		}
	}
	return slices.MaxFunc(splits, func(a, b split) int {
		return cmp.Or(cmp.Compare(a.agreement, b.agreement), cmp.Compare(a.gain, b.gain))
	})
}

// partitionRows moves the rows that s separates to the front and counts them.
func partitionRows(rows []*row, s split) (count int) {
	for index, r := range rows {
		if r.bins[s.input] <= s.bin {
			rows[index], rows[count] = rows[count], r
			count++
		}
	}
	return count
}
