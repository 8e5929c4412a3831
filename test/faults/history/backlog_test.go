package history

import (
	"flag"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/ledger"
)

var outageSeedCount = flag.Uint64("outage-seeds", 100, "number of seeds of TestRepeatedOutagesConform")

// Four outages of 20 rounds end at returnRound, and their backlog lasts about 60 rounds. No new entry waits for it,
// except the lists of a large roster.
func TestOverheldAllowsNoDelayAfterRepeatedOutages(t *testing.T) {
	const returnRound = modelOutageRound + 4*22 - 2
	for name, test := range map[string]struct {
		arrivalCount, delayRounds int
		genesis                   *ledger.Genesis
	}{
		"single entries": {4, 0, largeGenesis}, "delayed single entries": {4, 12, largeGenesis},
		"batch": {modelBacklogSize, 0, largeGenesis}, "delayed batch": {modelBacklogSize, 12, largeGenesis},
	} {
		report := releaseModel{
			isPause: true, firstDelayedRound: returnRound, delayRounds: test.delayRounds,
			isMissedAgain: func(round int) bool {
				return modelOutageRound <= round && round < returnRound && (round-modelOutageRound)%22 < 20
			},
			countArrivals: func(round int) int { return map[int]int{returnRound + 5: test.arrivalCount}[round] },
		}.checkHistory(test.genesis)
		if count := report.ViolationCounts[RuleOverheld]; (count > 0) != (test.delayRounds > 0) {
			t.Errorf("%s: %d violations of %s with delayRounds = %d", name, count, RuleOverheld, test.delayRounds)
		}
	}
}

// The middle of an outage of 60 rounds is released last, after 50 rounds, and its end first.
func TestOverheldBoundsTheWaitOfABacklog(t *testing.T) {
	for _, arrivalRound := range []int{modelOutageRound + 30, modelOutageRound + 58} {
		for _, delayRounds := range []int{0, 20} {
			model := releaseModel{missedCount: 60, isPause: true, delayRounds: delayRounds, countArrivals: func(round int) int { return map[int]int{arrivalRound: 4}[round] }}
			if count := model.checkHistory(largeGenesis).ViolationCounts[RuleOverheld]; (count > 0) != (delayRounds > 0) {
				t.Errorf("entries of round %d have %d violations of %s with delayRounds = %d", arrivalRound, count, RuleOverheld, delayRounds)
			}
		}
	}
}

// newRepeatedOutageModel draws outages, a restart in one of them, and a load with bursts and batches.
func newRepeatedOutageModel(seed uint64) releaseModel {
	random, isMissed := rand.New(rand.NewPCG(seed, 1)), map[int]bool{}
	m := releaseModel{seed: seed, isPause: seed%2 == 0, hasOneOrderingKey: seed%5 == 0, isMissedAgain: func(round int) bool { return isMissed[round] }}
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

func TestRepeatedOutagesConform(t *testing.T) {
	caseCount := 0
	for seed := range *outageSeedCount {
		report := newRepeatedOutageModel(seed).checkHistory(largeGenesis)
		if caseCount += report.CaseCounts[RuleOverheld]; report.ViolationCounts[RuleOverheld]+report.ViolationCounts[RuleUnheld] > 0 {
			t.Errorf("seed %d has the violations %v, expected none of the release rules", seed, report.ViolationCounts)
		}
	}
	if caseCount == 0 {
		t.Errorf("no seed has a case of %s", RuleOverheld)
	}
}

// After a pause of 20 rounds, the lists of a large roster have caught up within 200 rounds.
func TestOverheldBoundsTheDelayOfAList(t *testing.T) {
	for _, arrivalRound := range []int{10, modelOutageRound + 25, 300} {
		for _, delayRounds := range []int{0, 12} {
			model := releaseModel{missedCount: 20, isPause: true, delayRounds: delayRounds, lastRound: 400, lastSampleRound: 400}
			if arrivalRound < modelOutageRound {
				model.missedCount = 0
			}
			model.countArrivals = func(round int) int { return map[int]int{arrivalRound: modelBacklogSize}[round] }
			if count := model.checkHistory(largeGenesis).ViolationCounts[RuleOverheld]; (count > 0) != (delayRounds > 0) {
				t.Errorf("a list of round %d has %d violations of %s with delayRounds = %d", arrivalRound, count, RuleOverheld, delayRounds)
			}
		}
	}
}
