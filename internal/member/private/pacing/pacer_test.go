package pacing

import (
	"math"
	"testing"
)

// newPresentState returns the state of an idle member that took part in every round up to round.
func newPresentState(round uint64) State {
	return State{Height: round, Round: round, PresentRound: round, Stall: Stall{StartRound: round}}
}

func TestCutAfterAStallIsPacedFromTheStall(t *testing.T) {
	for _, responseBlockCount := range []uint64{1, 60} {
		pacer := NewPacer(newGenerator(1), newPresentState(100))
		for missedCount := uint64(0); missedCount <= 60; missedCount += responseBlockCount {
			pacer.ObserveChain(101+missedCount, 700+missedCount, []uint64{700}, 0)
			pacer.ObserveQueue(60)
		}
		if startRound := pacer.GetState().Recovery.StartRound; startRound != 100 {
			t.Errorf("with %d blocks per call, the recovery starts in round %d, expected 100", responseBlockCount, startRound)
		}
	}
}

func TestPacerDetectsOnlyOwnLongOutage(t *testing.T) {
	for _, test := range []struct {
		name                       string
		startHeight, height, round uint64
		expected                   Recovery
	}{
		{"quick restart", 100, 129, 129, Recovery{}},
		{"ledger pause", 100, 101, 700, Recovery{}},
		{"new member of a new ledger", 0, 599, 599, Recovery{}},
		{"new member of an older ledger", 0, 700, 700, Recovery{StartRound: 100, EndRound: 2500}},
		{"outage", 100, 700, 700, Recovery{StartRound: 100, EndRound: 2500}},
		{"outage of a day", 100, 86500, 86500, Recovery{StartRound: 100, EndRound: 86500 + maxRecoveryRounds}},
	} {
		pacer := NewPacer(newGenerator(1), newPresentState(test.startHeight))
		pacer.ObserveChain(test.height, test.round, nil, 0)
		if recovery := pacer.GetState().Recovery; recovery != test.expected {
			t.Errorf("%s: recovery is %+v, expected %+v", test.name, recovery, test.expected)
		}
	}
}

func TestLateOrSparseAcceptanceIsNoOutage(t *testing.T) {
	pacer := NewPacer(newGenerator(1), newPresentState(10))
	for round := uint64(11); round < 1000; round++ {
		pacer.ObserveChain(round, round, []uint64{(round - 2) / 5 * 5}, 0)
		if limit := pacer.GetLimit(round+1, 500); limit != 500 {
			t.Fatalf("the limit of round %d is %d, expected 500", round+1, limit)
		}
	}
}

func TestLimitIsDrawnOncePerRound(t *testing.T) {
	pacer := NewPacer(newGenerator(1), State{Recovery: Recovery{StartRound: 1, EndRound: 400}})
	for round := uint64(100); round < 200; round++ {
		if first, second := pacer.GetLimit(round, 200), pacer.GetLimit(round, 200); first != second || first == 200 {
			t.Fatalf("the limits of round %d are %d and %d", round, first, second)
		}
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
