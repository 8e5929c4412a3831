package hold

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var parameters = ledger.DefaultParameters()

// driver shows one rule a chain. round is the next round.
type driver struct {
	*Rule
	height, round uint64
	// distance separates the used rounds.
	distance   uint64
	rosterSize int
	// header has the remaining fields of the next blocks.
	header ledger.Header
}

func newDriver() *driver {
	d := &driver{Rule: NewRule(rand.New(rand.NewPCG(1, 0)), State{}), round: 1, distance: 1, rosterSize: fullRosterSize}
	d.observeBlocks(10, ledger.TableDecoded, ParticipationAccepted)
	return d
}

func nameRounds(header *ledger.Header, distance uint64) {
	header.Gap, header.NamedRounds = ledger.Gap(2*distance-2), (1|1<<distance|1<<(2*distance))<<(distance-1)
}

func (d *driver) observeBlocks(count int, table ledger.TableState, participation Participation) {
	for range count {
		d.height++
		d.header.Height, d.header.Round, d.header.Table = d.height, d.round, table
		nameRounds(&d.header, d.distance)
		d.ObserveBlock(&d.header, participation, &parameters)
		d.round += d.distance
	}
}

func (d *driver) submitEntries(queue QueueID, count int) {
	d.AddEntries(Arrival{Queue: queue, Round: d.round, Count: count})
}

// countRoundsUntilReady returns the number of good rounds before queue has count ready entries.
func (d *driver) countRoundsUntilReady(queue QueueID, count int) (roundCount int) {
	for d.StartRound(d.round, d.rosterSize); d.CountReady(queue) < count; d.StartRound(d.round, d.rosterSize) {
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		roundCount++
	}
	return roundCount
}

func requireWithin(t *testing.T, name string, actual, low, high int) {
	t.Helper()
	if actual < low || actual > high {
		t.Errorf("%s is %d, expected %d to %d", name, actual, low, high)
	}
}

func TestEachKindOfBadRoundHoldsEntries(t *testing.T) {
	for name, runOutage := range map[string]func(*driver){
		"void":       func(d *driver) { d.round += 60 },
		"skipped":    func(d *driver) { d.round, d.height = d.round+60, d.height+60 },
		"missed":     func(d *driver) { d.observeBlocks(60, ledger.TableDecoded, ParticipationMissed) },
		"stale":      func(d *driver) { d.observeBlocks(60, ledger.TableDecoded, ParticipationStale) },
		"overflowed": func(d *driver) { d.observeBlocks(60, ledger.TableOverflowed, ParticipationAccepted) },
		"damaged":    func(d *driver) { d.observeBlocks(60, ledger.TableDamaged, ParticipationUnknown) },
	} {
		d := newDriver()
		d.submitEntries(1, 1000)
		runOutage(d)
		d.observeBlocks(1, ledger.TableShort, ParticipationAccepted)
		requireWithin(t, name+": rounds for half the backlog", d.countRoundsUntilReady(1, 500), 47, 52)
		requireWithin(t, name+": rounds for the other half", d.countRoundsUntilReady(1, 1000), 47, 52)
	}
}

// sendRound submits steady arrivals, and returns the ready entries of the next round.
func (d *driver) sendRound(table ledger.TableState) int {
	d.submitEntries(1, 15)
	d.StartRound(d.round, d.rosterSize)
	readyCount := d.CountReady(1)
	if table == ledger.TableDecoded {
		d.RemoveEntries(1, readyCount)
	}
	d.StartRound(d.round+1, d.rosterSize) // the writer starts a round before it has the previous block
	d.observeBlocks(1, table, ParticipationAccepted)
	return readyCount
}

func TestNoPatternOfBadRoundsRaisesTheLoad(t *testing.T) {
	generator := rand.New(rand.NewPCG(1, 0))
	for badPercent := 10; badPercent < 100; badPercent += 10 {
		d, highestCount := newDriver(), 0
		for index := range 500 {
			table := ledger.TableDecoded
			if index < 180 && generator.IntN(100) < badPercent {
				table = ledger.TableOverflowed
			}
			highestCount = max(highestCount, d.sendRound(table))
		}
		requireWithin(t, "highest load for 15 arrivals a round", highestCount, 24, 25)
		testutil.RequireEqual(t, "remaining queues", len(d.queues), 0)
	}
}

func TestWithdrawalDropsTheDebtOfItsOwnEntries(t *testing.T) {
	for name, c := range map[string]struct {
		isNewWithdrawn                bool
		sentCount, expectedReadyCount int
	}{
		"held entry":                            {false, 0, 2},
		"ready entry":                           {true, 0, 1},
		"entry whose release an older one used": {true, 1, 1},
	} {
		d := newDriver()
		withdrawnRound := d.round
		d.submitEntries(1, 1)
		d.observeBlocks(60, ledger.TableDecoded, ParticipationMissed)
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		if c.isNewWithdrawn {
			withdrawnRound = d.round
		}
		for range 2 {
			d.submitEntries(1, 1)
			d.StartRound(d.round, d.rosterSize)
			d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		}
		d.RemoveEntries(1, c.sentCount)
		d.WithdrawEntries(1, withdrawnRound, 1)
		testutil.RequireEqual(t, name+": ready count", d.CountReady(1), c.expectedReadyCount)
	}
}

