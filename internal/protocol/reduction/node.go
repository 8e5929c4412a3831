package reduction

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// Node is a worker's part under one configuration, as a contributor and as a reducer. It holds only
// masked cells, and is not safe for concurrent use.
type Node struct {
	identity *protocol.Identity
	send     protocol.SendFunc
	// contributions has at most one element per round, and sums one per round and aggregator.
	contributions []*contribution
	sums          []*sliceSum
}

// contribution is a table that the aggregator may still ask for.
type contribution struct {
	// header is that of all slices.
	header   protocol.WorkerTable
	reducers []uint8
	table    []byte
	// requestedSlices have gone directly to the aggregator.
	requestedSlices []uint8
}

// sliceSum is the state of a reducer.
type sliceSum struct {
	// pending has the parts that have not been sent on, and no Cells if there are none.
	pending protocol.WorkerTable
	// received has the contributors of all parts so far.
	received    []uint8
	arrivalTime time.Time
}

// NewNode returns a node without any round.
func NewNode(identity *protocol.Identity, send protocol.SendFunc) *Node {
	return &Node{identity: identity, send: send}
}

func (n *Node) sendPart(part protocol.WorkerTable, recipient uint8) {
	n.send(&protocol.Message{WorkerTable: &part}, ledger.ServerID{Group: n.identity.Self.Group, Index: recipient})
}

// getPart returns a copy of a slice, because its recipient erases it.
func (c *contribution) getPart(index int) protocol.WorkerTable {
	part := c.header
	part.SliceIndex, part.Cells = uint8(index), bytes.Clone(getSlice(c.table, index, len(c.reducers)))
	return part
}

// SendTable takes ownership of table, and sends it along the route in the verdict of aggregator.
func (n *Node) SendTable(aggregator uint8, verdict *protocol.Verdict, table []byte) {
	route, self := &verdict.Route, n.identity.Self.Index
	header := protocol.WorkerTable{
		Round: verdict.Round, ConfigurationSequence: n.identity.Configuration.Sequence, AcceptedHash: verdict.AcceptedHash,
		Aggregator: aggregator, Contributors: []uint8{self}, ContributorCount: route.ContributorCount,
	}
	if len(route.Reducers) == 0 {
		header.Cells = table
		n.sendPart(header, aggregator)
		return
	}
	toggleMask(table, &route.MaskKey)
	route.MaskKey = protocol.MaskKey{}
	c := &contribution{header: header, reducers: route.Reducers, table: table}
	n.contributions = append(n.contributions, c)
	// Each contributor starts at another reducer, so that the parts do not arrive together.
	for step := range c.reducers {
		index := (int(self) + step) % len(c.reducers)
		n.sendPart(c.getPart(index), c.reducers[index])
	}
}

// HandleRequest sends the aggregator, which is sender, each slice of request at most once. It
// returns the reducers of those slices.
func (n *Node) HandleRequest(sender ledger.ServerID, request *protocol.TableRequest) (reducers []ledger.ServerID) {
	for _, c := range n.contributions {
		if c.header.Round != request.Round || c.header.AcceptedHash != request.AcceptedHash || sender != (ledger.ServerID{Group: n.identity.Self.Group, Index: c.header.Aggregator}) {
			continue
		}
		for _, index := range request.SliceIndices {
			if int(index) < len(c.reducers) && !slices.Contains(c.requestedSlices, index) {
				c.requestedSlices = append(c.requestedSlices, index)
				n.sendPart(c.getPart(int(index)), sender.Index)
				reducers = append(reducers, ledger.ServerID{Group: sender.Group, Index: c.reducers[index]})
			}
		}
	}
	return reducers
}

// HandlePart adds the part of sender to this reducer's slice, and takes ownership of it. It may precede
// this server's own verdict. The caller must bound part.Round.
func (n *Node) HandlePart(sender ledger.ServerID, part *protocol.WorkerTable, now time.Time) error {
	group, configuration := n.identity.Self.Group, n.identity.Configuration
	if part.ConfigurationSequence != configuration.Sequence {
		return nil // The part has crossed a change, which may have moved its sender.
	}
	if sender.Group != group || !slices.Equal(part.Contributors, []uint8{sender.Index}) || !configuration.IsReplica(ledger.ServerID{Group: group, Index: part.Aggregator}) {
		return fmt.Errorf("table for round %d has Contributors %v and Aggregator %d, expected its sender and a replica of group %d", part.Round, part.Contributors, part.Aggregator, group)
	}
	index := slices.IndexFunc(n.sums, func(s *sliceSum) bool {
		return s.pending.Round == part.Round && s.pending.Aggregator == part.Aggregator
	})
	if index < 0 {
		index = len(n.sums)
		n.sums = append(n.sums, &sliceSum{pending: protocol.WorkerTable{
			Round: part.Round, ConfigurationSequence: configuration.Sequence, AcceptedHash: part.AcceptedHash,
			Aggregator: part.Aggregator, SliceIndex: part.SliceIndex, ContributorCount: part.ContributorCount,
		}})
	}
	sum := n.sums[index]
	pending := &sum.pending
	switch {
	case part.AcceptedHash != pending.AcceptedHash || part.SliceIndex != pending.SliceIndex || slices.Contains(sum.received, sender.Index),
		len(part.Cells) > submission.GetCellGeometry(configuration.Parameters).GetTableSize():
		return nil
	case len(pending.Contributors) == 0:
		pending.Cells = part.Cells
	case len(part.Cells) != len(pending.Cells):
		return fmt.Errorf("table for round %d has %d bytes, expected %d", part.Round, len(part.Cells), len(pending.Cells))
	default:
		subtle.XORBytes(pending.Cells, pending.Cells, part.Cells)
	}
	pending.Contributors, sum.received, sum.arrivalTime = append(pending.Contributors, sender.Index), append(sum.received, sender.Index), now
	if len(sum.received) >= int(pending.ContributorCount) {
		n.flushSum(sum)
	}
	return nil
}

func (n *Node) flushSum(sum *sliceSum) {
	n.sendPart(sum.pending, sum.pending.Aggregator)
	sum.pending.Contributors, sum.pending.Cells = nil, nil
}

// Tick forgets the rounds that isOpen rejects, and sends on the sums whose parts have stopped arriving.
func (n *Node) Tick(now time.Time, isOpen func(round uint64) bool) {
	n.contributions = slices.DeleteFunc(n.contributions, func(c *contribution) bool { return !isOpen(c.header.Round) })
	n.sums = slices.DeleteFunc(n.sums, func(sum *sliceSum) bool { return !isOpen(sum.pending.Round) })
	for _, sum := range n.sums {
		if len(sum.pending.Contributors) > 0 && now.Sub(sum.arrivalTime) >= getFlushTimeout(n.identity.Configuration.Parameters) {
			n.flushSum(sum)
		}
	}
}
