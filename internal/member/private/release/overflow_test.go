package release

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/ledger"
)

// The model has Zipf authors in two halves. The members of a half have the same outcomes, and so
// share one rule. Each half also stands for half of the members' own decoys.
const (
	halfCount         = 2
	listCount         = 3
	ownDecoyRate      = 2.5
	attackSecond      = 10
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

// strategy returns what the attacker does to a half in the round at second, counted from the attack's start.
// A round that is not used has neither attempts nor an outcome.
type strategy func(second, half int) (isUsed bool, outcome tableState)

func chooseOutcome(isChosen bool, outcome tableState) tableState {
	if isChosen {
		return outcome
	}
	return tableDecoded
}

var strategies = map[string]strategy{
	"none": func(_, _ int) (bool, tableState) { return true, tableDecoded },
	"pause": func(second, _ int) (bool, tableState) {
		return second < 3 || second >= 60, chooseOutcome(second < 60, tableLost)
	},
	"five void in twelve": func(second, _ int) (bool, tableState) { return true, chooseOutcome(second%12 < 5, tableLost) },
	"every second round":  func(second, _ int) (bool, tableState) { return second%2 == 0, tableDecoded },
	"every third round":   func(second, _ int) (bool, tableState) { return second >= 120 || second%3 == 0, tableDecoded },
	"half excluded": func(second, half int) (bool, tableState) {
		return true, chooseOutcome(half == 0 && second < 120, tableLost)
	},
	"halves take turns": func(second, half int) (bool, tableState) { return true, chooseOutcome(second/20%3 == half, tableLost) },
	"pause, then jamming": func(second, _ int) (bool, tableState) {
		return second >= 60, chooseOutcome(second >= 70 && second < 200, tableDamaged)
	},
	"jamming now and again": func(second, _ int) (bool, tableState) { return true, chooseOutcome(second%8 < 3, tableDamaged) },
}

type modelEntry struct {
	submissionTime time.Time
	author         int
	// round is that of the entry's attempt without an outcome, or 0.
	round   int
	isSaved bool
}

type modelResult struct {
	// tableCount tables had up to maxCount attempts, and overflowCount more than K, with the colluders' claims.
	tableCount, maxCount, overflowCount int
	// drainSecond is the last at which an entry was saved that had waited for 10 s.
	drainSecond int
}

// generateArrivals returns the entries of the whole run, in order. The last authors stand for own decoys.
func generateArrivals(load modelLoad, random *rand.Rand) (entries []modelEntry) {
	weights, sum := make([]float64, load.memberCount), 0.0
	for index := range weights {
		sum += 1 / float64(index+1)
		weights[index] = sum
	}
	rate := load.PeakRate + ownDecoyRate
	for second := random.ExpFloat64() / rate; second < modelRoundCount; second += random.ExpFloat64() / rate {
		author := sort.SearchFloat64s(weights, random.Float64()*sum*rate/load.PeakRate)
		if author == load.memberCount {
			author += random.IntN(100)
		}
		entries = append(entries, modelEntry{submissionTime: getTime(second), author: author})
	}
	return entries
}

// runModel has members that learn an outcome lag rounds late. While a table is damaged, admission
// control allows one write, as it does from the round after the outcome is known.
func runModel(load modelLoad, attack strategy, lag int, seed uint64) (result modelResult) {
	size, random := must.Get(sizing.Derive(load.Load, ledger.DefaultParameters())), rand.New(rand.NewPCG(seed, 0))
	rules, queue, allowance := [halfCount]*Rule{newIdleRule(), newIdleRule()}, generateArrivals(load, random), float64(size.WriteCount)
	getAction := func(round, half int) (bool, tableState) {
		if round < attackSecond {
			return round > 0, tableDecoded
		}
		return attack(round-attackSecond, half)
	}
	for round := 1; round < modelRoundCount; round++ {
		arrived := queue[:sort.Search(len(queue), func(index int) bool { return !queue[index].submissionTime.Before(getTime(float64(round))) })]
		if isUsed, _ := getAction(round, 0); isUsed {
			attemptCount, writeCounts := 0, map[int]int{}
			for _, r := range rules {
				r.StartRound(uint64(round), getTime(float64(round)), Limits{size.RoundDuration, (&ledger.Configuration{Parameters: size}).GetReleaseSpan(), int(allowance) < size.WriteCount})
			}
			for index := range arrived {
				if e := &arrived[index]; e.round == 0 && writeCounts[e.author] < int(allowance) && rules[e.author%halfCount].IsReleased(e.submissionTime) {
					e.round, attemptCount = round, attemptCount+1
					writeCounts[e.author]++
				}
			}
			attemptCount += listCount*rules[1].LimitListWrites(int(allowance)) + ledger.ColluderCount*int(allowance)
			result.tableCount, result.maxCount = result.tableCount+1, max(result.maxCount, attemptCount)
			if attemptCount > size.GetAttemptCount() {
				result.overflowCount++
			}
		}
		ended := round - lag
		isUsed, outcomes := false, [halfCount]tableState{}
		for half, r := range rules {
			if isUsed, outcomes[half] = getAction(ended, half); isUsed {
				r.EndRound(uint64(ended), outcomes[half] != tableLost)
			}
		}
		if !isUsed {
			continue
		}
		if allowance = min(float64(size.WriteCount), allowance*17/16); outcomes[0] == tableDamaged {
			allowance = 1
		}
		for index := range arrived {
			if e := &arrived[index]; e.round == ended {
				outcome := outcomes[e.author%halfCount]
				e.round, e.isSaved = 0, outcome == tableDecoded || outcome == tableDamaged && random.IntN(100) < retryYieldPercent
				if e.isSaved && getTime(float64(ended)).Sub(e.submissionTime) >= 10*time.Second {
					result.drainSecond = ended
				}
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
					total = modelResult{total.tableCount + result.tableCount, max(total.maxCount, result.maxCount), total.overflowCount + result.overflowCount, max(total.drainSecond, result.drainSecond)}
				}
				if t.Logf("%+v", total); total.overflowCount > 0 {
					t.Errorf("%d of %d tables overflow, with up to %d attempts", total.overflowCount, total.tableCount, total.maxCount)
				}
			})
		}
	}
}

// The busiest member has 4.3 entries a second and 8 writes, so its own backlog needs 70 s.
func TestPauseDrains(t *testing.T) {
	var seconds []int
	for seed := range uint64(9) {
		seconds = append(seconds, runModel(modelLoads["compact"], strategies["pause"], 0, seed).drainSecond-attackSecond-60)
	}
	slices.Sort(seconds)
	if t.Logf("drain times are %v s", seconds); seconds[len(seconds)/2] > 65 {
		t.Errorf("a pause of 60 s drains in a median of %d s, expected at most 65", seconds[len(seconds)/2])
	}
}
