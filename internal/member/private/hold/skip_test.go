package hold

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// The attempt window reopens before the blocks of the rounds beyond it have arrived.
func TestEntriesOfSkippedRoundsDoNotLeaveTogether(t *testing.T) {
	// At distance 2, 11 entries are the arrivals of 2.2 rounds, which is the limit of countSlots.
	for distance, expected := range map[uint64]struct{ beforeBlocks, afterBlocks [3]int }{
		1: {[3]int{0, 0, 10}, [3]int{10, 0, 10}},
		2: {[3]int{10, 1, 0}, [3]int{10, 1, 0}},
	} {
		for _, isFirstStarted := range []bool{false, true} {
			d := newDriver()
			d.distance = distance
			for range 20 {
				d.StartRound(d.round, d.rosterSize)
				d.observeBlocks(1, ledger.TableDecoded, ParticipationAccepted)
			}
			d.StartRound(d.round, d.rosterSize)
			if isFirstStarted {
				d.StartRound(d.round+distance, d.rosterSize)
				d.SkipRound()
			}
			for round := d.round + 1; round <= d.round+3*distance; round++ {
				d.AddEntries(Arrival{Queue: QueueID((round - d.round + distance - 1) / distance), Round: round, Count: 10 / int(distance)})
			}
			d.StartRound(d.round+3*distance, d.rosterSize)
			testutil.RequireEqual(t, "ready entries", [3]int{d.CountReady(1), d.CountReady(2), d.CountReady(3)}, expected.beforeBlocks)
			d.observeBlocks(3, ledger.TableDecoded, ParticipationAccepted)
			d.StartRound(d.round, d.rosterSize)
			testutil.RequireEqual(t, "ready entries after the blocks", [3]int{d.CountReady(1), d.CountReady(2), d.CountReady(3)}, expected.afterBlocks)
		}
	}
}
