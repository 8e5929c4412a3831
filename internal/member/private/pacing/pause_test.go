package pacing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// pauseAttack stops the ledger, so that every member has a backlog, and then cuts the
// suspect off while the other members send theirs.
type pauseAttack struct {
	pauseRounds, cutRounds int
	// isSpoiling replaces the pause with blocks that have no entry, which start no drain.
	isSpoiling bool
	// isRestart stops the suspect's process for the pause and the cut, as in outage.
	isRestart bool
}

// pauseDefence selects the mechanisms that act in addition to defaultDefence.
type pauseDefence struct {
	name                                     string
	hasDrain, detectsStalls, hasDecoyBacklog bool
}

var defaultPauseDefence = pauseDefence{"drain + stalls + decoy backlog", true, true, true}

var allPauseDefences = []pauseDefence{
	{"none", false, false, false},
	{"drain", true, false, false},
	{"drain + stalls", true, true, false},
	{"drain + decoy backlog", true, false, true},
	defaultPauseDefence,
}

// simulatedQueue is the queue of one member. offeredCount of its entries are eligible
// in the current round.
type simulatedQueue struct {
	queuedCount, offeredCount int
	backlog                   admission.Backlog
}

// queueSet holds the suspect's queue, which is the first, and those of Zipf 1.0 authors.
type queueSet struct {
	queues []*simulatedQueue
	byRank map[int]*simulatedQueue
}

func (s *queueSet) addEntry(generator *rand.Rand) {
	const memberCount = 6000
	rank := int(math.Round(math.Pow(2*memberCount, generator.Float64()) / 2))
	if s.byRank[rank] == nil {
		s.byRank[rank] = new(simulatedQueue)
		s.queues = append(s.queues, s.byRank[rank])
	}
	s.byRank[rank].queuedCount++
}

// saveEntries fills one block under the lowest allowance that reaches capacity, and
// returns its number of entries and that of the entries that remain queued.
func (s *queueSet) saveEntries(generator *rand.Rand, capacity int) (savedCount, queuedCount int) {
	var attempts []*simulatedQueue
	for allowance := 1; allowance <= writeCount && len(attempts) < capacity; allowance++ {
		for _, q := range s.queues {
			if q.offeredCount >= allowance {
				attempts = append(attempts, q)
			}
		}
	}
	generator.Shuffle(len(attempts), func(i, j int) { attempts[i], attempts[j] = attempts[j], attempts[i] })
	savedCount = min(len(attempts), capacity)
	for _, q := range attempts[:savedCount] {
		q.queuedCount--
	}
	for _, q := range s.queues {
		queuedCount += q.queuedCount
	}
	return savedCount, queuedCount
}

// simulateCounts returns the entries per round with a writer of the given rate as the suspect.
func (a pauseAttack) simulateCounts(generator *rand.Rand, otherArrivals []int, rate float64, d pauseDefence) []int {
	var drain admission.Drain
	parameters, pacer, suspect := ledger.DefaultParameters(), NewPacer(generator, State{}), new(simulatedQueue)
	set := queueSet{queues: []*simulatedQueue{suspect}, byRank: map[int]*simulatedQueue{}}
	header := ledger.Header{Admission: ledger.Admission{Allowance: writeCount, Probability: ledger.ProbabilityOne}}
	counts, resumeIndex := slices.Clone(otherArrivals), roundsBeforeOutage+a.pauseRounds
	arrivals, returnIndex := make([]int, len(counts)), resumeIndex+a.cutRounds
	if a.isRestart {
		returnIndex-- // The first missed block is the one that ends the pause.
	}
	for index := range counts {
		header.Round++
		arrivalIndex, isDown := index, a.isRestart && index >= roundsBeforeOutage && index < returnIndex
		if isDown {
			arrivalIndex = returnIndex + generator.IntN(clientRetryRounds)
		}
		arrivals[arrivalIndex] += drawPoisson(generator, rate)
		suspect.queuedCount += arrivals[index]
		isStalled := index >= roundsBeforeOutage && index < resumeIndex
		// Without a backlog, the entries of other members need no queue.
		for ; counts[index] > 0 && (isStalled || len(set.queues) > 1); counts[index]-- {
			set.addEntry(generator)
		}
		if isStalled && !a.isSpoiling && index < resumeIndex-1 { // The block that ends a pause is empty.
			continue
		}
		acceptedRounds, previousCount := []uint64{header.Round}, suspect.queuedCount
		if !isStalled {
			if a.isRestart && index >= returnIndex {
				suspect.backlog.IncludeClientBacklog(drain, suspect.queuedCount, uint64(returnIndex))
			}
			for _, q := range set.queues {
				q.offeredCount = q.backlog.GetLimit(drain, q.queuedCount, generator)
			}
			suspect.offeredCount = min(suspect.offeredCount, pacer.GetLimit(header.Round, suspect.queuedCount))
			if index >= resumeIndex && index < returnIndex {
				suspect.offeredCount, acceptedRounds = 0, nil
			}
			savedCount, queuedCount := set.saveEntries(generator, parameters.RoundCapacity)
			if counts[index] += savedCount; queuedCount == suspect.queuedCount {
				set.queues = set.queues[:1]
			}
		}
		if isDown {
			suspect.backlog, acceptedRounds = admission.Backlog{}, nil
		}
		header.Height, header.EntryCount = header.Height+1, uint32(counts[index])
		if d.hasDrain {
			drain = drain.Append(&header, parameters)
		}
		pacer.ObserveChain(header.Height, header.Round, acceptedRounds, drain.GetSpeed())
		for range previousCount - suspect.queuedCount {
			pacer.CountRelease(header.Round)
		}
		if d.detectsStalls {
			pacer.ObserveQueue(suspect.queuedCount)
		}
	}
	return counts
}

