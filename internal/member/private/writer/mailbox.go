package writer

import (
	"sync/atomic"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/ledger"
)

// Mailbox passes encrypted cells from one Writer to one send loop. The zero
// value is an empty mailbox.
type Mailbox struct {
	closedRound atomic.Uint64
	// closedConfiguration is the hash of the latest Take, which alone uses it.
	closedConfiguration ledger.Hash
	// Whoever removes an offer from this slot owns it, so a cell is either sent
	// or withdrawn, never both.
	slot atomic.Pointer[offer]
}

// offer is the list of cells for one round. Only takenCount changes after it
// is published.
type offer struct {
	round             uint64
	configurationHash ledger.Hash
	cells             []*dpf.Cell
	// takenCount is an upper bound of the number of cells sent: it starts at
	// len(cells) and Take lowers it. A stale value only delays a retry.
	takenCount atomic.Int32
}

var zeroCell dpf.Cell

// Take fills cells with the cells that are ready for exactly this round and
// configuration, and the remainder with zeros. It closes every round up to
// round: a later call for one of them yields zeros, unless the configuration has
// changed, which can renumber the rounds. Take is wait-free, does not allocate and
// copies len(cells) cells in every case. Calls must not overlap.
func (m *Mailbox) Take(round uint64, configurationHash ledger.Hash, cells []dpf.Cell) {
	var ready []*dpf.Cell
	if !m.isClosed(round) || configurationHash != m.closedConfiguration {
		m.closedConfiguration = configurationHash
		ready = m.removeOffer(round, configurationHash, len(cells))
		m.closedRound.Store(round)
	}
	for index := range cells {
		source := &zeroCell
		if index < len(ready) {
			source = ready[index]
		}
		cells[index] = *source
	}
}

// removeOffer empties the slot, unless its offer is for a later round, and
// returns at most maxCount cells that may be sent.
func (m *Mailbox) removeOffer(round uint64, configurationHash ledger.Hash, maxCount int) []*dpf.Cell {
	if current := m.slot.Load(); current != nil && current.round > round {
		return nil
	}
	removed := m.slot.Swap(nil)
	if removed == nil {
		return nil
	}
	count := 0
	if removed.round == round && removed.configurationHash == configurationHash {
		count = min(maxCount, len(removed.cells))
	}
	removed.takenCount.Store(int32(count))
	return removed.cells[:count]
}

func (m *Mailbox) isClosed(round uint64) bool {
	return round <= m.closedRound.Load()
}

// replaceOffer atomically replaces previous by next; either may be nil. It
// returns false, and publishes nothing, if Take has removed previous.
func (m *Mailbox) replaceOffer(previous, next *offer) bool {
	return m.slot.CompareAndSwap(previous, next)
}
