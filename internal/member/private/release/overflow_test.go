package release

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/margin"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/ledger"
)

// The model has Zipf authors in two halves. The members of a half have the same outcomes, and so
// share one rule. Each half also stands for half of the members' own decoys.
const (
	halfCount         = 2
	listCount         = 3
	ownDecoyRate      = 2.5
	attackRound       = 10
	modelRoundCount   = 400
	retryYieldPercent = 42
)

type modelLoad struct {
	sizing.Load
	memberCount int
}

var modelLoads = map[string]modelLoad{"compact": {sizing.Load{PeakRate: 40, MemberRate: 4.3}, 6000}, "world": {sizing.Load{PeakRate: 200, MemberRate: 20}, 10000}}

// tableState is a round's outcome for one half. A damaged table allows retries.
type tableState int

const (
	tableLost tableState = iota
	tableDecoded
	tableDamaged
)

// strategy returns what the attacker does to a half in a round, counted from the attack's start.
// A round that is not used has neither attempts nor an outcome.
type strategy func(round, half int) (isUsed bool, outcome tableState)

func chooseOutcome(isChosen bool, outcome tableState) tableState {
	if isChosen {
		return outcome
	}
	return tableDecoded
}

var strategies = map[string]strategy{
	"none": func(_, _ int) (bool, tableState) { return true, tableDecoded },
	"pause": func(round, _ int) (bool, tableState) {
		return round < 3 || round >= 60, chooseOutcome(round < 60, tableLost)
	},
	"five void in twelve": func(round, _ int) (bool, tableState) { return true, chooseOutcome(round%12 < 5, tableLost) },
	"every second round":  func(round, _ int) (bool, tableState) { return round%2 == 0, tableDecoded },
	"every third round":   func(round, _ int) (bool, tableState) { return round >= 120 || round%3 == 0, tableDecoded },
	"half excluded": func(round, half int) (bool, tableState) {
		return true, chooseOutcome(half == 0 && round < 120, tableLost)
	},
	"halves take turns": func(round, half int) (bool, tableState) { return true, chooseOutcome(round/20%3 == half, tableLost) },
	"pause, then jamming": func(round, _ int) (bool, tableState) {
		return round >= 60, chooseOutcome(round >= 70 && round < 200, tableDamaged)
	},
	"long pause, then jamming": func(round, _ int) (bool, tableState) {
		return round >= 140, chooseOutcome(round >= 145 && round < 275, tableDamaged)
	},
	"jamming now and again": func(round, _ int) (bool, tableState) { return true, chooseOutcome(round%8 < 3, tableDamaged) },
}

type modelEntry struct {
	position Position
	author   int
	// round is that of the entry's attempt without an outcome, or 0.
	round   int
	isSaved bool
}

type modelResult struct {
	// tableCount tables had up to maxCount attempts, and overflowCount more than K, with the colluders' claims.
	tableCount, maxCount, overflowCount int
}

// generateArrivals returns the entries of the whole run, in order. The last authors stand for own decoys.
func generateArrivals(load modelLoad, arrivalCount float64, random *rand.Rand) (entries []modelEntry) {
	weights, sum := make([]float64, load.memberCount), 0.0
	for index := range weights {
		sum += 1 / float64(index+1)
		weights[index] = sum
	}
	rate := arrivalCount + ownDecoyRate
	for round := random.ExpFloat64() / rate; round < modelRoundCount; round += random.ExpFloat64() / rate {
		author := sort.SearchFloat64s(weights, random.Float64()*sum*rate/arrivalCount)
		if author == load.memberCount {
			author += random.IntN(100)
		}
		entries = append(entries, modelEntry{position: Position(round * positionsPerRound), author: author})
	}
	return entries
}