func TestDamagedTableAllowsRetriesAtOneWrite(t *testing.T) {
	for header, expected := range map[ledger.Header]int{
		{Rate: ledger.RateOne, EntryCount: 64}: 1, {Rate: ledger.RateOne, EntryCount: 63}: 0, {Rate: 2 * ledger.RateOne, EntryCount: 100}: 0,
	} {
		d := newDriver()
		d.header = header
		d.submitEntries(1, 1)
		d.observeBlocks(10, ledger.TableDamaged, ParticipationAccepted)
		d.StartRound(d.round, d.rosterSize)
		testutil.RequireEqual(t, "ready entries", d.CountReady(1), expected)
	}
}

func TestFrequentFailoversGainDebt(t *testing.T) {
	d := newDriver()
	for index, expected := range []int{0, 0, 3, 0} {
		if index == 3 {
			d.observeBlocks(2*failoverRefillRounds, ledger.TableDecoded, ParticipationAccepted)
		}
		d.submitEntries(1, 15)
		d.round += maxFailoverRounds
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		testutil.RequireEqual(t, "delay", d.countRoundsUntilReady(1, 15), expected)
		d.RemoveEntries(1, 15)
		d.observeBlocks(10, ledger.TableDecoded, ParticipationAccepted)
	}
}

func TestBatchesYieldToTheRostersBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault         func(*driver)
		expectedBatchCount int
	}{
		"own outage":     {func(d *driver) { d.observeBlocks(10, ledger.TableDecoded, ParticipationMissed) }, 6},
		"pause":          {func(d *driver) { d.round += 10 }, 1},
		"small roster":   {func(d *driver) { d.round, d.rosterSize = d.round+10, 300 }, 6},
		"gap":            {func(d *driver) { d.distance = 2 }, 2},
		"absent members": {func(d *driver) { d.header.ParticipantCount = 5000 }, 1},
	} {
		d := newDriver()
		checkWrites := func(expectedBatchCount int) {
			d.StartRound(d.round, d.rosterSize)
			singleCount, batchCount := d.DivideWrites(8, 2, 100)
			testutil.RequireEqual(t, name+": writes", [2]int{singleCount, batchCount}, [2]int{2, expectedBatchCount})
		}
		d.header.ParticipantCount = fullRosterSize
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		test.applyFault(d)
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		checkWrites(test.expectedBatchCount)
		d.header.ParticipantCount, d.distance = fullRosterSize, 1
		d.observeBlocks(20, ledger.TableDecoded, ParticipationAccepted)
		checkWrites(6)
	}
}

func TestUnusedRoundsAreNoOutage(t *testing.T) {
	d := newDriver()
	for _, d.distance = range []uint64{2, 4, 1, 8, 3, 1} {
		d.observeBlocks(5, ledger.TableDecoded, ParticipationAccepted)
		testutil.RequireEqual(t, "ledger debt", d.state.LedgerDebt, 0)
	}
}

// Whatever the gap, a round carries the oldest arrivals of at most 2.2 rounds, and no fewer than fit.
func TestRoundCarriesWhatItsTableHolds(t *testing.T) {
	const arrivalCount, roundCount = 10, 40
	for distance := uint64(1); distance <= 8; distance++ {
		d, sentCount := newDriver(), 0
		d.rosterSize, d.distance = 1<<30, distance // no extra releases
		d.StartRound(d.round, d.rosterSize)
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		for range roundCount {
			for round := d.round - distance + 1; round <= d.round; round++ {
				d.AddEntries(Arrival{Queue: 1, Round: round, Count: arrivalCount})
			}
			d.StartRound(d.round, d.rosterSize)
			count := d.CountReady(1)
			requireWithin(t, fmt.Sprint("attempts at distance ", distance), count, min(int(distance)*arrivalCount, 21), 23)
			d.RemoveEntries(1, count)
			sentCount += count
			d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		}
		d.distance = 1
		backlogCount := roundCount*int(distance)*arrivalCount - sentCount
		requireWithin(t, "rounds for the backlog after the gap", d.countRoundsUntilReady(1, backlogCount), 0, backlogCount/arrivalCount)
	}
}

func TestOldOutageDoesNotDelayNewEntries(t *testing.T) {
	d := newDriver()
	d.submitEntries(1, 300)
	d.observeBlocks(600, ledger.TableDecoded, ParticipationMissed)
	d.submitEntries(2, 20)
	d.observeBlocks(3, ledger.TableDecoded, ParticipationMissed)
	d.submitEntries(3, 20)
	testutil.RequireEqual(t, "delay of entries submitted after the outage", d.countRoundsUntilReady(3, 20), 0)
	requireWithin(t, "delay of entries submitted while reconnecting", d.countRoundsUntilReady(2, 20), 1, 4)
	d.observeBlocks(1, ledger.TableOverflowed, ParticipationAccepted)
	requireWithin(t, "delay after one more bad round", d.countRoundsUntilReady(3, 20), 1, 1)
	requireWithin(t, "released backlog", d.CountReady(1), 0, 3)
}

