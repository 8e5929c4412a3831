package public

import (
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

const (
	// The view holds the summaries above the store, but at least minSummaryCount and at most maxSummaryCount.
	minSummaryCount = 2
	maxSummaryCount = 256
)

// chain verifies blocks in memory. Its tip never waits for the disk, whose latency and free
// space depend on the outbox, nor for older blocks (gap.go). storage.go writes the blocks.
type chain struct {
	store    *store.Store
	repairer *catchup.Repairer
	witness  *witness.Monitor
	uploader witness.Uploader
	onChange func()
	genesis  *ledger.Genesis
	// startsAtAdmission is false if the member keeps the whole chain.
	startsAtAdmission bool
	storageWork       chan struct{}
	stateChanged      chan struct{}
	state             atomic.Pointer[chainState]
	gap               atomic.Pointer[catchup.Gap]
	// divergentHeight is the latest height whose certified block did not extend the ledger copy.
	divergentHeight atomic.Uint64
	// mismatchedState is the latest state whose tip a later, untrusted checkpoint did not extend.
	mismatchedState atomic.Pointer[chainState]
	// storeTip and retainedCount are copied from the store, whose own methods share locks with the private half.
	storeTip      atomic.Pointer[ledger.Tip]
	retainedCount atomic.Uint64
	// isScanDue asks ProcessLedger, which clears it, to scan stored blocks.
	isScanDue atomic.Bool
	// repairResponse is nil unless a catch-up response waits for repairBlocks.
	repairResponse atomic.Pointer[protocol.BlockResponse]
	// storageErr is nil unless the latest ProcessLedger has failed.
	storageErr atomic.Pointer[error]

	// mutex guards the fields below it, and is never held during I/O.
	mutex sync.Mutex
	queue writeQueue
	// transitions are all blocks with a change up to the tip, without entries.
	transitions []*ledger.Block
	// held are blocks in ascending order, up to the tip, that the queue cannot take yet.
	held []verifiedBlock
}

type verifiedBlock struct {
	tip     ledger.Tip
	summary *ledger.Summary
	block   *ledger.Block
	// buffer is nil, or the node buffer with the payloads of block. It is released once the store has them.
	buffer []byte
	// start, unless nil, is the checkpoint of block, after which the empty store begins.
	start *ledger.Checkpoint
}

// chainState is an immutable snapshot of the chain.
type chainState struct {
	// closingCount is the number of closing blocks at the end of the chain. Their rounds are void.
	closingCount int
	tip          ledger.Tip
	// summaries is mailbox.View.Summaries.
	summaries []*ledger.Summary
	headers   headerHistory
	identity  *identity
	// gap is the highest of the latest headers, whose named rounds may not have passed.
	gap    ledger.Gap
	tables tableHistory
}

func newChain(blocks *store.Store, monitor *witness.Monitor, options Options, onChange func()) *chain {
	tip := blocks.Tip()
	c := &chain{
		store: blocks, witness: monitor, repairer: catchup.NewRepairer(blocks), onChange: onChange, genesis: options.Genesis,
		startsAtAdmission: blocks.GetRetainBlocks() > 0, storageWork: make(chan struct{}, 1), queue: writeQueue{maxSize: maxQueueSize, tip: tip},
		stateChanged: make(chan struct{}, 1),
	}
	c.transitions = blocks.GetTransitions(tip.Height)
	state := &chainState{
		tip: tip, headers: headerHistory{schedule: admission.NewSchedule(tip.Configuration.Parameters)},
		identity: loadIdentity(options.Keys, options.Genesis, c.transitions, tip.Configuration),
	}
	// Without the latest headers, the member would not know which rounds are used, or their rates.
	for height := tip.Height - min(tip.Height, admission.RateHistoryLength) + 1; height <= tip.Height; height++ {
		if block, err := blocks.ReadBlock(height); err == nil {
			state = state.extend(tip, &block.Header)
		}
	}
	c.state.Store(state)
	c.copyStoreState()
	c.publishGap()
	return c
}

func (c *chain) getState() *chainState { return c.state.Load() }

func (c *chain) getStoreHeight() uint64 { return c.storeTip.Load().Height }

// getInterval returns the usual distance between used rounds, rounded up.
func (s *chainState) getInterval() uint64 { return s.gap.GetMaxDistance() }

// getEpoch returns mailbox.View.Epoch.
func (s *chainState) getEpoch() uint64 { return s.tip.Configuration.StartRound }

// extend returns a copy of s at tip, the position after header.
func (s *chainState) extend(tip ledger.Tip, header *ledger.Header) *chainState {
	extended := *s
	extended.tip, extended.headers = tip, s.headers.appendHeader(header)
	extended.identity, extended.gap = s.identity.applyConfiguration(tip.Configuration), extended.headers.schedule.GetRecentGap()
	extended.tables.addTable(header.Table)
	extended.closingCount = countConsecutive(s.closingCount, header.IsClosing())
	return &extended
}

// addBlock verifies block if it follows the tip or is the first of the gap. It ignores other heights.
func (c *chain) addBlock(block *ledger.Block) error { return c.addPooledBlock(block, nil) }

// addPooledBlock is addBlock, and takes ownership of the node buffer with the block's payloads.
func (c *chain) addPooledBlock(block *ledger.Block, buffer []byte) error {
	c.witness.CheckHeader(witness.NewCertifiedHeader(block))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.getState().tip
	isNew := block.Header.Height > previous.Height
	if !isNew {
		previous = c.queue.tip
	}
	if block.Header.Height != previous.Height+1 || c.isAwaitingAdmission() {
		return nil
	}
	tip, summary, err := previous.ExtendAndSummarize(block)
	if err != nil {
		c.recordDivergence(block)
		if isNew && block.Header.PreviousHash != previous.Hash {
			c.witness.RecordMismatch()
		}
		return err
	}
	if next := (verifiedBlock{tip: tip, summary: summary, block: block, buffer: buffer}); isNew {
		c.advanceTip(next)
	} else if err := c.fillGap(next); err != nil {
		return err
	}
	c.queueHeldBlocks()
	c.onChange()
	return nil
}

// advanceTip publishes next, the successor of the tip. The caller holds the mutex.
func (c *chain) advanceTip(next verifiedBlock) {
	c.witness.Advance(next.tip, witness.NewCertifiedHeader(next.block))
	state := c.getState().extend(next.tip, &next.block.Header)
	keptCount := int(min(max(next.tip.Height-c.getStoreHeight(), minSummaryCount), maxSummaryCount)) - 1
	state.summaries = append(slices.Clip(state.summaries[max(0, len(state.summaries)-keptCount):]), next.summary)
	c.state.Store(state)
	if next.block.Change != nil {
		c.transitions = append(c.transitions, next.block.StripEntries())
	}
	c.held = append(slices.Delete(c.held, 0, max(0, len(c.held)+1-maxHeldCount)), next)
}

// applyResponse verifies and queues the result of catch-up.
func (c *chain) applyResponse(response *protocol.BlockResponse) error {
	if response.Checkpoint != nil {
		return c.addCheckpoint(response.Checkpoint)
	}
	if c.repairer.GetRequest() != nil && c.repairResponse.CompareAndSwap(nil, response) {
		c.signalStorage()
	}
	return response.ForEachBlock(c.addBlock)
}

// signalStorage schedules ProcessLedger, also in an environment that calls it through Process.
func (c *chain) signalStorage() {
	sendSignal(c.storageWork)
	c.onChange()
}
