package writer

import (
	"slices"
	"sync/atomic"
)

const (
	// countedRoundCount is the number of recent rounds that GetSavedEntryCount knows.
	countedRoundCount = 256
	entryCountBits    = 16
)

// counters holds the numbers for health and metrics, which must not wait for a disk.
type counters struct {
	queued atomic.Pointer[queuedEntries]
	failed atomic.Int64
	// saved[round%countedRoundCount] is round<<entryCountBits plus the round's count.
	saved [countedRoundCount]atomic.Uint64
}

type queuedEntries struct {
	pendingCount    int
	unstoredHeights []uint64
}

func (s *sender) publishQueuedCount() {
	storeHeight := s.store.Tip().Height
	s.unstoredHeights = slices.DeleteFunc(s.unstoredHeights, func(height uint64) bool { return height <= storeHeight })
	s.counters.queued.Store(&queuedEntries{s.outbox.GetPendingCount(), slices.Clone(s.unstoredHeights)})
}

// countSavedEntry has one caller at a time.
func (c *counters) countSavedEntry(round uint64) {
	slot := &c.saved[round%countedRoundCount]
	if value := max(slot.Load(), round<<entryCountBits); value>>entryCountBits == round {
		slot.Store(value + 1)
	}
}

// GetQueuedCount returns the number of submissions, tombstones and marker entries that have not reached the store.
func (s *sender) GetQueuedCount() int {
	queued, storeHeight := s.counters.queued.Load(), s.store.Tip().Height
	count := queued.pendingCount
	for _, height := range queued.unstoredHeights {
		if height > storeHeight {
			count++
		}
	}
	return count
}

// GetFailedCount returns the number of submissions that have become failed or unverifiable since Open.
func (s *sender) GetFailedCount() int { return int(s.counters.failed.Load()) }

// GetSavedEntryCount returns the number of entries of submissions that this process has
// seen certified in a recent round.
func (s *sender) GetSavedEntryCount(round uint64) int {
	if value := s.counters.saved[round%countedRoundCount].Load(); value>>entryCountBits == round {
		return int(value % (1 << entryCountBits))
	}
	return 0
}
