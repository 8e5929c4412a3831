package hold

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var errEntriesHeld = errors.New("the rule still holds entries an hour after the last arrival")

// checkDrainAtGap2 runs the even rounds for a member that misses missedFraction of them. It posts
// an entry every 10 s for half an hour, and every attempt in an accepted submission is saved.
func checkDrainAtGap2(missedFraction float64) error {
	const arrivalInterval, lastArrivalRound, lastRound, rosterSize = 10, 1800, 5400, 6000
	rule, outcomes := NewRule(rand.New(rand.NewPCG(1, 1)), State{}), rand.New(rand.NewPCG(1, 2))
	parameters := ledger.DefaultParameters()
	var queues []QueueID
	for round := uint64(2); round <= lastRound; round += 2 {
		if round <= lastArrivalRound && round%arrivalInterval == 0 {
			queues = append(queues, QueueID(round))
			rule.AddEntries(Arrival{Queue: QueueID(round), Round: round, Count: 1})
		}
		rule.StartRound(round, rosterSize)
		participation := ParticipationMissed
		if outcomes.Float64() >= missedFraction {
			participation = ParticipationAccepted
			queues = slices.DeleteFunc(queues, func(queue QueueID) bool {
				isReady := rule.CountReady(queue) > 0
				if isReady {
					rule.RemoveEntries(queue, 1)
				}
				return isReady
			})
		}
		header := ledger.Header{Height: round / 2, Round: round, Gap: 2, NamedRounds: 0b101010, ParticipantCount: rosterSize, Table: ledger.TableDecoded}
		rule.ObserveBlock(&header, participation, &parameters)
	}
	if len(queues) > 0 {
		return fmt.Errorf("%w: %d of %d", errEntriesHeld, len(queues), lastArrivalRound/arrivalInterval)
	}
	return nil
}

// Every queued entry must be sent while most rounds accept the member's submission.
func TestBacklogDrainsAtGap2(t *testing.T) {
	testutil.RequireSuccess(t, checkDrainAtGap2(0.05))
	testutil.RequireSuccess(t, checkDrainAtGap2(0.25))
	testutil.RequireSuccess(t, checkDrainAtGap2(0.5))
}

// A far member starts rounds before it knows the outcomes of the previous ones, and those can arrive together.
func TestFIFOOrderBoundsTheLoadAndTheDelay(t *testing.T) {
	const arrivalCount, faultRoundCount, roundCount = 5, 300, 2400
	for seed := range uint64(12) {
		d, outcomes, maxPendingCount := newDriver(), rand.New(rand.NewPCG(seed, 0)), 1+int(seed%3)
		d.distance, d.rosterSize = 1+seed%2, 1<<30 // no extra releases
		d.observeBlocks(20, ledger.TableDecoded, ParticipationAccepted)
		maxLoad := arrivalCount*d.countSlots(d.distance)/badRoundDebt + 1 // counts are rounded at random
		var pending []map[QueueID]int                                     // the attempts of each round without an outcome
		inFlight, goodCount, deadlines := map[QueueID]int{}, 0, map[QueueID]int{}
		for index := range roundCount {
			round := d.round + d.distance*uint64(len(pending))
			for arrivalRound := round - d.distance + 1; arrivalRound <= round; arrivalRound++ {
				d.AddEntries(Arrival{Queue: QueueID(arrivalRound), Round: arrivalRound, Count: arrivalCount})
			}
			d.StartRound(round, d.rosterSize)
			attempts, load, hasLeftovers := map[QueueID]int{}, 0, false
			for queue := range d.queues {
				if count := d.CountReady(queue) - inFlight[queue]; count > 0 {
					attempts[queue], inFlight[queue], load = count, inFlight[queue]+count, load+count
					hasLeftovers = hasLeftovers || d.queues[queue][0].spanDebt == 0
				}
				if _, isSet := deadlines[queue]; !isSet && d.state.fifo.isActive() {
					deadlines[queue] = goodCount + int(d.state.fifo.countBacklogSlots(round))/badRoundDebt/int(d.distance) + 20
				} else if isSet && goodCount > deadlines[queue] && d.queues[queue][0].spanDebt > 0 {
					t.Fatalf("seed %d: round %d still has entries of round %d after %d good rounds", seed, round, queue, goodCount)
				}
			}
			limit := maxLoad
			if hasLeftovers { // leftovers of good rounds are spread beside the slots
				limit += (maxPendingCount - 1) * arrivalCount * int(d.getCredit()) / badRoundDebt
			}
			if d.state.fifo.isActive() && load > limit {
				t.Fatalf("seed %d: round %d has %d attempts, expected at most %d", seed, round, load, limit)
			}
			if pending = append(pending, attempts); len(pending) <= outcomes.IntN(maxPendingCount) {
				continue
			}
			for range 1 + outcomes.IntN(len(pending)) {
				participation := ParticipationMissed
				if index > faultRoundCount || outcomes.IntN(100) >= 60-25*int(d.distance-1) {
					participation = ParticipationAccepted
					goodCount++
				}
				for queue, count := range pending[0] {
					if inFlight[queue] -= count; participation == ParticipationAccepted {
						d.RemoveEntries(queue, count)
					}
				}
				d.observeBlocks(1, ledger.TableDecoded, participation)
				pending = pending[1:]
			}
		}
		testutil.RequireEqual(t, "FIFO order began", len(deadlines) > 0, true)
		testutil.RequireEqual(t, "FIFO order at the end", d.state.fifo.isActive(), d.distance > 1)
		testutil.RequireEqual(t, "a backlog remains", d.state.fifo.isActive() && d.state.fifo.countBacklogSlots(d.state.Round) > 0, false)
	}
}

