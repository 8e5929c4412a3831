package inbox

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// ScanBlocks archives the member's records of the next blocks, and reports whether more work
// is ready. After an error the call can be repeated.
func (s *Scanner) ScanBlocks() (hasMore bool, err error) {
	s.traceMembership()
	s.SetAdmissionHeight(s.membership.admissionHeight)
	hasMore, err = s.advanceArchive()
	if err != nil {
		s.roster, err = nil, s.explainDamage(err)
	} else if s.roster != nil {
		err = s.roster.checkSealKey(s.options.Ledger.Tip().Configuration)
	}
	s.SetScanError(err)
	return hasMore && err == nil, err
}

func (s *Scanner) advanceArchive() (hasMore bool, err error) {
	if s.importer != nil {
		return s.advanceImport()
	}
	if err := s.loadLostSecretRanges(); err != nil {
		return false, err
	}
	if (s.GetDamage() != nil || s.canFillGap()) && s.canRebuild(s.GetCoverage(), s.getPrunedHeight()) {
		if err := s.startRebuild(); err != nil {
			return false, err
		}
	}
	isVerified, err := s.VerifyBranch()
	if err != nil {
		return false, err
	}
	if isVerified {
		if err := s.applyBlockActions(); err != nil {
			return false, err
		}
	}
	previousDowntime := s.downtime
	isCommitted, err := s.Update(func(transaction *archive.Transaction) error {
		if !isVerified {
			return nil // Update still builds the index.
		}
		return s.scanNextBlocks(transaction)
	})
	if isCommitted {
		err = s.confirmOutboxLoss()
		if loss := getReportedLoss(s.GetCoverage()); err == nil && loss.Gap.LastHeight > 0 {
			err = s.copyReportedLoss(loss)
		}
	} else {
		s.downtime = previousDowntime // Its blocks are scanned again.
	}
	return !isCommitted || s.IsIndexing() || s.GetCoverage().Height < s.limitHeight(s.options.Ledger.Tip().Height), err
}

func (s *Scanner) limitHeight(height uint64) uint64 {
	if s.options.GetScanLimit != nil {
		return min(height, s.options.GetScanLimit())
	}
	return height
}

// startRebuild suspends pruning, and empties the archive if the ledger copy then still has its blocks.
func (s *Scanner) startRebuild() error {
	s.isRebuildStarting.Store(true)
	defer s.isRebuildStarting.Store(false)
	if !s.canRebuild(s.GetCoverage(), s.applyPruneLimit()) {
		return nil
	}
	gaps, err := s.findUnrecognizedBlocks()
	if err != nil {
		return fmt.Errorf("compare the archive with the outbox: %w", err)
	}
	s.ExtendGaps(gaps)
	s.roster = nil
	return s.Reset()
}

func (s *Scanner) scanNextBlocks(transaction *archive.Transaction) (err error) {
	if err := s.inferKeylessGap(&transaction.Coverage); err != nil {
		return err
	}
	if err := s.inferOutboxGap(&transaction.Coverage); err != nil {
		return fmt.Errorf("compare the upgraded archive with the outbox: %w", err)
	}
	s.skipPrunedBlocks(&transaction.Coverage)
	s.restoreReportedLoss(&transaction.Coverage)
	s.removeDismissedGaps(&transaction.Coverage)
	s.coverOtherNode(transaction)
	if transaction.Coverage.Gaps[archive.GapOutbox].LastHeight == 0 { // The copy must not outlast a dismissal.
		if err := s.copyReportedLoss(reportedLoss{}); err != nil {
			return err
		}
	}
	tip, height := s.options.Ledger.Tip(), transaction.Coverage.Height
	lastHeight := s.limitHeight(tip.Height)
	if height >= lastHeight {
		s.reportIncompleteOutbox(&transaction.Coverage)
		return nil
	}
	if s.roster == nil {
		s.roster, err = loadRoster(s.options, height)
	}
	if err != nil || s.roster.checkSealKey(tip.Configuration) != nil {
		return err
	}
	if err := s.loadLostSecretRanges(); err != nil { // The ranges must reach tip.
		return err
	}
	blocks, err := s.openBlocks(height+1, lastHeight)
	if err != nil {
		return err
	}
	s.ownName = s.findOwnName(tip.Configuration)
	transaction.OwnName = s.ownName
	timeline := ledger.NewTimeline(s.options.Genesis, s.options.Ledger.GetTransitions(height))
	for _, block := range blocks {
		if err := s.archiveBlock(transaction, block, timeline); err != nil {
			return fmt.Errorf("scan block %d: %w", block.Header.Height, err)
		}
		if transaction.IsFull() {
			break
		}
	}
	return nil
}

