package apitest

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// Disks holds the private directories of a node.
type Disks struct{ OutboxDisk, InboxDisk, SentDisk *memfs.FS }

// Clone copies the directories, and creates those that are nil.
func (d Disks) Clone() Disks {
	empty := memfs.New(1)
	return Disks{cmp.Or(d.OutboxDisk, empty).Clone(), cmp.Or(d.InboxDisk, empty).Clone(), cmp.Or(d.SentDisk, empty).Clone()}
}

// Node is one running member. It implements api.Node.
type Node struct {
	Disks
	Service *api.Service
	Server  *httptest.Server
	Client  *client.Client

	chain   *ledgertest.Chain
	mailbox mailbox.Mailbox
	keyring *config.Keyring
	// rounds holds those of the latest blocks that were published while the node ran.
	rounds         []uint64
	store          *store.Store
	writer         *writer.Writer
	received, sent *inbox.Scanner
	scans          sync.WaitGroup
	closeOnce      sync.Once
	stopScans      context.CancelFunc
	barrierCount   atomic.Int64

	mutex       sync.Mutex
	changed     chan struct{}
	health      public.Health
	barrierTime time.Time
}

// StartNode starts the member with the given roster index on an empty disk, with all
// blocks so far. Its keyring also holds the keys of the member's first rotation.
func (c *Cluster) StartNode(index int, modifiers ...func(*api.Options)) *Node {
	return c.RestoreNode(index, Disks{}, modifiers...)
}

// RestoreNode is StartNode with copies of the directories of backup that are not nil.
func (c *Cluster) RestoreNode(index int, backup Disks, modifiers ...func(*api.Options)) *Node {
	genesis, keys := c.Chain.Genesis, c.Chain.Members[index]
	n := &Node{Disks: backup.Clone(), changed: make(chan struct{})}
	n.health = public.Health{Name: genesis.Configuration.Members[index].Name, Membership: mailbox.MembershipActive, IsWritable: true}
	for index, group := range genesis.Configuration.Groups {
		n.health.Groups[index].Name = group.Name
	}
	_, rotatedKeys := c.Chain.NewMember(n.health.Name, 1)
	options := api.Options{Node: n, Genesis: genesis, Directory: memfs.New(1), GetTokens: getTokens, Keyring: &config.Keyring{
		SigningKeys: []ed25519.PrivateKey{keys.SigningKey, rotatedKeys.SigningKey},
		SealKeys:    []*ecdh.PrivateKey{keys.SealKey, rotatedKeys.SealKey}, EntrySecret: keys.EntrySecret,
	}}
	for _, modify := range modifiers {
		modify(&options)
	}
	n.chain, n.keyring = c.Chain, options.Keyring
	n.store = must.Get(store.Open(memfs.New(2), store.Options{Genesis: genesis, Checkpoint: c.Checkpoint, IndexEntries: true, RetainBlocks: c.RetainBlocks}))
	startTime := c.Chain.Tip.Configuration.RoundStart(c.Chain.Tip.Round)
	random := rand.NewChaCha8([32]byte{byte(index), byte(len(c.nodes))})
	n.startPrivateHalf(genesis, options.Keyring, c.MaxQueuedEntries, random, &inbox.OutboxState{
		Directory: n.OutboxDisk, IsNew: backup.OutboxDisk == nil, GetStartTime: func() time.Time { return startTime },
		HadRecordAtStart: func(id ledger.Hash) (bool, error) { return n.writer.HadRecordAtStart(id) },
		IsIncomplete:     func() bool { return n.writer.IsIncomplete() },
		ClearIncomplete:  func() error { return n.writer.ClearIncomplete() },
		DescribeLoss:     func() (uint64, bool) { return n.writer.DescribeLoss() },
		CreateLog:        func() error { return n.writer.CreateLog() },
		HasRecord:        func(id ledger.Hash) (bool, error) { return n.writer.HasRecord(id) },
		FindAbsence:      func(height uint64) (uint64, bool) { return n.writer.FindAbsence(height) },
	})
	for height := n.store.Tip().Height; height < c.Chain.Tip.Height; height++ {
		n.applyBlock(c.Chain.Blocks[height], c.Chain.Tips[height])
	}
	n.Service, n.Server = api.New(options), httptest.NewUnstartedServer(nil)
	n.Server.Config, n.Server.Listener = httpserver.New(n.Server.Listener, n.Service.GetServerOptions())
	n.Server.Start()
	n.Client = must.Get(client.New(n.Server.URL, Token))
	c.nodes = append(c.nodes, n)
	return n
}

