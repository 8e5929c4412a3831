package hold

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var errEntryStarved = errors.New("the oldest entry is still held after 700 good rounds")

// checkOldestEntry queues an entry, and then alternates runOutage with seven good rounds.
func checkOldestEntry(runOutage func(*driver, Arrival)) error {
	d := newDriver()
	d.rosterSize = 1 << 30 // no extra releases
	arrival := Arrival{Queue: 1, Round: d.round, Count: 1}
	d.AddEntries(arrival)
	for range 100 {
		runOutage(d, arrival)
		for range 7 {
			if d.StartRound(d.round, d.rosterSize); d.CountReady(1) > 0 {
				return nil
			}
			d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
		}
	}
	return errEntryStarved
}

func TestRepeatedTablesWithoutEntriesStarveNoEntry(t *testing.T) {
	for _, table := range []ledger.TableState{ledger.TableAbsent, ledger.TableOverflowed, ledger.TableDamaged} {
		testutil.RequireSuccess(t, checkOldestEntry(func(d *driver, _ Arrival) { d.observeBlocks(8, table, ParticipationAccepted) }))
	}
}

func TestKnownIssueOldEntriesStarveWithoutFIFOOrder(t *testing.T) {
	t.Run("restart after every fourth outage", func(t *testing.T) {
		outageCount := 0
		testutil.ExpectFailure(t, errEntryStarved, checkOldestEntry(func(d *driver, arrival Arrival) {
			d.observeBlocks(8, ledger.TableAbsent, ParticipationAccepted)
			if outageCount++; outageCount%4 == 0 {
				var state State
				testutil.RequireSuccess(t, codec.Unmarshal(codec.Marshal(d.GetState()), &state))
				d.Rule = NewRule(d.generator, state)
				d.AddEntries(arrival)
			}
		}))
	})
	t.Run("damaged tables with entries", func(t *testing.T) {
		testutil.ExpectFailure(t, errEntryStarved, checkOldestEntry(func(d *driver, _ Arrival) {
			d.header.EntryCount = 40
			d.observeBlocks(8, ledger.TableDamaged, ParticipationAccepted)
		}))
	})
}