func (s *Scanner) archiveBlock(transaction *archive.Transaction, block *openedBlock, timeline ledger.Timeline) error {
	entries, err := block.proveOwnEntries()
	if err != nil {
		return err
	}
	for _, entry := range entries {
		arrival := archive.Arrival{
			Cursor: archive.Cursor{Height: entry.Height, Index: uint32(entry.Index)},
			Round:  block.Header.Round, Time: timeline.GetTime(block.Header.Round),
		}
		switch part := block.parts[entry.Index]; {
		case part != nil:
			if arrival.Author = s.roster.GetConfiguration().Members[part.Author].Name; s.acceptsAuthor(part.Author, arrival.Author, entry.Height) {
				err = transaction.AddPart(block.Block, entry, part, arrival)
			}
		case block.fragments[entry.Index] != nil:
			err = s.archiveFragment(transaction, block, entry, arrival)
		default:
			arrival.Author = s.ownName
			err = transaction.AddPublicEntry(block.Block, entry, arrival)
		}
		if err != nil {
			return err
		}
	}
	if err := transaction.StoreRuns(block.Block, timeline.GetTime(block.Header.Round)); err != nil {
		return err
	}
	if err := s.coverBlock(transaction, block.Block); err != nil {
		return err
	}
	s.trackPublicEntries(transaction, block.Block, entries)
	s.coverOtherNode(transaction)
	previous := s.roster.GetConfiguration()
	if err := s.roster.applyBlock(block.Block); err != nil {
		return err
	}
	s.renumberDowntime(&transaction.Coverage.Gaps, &block.Header, previous)
	return nil
}

func (s *Scanner) archiveFragment(transaction *archive.Transaction, block *openedBlock, entry ledger.IncludedEntry, arrival archive.Arrival) error {
	chains, err := transaction.AddFragment(block.Block, entry, block.fragments[entry.Index])
	if err != nil {
		return err
	}
	for _, chain := range chains {
		author, isKeyRetired, refusal := chain.VerifyAuthor(s.roster.History, s.options.Ledger.GetTransitions(entry.Height), &block.Header)
		isAccepted := refusal == nil
		if errors.Is(refusal, seal.ErrRetiredKey) {
			if isAccepted, err = transaction.WasArchivedWithRetiredKey(chain, arrival.Cursor); err != nil {
				return fmt.Errorf("read the replaced log: %w", err)
			}
		}
		if isAccepted && s.acceptsAuthor(chain.Author, author, entry.Height) {
			arrival.Author, arrival.IsAuthorKeyRetired = author, isKeyRetired
			return transaction.AddRecords(chain, arrival)
		}
	}
	return nil
}

// acceptsAuthor reports whether the archive keeps what the member index, with that name, has saved at height.
// A member that has stolen a retired entry secret cannot add its own records to the sent ones.
func (s *Scanner) acceptsAuthor(index uint32, name string, height uint64) bool {
	if s.isSent {
		return name == s.ownName
	}
	return !s.isBlocked(index, height)
}

// findOwnName uses the latest configuration, since a replaced key file matches no earlier one.
func (s *Scanner) findOwnName(latest *ledger.Configuration) string {
	if len(s.roster.ownKeys) > 0 {
		return latest.Members[s.roster.ownIndex].Name
	}
	for _, key := range s.options.Keyring.SealKeys {
		if index := findSealKey(latest, key); index >= 0 {
			return latest.Members[index].Name
		}
	}
	return ""
}
