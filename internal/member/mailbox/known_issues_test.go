package mailbox

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestKnownIssueAttemptOutlastsTheBarrierOfAnOldStandby(t *testing.T) {
	errLateAttempt := errors.New("an attempt can follow the barrier of the third release")
	tip := ledger.Tip{Height: 5, Round: 10, Configuration: &ledger.Configuration{Parameters: ledger.DefaultParameters()}}
	view := View{Tip: tip, Summaries: []*ledger.Summary{{Header: ledger.Header{Height: tip.Height, Round: tip.Round, StrideShift: 1}}}}
	// That release passes its barrier at the first even round from its end on. The attempt is in the next one.
	barrierRound := protocol.GetAttemptWindowEnd(tip.Configuration.Parameters.RoundDuration, tip.Round)
	var result error
	if view.IsInAttemptWindow(barrierRound + barrierRound%2 + 2) {
		result = errLateAttempt
	}
	testutil.ExpectFailure(t, errLateAttempt, result)
}
