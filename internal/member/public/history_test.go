package public

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRoundIsAttendedOnlyIfAMajorityHadTheShare(t *testing.T) {
	blame, mismatch := protocol.BlameGroup, protocol.OutcomeMismatch
	for outcomes, expectedCount := range map[[ledger.GroupCount]protocol.Outcome]int{
		{}:                             0,
		{protocol.OutcomeAccepted}:     1,
		{blame(0), blame(0), blame(0)}: 1,
		{blame(0), blame(0)}:           0,
		{blame(0), blame(1), blame(2)}: 0,
		{mismatch, mismatch, mismatch}: 0,
	} {
		var history submissionHistory
		worker := new(workerRecord)
		history.addSubmission(submittedRound{RoundTraffic: RoundTraffic{Round: 5}, workers: [ledger.GroupCount]*workerRecord{worker, worker, worker}})
		for group, outcome := range outcomes {
			history.recordOutcome(&connection{group: uint8(group), worker: worker}, 5, outcome, 0)
		}
		testutil.RequireEqual(t, fmt.Sprint("attended rounds after the outcomes ", outcomes), len(history.listAttendedRounds()), expectedCount)
	}
}
