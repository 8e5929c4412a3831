package inbox

// The gaps of a sent archive for the entries that only a lost outbox could recognize.

import (
	"cmp"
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

// downtime is the scanned blocks that precede the start of this process.
type downtime struct {
	blocks, version1Blocks archive.Gap
	isOutboxLost, isOver   bool
	// mayBeMoved means that isOutboxLost has no evidence but a copy of the files, or a public entry of any author.
	mayBeMoved bool
	// hasVersion1Queue means that later blocks may hold records that the first release had queued.
	hasVersion1Queue bool
	// isReleaseUnknown stands in for hasVersion1Queue once the loss is certain.
	isReleaseUnknown bool
	// isOutboxRemoved means that the archive had records at the start, and the outbox has no log.
	isOutboxRemoved bool
	// isLossConfirmed means that confirmOutboxLoss has created the log of a new outbox.
	isLossConfirmed bool
	// isDiskEmpty means that neither the ledger copy nor the archive had a block at the start.
	isDiskEmpty bool
	// firstHeight is the first block that no earlier process has scanned, or 0 once beginDowntime has run.
	firstHeight uint64
	// Up to storedHeight, the member may have run with this data directory and submitted nothing.
	storedHeight uint64
}

// coverDowntime makes the downtime a gap if it shows that the member was running, with an outbox
// that is now lost. An empty disk looks like a delayed first start, so any public entry makes its downtime
// a gap. Without evidence, a snapshot of the file system looks like a restart.
func (s *Scanner) coverDowntime(gaps *archive.Gaps, scanned *ledger.Block, lastRecordID ledger.Hash) error {
	header := &scanned.Header
	box, configuration, d := s.options.Outbox, s.roster.GetConfiguration(), &s.downtime
	startRound := configuration.RoundAt(box.GetStartTime())
	// No earlier downtime ends after this one, but format version 3 could store such a round.
	if gap := &gaps[archive.GapOutbox]; gap.LastHeight+1 == header.Height {
		gap.LastRound = min(gap.LastRound, max(startRound+inFlightRoundCount, header.Round-1))
	}
	// An earlier process may have found the evidence, and stopped before the end of its downtime.
	isInGap := header.Round <= gaps[archive.GapOutbox].LastRound
	if d.firstHeight > 0 {
		s.beginDowntime(gaps, header)
	}
	if !isInGap && (box.GetStartTime().Before(configuration.StartTime) || header.Round > startRound+inFlightRoundCount) {
		if d.isOutboxLost && d.blocks.LastHeight == 0 { // The downtime has no block, and a gap needs one.
			gaps[archive.GapOutbox].Extend(newBlockGap(header))
		}
		d.isOver = true
		return nil
	}
	block := newBlockGap(header)
	d.hasVersion1Queue = d.hasVersion1Queue || header.IsVersion1 && s.membership.admissionHeight <= header.Height
	if header.IsVersion1 || d.hasVersion1Queue {
		d.version1Blocks.Extend(block)
	}
	if isInGap && !d.isOutboxLost {
		gaps[archive.GapOutbox].Extend(block)
		gaps[archive.GapOutboxVersion1].Extend(d.version1Blocks)
		return nil
	}
	block.LastRound = startRound + inFlightRoundCount
	d.blocks.Extend(block)
	if box.isUnused() && header.Height > d.storedHeight && header.Round+inFlightRoundCount < startRound && s.isPresumedRunning(header, startRound) {
		d.isOutboxLost, d.mayBeMoved = true, false
	}
	if d.isDiskEmpty && !d.isOutboxLost && header.Round < startRound && slices.ContainsFunc(scanned.Entries, func(entry ledger.Entry) bool { return archive.IsVisiblyPublic(entry.Payload) }) {
		s.presumeLossOnEmptyDisk()
	}
	if (!d.isOutboxLost || d.mayBeMoved) && lastRecordID != (ledger.Hash{}) {
		wasKnown, err := box.HadRecordAtStart(lastRecordID)
		if err != nil {
			return err
		}
		if !wasKnown && header.Round <= startRound {
			d.isOutboxLost, d.mayBeMoved = true, false
		}
	}
	if d.isOutboxLost {
		if d.isReleaseUnknown && !d.mayBeMoved {
			d.version1Blocks = archive.Gap{FirstHeight: d.blocks.FirstHeight, LastHeight: header.Height, LastRound: header.Round}
		}
		gaps[archive.GapOutbox].Extend(d.blocks)
		gaps[archive.GapOutboxVersion1].Extend(d.version1Blocks)
	}
	return nil
}

// renumberDowntime follows the block of header, whose change of the round duration gives the end of
// an unfinished downtime another round.
func (s *Scanner) renumberDowntime(gaps *archive.Gaps, header *ledger.Header, previous *ledger.Configuration) {
	next := s.roster.GetConfiguration()
	if next.Parameters.RoundDuration == previous.Parameters.RoundDuration {
		return
	}
	for _, gap := range []*archive.Gap{&gaps[archive.GapOutbox], &s.downtime.blocks} {
		if gap.LastHeight == header.Height && gap.LastRound > header.Round+inFlightRoundCount {
			latestStartTime := previous.RoundStart(gap.LastRound - inFlightRoundCount + 1).Add(-1)
			gap.LastRound = next.RoundAt(latestStartTime) + inFlightRoundCount
		}
	}
}

// findUnrecognizedBlocks returns the gaps that a rebuild causes, because the outbox no longer knows
// some of the archived entries.
func (s *Scanner) findUnrecognizedBlocks() (gaps archive.Gaps, _ error) {
	if s.options.FindOwnEntries == nil {
		return gaps, nil
	}
	err := s.VisitOutboxEntries(func(height uint64, index int) error {
		block, err := s.options.Ledger.ReadBlock(height)
		if err != nil {
			return err
		}
		entries, err := s.options.FindOwnEntries(block)
		if err == nil && !slices.ContainsFunc(entries, func(own archive.OwnEntry) bool { return own.Index == index }) {
			gaps[archive.GapOutbox].Extend(newBlockGap(&block.Header))
			if block.Header.IsVersion1 || !archive.IsVisiblyPublic(block.Entries[index].Payload) && s.mayLackVersion1Queue(1) {
				gaps[archive.GapOutboxVersion1].Extend(newBlockGap(&block.Header))
			}
		}
		return err
	})
	return gaps, err
}

// beginDowntime applies what the outbox knows of its loss, also to the blocks that were skipped
// before header, the first that this process scans.
func (s *Scanner) beginDowntime(gaps *archive.Gaps, header *ledger.Header) {
	box, d := s.options.Outbox, &s.downtime
	skippedCount := header.Height - min(header.Height, max(d.firstHeight, d.storedHeight, s.membership.admissionHeight))
	d.isOutboxLost = d.isOutboxRemoved || box.isIncomplete() || box.isUnused() && skippedCount > maxFirstStartDelayRounds
	lossHeight, mayBeMoved := box.describeLoss()
	d.mayBeMoved, d.hasVersion1Queue = mayBeMoved, s.mayLackVersion1Queue(lossHeight) || isVersion1GapUnfinished(gaps, header)
	d.isReleaseUnknown = s.isReleaseUnknown(lossHeight)
	d.isDiskEmpty = d.firstHeight == 1 && d.storedHeight == 0
	if header.Height-1 > s.membership.admissionHeight { // Any skipped block may hold a public entry.
		s.presumeLossOnEmptyDisk()
	}
	if d.isOutboxLost && d.firstHeight < header.Height {
		gaps[archive.GapOutbox].Extend(archive.Gap{FirstHeight: d.firstHeight, LastHeight: header.Height - 1, LastRound: header.Round - 1})
	}
	d.firstHeight = 0
}

// presumeLossOnEmptyDisk handles a block of the downtime that may hold a public entry of this member.
func (s *Scanner) presumeLossOnEmptyDisk() {
	if d := &s.downtime; s.options.Outbox.isUnused() && d.isDiskEmpty && !d.isOutboxLost && s.isActive() {
		d.isOutboxLost, d.mayBeMoved = true, true
	}
}

func (box *OutboxState) isIncomplete() bool { return box.IsIncomplete != nil && box.IsIncomplete() }

// isUnused extends IsNew to an outbox whose first process stopped before it had caught up.
func (box *OutboxState) isUnused() bool {
	firstHeight, _ := box.describeLoss()
	return box.IsNew || firstHeight == 1
}

func (box *OutboxState) describeLoss() (firstHeight uint64, mayBeMoved bool) {
	if box.DescribeLoss == nil {
		return math.MaxUint64, false
	}
	return box.DescribeLoss()
}

// recordLossHeight follows coverDowntime. The loss precedes the gap if the outbox is older than the archive.
func (s *Scanner) recordLossHeight(coverage *archive.Coverage) {
	if s.downtime.isOutboxLost && !s.downtime.mayBeMoved {
		firstHeight, _ := s.options.Outbox.describeLoss()
		coverage.OutboxLossHeight = min(cmp.Or(coverage.OutboxLossHeight, firstHeight), firstHeight, coverage.Gaps[archive.GapOutbox].FirstHeight)
	}
}

// confirmOutboxLoss follows a commit, after which the archive has taken over the report of the loss.
func (s *Scanner) confirmOutboxLoss() error {
	if box := s.options.Outbox; s.downtime.isOutboxLost && box.isIncomplete() {
		return box.ClearIncomplete()
	}
	// Without a log, the next start would report the same loss again.
	if box, d := s.options.Outbox, &s.downtime; d.isOutboxLost && d.isOver && !d.isLossConfirmed && box.IsNew && box.CreateLog != nil {
		err := box.CreateLog()
		d.isLossConfirmed = err == nil
		return err
	}
	return nil
}

// DismissOutboxLoss makes the next scan remove the gaps of a lost outbox that end at or below height.
func (s *Scanner) DismissOutboxLoss(height uint64) { s.dismissedHeight.Store(height) }

// removeDismissedGaps also ends the downtime, whose remaining blocks would report the same loss again.
func (s *Scanner) removeDismissedGaps(coverage *archive.Coverage) {
	if gaps := &coverage.Gaps; gaps[archive.GapOutbox].LastHeight > 0 && gaps[archive.GapOutbox].LastHeight <= s.dismissedHeight.Load() {
		gaps[archive.GapOutbox], gaps[archive.GapOutboxVersion1] = archive.Gap{}, archive.Gap{}
		coverage.OutboxLossHeight = 0
		s.downtime.isOver, s.downtime.isOutboxLost = true, s.options.Outbox != nil
	}
}

// reportIncompleteOutbox makes the next block a gap, so that a loss is listed and can be dismissed
// during a pause. The outbox keeps its flag until that block is scanned.
func (s *Scanner) reportIncompleteOutbox(coverage *archive.Coverage) {
	gap := &coverage.Gaps[archive.GapOutbox]
	if box := s.options.Outbox; box != nil && !s.downtime.isOver && gap.LastHeight == 0 && (s.downtime.isOutboxRemoved || box.isIncomplete()) {
		*gap = archive.Gap{FirstHeight: coverage.Height + 1, LastHeight: coverage.Height + 1}
	}
}

// isPresumedRunning reports whether the member was active in a round in which every active member
// took part, or which is long before startRound.
func (s *Scanner) isPresumedRunning(header *ledger.Header, startRound uint64) bool {
	configuration := s.roster.GetConfiguration()
	return s.isActive() && (int(header.ParticipantCount) == configuration.CountActiveMembers() || header.Round+maxFirstStartDelayRounds < startRound)
}

func (s *Scanner) isActive() bool {
	return len(s.roster.ownKeys) > 0 && s.roster.GetConfiguration().Members[s.roster.ownIndex].IsActive()
}

// ignoreImportedBlocks precedes the creation of the archive. A node that had stored the ledger copy's
// tip itself would have left an archive, unless it ran the first release.
func (s *Scanner) ignoreImportedBlocks() {
	if names, err := s.options.FS.List(); err != nil || s.downtime.storedHeight == 0 || slices.Contains(names, archive.CommitFileName) {
		return
	}
	if tip, err := s.options.Ledger.ReadBlock(s.options.Ledger.Tip().Height); err == nil && !tip.Header.IsVersion1 {
		s.downtime.storedHeight = 0
	}
}
