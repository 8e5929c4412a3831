package replica

import (
	"errors"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// DuplicateWindow is the number of preceding blocks whose entry IDs a block may
// not repeat. It is part of the protocol: replicas must agree on it.
const DuplicateWindow = 256

// history is what the recent blocks contribute to the next one.
type history struct {
	schedule admission.Schedule
	// proposer is the original proposer of the latest block.
	proposer ledger.ServerID
	// headers and blockIDs, the entry IDs, are those of the last DuplicateWindow blocks, oldest first.
	headers  []ledger.Header
	blockIDs [][]ledger.Hash
	entryIDs map[ledger.Hash]struct{}
}

// CheckpointDepth is how far below the tip a replica with an empty disk starts. It covers DuplicateWindow.
const CheckpointDepth = DuplicateWindow + 64

// loadHistory reads the recent blocks. If some are damaged it returns their heights and no
// history. It also returns none until DuplicateWindow blocks have followed a checkpoint.
func loadHistory(storage *Storage) (h *history, damagedHeights []uint64, err error) {
	blocks, tip := storage.Blocks, storage.Blocks.Tip()
	// The next header must not depend on the height at which the process started.
	h = &history{schedule: admission.NewSchedule(storage.genesis.Configuration.Parameters), entryIDs: map[ledger.Hash]struct{}{}}
	for height := tip.Height - min(tip.Height, DuplicateWindow) + 1; height <= tip.Height; height++ {
		switch block, err := blocks.ReadBlock(height); {
		case errors.Is(err, store.ErrCorrupt):
			damagedHeights = append(damagedHeights, height)
		case errors.Is(err, store.ErrPruned):
			return nil, nil, nil
		case err != nil:
			return nil, nil, err
		default:
			h.addBlock(block)
		}
	}
	if damagedHeights != nil {
		return nil, damagedHeights, nil
	}
	return h, nil, nil
}

func (h *history) addBlock(block *ledger.Block) {
	h.schedule, h.proposer = h.schedule.Append(&block.Header), block.Header.Proposer
	if len(h.blockIDs) == DuplicateWindow {
		for _, id := range h.blockIDs[0] {
			delete(h.entryIDs, id)
		}
		h.headers, h.blockIDs = h.headers[1:], h.blockIDs[1:]
	}
	ids := block.Summarize().EntryIDs
	for _, id := range ids {
		h.entryIDs[id] = struct{}{}
	}
	h.headers, h.blockIDs = append(h.headers, block.Header), append(h.blockIDs, ids)
}
