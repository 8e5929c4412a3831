package release

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestRosterSendsTwoAndAHalfDecoysPerRound(t *testing.T) {
	const memberCount, roundCount = 300, 20000
	source, decoyCount := NewDecoySource(rand.New(rand.NewPCG(1, 0))), 0
	for range memberCount * roundCount {
		decoyCount += source.DrawCount(memberCount, 1)
	}
	if count := decoyCount * 100 / roundCount; count < 225 || count > 275 {
		t.Errorf("%d decoys in 100 rounds, expected 225 to 275", count)
	}
}

func TestPoissonQuantileHasPoissonMoments(t *testing.T) {
	const mean, stepCount = 4.6, 100000
	sum, squareSum := 0.0, 0.0
	for step := range stepCount {
		deviation := float64(computePoissonQuantile(mean, (float64(step)+0.5)/stepCount)) - mean
		sum, squareSum = sum+deviation, squareSum+deviation*deviation
	}
	if math.Abs(sum/stepCount) > 0.01 || math.Abs(squareSum/stepCount-mean) > 0.01 {
		t.Errorf("mean error %g and variance %g, expected 0 and %g", sum/stepCount, squareSum/stepCount, mean)
	}
}
