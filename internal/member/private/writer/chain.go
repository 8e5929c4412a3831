package writer

import (
	"cmp"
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

// followChain queues the new requests, and scans the new blocks. Its work is proportional to both.
func (s *sender) followChain() error {
	s.takePendingRequests()
	s.skipPrunedBlocks()
	if err := s.locateRequests(); err != nil {
		return err
	}
	if err := s.scanBlocks(); err != nil {
		return err
	}
	if s.view.Membership == mailbox.MembershipRevoked && s.scannedHeight >= s.view.Tip.Height {
		s.endAttempts(func(*attempt) bool { return true })
	}
	s.countCollisions()
	return s.recoverBlocks()
}

// takePendingRequests gives each new request its first stage.
func (s *sender) takePendingRequests() {
	pending := s.outbox.TakePending()
	if len(pending) == 0 {
		return
	}
	q, secretID := s.queue, s.keys.getSecretID()
	for index, r := range q.addRequests(pending) {
		isChecked, term := pending[index].Progress.CheckedSecretID == secretID && !pending[index].Progress.MayBeSaved, pending[index].Term
		if r.entryID != (ledger.Hash{}) {
			s.unlocated = append(s.unlocated, r)
		}
		if !r.kind.IsSubmission() {
			s.tombstoneIDs[shortID(r.entryID[:])] = true
		}
		switch {
		case !r.kind.IsSubmission() && s.recovery.isDone, isChecked && term == toPendingTerm(s.term) && !s.isInterrupted():
			q.resumeRequest(r)
		case isChecked && term == 0 && s.selectRecoveryStage(r) == stageRecovering:
			q.setStage(r, stageRecovering)
		default:
			s.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.CheckedSecretID = 0 })
		}
		if r.kind == outbox.KindSealed && r.priority == prioritySingle {
			s.plan.newestRecord = r
		}
	}
}

// skipPrunedBlocks marks the requests that may be in blocks which were pruned before their scan.
func (s *sender) skipPrunedBlocks() {
	if s.coverage.skipPrunedBlocks() <= s.outbox.GetCursor().Height {
		return
	}
	for _, r := range s.queue.listRequests(stageRecovering, stageUnchecked, stageMissingKey) {
		s.queue.setStage(r, stageUnchecked)
		s.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.MayBeSaved, p.MustNotBeSent = true, true })
	}
}

// locateRequests looks up the entries of the new requests that are no records. The lookups cover the
// store, and the scan repeats the blocks above it.
func (s *sender) locateRequests() error {
	if len(s.unlocated) == 0 {
		return nil
	}
	storeHeight := s.store.Tip().Height
	if len(s.queue.packEntries) == 0 && len(s.queue.fixedEntries) == len(s.unlocated) {
		s.scannedHeight = storeHeight
	}
	s.scannedHeight, s.recentHeight = min(s.scannedHeight, storeHeight), min(s.recentHeight, storeHeight)
	for ; len(s.unlocated) > 0; s.unlocated = s.unlocated[1:] {
		r := s.unlocated[0]
		location, isFound, err := s.coverage.findEntry(r.entryID)
		if err != nil {
			return err
		} else if isFound {
			s.finishRequest(r, r.entryID, toStoredLocation(location))
		}
	}
	s.unlocated = nil
	return nil
}

// hasSoughtEntries reports whether a block can hold an entry that the sender knows.
func (s *sender) hasSoughtEntries() bool {
	return len(s.queue.packEntries)+len(s.queue.fixedEntries) > 0
}

// scanBlocks reads the consecutive blocks above scannedHeight and then, if the view has a
// gap, the summaries beyond it.
func (s *sender) scanBlocks() error {
	storeHeight := s.store.Tip().Height
	lastHeight := max(s.view.Tip.Height, storeHeight)
	if s.view.HasGap(max(storeHeight, s.scannedHeight)) {
		lastHeight = storeHeight
	}
	for s.scannedHeight < lastHeight && s.hasSoughtEntries() {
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
		if summary.Header.Height > max(s.scannedHeight, s.recentHeight) && s.hasSoughtEntries() {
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
		location := outbox.Location{Height: header.Height, Round: header.Round, Index: index}
		if e, isPacked := s.queue.packEntries[shortID(id[:])]; isPacked {
			s.markCertified(e, location)
		} else if r := s.queue.fixedEntries[shortID(id[:])]; r != nil {
			s.finishRequest(r, id, location)
		}
	}
	s.endAttempts(func(sent *attempt) bool {
		if sent.height+1 == header.Height || s.scannedHeight == header.Height {
			sent.height = max(sent.height, header.Height)
		}
		isEnded := sent.height >= header.Height && sent.round <= header.Round
		if isEnded && sent.round == header.Round && sent.pack.states[sent.index] != entryCertified {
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
			s.queue.setEntryState(sent.entry, entryUnsent)
		} else {
			remaining = append(remaining, sent)
		}
	}
	s.inFlight = remaining
}

// markCertified records an entry of a pack. Summaries beyond a gap of the view can precede earlier blocks.
func (s *sender) markCertified(certified entry, location outbox.Location) {
	p := certified.pack
	s.queue.setEntryState(certified, entryCertified)
	if p.firstHeight = min(cmp.Or(p.firstHeight, location.Height), location.Height); location.Compare(p.lastLocation) > 0 {
		p.lastEntryID, p.lastLocation = p.entries[certified.index].ID, location
	}
	if len(p.requests) == 0 || p.requests[0].kind.IsSubmission() {
		s.counters.countSavedEntry(location.Round)
	}
	for index, r := range p.requests {
		if p.remainingCount == 0 && p.isLastCopy[index] {
			s.finishRequest(r, p.lastEntryID, p.lastLocation)
		} else {
			s.queue.markPartlySaved(r)
		}
	}
	if p.remainingCount == 0 {
		s.recentPacks.addPack(p.lastEntryID, len(p.entries), func(index int) ledger.Hash { return p.entries[index].ID })
		s.queue.removePack(p)
	}
}

// finishRequest records the entry that has completed r.
func (s *sender) finishRequest(r *request, entryID ledger.Hash, location outbox.Location) {
	if r.stage == stageFinished {
		return
	}
	blockTime := s.view.Tip.GetTime()
	if configuration := s.view.Tip.Configuration; location.Height < s.view.Tip.Height && location.Round >= configuration.StartRound {
		blockTime = configuration.RoundStart(location.Round)
	} else if location.Height != s.view.Tip.Height {
		blockTime = s.roster.getTimeline().GetTime(location.Round)
	}
	s.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.MarkCertified(entryID, location, blockTime.UnixMilli()) })
	s.queue.setStage(r, stageFinished)
	s.unstoredHeights = append(s.unstoredHeights, location.Height)
}

func toStoredLocation(location store.Location) outbox.Location {
	return outbox.Location{Height: location.Height, Round: location.Round, Index: location.Index}
}

// countCollisions counts the attempts whose share was accepted and whose block
// lacks the entry. A void round or a rejected share is not a collision.
func (s *sender) countCollisions() {
	s.failed = slices.DeleteFunc(s.failed, func(failed attempt) bool {
		if slices.Contains(s.view.AcceptedRounds, failed.round) {
			s.queue.updateProgress(failed.pack, func(p *outbox.Progress) { p.Collisions++ })
			return true
		}
		return failed.round+acceptanceTimeoutRounds < s.view.Tip.Round
	})
}
