package worker

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// closeModel has members on shared machines, whose hosts steal time in bursts. Its constants are fitted to the
// closing times of a run on separate machines; see journal/critical-path.md.
type closeModel struct {
	memberCount, workerCount int
	roundDuration            time.Duration
	// A burst starts on a machine with burstProbability per round. starvedCount machines are always in one.
	burstProbability float64
	starvedCount     int
}

// closeResult has medians over the rounds, and the share of the submissions that some group has left out.
type closeResult struct {
	half, ninety, last time.Duration
	lastP90            time.Duration
	missedPercent      float64
}

const modelMachineSize, modelRoundCount, modelWarmUpCount = 80, 80, 20

// drawArrivals returns the arrival of each member's late part in each group.
func (m closeModel) drawArrivals(random *rand.Rand, burstSizes []float64) [][ledger.GroupCount]time.Duration {
	for machine := range burstSizes {
		switch {
		case machine < m.starvedCount:
			burstSizes[machine] = 50
		case burstSizes[machine] == 0 && random.Float64() < m.burstProbability:
			burstSizes[machine] = 10 + 25*random.ExpFloat64()
		case random.Float64() < 0.2:
			burstSizes[machine] = 0
		}
	}
	arrivals := make([][ledger.GroupCount]time.Duration, m.memberCount)
	for member := range arrivals {
		delay := 7*math.Exp(0.55*random.NormFloat64()) + 0.3*burstSizes[member/modelMachineSize]*math.Exp(1.5*random.NormFloat64())
		for group := range arrivals[member] {
			delay := delay
			if random.Float64() < 0.002 {
				delay += 30 * math.Exp(random.NormFloat64()) // a lost segment, or a stalled thread
			}
			arrivals[member][group] = time.Duration((delay + 3*random.ExpFloat64()) * float64(time.Millisecond))
		}
	}
	return arrivals
}

// runRound passes the late parts of members to w, which has their early parts, and returns its closing time.
func runRound(w *Worker, number uint64, members []uint32, getArrival func(uint32) time.Duration) (elapsed time.Duration) {
	r, startTime := &round{members: map[uint32]memberState{}}, w.identity.Configuration.RoundStart(number)
	for _, member := range members {
		r.members[member] = memberState{}
	}
	w.rounds[number] = r
	delete(w.rounds, number-2)
	slices.SortFunc(members, func(a, b uint32) int { return cmp.Compare(getArrival(a), getArrival(b)) })
	for elapsed = 3 * time.Millisecond; !w.isRoundDue(number, startTime.Add(elapsed)); {
		for elapsed += closeCheckInterval; len(members) > 0 && getArrival(members[0]) <= elapsed; members = members[1:] {
			r.members[members[0]], r.arrivalTime = memberState{hasLatePart: true, hasArrived: true}, startTime.Add(getArrival(members[0]))
			r.arrivedCount++
		}
	}
	for _, member := range members {
		w.recordStraggler(member, protocol.KindLatePart, number, startTime.Add(getArrival(member)))
	}
	return elapsed
}

func (m closeModel) measureCloses(seed uint64) closeResult {
	fixture := ledgertest.New(ledgertest.Options{ReplicaCount: 5, WorkerCount: m.workerCount, Parameters: ledger.DefaultParameters().WithRoundDuration(m.roundDuration)})
	identity := protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[0])
	shardCount := protocol.CountPreferredServers(&identity.Configuration.Groups[0])
	workers, shards := make([]*Worker, ledger.GroupCount*shardCount), make([][]uint32, shardCount)
	for index := range workers {
		workers[index] = New(Options{})
		workers[index].identity = identity
	}
	for member := range m.memberCount {
		shards[member%shardCount] = append(shards[member%shardCount], uint32(member))
	}
	random, burstSizes := rand.New(rand.NewPCG(seed, 0)), make([]float64, m.memberCount/modelMachineSize)
	var halves, nineties, lasts []time.Duration
	missedCount := 0
	for number := uint64(1); number <= modelWarmUpCount+modelRoundCount; number++ {
		arrivals, isMissed := m.drawArrivals(random, burstSizes), map[uint32]bool{}
		var closes []time.Duration
		for index, w := range workers {
			closes = append(closes, runRound(w, number, shards[index%shardCount], func(member uint32) time.Duration { return arrivals[member][index/shardCount] }))
			for member, state := range w.rounds[number].members {
				if !state.hasArrived {
					isMissed[member] = true
				}
			}
		}
		if slices.Sort(closes); number > modelWarmUpCount {
			halves, nineties, lasts = append(halves, closes[len(closes)/2]), append(nineties, closes[len(closes)*9/10]), append(lasts, closes[len(closes)-1])
			missedCount += len(isMissed)
		}
	}
	getPercentile := func(values []time.Duration, percent int) time.Duration {
		return slices.Sorted(slices.Values(values))[len(values)*percent/100]
	}
	return closeResult{
		getPercentile(halves, 50), getPercentile(nineties, 50), getPercentile(lasts, 50), getPercentile(lasts, 90),
		100 * float64(missedCount) / float64(m.memberCount*modelRoundCount),
	}
}

// The limits are about 1.2 times the results. Waiting for members after two misses takes the last close to the deadline.
func TestNoisyMembersDelayNoRoundAndMissFew(t *testing.T) {
	for name, test := range map[string]struct {
		model            closeModel
		maxLast          time.Duration
		maxMissedPercent float64
	}{
		"world load":                    {closeModel{10000, 25, 500 * time.Millisecond, 0.005, 0}, 115 * time.Millisecond, 0.4},
		"world load, a starved machine": {closeModel{10000, 25, 500 * time.Millisecond, 0.005, 1}, 125 * time.Millisecond, 0.6},
		"Compact load, a starved one":   {closeModel{6000, 0, time.Second, 0.015, 1}, 190 * time.Millisecond, 0.75},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := test.model.measureCloses(1)
			t.Logf("%+v", result)
			if result.last > test.maxLast || result.missedPercent > test.maxMissedPercent {
				t.Errorf("the last close is at %s and %.2f%% are missed, expected at most %s and %g%%", result.last, result.missedPercent, test.maxLast, test.maxMissedPercent)
			}
		})
	}
}