// runModel has members that learn an outcome lag rounds late. While a table is damaged, admission
// control allows one write, as it does from the round after the outcome is known.
func runModel(load modelLoad, attack strategy, lag int, seed uint64) (result modelResult) {
	size, random := must.Get(sizing.Derive(load.Load, ledger.DefaultParameters())), rand.New(rand.NewPCG(seed, 0))
	tip := ledger.Tip{Height: 1, Configuration: &ledger.Configuration{Parameters: size, Members: make([]ledger.Member, load.memberCount)}}
	rules, header := [halfCount]*Rule{NewRule(State{}, nil, tip), NewRule(State{}, nil, tip)}, ledger.Header{Height: 1, EntryCount: uint32(size.GetAttemptCount())}
	queue, allowance := generateArrivals(load, load.PeakRate*size.RoundDuration.Seconds(), random), float64(size.WriteCount)
	getAction := func(round, half int) (bool, tableState) {
		if round < attackRound {
			return round > 0, tableDecoded
		}
		return attack(round-attackRound, half)
	}
	for round := 1; round < modelRoundCount; round++ {
		arrived := queue[:sort.Search(len(queue), func(index int) bool { return queue[index].position >= getRoundEnd(uint64(round)) })]
		if isUsed, _ := getAction(round, 0); isUsed {
			attemptCount, writeCounts := 0, map[int]int{}
			for _, r := range rules {
				r.StartRound(uint64(round))
			}
			for index := range arrived {
				if e := &arrived[index]; e.round == 0 && writeCounts[e.author] < int(allowance) && rules[e.author%halfCount].IsReleased(e.position) {
					e.round, attemptCount = round, attemptCount+1
					writeCounts[e.author]++
				}
			}
			_, listWriteCount := rules[1].DivideWrites(int(allowance), 0, ledger.MaxWriteCount)
			attemptCount += listCount*listWriteCount + margin.ColluderCount*int(allowance)
			result.tableCount, result.maxCount = result.tableCount+1, max(result.maxCount, attemptCount)
			if attemptCount > size.GetAttemptCount() {
				result.overflowCount++
			}
		}
		ended := round - lag
		isUsed, outcomes := false, [halfCount]tableState{}
		for half := range rules {
			isUsed, outcomes[half] = getAction(ended, half)
		}
		if !isUsed {
			continue
		}
		if allowance, header.Table = min(float64(size.WriteCount), allowance*17/16), ledger.TableDecoded; outcomes[0] == tableDamaged {
			allowance, header.Table = 1, ledger.TableDamaged
		}
		if outcomes != [halfCount]tableState{tableLost, tableLost} {
			header.Height, header.Round, header.Rate, header.NamedRounds = header.Height+1, uint64(ended), uint32(allowance*ledger.RateOne), 0
			for distance := range 3 {
				if isNamed, _ := getAction(ended+1+distance, 0); isNamed {
					header.NamedRounds |= 1 << distance
				}
			}
			// Half 0 is so few members that the participant count does not show their exclusion.
			header.ParticipantCount = uint32(load.memberCount / map[bool]int{false: 1, true: 2}[outcomes[1] == tableLost])
			for half, r := range rules {
				r.ObserveBlock(&header, tip.Configuration, map[bool]Participation{false: ParticipationAccepted, true: ParticipationMissed}[outcomes[half] == tableLost])
			}
		}
		for index := range arrived {
			if e := &arrived[index]; e.round != 0 && e.round <= ended {
				outcome := outcomes[e.author%halfCount]
				if outcomes == [halfCount]tableState{tableLost, tableLost} {
					continue // The attempt is in flight until the next block.
				}
				e.round, e.isSaved = 0, e.round == ended && (outcome == tableDecoded || outcome == tableDamaged && random.IntN(100) < retryYieldPercent)
			}
		}
		// The unsaved entries move to the end of arrived, which keeps the queue contiguous.
		kept := slices.DeleteFunc(arrived, func(e modelEntry) bool { return e.isSaved })
		queue = queue[len(arrived)-len(kept):]
		copy(queue, kept)
	}
	return result
}

// Four colluders claim all their writes in every round. An overflow is all that they can observe,
// and the tables are sized for one in 30,000 at the worst load.
func TestTablesHoldFourColluders(t *testing.T) {
	seedCount := uint64(6)
	if testing.Short() {
		seedCount = 1
	}
	for loadName, load := range modelLoads {
		for name, attack := range strategies {
			t.Run(loadName+"/"+name, func(t *testing.T) {
				t.Parallel()
				var total modelResult
				for seed := range seedCount {
					result := runModel(load, attack, int(seed+1)%3, seed)
					total = modelResult{total.tableCount + result.tableCount, max(total.maxCount, result.maxCount), total.overflowCount + result.overflowCount}
				}
				if t.Logf("%+v", total); total.overflowCount > 0 {
					t.Errorf("%d of %d tables overflow, with up to %d attempts", total.overflowCount, total.tableCount, total.maxCount)
				}
			})
		}
	}
}
