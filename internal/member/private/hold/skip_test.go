package hold

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// The attempt window reopens before the blocks of the rounds beyond it have arrived.
func TestEntriesOfSkippedRoundsDoNotLeaveTogether(t *testing.T) {
	for strideShift := range uint8(2) {
		for _, isFirstStarted := range []bool{false, true} {
			d, stride := newDriver(), uint64(1)<<strideShift
			d.round, d.strideShift = 12, strideShift
			d.observeBlocks(20, ledger.TableDecoded, ParticipationAccepted)
			d.StartRound(d.round, d.rosterSize)
			if isFirstStarted {
				d.StartRound(d.round+stride, d.rosterSize)
				d.SkipRound()
			}
			for offset := range uint64(3) {
				d.AddEntries(Arrival{Queue: QueueID(offset + 1), Round: d.round + (offset+1)*stride, Count: 10})
			}
			d.StartRound(d.round+3*stride, d.rosterSize)
			testutil.RequireEqual(t, "ready entries", [3]int{d.CountReady(1), d.CountReady(2), d.CountReady(3)}, [3]int{0, 0, 10})
			d.observeBlocks(3, ledger.TableDecoded, ParticipationAccepted)
			d.StartRound(d.round, d.rosterSize)
			requireWithin(t, "ready entries of the skipped rounds after their blocks", d.CountReady(1)+d.CountReady(2), 1, 10)
		}
	}
}
