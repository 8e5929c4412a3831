// Package apitest serves the member API in-process for tests and examples. Outbox,
// store, sealing and inbox are real and use an in-memory disk; a certified test chain
// replaces the servers. Its functions panic on failure.
package apitest

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

const (
	// Token is the API token of every node.
	Token = "apitest-token"
	// MaxQueuedEntries is the default capacity of an outbox.
	MaxQueuedEntries = 1200

	maxRoundCount = 2000
)

// Cluster is a ledger with the members "member-0" to "member-11".
type Cluster struct {
	Chain *ledgertest.Chain
	// These apply to the nodes that are started later.
	MaxQueuedEntries int
	Checkpoint       *ledger.Checkpoint
	RetainBlocks     uint64

	nodes []*Node
}

// NewCluster returns a cluster without blocks or running nodes.
func NewCluster() *Cluster {
	return &Cluster{MaxQueuedEntries: MaxQueuedEntries, Chain: ledgertest.New(ledgertest.Options{MemberCount: 12}).NewChain()}
}

// SaveQueuedEntries appends blocks until every outbox is empty.
func (c *Cluster) SaveQueuedEntries() {
	for _, n := range c.nodes {
		hasRecords := slices.ContainsFunc(n.listQueuedRequests(), func(r *outbox.Request) bool { return r.Kind == outbox.KindSealed })
		entries := n.ListQueuedEntries()
		for roundCount := 0; len(entries) > 0 || hasRecords && n.writer.GetQueuedCount() > 0; roundCount++ {
			if hasRecords {
				entries = append(n.TakeSealedEntries(), entries...)
			}
			if roundCount == maxRoundCount {
				panic(fmt.Sprintf("%d submissions are queued after %d rounds", n.writer.GetQueuedCount(), roundCount))
			}
			count := min(len(entries), c.Chain.Tip.Configuration.Parameters.RoundCapacity)
			c.PublishBlock(c.Chain.AppendBlock(entries[:count]...))
			entries = entries[count:]
		}
	}
}

// PublishBlock delivers block, which must be the last of Chain, to every node.
func (c *Cluster) PublishBlock(block *ledger.Block) {
	for _, n := range c.nodes {
		n.rounds = append(n.rounds[max(0, len(n.rounds)-16):], block.Header.Round)
		n.applyBlock(block, c.Chain.Tip)
	}
}

// Close stops all nodes.
func (c *Cluster) Close() {
	for _, n := range c.nodes {
		n.close()
	}
}
