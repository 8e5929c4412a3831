package writer

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// ErrLedgerPruned means that the store lacks blocks that may contain pending
// entries. Sending them could duplicate them, so the operator must act.
var ErrLedgerPruned = errors.New("the ledger copy does not reach back to the outbox's scan cursor")

// acceptanceTimeoutRounds is how long a failed attempt waits for the report that
// its share was accepted, which can arrive after the block's first summary.
const acceptanceTimeoutRounds = 16

// attempt is an entry that the send loop took for a round.
type attempt struct {
	entry *entry
	round uint64
}

// followChain scans the blocks above scannedHeight, and queues the new requests.
// Its work is proportional to the new blocks and requests.
func (w *Writer) followChain() error {
	if err := w.scanBlocks(); err != nil {
		return err
	}
	if len(w.unchecked) > 0 {
		if err := w.checkRetention(w.outbox.GetCursor().Height); err != nil {
			return err
		}
	}
	w.unchecked = append(w.unchecked, w.outbox.TakePending()...)
	if len(w.unchecked) > 0 {
		err := w.queueUncheckedRequests()
		for _, summary := range w.view.Summaries {
			w.markCertifiedEntries(summary)
		}
		if err != nil {
			return err
		}
	}
	w.countCollisions()
	w.removeStoredHeights()
	return nil
}

func (w *Writer) setCursor(height uint64) {
	w.outbox.SetCursor(outbox.Cursor{Height: height, Pacing: w.pacer.GetState(), Drain: w.drain, Backlog: w.backlog})
}

// SyncCursor makes the scan cursor durable and returns its height. The outbox never
// needs a block up to that height again.
func (w *Writer) SyncCursor() (uint64, error) {
	height := w.outbox.GetCursor().Height
	return height, w.outbox.Sync()
}

// checkRetention fails unless the store holds every block above cursorHeight.
func (w *Writer) checkRetention(cursorHeight uint64) error {
	if first := w.store.FirstHeight(); first > cursorHeight+1 {
		return fmt.Errorf("%w: it starts at height %d, but %d pending entries may be saved from height %d on; "+
			"refetch the ledger: stop the member, delete its ledger directory (keep the outbox directory), "+
			"set retain_blocks = 0, remove any checkpoint above height %d, and start the member again",
			ErrLedgerPruned, first, w.outbox.GetPendingCount(), cursorHeight+1, cursorHeight)
	}
	return nil
}

func (w *Writer) scanBlocks() error {
	lastHeight := max(w.view.Tip.Height, w.store.Tip().Height)
	for w.scannedHeight < lastHeight && len(w.queue.entries) > 0 {
		// A store that is being refetched may prune blocks below the cursor.
		height := max(w.scannedHeight+1, w.store.FirstHeight())
		if err := w.checkRetention(max(w.scannedHeight, w.outbox.GetCursor().Height)); err != nil {
			return err
		}
		summary, err := w.getSummary(height)
		if err != nil {
			return err
		}
		w.markCertifiedEntries(summary)
		w.resolveAttempts(summary.Header.Round)
		w.scannedHeight = height
	}
	w.scannedHeight = max(w.scannedHeight, lastHeight)
	return nil
}

// findViewSummary returns nil if the view has no summary of height.
func (w *Writer) findViewSummary(height uint64) *ledger.Summary {
	if summaries := w.view.Summaries; len(summaries) > 0 {
		if first := summaries[0].Header.Height; height >= first && height-first < uint64(len(summaries)) {
			return summaries[height-first]
		}
	}
	return nil
}

func (w *Writer) getSummary(height uint64) (*ledger.Summary, error) {
	if summary := w.findViewSummary(height); summary != nil {
		return summary, nil
	}
	block, err := w.store.ReadBlock(height)
	if err != nil {
		return nil, fmt.Errorf("scan block %d for pending entries: %w", height, err)
	}
	return block.Summarize(), nil
}

// queueUncheckedRequests queues, in order, the entries that the store lacks.
func (w *Writer) queueUncheckedRequests() error {
	for ; len(w.unchecked) > 0; w.unchecked = w.unchecked[1:] {
		absent := outbox.Pending{OrderingKey: w.unchecked[0].OrderingKey}
		for _, id := range w.unchecked[0].EntryIDs {
			location, isFound, err := w.store.FindEntry(id)
			if err != nil {
				return fmt.Errorf("look up a pending entry in the ledger: %w", err)
			}
			if isFound {
				w.outbox.SetLocation(id, location)
				w.addRelease(release{round: location.Round})
			} else {
				absent.EntryIDs = append(absent.EntryIDs, id)
			}
		}
		if len(absent.EntryIDs) > 0 {
			w.queue.addRequest(absent)
		}
	}
	w.unchecked = nil
	return nil
}

func (w *Writer) markCertifiedEntries(summary *ledger.Summary) {
	header := &summary.Header
	for index, id := range summary.EntryIDs {
		if certified := w.queue.entries[id]; certified != nil {
			w.queue.removeEntry(certified)
			w.outbox.SetLocation(id, store.Location{Height: header.Height, Round: header.Round, Index: index})
			w.unstoredHeights = append(w.unstoredHeights, header.Height)
			w.addRelease(release{round: header.Round, isAttempted: certified.isAttempted})
		}
	}
}

// resolveAttempts ends the attempts up to blockRound, the round of the block
// just scanned. Block rounds increase, so no later block can contain them.
func (w *Writer) resolveAttempts(blockRound uint64) {
	for ; len(w.inFlight) > 0 && w.inFlight[0].round <= blockRound; w.inFlight = w.inFlight[1:] {
		ended := w.inFlight[0]
		w.queue.pushReady(ended.entry)
		if !ended.entry.isCertified && ended.round == blockRound {
			w.failed = append(w.failed, ended)
		}
	}
}

// countCollisions counts the attempts whose share was accepted and whose block
// lacks the entry. A void round or a rejected share is not a collision.
func (w *Writer) countCollisions() {
	w.failed = slices.DeleteFunc(w.failed, func(failed attempt) bool {
		if slices.Contains(w.view.AcceptedRounds, failed.round) {
			w.outbox.CountCollision(failed.entry.id)
			return true
		}
		return failed.round+acceptanceTimeoutRounds < w.view.Tip.Round
	})
}

func (w *Writer) removeStoredHeights() {
	storeHeight := w.store.Tip().Height
	w.unstoredHeights = slices.DeleteFunc(w.unstoredHeights, func(height uint64) bool { return height <= storeHeight })
}
