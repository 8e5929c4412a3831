package member

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	// maxQueueSize bounds the bytes of the blocks that wait for the disk: ten minutes at
	// 40 entries a second. Later blocks are verified, dropped and fetched again.
	maxQueueSize = 32 << 20
	// blockOverhead and entryOverhead estimate the memory beyond the payloads.
	blockOverhead, entryOverhead = 2048, 128
)

// syncSemaphore bounds the concurrent ledger syncs of a process with many members. All
// of them sync a change at once, and each call occupies a thread (journal/member-disk.md).
var syncSemaphore = make(chan struct{}, 4)

// writeQueue holds the blocks above the store, in order. The chain's mutex guards it.
type writeQueue struct {
	blocks []verifiedBlock
	// size is the sum of the blocks' sizes. From maxSize on, the queue takes no block.
	size, maxSize int
	// tip is the position after the last block, or else that of the store.
	tip ledger.Tip
}

func (b *verifiedBlock) estimateSize() int {
	size := blockOverhead + len(b.frame)
	if b.block.Change != nil {
		size += entryOverhead * len(b.tip.Configuration.Members)
	}
	for _, entry := range b.block.Entries {
		size += entryOverhead + len(entry.Payload)
	}
	return size
}

// queueBlock reports whether the queue has taken next. The caller holds the mutex.
func (c *chain) queueBlock(next verifiedBlock) bool {
	defer c.updateRefetchHeight()
	defer sendSignal(c.storageWork)
	q := &c.queue
	if next.tip.Height != q.tip.Height+1 || q.size >= q.maxSize {
		return false
	}
	q.blocks, q.size, q.tip = append(q.blocks, next), q.size+next.estimateSize(), next.tip
	c.extendWriterState(next)
	if q.tip.Height == c.getState().blockHeight {
		for _, later := range c.incomplete {
			c.extendWriterState(later)
		}
	}
	return true
}

func (c *chain) updateRefetchHeight() {
	var height uint64
	if q := &c.queue; q.tip.Height < c.getState().blockHeight && q.size <= q.maxSize/2 {
		height = q.tip.Height + 1
	}
	c.refetchHeight.Store(height)
}

// advanceQueue removes the first block if the store has it, and returns the next one to store.
func (c *chain) advanceQueue() (next verifiedBlock, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := &c.queue
	if len(q.blocks) > 0 && q.blocks[0].tip.Height <= c.store.Tip().Height {
		q.size -= q.blocks[0].estimateSize()
		node.ReleaseBuffer(q.blocks[0].frame)
		q.blocks[0], q.blocks = verifiedBlock{}, q.blocks[1:]
		c.updateRefetchHeight()
	}
	if len(q.blocks) == 0 {
		return next, false
	}
	return q.blocks[0], true
}

// flush writes the queue to the store. Calls are sequential, and may be repeated after an error.
func (c *chain) flush() (firstErr error) {
	for next, isFound := c.advanceQueue(); isFound; next, isFound = c.advanceQueue() {
		err := c.store.AppendWithIDs(next.block, next.summary.EntryIDs, next.tip)
		// A failure in a derived file follows the write of the block.
		isStored := c.store.Tip().Height == next.tip.Height
		if isStored && next.block.Change != nil {
			// A member that loses this block cannot take part until it has caught up. If
			// that happens to half the members at once, the ledger pauses.
			err = errors.Join(err, c.syncStore())
		}
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("store block %d: %w", next.tip.Height, err)
		}
		if !isStored {
			break
		}
	}
	return firstErr
}

func (c *chain) syncStore() error {
	syncSemaphore <- struct{}{}
	defer func() { <-syncSemaphore }()
	return c.store.Sync()
}

// repairBlocks replaces the damaged blocks that the latest catch-up response holds.
func (c *chain) repairBlocks() error {
	response := c.repairResponse.Load()
	if response == nil {
		return nil
	}
	defer c.repairResponse.Store(nil)
	return response.ForEachBlock(c.repairer.RepairBlock)
}

// processLedger stores, repairs and scans blocks. It logs a failure, and the next call
// tries again: the outbox can fill the disk, so an exit would show its activity. The result
// omits the errors of repairs, which a replica's response can cause.
func (m *Member) processLedger() error {
	m.ledgerMutex.Lock()
	defer m.ledgerMutex.Unlock()
	flushErr, repairErr := m.chain.flush(), m.chain.repairBlocks()
	m.announceChange()
	diskErr := errors.Join(flushErr, m.scanBlocks())
	if err := errors.Join(diskErr, repairErr); err == nil {
		m.chain.storageErr.Store(nil)
	} else if m.chain.storageErr.Swap(new(err)) == nil {
		m.options.Logger.Error("an operation on the ledger copy failed; cover traffic continues", "error", err)
	}
	return diskErr
}

func (m *Member) scanBlocks() error {
	if !m.sender.isScanDue.Swap(false) {
		return nil
	}
	blockCount := uint64(scanBlockCount)
	if retained := m.options.RetainBlocks; retained > 0 {
		// A short ledger copy is pruned before a repair would be of use.
		blockCount = min(blockCount, 1+retained/scanRoundInterval)
	}
	_, err := m.chain.repairer.ScanBlocks(int(blockCount))
	return err
}
