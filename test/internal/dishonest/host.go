// Package dishonest turns a production member into a dishonest one by replacing
// its submissions at the node.Host boundary. It supports only the genesis
// configuration. Production code must not import it.
package dishonest

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"sync"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// PointCountOffset is the offset of the declared point count in an early part.
const PointCountOffset = 1

// Statistics counts what a Host sent and what workers answered.
type Statistics struct {
	// ShareCount is the number of late parts.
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
	random      io.Reader
	connections []*connection
	// keys has the latest frame of each group.
	keys [ledger.GroupCount]*protocol.MemberKeys
	// firstRound and planRound are the first and the latest round with a plan.
	firstRound, planRound uint64
	plan                  Plan
	statistics            Statistics
}

// NewHost wraps host for the member with a roster index. tip is that of the genesis.
func NewHost(host node.Host, tip ledger.Tip, index int, strategy Strategy, random io.Reader) *Host {
	return &Host{Host: host, tip: tip, member: uint32(index), strategy: strategy, random: random}
}

// SetStrategy replaces the strategy from the next early part on.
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
	isUsed    bool
	sentRound uint64
}

// Send implements node.Connection.
func (c *connection) Send(frames ...node.Frame) {
	h := c.host
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, frame := range frames {
		c.isUsed = c.isUsed || frame.Kind == protocol.KindLatePart
		header, _, _ := protocol.DecodeHeader[protocol.SubmissionHeader](frame.Prefix)
		if !protocol.IsSharePart(frame.Kind) || header.ConfigurationSequence == protocol.ProbeSequence {
			c.Connection.Send(frame)
			continue
		}
		// The first frame of a round is an early part.
		if header.Round != h.planRound {
			h.statistics.RoundCount++
			h.firstRound, h.planRound = cmp.Or(h.firstRound, header.Round), header.Round
			h.plan = h.buildPlan(header.Round, int(frame.Body[PointCountOffset]))
			// An oversized part closes a connection, and its replacement takes several rounds.
			if h.plan.Standby.Early[0] != nil && len(h.connections) < 2*ledger.GroupCount {
				h.plan = Plan{IsHonest: true}
			}
		}
		c.sentRound = header.Round
		c.sendPlannedParts(frame.Kind, header, frame.Body)
		node.ReleaseBuffer(frame.Body)
	}
}

// buildPlan applies the strategy, unless a session key is missing. No worker would then list the submission.
func (h *Host) buildPlan(number uint64, allowance int) Plan {
	round := submission.Round{LedgerID: h.tip.LedgerID, Configuration: h.tip.Configuration, Number: number}
	var keys [ledger.GroupCount]attempt.PublicKey
	for group, announced := range h.keys {
		keys[group] = announced.Find(round.Configuration.Sequence, number).PublicKey
	}
	if slices.Contains(keys[:], attempt.PublicKey{}) {
		return Plan{}
	}
	context := must.Get(attempt.NewContext(round.GetID(), keys))
	return h.strategy(Author{Round: round, Member: h.member, Allowance: allowance, Keys: context.GetDigest(), Context: context, Random: h.random})
}

func (c *connection) sendPlannedParts(kind node.Kind, header protocol.SubmissionHeader, honestPart []byte) {
	plan := &c.host.plan
	selectPart := func(parts Parts) []byte {
		if kind == protocol.KindEarlyPart {
			return parts.Early[c.group]
		}
		return parts.Late[c.group]
	}
	if plan.IsHonest {
		c.sendPart(kind, header, bytes.Clone(honestPart))
	}
	for _, parts := range plan.Active {
		c.sendPart(kind, header, selectPart(parts))
	}
	if kind == protocol.KindLatePart && !plan.IsHonest && (len(plan.Active) == 0 || selectPart(plan.Active[0]) == nil) {
		// The worker answers a probe, so the member logic keeps the connection.
		probe := header
		probe.ConfigurationSequence = protocol.ProbeSequence
		c.Connection.Send(node.Frame{Kind: kind, Body: protocol.EncodeHeader(probe)})
	}
	header.Stripe, header.ResendHeight = delivery.Stripe{}, 0
	for _, other := range c.host.connections {
		if other != c && other.group == c.group {
			other.sendPart(kind, header, selectPart(plan.Standby))
		}
	}
}

func (c *connection) sendPart(kind node.Kind, header protocol.SubmissionHeader, part []byte) {
	if part == nil {
		return
	}
	if kind == protocol.KindLatePart {
		c.host.statistics.ShareCount++
	}
	c.Connection.Send(node.Frame{Kind: kind, Prefix: protocol.EncodeHeader(header), Body: part})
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
	if kind == protocol.KindSessionKeys {
		h.keys[c.group], _ = protocol.DecodeMemberKeys(body)
	}
	if kind == protocol.KindWelcome {
		if !slices.Contains(h.connections, c) {
			h.connections = append(h.connections, c)
		}
		return true
	}
	if report, _, err := protocol.DecodeHeader[protocol.Report](body); kind == protocol.KindSummary && err == nil && h.firstRound != 0 && report.Round >= h.firstRound {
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
	return c.isUsed || kind != protocol.KindSummary
}

// HandleClose implements node.Handler.
func (c *connection) HandleClose(cause error) {
	h := c.host
	h.mutex.Lock()
	h.connections = slices.DeleteFunc(h.connections, func(other *connection) bool { return other == c })
	if c.sentRound == h.planRound {
		// An oversized part would close the standby connection too.
		h.plan.Active = nil
	}
	h.mutex.Unlock()
	c.Handler.HandleClose(cause)
}
