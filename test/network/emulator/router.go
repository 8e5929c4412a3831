//go:build linux

// Package emulator connects network namespaces through emulated links with a rate, a queue, delay
// and packet loss. The calling process forwards every packet. It needs `ip`, and the right to
// create network namespaces, which `unshare --map-root-user` gives.
package emulator

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
)

// Path is the part of a route that belongs to one of its two hosts.
type Path struct {
	MTU       int
	RoundTrip time.Duration
	// LossProbability applies to each packet in each direction.
	LossProbability float64
}

// Host is one emulated machine.
type Host struct {
	*namespace
	Path
	Address         netip.Addr
	isServer        bool
	Egress, Ingress Link
	// IsCutOff drops all packets from and to the host, without an ICMP message.
	IsCutOff atomic.Bool
	// unreachableHosts has the destinations of a one-way partition as its keys.
	unreachableHosts sync.Map
}

// SetUnreachable starts or ends dropping the packets from h to destination. The other direction is not affected.
func (h *Host) SetUnreachable(destination *Host, isUnreachable bool) {
	if isUnreachable {
		h.unreachableHosts.Store(destination, true)
	} else {
		h.unreachableHosts.Delete(destination)
	}
}

// Router forwards packets between hosts. A packet passes the egress of its source, the
// paths of both hosts, and the ingress of its destination.
type Router struct{ hosts []*Host }

// AddHost must precede Start. The addresses are in a range that is reserved for benchmarks.
func (r *Router) AddHost(hostPath Path, isServer bool) (_ *Host, err error) {
	h := &Host{Path: hostPath, isServer: isServer, Address: netip.AddrFrom4([4]byte{198, 18, 0, byte(1 + len(r.hosts))})}
	if h.namespace, err = createNamespace(netip.PrefixFrom(h.Address, 24), h.MTU); err != nil {
		return nil, err
	}
	r.hosts = append(r.hosts, h)
	return h, nil
}

// Start forwards packets until ctx ends.
func (r *Router) Start(ctx context.Context) {
	for _, h := range r.hosts {
		go r.forwardPackets(ctx, h)
	}
}

// forwardPackets reads the packets of source until its device is closed.
func (r *Router) forwardPackets(ctx context.Context, source *Host) {
	routes := make(map[netip.Addr]func([]byte))
	for _, destination := range r.hosts {
		routes[destination.Address] = startRoute(ctx, source, destination)
	}
	for buffer := make([]byte, source.MTU); ; {
		size, err := source.device.Read(buffer)
		if err != nil {
			return
		}
		if size < ipv4.HeaderLen || buffer[0]>>4 != ipv4.Version {
			continue
		}
		if sendPacket := routes[netip.AddrFrom4([4]byte(buffer[16:ipv4.HeaderLen]))]; sendPacket != nil {
			sendPacket(slices.Clone(buffer[:size]))
		}
	}
}

func startRoute(ctx context.Context, source, destination *Host) (sendPacket func([]byte)) {
	isBetweenServers, delay := source.isServer && destination.isServer, (source.RoundTrip+destination.RoundTrip)/2
	deliverPacket := startDelayLine(ctx, func(next packet) { _, _ = destination.device.Write(next.data) }) // An error is a lost packet.
	enterPath := startDelayLine(ctx, func(next packet) {
		_, isUnreachable := source.unreachableHosts.Load(destination)
		if isUnreachable || source.IsCutOff.Load() || destination.IsCutOff.Load() || rand.Float64() < source.LossProbability+destination.LossProbability {
			return
		}
		if sentTime, isQueued := destination.Ingress.enqueuePacket(time.Now(), len(next.data), isBetweenServers); isQueued {
			deliverPacket(packet{next.data, sentTime})
		}
	})
	return func(data []byte) {
		if sentTime, isQueued := source.Egress.enqueuePacket(time.Now(), len(data), isBetweenServers); isQueued {
			enterPath(packet{data, sentTime.Add(delay)})
		}
	}
}

// Close deletes the hosts.
func (r *Router) Close() {
	for _, h := range r.hosts {
		h.close()
	}
}
