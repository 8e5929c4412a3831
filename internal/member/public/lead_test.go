package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestSendLeadCoversThePathAndItsRetransmissions(t *testing.T) {
	parameters := ledger.DefaultParameters()
	for name, test := range map[string]struct {
		usualDelay, slowDelay, slowInterval, expectedLead time.Duration
		isLong, hasLoss                                   bool
	}{
		"next to a busy server":    {12, 300, 2, 0, false, false},
		"short path":               {35, 55, 2, 0, false, false},
		"long path":                {145, 145, 2, 75, true, false},
		"long path with a stall":   {145, 900, 50, 575, true, true},
		"long path with a queue":   {145, 320, 10, 575, true, false},
		"long path with loss":      {145, 420, 10, 575, true, true},
		"longer than a half round": {420, 1500, 10, 700, true, true},
	} {
		var history submissionHistory
		for index := range time.Duration(historyRounds) {
			sent := submittedRound{RoundTraffic: RoundTraffic{Round: uint64(index)}, arrivalDelay: test.usualDelay * time.Millisecond}
			if index%test.slowInterval == 0 {
				sent.arrivalDelay = test.slowDelay * time.Millisecond
			}
			history.addSubmission(sent)
		}
		testutil.RequireEqual(t, name, history.estimatePath(parameters), pathEstimate{test.expectedLead * time.Millisecond, test.isLong, test.hasLoss, test.slowDelay > 2*test.usualDelay})
	}
}

func TestEarlyPartFollowsThePreviousLatePartOnALongPath(t *testing.T) {
	const previousLead = 300 * time.Millisecond
	for _, distance := range []uint64{1, 4} {
		offsets := computeSendOffsets(ledger.DefaultParameters(), distance, pathEstimate{lead: 450 * time.Millisecond, isLong: true}, previousLead, 0, 0)
		interval := time.Duration(distance)*time.Second + previousLead - offsets.earlyLead
		testutil.RequireEqual(t, "time from the late part to the next early part", interval.Milliseconds(), 91)
		testutil.RequireEqual(t, "lead of the late part", offsets.lateLead, 450*time.Millisecond)
	}
}

func TestQueueMovesTheEarlyPartAheadUnlessTheWorkerNeedsTheTime(t *testing.T) {
	for latePartsDuration, expected := range map[time.Duration]time.Duration{0: 280 * time.Millisecond, 150 * time.Millisecond: 0} {
		getEarlyLead := func(hasQueue bool) time.Duration {
			return computeSendOffsets(ledger.DefaultParameters(), 1, pathEstimate{hasQueue: hasQueue}, 0, latePartsDuration, 0).earlyLead
		}
		testutil.RequireEqual(t, "additional lead of the last position", getEarlyLead(true)-getEarlyLead(false), expected)
	}
}

func TestSendLeadWithParityCoversNoRetransmission(t *testing.T) {
	var history submissionHistory
	addSubmissions := func(count int, delay time.Duration, hasParity bool) pathEstimate {
		for range count {
			history.addSubmission(submittedRound{RoundTraffic: RoundTraffic{Round: history.totals.sentRoundCount}, arrivalDelay: delay * time.Millisecond, hasParity: hasParity})
		}
		return history.estimatePath(ledger.DefaultParameters())
	}
	addSubmissions(2, 900, false)
	addSubmissions(1, 400, true)
	testutil.RequireEqual(t, "after the start on TCP", addSubmissions(2, 145, true), pathEstimate{lead: 100 * time.Millisecond})
	addSubmissions(50, 145, true)
	testutil.RequireEqual(t, "after a stall", addSubmissions(2, 900, true), pathEstimate{lead: 100 * time.Millisecond, hasQueue: true})
	testutil.RequireEqual(t, "after a return to TCP", addSubmissions(minLeadSampleCount+1, 145, false), pathEstimate{lead: 575 * time.Millisecond, isLong: true})
}
