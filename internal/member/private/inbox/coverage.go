package inbox

// The scanner's part of archive.Coverage: it records every block whose records it cannot find.

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

const (
	// inFlightRoundCount is the number of rounds after its end in which a process's entries are saved.
	inFlightRoundCount = 2
	// maxFirstStartDelayRounds is the time after its activation from which a member counts as having run.
	maxFirstStartDelayRounds = 3600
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

// canRebuild reports whether a new scan would find everything that coverage holds.
func (s *Scanner) canRebuild(coverage archive.Coverage) bool {
	height := s.options.Ledger.Tip().Height
	if s.options.Ledger.FirstHeight() > max(coverage.FirstHeight, s.membership.admissionHeight+1, 1) || height < coverage.Height {
		return false
	}
	latest, err := loadRoster(s.options, height)
	return err == nil && latest.hasEveryOwnKey()
}

// canFillGap reports whether the node has regained the blocks or the key that a gap lacked.
func (s *Scanner) canFillGap() bool {
	gaps, firstHeight := s.GetGaps(), max(s.options.Ledger.FirstHeight(), 1)
	return s.membership.lostKeyHeight == 0 &&
		max(gaps[archive.GapInitial].FirstHeight, gaps[archive.GapPruned].FirstHeight, gaps[archive.GapKeyless].FirstHeight) >= firstHeight
}

// replaceCommitFile makes an archive openable whose commit file is missing or unreadable.
func (s *Scanner) replaceCommitFile(options archive.Options) error {
	prunedHeight := max(s.options.Ledger.FirstHeight(), 1) - 1
	switch {
	case s.canRebuild(archive.Coverage{}):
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
func (s *Scanner) coverBlock(transaction *archive.Transaction, header *ledger.Header) error {
	gaps := &transaction.Coverage.Gaps
	skippedHeight := max(gaps[archive.GapInitial].LastHeight, gaps[archive.GapPruned].LastHeight)
	lastRecordID := transaction.FinishBlock(header, skippedHeight > s.membership.admissionHeight)
	for kind, gap := range gaps {
		if gap.LastHeight > 0 && gap.LastRound == 0 {
			gaps[kind].LastRound = header.Round - (header.Height - gap.LastHeight)
		}
	}
	block := archive.Gap{FirstHeight: header.Height, LastHeight: header.Height, LastRound: header.Round}
	if len(s.roster.ownKeys) == 0 || !s.membership.hasKeyOf(s.roster.GetConfiguration().Members[s.roster.ownIndex]) {
		if height := s.membership.admissionHeight; gaps[archive.GapKeyless].LastHeight <= height && height < header.Height {
			gaps[archive.GapKeyless] = archive.Gap{}
		}
		gaps[archive.GapKeyless].Extend(block)
	}
	if s.options.Outbox == nil || s.downtime.isOver {
		return nil
	}
	return s.coverDowntime(gaps, header, lastRecordID)
}

// downtime is the scanned blocks that precede the start of this process.
type downtime struct {
	blocks, version1Blocks archive.Gap
	isOutboxLost, isOver   bool
	// firstHeight is the first block that no earlier process has scanned, or 0 once beginDowntime has run.
	firstHeight uint64
	// Up to storedHeight, the member may have run with this data directory and submitted nothing.
	storedHeight uint64
}

// coverDowntime makes the downtime a gap if it shows that the member was running, with an outbox
// that is now lost. Without such evidence, a lost outbox looks like a delayed first start, and one
// from a snapshot of the file system like a restart.
func (s *Scanner) coverDowntime(gaps *archive.Gaps, header *ledger.Header, lastRecordID ledger.Hash) error {
	box, configuration, d := s.options.Outbox, s.roster.GetConfiguration(), &s.downtime
	// An earlier process may have found the evidence, and stopped before the end of its downtime.
	isInGap := header.Round <= gaps[archive.GapOutbox].LastRound
	startRound := configuration.RoundAt(box.GetStartTime())
	if d.firstHeight > 0 {
		s.beginDowntime(gaps, header)
	}
	if !isInGap && (box.GetStartTime().Before(configuration.StartTime) || header.Round > startRound+inFlightRoundCount) {
		d.isOver = true
		return nil
	}
	block := archive.Gap{FirstHeight: header.Height, LastHeight: header.Height, LastRound: header.Round}
	if header.IsVersion1 {
		d.version1Blocks.Extend(block)
	}
	if isInGap && !d.isOutboxLost {
		gaps[archive.GapOutbox].Extend(block)
		gaps[archive.GapOutboxVersion1].Extend(d.version1Blocks)
		return nil
	}
	block.LastRound = startRound + inFlightRoundCount
	d.blocks.Extend(block)
	if box.IsNew && header.Height > d.storedHeight && header.Round+inFlightRoundCount < startRound && s.isPresumedRunning(header, startRound) {
		d.isOutboxLost = true
	}
	if !d.isOutboxLost && lastRecordID != (ledger.Hash{}) {
		wasKnown, err := box.HadRecordAtStart(lastRecordID)
		if err != nil {
			return err
		}
		d.isOutboxLost = !wasKnown && header.Round <= startRound
	}
	if d.isOutboxLost {
		gaps[archive.GapOutbox].Extend(d.blocks)
		gaps[archive.GapOutboxVersion1].Extend(d.version1Blocks)
	}
	return nil
}

// beginDowntime applies what the outbox knows of its loss, also to the blocks that were skipped
// before header, the first that this process scans.
func (s *Scanner) beginDowntime(gaps *archive.Gaps, header *ledger.Header) {
	box, d := s.options.Outbox, &s.downtime
	skippedCount := header.Height - min(header.Height, max(d.firstHeight, d.storedHeight, s.membership.admissionHeight))
	d.isOutboxLost = box.isIncomplete() || box.IsNew && skippedCount > maxFirstStartDelayRounds
	if d.isOutboxLost && d.firstHeight < header.Height {
		gaps[archive.GapOutbox].Extend(archive.Gap{FirstHeight: d.firstHeight, LastHeight: header.Height - 1, LastRound: header.Round - 1})
	}
	d.firstHeight = 0
}

func (box *OutboxState) isIncomplete() bool { return box.IsIncomplete != nil && box.IsIncomplete() }

// confirmOutboxLoss follows a commit, after which the archive has taken over the report of the loss.
func (s *Scanner) confirmOutboxLoss() error {
	if box := s.options.Outbox; s.downtime.isOutboxLost && box.isIncomplete() {
		return box.ClearIncomplete()
	}
	return nil
}

// DismissOutboxLoss makes the next scan remove the gaps of a lost outbox that end at or below height.
func (s *Scanner) DismissOutboxLoss(height uint64) { s.dismissedHeight.Store(height) }

func (s *Scanner) removeDismissedGaps(gaps *archive.Gaps) {
	if gaps[archive.GapOutbox].LastHeight <= s.dismissedHeight.Load() && s.downtime.isOver {
		gaps[archive.GapOutbox], gaps[archive.GapOutboxVersion1] = archive.Gap{}, archive.Gap{}
	}
}

// isPresumedRunning reports whether the member was active in a round in which every active member
// took part, or which is long before startRound.
func (s *Scanner) isPresumedRunning(header *ledger.Header, startRound uint64) bool {
	configuration := s.roster.GetConfiguration()
	isActive := len(s.roster.ownKeys) > 0 && configuration.Members[s.roster.ownIndex].IsActive()
	return isActive && (int(header.ParticipantCount) == configuration.CountActiveMembers() || header.Round+maxFirstStartDelayRounds < startRound)
}
