// Package public is the half of a member that decides everything that the network can
// observe: it keeps connections to workers (links.go), follows the chain (chain.go) and
// sends one submission per round (schedule.go, send.go).
//
// It imports nothing of the private half, and shares no lock with it. It takes each
// round's ciphertexts from the mailbox, and publishes its state as immutable snapshots.
// Only ProcessLedger (storage.go) uses the disk and the store's locks.
package public

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Options are the dependencies of a Node. No function among them may block.
type Options struct {
	Genesis *ledger.Genesis
	// Checkpoint, if set, is where an empty ledger copy starts.
	Checkpoint *ledger.Checkpoint
	// ForkFreeHeight is as in config.MemberSettings.
	ForkFreeHeight uint64
	// Keys are the member's signing keys, newest last.
	Keys []ed25519.PrivateKey
	// Directory holds the ledger copy, and ForkDirectory the evidence of forks.
	Directory, ForkDirectory vfs.FS
	SizeLimit                store.SizeLimit
	RetainBlocks             uint64
	// GetPruneLimit, SetPruningHeight and OnPrune are as in store.Options.
	GetPruneLimit      func() uint64
	SetPruningHeight   func(height uint64)
	OnPrune            func()
	BootstrapAddresses []string
	Mailbox            *mailbox.Mailbox
	// OnChange follows each new view in Mailbox, and announces work for ProcessLedger.
	OnChange func()
	Host     node.Host
	Random   io.Reader
	Logger   *slog.Logger
}

// Node is the public half of a member. It is passive, and safe for concurrent use.
type Node struct {
	options  Options
	clock    *clock.Clock
	chain    *chain
	links    *links
	sender   *sender
	activity activityLog
	dials    *dialRecorder
	// fetcher gets the blocks above the tip, and backfiller those below it.
	fetcher    *catchup.Fetcher
	backfiller *gapFetcher
	// viewMutex keeps an older view from replacing a newer one, and guards readiness.
	viewMutex sync.Mutex
	readiness writerReadiness
	// ledgerMutex serializes ProcessLedger and Close.
	ledgerMutex sync.Mutex

	isUpgradeStaged atomic.Bool
}

func newNode(options Options) *Node {
	// The seed is public. It spreads the members' dials over time and replicas.
	publicKey := ledger.GetPublicKey(options.Keys[0])
	seed := binary.BigEndian.Uint64(publicKey[:])
	return &Node{options: options, clock: clock.New(options.Host), sender: &sender{seed: seed, startTime: options.Host.Now()}}
}

func (n *Node) getStoreOptions() store.Options {
	options := &n.options
	return store.Options{
		Genesis: options.Genesis, Checkpoint: options.Checkpoint, IndexEntries: true, KeepsHashes: true, HasPrivateReads: true, AllowsRetries: true,
		MinComparedHeight: options.ForkFreeHeight + 1,
		RetainBlocks:      options.RetainBlocks, SizeLimit: options.SizeLimit, SegmentPhase: n.sender.seed,
		GetPruneLimit: options.GetPruneLimit, SetPruningHeight: options.SetPruningHeight, OnPrune: options.OnPrune,
	}
}

// Open loads the ledger copy.
func Open(options Options) (*Node, error) {
	if len(options.Keys) == 0 {
		return nil, errors.New("key_file holds no signing key")
	}
	dials := &dialRecorder{Host: options.Host}
	options.Host = dials
	n := newNode(options)
	n.dials = dials
	if err := binary.Read(options.Random, binary.BigEndian, &n.sender.incarnation); err != nil {
		return nil, fmt.Errorf("draw the incarnation: %w", err)
	}
	blocks, err := store.Open(options.Directory, n.getStoreOptions())
	if err != nil {
		return nil, err
	}
	monitor, err := openWitness(options.Genesis, blocks, options.ForkDirectory)
	if err != nil {
		return nil, errors.Join(err, blocks.Close())
	}
	n.chain = newChain(blocks, monitor, options, n.publishView)
	n.links = &links{host: options.Host, clock: n.clock, chain: n.chain, onChange: n.publishView}
	n.fetcher = catchup.NewFetcher(catchup.FetcherOptions{
		Host: options.Host, Logger: options.Logger, Keys: options.Keys,
		BootstrapAddresses: options.BootstrapAddresses, Seed: n.sender.seed, Apply: n.links.applyResponse,
		ListResponsive: n.links.listResponsiveReplicas, GetEvidence: monitor.GetEvidence,
		CanHedge: func() bool { return !n.chain.getState().identity.isNewestKey },
	})
	n.backfiller = newGapFetcher(n)
	n.links.fetcher = n.fetcher
	n.links.pool.configure(n.chain.getState().identity)
	n.links.publishState()
	return n, nil
}

// publishView takes no lock of the chain or the links, whose methods call it.
func (n *Node) publishView() {
	n.viewMutex.Lock()
	defer n.viewMutex.Unlock()
	state := n.chain.getState()
	view := n.buildView(state, n.links.state.Load())
	n.readiness.observeView(&view, n.links.headers.getHeaders(state), n.options.Host.Now())
	n.options.Mailbox.PublishView(view)
	n.options.OnChange()
}

func (n *Node) buildView(chain *chainState, links *linkState) mailbox.View {
	nextRound := n.sender.nextRound.Load()
	if !n.canWrite(chain, links) {
		nextRound = 0
	}
	headers := n.links.headers.getHeaders(chain)
	return mailbox.View{
		Tip: chain.tip, HeaderRound: headers.latest[0].round, NamedRounds: headers.latest[0].namedRounds,
		Summaries: chain.summaries, Membership: chain.identity.membership, Epoch: chain.getEpoch(),
		NextRound: nextRound, ArrivalRound: n.sender.arrivalRound.Load(), Admission: headers.getAdmission(nextRound, chain.tip.Configuration.Parameters),
		SessionKeys:  n.selectWriterKeys(chain.tip, nextRound),
		BarrierRound: links.barrierRound, IsDuplicate: links.isDuplicate, HasDuplicateReport: links.hasDuplicateReport,
		IsDuplicateUnknown: links.isDuplicateUnknown, AcceptedRounds: links.acceptedRounds, AttendedRounds: links.attendedRounds,
	}
}

// canWrite reports whether the node sends attempts once it has passed its barrier.
func (n *Node) canWrite(chain *chainState, links *linkState) bool {
	return chain.identity.membership == mailbox.MembershipActive && !links.isDuplicate && n.chain.witness.GetFork() == nil && !n.chain.isDiverged()
}

// GetVerifiedTip returns the highest verified position, which the store may still lack. It takes no lock.
func (n *Node) GetVerifiedTip() ledger.Tip { return n.chain.getState().tip }

// SetUpgradeStaged sets protocol.SubmissionHeader.IsUpgradeStaged for later rounds.
func (n *Node) SetUpgradeStaged(isStaged bool) { n.isUpgradeStaged.Store(isStaged) }

// Store returns the verified ledger copy.
func (n *Node) Store() *store.Store { return n.chain.store }

// Close closes the ledger copy. The caller has ended the node's connections.
func (n *Node) Close() error {
	n.ledgerMutex.Lock()
	defer n.ledgerMutex.Unlock()
	return n.chain.store.Close()
}

// GetSeed returns a public number that spreads the periodic work of members over time.
func (n *Node) GetSeed() uint64 { return n.sender.seed }
