package member

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/admission"
	"meridian.example/meridian/internal/catchup"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/store"
	"meridian.example/meridian/ledger"
)

// maxPendingCount bounds the verified blocks and summaries above the store.
const maxPendingCount = 64

// chain verifies summaries and blocks in memory. Writing them to the store is a
// separate step, so that a slow disk does not delay reading from the network.
type chain struct {
	store    *store.Store
	repairer *catchup.Repairer
	onChange func()
	state    atomic.Pointer[chainState]
	// flushMutex serializes writes to the store and guards flushErr.
	flushMutex sync.Mutex
	flushErr   error

	mutex sync.Mutex
	// pending are the verified heights above the store, in order. Those that have
	// a block form a prefix.
	pending []pendingBlock
}

type pendingBlock struct {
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
	tip         ledger.Tip
	blockHeight uint64
	// summaries covers at least the heights above the store.
	summaries        []*ledger.Summary
	schedule         admission.Schedule
	participantCount int
}

func newChain(blocks *store.Store, onChange func()) *chain {
	c := &chain{store: blocks, repairer: catchup.NewRepairer(blocks), onChange: onChange}
	tip := blocks.Tip()
	c.state.Store(&chainState{tip: tip, blockHeight: tip.Height, schedule: admission.NewSchedule(tip.Configuration.Parameters)})
	return c
}

func (c *chain) getState() *chainState { return c.state.Load() }

// getAdmission returns the limits for round. A member whose chain is too old to
// know the allowance declares one write, which is always within it.
func (s *chainState) getAdmission(round uint64) ledger.Admission {
	limits, isKnown := s.schedule.Get(round)
	if !isKnown {
		limits.Allowance = 1
	}
	limits.Allowance = min(limits.Allowance, uint8(s.tip.Configuration.Parameters.WriteCount))
	return limits
}

// publish makes next the current state, after it adds extension if there is one.
func (c *chain) publish(next chainState, extension *pendingBlock) {
	if extension != nil {
		c.pending = append(c.pending, *extension)
		header := &extension.summary.Header
		next.tip, next.schedule, next.participantCount = extension.tip, next.schedule.Append(header), int(header.ParticipantCount)
		next.summaries = make([]*ledger.Summary, len(c.pending))
		for index, p := range c.pending {
			next.summaries[index] = p.summary
		}
	}
	c.state.Store(&next)
	c.onChange()
}

// addSummary extends the tip if encoded is the valid summary of the next height.
// It returns ledger.ErrChangeRequired if only the whole block can do that.
func (c *chain) addSummary(height uint64, encoded []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.getState()
	if height != state.tip.Height+1 || len(c.pending) >= maxPendingCount {
		return nil
	}
	summary := new(ledger.Summary)
	if err := summary.UnmarshalBinary(encoded); err != nil {
		return err
	}
	tip, err := state.tip.ExtendSummary(summary)
	if err == nil {
		c.publish(*state, &pendingBlock{tip: tip, summary: summary})
	}
	return err
}

// addEntries is addBlock for a height whose summary is verified. It ignores other heights.
func (c *chain) addEntries(height uint64, entries []ledger.Entry) error {
	for _, summary := range c.getState().summaries {
		if summary.Header.Height == height {
			return c.addBlock(&ledger.Block{Header: summary.Header, Entries: entries})
		}
	}
	return nil
}

// addBlock verifies block if it is the next one whose entries are missing.
func (c *chain) addBlock(block *ledger.Block) error {
	_, err := c.retainBlock(block, nil)
	return err
}

// addPayload is addBlock for the body of a payload frame, of which it takes ownership.
func (c *chain) addPayload(frame []byte) error {
	block, isRetained := new(ledger.Block), false
	encoded, err := protocol.UnpadBody(frame)
	if len(encoded) > 0 {
		if err = block.UnmarshalBinaryNoCopy(encoded); err == nil {
			isRetained, err = c.retainBlock(block, frame)
		}
	}
	if !isRetained {
		node.ReleaseBuffer(frame)
	}
	return err
}

// retainBlock reports whether it has added block to pending. flush then releases frame.
func (c *chain) retainBlock(block *ledger.Block, frame []byte) (isRetained bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.getState()
	if next.blockHeight++; block.Header.Height != next.blockHeight {
		return false, nil
	}
	if next.blockHeight > next.tip.Height {
		if len(c.pending) >= maxPendingCount {
			return false, nil
		}
		tip, err := next.tip.Extend(block)
		if err == nil {
			c.publish(next, &pendingBlock{tip: tip, summary: block.Summarize(), block: block, frame: frame})
		}
		return err == nil, err
	}
	known := &c.pending[len(c.pending)-1-int(next.tip.Height-next.blockHeight)]
	if block.Header != known.summary.Header {
		return false, fmt.Errorf("block %d has hash %s, expected the certified hash %s", next.blockHeight, block.Header.Hash(), known.tip.Hash)
	}
	if err := block.VerifyBody(); err != nil {
		return false, err
	}
	block.Certificate, known.block, known.frame = known.summary.Certificate, block, frame
	c.publish(next, nil)
	return true, nil
}

// flush writes the verified blocks to the store. A failure is permanent.
func (c *chain) flush() error {
	c.flushMutex.Lock()
	defer c.flushMutex.Unlock()
	for c.flushErr == nil {
		var first pendingBlock
		c.mutex.Lock()
		if len(c.pending) > 0 {
			first = c.pending[0]
		}
		c.mutex.Unlock()
		if first.block == nil {
			break
		}
		err := c.store.AppendWithIDs(first.block, first.summary.EntryIDs, first.tip)
		if err == nil && first.block.Change != nil {
			// A member that loses this block cannot take part until it has caught up. If
			// that happens to half the members at once, the ledger pauses.
			err = c.store.Sync()
		}
		if err != nil {
			c.flushErr = fmt.Errorf("store block %d: %w", first.tip.Height, err)
			break
		}
		c.mutex.Lock()
		c.pending = slices.Delete(c.pending, 0, 1)
		c.mutex.Unlock()
		node.ReleaseBuffer(first.frame)
	}
	return c.flushErr
}

// applyResponse verifies and stores the result of catch-up.
func (c *chain) applyResponse(response *protocol.BlockResponse) error {
	defer c.onChange()
	return response.ForEachBlock(func(block *ledger.Block) error {
		return errors.Join(c.repairer.RepairBlock(block), c.addBlock(block), c.flush())
	})
}
