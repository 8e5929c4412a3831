package writer

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// acceptanceTimeoutRounds is how long a failed attempt waits for the report that
// its share was accepted, which can arrive after the block's first summary.
const acceptanceTimeoutRounds = 16

// attempt is an entry that the send loop took for a round.
type attempt struct {
	entry
	round uint64
	// No block up to height holds the attempt.
	height uint64
}

// followChain scans the blocks above scannedHeight, and queues the new requests.
// Its work is proportional to the new blocks and requests.
func (w *Writer) followChain() error {
	w.takePendingRequests()
	w.skipPrunedBlocks()
	if err := w.queueRequests(); err != nil {
		return err
	}
	if err := w.scanBlocks(); err != nil {
		return err
	}
	if w.view.Membership == mailbox.MembershipRevoked && w.scannedHeight >= w.view.Tip.Height {
		w.endAttempts(func(*attempt) bool { return true })
	}
	w.countCollisions()
	return nil
}

func (w *Writer) takePendingRequests() {
	for _, pending := range w.outbox.TakePending() {
		w.unqueued = append(w.unqueued, w.queue.newRequest(pending))
	}
}

// queueRequests looks up the entries of the new requests in the store, and queues them in order.
func (w *Writer) queueRequests() error {
	if len(w.unqueued) == 0 {
		return nil
	}
	// The lookups cover the store, and the scan repeats the blocks above it.
	storeHeight := w.store.Tip().Height
	if len(w.queue.requests) == 0 {
		w.scannedHeight = storeHeight
	}
	w.scannedHeight, w.recentHeight = min(w.scannedHeight, storeHeight), min(w.recentHeight, storeHeight)
	for ; len(w.unqueued) > 0; w.unqueued = w.unqueued[1:] {
		r := w.unqueued[0]
		locations := make([]store.Location, len(r.entryIDs))
		for index, id := range r.entryIDs {
			location, isFound, err := w.findEntry(id)
			if err != nil {
				return err
			}
			if isFound {
				locations[index] = location
			}
		}
		w.queue.addRequest(r)
		if !w.isVerified(r) {
			w.unverified = append(w.unverified, r)
		}
		for index, location := range locations {
			if location.Height > 0 {
				w.markCertified(entry{r, index}, location)
			}
		}
	}
	w.unqueued = nil
	return nil
}

// scanBlocks reads the consecutive blocks above scannedHeight and then, if the view has a
// gap, the summaries beyond it.
func (w *Writer) scanBlocks() error {
	storeHeight := w.store.Tip().Height
	lastHeight := max(w.view.Tip.Height, storeHeight)
	if w.view.HasGap(max(storeHeight, w.scannedHeight)) {
		lastHeight = storeHeight
	}
	for w.scannedHeight < lastHeight && len(w.queue.requests) > 0 {
		w.skipPrunedBlocks()
		height := max(w.scannedHeight+1, min(w.store.FirstHeight(), w.coverage.ReleasedHeight+1))
		if height > lastHeight {
			break
		}
		summary, err := w.getSummary(height)
		if err != nil {
			return err
		}
		w.scannedHeight = height
		w.scanSummary(summary)
	}
	w.scannedHeight = max(w.scannedHeight, lastHeight)
	for _, summary := range w.view.Summaries {
		if summary.Header.Height > max(w.scannedHeight, w.recentHeight) && len(w.queue.requests) > 0 {
			w.scanSummary(summary)
		}
	}
	w.recentHeight = max(w.scannedHeight, w.view.Tip.Height)
	return nil
}

func (w *Writer) getSummary(height uint64) (*ledger.Summary, error) {
	if summary := w.view.FindSummary(height); summary != nil {
		return summary, nil
	}
	block, err := w.store.ReadBlock(height)
	if err != nil {
		return nil, fmt.Errorf("scan block %d for pending entries: %w", height, err)
	}
	return block.Summarize(), nil
}

// scanSummary marks the block's entries, and ends the attempts up to its round if no block
// in between is unscanned. Block rounds increase, so no later block can contain them.
func (w *Writer) scanSummary(summary *ledger.Summary) {
	header := &summary.Header
	for index, id := range summary.EntryIDs {
		if r := w.queue.entries[shortID(id[:])]; r != nil {
			w.markCertified(entry{r, slices.Index(r.entryIDs, id)}, store.Location{Height: header.Height, Round: header.Round, Index: index})
		}
	}
	w.endAttempts(func(sent *attempt) bool {
		if sent.height+1 == header.Height || w.scannedHeight == header.Height {
			sent.height = max(sent.height, header.Height)
		}
		isEnded := sent.height >= header.Height && sent.round <= header.Round
		if isEnded && sent.round == header.Round && sent.request.states[sent.index] != entryCertified {
			w.failed = append(w.failed, *sent)
		}
		return isEnded
	})
}

// endAttempts makes the uncertified entries of the ended attempts eligible for a retry.
func (w *Writer) endAttempts(isEnded func(*attempt) bool) {
	remaining := w.inFlight[:0]
	for _, sent := range w.inFlight {
		if isEnded(&sent) {
			w.queue.setState(sent.entry, entryUnsent)
		} else {
			remaining = append(remaining, sent)
		}
	}
	w.inFlight = remaining
}

func (w *Writer) markCertified(certified entry, location store.Location) {
	blockTime := w.view.Tip.GetTime()
	if configuration := w.view.Tip.Configuration; location.Height < w.view.Tip.Height && location.Round >= configuration.StartRound {
		blockTime = configuration.RoundStart(location.Round)
	} else if location.Height != w.view.Tip.Height {
		blockTime = w.getTimeline().GetTime(location.Round)
	}
	w.outbox.UpdateProgress(certified.request.number, func(p *outbox.Progress) {
		p.Locations[certified.index], p.Time = toStoredLocation(location), max(p.Time, blockTime.UnixMilli())
	})
	w.queue.setState(certified, entryCertified)
	if certified.request.kind != outbox.KindTombstone {
		w.unstoredHeights = append(w.unstoredHeights, location.Height)
		w.counters.countSavedEntry(location.Round)
	}
}

func toStoredLocation(location store.Location) outbox.Location {
	return outbox.Location{Height: location.Height, Round: location.Round, Index: location.Index}
}

// countCollisions counts the attempts whose share was accepted and whose block
// lacks the entry. A void round or a rejected share is not a collision.
func (w *Writer) countCollisions() {
	w.failed = slices.DeleteFunc(w.failed, func(failed attempt) bool {
		if slices.Contains(w.view.AcceptedRounds, failed.round) {
			w.outbox.UpdateProgress(failed.request.number, func(p *outbox.Progress) { p.Collisions++ })
			return true
		}
		return failed.round+acceptanceTimeoutRounds < w.view.Tip.Round
	})
}
