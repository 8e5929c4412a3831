package worker

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestSpreadStripesLeaveEvenly(t *testing.T) {
	queue, connection := stripeQueue{linkRate: testLinkRate}, new(recordingConnection)
	for range 10 {
		queue.addStripe(classRegular, pendingStripe{connection: connection, round: 1, body: testStripe, spreadDuration: 2 * time.Second})
	}
	for now := time.Duration(0); now < 1500*time.Millisecond; now += burstInterval {
		queue.sendDueStripes(now)
	}
	testutil.RequireEqual(t, "stripes sent in three quarters of the time", len(connection.frames), 8)
}
