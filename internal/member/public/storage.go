package public

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	// maxQueueSize bounds the bytes of the blocks that wait for the disk: ten minutes of padded
	// blocks, or two seconds of a gap. Later blocks are verified, dropped and fetched again.
	maxQueueSize = 108 << 20
	// blockOverhead and entryOverhead estimate the memory beyond the payloads.
	blockOverhead, entryOverhead = 2048, 128
	// scanRoundInterval and scanBlockCount are the rate of the scan for damaged blocks.
	// The scan completes a cycle only if it is faster than the chain, one block a round.
	scanRoundInterval = 16
	scanBlockCount    = 4 * scanRoundInterval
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
	size := blockOverhead
	if b.block.Change != nil {
		size += entryOverhead * len(b.tip.Configuration.Members)
	}
	for _, entry := range b.block.Entries {
		size += entryOverhead + len(entry.Payload)
	}
	return size
}

func (q *writeQueue) isFull() bool { return q.size >= q.maxSize }

// queueBlock appends next, which follows the queue's tip. The caller holds the mutex.
func (c *chain) queueBlock(next verifiedBlock) {
	q := &c.queue
	q.blocks, q.size, q.tip = append(q.blocks, next), q.size+next.estimateSize(), next.tip
	sendSignal(c.storageWork)
}

// advanceQueue removes the first block if the store has it, and returns the next one to store.
func (c *chain) advanceQueue() (next verifiedBlock, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := &c.queue
	if len(q.blocks) > 0 && q.blocks[0].tip.Height <= c.getStoreHeight() {
		q.size -= q.blocks[0].estimateSize()
		node.ReleaseBuffer(q.blocks[0].buffer)
		q.blocks[0], q.blocks = verifiedBlock{}, q.blocks[1:]
		c.queueHeldBlocks()
	}
	if len(q.blocks) == 0 {
		return next, false
	}
	return q.blocks[0], true
}

// flush writes the queue to the store. Calls are sequential, and may be repeated after an error.
func (c *chain) flush() (firstErr error) {
	for next, isFound := c.advanceQueue(); isFound; next, isFound = c.advanceQueue() {
		err := c.storeBlock(next)
		// A failure in a derived file follows the write of the block.
		isStored := c.getStoreHeight() == next.tip.Height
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

func (c *chain) storeBlock(next verifiedBlock) error {
	defer c.copyStoreState()
	if next.start != nil {
		return c.store.SkipTo(next.start)
	}
	return c.store.Append(next.block, next.tip)
}

func (c *chain) copyStoreState() {
	c.storeTip.Store(new(c.store.Tip()))
	c.retainedCount.Store(c.store.GetRetainBlocks())
	sendSignal(c.stateChanged)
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

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// scheduleStorageWork runs once per round, and hands the periodic disk work to ProcessLedger.
func (c *chain) scheduleStorageWork(roundCounter uint64) {
	if roundCounter%scanRoundInterval == 0 {
		c.isScanDue.Store(true)
	}
	hasUpload := c.uploader.AdvanceRound(c.getState().tip.Height, c.retainedCount.Load())
	if hasUpload || c.witness.GetFork() != nil || c.isScanDue.Load() || c.storageErr.Load() != nil {
		c.signalStorage()
	}
}

// LedgerWork returns a channel that receives a value when ProcessLedger has work.
func (n *Node) LedgerWork() <-chan struct{} { return n.chain.storageWork }

// ProcessLedger stores, repairs and scans blocks. It logs a failure, and the next call
// tries again: the outbox can fill the disk, so an exit would show its activity. The result
// omits the errors of repairs, which a replica's response can cause.
func (n *Node) ProcessLedger() error {
	n.ledgerMutex.Lock()
	defer n.ledgerMutex.Unlock()
	flushErr, repairErr := n.chain.flush(), n.chain.repairBlocks()
	n.chain.uploader.ReadBlocks(n.chain.store.ReadEncoded)
	diskErr := errors.Join(flushErr, n.backfiller.extension.flush(), n.chain.witness.SaveFork(n.options.ForkDirectory), n.chain.scanBlocks())
	if err := errors.Join(diskErr, repairErr); err == nil {
		n.chain.storageErr.Store(nil)
	} else if n.chain.storageErr.Swap(new(err)) == nil {
		n.options.Logger.Error("an operation on the ledger copy failed; cover traffic continues", "error", err)
	}
	return diskErr
}

func (c *chain) scanBlocks() error {
	if !c.isScanDue.Swap(false) {
		return nil
	}
	blockCount := uint64(scanBlockCount)
	// A short ledger copy is pruned before a repair would be of use, unless the damaged block is still unread.
	// The copy then grows. That mostly follows a power loss, so the first cycle has the full rate.
	if retainedCount := c.retainedCount.Load(); retainedCount > 0 && c.store.HasScrubbedInitialBlocks() {
		storedCount := c.getStoreHeight() + 1 - c.store.FirstHeight()
		blockCount = min(blockCount, 1+max(retainedCount, storedCount)/scanRoundInterval)
	}
	_, err := c.repairer.ScanBlocks(int(blockCount))
	return err
}
