package leakcheck

// SeriesPair holds one feature of the packets in the two periods of a Pair.
type SeriesPair struct{ Active, Idle []float64 }

// CompareSeries returns the mean AUC of pairs, and whether that exceeds MaxAUC on either side. Among testCount such
// calls, the latter is wrong with a probability of at most FalseAlarmRate.
func CompareSeries(pairs []SeriesPair, testCount int) (auc float64, hasLeak bool) {
	var aucs []float64
	for _, pair := range pairs {
		var observations []observation
		for _, value := range pair.Active {
			observations = append(observations, observation{value: value, isActive: true})
		}
		for _, value := range pair.Idle {
			observations = append(observations, observation{value: value})
		}
		if len(pair.Active) > 0 && len(pair.Idle) > 0 {
			aucs = append(aucs, computeAUC(sortObservations(observations), getUnitWeight))
		}
	}
	return computeMean(aucs), boundPValue(aucs, MaxAUC-0.5)*float64(testCount) < FalseAlarmRate
}
