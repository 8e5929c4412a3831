package worker

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/internal/testutil"
)

const testLinkRate, testStripeSize = 125e6, 100_000

var testStripe = make([]byte, testStripeSize)

func TestStripesFollowTheLinkRateAndOutliveTheirRound(t *testing.T) {
	const stripeCount = 100
	queue, connection := stripeQueue{linkRate: 5e6}, new(recordingConnection)
	addStripe := func(round uint64) {
		queue.addStripe(classRegular, pendingStripe{connection: connection, round: round, body: testStripe})
	}
	for range stripeCount {
		addStripe(1)
	}
	for now, end := time.Duration(0), queue.getDuration(testStripeSize*19/2); now < end; now += burstInterval {
		queue.sendDueStripes(now)
	}
	testutil.RequireEqual(t, "stripes sent in the link time of 9.5", len(connection.frames), 10)
	addStripe(1 + delivery.MaxPendingCount)
	testutil.RequireEqual(t, "pending stripes while members await round 1", len(queue.pending[classRegular]), stripeCount-10+1)
	addStripe(2 + delivery.MaxPendingCount)
	testutil.RequireEqual(t, "pending stripes afterwards", len(queue.pending[classRegular]), 2)
}

// mockLink is a first-in, first-out link with a round trip of mockRoundTrip.
type mockLink struct {
	queue                       stripeQueue
	rate                        float64
	now, freeTime, longestDelay time.Duration
}

const mockRoundTrip = 30 * time.Millisecond

type linkConnection struct {
	node.Connection
	link                *mockLink
	extraDelay, ackTime time.Duration
}

func (c *linkConnection) Send(frames ...node.Frame) {
	l := c.link
	l.freeTime = max(l.freeTime, l.now) + time.Duration(float64(frames[0].Size())/l.rate*float64(time.Second))
	l.longestDelay, c.ackTime = max(l.longestDelay, l.freeTime-l.now), l.freeTime+mockRoundTrip+c.extraDelay
}

func (c *linkConnection) GetSendState() node.SendState {
	state := node.SendState{IsConnected: true, AcknowledgedBytes: 1, MinRoundTrip: mockRoundTrip}
	if c.ackTime != 0 && c.link.now >= c.ackTime {
		state.AcknowledgedBytes += testStripeSize
	}
	return state
}

// sendRound returns the time until the last of 400 regular stripes has left. Every sixth
// receiver acknowledges slowDelay later.
func (l *mockLink) sendRound(slowDelay time.Duration) time.Duration {
	for index := range 400 {
		connection := &linkConnection{link: l}
		if index%6 == 0 {
			connection.extraDelay = slowDelay
		}
		l.queue.addStripe(classRegular, pendingStripe{connection: connection, body: testStripe})
	}
	startTime := l.now
	for ; len(l.queue.pending[classRegular]) > 0; l.now += burstInterval {
		l.queue.sendDueStripes(l.now)
	}
	duration := l.now - startTime
	l.now = max(l.now, l.freeTime) + time.Second/2
	return duration
}

func newMockLink() *mockLink {
	return &mockLink{queue: stripeQueue{linkRate: testLinkRate}, rate: testLinkRate}
}

func TestSlowReceiversAndSurplusDelayNoRegularStripe(t *testing.T) {
	link := newMockLink()
	expected := link.sendRound(0)
	for _, delay := range []time.Duration{200 * time.Millisecond, time.Hour} {
		testutil.RequireEqual(t, fmt.Sprintf("duration with 67 receivers that are %v late", delay), link.sendRound(delay), expected)
	}
	for range 4000 {
		link.queue.addStripe(classSurplus, pendingStripe{connection: &linkConnection{link: link}, body: testStripe})
	}
	testutil.RequireEqual(t, "duration behind 4,000 surplus stripes", link.sendRound(0), expected)
}

func TestSlowLinkGetsBoundedQueueAndLeavesNoMemory(t *testing.T) {
	link := newMockLink()
	expected := link.sendRound(0)
	link.rate *= 0.3
	link.sendRound(0)
	// Without the window, the last stripe would wait for 0.72 s.
	if link.longestDelay >= liveness.FailureTimeout {
		t.Errorf("the link's queue reached %v, expected less than the %v that would lose a peer", link.longestDelay, liveness.FailureTimeout)
	}
	link.rate = testLinkRate
	testutil.RequireEqual(t, "duration of the first round at full rate", link.sendRound(0), expected)
}
