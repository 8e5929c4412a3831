package catchup

import (
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// maxDamagedCount is the number of known damaged blocks at which the scan pauses.
const maxDamagedCount = 1024

// Repairer finds damaged blocks in a store and replaces them with fetched ones.
// It is safe for concurrent use.
//
// On a member only the periodic scan reports damage. A repair that followed an
// API read would tell a replica which block the member looked at.
type Repairer struct {
	store *store.Store
	mutex sync.Mutex
	// damagedHeights is sorted.
	damagedHeights []uint64
}

// NewRepairer returns a repairer of blocks.
func NewRepairer(blocks *store.Store) *Repairer { return &Repairer{store: blocks} }

// ScanBlocks checks the next blockCount blocks of the store, and goes on while it
// finds damage. It returns the number of damaged blocks that await repair.
func (r *Repairer) ScanBlocks(blockCount int) (damagedCount int, err error) {
	for damagedCount = r.AddDamage(); damagedCount < maxDamagedCount; {
		heights, err := r.store.Scrub(blockCount)
		if err != nil {
			return damagedCount, fmt.Errorf("scan the ledger: %w", err)
		}
		previousCount := damagedCount
		if damagedCount = r.AddDamage(heights...); damagedCount <= previousCount {
			break
		}
	}
	return damagedCount, nil
}

// AddDamage schedules heights for repair and returns the number of scheduled blocks.
func (r *Repairer) AddDamage(heights ...uint64) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.damagedHeights = append(r.damagedHeights, heights...)
	slices.Sort(r.damagedHeights)
	r.damagedHeights = slices.Compact(r.damagedHeights)
	return len(r.damagedHeights)
}

// GetRequest returns the request for the lowest damaged block, or nil.
func (r *Repairer) GetRequest() *protocol.BlockRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.damagedHeights) == 0 {
		return nil
	}
	return &protocol.BlockRequest{FromHeight: r.damagedHeights[0]}
}

// RepairBlock verifies and stores block if its height is damaged.
func (r *Repairer) RepairBlock(block *ledger.Block) error {
	height := block.Header.Height
	r.mutex.Lock()
	_, isDamaged := slices.BinarySearch(r.damagedHeights, height)
	r.mutex.Unlock()
	if !isDamaged {
		return nil
	}
	if height >= r.store.FirstHeight() {
		if err := r.store.Repair(block); err != nil {
			return fmt.Errorf("repair block %d: %w", height, err)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.damagedHeights = slices.DeleteFunc(r.damagedHeights, func(h uint64) bool { return h == height })
	return nil
}
