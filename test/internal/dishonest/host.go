// Package dishonest turns a production member into a dishonest one by replacing
// its submissions at the node.Host boundary. It supports only the genesis
// configuration. Production code must not import it.
package dishonest

import (
	"bytes"
	"slices"
	"sync"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// PointCountOffset is the offset of the declared point count in a share.
const PointCountOffset = 2

// Statistics counts what a Host sent and what workers answered.
type Statistics struct {
	RoundCount, ShareCount int
	// AcceptedReportCount and RejectedReportCount count the reports of all workers.
	AcceptedReportCount, RejectedReportCount int
}

// Host is a node.Host that replaces submissions. It hides rejections from the member
// logic, which therefore keeps its workers. It is safe for concurrent use.
type Host struct {
	node.Host
	tip    ledger.Tip
	member uint32

	mutex       sync.Mutex
	strategy    Strategy
	connections []*connection
	planRound   uint64
	plan        Plan
	statistics  Statistics
}

// NewHost wraps host for the member with a roster index. tip is that of the genesis.
func NewHost(host node.Host, tip ledger.Tip, index int, strategy Strategy) *Host {
	return &Host{Host: host, tip: tip, member: uint32(index), strategy: strategy}
}

// SetStrategy replaces the strategy from the next round on.
func (h *Host) SetStrategy(strategy Strategy) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.strategy = strategy
}

// GetStatistics returns the totals since NewHost.
func (h *Host) GetStatistics() Statistics {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.statistics
}

// Dial implements node.Host.
func (h *Host) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	id, isPinned := h.tip.Configuration.FindServer(endpoint.RemoteKey)
	if isCatchUp := handler.GetFrameLimit(protocol.KindSummary) < 0; isCatchUp || !isPinned {
		return h.Host.Dial(endpoint, handler)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	c := &connection{Handler: handler, host: h, group: id.Group}
	c.Connection = h.Host.Dial(endpoint, c)
	return c
}

// connection wraps both directions of a connection to a worker.
type connection struct {
	node.Connection
	node.Handler
	host  *Host
	group uint8
	// isUsed is true once the member logic has submitted here, and so expects reports.
	isUsed bool
}

// Send implements node.Connection. A member sends a worker only submissions.
func (c *connection) Send(frames ...node.Frame) {
	h := c.host
	h.mutex.Lock()
	defer h.mutex.Unlock()
	c.isUsed = true
	for _, frame := range frames {
		header, _, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame.Prefix)
		must.Succeed(err)
		if header.ConfigurationSequence == protocol.ProbeSequence {
			c.Connection.Send(frame)
			continue
		}
		if header.Round != h.planRound {
			h.statistics.RoundCount++
			h.planRound, h.plan = header.Round, h.strategy(Round{
				Geometry:  table.NewGeometry(h.tip.Configuration.Parameters),
				Context:   dpf.Context{LedgerID: h.tip.LedgerID, ConfigurationHash: h.tip.Configuration.Hash(), Round: header.Round, Member: h.member},
				Allowance: int(frame.Body[PointCountOffset]),
			})
		}
		if h.plan.IsHonest {
			c.sendShare(header, bytes.Clone(frame.Body))
		}
		node.ReleaseBuffer(frame.Body)
		for _, shares := range h.plan.Active {
			c.sendShare(header, shares[c.group])
		}
		header.NeedsPayload = false
		for _, other := range h.connections {
			if other != c && other.group == c.group {
				other.sendShare(header, h.plan.Standby[c.group])
			}
		}
	}
}

func (c *connection) sendShare(header protocol.SubmissionHeader, share []byte) {
	if share != nil {
		c.host.statistics.ShareCount++
		c.Connection.Send(node.Frame{Kind: protocol.KindSubmission, Prefix: protocol.EncodeHeader(header), Body: share})
	}
}

// HandleFrame implements node.Handler.
func (c *connection) HandleFrame(kind node.Kind, body []byte) error {
	if !c.rewriteFrame(kind, body) {
		node.ReleaseBuffer(body)
		return nil
	}
	return c.Handler.HandleFrame(kind, body)
}

// rewriteFrame edits body in place and reports whether the member logic gets it.
func (c *connection) rewriteFrame(kind node.Kind, body []byte) bool {
	h := c.host
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if kind == protocol.KindWelcome {
		if !slices.Contains(h.connections, c) {
			h.connections = append(h.connections, c)
		}
		return true
	}
	if report, _, err := protocol.DecodeHeader[protocol.Report](body); kind == protocol.KindSummary && err == nil {
		switch report.Outcome {
		case protocol.OutcomeUnknown:
		case protocol.OutcomeAccepted:
			h.statistics.AcceptedReportCount++
		default:
			h.statistics.RejectedReportCount++
			report.Outcome = protocol.OutcomeAccepted
			copy(body, protocol.EncodeHeader(report))
		}
	}
	return c.isUsed
}

// HandleClose implements node.Handler.
func (c *connection) HandleClose(cause error) {
	h := c.host
	h.mutex.Lock()
	h.connections = slices.DeleteFunc(h.connections, func(other *connection) bool { return other == c })
	h.mutex.Unlock()
	c.Handler.HandleClose(cause)
}
