package worker

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// One member gets maxCopyCount stripes of a content from any worker, and controls when it acknowledges them.
func TestLateStripesOfOneMemberFeignNoFullLink(t *testing.T) {
	for _, class := range []stripeClass{classRegular, classSurplus} {
		link := newMeasuredLink()
		testutil.RequireEqual(t, "load after the fan-out", link.measureRound(func(int) bool { return false }), 0)
		for _, delay := range [maxCopyCount]time.Duration{0, 600 * time.Millisecond, 600 * time.Millisecond} {
			link.queue.addStripe(class, pendingStripe{connection: &linkConnection{link: link, extraDelay: delay}, round: link.queue.round, body: testStripe})
		}
		for link.queue.sendDueStripes(link.now) || len(link.queue.meter.transfers) > 0 {
			link.now += burstInterval
		}
		testutil.RequireEqual(t, fmt.Sprint("load after late stripes of class ", class), link.queue.meter.getLoad(), 0)
	}
}
