package sim

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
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
	packets      packetSender
}

// segment is a frame, or the end of the stream if body is nil.
type segment struct {
	kind                  node.Kind
	body                  []byte
	sendTime, arrivalTime time.Duration
	// missingCount, if not nil, is the number of its packets that have not arrived.
	missingCount *int
}

func (s segment) isIncomplete() bool { return s.missingCount != nil && *s.missingCount > 0 }

func (p *process) openSocket(remote *machine) *socket {
	c := &socket{owner: p, remote: remote}
	c.packets = packetSender{socket: c, window: initialWindow}
	p.sockets = append(slices.DeleteFunc(p.sockets, func(c *socket) bool { return c.isClosed && len(c.queue) == 0 }), c)
	return c
}

// Send implements node.Connection.
func (c *socket) Send(frames ...node.Frame) {
	for _, frame := range frames {
		if !c.owner.isDead {
			body := append(append(make([]byte, 0, frame.Size()), frame.Prefix...), frame.Body...)
			c.owner.sim.observeFrame(c, frame.Kind, body)
			c.owner.sim.recovery.recordFrame(c, frame.Kind, body)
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
	if network := &c.owner.sim.network; network.hasPackets && next.body != nil {
		next.arrivalTime, next.missingCount = next.sendTime, c.packets.addFrame(node.FrameHeaderSize+len(next.body))
	} else {
		next.arrivalTime = next.sendTime + network.drawDelay(c.owner.machine, c.remote)
	}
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
	if index := slices.IndexFunc(c.queue, segment.isIncomplete); index >= 0 {
		c.queue = c.queue[:index]
	}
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
	if c.peer != nil && len(c.queue) > 0 && !c.isDeliveryScheduled && !c.queue[0].isIncomplete() {
		c.isDeliveryScheduled = true
		c.owner.sim.scheduleAt(max(earliestTime, c.queue[0].arrivalTime), c.deliverSegment)
	}
}

func (c *socket) deliverSegment() {
	s, receiver := c.owner.sim, c.peer
	c.isDeliveryScheduled = false
	if len(c.queue) == 0 {
		return
	}
	first := c.queue[0]
	switch readTime := max(first.arrivalTime, c.stallEndTime, receiver.owner.resumeTime, c.remote.readTime); {
	case first.missingCount == nil && s.network.isBlocked(c.owner.machine, c.remote):
		c.retransmit()
	case receiver.isClosed:
		c.queue = nil
		if !c.isClosed && len(receiver.queue) == 0 {
			receiver.enqueueSegment(segment{})
		}
	case s.now < readTime:
		c.scheduleDelivery(readTime + s.drawDuration(0, maxWakeDelay))
	case c.owner.machine.role == RoleMember && s.now < c.remote.processor.idleTime:
		c.scheduleDelivery(c.remote.processor.idleTime + receiver.drawWakeOrder())
	default:
		c.queue, c.retransmitTimeout = slices.Delete(c.queue, 0, 1), 0
		c.scheduleDelivery(0)
		receiver.useProcessor(first)
		receiver.owner.runStep(func() error {
			if err := receiver.receiveSegment(first); err != nil {
				receiver.closeWithCause(err)
			}
			return nil
		})
	}
}

// scaleSize returns the load that size bytes on c put on a resource.
func (c *socket) scaleSize(size int) int {
	if c.owner.sim.network.isScaled && c.owner.machine.role != RoleMember && c.remote.role != RoleMember {
		return size / serverLoadDivisor
	}
	return size
}

// useProcessor charges the processor for a received frame. As in package transport,
// the frames of servers delay all work, and those of members only other members' frames.
func (c *socket) useProcessor(frame segment) {
	p, size := c.owner, len(frame.body)
	if header, _, _ := protocol.DecodeHeader[protocol.SubmissionHeader](frame.body); protocol.IsSharePart(frame.kind) &&
		header.Round <= p.listedRound {
		size /= 2 // The round is closed, so the part is read and decrypted, but not expanded.
	}
	if duration := p.machine.processor.serveBytes(p.sim.now, c.scaleSize(size)); duration > 0 && c.remote.role != RoleMember {
		p.resumeTime = p.getTime() + duration
	}
}

// drawWakeOrder returns a negligible delay that orders the sockets which wait for one processor.
func (c *socket) drawWakeOrder() time.Duration {
	delay := c.owner.sim.drawDuration(0, time.Microsecond)
	if prioritizer, hasPriority := c.handler.(node.Prioritizer); hasPriority {
		delay += time.Duration(prioritizer.GetPriority()) * time.Microsecond
	}
	return delay
}

func (c *socket) getRoundTrip() time.Duration {
	return 2 * (c.owner.machine.pathDelay + c.remote.pathDelay + c.owner.sim.network.maxDelay)
}

// GetSendState implements node.SendQueue. Without packets there are no acknowledgments to report.
func (c *socket) GetSendState() node.SendState {
	if !c.owner.sim.network.hasPackets {
		return node.SendState{}
	}
	t := &c.packets
	return node.SendState{
		IsConnected: c.peer != nil, AcknowledgedBytes: t.acknowledgedBytes, PendingBytes: t.queuedBytes - t.acknowledgedBytes,
		SilentDuration: c.owner.sim.now - max(t.acknowledgmentTime, t.receiveTime), MinRoundTrip: c.getRoundTrip(), InputAge: c.owner.sim.now - t.receiveTime + 1,
	}
}

func (c *socket) retransmit() {
	c.retransmitTimeout = max(2*c.retransmitTimeout, minRetransmitTimeout)
	if c.retransmitTimeout > maxRetransmitTimeout {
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
