//go:build linux

package faults

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
)

const (
	// A proxy buffers little, so that a blocked link soon blocks its sender.
	chunkSize, queuedChunkCount = 64 << 10, 8
	retransmissionTimeout       = 200 * time.Millisecond
	blockedPollInterval         = 20 * time.Millisecond
)

// impairment is what happens to the chunks of a TCP stream. As on a real network,
// a lost or blocked chunk delays all later ones.
type impairment struct {
	isBlocked                         bool
	delay                             time.Duration
	lossProbability, resetProbability float64
}

// linkRule impairs the traffic from each of sources to each of destinations.
type linkRule struct {
	impairment
	sources, destinations []*node
}

// network has a proxy in front of each server. Each node dials from its own
// loopback address, so a proxy knows both ends of a connection.
type network struct {
	mutex  sync.Mutex
	rules  []*linkRule
	random *rand.Rand
	// recorders has an element for the source address of each member. It does not change once a node runs.
	recorders map[string]*disturbanceRecorder
}

func (n *network) addRules(rules ...*linkRule) (removeRules func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = append(n.rules, rules...)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(rule *linkRule) bool { return slices.Contains(rules, rule) })
	}
}

func containsAddress(nodes []*node, address string) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.sourceAddress == address })
}

func (n *network) sampleLink(source, destination string) (delay time.Duration, isBlocked, isReset bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, rule := range n.rules {
		if containsAddress(rule.sources, source) && containsAddress(rule.destinations, destination) {
			delay, isBlocked, isReset = delay+rule.delay, isBlocked || rule.isBlocked, isReset || n.random.Float64() < rule.resetProbability
			for timeout := retransmissionTimeout; n.random.Float64() < rule.lossProbability; timeout *= 2 {
				delay += timeout
			}
		}
	}
	return delay, isBlocked, isReset
}

// serveProxy forwards the connections of listener to server until it is closed.
func (n *network) serveProxy(ctx context.Context, listener net.Listener, server *node) {
	for {
		incoming, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer incoming.Close()
			outgoing, err := net.Dial("tcp", server.server.Addresses.Listen)
			if err != nil {
				return
			}
			defer outgoing.Close()
			ctx, cancel := context.WithCancel(ctx)
			dialer := incoming.RemoteAddr().(*net.TCPAddr).IP.String()
			deliveries := make(chan bool)
			go func() { n.forwardStream(ctx, incoming, outgoing, dialer, server.sourceAddress, deliveries); cancel() }()
			go func() { n.forwardStream(ctx, outgoing, incoming, server.sourceAddress, dialer, deliveries); cancel() }()
			n.recorders[dialer].watchAnswers(deliveries, ctx.Done())
		}()
	}
}

func (n *network) forwardStream(ctx context.Context, input, output net.Conn, source, destination string, deliveries chan<- bool) {
	type chunk struct {
		data         []byte // empty at the end of the stream
		deliveryTime time.Time
	}
	recorder, isUpload := cmp.Or(n.recorders[source], n.recorders[destination]), n.recorders[source] != nil
	chunks := make(chan chunk, queuedChunkCount)
	_ = input.(*net.TCPConn).SetReadBuffer(2 * chunkSize) // A failure surfaces in Read.
	go func() {
		for buffer := make([]byte, chunkSize); ; {
			count, _ := input.Read(buffer)
			delay, _, isReset := n.sampleLink(source, destination)
			if delay > 0 {
				recorder.recordDisturbance()
			}
			if isReset {
				count = 0
			}
			select {
			case chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(delay)}:
			case <-ctx.Done():
			}
			if count == 0 {
				return
			}
		}
	}()
	for {
		var next chunk
		select {
		case next = <-chunks:
		case <-ctx.Done():
		}
		for isBlocked := true; isBlocked; next.deliveryTime = time.Now().Add(blockedPollInterval) {
			if devnet.SleepUntil(ctx, next.deliveryTime) != nil {
				return
			}
			_, isBlocked, _ = n.sampleLink(source, destination)
			if isBlocked {
				recorder.recordDisturbance()
			}
		}
		if count, err := output.Write(next.data); count == 0 || err != nil {
			return
		}
		select {
		case deliveries <- isUpload:
		case <-ctx.Done():
		}
	}
}
