package public

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/ledger"
)

const (
	// maxTipLag is the number of missing blocks above which the tip skips them.
	maxTipLag = stripeTimeoutRounds + 2
	// maxHeldCount bounds the latest blocks that stay in memory above a gap, so that they are not
	// fetched again. Above a gap of longGapLength, they would add little to its transfer, and
	// only minHeldCount stay: enough for the gap to close while the chain grows.
	minHeldCount, maxHeldCount = 12, 220
	longGapLength              = 10 * maxHeldCount
	// A gap is fetched at fastFetchRate, in bytes per second: a day in four minutes. Blocks
	// below the retained window come at slowFetchRate, which one core can scan, so that they
	// are pruned as fast as they arrive. Neither rate depends on the progress of a scan.
	fastFetchRate = 56 << 20
	slowFetchRate = 12 << 20
)

// getGap returns the first range of heights up to the tip that the member has neither stored nor in memory.
func (c *chain) getGap() catchup.Gap { return *c.gap.Load() }

// publishGap follows each change of the queue or the tip. The caller holds the mutex.
func (c *chain) publishGap() {
	tipHeight := c.getState().tip.Height
	gap := catchup.Gap{First: c.queue.tip.Height + 1, Last: tipHeight, BytesPerSecond: fastFetchRate}
	if len(c.held) > 0 {
		gap.Last = c.held[0].tip.Height - 1
	}
	if retainedCount := c.retainedCount.Load(); retainedCount > 0 && gap.First+retainedCount < tipHeight {
		gap.BytesPerSecond = slowFetchRate
	}
	gap.IsBlocked = c.queue.size > c.queue.maxSize/2
	c.gap.Store(&gap)
}

// fillGap queues next, the successor of the queue's tip, if it is missing. The last block of
// a gap must be the predecessor of what follows. The caller holds the mutex.
func (c *chain) fillGap(next verifiedBlock) error {
	gap, expectedHash := c.getGap(), c.getState().tip.Hash
	if len(c.held) > 0 {
		expectedHash = c.held[0].block.Header.PreviousHash
	}
	if next.tip.Height == gap.Last && next.tip.Hash != expectedHash {
		if len(c.held) > 0 {
			c.reportFork(next.block, c.held[0].block)
		}
		return fmt.Errorf("block %d has hash %s, expected the certified hash %s", next.tip.Height, next.tip.Hash, expectedHash)
	}
	if !gap.IsEmpty() && !c.queue.isFull() {
		c.queueBlock(next)
	}
	return nil
}

// keepGapBlock implements catchup.BackfillerOptions.Keep.
func (c *chain) keepGapBlock(fetched catchup.VerifiedBlock) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, header := c.queue.tip, &fetched.Block.Header
	if header.Height != previous.Height+1 {
		return nil
	}
	if header.PreviousHash != previous.Hash || header.Round <= previous.Round {
		c.recordDivergence(fetched.Block)
		return fmt.Errorf("block %d has previous_hash %s and round %d, expected %s and more than %d", header.Height, header.PreviousHash, header.Round, previous.Hash, previous.Round)
	}
	if err := c.fillGap(verifiedBlock{tip: fetched.Tip, block: fetched.Block}); err != nil {
		return err
	}
	c.queueHeldBlocks()
	c.onChange()
	return nil
}

// recordDivergence notes an untrusted block that is certified as the first of the gap, but follows
// another branch. The witness ignores that once its signers are retired, so it stops only this member.
// The caller holds the mutex.
func (c *chain) recordDivergence(block *ledger.Block) {
	tip, other := c.queue.tip, witness.NewCertifiedHeader(block)
	if block.Header.Height == tip.Height+1 && block.Header.PreviousHash != tip.Hash && other.Verify(tip.Configuration) == nil {
		c.divergentHeight.Store(block.Header.Height)
	}
}

// isDiverged reports whether the ledger copy ends before the block that recordDivergence has noted.
func (c *chain) isDiverged() bool { return c.divergentHeight.Load() == c.getGap().First }

// queueHeldBlocks moves the held blocks to the queue as far as it can take them. The caller holds the mutex.
func (c *chain) queueHeldBlocks() {
	for len(c.held) > 0 && c.held[0].tip.Height == c.queue.tip.Height+1 && !c.queue.isFull() {
		c.queueBlock(c.held[0])
		c.held = slices.Delete(c.held, 0, 1)
	}
	if c.getState().tip.Height > c.queue.tip.Height+longGapLength {
		c.held = slices.Delete(c.held, 0, max(0, len(c.held)-minHeldCount))
	}
	c.publishGap()
}