func getTokens() map[string]api.Permission {
	return map[string]api.Permission{Token: api.PermissionAll}
}

func (n *Node) startPrivateHalf(genesis *ledger.Genesis, keyring *config.Keyring, maxQueuedEntries int, random *rand.ChaCha8, state *inbox.OutboxState) {
	options := inbox.Options{FS: n.InboxDisk, Ledger: n.store, Genesis: genesis, Keyring: keyring, Logger: slog.New(slog.DiscardHandler)}
	n.received = must.Get(inbox.OpenReceived(options))
	options.FS, options.Outbox = n.SentDisk, state
	options.FindOwnEntries = func(block *ledger.Block) ([]archive.OwnEntry, error) { return n.writer.FindOwnEntries(block) }
	n.sent = must.Get(inbox.OpenSent(options))
	n.writer = must.Get(writer.Open(writer.Options{
		FS: n.OutboxDisk, Store: n.store, Mailbox: &n.mailbox, Genesis: genesis, Keyring: keyring, MaxQueuedEntries: maxQueuedEntries,
		GetCurrentTip: n.GetCurrentTip, GetArchive: func() *archive.Archive { return n.sent.Archive }, Now: time.Now, Random: random,
	}))
	ctx, cancel := context.WithCancel(context.Background())
	n.stopScans = cancel
	for _, scanner := range []*inbox.Scanner{n.received, n.sent} {
		n.scans.Go(func() { scanner.Run(ctx, n.Changed) })
	}
}

func (n *Node) close() {
	n.Client.Close()
	n.Server.CloseClientConnections()
	n.Server.Close()
	n.CloseStores()
}

// CloseStores closes the node's files but not its server, as a stop does under a request in progress.
func (n *Node) CloseStores() {
	n.closeOnce.Do(func() {
		n.stopScans()
		n.scans.Wait()
		must.Succeed(errors.Join(n.writer.Close(), n.received.Close(), n.sent.Close(), n.store.Close()))
	})
}

// listQueuedRequests returns the pending requests on the outbox's disk, in submission order.
func (n *Node) listQueuedRequests() (requests []*outbox.Request) {
	snapshot := must.Get(outbox.Open(outbox.Options{FS: n.OutboxDisk.Clone(), LedgerID: n.store.Tip().LedgerID}))
	for _, pending := range snapshot.TakePending() {
		// The outbox logs saved entries late.
		if _, isSaved, _ := n.store.FindEntry(pending.EntryID); !isSaved {
			requests = append(requests, must.Get(snapshot.ReadRequest(pending.Number)))
		}
	}
	must.Succeed(snapshot.Close())
	return requests
}

// ListQueuedEntries returns the unsaved public entries and tombstones on the outbox's disk, in submission order.
func (n *Node) ListQueuedEntries() (entries []ledger.Entry) {
	for _, request := range n.listQueuedRequests() {
		for _, stored := range request.Entries {
			entries = append(entries, ledger.Entry{PublicKey: ledger.GetPublicKey(ed25519.NewKeyFromSeed(stored.KeySeed[:])), Payload: stored.Payload})
		}
	}
	return entries
}

// TakeSealedEntries returns the entries of records that the node sends in the round of the next block.
func (n *Node) TakeSealedEntries() (entries []ledger.Entry) {
	if n.chain.Tip.Height == 0 {
		return n.sealQueuedRecords()
	}
	view := n.buildView(n.chain.Tip)
	view.NextRound, view.Admission = view.Tip.Round+1, ledger.Admission{Allowance: ledger.DefaultWriteCount, Probability: ledger.ProbabilityOne}
	view.SessionKeys = n.chain.ListSessionKeys(view.NextRound)
	must.Succeed(n.writer.Advance(view))
	var taken mailbox.Ciphertexts
	count := n.mailbox.Take(view.NextRound, view.ComputeKeysDigest(), ledger.DefaultWriteCount, &taken)
	return slices.DeleteFunc(n.chain.DecryptAttempts(view.NextRound, taken[:count]), func(entry ledger.Entry) bool {
		_, isSealed := seal.RecoverKeySeed(view.Tip.LedgerID, [][32]byte{n.keyring.EntrySecret}, entry)
		return !isSealed
	})
}

