package pacing

import (
	"math"
	"math/rand/v2"
)

// This file simulates public entry counts around one outage, in one-second rounds.

const (
	roundsBeforeOutage = 900
	roundsAfterOutage  = 2100
	writeCount         = 8
	meanEntryRate      = 4.6
	clientRetryRounds  = 10
)

func newGenerator(seed uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, 0))
}

func drawPoisson(generator *rand.Rand, mean float64) int {
	return computePoissonQuantile(mean, generator.Float64())
}

// background is the traffic of all other members: a Poisson process of
// steadyRate, and batches of 100 to 500 entries for the rest of meanEntryRate.
type background struct {
	name       string
	steadyRate float64
	// hasBatchOracle lets the attacker subtract every batch exactly, which bounds
	// what any batch detector can achieve.
	hasBatchOracle bool
}

var (
	burstyBackground = background{name: "bursty", steadyRate: meanEntryRate / 2}
	oracleBackground = background{name: "bursty, batch oracle", steadyRate: meanEntryRate / 2, hasBatchOracle: true}
	steadyBackground = background{name: "steady", steadyRate: meanEntryRate}
)

func (b background) simulateCounts(generator *rand.Rand, roundCount int) []int {
	const minBatchSize, maxBatchSize = 100, 500
	batchRate := (meanEntryRate - b.steadyRate) / ((minBatchSize + maxBatchSize) / 2)
	counts := make([]int, roundCount)
	for round := range counts {
		counts[round] += drawPoisson(generator, b.steadyRate)
		if b.hasBatchOracle || generator.Float64() >= batchRate {
			continue
		}
		size := minBatchSize + generator.IntN(maxBatchSize-minBatchSize+1)
		for next := round; size > 0 && next < roundCount; next, size = next+1, size-writeCount {
			counts[next] += min(size, writeCount)
		}
	}
	return counts
}

// decoyTrace is the output of a whole roster of DecoySources. Trials use random
// windows of one long trace.
type decoyTrace struct {
	counts []int
	// levels holds the secret total rate in units of levelStep; it trains the attacker.
	levels []int
}

func simulateDecoys(seed uint64, roundCount int) *decoyTrace {
	const warmUpRounds, rosterSize = 2000, 1000
	generator := newGenerator(seed)
	sources := make([]*DecoySource, rosterSize)
	for index := range sources {
		sources[index] = NewDecoySource(generator)
	}
	trace := &decoyTrace{}
	for round := -warmUpRounds; round < roundCount; round++ {
		count, rate := 0, 0.0
		for _, source := range sources {
			count += source.DrawCount(len(sources))
			rate += source.rate
		}
		if round >= 0 {
			trace.counts = append(trace.counts, count)
			trace.levels = append(trace.levels, min(int(math.Round(rate/levelStep)), levelCount-1))
		}
	}
	return trace
}

func (d *decoyTrace) addWindow(generator *rand.Rand, counts []int) {
	start := generator.IntN(len(d.counts) - len(counts))
	for round := range counts {
		counts[round] += d.counts[start+round]
	}
}

// outage is a cut of the suspect's link or, with isRestart, the downtime of its
// process, whose clients post their backlog during the ten rounds after it.
type outage struct {
	name       string
	roundCount int
	isRestart  bool
	// The whole ledger is paused for the first pauseRounds of roundCount.
	pauseRounds int
}

var (
	longCut     = outage{name: "10 min cut", roundCount: 600}
	longRestart = outage{name: "10 min restart", roundCount: 600, isRestart: true}
	shortCut    = outage{name: "60 s cut", roundCount: 60}
	unpacedCut  = outage{name: "20 s cut", roundCount: 20}
)

func (o outage) countObservedRounds() int {
	return roundsBeforeOutage + o.roundCount + roundsAfterOutage
}

type limitFunction func(pacer *Pacer, round uint64, queuedCount int) int

// simulateSuspect returns the suspect's entries per round, and the rounds from
// the end of the outage until every entry created during it is sent.
func simulateSuspect(generator *rand.Rand, rate float64, o outage, getLimit limitFunction) (counts []int, drainRounds int) {
	endIndex := roundsBeforeOutage + o.roundCount
	arrivals := make([]int, o.countObservedRounds())
	counts = make([]int, len(arrivals))
	pacer := NewPacer(generator, State{})
	queuedCount, backlogCount := 0, 0
	for index := range counts {
		isOffline := index >= roundsBeforeOutage && index < endIndex
		arrivalIndex := index
		if isOffline && o.isRestart {
			arrivalIndex = endIndex + generator.IntN(clientRetryRounds)
		}
		createdCount := drawPoisson(generator, rate)
		arrivals[arrivalIndex] += createdCount
		queuedCount += arrivals[index]
		if isOffline {
			backlogCount += createdCount
			continue
		}
		if index == endIndex && o.isRestart {
			pacer = NewPacer(generator, pacer.GetState())
		}

		round := uint64(index + 1)
		pacer.ObserveChain(round-1, round-1, nil, 0)
		pacer.ObserveQueue(queuedCount)
		counts[index] = min(writeCount, queuedCount)
		if getLimit != nil {
			counts[index] = min(writeCount, getLimit(pacer, round, queuedCount))
		}
		pacer.ObserveChain(round, round, []uint64{round}, 0)
		for range counts[index] {
			pacer.CountRelease(round)
		}
		queuedCount -= counts[index]
		pacer.ObserveQueue(queuedCount)
		if backlogCount = max(0, backlogCount-counts[index]); backlogCount > 0 {
			drainRounds++
		}
	}
	return counts, drainRounds
}
