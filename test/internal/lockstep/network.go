package lockstep

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// Peer identifies a server or a member. It is comparable.
type Peer struct {
	IsServer bool
	Server   ledger.ServerID
	Member   int
}

// NewServerPeer returns the Peer of a server.
func NewServerPeer(id ledger.ServerID) Peer { return Peer{IsServer: true, Server: id, Member: -1} }

// Frame is a private copy of one frame, which a filter may modify or retain.
type Frame struct {
	From, To Peer
	Kind     node.Kind
	// Body is nil if Kind is protocol.KindServerMessage. Otherwise Message is zero.
	Body []byte
	protocol.Message
	// IsDropped discards the frame, and hides it from later filters.
	IsDropped bool

	source *linkEnd
}

// Send transmits a frame that a send filter got, on its original connection and
// without the send filters. It serves to delay or replay the frame.
func (f *Frame) Send() { f.source.transmit(f.Kind, f.encode()) }

// Deliver hands a frame that a receive filter got to its receiver, without the
// receive filters. A filter must not call it.
func (f *Frame) Deliver() error { return f.source.deliver(f.Kind, f.encode()) }

func (e *linkEnd) deliver(kind node.Kind, body []byte) error {
	return e.handler.HandleFrame(kind, append(node.AcquireBuffer(len(body))[:0], body...))
}

func (f *Frame) encode() []byte {
	if f.Kind == protocol.KindServerMessage {
		return codec.Marshal(&f.Message)
	}
	return bytes.Clone(f.Body)
}

// network carries frames in memory, in the order in which they were sent.
type network struct {
	sendFilters, receiveFilters []func(*Frame)
	// serverLinks has the latest connection from one server to another.
	serverLinks map[[2]Peer]*linkEnd
	// pending are the handshakes, deliveries and closes in flight.
	pending []func()
}

func (n *network) runUntilIdle() {
	for len(n.pending) > 0 {
		step := n.pending[0]
		n.pending[0], n.pending = nil, n.pending[1:]
		step()
	}
}

// FilterSent passes every later frame to filter as it leaves its sender.
func (c *Cluster) FilterSent(filter func(*Frame)) { c.sendFilters = append(c.sendFilters, filter) }

// FilterReceived passes every later frame to filter as it reaches its receiver.
func (c *Cluster) FilterReceived(filter func(*Frame)) {
	c.receiveFilters = append(c.receiveFilters, filter)
}

// SendMessage sends message on the open connection from one server to another,
// without the send filters. A filter may call it.
func (c *Cluster) SendMessage(from, to ledger.ServerID, message protocol.Message) {
	source := c.serverLinks[[2]Peer{NewServerPeer(from), NewServerPeer(to)}]
	if source == nil || source.isClosed {
		c.t.Errorf("server %s has no connection to server %s", from, to)
		return
	}
	source.transmit(protocol.KindServerMessage, codec.Marshal(&message))
}

// linkEnd is the node.Connection of one node.
type linkEnd struct {
	cluster       *Cluster
	local, remote Peer
	otherEnd      *linkEnd
	// On the accepting end, handler is nil until the handshake succeeds.
	handler  node.Handler
	isClosed bool
}

// applyFilters returns the body to pass on, unless a filter drops the frame.
func (e *linkEnd) applyFilters(filters []func(*Frame), frame *Frame) (body []byte, isKept bool) {
	if len(filters) == 0 {
		return frame.Body, true
	}
	if frame.Kind == protocol.KindServerMessage {
		if err := codec.Unmarshal(frame.Body, &frame.Message); err != nil {
			e.cluster.t.Errorf("message from %+v: %v", frame.From, err)
		}
		frame.Body = nil
	}
	for _, filter := range filters {
		if filter(frame); frame.IsDropped {
			return nil, false
		}
	}
	return frame.encode(), true
}

func (e *linkEnd) transmit(kind node.Kind, body []byte) {
	e.cluster.pending = append(e.cluster.pending, func() { e.otherEnd.receiveFrame(kind, body) })
}

func (e *linkEnd) receiveFrame(kind node.Kind, body []byte) {
	if e.isClosed {
		return
	}
	if limit := e.handler.GetFrameLimit(kind); len(body) > limit {
		e.closeLink(fmt.Errorf("frame of kind %d has %d bytes, expected at most %d", kind, len(body), limit))
	} else if filtered, isKept := e.applyFilters(e.cluster.receiveFilters, &Frame{From: e.remote, To: e.local, Kind: kind, Body: body, source: e}); isKept {
		if err := e.deliver(kind, filtered); err != nil {
			e.closeLink(err)
		}
	}
}

// Send implements node.Connection.
func (e *linkEnd) Send(frames ...node.Frame) {
	for _, sent := range frames {
		frame := &Frame{From: e.local, To: e.remote, Kind: sent.Kind, Body: slices.Concat(sent.Prefix, sent.Body), source: e}
		if sent.Kind == protocol.KindSessionKeys {
			e.cluster.recordKeys(e.local.Server.Group, frame.Body)
		}
		if sent.IsPooled {
			node.ReleaseBuffer(sent.Body)
		}
		if body, isKept := e.applyFilters(e.cluster.sendFilters, frame); isKept {
			e.transmit(sent.Kind, body)
		}
	}
}

// Close implements node.Connection.
func (e *linkEnd) Close() { e.closeLink(net.ErrClosed) }

func (e *linkEnd) closeLink(cause error) {
	for _, end := range []*linkEnd{e, e.otherEnd} {
		if !end.isClosed && end.handler != nil {
			e.cluster.pending = append(e.cluster.pending, func() { end.handler.HandleClose(cause) })
		}
		end.isClosed = true
	}
}

// host is the node.Host of one node.
type host struct {
	cluster  *Cluster
	self     Peer
	ends     []*linkEnd
	isClosed bool
}

// Now implements node.Clock.
func (h *host) Now() time.Duration { return h.cluster.elapsed }

// WallTime implements node.Clock.
func (h *host) WallTime() time.Time { return h.cluster.GetTime() }

// Dial implements node.Host.
func (h *host) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	c, servers := h.cluster, h.cluster.ListServers()
	remote := NewServerPeer(servers[slices.IndexFunc(servers, func(id ledger.ServerID) bool {
		server, _ := c.Configuration.GetServer(id)
		return server.Address == endpoint.Address
	})])
	end := &linkEnd{cluster: c, local: h.self, remote: remote, handler: handler}
	end.otherEnd = &linkEnd{cluster: c, local: remote, remote: h.self, otherEnd: end}
	h.ends = append(h.ends, end)
	if isCatchUp := handler.GetFrameLimit(protocol.KindBlockResponse) >= 0; h.self.IsServer && !isCatchUp {
		c.serverLinks[[2]Peer{h.self, remote}] = end
	}
	c.pending = append(c.pending, func() {
		s, key, err := c.Servers[remote.Server], ledger.GetPublicKey(endpoint.LocalKey), errors.New("connection refused")
		if !end.isClosed && !h.isClosed && !s.host.isClosed && s.IsAuthorized(key) {
			s.host.ends = append(s.host.ends, end.otherEnd)
			end.otherEnd.handler, err = s.Accept(key, end.otherEnd)
		}
		if err != nil {
			end.closeLink(err)
		}
	})
	return end
}

// Close ends all connections of the node, and runs their handlers.
func (h *host) Close() {
	h.isClosed = true
	for _, end := range h.ends {
		end.Close()
	}
	h.cluster.runUntilIdle()
}
