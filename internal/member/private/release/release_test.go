package release

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// testSpan is that under a gap. It is 206 otherwise.
const testSpan = 212

var testConfiguration = newConfiguration(6000)

func newConfiguration(memberCount int) *ledger.Configuration {
	c := &ledger.Configuration{Parameters: ledger.DefaultParameters(), Members: make([]ledger.Member, memberCount)}
	c.Parameters.PeakRate = 40
	return c
}

// driver runs a rule whose blocks arrive before the next round. header is the template of those.
type driver struct {
	*Rule
	header ledger.Header
}

func newDriver() *driver {
	d := &driver{NewRule(State{}, nil, ledger.Tip{Configuration: testConfiguration}), ledger.Header{Rate: 8 * ledger.RateOne, ParticipantCount: 6000}}
	d.runRounds(1, ParticipationAccepted)
	return d
}

func (d *driver) observeBlock(participation Participation) {
	d.header.Height++
	d.ObserveBlock(&d.header, d.configuration, participation)
}

// startRound starts the round after the latest block's, and returns the time that it takes.
func (d *driver) startRound() intervalSet {
	d.StartRound(d.header.Round + 1)
	return d.getLatest().taken
}

func (d *driver) runRounds(count int, participation Participation) {
	for range count {
		d.startRound()
		d.header.Round++
		d.observeBlock(participation)
	}
}

// runPause ends with a block whose round no member could use.
func (d *driver) runPause(roundCount uint64) {
	d.header.Round += roundCount
	d.observeBlock(ParticipationAccepted)
}

func (d *driver) drainBacklog() (roundCount int) {
	for ; d.GetState().CarriedRound < d.header.Round; roundCount++ {
		d.runRounds(1, ParticipationAccepted)
	}
	return roundCount
}

func (d *driver) countListWrites() int {
	d.startRound()
	_, count := d.DivideWrites(8, 0, 100)
	return count
}

func requireIntervals(t *testing.T, actual intervalSet, expected ...interval) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("the round takes %v, expected %v", actual, expected)
	}
}

func TestNothingIsHeldWithoutLosses(t *testing.T) {
	d := newDriver()
	for round := uint64(2); round < 10; round++ {
		d.StartRound(round)
		requireIntervals(t, d.getLatest().taken, interval{getRoundEnd(round - 1), getRoundEnd(round)})
		_, listCount := d.DivideWrites(8, 0, 100)
		testutil.RequireEqual(t, "writes of a list", listCount, 8)
		if round > 3 { // The blocks are two rounds late.
			d.header.Round++
			d.observeBlock(ParticipationAccepted)
		}
	}
}

func TestMissedRoundIsRepaidInTheNextOne(t *testing.T) {
	d := newDriver()
	d.startRound()
	d.header.Round++
	d.startRound()
	d.observeBlock(ParticipationUnknown)
	testutil.RequireEqual(t, "height without a report", d.GetHeight(), 1)
	d.ObserveBlock(&d.header, testConfiguration, ParticipationMissed)
	requireIntervals(t, d.startRound(), interval{100, 300})
	testutil.RequireEqual(t, "writes of the list of the only absent member", d.countListWrites(), 8)
}

func TestOrderOfTheBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		pauseRounds uint64
		gap         ledger.Gap
		expected    []interval
	}{
		"short outage":             {8, 0, []interval{{100, 206}, {900, 1000}}},
		"long outage":              {60, 0, []interval{{100, 153}, {6047, 6200}}},
		"gap":                      {60, 2, []interval{{100, 312}}},
		"gap after a long outage":  {400, 2, []interval{{100, 156}, {40044, 40200}}},
		"outage of a million days": {1 << 36, 0, []interval{{100, 153}, {100<<36 + 47, 100<<36 + 200}}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver()
			d.header.Gap = test.gap
			d.runPause(test.pauseRounds)
			requireIntervals(t, d.startRound(), test.expected...)
		})
	}
}

