package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestSendLeadCoversThePathAndItsRetransmissions(t *testing.T) {
	parameters := ledger.Parameters{RoundDuration: time.Second, SendWindow: 20 * time.Millisecond}
	for name, test := range map[string]struct{ usualDelay, slowDelay, slowInterval, expected time.Duration }{
		"next to a busy server":    {12, 300, 2, 0},
		"long path":                {145, 145, 2, 125},
		"long path with a stall":   {145, 900, 50, 125},
		"long path with loss":      {145, 420, 10, 400},
		"longer than a half round": {420, 1500, 10, 600},
	} {
		var history submissionHistory
		for index := range time.Duration(historyRounds) {
			sent := submission{RoundTraffic: RoundTraffic{Round: uint64(index)}, arrivalDelay: test.usualDelay * time.Millisecond}
			if index%test.slowInterval == 0 {
				sent.arrivalDelay = test.slowDelay * time.Millisecond
			}
			history.addSubmission(sent)
		}
		testutil.RequireEqual(t, name, history.computeSendLead(parameters), test.expected*time.Millisecond)
	}
}
