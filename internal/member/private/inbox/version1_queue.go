package inbox

// A record that the first release has queued keeps its entries, which have no key for their author.
// A member can upgrade late, so any later block can hold them.

import (
	"slices"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// mayLackVersion1Queue reports whether the first release can have accepted one of the submissions
// that an outbox lacks from lossHeight on. It is false if the block that shows this is unreadable.
func (s *Scanner) mayLackVersion1Queue(lossHeight uint64) bool {
	height := s.getHeightBeforeLoss(lossHeight)
	if height > s.options.Ledger.Tip().Height {
		return false
	}
	block, err := s.options.Ledger.ReadBlock(height)
	return err == nil && block.Header.IsVersion1
}

// isReleaseUnknown reports whether the block that decides mayLackVersion1Queue is pruned, and no
// change up to its height shows a later release.
func (s *Scanner) isReleaseUnknown(lossHeight uint64) bool {
	height := s.getHeightBeforeLoss(lossHeight)
	return height < s.options.Ledger.FirstHeight() &&
		!slices.ContainsFunc(s.options.Ledger.GetTransitions(height), func(block *ledger.Block) bool { return !block.Header.IsVersion1 })
}

func (s *Scanner) getHeightBeforeLoss(lossHeight uint64) uint64 {
	return max(lossHeight-1, s.membership.admissionHeight, 1)
}

// isVersion1GapUnfinished reports whether an earlier process stopped before header in a GapOutboxVersion1.
func isVersion1GapUnfinished(gaps *archive.Gaps, header *ledger.Header) bool {
	lost := gaps[archive.GapOutbox]
	return header.Round <= lost.LastRound && gaps[archive.GapOutboxVersion1].LastHeight == lost.LastHeight
}