// measurePauseAUC returns the discriminant's held-out AUC for a writer of 0.1 entries a round.
func (e *experiment) measurePauseAUC(a pauseAttack, b background, d pauseDefence) float64 {
	const rate = 0.1
	o := outage{roundCount: a.pauseRounds + a.cutRounds, pauseRounds: a.pauseRounds}
	online := pauseAttack{pauseRounds: a.pauseRounds, isSpoiling: a.isSpoiling}
	simulateTrials := func(seed uint64, decoys *decoyTrace) []trial {
		generator, trials := newGenerator(seed), make([]trial, e.trialCount)
		for index := range trials {
			others := make([]int, o.countObservedRounds())
			if decoys.addWindow(generator, others); !d.hasDecoyBacklog || a.isSpoiling {
				clear(others[roundsBeforeOutage:][:a.pauseRounds])
			}
			for round, count := range b.simulateCounts(generator, len(others)) {
				others[round] += count
			}
			trials[index] = trial{idle: online.simulateCounts(generator, others, rate, d), writing: a.simulateCounts(generator, others, rate, d)}
		}
		return trials
	}
	score := trainDiscriminant(simulateTrials(e.baseSeed+3, e.trainingDecoys), o)
	return computeAUC(score, simulateTrials(e.baseSeed+4, e.heldOutDecoys), 1)
}

// TestReportPauseAndCut logs the worst AUC over two backgrounds for cuts of several lengths.
func TestReportPauseAndCut(t *testing.T) {
	if *reportTrialCount == 0 {
		t.Skip("set -leak-trials to print the report")
	}
	e := newExperiment(*reportTrialCount, *reportBaseSeed)
	for _, a := range []pauseAttack{
		{pauseRounds: 60},
		{pauseRounds: 600},
		{pauseRounds: 60, isSpoiling: true},
		{pauseRounds: 600, isSpoiling: true},
		{pauseRounds: 60, isRestart: true},
		{pauseRounds: 600, isRestart: true},
	} {
		for _, d := range allPauseDefences {
			if (a.isSpoiling || a.isRestart) && d.hasDrain && d != defaultPauseDefence {
				continue // Only the detection of stalls has an effect.
			}
			row := fmt.Sprintf("| %d s, spoiled = %t, restart = %t | %s", a.pauseRounds, a.isSpoiling, a.isRestart, d.name)
			t.Run(row, func(t *testing.T) {
				t.Parallel()
				for _, cutRounds := range []int{0, 3, 8, 15, 29, 60} {
					attack := pauseAttack{a.pauseRounds, cutRounds, a.isSpoiling, a.isRestart}
					row += fmt.Sprintf(" | %.2f", max(e.measurePauseAUC(attack, oracleBackground, d), e.measurePauseAUC(attack, steadyBackground, d)))
				}
				t.Log(row + " |")
			})
		}
	}
}
