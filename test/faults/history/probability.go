package history

import "math"

// maxTailProbability is the probability below which a random count is a violation.
const maxTailProbability = 1e-9

// isImprobable applies the Chernoff bound to count events of a Poisson process with mean.
func isImprobable(count int, mean float64) bool {
	n := float64(count)
	return n > mean && n-mean-n*math.Log(n/mean) < math.Log(maxTailProbability)
}
