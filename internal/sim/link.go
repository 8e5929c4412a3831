package sim

import (
	"cmp"
	"time"

	"meridian.example/meridian/internal/protocol"
)

const (
	// With scaledPacketSize, a submission has about as many packets as one for the full table has with realPacketSize.
	realPacketSize, scaledPacketSize = 1460, 512
	// maxQueueDelay is the length of a link's queue, beyond which it drops packets.
	maxQueueDelay = 100 * time.Millisecond
	// The congestion window is in packets.
	initialWindow, minWindow, maxWindow = 10, 2, 64
)

// resource is one direction of a link, or a processor. It serves bytes in order of arrival.
type resource struct {
	// rate is in bytes per second, or 0 for no limit.
	rate                   float64
	idleTime, busyDuration time.Duration
	byteCount              int
}

// serveBytes queues byteCount bytes at now, and returns the time that they take.
func (r *resource) serveBytes(now time.Duration, byteCount int) (duration time.Duration) {
	if r.rate > 0 {
		duration = time.Duration(float64(byteCount) / r.rate * float64(time.Second))
	}
	r.idleTime, r.byteCount = max(r.idleTime, now)+duration, r.byteCount+byteCount
	r.busyDuration += duration
	return duration
}

// newResourceMeter returns a server.Options.MeasureResources for m, whose processor is one core.
func (m *machine) newResourceMeter() func() protocol.ResourceUse {
	var previous [3]time.Duration
	startTime := m.sim.now
	return func() protocol.ResourceUse {
		var uses [len(previous)]float64
		for index, r := range [...]*resource{&m.processor, &m.egress, &m.ingress} {
			busyDuration := r.busyDuration - max(0, r.idleTime-m.sim.now)
			uses[index], previous[index] = float64(busyDuration-previous[index])/float64(max(1, m.sim.now-startTime)), busyDuration
		}
		startTime = m.sim.now
		return protocol.ResourceUse{
			CoreCount: 1, BusyMillicores: uint32(1000 * uses[0]), Throughput: uint64(max(uses[1]*m.egress.rate, uses[2]*m.ingress.rate)), StolenPercent: m.stolenPercent,
		}
	}
}

// packet is a part of a frame.
type packet struct {
	size int
	// missingCount is shared by the packets of a frame, and counts those that have not arrived.
	missingCount      *int
	retransmitTimeout time.Duration
}

// packetSender is the sending half of a TCP connection with Reno's congestion avoidance and
// selective acknowledgments. Its packets share the queues of both machines' links with all
// other connections. Acknowledgments take no link time.
type packetSender struct {
	socket        *socket
	unsent        []*packet
	inFlightCount int
	window        float64
	// A loss before recoveryEndTime does not reduce the window again.
	recoveryEndTime time.Duration

	queuedBytes, acknowledgedBytes uint64
	// Each packet of the peer, the latest at receiveTime, repeats its acknowledgment.
	acknowledgmentTime, receiveTime time.Duration
}

// addFrame queues the packets of a frame of size bytes, and returns their missingCount.
func (t *packetSender) addFrame(size int) *int {
	missingCount, packetSize := new(0), realPacketSize
	if network := &t.socket.owner.sim.network; network.isScaled && !network.hasRealPackets {
		packetSize = cmp.Or(t.socket.owner.sim.network.packetSize, scaledPacketSize)
	}
	for offset := 0; offset < size; offset += packetSize {
		t.unsent = append(t.unsent, &packet{size: min(packetSize, size-offset), missingCount: missingCount})
		*missingCount++
	}
	t.queuedBytes += uint64(size)
	t.socket.owner.sim.scheduleAt(t.socket.owner.getTime(), t.fillWindow)
	return missingCount
}

func (t *packetSender) fillWindow() {
	for ; len(t.unsent) > 0 && t.inFlightCount < int(t.window) && t.socket.peer != nil; t.unsent = t.unsent[1:] {
		t.inFlightCount++
		t.sendPacket(t.unsent[0])
	}
}

func (t *packetSender) sendPacket(p *packet) {
	s, source, destination := t.socket.owner.sim, t.socket.owner.machine, t.socket.remote
	if t.socket.isClosed {
		return
	}
	t.passLink(&source.egress, p, s.network.drawDelay(source, destination), func() {
		if s.network.isBlocked(source, destination) || s.drawBool(source.lossProbability+destination.lossProbability) {
			t.handleLoss(p)
		} else {
			t.passLink(&destination.ingress, p, 0, func() { t.handleArrival(p) })
		}
	})
}

// passLink calls next, delay after p has left link, unless the link's queue is full.
func (t *packetSender) passLink(link *resource, p *packet, delay time.Duration, next func()) {
	s := t.socket.owner.sim
	if link.idleTime-s.now > maxQueueDelay {
		s.countEvent("network/full link queue")
		t.handleLoss(p)
		return
	}
	link.serveBytes(s.now, t.socket.scaleSize(p.size))
	s.scheduleAt(link.idleTime+delay, next)
}

func (t *packetSender) handleArrival(p *packet) {
	c, s := t.socket, t.socket.owner.sim
	*p.missingCount--
	c.peer.packets.receiveTime = s.now
	c.scheduleDelivery(0)
	s.scheduleAfter(s.network.drawDelay(c.remote, c.owner.machine), func() {
		t.inFlightCount--
		t.acknowledgedBytes, t.acknowledgmentTime = t.acknowledgedBytes+uint64(p.size), s.now
		growth := 1 / t.window
		if t.recoveryEndTime == 0 {
			growth = 1 // slow start
		}
		t.window = min(t.window+growth, maxWindow)
		t.fillWindow()
	})
}

// handleLoss sends p again after a round trip if another packet is acknowledged meanwhile,
// and otherwise after a timeout.
func (t *packetSender) handleLoss(p *packet) {
	c, s := t.socket, t.socket.owner.sim
	lossTime, roundTrip := s.now, c.getRoundTrip()+max(c.owner.machine.egress.idleTime, c.remote.ingress.idleTime, s.now)-s.now
	if lossTime >= t.recoveryEndTime {
		t.window, t.recoveryEndTime = max(t.window/2, minWindow), lossTime+roundTrip
	}
	s.scheduleAfter(roundTrip, func() {
		if t.acknowledgmentTime > lossTime {
			t.sendPacket(p)
			return
		}
		p.retransmitTimeout = max(2*p.retransmitTimeout, minRetransmitTimeout)
		if p.retransmitTimeout > maxRetransmitTimeout {
			c.closeWithCause(errTimeout)
		}
		s.scheduleAfter(p.retransmitTimeout, func() { t.sendPacket(p) })
	})
}