// checkAnnouncement takes the untrusted header of a new block. If the member is far behind
// it, the tip skips to it, unless that needs a change of configuration.
func (c *chain) checkAnnouncement(block *ledger.Summary) error {
	c.witness.CheckHeader(witness.CertifiedHeader{Header: block.Header, Certificate: block.Certificate})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, header := c.getState(), &block.Header
	if header.Height <= state.tip.Height+maxTipLag || header.ConfigurationHash != state.tip.Configuration.Hash() || header.HasChange() {
		return nil
	}
	tip, err := state.tip.SkipTo(&ledger.Checkpoint{Header: *header, Certificate: block.Certificate})
	if err != nil {
		return err
	}
	c.witness.Advance(tip, witness.CertifiedHeader{Header: *header, Certificate: block.Certificate})
	c.openGap(state.extend(tip, header))
	return nil
}

// addCheckpoint skips to an untrusted checkpoint if it is above the tip. It needs only the
// transitions above the tip.
func (c *chain) addCheckpoint(checkpoint *ledger.Checkpoint) error {
	c.witness.CheckHeader(witness.CertifiedHeader{Header: checkpoint.Header, Certificate: checkpoint.Certificate})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.getState()
	if checkpoint.Header.Height <= state.tip.Height {
		return nil
	}
	tip, err := state.tip.SkipTo(checkpoint)
	if err != nil {
		c.witness.RecordMismatch()
		c.mismatchedState.Store(state)
		// If the branches have different configurations, only a transition has one that this node knows.
		for _, block := range checkpoint.Transitions {
			if block != nil {
				c.witness.CheckHeader(witness.NewCertifiedHeader(block))
			}
		}
		return err
	}
	transitions := slices.Concat(c.transitions, slices.DeleteFunc(slices.Clone(checkpoint.Transitions), func(block *ledger.Block) bool {
		return block.Header.Height <= state.tip.Height
	}))
	next := state.extend(tip, &checkpoint.Header)
	next.identity = loadIdentity(state.identity.keys, c.genesis, transitions, tip.Configuration)
	if c.isAwaitingAdmission() {
		if next.identity.membership == mailbox.MembershipUnknown {
			return nil
		}
		if err := c.queueAdmission(transitions, next.identity.name); err != nil {
			return err
		}
	}
	c.transitions = transitions
	c.witness.SkipTo(tip, &ledger.Checkpoint{Transitions: transitions, Header: checkpoint.Header, Certificate: checkpoint.Certificate})
	c.openGap(next)
	return nil
}

// openGap publishes a state whose tip has skipped blocks. The held ones stay: a member that misses
// one content now and then would otherwise fetch all from the replicas, and never close its gap. The caller holds the mutex.
func (c *chain) openGap(next *chainState) {
	next.summaries = nil
	c.state.Store(next)
	c.publishGap()
	c.onChange()
}

// isAwaitingAdmission reports whether the ledger copy will start at a block that is not known yet.
func (c *chain) isAwaitingAdmission() bool {
	state := c.getState()
	return c.startsAtAdmission && state.tip.Height == 0 && state.identity.membership == mailbox.MembershipUnknown
}

// queueAdmission makes the empty store start after the block that admitted the named member.
// It does nothing for a member of the genesis. The caller holds the mutex.
func (c *chain) queueAdmission(transitions []*ledger.Block, name string) error {
	index := findAdmission(transitions, name)
	if index < 0 {
		return nil
	}
	start := &ledger.Checkpoint{Transitions: transitions[:index+1], Header: transitions[index].Header, Certificate: transitions[index].Certificate}
	tip, err := start.Verify(c.genesis)
	if err == nil {
		c.queueBlock(verifiedBlock{tip: tip, block: transitions[index], start: start})
	}
	return err
}

// findAdmission returns the index of the transition that admitted the named member, or -1.
func findAdmission(transitions []*ledger.Block, name string) int {
	return slices.IndexFunc(transitions, func(block *ledger.Block) bool {
		return slices.ContainsFunc(block.Change.Admit, func(m ledger.Member) bool { return m.Name == name })
	})
}
