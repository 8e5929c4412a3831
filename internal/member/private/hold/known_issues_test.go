package hold

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var errEntriesHeld = errors.New("the rule still holds entries an hour after the last arrival")

// checkDrainAtStride runs the even rounds for a member that misses missedFraction of them. It posts
// an entry every 10 s for half an hour, and every attempt in an accepted submission is saved.
func checkDrainAtStride(missedFraction float64) error {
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
		header := ledger.Header{Height: round / 2, Round: round, StrideShift: 1, ParticipantCount: rosterSize, Table: ledger.TableDecoded}
		rule.ObserveBlock(&header, participation, &parameters)
	}
	if len(queues) > 0 {
		return fmt.Errorf("%w: %d of %d", errEntriesHeld, len(queues), lastArrivalRound/arrivalInterval)
	}
	return nil
}

// Every queued entry must be sent while most rounds accept the member's submission.
func TestKnownIssueBacklogDoesNotDrainAtStride2(t *testing.T) {
	testutil.RequireSuccess(t, checkDrainAtStride(0.05))
	testutil.ExpectFailure(t, errEntriesHeld, checkDrainAtStride(0.25))
}