// runOutages runs count outages of 20 rounds, each followed by one good round.
func (d *driver) runOutages(count int) {
	d.StartRound(d.round, d.rosterSize)
	for range count {
		d.observeBlocks(20, ledger.TableDecoded, ParticipationMissed)
		d.StartRound(d.round, d.rosterSize)
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
	}
}

func TestOnlyRepeatedOutagesDelayNewEntries(t *testing.T) {
	for outageCount, expected := range map[int]int{2: 0, 3: 38} {
		d := newDriver()
		d.runOutages(outageCount)
		d.submitEntries(1, 5)
		requireWithin(t, "delay of new entries", d.countRoundsUntilReady(1, 5), max(0, expected-1), expected)
	}
}

func TestTwoLongOutagesDelayNoNewEntry(t *testing.T) {
	d := newDriver()
	for _, roundCount := range []int{120, 600, 3} {
		d.StartRound(d.round, d.rosterSize)
		d.observeBlocks(roundCount, ledger.TableDecoded, ParticipationMissed)
		d.observeBlocks(10, ledger.TableDecoded, ParticipationAccepted)
	}
	d.submitEntries(1, 5)
	testutil.RequireEqual(t, "delay of new entries", d.countRoundsUntilReady(1, 5), 0)
}

func TestFIFOOrderSpreadsBatchesAndBurstsOverALongOutage(t *testing.T) {
	for _, isBatch := range []bool{false, true} {
		d := newDriver()
		d.runOutages(3)
		d.AddEntries(Arrival{Queue: 1, Round: d.round, Count: 1000, IsBatch: isBatch})
		d.observeBlocks(600, ledger.TableDecoded, ParticipationMissed)
		requireWithin(t, "rounds for half the entries", d.countRoundsUntilReady(1, 500), 495, 505)
		requireWithin(t, "rounds for the other half", d.countRoundsUntilReady(1, 1000), 495, 505)
	}
}

func TestRestartInFIFOOrderReleasesNoBurst(t *testing.T) {
	d := newDriver()
	d.runOutages(3)
	var arrivals []Arrival
	for range 30 {
		arrivals = append(arrivals, Arrival{Queue: 1, Round: d.round, Count: 5})
		d.AddEntries(arrivals[len(arrivals)-1])
		d.StartRound(d.round, d.rosterSize)
		d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
	}
	var state State
	testutil.RequireSuccess(t, codec.Unmarshal(codec.Marshal(d.GetState()), &state))
	d.Rule = NewRule(d.generator, state)
	for _, arrival := range arrivals {
		d.AddEntries(arrival)
	}
	requireWithin(t, "rounds for half the backlog", d.countRoundsUntilReady(1, 75), 24, 25)
	requireWithin(t, "rounds for the other half", d.countRoundsUntilReady(1, 150), 24, 25)
}

func TestFIFOBacklogIsAtMostMaxDebt(t *testing.T) {
	d := newDriver()
	d.runOutages(3)
	d.submitEntries(1, 10)
	d.observeBlocks(5000, ledger.TableDecoded, ParticipationMissed)
	d.submitEntries(2, 5)
	const roundCount = maxDebt / (badRoundDebt + goodRoundCredit)
	requireWithin(t, "delay of new entries", d.countRoundsUntilReady(2, 5), roundCount-2, roundCount+2)
	requireWithin(t, "released entries of dropped slots", d.CountReady(1), 1, 7)
	requireWithin(t, "rounds for the others", roundCount+d.countRoundsUntilReady(1, 10), roundCount+1, maxDebt/goodRoundCredit)
}
