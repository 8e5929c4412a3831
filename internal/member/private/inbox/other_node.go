package inbox

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// coverAbsence is coverDowntime for the later blocks, in which another node with the member's key
// may have saved submissions that this outbox lacks.
func (s *Scanner) coverAbsence(gaps *archive.Gaps, block *ledger.Block, lastRecordID ledger.Hash) error {
	box, header := s.options.Outbox, &block.Header
	if box.FindAbsence == nil || !s.roster.GetConfiguration().RoundStart(header.Round).After(box.GetStartTime()) || header.Height <= s.dismissedHeight.Load() {
		return nil
	}
	firstHeight, _ := box.FindAbsence(header.Height)
	isGap := firstHeight > 0 && firstHeight <= s.foreignAbsenceHeight && hasPublicEntry(block)
	firstHeight = cmp.Or(firstHeight, header.Height)
	if lastRecordID != (ledger.Hash{}) {
		isKnown, err := box.HasRecord(lastRecordID)
		if err != nil {
			return err
		}
		if !isKnown {
			isGap, s.foreignAbsenceHeight = true, firstHeight
		}
	}
	if isGap {
		gaps[archive.GapOutbox].Extend(archive.Gap{FirstHeight: max(firstHeight, s.dismissedHeight.Load()+1), LastHeight: header.Height, LastRound: header.Round})
	}
	return nil
}

// trackPublicEntries updates UnknownEntryBlock if block has a public entry that is not among ownEntries.
func (s *Scanner) trackPublicEntries(transaction *archive.Transaction, block *ledger.Block, ownEntries []ledger.IncludedEntry) {
	if s.options.Outbox == nil {
		return
	}
	for index, entry := range block.Entries {
		if archive.IsVisiblyPublic(entry.Payload) && !slices.ContainsFunc(ownEntries, func(own ledger.IncludedEntry) bool { return own.Index == index }) {
			transaction.UnknownEntryBlock = newBlockGap(&block.Header)
			return
		}
	}
}

// coverOtherNode makes the absence up to UnknownEntryBlock a gap if workers have reported another
// node in it. It also runs without a new block, because that report can follow the scan, and a restart.
func (s *Scanner) coverOtherNode(transaction *archive.Transaction) {
	box, coverage, gap, dismissedHeight := s.options.Outbox, &transaction.Coverage, transaction.UnknownEntryBlock, s.dismissedHeight.Load()
	if gap.LastHeight <= dismissedHeight {
		transaction.UnknownEntryBlock = archive.Gap{} // The next process does not know dismissedHeight.
		return
	}
	if gap.LastHeight > coverage.Height || box == nil || box.FindAbsence == nil {
		return
	}
	if firstHeight, hadOtherNode := box.FindAbsence(gap.LastHeight); hadOtherNode {
		gap.FirstHeight = max(firstHeight, dismissedHeight+1)
		coverage.Gaps[archive.GapOutbox].Extend(gap)
	}
}

func hasPublicEntry(block *ledger.Block) bool {
	return slices.ContainsFunc(block.Entries, func(entry ledger.Entry) bool { return archive.IsVisiblyPublic(entry.Payload) })
}
