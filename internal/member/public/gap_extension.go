package public

import (
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// extensionQueue passes to the store the earlier blocks that it lacks after its retention was raised.
type extensionQueue struct {
	chain *chain
	// firstHeight is where the ledger copy should start. The fetch goes on to lastHeight, the tip at
	// the node's start, because the outbox and the archives decide where the store begins.
	firstHeight, lastHeight uint64
	// Only ProcessLedger uses isOpen and extension, which is nil if no block is missing.
	isOpen    bool
	extension *store.Extension

	// mutex guards the fields below it, and is never held during I/O.
	mutex sync.Mutex
	// blocks take size bytes, and are followed by gap.
	blocks []verifiedBlock
	size   int
	gap    catchup.Gap
	// Fetched blocks from storedHeight on are discarded.
	storedHeight uint64
}

// newExtensionQueue derives the start of the ledger copy from the settings and the stored tip.
// checkpoint is Options.Checkpoint.
func newExtensionQueue(c *chain, checkpoint *ledger.Checkpoint) *extensionQueue {
	firstHeight := c.store.GetFirstRetainedHeight()
	if checkpoint != nil {
		firstHeight = max(firstHeight, checkpoint.Header.Height+1)
	}
	if index := findAdmission(c.transitions, c.getState().identity.name); index >= 0 && c.startsAtAdmission {
		firstHeight = max(firstHeight, c.transitions[index].Header.Height+1)
	}
	return &extensionQueue{chain: c, firstHeight: firstHeight, lastHeight: c.getStoreHeight(), gap: catchup.Gap{First: 1}}
}

func (q *extensionQueue) getGap() catchup.Gap {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	gap := q.gap
	gap.BytesPerSecond, gap.IsBlocked = slowFetchRate, q.size > maxQueueSize/2
	return gap
}

// keepBlock implements catchup.BackfillerOptions.Keep. The store checks the links.
func (q *extensionQueue) keepBlock(fetched catchup.VerifiedBlock) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	next := verifiedBlock{tip: fetched.Tip, block: fetched.Block}
	if next.tip.Height != q.gap.First || q.size >= maxQueueSize {
		return nil
	}
	q.gap.First++
	if next.tip.Height < q.storedHeight {
		q.blocks, q.size = append(q.blocks, next), q.size+next.estimateSize()
		q.chain.signalStorage()
	}
	return nil
}

// advanceQueue removes the blocks that the extension has, and returns the next one to store.
func (q *extensionQueue) advanceQueue() (next verifiedBlock, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	nextHeight := q.extension.GetNextHeight()
	q.gap.First, q.gap.Last = max(q.gap.First, nextHeight), q.lastHeight
	q.storedHeight = q.extension.GetEndHeight()
	if len(q.blocks) > 0 && q.blocks[0].tip.Height < nextHeight {
		q.size -= q.blocks[0].estimateSize()
		q.blocks = slices.Delete(q.blocks, 0, 1)
	}
	if len(q.blocks) == 0 {
		return next, false
	}
	return q.blocks[0], true
}

// flush stores the queued blocks, and commits the extension after the last. Calls are sequential,
// and may be repeated after an error.
func (q *extensionQueue) flush() (err error) {
	if !q.isOpen {
		q.extension, err = q.chain.store.OpenExtension(q.firstHeight)
		q.isOpen = err == nil
	}
	if q.extension == nil {
		return err
	}
	for next, isFound := q.advanceQueue(); isFound; next, isFound = q.advanceQueue() {
		if err := q.extension.Append(next.block, next.tip); err != nil {
			return fmt.Errorf("store block %d: %w", next.tip.Height, err)
		}
	}
	if !q.extension.IsComplete() {
		return nil
	}
	if err := q.extension.Commit(); err != nil {
		return fmt.Errorf("extend the ledger copy to height %d: %w", q.firstHeight, err)
	}
	q.extension = nil
	return nil
}
