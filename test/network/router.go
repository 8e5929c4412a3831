//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
)

// path is the part of a route that belongs to one of its two hosts.
type path struct {
	mtu       int
	roundTrip time.Duration
	// lossProbability applies to each packet in each direction.
	lossProbability float64
}

// host is one emulated machine.
type host struct {
	*namespace
	path
	address         netip.Addr
	isServer        bool
	egress, ingress link
	// isCutOff drops all packets from and to the host, without an ICMP message.
	isCutOff atomic.Bool
}

// router forwards packets between hosts. A packet passes the egress of its source, the
// paths of both hosts, and the ingress of its destination.
type router struct{ hosts []*host }

// addHost must precede start. The addresses are in a range that is reserved for benchmarks.
func (r *router) addHost(hostPath path, isServer bool) (_ *host, err error) {
	h := &host{path: hostPath, isServer: isServer, address: netip.AddrFrom4([4]byte{198, 18, 0, byte(1 + len(r.hosts))})}
	if h.namespace, err = createNamespace(netip.PrefixFrom(h.address, 24), h.mtu); err != nil {
		return nil, err
	}
	r.hosts = append(r.hosts, h)
	return h, nil
}

// start forwards packets until ctx ends.
func (r *router) start(ctx context.Context) {
	for _, h := range r.hosts {
		go r.forwardPackets(ctx, h)
	}
}

// forwardPackets reads the packets of source until its device is closed.
func (r *router) forwardPackets(ctx context.Context, source *host) {
	routes := make(map[netip.Addr]func([]byte))
	for _, destination := range r.hosts {
		routes[destination.address] = startRoute(ctx, source, destination)
	}
	for buffer := make([]byte, source.mtu); ; {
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

func startRoute(ctx context.Context, source, destination *host) (sendPacket func([]byte)) {
	isBetweenServers, delay := source.isServer && destination.isServer, (source.roundTrip+destination.roundTrip)/2
	deliverPacket := startDelayLine(ctx, func(next packet) { _, _ = destination.device.Write(next.data) }) // An error is a lost packet.
	enterPath := startDelayLine(ctx, func(next packet) {
		if source.isCutOff.Load() || destination.isCutOff.Load() || rand.Float64() < source.lossProbability+destination.lossProbability {
			return
		}
		if sentTime, isQueued := destination.ingress.enqueuePacket(time.Now(), len(next.data), isBetweenServers); isQueued {
			deliverPacket(packet{next.data, sentTime})
		}
	})
	return func(data []byte) {
		if sentTime, isQueued := source.egress.enqueuePacket(time.Now(), len(data), isBetweenServers); isQueued {
			enterPath(packet{data, sentTime.Add(delay)})
		}
	}
}

func (r *router) close() {
	for _, h := range r.hosts {
		h.close()
	}
}
