package worker

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
)

// meteredConnection adds the bytes that it sends to the millisecond in which they leave.
type meteredConnection struct {
	node.Connection
	pacingRate float64
	now        *time.Duration
	sentSizes  []float64
}

func (c *meteredConnection) GetSendState() node.SendState {
	return node.SendState{PacingRate: c.pacingRate}
}

func (c *meteredConnection) Send(frames ...node.Frame) {
	size, step := float64(len(frames[0].Body)), float64(len(frames[0].Body))
	if c.pacingRate > 0 {
		size, step = parityFactor*size, c.pacingRate/1000
	}
	for index := c.now.Milliseconds(); size > 0; index, size = index+1, size-step {
		c.sentSizes[index] += min(size, step)
	}
}

func TestLinkIsEvenlyFullBesideConnectionsWithTheirOwnRate(t *testing.T) {
	const streamCount, stripeCount, intervalLength = 150, 450, 20
	for _, pacingRate := range []float64{0.5e6, 3e6, 12.5e6, 2 * testLinkRate} {
		queue, now, sentSizes := stripeQueue{linkRate: testLinkRate}, time.Duration(0), make([]float64, 2000)
		for index := range stripeCount {
			connection := &meteredConnection{now: &now, sentSizes: sentSizes}
			if index < streamCount {
				connection.pacingRate = pacingRate
			}
			queue.addStripe(classRegular, pendingStripe{connection: connection, body: testStripe})
		}
		for queue.sendDueStripes(now) {
			now += burstInterval
		}
		limit := queue.getDuration(testStripeSize * (stripeCount + streamCount/10))
		if pacingRate < testLinkRate && now > limit*105/100 {
			t.Errorf("pacingRate %g: the last stripe leaves after %v, expected at most 5%% more than %v", pacingRate, now, limit)
		}
		for start := 0; start < len(sentSizes); start += intervalLength {
			var size float64
			for _, part := range sentSizes[start:][:intervalLength] {
				size += part
			}
			if share := size / (testLinkRate * intervalLength / 1000); share > 1.1 {
				t.Errorf("pacingRate %g: the link is %.0f%% full from %d ms, expected at most 110%%", pacingRate, 100*share, start)
			}
		}
	}
}
