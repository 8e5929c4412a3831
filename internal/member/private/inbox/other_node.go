package inbox

import (
	"cmp"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// coverAbsence is coverDowntime for the later blocks, in which another node with the member's key
// may have saved submissions that this outbox lacks. A reported loss lasts while such a node is known to run.
func (s *Scanner) coverAbsence(gaps *archive.Gaps, block *ledger.Block, lastRecordID ledger.Hash) error {
	box, header := s.options.Outbox, &block.Header
	if box.FindAbsence == nil || !s.roster.GetConfiguration().RoundStart(header.Round).After(box.GetStartTime()) || header.Height <= s.dismissedHeight.Load() {
		return nil
	}
	firstHeight, hadOtherNode := box.FindAbsence(header.Height)
	isGap := firstHeight > 0 && (firstHeight <= s.foreignAbsenceHeight || hadOtherNode && gaps[archive.GapOutbox].LastHeight > 0)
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
