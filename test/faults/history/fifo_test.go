package history

import (
	"errors"
	"flag"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

var fifoSeedCount = flag.Uint64("fifo-seeds", 100, "number of seeds of TestFIFOOrderConforms")

// Four outages of 20 rounds end at returnRound. New single entries then wait about 50 rounds, and the backlog lasts 130.
func newFIFOModel(arrivalCount, delayRounds int) holdModel {
	const returnRound = modelOutageRound + 4*22 - 2
	return holdModel{
		isPause: true, firstDelayedRound: returnRound, delayRounds: delayRounds,
		isMissedAgain: func(round int) bool {
			return modelOutageRound <= round && round < returnRound && (round-modelOutageRound)%22 < 20
		},
		countArrivals: func(round int) int { return map[int]int{returnRound + 5: arrivalCount}[round] },
	}
}

func TestOverheldBoundsTheDelayInFIFOOrder(t *testing.T) {
	for name, test := range map[string]struct{ arrivalCount, delayRounds int }{
		"single entries": {4, 0}, "delayed single entries": {4, 35},
		"batch": {modelBacklogSize, 0}, "delayed batch": {modelBacklogSize, 20},
	} {
		report := newFIFOModel(test.arrivalCount, test.delayRounds).checkHistory(largeGenesis)
		if count := report.ViolationCounts[RuleOverheld]; (count > 0) != (test.delayRounds > 0) {
			t.Errorf("%s: %d violations of %s with delayRounds = %d", name, count, RuleOverheld, test.delayRounds)
		}
	}
}

// Without backlog steps, RuleOverheld has the third release's limit, which allows no wait in FIFO order.
func TestKnownIssueFIFOOrderDelaysEntriesWithoutDebt(t *testing.T) {
	errOverheld := errors.New("entries without a debt wait for the backlog")
	c := newFIFOModel(4, 0).generateHistory(largeGenesis)
	c.listTimelines(c.checkAllowances())[0].checkFullSpeedRelease(nil)
	var err error
	if c.ViolationCounts[RuleOverheld] > 0 {
		err = errOverheld
	}
	testutil.ExpectFailure(t, errOverheld, err)
}

// newRepeatedOutageModel draws outages, a restart in one of them, and a load with bursts and batches.
func newRepeatedOutageModel(seed uint64) holdModel {
	random, isMissed := rand.New(rand.NewPCG(seed, 1)), map[int]bool{}
	m := holdModel{seed: seed, isPause: seed%2 == 0, hasOneOrderingKey: seed%5 == 0, isMissedAgain: func(round int) bool { return isMissed[round] }}
	round, maxBadCount, maxGoodCount, arrivalInterval := modelOutageRound, 2+random.IntN(50), 1+random.IntN(25), 1+random.IntN(30)
	for endRound := 100 + random.IntN(150); round < endRound; round += 1 + random.IntN(maxGoodCount) {
		if seed%3 == 0 && random.IntN(2) == 0 {
			m.restartRound = round
		}
		for range 1 + random.IntN(maxBadCount) {
			isMissed[round] = true
			round++
		}
	}
	m.lastRound = round + 2*len(isMissed)
	m.lastSampleRound = m.lastRound
	m.countArrivals = func(int) int {
		if random.IntN(arrivalInterval) > 0 {
			return 0
		}
		return max(1, map[int]int{0: modelBacklogSize, 1: 20}[random.IntN(300/arrivalInterval)])
	}
	return m
}

func TestFIFOOrderConforms(t *testing.T) {
	caseCount := 0
	for seed := range *fifoSeedCount {
		report := newRepeatedOutageModel(seed).checkHistory(largeGenesis)
		if caseCount += report.CaseCounts[RuleOverheld]; report.ViolationCounts[RuleOverheld]+report.ViolationCounts[RuleUnheld] > 0 {
			t.Errorf("seed %d has the violations %v, expected none of the hold rules", seed, report.ViolationCounts)
		}
	}
	if caseCount == 0 {
		t.Errorf("no seed has a case of %s", RuleOverheld)
	}
}
