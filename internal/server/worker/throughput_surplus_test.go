package worker

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// One member gets maxCopyCount stripes of a content from any worker, and controls when it acknowledges them.
func TestKnownIssueThreeLateStripesFeignAFullLink(t *testing.T) {
	errFalseLoad := errors.New("the stripes of one member make an idle link count as full")
	for _, class := range []stripeClass{classRegular, classSurplus} {
		link := newMeasuredLink()
		testutil.RequireEqual(t, "load after the fan-out", link.measureRound(func(int) bool { return false }), 0)
		for _, delay := range [maxCopyCount]time.Duration{0, 600 * time.Millisecond, 600 * time.Millisecond} {
			link.queue.addStripe(class, pendingStripe{connection: &linkConnection{link: link, extraDelay: delay}, round: link.queue.round, body: testStripe})
		}
		for link.queue.sendDueStripes(link.now) || len(link.queue.meter.transfers) > 0 {
			link.now += burstInterval
		}
		var result error
		if load := link.queue.meter.getLoad(); load > 1 {
			result = fmt.Errorf("%w: the load is %.0f after stripes of class %d, expected 0", errFalseLoad, load, class)
		}
		testutil.ExpectFailure(t, errFalseLoad, result)
	}
}
