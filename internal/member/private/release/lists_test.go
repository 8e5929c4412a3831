package release

import (
	"slices"
	"testing"
)

// Three lists run at a time at the full allowance, whatever their length. A group voids rounds, which slows
// them down. If they accumulated, all would get the full allowance once the roster's backlog has drained.
func TestVoidRoundsAccumulateNoLists(t *testing.T) {
	type list struct {
		position Position
		// lostCount of the remaining entries are in flight in void rounds.
		remainingCount, lostCount int
	}
	const writeCount, faultEndRound, arrivalEndRound = 8, 600, 1500
	for _, listInterval := range []uint64{1, 10, 40} {
		for voidCount := range uint64(11) {
			d, lists := newDriver(), []list(nil)
			for round := uint64(2); round < arrivalEndRound || len(lists) > 0; round++ {
				if round%listInterval == 0 && round < arrivalEndRound {
					lists = append(lists, list{NewPosition(round, 37*round), listCount * int(listInterval) * writeCount, 0})
				}
				d.StartRound(round)
				totalCount, isVoid := 0, round < faultEndRound && round%12 < voidCount
				for index := range lists {
					l, count := &lists[index], 0
					if d.IsListReleased(l.position) {
						_, count = d.DivideWrites(writeCount, 0, l.remainingCount-l.lostCount)
					}
					if totalCount += count; isVoid {
						l.lostCount += count
					} else {
						l.remainingCount, l.lostCount = l.remainingCount-count, 0
					}
				}
				// The margin has room for 4.5 lists. The fragments of returned time add up to two allowances.
				if limit := d.getLatest().listWriteCount*9/2 + 2*writeCount; totalCount > limit || round > 3*arrivalEndRound {
					t.Fatalf("with a list every %d rounds and %d void rounds in 12, round %d has %d writes of %d lists, expected at most %d",
						listInterval, voidCount, round, totalCount, len(lists), limit)
				}
				if !isVoid {
					lists, d.header.Round = slices.DeleteFunc(lists, func(l list) bool { return l.remainingCount == 0 }), round
					d.observeBlock(ParticipationAccepted)
				}
			}
		}
	}
}