// sealQueuedRecords lets the first block have records, although no writer sends before it. The writer
// takes them for those of an earlier process.
func (n *Node) sealQueuedRecords() (entries []ledger.Entry) {
	configuration := n.chain.Tip.Configuration
	author := seal.Author{LedgerID: n.chain.Tip.LedgerID, Key: n.keyring.SigningKeys[0], Secret: n.keyring.EntrySecret}
	author.Index, _ = configuration.FindMember(ledger.GetPublicKey(author.Key))
	requests := slices.DeleteFunc(n.listQueuedRequests(), func(r *outbox.Request) bool { return r.Kind != outbox.KindSealed })
	for len(requests) > 0 {
		first := requests[0]
		var records []seal.Record
		for _, r := range requests {
			if len(records) > 0 && (!first.IsBatch || !r.IsBatch || !slices.Equal(r.Recipients, first.Recipients)) {
				break
			}
			records = append(records, r.GetRecord())
			records[len(records)-1].Group = 1
		}
		var recipients []seal.Recipient
		for _, name := range first.Recipients {
			index, _ := configuration.FindMemberByName(name)
			recipients = append(recipients, seal.Recipient{Index: index, SealKey: configuration.Members[index].SealKey})
		}
		contents := must.Get(seal.FitRecords(records, seal.MaxPackEntryCount, nil))
		for _, sealed := range must.Get(author.SealPack(contents, recipients, first.Sequence, [32]byte{})) {
			entries = append(entries, sealed.Entry)
		}
		requests = requests[contents.RecordCount:]
	}
	return entries
}

func (n *Node) buildView(tip ledger.Tip) mailbox.View {
	return mailbox.View{Tip: tip, BarrierRound: 1, AcceptedRounds: n.rounds, AttendedRounds: n.rounds}
}

func (n *Node) applyBlock(block *ledger.Block, tip ledger.Tip) {
	must.Succeed(n.store.Append(block, tip))
	must.Succeed(n.writer.Advance(n.buildView(tip)))
	n.EditHealth(func(health *public.Health) { health.TipHeight = tip.Height })
}

// EditHealth modifies the result of GetHealth, and announces a change. The node is behind if
// IsCatchingUp is set, and its store alone if TipHeight exceeds that.
func (n *Node) EditHealth(edit func(*public.Health)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	edit(&n.health)
	close(n.changed)
	n.changed = make(chan struct{})
}

// GetHealth implements api.Node.
func (n *Node) GetHealth() public.Health {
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

// GetCurrentTip implements api.Node.
func (n *Node) GetCurrentTip() (ledger.Tip, error) {
	if n.GetHealth().IsCatchingUp {
		return n.store.Tip(), mailbox.ErrBehind
	}
	return n.store.Tip(), nil
}

// CheckCaughtUp implements api.Node.
func (n *Node) CheckCaughtUp(public.ReadBarrier) error {
	if health := n.GetHealth(); health.IsCatchingUp || health.TipHeight > n.store.Tip().Height {
		return mailbox.ErrBehind
	}
	return nil
}

// CheckTipCurrent implements api.Node.
func (n *Node) CheckTipCurrent(public.ReadBarrier) error {
	_, err := n.GetCurrentTip()
	return err
}

// NewReadBarrier implements api.Node.
func (n *Node) NewReadBarrier() public.ReadBarrier {
	n.barrierCount.Add(1)
	return public.ReadBarrier{}
}

// GetBarrierCount returns the number of calls of NewReadBarrier.
func (n *Node) GetBarrierCount() int64 { return n.barrierCount.Load() }

// SetBarrierTime sets the result of GetBarrierTime.
func (n *Node) SetBarrierTime(ledgerTime time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.barrierTime = ledgerTime
}

// GetBarrierTime implements api.Node.
func (n *Node) GetBarrierTime(public.ReadBarrier) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.barrierTime
}

// GetFailure implements api.Node.
func (n *Node) GetFailure(string) error { return nil }

// Writer implements api.Node.
func (n *Node) Writer() *writer.Writer { return n.writer }

// Received implements api.Node.
func (n *Node) Received() *inbox.Scanner { return n.received }

// Sent implements api.Node.
func (n *Node) Sent() *inbox.Scanner { return n.sent }

// Store implements api.Node.
func (n *Node) Store() *store.Store { return n.store }