func TestSmallRosterReleasesFewEntriesEarly(t *testing.T) {
	d := newDriver()
	d.rosterSize = 12
	d.submitEntries(DecoyQueue, 100)
	d.submitEntries(1, 5)
	d.observeBlocks(2000, ledger.TableDecoded, ParticipationMissed)
	requireWithin(t, "rounds for 5 entries", d.countRoundsUntilReady(1, 5), 19, 24)
}

func TestTimeBeforeTheFirstBlockIsNoOutage(t *testing.T) {
	d := &driver{Rule: NewRule(rand.New(rand.NewPCG(1, 0)), State{}), round: 1, distance: 1, rosterSize: fullRosterSize}
	d.submitEntries(1, 5)
	d.round = 86400
	d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
	testutil.RequireEqual(t, "delay", d.countRoundsUntilReady(1, 5), 0)
}

func TestOnlyIsolatedFailoverAddsNoDelay(t *testing.T) {
	for name, runOutage := range map[string]func(*driver){
		"void":   func(d *driver) { d.round++ },
		"missed": func(d *driver) { d.observeBlocks(maxFailoverRounds, ledger.TableDecoded, ParticipationMissed) },
	} {
		d := newDriver()
		d.submitEntries(1, 100)
		d.AddEntries(Arrival{Queue: 2, Round: d.round, Count: 100, IsBatch: true})
		runOutage(d)
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		testutil.RequireEqual(t, name+": delay", d.countRoundsUntilReady(1, 100), 0)
		testutil.RequireEqual(t, name+": batch entries in the round of the retries", d.CountReady(2), 0)
		for range 3 {
			runOutage(d)
			d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		}
		requireWithin(t, name+": delay after repeated outages", d.countRoundsUntilReady(1, 100), 1, 10)
	}
}

func TestRepeatedCallsReleaseNothingMore(t *testing.T) {
	d := newDriver()
	d.submitEntries(1, 1000)
	header := &ledger.Header{Height: d.height + 61, Round: d.round + 60}
	for range 50 {
		testutil.RequireEqual(t, "ObserveBlock", d.ObserveBlock(header, ParticipationUnknown, &parameters), false)
		d.StartRound(header.Round+1, fullRosterSize)
		testutil.RequireEqual(t, "ready entries", d.CountReady(1), 10)
	}
}

func TestRestartKeepsDebts(t *testing.T) {
	for _, goodCount := range []int{0, 20} {
		d := newDriver()
		arrival := Arrival{Queue: 1, Round: d.round, Count: 1000}
		d.AddEntries(arrival)
		d.observeBlocks(60, ledger.TableDecoded, ParticipationMissed)
		d.observeBlocks(goodCount, ledger.TableDecoded, ParticipationAccepted)
		var state State
		testutil.RequireSuccess(t, codec.Unmarshal(codec.Marshal(d.GetState()), &state))
		d.Rule = NewRule(d.generator, state)
		d.AddEntries(arrival)
		requireWithin(t, "rounds to drain", goodCount+d.countRoundsUntilReady(1, 1000), 98, 100)
	}
}

func TestRemovalTakesReadyEntriesFirst(t *testing.T) {
	d := newDriver()
	d.submitEntries(1, 3)
	d.observeBlocks(2000, ledger.TableDecoded, ParticipationMissed)
	d.submitEntries(1, 2)
	d.StartRound(d.round, d.rosterSize)
	d.RemoveEntries(1, 1)
	testutil.RequireEqual(t, "ready entries", d.CountReady(1), 1)
	d.RemoveEntries(1, 4)
	d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
	testutil.RequireEqual(t, "queues and debts of an idle rule", len(d.queues)+len(d.state.Debts), 0)
}

func TestRosterSendsTwoAndAHalfDecoysPerRound(t *testing.T) {
	const memberCount, roundCount = 300, 20000
	source, decoyCount := NewDecoySource(rand.New(rand.NewPCG(1, 0))), 0
	for range memberCount * roundCount {
		decoyCount += source.DrawCount(memberCount)
	}
	requireWithin(t, "decoys in 100 rounds", decoyCount*100/roundCount, 225, 275)
}

func TestPoissonQuantileHasPoissonMoments(t *testing.T) {
	const mean, stepCount = 4.6, 100000
	sum, squareSum := 0.0, 0.0
	for step := range stepCount {
		deviation := float64(computePoissonQuantile(mean, (float64(step)+0.5)/stepCount)) - mean
		sum, squareSum = sum+deviation, squareSum+deviation*deviation
	}
	if math.Abs(sum/stepCount) > 0.01 || math.Abs(squareSum/stepCount-mean) > 0.01 {
		t.Errorf("mean error %g and variance %g, expected 0 and %g", sum/stepCount, squareSum/stepCount, mean)
	}
}
