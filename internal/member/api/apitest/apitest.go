// Package apitest serves the member API in-process for tests and examples. Outbox,
// store, sealing and inbox are real and use an in-memory disk; a certified test chain
// replaces the servers. Its functions panic on failure.
package apitest

import (
	"slices"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/ledger"
)

const (
	// Token is the API token of every node.
	Token = "apitest-token"
	// MaxQueuedEntries is the capacity of every outbox.
	MaxQueuedEntries = 1200
)

// Cluster is a ledger with the members "member-0" to "member-11".
type Cluster struct {
	Chain *ledgertest.Chain
	// Checkpoint and RetainBlocks apply to the nodes that are started later.
	Checkpoint   *ledger.Checkpoint
	RetainBlocks uint64

	nodes []*Node
}

// NewCluster returns a cluster without blocks or running nodes.
func NewCluster() *Cluster {
	return &Cluster{Chain: ledgertest.New(ledgertest.Options{MemberCount: 12}).NewChain()}
}

// SaveQueuedEntries appends blocks until every outbox is empty.
func (c *Cluster) SaveQueuedEntries() {
	for _, n := range c.nodes {
		for entries := range slices.Chunk(n.ListQueuedEntries(), c.Chain.Tip.Configuration.Parameters.RoundCapacity) {
			c.PublishBlock(c.Chain.AppendBlock(entries...))
		}
	}
}

// PublishBlock delivers block, which must be the last of Chain, to every node.
func (c *Cluster) PublishBlock(block *ledger.Block) {
	for _, n := range c.nodes {
		n.applyBlock(block, c.Chain.Tip)
	}
}

// Close stops all nodes.
func (c *Cluster) Close() {
	for _, n := range c.nodes {
		n.close()
	}
}
