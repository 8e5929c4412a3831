package worker

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

// sharedLink is a FIFO queue that carries rate bytes a second, and loses some beyond bufferDuration.
type sharedLink struct {
	rate                                       float64
	bufferDuration, now, idleTime, maxQueueing time.Duration
}

type linkConnection struct {
	link               *sharedLink
	pathDelay, ackTime time.Duration
	retransmittedBytes uint64
}

func (c *linkConnection) Send(frames ...node.Frame) {
	l := c.link
	if l.idleTime-l.now > l.bufferDuration {
		c.retransmittedBytes += uint64(frames[0].Size() / 10)
	}
	l.idleTime = max(l.idleTime, l.now) + time.Duration(float64(frames[0].Size())/l.rate*1e9)
	c.ackTime, l.maxQueueing = l.idleTime+c.pathDelay, max(l.maxQueueing, l.idleTime-l.now)
}
func (c *linkConnection) Close() {}
func (c *linkConnection) GetSendState() node.SendState {
	return node.SendState{IsAcknowledged: c.link.now >= c.ackTime, RetransmittedBytes: c.retransmittedBytes}
}

type linkFixture struct {
	sharedLink
	queue       stripeQueue
	connections [400]linkConnection
	paths       [400]pathEstimate
}

func (f *linkFixture) runRounds(count int, getPathDelay func(member int) time.Duration) {
	body := make([]byte, 136_000)
	f.queue.maxRoundDuration = time.Second
	for range count {
		round := uint64(f.now/time.Second) + 1
		for member := range f.connections {
			f.connections[member].link, f.connections[member].pathDelay = &f.sharedLink, getPathDelay(member)
			f.queue.addStripe(pendingStripe{connection: &f.connections[member], path: &f.paths[member], round: round, body: body})
		}
		for ; f.now < time.Duration(round)*time.Second; f.now += burstInterval {
			f.queue.sendDueStripes(f.now)
		}
	}
}

func TestEstimateFollowsTheLink(t *testing.T) {
	for _, bufferDuration := range []time.Duration{5 * time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint("buffer of ", bufferDuration), func(t *testing.T) {
			checkEstimate(t, &linkFixture{sharedLink: sharedLink{bufferDuration: bufferDuration}, queue: stripeQueue{link: linkEstimate{rate: 112e6}}})
		})
	}
}

func checkEstimate(t *testing.T, f *linkFixture) {
	getPathDelay := func(member int) time.Duration { return time.Duration(1+member%10) * time.Millisecond }
	for _, rate := range []float64{125e6, 75e6, 125e6} {
		f.rate = rate
		f.runRounds(25, getPathDelay)
		f.maxQueueing = 0
		f.runRounds(10, getPathDelay)
		if ratio := f.queue.link.rate / rate; ratio < 0.8 || ratio > 1.2 || f.maxQueueing > 100*time.Millisecond {
			t.Errorf("at %g bytes/s the estimate is %.2f of that and the queue reaches %v, expected 0.8 to 1.2 and at most 100 ms", rate, ratio, f.maxQueueing)
		}
	}
}

func TestSlowPathsDoNotLowerTheEstimate(t *testing.T) {
	f, random := &linkFixture{sharedLink: sharedLink{rate: 1e10, bufferDuration: time.Hour}, queue: stripeQueue{link: linkEstimate{rate: 270e6}}}, rand.New(rand.NewPCG(1, 2))
	f.runRounds(60, func(member int) time.Duration {
		if member%4 == 0 {
			return time.Hour
		}
		return time.Duration(1+random.IntN(2)) * 250 * time.Millisecond
	})
	testutil.RequireEqual(t, "the estimate has grown", f.queue.link.rate > 1e9, true)
}
