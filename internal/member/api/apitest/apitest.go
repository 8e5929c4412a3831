// Package apitest serves the member API in-process for tests and examples. Outbox,
// store, sealing and inbox are real and use an in-memory disk; a certified test chain
// replaces the servers. Its functions panic on failure.
package apitest

import (
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"net/http/httptest"
	"slices"
	"sync"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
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
	// RetainBlocks applies to the nodes that are started later.
	RetainBlocks uint64

	nodes []*Node
}

// Node is one running member. It implements api.Node.
type Node struct {
	InboxDisk *memfs.FS
	Service   *api.Service
	Server    *httptest.Server
	Client    *client.Client

	store      *store.Store
	writer     *writer.Writer
	outboxDisk *memfs.FS
	stopInbox  func() error

	mutex   sync.Mutex
	changed chan struct{}
	health  member.Health
}

// NewCluster returns a cluster without blocks or running nodes.
func NewCluster() *Cluster {
	return &Cluster{Chain: ledgertest.New(ledgertest.Options{MemberCount: 12}).NewChain()}
}

// StartNode starts the member with the given roster index on an empty disk, with all
// blocks so far. Its keyring also holds the keys of the member's first rotation.
func (c *Cluster) StartNode(index int, modifiers ...func(*api.Options)) *Node {
	genesis, keys := c.Chain.Genesis, c.Chain.Members[index]
	name := genesis.Configuration.Members[index].Name
	_, rotatedKeys := c.Chain.NewMember(name, 1)
	n := &Node{InboxDisk: memfs.New(3), outboxDisk: memfs.New(1), changed: make(chan struct{}), health: member.Health{Name: name, IsWritable: true}}
	for index, group := range genesis.Configuration.Groups {
		n.health.Groups[index].Name = group.Name
	}
	n.store = must.Get(store.Open(memfs.New(2), store.Options{Genesis: genesis, IndexEntries: true, RetainBlocks: c.RetainBlocks}))
	n.writer = must.Get(writer.Open(writer.Options{
		FS: n.outboxDisk, Store: n.store, Mailbox: &writer.Mailbox{}, LedgerID: genesis.LedgerID(),
		Secret: keys.EntrySecret, MaxQueuedEntries: MaxQueuedEntries,
	}))
	for offset, block := range c.Chain.Blocks {
		n.applyBlock(block, c.Chain.Tips[offset])
	}
	options := api.Options{Node: n, Genesis: genesis, Tokens: map[string]api.Permission{Token: api.PermissionAll}, Keyring: &config.Keyring{
		SigningKeys: []ed25519.PrivateKey{keys.SigningKey, rotatedKeys.SigningKey},
		SealKeys:    []*ecdh.PrivateKey{keys.SealKey, rotatedKeys.SealKey},
	}}
	for _, modify := range modifiers {
		modify(&options)
	}
	n.Service = api.New(options)
	must.Succeed(n.Service.OpenInbox(n.InboxDisk))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- n.Service.Run(ctx) }()
	n.stopInbox = func() error { cancel(); return <-result }
	n.Server = httptest.NewUnstartedServer(nil)
	n.Server.Config, n.Server.Listener = httpserver.New(n.Server.Listener, n.Service.GetServerOptions())
	n.Server.Start()
	n.Client = must.Get(client.New(n.Server.URL, Token))
	c.nodes = append(c.nodes, n)
	return n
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
		n.Client.Close()
		n.Server.CloseClientConnections()
		n.Server.Close()
		must.Succeed(errors.Join(n.stopInbox(), n.writer.Close(), n.store.Close()))
	}
}

// ListQueuedEntries returns the unsaved entries on the outbox's disk, in submission order.
func (n *Node) ListQueuedEntries() (entries []ledger.Entry) {
	must.Succeed(n.writer.Sync())
	snapshot := must.Get(outbox.Open(outbox.Options{FS: n.outboxDisk.Clone(), LedgerID: n.store.Tip().LedgerID}))
	for _, request := range snapshot.TakePending() {
		for _, id := range request.EntryIDs {
			draft := must.Get(snapshot.ReadDraft(id))
			entries = append(entries, ledger.Entry{PublicKey: ledger.GetPublicKey(ed25519.NewKeyFromSeed(draft.KeySeed[:])), Payload: draft.Payload})
		}
	}
	must.Succeed(snapshot.Close())
	return entries
}

func (n *Node) applyBlock(block *ledger.Block, tip ledger.Tip) {
	must.Succeed(n.store.Append(block, tip))
	must.Succeed(n.writer.Advance(writer.View{Tip: tip}))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	close(n.changed)
	n.changed = make(chan struct{})
}

// SetHealth replaces the result of GetHealth.
func (n *Node) SetHealth(health member.Health) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.health = health
}

// GetHealth implements api.Node.
func (n *Node) GetHealth() member.Health {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.health
}

// Changed implements api.Node.
func (n *Node) Changed() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.changed
}

// Writer implements api.Node.
func (n *Node) Writer() *writer.Writer { return n.writer }

// Store implements api.Node.
func (n *Node) Store() *store.Store { return n.store }