func TestBacklogDrainsFasterThanItArose(t *testing.T) {
	for _, roundCount := range []int{1, 5, 60, 5000} {
		paused, excluded := newDriver(), newDriver()
		paused.runPause(uint64(roundCount))
		excluded.runRounds(roundCount, ParticipationMissed)
		for _, d := range []*driver{paused, excluded} {
			testutil.RequireEqual(t, fmt.Sprint("rounds after an outage of ", roundCount), d.drainBacklog(), (roundCount*100+105)/106)
		}
	}
}

func TestListsYieldWhileTheRosterDrains(t *testing.T) {
	for name, test := range map[string]struct {
		runOutage func(*driver)
		expected  int
	}{
		"pause": {func(d *driver) { d.runPause(20) }, 1},
		"withheld blocks": {func(d *driver) {
			for range 20 {
				d.runPause(1)
			}
		}, 1},
		"a tenth absent": {func(d *driver) {
			d.header.ParticipantCount = 5300
			d.runRounds(20, ParticipationAccepted)
			d.header.ParticipantCount = 6000
		}, 1},
		"own absence": {func(d *driver) { d.runRounds(20, ParticipationMissed) }, 8},
	} {
		d := newDriver()
		test.runOutage(d)
		d.runRounds(17, ParticipationAccepted)
		testutil.RequireEqual(t, name, d.countListWrites(), test.expected)
		d.runRounds(4, ParticipationAccepted)
		testutil.RequireEqual(t, name+", after the drain", d.countListWrites(), 8)
	}
}

// The first block that a member sees after a day can be any kind, and tells nothing about the earlier ones.
func TestBlocksSkippedInACatchUpLimitNoListForLong(t *testing.T) {
	for _, table := range []ledger.TableState{ledger.TableDecoded, ledger.TableOverflowed} {
		for _, participation := range []Participation{ParticipationAccepted, ParticipationMissed} {
			d := newDriver()
			d.header.Height, d.header.Round, d.header.Table = 86400, 86401, table
			d.observeBlock(participation)
			d.header.Table = ledger.TableDecoded
			d.runRounds(3, ParticipationAccepted)
			testutil.RequireEqual(t, "writes of a list", d.countListWrites(), 8)
		}
	}
}

func TestRestartHoldsTheTimeOfInheritedEntriesOnly(t *testing.T) {
	previous := newDriver()
	previous.runPause(60)
	previous.runRounds(10, ParticipationAccepted)
	tip := ledger.Tip{Height: previous.header.Height, Round: previous.header.Round, Configuration: testConfiguration}
	for name, test := range map[string]struct {
		state    State
		queued   []Position
		expected []interval
	}{
		"inherited entry": {previous.GetState(), []Position{3000}, []interval{{600, 653}, {9847, 10000}}},
		"no stored state": {State{}, []Position{3050}, []interval{{3000, 3053}, {9847, 10000}}},
		"no entry":        {previous.GetState(), nil, []interval{{9900, 10000}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := NewRule(test.state, test.queued, tip)
			r.SkipTo(100)
			r.StartRound(100)
			requireIntervals(t, r.getLatest().taken, test.expected...)
		})
	}
}

func dereference(position **Position) *Position { return *position }

func TestRenumberedRoundsHoldNoLaterTime(t *testing.T) {
	d := newDriver()
	d.StartRound(500)
	d.runPause(1)
	position := NewPosition(499, 0)
	requireIntervals(t, d.startRound(), interval{100, 300})
	ExchangePositions(d.Rule, []*Position{&position}, dereference)
	testutil.RequireEqual(t, "position of an entry of the old numbering", position, 299)
}

