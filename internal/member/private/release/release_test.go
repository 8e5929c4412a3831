package release

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

var testLimits = Limits{RoundDuration: time.Second, Span: 2 * time.Second}

func getTime(seconds float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(math.Round(seconds*1e6)) * time.Microsecond)
}

func newIdleRule() *Rule { return NewRule(getTime(0), getTime(0), getTime(0)) }

// runRounds carries rounds from first on until the backlog is gone, and returns their number.
func runRounds(r *Rule, first uint64) (roundCount int) {
	for round := first; roundCount == 0 || r.GetBacklog() > 0; round++ {
		r.StartRound(round, getTime(float64(round)), testLimits)
		r.EndRound(round, true)
		roundCount++
	}
	return roundCount
}

func TestNothingIsHeldWithoutLosses(t *testing.T) {
	r := newIdleRule()
	for round := uint64(1); round < 10; round++ {
		r.StartRound(round, getTime(float64(round)), testLimits)
		testutil.RequireEqual(t, "release of the newest entry", r.IsReleased(getTime(float64(round)-0.001)), true)
		testutil.RequireEqual(t, "release of a later entry", r.IsReleased(getTime(float64(round))), false)
		testutil.RequireEqual(t, "writes of a list", r.LimitListWrites(8), 8)
		r.EndRound(max(round, 2)-2, true)
	}
	testutil.RequireEqual(t, "cursor", r.GetCursor(), getTime(7))
}

// The oracle tracks every tenth of a second. Outcomes arrive up to three rounds late.
func TestEachRoundReleasesTheOldestTimeUpToItsSpan(t *testing.T) {
	const roundCount, slotsPerRound, carried = 200, 10, math.MaxUint64
	for seed := range uint64(20) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newIdleRule()
		var owners [roundCount * slotsPerRound]uint64
		var open []uint64
		for round := uint64(1); round < roundCount; round += 1 + random.Uint64N(3)/2 {
			r.StartRound(round, getTime(float64(round)), testLimits)
			open = append(open, round)
			takenCount := 0
			for slot := range round * slotsPerRound {
				if owners[slot] == 0 && takenCount < 2*slotsPerRound {
					owners[slot], takenCount = round, takenCount+1
				}
				testutil.RequireEqual(t, fmt.Sprintf("seed %d, round %d: release of slot %d", seed, round, slot), r.IsReleased(getTime(float64(slot)/slotsPerRound)), owners[slot] != 0)
			}
			if len(open) > random.IntN(4) {
				index, isCarried := random.IntN(len(open)+2)/3, random.IntN(4) > 0
				r.EndRound(open[index], isCarried)
				for slot, owner := range owners {
					if owner == open[index] && isCarried {
						owners[slot] = carried
					} else if owner <= open[index] {
						owners[slot] = 0
					}
				}
				open = open[index+1:]
			}
			if len(r.held) > 8 {
				t.Fatalf("seed %d, round %d: %d intervals are held", seed, round, len(r.held))
			}
		}
	}
}

func TestDrainTimeIsBounded(t *testing.T) {
	for pauseSeconds, maxRoundCount := range map[uint64]int{60: 60, 2000: 2000, 7 * 86400: maxBacklogRoundCount} {
		r := newIdleRule()
		if roundCount := runRounds(r, pauseSeconds+1); roundCount > maxRoundCount || roundCount < maxRoundCount/2 {
			t.Errorf("a pause of %d s drains in %d rounds, expected about %d", pauseSeconds, roundCount, maxRoundCount)
		}
		testutil.RequireEqual(t, "rounds for a later pause of 10 s", runRounds(r, uint64(r.cutoff.Sub(getTime(0)).Seconds())+11), 10)
	}
}

func TestRestartKeepsTheBacklogAndSkipsTheDowntime(t *testing.T) {
	previous := newIdleRule()
	previous.StartRound(30, getTime(30), testLimits)
	r := NewRule(previous.GetCursor(), getTime(30), getTime(5000))
	r.StartRound(5001, getTime(5001), testLimits)
	testutil.RequireEqual(t, "release of the first two seconds", r.IsReleased(getTime(1.9)) && !r.IsReleased(getTime(2)), true)
	r.EndRound(5001, true)
	testutil.RequireEqual(t, "remaining rounds", runRounds(r, 5002), 29)
}

func TestClockStepBackReleasesNothingTwice(t *testing.T) {
	r := NewRule(getTime(0), getTime(20), getTime(10))
	r.StartRound(5, getTime(5), testLimits)
	r.EndRound(math.MaxUint64, false)
	testutil.RequireEqual(t, "backlog", r.GetBacklog(), 10*time.Second)
}

// TestVectors has the times in seconds, for rounds of 1 s and a span of 2 s.
func TestVectors(t *testing.T) {
	r, text := newIdleRule(), []byte{}
	for round := uint64(1); round <= 15; round++ {
		limits, isCarried := testLimits, !slices.Contains([]uint64{2, 4, 5, 6}, round-1)
		limits.IsThrottled = round == 9
		r.StartRound(round, getTime(float64(round)), limits)
		text = fmt.Appendf(text, "start %d is_throttled %t releases", round, limits.IsThrottled)
		for _, i := range r.inFlight[len(r.inFlight)-1].intervals {
			text = fmt.Appendf(text, " %g-%g", i.start.Sub(getTime(0)).Seconds(), i.end.Sub(getTime(0)).Seconds())
		}
		r.EndRound(round-1, isCarried)
		text = fmt.Appendf(text, " list_writes %d\nend %d is_carried %t\n", r.LimitListWrites(8), round-1, isCarried)
	}
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", text)
}

func BenchmarkRound(b *testing.B) {
	r, round := newIdleRule(), uint64(2)
	for b.Loop() {
		round++
		r.StartRound(round, getTime(float64(round)), testLimits)
		r.EndRound(round-2, round%5 > 0)
	}
}
