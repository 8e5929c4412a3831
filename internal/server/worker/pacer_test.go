package worker

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/testutil"
)

// startPacer starts a delivery of 100 summaries of 1,000 bytes that may take one second.
func startPacer(rate float64) (*pacer, *clock.Clock, *nodetest.Connection) {
	p, ledgerClock, connection := &pacer{rate: rate}, clock.New(constantClock{time.Unix(1e9, 0)}), new(nodetest.Connection)
	p.start(ledgerClock, slices.Repeat([]memberFrames{{session: &Session{connection: connection}, summary: make([]byte, 1000)}}, 100), time.Second)
	return p, ledgerClock, connection
}

func TestPacerFollowsItsRateAndDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		rate          float64
		step          time.Duration
		expectedCount int
	}{
		"no limit":      {0, 0, 100},
		"first burst":   {100e3, 0, 1},
		"rate":          {200e3, 250 * time.Millisecond, 51},
		"deadline":      {1, 250 * time.Millisecond, 26},
		"backward step": {200e3, -time.Hour, 100},
	} {
		p, ledgerClock, connection := startPacer(test.rate)
		ledgerClock.Adjust(test.step)
		p.sendDueFrames(ledgerClock)
		testutil.RequireEqual(t, name+": frame count", len(connection.Sent), test.expectedCount)
		report, _, err := protocol.DecodeHeader[protocol.Report](connection.Sent[0].Prefix)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, name+": SendTime", report.SendTime, ledgerClock.Now().UnixNano())
	}
}

func TestNextDeliveryDropsNoFrame(t *testing.T) {
	p, ledgerClock, connection := startPacer(1)
	p.start(ledgerClock, nil, time.Second)
	testutil.RequireEqual(t, "frame count", len(connection.Sent), 100)
}

func TestNextDeliveryInterruptsABatch(t *testing.T) {
	p, ledgerClock, connection := &pacer{rate: 1}, clock.New(constantClock{time.Unix(1e9, 0)}), new(nodetest.Connection)
	first, second, batch := &Session{connection: connection}, &Session{connection: connection}, new(earlyBatch)
	shared := []node.Frame{{Kind: protocol.KindBatch, Body: make([]byte, 1000)}}
	p.start(ledgerClock, []memberFrames{{session: first, shared: shared, batch: batch}, {session: second, shared: shared, batch: batch}}, time.Second)
	p.sendDueFrames(ledgerClock)
	p.start(ledgerClock, nil, time.Second)
	if len(connection.Sent) != 1 || first.batch != batch || second.batch != nil {
		t.Errorf("%d frames were sent and the sessions have batches %p and %p, expected one frame for the first session", len(connection.Sent), first.batch, second.batch)
	}
}
