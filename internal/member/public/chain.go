package public

import (
	"fmt"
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

// maxIncompleteCount bounds the verified summaries whose entries are missing.
const maxIncompleteCount = 64

// chain verifies summaries and blocks in memory. Its public state never waits for the
// disk, whose latency and free space depend on the outbox. storage.go writes the blocks.
type chain struct {
	store        *store.Store
	repairer     *catchup.Repairer
	witness      *witness.Monitor
	uploader     witness.Uploader
	onChange     func()
	retainBlocks uint64
	storageWork  chan struct{}
	state        atomic.Pointer[chainState]
	writerState  atomic.Pointer[writerState]
	// storeTip is the tip of the store, whose own methods share locks with the private half.
	storeTip atomic.Pointer[ledger.Tip]
	// isScanDue asks ProcessLedger, which clears it, to scan stored blocks.
	isScanDue atomic.Bool
	// refetchHeight is the first block that the queue has dropped and now has room for, or 0.
	refetchHeight atomic.Uint64
	// repairResponse is nil unless a catch-up response waits for repairBlocks.
	repairResponse atomic.Pointer[protocol.BlockResponse]
	// storageErr is nil unless the latest ProcessLedger has failed.
	storageErr atomic.Pointer[error]

	// mutex guards the fields below it, and is never held during I/O.
	mutex sync.Mutex
	// incomplete are the heights above state.blockHeight up to state.tip, in order.
	incomplete []verifiedBlock
	queue      writeQueue
}

type verifiedBlock struct {
	tip     ledger.Tip
	summary *ledger.Summary
	// block is nil until the entries are verified.
	block *ledger.Block
	// frame, unless nil, is the pooled buffer that holds the payloads of block.
	frame []byte
}

// chainState is an immutable snapshot of the chain.
type chainState struct {
	// tip is the position verified by summaries.
	// store height <= blockHeight <= tip.Height.
	tip              ledger.Tip
	blockHeight      uint64
	schedule         admission.Schedule
	participantCount int
	identity         *identity
	strideShift      uint8
	tables           tableHistory
}

// writerState is the immutable part of the chain that has no gap above the store. It
// equals the public state, unless the queue has dropped blocks.
type writerState struct {
	*chainState
	// summaries covers at least the heights above the store.
	summaries []*ledger.Summary
}

func newChain(blocks *store.Store, monitor *witness.Monitor, options Options, onChange func()) *chain {
	tip := blocks.Tip()
	c := &chain{
		store: blocks, witness: monitor, repairer: catchup.NewRepairer(blocks), onChange: onChange, retainBlocks: options.RetainBlocks,
		storageWork: make(chan struct{}, 1), queue: writeQueue{maxSize: maxQueueSize, tip: tip},
	}
	c.storeTip.Store(&tip)
	c.state.Store(&chainState{
		tip: tip, blockHeight: tip.Height, schedule: admission.NewSchedule(tip.Configuration.Parameters),
		identity: loadIdentity(options.Keys, options.Genesis, blocks.GetTransitions(tip.Height), tip.Configuration),
	})
	c.writerState.Store(&writerState{chainState: c.getState()})
	return c
}

func (c *chain) getState() *chainState { return c.state.Load() }

func (c *chain) getStoreHeight() uint64 { return c.storeTip.Load().Height }

// getEpoch returns mailbox.View.Epoch.
func (s *chainState) getEpoch() uint64 { return s.tip.Configuration.StartRound }

// getAdmission returns the limits for round. A member whose chain is too old to
// know the allowance declares one write, which is always within it.
func (s *chainState) getAdmission(round uint64) ledger.Admission {
	inForce, isKnown := s.schedule.GetLimits(round, 0)
	limits := inForce.GetAdmission()
	if !isKnown {
		limits.Allowance = 1
	}
	limits.Allowance = min(limits.Allowance, uint8(s.tip.Configuration.Parameters.WriteCount))
	return limits
}

// extend returns a copy of s whose tip is that of next.
func (s *chainState) extend(next verifiedBlock) *chainState {
	extended, header := *s, &next.summary.Header
	extended.tip, extended.schedule, extended.participantCount = next.tip, s.schedule.Append(header), int(header.ParticipantCount)
	extended.identity, extended.strideShift = s.identity.applyConfiguration(next.tip.Configuration), header.StrideShift
	extended.tables.addTable(header.Table)
	return &extended
}

// extendWriterState adds next if it is the successor. The caller holds the mutex.
func (c *chain) extendWriterState(next verifiedBlock) {
	state, storeHeight := c.writerState.Load(), c.getStoreHeight()
	if next.tip.Height != state.tip.Height+1 {
		return
	}
	summaries := state.summaries
	for len(summaries) > 0 && summaries[0].Header.Height <= storeHeight {
		summaries = summaries[1:]
	}
	// Earlier snapshots share the array, and end before the appended element.
	c.writerState.Store(&writerState{state.extend(next), append(summaries, next.summary)})
}

// addSummary extends the tip if encoded is the valid summary of the next height.
// It returns ledger.ErrChangeRequired if only the whole block can do that.
func (c *chain) addSummary(height uint64, encoded []byte) error {
	c.witness.CheckSummary(encoded)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.getState()
	if height != state.tip.Height+1 || len(c.incomplete) >= maxIncompleteCount {
		return nil
	}
	summary := new(ledger.Summary)
	if err := summary.UnmarshalBinary(encoded); err != nil {
		return err
	}
	tip, err := state.tip.ExtendSummary(summary)
	if err != nil {
		return err
	}
	next := verifiedBlock{tip: tip, summary: summary}
	c.incomplete = append(c.incomplete, next)
	c.state.Store(c.advanceTip(state, next))
	if c.queue.tip.Height == state.blockHeight {
		c.extendWriterState(next)
	}
	c.onChange()
	return nil
}

// addBlock verifies block if it is the next one whose entries are missing or were dropped.
func (c *chain) addBlock(block *ledger.Block) error {
	c.witness.CheckHeader(witness.CertifiedHeader{Header: block.Header, Certificate: block.Certificate})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.acceptBlock(block, nil)
	return err
}

// acceptBlock reports whether the queue has taken block, and with it frame. The caller
// holds the mutex.
func (c *chain) acceptBlock(block *ledger.Block, frame []byte) (isQueued bool, err error) {
	state, height := c.getState(), block.Header.Height
	var next verifiedBlock
	switch {
	case height == c.queue.tip.Height+1 && height <= state.blockHeight:
		next, err = verifySuccessor(c.queue.tip, block)
	case height != state.blockHeight+1:
		return false, nil
	case len(c.incomplete) == 0:
		next, err = verifySuccessor(state.tip, block)
	default:
		next, err = c.completeBlock(block)
	}
	if err != nil {
		return false, err
	}
	if height > state.tip.Height {
		state = c.advanceTip(state, next)
	}
	published := *state
	published.blockHeight, next.frame = max(state.blockHeight, height), frame
	c.state.Store(&published)
	defer c.onChange()
	return c.queueBlock(next), nil
}

func verifySuccessor(tip ledger.Tip, block *ledger.Block) (verifiedBlock, error) {
	tip, err := tip.Extend(block)
	if err != nil {
		return verifiedBlock{}, err
	}
	return verifiedBlock{tip: tip, summary: block.Summarize(), block: block}, nil
}

// completeBlock removes the first incomplete height if block matches its summary.
func (c *chain) completeBlock(block *ledger.Block) (verifiedBlock, error) {
	known := c.incomplete[0]
	if block.Header != known.summary.Header {
		return known, fmt.Errorf("block %d has hash %s, expected the certified hash %s", known.tip.Height, block.Header.Hash(), known.tip.Hash)
	}
	if err := block.VerifyBody(); err != nil {
		return known, err
	}
	block.Certificate, known.block, c.incomplete = known.summary.Certificate, block, slices.Delete(c.incomplete, 0, 1)
	return known, nil
}

// applyResponse verifies and queues the result of catch-up.
func (c *chain) applyResponse(response *protocol.BlockResponse) error {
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
