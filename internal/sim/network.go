package sim

import (
	"errors"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	dialTimeout       = 5 * time.Second
	dialRetryInterval = time.Second
)

var (
	errRefused      = errors.New("connection refused")
	errUnauthorized = errors.New("key is not authorized")
	errTimeout      = errors.New("timeout")
	errReset        = errors.New("connection reset")
	errClosed       = errors.New("connection closed locally")
	errQueueFull    = errors.New("send queue is full")
)

// network is the state of the paths between machines.
type network struct {
	// maxDelay bounds the one-way delay of a path that has no fault.
	maxDelay time.Duration
	// maxQueuedFrames bounds a send queue. Only a low bound is reached in a short run.
	maxQueuedFrames int
	faults          []pathFault
	// hasPackets sends frames as packets through the machines' links.
	hasPackets bool
	// isScaled applies serverLoadDivisor.
	isScaled bool
	// packetSize, unless 0, replaces scaledPacketSize.
	packetSize int
	// hasRealPackets keeps the packet size of a scaled network, for submissions as large as the real ones.
	hasRealPackets bool
}

// machineSet has bit i set if it contains the machine with index i.
type machineSet uint64

func newMachineSet(machines ...*machine) (set machineSet) {
	for _, m := range machines {
		set |= 1 << m.index
	}
	return set
}

// pathFault affects the packets from sources to destinations until endTime. It
// delays them by up to maxDelay, or drops them if that is 0.
type pathFault struct {
	sources, destinations machineSet
	maxDelay, endTime     time.Duration
}

func (f *pathFault) isActive(source, destination *machine) bool {
	return source.sim.now < f.endTime && f.sources>>source.index&1 != 0 && f.destinations>>destination.index&1 != 0
}

func (n *network) isBlocked(source, destination *machine) bool {
	return destination.isPoweredOff || slices.ContainsFunc(n.faults, func(f pathFault) bool { return f.maxDelay == 0 && f.isActive(source, destination) })
}

func (n *network) drawDelay(source, destination *machine) time.Duration {
	maxDelay := n.maxDelay
	for _, f := range n.faults {
		if f.isActive(source, destination) {
			maxDelay = max(maxDelay, min(f.maxDelay, f.endTime-source.sim.now))
		}
	}
	return source.pathDelay + destination.pathDelay + source.sim.drawDuration(maxDelay/4, maxDelay)
}

// Dial implements node.Host.
func (p *process) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	s := p.sim
	c := p.openSocket(s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.address == endpoint.Address || m.unusedAddress == endpoint.Address })])
	c.handler = handler
	// The TCP and TLS handshakes take five one-way delays.
	delay := 3*s.network.drawDelay(p.machine, c.remote) + 2*s.network.drawDelay(c.remote, p.machine)
	deadline := p.getTime() + dialTimeout
	s.scheduleAt(p.getTime()+delay, func() { c.connect(endpoint, deadline) })
	return c
}

// connect completes the handshake of a dialing socket, or retries it until deadline.
func (c *socket) connect(endpoint node.Endpoint, deadline time.Duration) {
	s, local, listener := c.owner.sim, c.owner.machine, c.remote.process
	retry := func() { c.connect(endpoint, deadline) }
	localKey := ledger.GetPublicKey(endpoint.LocalKey)
	switch {
	case c.isClosed:
	case s.now >= deadline:
		c.closeWithCause(errTimeout)
	case s.network.isBlocked(local, c.remote) || s.network.isBlocked(c.remote, local):
		s.scheduleAfter(dialRetryInterval, retry)
	case listener == nil || c.remote.address != endpoint.Address:
		c.closeWithCause(errRefused)
	case s.now < max(listener.resumeTime, c.owner.resumeTime):
		s.scheduleAt(min(max(listener.resumeTime, c.owner.resumeTime), deadline), retry)
	case !listener.server.IsAuthorized(localKey),
		endpoint.RemoteKey != ledger.PublicKey{} && endpoint.RemoteKey != ledger.GetPublicKey(listener.server.GetLocalKey()):
		s.countEvent("network/unauthorized key")
		c.closeWithCause(errUnauthorized)
	default:
		s.countEventIf(endpoint.RemoteKey == ledger.PublicKey{}, "network/unpinned catch-up")
		accepted := listener.openSocket(local)
		c.peer, accepted.peer = accepted, c
		c.packets.fillWindow()
		c.scheduleDelivery(s.now)
		listener.runStep(func() (err error) {
			if accepted.handler, err = listener.server.Accept(localKey, accepted); err != nil {
				accepted.closeWithCause(err)
			}
			return nil
		})
	}
}
