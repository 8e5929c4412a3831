package worker

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
)

func TestStripesFollowTheLinkRateAndOutliveTheirRound(t *testing.T) {
	const stripeCount, stripeSize = 100, 100_000
	queue := stripeQueue{maxRoundDuration: time.Minute, link: linkEstimate{rate: minLinkRate}}
	connection, body := new(recordingConnection), make([]byte, stripeSize)
	addStripe := func(round uint64) {
		queue.addStripe(pendingStripe{connection: connection, path: new(pathEstimate), round: round, body: body})
	}
	for range stripeCount {
		addStripe(1)
	}
	for now, end := time.Duration(0), queue.link.getDuration(stripeSize*19/2); now < end; now += burstInterval {
		queue.sendDueStripes(now)
	}
	testutil.RequireEqual(t, "stripes sent in the link time of 9.5", len(connection.frames), 10)
	addStripe(1 + delivery.MaxPendingCount)
	testutil.RequireEqual(t, "pending stripes while members await round 1", len(queue.pending), stripeCount-10+1)
	addStripe(2 + delivery.MaxPendingCount)
	testutil.RequireEqual(t, "pending stripes afterwards", len(queue.pending), 2)
}
