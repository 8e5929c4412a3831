// Package member is the logic of a member node.
//
// The node has two halves. The public half decides everything that the network
// can observe: it keeps connections to workers (links.go, workers.go), follows
// the chain (chain.go) and sends one submission per round (send.go). The private
// half is package writer, which holds the outbox. The public half never calls it
// and shares no lock with it: it only takes the cells of a round from the
// writer's mailbox, with the same work whether they are entries or zeros.
//
// A Member is passive. Its environment calls Tick for the public half on one
// goroutine, RunLedgerLoop on a second, and RunWriterLoop for the private half on a
// third (process.go). A single-threaded environment calls Process instead of the loops.
package member

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// scanRoundInterval and scanBlockCount are the pace of the scan for damaged blocks.
// The scan completes a cycle only if it is faster than the chain, one block a round.
const (
	scanRoundInterval = 16
	scanBlockCount    = 4 * scanRoundInterval
)

// Options are the dependencies of a Member.
type Options struct {
	Genesis *ledger.Genesis
	// Checkpoint, if set, is where an empty ledger copy starts.
	Checkpoint *ledger.Checkpoint
	Keyring    *config.Keyring
	// Directory is the data directory. The caller closes it after Close.
	Directory    vfs.FS
	RetainBlocks uint64
	// GetInboxHeight is nil without an inbox. It returns, without blocking, the
	// height that the inbox has durably scanned. No later block is pruned.
	GetInboxHeight     func() uint64
	MaxQueuedEntries   int
	BootstrapAddresses []string
	Host               node.Host
	// Random must be safe for concurrent use.
	Random io.Reader
	Logger *slog.Logger
	// Pause, if not nil, is called between short slices of work on the outbox.
	Pause func()
}

// Member is a member node. It is safe for concurrent use.
type Member struct {
	options Options
	clock   *clock.Clock
	chain   *chain
	links   *links
	sender  *sender
	fetcher *catchup.Fetcher
	// work reports a change of the public state.
	work chan struct{}
	// outboxHeight is at most the outbox's durable scan cursor.
	outboxHeight atomic.Uint64
	// outboxAlarm is nil unless the writer's latest step has failed.
	outboxAlarm atomic.Pointer[Alarm]

	// ledgerMutex serializes processLedger and Close.
	ledgerMutex sync.Mutex
	// writerMutex serializes the private half and Close, and guards the fields below it.
	writerMutex sync.Mutex
	writer      *writer.Writer
	syncPeriod  uint64
	changed     atomic.Pointer[chan struct{}]
}

// Open loads the member's ledger copy and outbox.
func Open(options Options) (*Member, error) {
	m, err := OpenPublicHalf(options)
	if err != nil {
		return nil, err
	}
	if err := m.OpenPrivateHalf(); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// OpenPublicHalf loads only the ledger copy. Tick may run from then on, so that the
// time of the first packet does not depend on the size of the outbox.
func OpenPublicHalf(options Options) (*Member, error) {
	if len(options.Keyring.SigningKeys) == 0 {
		return nil, errors.New("key_file holds no signing key")
	}
	startTime := options.Host.Now()
	m := &Member{options: options, clock: clock.New(options.Host), work: make(chan struct{}, 1)}
	m.changed.Store(new(make(chan struct{})))
	// The seed is public. It spreads the members' dials over time and replicas.
	publicKey := ledger.GetPublicKey(options.Keyring.SigningKeys[0])
	seed := binary.BigEndian.Uint64(publicKey[:])
	blocks, err := m.openStore(seed)
	if err != nil {
		return nil, err
	}
	m.chain = newChain(blocks, m.signalWork)
	m.fetcher = catchup.NewFetcher(catchup.FetcherOptions{
		Host: options.Host, Logger: options.Logger, Keys: options.Keyring.SigningKeys,
		BootstrapAddresses: options.BootstrapAddresses, Seed: seed, Apply: m.chain.applyResponse,
		ListResponsive: func() []ledger.Server { return m.links.listResponsiveReplicas() },
		CanHedge:       func() bool { return m.links.isAwaitingRosterChange() },
	})
	m.links = &links{host: options.Host, clock: m.clock, chain: m.chain, fetcher: m.fetcher, logger: options.Logger, keys: options.Keyring.SigningKeys}
	m.links.publishState()
	m.sender = &sender{mailbox: new(writer.Mailbox), seed: seed, startTime: startTime}
	return m, nil
}

func (m *Member) openStore(seed uint64) (*store.Store, error) {
	o := m.options
	ledgerDirectory, err := o.Directory.Sub("ledger")
	if err != nil {
		return nil, err
	}
	return store.Open(ledgerDirectory, store.Options{
		Genesis: o.Genesis, Checkpoint: o.Checkpoint, IndexEntries: true, HasPrivateReads: true, AllowsRetries: true,
		RetainBlocks: o.RetainBlocks, SegmentPhase: seed, GetPruneLimit: m.getPruneLimit,
	})
}

// OpenPrivateHalf loads the outbox. It may be repeated after an error, and must succeed
// before Process, RunWriterLoop or a method of Writer is called.
func (m *Member) OpenPrivateHalf() error {
	o := m.options
	outboxDirectory, err := o.Directory.Sub("outbox")
	if err != nil {
		return err
	}
	m.writer, err = writer.Open(writer.Options{
		FS: outboxDirectory, Store: m.chain.store, Mailbox: m.sender.mailbox, LedgerID: o.Genesis.LedgerID(),
		Secret: o.Keyring.EntrySecret, Random: o.Random, MaxQueuedEntries: o.MaxQueuedEntries, Pause: o.Pause,
	})
	return err
}

// Changed returns a channel that is closed after the next change of the store or
// of an entry's status.
func (m *Member) Changed() <-chan struct{} { return *m.changed.Load() }

// Writer returns the private half, or nil before it is open.
func (m *Member) Writer() *writer.Writer { return m.writer }

// Store returns the verified ledger copy.
func (m *Member) Store() *store.Store { return m.chain.store }

// Close closes the member's files. The caller has ended its connections.
func (m *Member) Close() error {
	m.ledgerMutex.Lock()
	defer m.ledgerMutex.Unlock()
	m.writerMutex.Lock()
	defer m.writerMutex.Unlock()
	if m.writer == nil {
		return m.chain.store.Close()
	}
	return errors.Join(m.writer.Close(), m.chain.store.Close())
}
