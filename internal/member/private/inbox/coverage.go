package inbox

// The scanner's part of archive.Coverage: it records every block whose records it cannot find.

import (
	"context"
	"math"
	"slices"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// membership is what the stored configurations tell about the member of the key file.
type membership struct {
	sequence uint64
	sealKeys []ledger.PublicKey
	// admissionHeight is 0 for the genesis, and math.MaxUint64 if no configuration has one of sealKeys.
	admissionHeight uint64
	// lostKeyHeight is the last block in which the member had a key that the key file lacks, or 0.
	lostKeyHeight uint64
}

// traceMembership brings s.membership up to date with the ledger copy.
func (s *Scanner) traceMembership() {
	tip := s.options.Ledger.Tip()
	if s.membership != nil && s.membership.sequence == tip.Configuration.Sequence {
		return
	}
	m := &membership{sequence: tip.Configuration.Sequence, admissionHeight: math.MaxUint64}
	for _, key := range s.options.Keyring.SealKeys {
		m.sealKeys = append(m.sealKeys, ledger.PublicKey(key.PublicKey().Bytes()))
	}
	genesis := &ledger.Block{Change: &ledger.Change{Admit: s.options.Genesis.Configuration.Members}}
	name, isKeyLost, replacementHeight := "", false, uint64(0)
	for _, block := range slices.Backward(append([]*ledger.Block{genesis}, s.options.Ledger.GetTransitions(tip.Height)...)) {
		for index, member := range slices.Concat(block.Change.Admit, block.Change.Rotate) {
			if member.Name != name && (name != "" || !m.hasKeyOf(member)) {
				continue
			}
			if !isKeyLost && !m.hasKeyOf(member) {
				isKeyLost, m.lostKeyHeight = true, replacementHeight
			}
			if index < len(block.Change.Admit) {
				m.admissionHeight = block.Header.Height
			}
			name, replacementHeight = member.Name, block.Header.Height
		}
	}
	s.membership = m
}

func (m *membership) hasKeyOf(member ledger.Member) bool {
	return slices.Contains(m.sealKeys, member.SealKey)
}

func (s *Scanner) loadLostSecretRanges() (err error) {
	if s.options.ListLostSecretRanges != nil {
		s.lostSecretRanges, err = s.options.ListLostSecretRanges()
	}
	return err
}

// mayUseLostSecret reports whether another process can have used an entry secret at height that
// the key file lacks.
func (s *Scanner) mayUseLostSecret(height uint64) bool {
	if !slices.ContainsFunc(s.lostSecretRanges, func(lost archive.Gap) bool { return lost.FirstHeight <= height && height <= lost.LastHeight }) {
		return false
	}
	if box := s.options.Outbox; s.downtime.isOver && box != nil && box.FindAbsence != nil {
		absenceHeight, _ := box.FindAbsence(height)
		return absenceHeight > 0
	}
	return !s.downtime.isOver
}

func (s *Scanner) getPrunedHeight() uint64 { return max(s.options.Ledger.FirstHeight(), 1) - 1 }

// applyPruneLimit is Options.ApplyPruneLimit.
func (s *Scanner) applyPruneLimit() (prunedHeight uint64) {
	if s.options.ApplyPruneLimit == nil {
		return s.getPrunedHeight()
	}
	return s.options.ApplyPruneLimit()
}

// canRebuild reports whether a new scan of the blocks after prunedHeight would find everything that coverage holds.
func (s *Scanner) canRebuild(coverage archive.Coverage, prunedHeight uint64) bool {
	height := s.options.Ledger.Tip().Height
	if prunedHeight+1 > max(coverage.FirstHeight, s.membership.admissionHeight+1, 1) || height < coverage.Height {
		return false
	}
	latest, err := loadRoster(s.options, height)
	return err == nil && latest.hasEveryOwnKey() && len(s.lostSecretRanges) == 0
}

// canFillGap reports whether the node has regained the blocks or the key that a gap lacked.
func (s *Scanner) canFillGap() bool {
	gaps, firstHeight := s.GetGaps(), max(s.options.Ledger.FirstHeight(), 1)
	return s.membership.lostKeyHeight == 0 &&
		max(gaps[archive.GapInitial].FirstHeight, gaps[archive.GapPruned].FirstHeight, gaps[archive.GapKeyless].FirstHeight) >= firstHeight
}

// replaceCommitFile makes an archive openable whose commit file is missing or unreadable.
func (s *Scanner) replaceCommitFile(options archive.Options) error {
	prunedHeight := s.applyPruneLimit()
	switch {
	case s.canRebuild(archive.Coverage{}, prunedHeight):
		return archive.SetLogAside(options.FS)
	case s.membership.lostKeyHeight > prunedHeight:
		return archive.RecoverCommitFile(options, archive.GapKeyless, s.membership.lostKeyHeight)
	case s.membership.admissionHeight == math.MaxUint64:
		return nil // Until the ledger copy names the key, it is unknown what a scan can find again.
	}
	return archive.RecoverCommitFile(options, archive.GapInitial, prunedHeight)
}

// skipPrunedBlocks moves coverage to the first block of the ledger copy.
func (s *Scanner) skipPrunedBlocks(coverage *archive.Coverage) {
	firstHeight := max(s.options.Ledger.FirstHeight(), 1)
	switch {
	case coverage.Height < max(coverage.FirstHeight, 1) && coverage.FirstHeight != firstHeight: // Nothing is scanned yet.
		coverage.FirstHeight, coverage.Gaps[archive.GapInitial] = firstHeight, archive.Gap{}
		coverage.Gaps[archive.GapInitial].Extend(archive.Gap{FirstHeight: 1, LastHeight: firstHeight - 1})
	case coverage.Height+1 < firstHeight:
		coverage.Gaps[archive.GapPruned].Extend(archive.Gap{FirstHeight: coverage.Height + 1, LastHeight: firstHeight - 1})
		coverage.Gaps[archive.GapPruned].LastRound = 0
	default:
		return
	}
	coverage.Height, coverage.Hash, s.roster = firstHeight-1, ledger.Hash{}, nil
}

// coverBlock adds the block whose entries transaction has just archived to its coverage. s.roster
// is the one in force for that block.
func (s *Scanner) coverBlock(transaction *archive.Transaction, block *ledger.Block) error {
	gaps, header := &transaction.Coverage.Gaps, &block.Header
	skippedHeight := max(gaps[archive.GapInitial].LastHeight, gaps[archive.GapPruned].LastHeight)
	lastRecordID := transaction.FinishBlock(header, skippedHeight > s.membership.admissionHeight)
	for kind, gap := range gaps {
		if gap.LastHeight > 0 && gap.LastRound == 0 {
			gaps[kind].LastRound = header.Round - (header.Height - gap.LastHeight)
		}
	}
	if len(s.roster.ownKeys) == 0 || !s.membership.hasKeyOf(s.roster.GetConfiguration().Members[s.roster.ownIndex]) || s.mayUseLostSecret(header.Height) {
		if height := s.membership.admissionHeight; gaps[archive.GapKeyless].LastHeight <= height && height < header.Height {
			gaps[archive.GapKeyless] = archive.Gap{}
		}
		gaps[archive.GapKeyless].Extend(newBlockGap(header))
	}
	if s.options.Outbox == nil {
		return nil
	}
	if s.downtime.isOver {
		return s.coverAbsence(gaps, block, lastRecordID)
	}
	err := s.coverDowntime(gaps, block, lastRecordID)
	s.recordLossHeight(&transaction.Coverage)
	if err == nil && s.downtime.isOver {
		return s.coverAbsence(gaps, block, lastRecordID)
	}
	return err
}

func newBlockGap(header *ledger.Header) archive.Gap {
	return archive.Gap{FirstHeight: header.Height, LastHeight: header.Height, LastRound: header.Round}
}

// inferKeylessGap completes a coverage of an earlier format, which has no hash and may not tell
// with which keys it was scanned. Only a record shows that the scan still had the lost key.
func (s *Scanner) inferKeylessGap(coverage *archive.Coverage) error {
	gap := archive.Gap{FirstHeight: 1, LastHeight: min(s.membership.lostKeyHeight, coverage.Height)}
	if coverage.Hash != (ledger.Hash{}) || gap.LastHeight < max(coverage.FirstHeight, 1) || coverage.Gaps[archive.GapKeyless].LastHeight > 0 {
		return nil
	}
	page, err := s.ReadPage(context.Background(), archive.Query{IsDescending: true, End: archive.Cursor{Height: gap.LastHeight + 1}}, 1, 1)
	if len(page.Records) > 0 {
		gap.FirstHeight = page.Cursor.Height + 1
	}
	if err == nil && gap.FirstHeight <= gap.LastHeight {
		coverage.Gaps[archive.GapKeyless] = gap
	}
	return err
}
