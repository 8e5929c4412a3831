package bench

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// arrival is one scheduled entry.
type arrival struct {
	offset      time.Duration // from the start of the load
	author      int
	orderingKey int  // of a public entry
	isListed    bool // part of the port's list
}

// workload is the schedule of a run. The index in arrivals identifies an entry.
type workload struct {
	plan        Plan
	memberCount int
	startTime   time.Time
	arrivals    []arrival // sorted by offset
	apiMembers  []int     // by rank
	recipients  []int     // customs, the carrier, and then the shippers
	realMembers []int     // sorted
}

func newWorkload(plan Plan, memberCount int, startTime time.Time) *workload {
	w := &workload{plan: plan, memberCount: memberCount, startTime: startTime}
	random := rand.New(rand.NewChaCha8(ledger.ComputeHash("bench/schedule", fmt.Append(nil, plan.Seed))))
	// rand.Zipf requires an exponent above 1, so the distribution is inverted here.
	authorsByRank := random.Perm(memberCount)
	w.assignRoles(authorsByRank)
	for range plan.ListSize {
		w.arrivals = append(w.arrivals, arrival{author: authorsByRank[0], isListed: true})
	}
	cumulativeWeights, totalWeight := make([]float64, memberCount), 0.0
	for rank := range cumulativeWeights {
		totalWeight += 1 / float64(rank+1)
		cumulativeWeights[rank] = totalWeight
	}
	for offset := range generatePoissonOffsets(random, plan.Rate, plan.Duration) {
		rank, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		w.arrivals = append(w.arrivals, arrival{offset: offset, author: authorsByRank[rank], orderingKey: random.IntN(plan.OrderingKeyCount)})
	}
	for _, author := range random.Perm(memberCount)[:plan.BurstMemberCount] {
		offset := plan.BurstOffset + time.Duration(random.Int64N(int64(time.Second)))
		w.arrivals = append(w.arrivals, arrival{offset: offset, author: author, orderingKey: random.IntN(plan.OrderingKeyCount)})
	}
	for offset := range generatePoissonOffsets(random, plan.PortRate, plan.Duration) {
		w.arrivals = append(w.arrivals, arrival{offset: offset, author: authorsByRank[0]})
	}
	slices.SortStableFunc(w.arrivals, func(a, b arrival) int { return cmp.Compare(a.offset, b.offset) })
	return w
}

// generatePoissonOffsets yields the arrivals of a Poisson process with a mean of rate per second.
func generatePoissonOffsets(random *rand.Rand, rate float64, duration time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		seconds := random.ExpFloat64() / rate
		for seconds < duration.Seconds() && yield(time.Duration(seconds*float64(time.Second))) {
			seconds += random.ExpFloat64() / rate
		}
	}
}

func (w *workload) getEndTime() time.Time { return w.startTime.Add(w.plan.Duration) }

func (w *workload) isSealed(index int) bool { return w.isRealMember(w.arrivals[index].author) }

// listSubmissions returns an empty outcome for each entry of members.
func (w *workload) listSubmissions(members devnet.MemberRange) (outcomes []entryOutcome) {
	for index, entry := range w.arrivals {
		if members.Contains(entry.author) {
			outcomes = append(outcomes, entryOutcome{Index: index})
		}
	}
	return outcomes
}

// generatePayload returns the random payload of an entry. It depends on the start
// time, so a repeated seed repeats the schedule but never a payload.
func (w *workload) generatePayload(index int) []byte {
	seed := ledger.ComputeHash("bench/payload", fmt.Appendf(nil, "%d/%d/%d", w.plan.Seed, w.startTime.UnixNano(), index))
	if w.isSealed(index) {
		generate := generateEvent
		if w.isSmall(index) {
			generate = generateSmallRecord
		}
		return generate(rand.New(rand.NewChaCha8(seed)), w.startTime.Add(w.arrivals[index].offset))
	}
	payload := make([]byte, ledger.MaxPayloadSize)
	_, _ = rand.NewChaCha8(seed).Read(payload) // ChaCha8.Read never fails.
	return payload
}

func hashPayload(payload []byte) ledger.Hash {
	return ledger.ComputeHash("bench/payload-hash", payload)
}

// indexPayloads maps the hash of every public payload to its entry's index.
func (w *workload) indexPayloads() map[ledger.Hash]int {
	indices := make(map[ledger.Hash]int, len(w.arrivals))
	for index := range w.arrivals {
		if !w.isSealed(index) {
			indices[hashPayload(w.generatePayload(index))] = index
		}
	}
	return indices
}
