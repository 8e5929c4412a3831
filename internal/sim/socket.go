package sim

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	// minRetransmitTimeout doubles with each loss, as in TCP. A connection ends
	// when the timeout exceeds maxRetransmitTimeout, after about 25 s.
	minRetransmitTimeout = 200 * time.Millisecond
	maxRetransmitTimeout = 20 * time.Second
)

// socket is one end of an ordered stream. It implements node.Connection.
type socket struct {
	owner   *process
	remote  *machine
	handler node.Handler
	// peer is nil until the handshake is complete.
	peer     *socket
	isClosed bool

	// queue holds the segments that peer has not received.
	queue               []segment
	isDeliveryScheduled bool
	retransmitTimeout   time.Duration
	// Nothing in queue arrives before stallEndTime.
	stallEndTime time.Duration
}

// segment is a frame, or the end of the stream if body is nil.
type segment struct {
	kind                  node.Kind
	body                  []byte
	sendTime, arrivalTime time.Duration
}

func (p *process) openSocket(remote *machine) *socket {
	c := &socket{owner: p, remote: remote}
	p.sockets = append(slices.DeleteFunc(p.sockets, func(c *socket) bool { return c.isClosed && len(c.queue) == 0 }), c)
	return c
}

// Send implements node.Connection.
func (c *socket) Send(frames ...node.Frame) {
	for _, frame := range frames {
		if !c.owner.isDead {
			body := append(append(make([]byte, 0, frame.Size()), frame.Prefix...), frame.Body...)
			c.owner.sim.observeFrame(c, frame.Kind, body)
			if !c.isClosed {
				c.enqueueSegment(segment{kind: frame.Kind, body: body})
			}
		}
		if frame.IsPooled {
			node.ReleaseBuffer(frame.Body)
		}
	}
	if len(c.queue) > c.owner.sim.network.maxQueuedFrames && !c.isClosed {
		c.owner.sim.countEvent("network/send queue overflow")
		c.closeWithCause(errQueueFull)
	}
}

func (c *socket) enqueueSegment(next segment) {
	next.sendTime = c.owner.getTime()
	next.arrivalTime = next.sendTime + c.owner.sim.network.drawDelay(c.owner.machine, c.remote)
	c.queue = append(c.queue, next)
	c.scheduleDelivery(0)
}

// Close implements node.Connection.
func (c *socket) Close() { c.closeWithCause(errClosed) }

func (c *socket) closeWithCause(cause error) {
	if c.isClosed || c.owner.isDead {
		return
	}
	c.endStream()
	if c.handler != nil {
		c.owner.scheduleStep(0, func() error {
			c.handler.HandleClose(cause)
			return nil
		})
	}
}

// endStream keeps a random prefix of the queue, which stands for the frames that
// have left the process. The peer then sees the end unless the power is off.
func (c *socket) endStream() {
	c.isClosed = true
	c.queue = c.queue[:c.owner.sim.random.IntN(len(c.queue)+1)]
	if c.peer == nil {
		c.queue = nil
	} else if !c.owner.machine.isPoweredOff {
		c.enqueueSegment(segment{})
	}
}

// abort closes the socket of a process that has died.
func (c *socket) abort() {
	c.owner.resumeTime = 0
	c.queue = slices.DeleteFunc(c.queue, func(next segment) bool { return next.sendTime > c.owner.sim.now })
	c.endStream()
}

// scheduleDelivery delivers the first segment when it arrives, at earliestTime or later.
func (c *socket) scheduleDelivery(earliestTime time.Duration) {
	if c.peer != nil && len(c.queue) > 0 && !c.isDeliveryScheduled {
		c.isDeliveryScheduled = true
		c.owner.sim.scheduleAt(max(earliestTime, c.queue[0].arrivalTime), c.deliverSegment)
	}
}

func (c *socket) deliverSegment() {
	s, receiver := c.owner.sim, c.peer
	if c.isDeliveryScheduled = false; len(c.queue) == 0 {
		return
	}
	first := c.queue[0]
	switch readTime := max(first.arrivalTime, c.stallEndTime, receiver.owner.resumeTime, c.remote.readTime); {
	case s.network.isBlocked(c.owner.machine, c.remote):
		c.retransmit()
	case receiver.isClosed:
		c.queue = nil
		if !c.isClosed && len(receiver.queue) == 0 {
			receiver.enqueueSegment(segment{})
		}
	case s.now < readTime:
		c.scheduleDelivery(readTime + s.drawDuration(0, maxWakeDelay))
	default:
		c.queue, c.retransmitTimeout = slices.Delete(c.queue, 0, 1), 0
		c.scheduleDelivery(0)
		receiver.owner.runStep(func() error {
			if err := receiver.receiveSegment(first); err != nil {
				receiver.closeWithCause(err)
			}
			return nil
		})
	}
}

func (c *socket) retransmit() {
	if c.retransmitTimeout = max(2*c.retransmitTimeout, minRetransmitTimeout); c.retransmitTimeout > maxRetransmitTimeout {
		c.closeWithCause(errTimeout)
		c.queue = nil
	}
	c.scheduleDelivery(c.owner.sim.now + c.retransmitTimeout)
}

func (c *socket) receiveSegment(received segment) error {
	if received.body == nil {
		return errReset
	}
	if limit := c.handler.GetFrameLimit(received.kind); len(received.body) > limit {
		return fmt.Errorf("frame of kind %d has %d bytes, limit is %d", received.kind, len(received.body), limit)
	}
	body := node.AcquireBuffer(len(received.body))
	copy(body, received.body)
	return c.handler.HandleFrame(received.kind, body)
}