func TestExchangePositionsKeepsTheCount(t *testing.T) {
	d := newDriver()
	d.runPause(60)
	d.startRound()
	positions := []*Position{new(Position(2000)), new(Position(3000)), new(Position(4000)), new(Position(6150)), new(Position(6199))}
	testutil.RequireEqual(t, "index of the first held entry", ExchangePositions(d.Rule, slices.Insert(slices.Clone(positions), 1, nil), dereference), 3)
	for index, position := range positions {
		testutil.RequireEqual(t, fmt.Sprint("release of entry ", index), d.IsReleased(*position), index < 2)
	}
}

func TestRosterHasTwoAndAHalfExtraReleasesPerRound(t *testing.T) {
	d, count := newDriver(), 0
	for range 100 {
		d.runRounds(1, ParticipationAccepted)
		for member := range 6000 {
			if d.HasExtraRelease((float64(member) + 0.25) / 6000) {
				count++
			}
		}
	}
	testutil.RequireEqual(t, "extra releases in 100 rounds", count, 250)
}

// Whatever happens, no round takes more than the span, and all time is carried. It is carried
// once, unless the rule has had to join intervals.
func TestRandomOutcomesCarryAllTimeWithinTheSpan(t *testing.T) {
	for seed := range uint64(40) {
		random, d := rand.New(rand.NewPCG(seed, 0)), newDriver()
		roundCount, lossPercent, lag := 300+int(seed%8/7)*6000, random.IntN(80), random.IntN(3)
		carriedCounts, pending, isJoined := map[Position]int{}, []startedRound(nil), false
		for round := uint64(2); int(round) < roundCount || d.GetState().CarriedRound < uint64(roundCount); round++ {
			isFaulty := int(round) < roundCount
			if isFaulty && random.IntN(50) == 0 {
				round += random.Uint64N(30)
			}
			d.StartRound(round)
			if length := d.getLatest().taken.computeLength(); length > testSpan || len(d.held) > maxIntervalCount+2 {
				t.Fatalf("seed %d: round %d takes %d positions, and leaves %d intervals", seed, round, length, len(d.held))
			}
			isJoined = isJoined || len(d.held) >= maxIntervalCount-4
			if pending = append(pending, d.getLatest()); len(pending) <= lag {
				continue
			}
			ended, isLost := pending[0], isFaulty && random.IntN(100) < lossPercent
			pending, d.header.Round, d.header.Table, d.header.Gap = pending[1:], ended.round, ledger.TableDecoded, ledger.Gap(seed%2*(round/40%2))
			switch {
			case !isLost:
				d.observeBlock(ParticipationAccepted)
				for _, i := range ended.taken {
					for position := i.start; position < i.end; position++ {
						carriedCounts[position]++
					}
				}
			case random.IntN(3) == 0:
				d.observeBlock(ParticipationMissed)
			case random.IntN(2) == 0:
				d.header.Table = ledger.TableOverflowed
				d.observeBlock(ParticipationAccepted)
			}
		}
		for position := getRoundEnd(1); position < getRoundEnd(uint64(roundCount)); position++ {
			if count := carriedCounts[position]; count == 0 || count > 1 && !isJoined {
				t.Fatalf("seed %d: position %d is carried %d times, expected once", seed, position, count)
			}
		}
	}
}

// A lost round returns its time, so a group that voids rounds gets the overflow bit of the same entries
// repeatedly. If a table overflows by one attempt, the exclusion of a member then shows exactly whether it has
// an entry in that time. No outage may therefore make a table overflow.
func TestVoidRoundsNeverWidenTheSpan(t *testing.T) {
	for _, gap := range []ledger.Gap{0, 2} {
		d := newDriver()
		d.header.Gap, d.header.Table = gap, ledger.TableAbsent
		for range 10000 {
			d.runRounds(1, ParticipationAccepted)
			if length := d.startRound().computeLength(); length > testSpan {
				t.Fatalf("round %d at gap %s takes %d positions, expected at most %d", d.header.Round+1, gap, length, testSpan)
			}
		}
	}
}
