package hold

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOutageOfANewProcessBeginsWithItsOldestEntry(t *testing.T) {
	const queue, lastMissedRound = 1, 20
	parameters := ledger.DefaultParameters()
	for age, expectedDebt := range map[uint64]uint32{maxFailoverRounds: 0, maxFailoverRounds + 1: 3 * badRoundDebt, 15: 15 * badRoundDebt} {
		rule, round := NewRule(rand.New(rand.NewPCG(1, 0)), State{}), lastMissedRound+1-age
		rule.AddEntries(Arrival{Queue: queue, Round: round, Count: 1})
		for height := uint64(1); height <= lastMissedRound; height++ {
			rule.ObserveBlock(&ledger.Header{Height: height, Round: height, Table: ledger.TableDecoded}, ParticipationMissed, &parameters)
		}
		testutil.RequireEqual(t, fmt.Sprintf("debt after %d rounds", age), rule.state.getDebt(round), expectedDebt)
	}
}
