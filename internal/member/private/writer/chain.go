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
func (s *sender) followChain() error {
	s.takePendingRequests()
	s.skipPrunedBlocks()
	if err := s.queueRequests(); err != nil {
		return err
	}
	if err := s.scanBlocks(); err != nil {
		return err
	}
	if s.view.Membership == mailbox.MembershipRevoked && s.scannedHeight >= s.view.Tip.Height {
		s.endAttempts(func(*attempt) bool { return true })
	}
	s.countCollisions()
	return nil
}

func (s *sender) takePendingRequests() {
	for _, pending := range s.outbox.TakePending() {
		r := s.queue.newRequest(pending)
		r.checks.NeedsGaps = slices.ContainsFunc(s.coverage.getStored().Gaps, func(gap outbox.Gap) bool { return pending.UncheckedTime <= getLastTime(gap) })
		s.unqueued = append(s.unqueued, r)
		if pending.Kind == outbox.KindTombstone {
			s.tombstoneIDs[shortID(pending.EntryIDs[0][:])] = true
		} else if pending.Checks.Term != s.term || s.isInterrupted() {
			r.clearChecks()
		}
	}
}

// skipPrunedBlocks marks the requests that may be in blocks which were pruned before their scan.
func (s *sender) skipPrunedBlocks() {
	if s.coverage.skipPrunedBlocks() <= s.outbox.GetCursor().Height {
		return
	}
	s.unverified = s.queue.listRequests()
	for _, r := range slices.Concat(s.unverified, s.unqueued) {
		if !r.checks.IsNew {
			r.checks.IsUnique = false
			s.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.MayBeSaved, p.NeedsNewEntries = true, true })
		}
	}
}

// queueRequests looks up the entries of the new requests in the store, and queues them in order.
func (s *sender) queueRequests() error {
	if len(s.unqueued) == 0 {
		return nil
	}
	// The lookups cover the store, and the scan repeats the blocks above it.
	storeHeight := s.store.Tip().Height
	if len(s.queue.requests) == 0 {
		s.scannedHeight = storeHeight
	}
	s.scannedHeight, s.recentHeight = min(s.scannedHeight, storeHeight), min(s.recentHeight, storeHeight)
	for ; len(s.unqueued) > 0; s.unqueued = s.unqueued[1:] {
		r := s.unqueued[0]
		locations := make([]store.Location, len(r.entryIDs))
		for index, id := range r.entryIDs {
			location, isFound, err := s.coverage.findEntry(id)
			if err != nil {
				return err
			}
			if isFound {
				locations[index] = location
			}
		}
		s.queue.addRequest(r)
		if !s.isVerified(r) {
			s.unverified = append(s.unverified, r)
		}
		for index, location := range locations {
			if location.Height > 0 {
				s.markCertified(entry{r, index}, location)
			}
		}
	}
	s.unqueued = nil
	return nil
}

// scanBlocks reads the consecutive blocks above scannedHeight and then, if the view has a
// gap, the summaries beyond it.
func (s *sender) scanBlocks() error {
	storeHeight := s.store.Tip().Height
	lastHeight := max(s.view.Tip.Height, storeHeight)
	if s.view.HasGap(max(storeHeight, s.scannedHeight)) {
		lastHeight = storeHeight
	}
	for s.scannedHeight < lastHeight && len(s.queue.requests) > 0 {
		s.skipPrunedBlocks()
		height := max(s.scannedHeight+1, min(s.store.FirstHeight(), s.coverage.getStored().ReleasedHeight+1))
		if height > lastHeight {
			break
		}
		summary, err := s.getSummary(height)
		if err != nil {
			return err
		}
		s.scannedHeight = height
		s.scanSummary(summary)
	}
	s.scannedHeight = max(s.scannedHeight, lastHeight)
	for _, summary := range s.view.Summaries {
		if summary.Header.Height > max(s.scannedHeight, s.recentHeight) && len(s.queue.requests) > 0 {
			s.scanSummary(summary)
		}
	}
	s.recentHeight = max(s.scannedHeight, s.view.Tip.Height)
	return nil
}

func (s *sender) getSummary(height uint64) (*ledger.Summary, error) {
	if summary := s.view.FindSummary(height); summary != nil {
		return summary, nil
	}
	summary, err := s.store.ReadSummary(height)
	if err != nil {
		return nil, fmt.Errorf("scan block %d for pending entries: %w", height, err)
	}
	return summary, nil
}

// scanSummary marks the block's entries, and ends the attempts up to its round if no block
// in between is unscanned. Block rounds increase, so no later block can contain them.
func (s *sender) scanSummary(summary *ledger.Summary) {
	header := &summary.Header
	for index, id := range summary.EntryIDs {
		if r := s.queue.entries[shortID(id[:])]; r != nil {
			s.markCertified(entry{r, slices.Index(r.entryIDs, id)}, store.Location{Height: header.Height, Round: header.Round, Index: index})
		}
	}
	s.endAttempts(func(sent *attempt) bool {
		if sent.height+1 == header.Height || s.scannedHeight == header.Height {
			sent.height = max(sent.height, header.Height)
		}
		isEnded := sent.height >= header.Height && sent.round <= header.Round
		if isEnded && sent.round == header.Round && sent.request.states[sent.index] != entryCertified {
			s.failed = append(s.failed, *sent)
		}
		return isEnded
	})
}

// endAttempts makes the uncertified entries of the ended attempts eligible for a retry.
func (s *sender) endAttempts(isEnded func(*attempt) bool) {
	remaining := s.inFlight[:0]
	for _, sent := range s.inFlight {
		if isEnded(&sent) {
			s.queue.setState(sent.entry, entryUnsent)
		} else {
			remaining = append(remaining, sent)
		}
	}
	s.inFlight = remaining
}

func (s *sender) markCertified(certified entry, location store.Location) {
	blockTime := s.view.Tip.GetTime()
	if configuration := s.view.Tip.Configuration; location.Height < s.view.Tip.Height && location.Round >= configuration.StartRound {
		blockTime = configuration.RoundStart(location.Round)
	} else if location.Height != s.view.Tip.Height {
		blockTime = s.roster.getTimeline().GetTime(location.Round)
	}
	s.outbox.UpdateProgress(certified.request.number, func(p *outbox.Progress) {
		p.Locations[certified.index], p.Time = toStoredLocation(location), max(p.Time, blockTime.UnixMilli())
	})
	s.queue.setState(certified, entryCertified)
	if certified.request.kind != outbox.KindTombstone {
		s.unstoredHeights = append(s.unstoredHeights, location.Height)
		s.counters.countSavedEntry(location.Round)
	}
}

func toStoredLocation(location store.Location) outbox.Location {
	return outbox.Location{Height: location.Height, Round: location.Round, Index: location.Index}
}

// countCollisions counts the attempts whose share was accepted and whose block
// lacks the entry. A void round or a rejected share is not a collision.
func (s *sender) countCollisions() {
	s.failed = slices.DeleteFunc(s.failed, func(failed attempt) bool {
		if slices.Contains(s.view.AcceptedRounds, failed.round) {
			s.outbox.UpdateProgress(failed.request.number, func(p *outbox.Progress) { p.Collisions++ })
			return true
		}
		return failed.round+acceptanceTimeoutRounds < s.view.Tip.Round
	})
}
