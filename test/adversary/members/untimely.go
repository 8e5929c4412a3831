package main

import (
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// timing is a way in which a member imitates an overloaded one.
type timing int

const (
	// timingStale names a closed round and an old height in both parts.
	timingStale timing = iota
	// timingOverdue sends the late part after the submission deadline.
	timingOverdue
	// timingPartial sends no late part.
	timingPartial
)

// staleAge is the rounds and the blocks by which a stale header is behind.
const staleAge = 6

// untimelyHost is a node.Host that sends each share over all connections to the share's
// group, with its timing. It is safe for concurrent use.
type untimelyHost struct {
	node.Host
	configuration *ledger.Configuration
	timing        timing

	mutex       sync.Mutex
	connections []*untimelyConnection
}

// untimelyConnection wraps both directions of a connection to a worker.
type untimelyConnection struct {
	node.Connection
	node.Handler
	host  *untimelyHost
	group uint8
}

// Dial implements node.Host.
func (h *untimelyHost) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	id, _ := h.configuration.FindServer(endpoint.RemoteKey)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	c := &untimelyConnection{Handler: handler, host: h, group: id.Group}
	c.Connection = h.Host.Dial(endpoint, c)
	return c
}

// Send implements node.Connection. The frames of a share must not be pooled.
func (c *untimelyConnection) Send(frames ...node.Frame) {
	c.host.mutex.Lock()
	defer c.host.mutex.Unlock()
	for _, frame := range frames {
		header, _, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame.Prefix)
		if err != nil || !protocol.IsSharePart(frame.Kind) || header.ConfigurationSequence == protocol.ProbeSequence {
			c.Connection.Send(frame)
			continue
		}
		c.sendPart(frame.Kind, header, frame.Body)
		withoutStripe := protocol.SubmissionHeader{
			Round: header.Round, ConfigurationSequence: header.ConfigurationSequence, Height: header.Height, Incarnation: header.Incarnation,
		}
		for _, other := range c.host.connections {
			if other != c && other.group == c.group {
				other.sendPart(frame.Kind, withoutStripe, frame.Body)
			}
		}
		if frame.Kind == protocol.KindLatePart {
			// The worker answers a probe, so the member logic keeps the connection.
			header.ConfigurationSequence = protocol.ProbeSequence
			c.Connection.Send(node.Frame{Kind: frame.Kind, Body: protocol.EncodeHeader(header)})
		}
	}
}

func (c *untimelyConnection) sendPart(kind node.Kind, header protocol.SubmissionHeader, part []byte) {
	send := func() { c.Connection.Send(node.Frame{Kind: kind, Prefix: protocol.EncodeHeader(header), Body: part}) }
	switch configuration := c.host.configuration; {
	case c.host.timing == timingStale:
		header.Round, header.Height = max(header.Round, staleAge+1)-staleAge, max(header.Height, staleAge)-staleAge
		send()
	case kind == protocol.KindEarlyPart:
		send()
	case c.host.timing == timingOverdue:
		time.AfterFunc(time.Until(configuration.RoundStart(header.Round).Add(configuration.Parameters.SubmissionDeadline*9/8)), send)
	}
}

// HandleFrame implements node.Handler.
func (c *untimelyConnection) HandleFrame(kind node.Kind, body []byte) error {
	h := c.host
	h.mutex.Lock()
	if kind == protocol.KindWelcome && c.GetFrameLimit(protocol.KindSummary) >= 0 && !slices.Contains(h.connections, c) {
		h.connections = append(h.connections, c)
	}
	h.mutex.Unlock()
	return c.Handler.HandleFrame(kind, body)
}

// HandleClose implements node.Handler.
func (c *untimelyConnection) HandleClose(cause error) {
	h := c.host
	h.mutex.Lock()
	h.connections = slices.DeleteFunc(h.connections, func(other *untimelyConnection) bool { return other == c })
	h.mutex.Unlock()
	c.Handler.HandleClose(cause)
}
