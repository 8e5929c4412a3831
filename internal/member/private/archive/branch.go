package archive

// The check that an archive belongs to the chain in the ledger copy, and the rollback if it does not.

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"meridian.example/meridian/internal/member/private/branch"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

func (a *Archive) compareBranch() (branch.Relation, error) {
	return branch.Position{Height: a.state.Coverage.Height, Hash: a.state.Coverage.Hash}.CompareLatest(a.options.Ledger)
}

// VerifyBranch reports whether the ledger copy continues the scanned blocks. It first removes what
// the archive has of a discarded branch. Only the writing goroutine calls it, and must not scan
// before the result is true.
func (a *Archive) VerifyBranch() (isVerified bool, _ error) {
	if !a.isBranchUnverified.Load() {
		return true, nil
	}
	relation, err := a.compareBranch()
	if relation == branch.RelationDiverged {
		err = a.reportDamage(a.removeDiscardedBlocks())
	}
	if err != nil || relation == branch.RelationPending {
		return false, err
	}
	a.isBranchUnverified.Store(false)
	a.publishSnapshot(*a.current.Load())
	return true, nil
}

// removeDiscardedBlocks returns to the last block that the log shares with the ledger copy, and
// keeps a copy of the old log.
func (a *Archive) removeDiscardedBlocks() error {
	next := a.state
	shared, logSize, holdsOffset, err := a.findSharedPrefix()
	if err != nil {
		return fmt.Errorf("roll the archive back: %w", err)
	}
	if logSize < next.LogSize {
		directory := a.options.FS
		if err := vfs.IgnoreNotExist(directory.Remove(replacedLogFileName)); err != nil {
			return err
		}
		if err := cmp.Or(vfs.WriteSection(directory, replacedLogFileName, 0, io.NewSectionReader(a.log, 0, next.LogSize)), directory.Sync()); err != nil {
			return err
		}
	}
	next.LogSize, next.HoldsOffset, next.Coverage.Height, next.Coverage.Hash = logSize, holdsOffset, shared.Height, shared.Hash
	next.Coverage.removeIncompleteBlocks(func(block incompleteBlock) bool { return block.Height > shared.Height })
	a.invalidateSnapshots()
	a.isExtentLoaded = false
	if err := a.index.removeContents(); err != nil {
		return err
	}
	if err := a.saveState(next); err != nil {
		return err
	}
	// RecoverCommitFile would adopt items beyond LogSize.
	return cmp.Or(a.log.Truncate(logSize), a.log.Sync())
}

// findSharedPrefix returns the last block of the log that the ledger copy also has, the size of the log
// up to the end of its items, and the offset of its holds. All are zero if every item is of the discarded branch.
func (a *Archive) findSharedPrefix() (shared branch.Position, logSize, holdsOffset int64, _ error) {
	log, isShared := a.log.addReadBuffer(), true
	for logSize < a.state.LogSize {
		value, nextOffset, err := log.readItem(logSize)
		if err != nil {
			return shared, 0, 0, err
		}
		if value.Header != nil {
			certified, err := log.readHeader(logSize)
			if err != nil {
				return shared, 0, 0, err
			}
			position := branch.Position{Height: certified.Header.Height, Hash: certified.Header.Hash()}
			relation, err := position.Compare(a.options.Ledger)
			if err != nil {
				return shared, 0, 0, err
			} else if relation == branch.RelationDiverged {
				break
			}
			shared, isShared = position, relation == branch.RelationSame
		}
		isShared = isShared && value.getHeight() <= shared.Height // An imported record may have no header.
		if value.Holds != nil {
			holdsOffset = logSize
		}
		logSize = nextOffset
	}
	if !isShared {
		return shared, 0, 0, branch.ErrForkPointPruned
	}
	return shared, logSize, holdsOffset, nil
}

// checkBranch fails for a record of a discarded block that VerifyBranch has yet to remove.
func (a *Archive) checkBranch(record *SavedRecord) error {
	if !a.isBranchUnverified.Load() {
		return nil
	}
	for index, location := range record.Locations {
		if isDiscarded, err := branch.IsEntryDiscarded(a.options.Ledger, location.Height, record.EntryIDs[index]); err != nil || isDiscarded {
			return cmp.Or(err, errRebuilding)
		}
	}
	return nil
}

// IsPrefixVerified reports whether the archive is ahead of the ledger copy, as after a power loss or
// a restore, and its records up to that copy's tip belong to that copy's chain.
func (a *Archive) IsPrefixVerified() bool {
	tipHeight := a.options.Ledger.Tip().Height
	if a.GetProgress().Height <= tipHeight {
		return false
	}
	page, err := a.ReadPage(context.Background(), Query{IsDescending: true, End: Cursor{Height: tipHeight + 1}}, 1, 1)
	if err != nil || len(page.Records) == 0 {
		return err == nil
	}
	// The hash of the last record's block commits to all earlier blocks.
	_, last, err := a.findEvidence(page.Records[0].ID)
	if err == nil {
		_, err = last.readInclusion([]*storedEntry{last.getLastEntry()})
	}
	return err == nil
}

// checkHeader fails for the header of a discarded block that VerifyBranch has yet to remove.
func (a *Archive) checkHeader(header *ledger.Header) error {
	if !a.isBranchUnverified.Load() {
		return nil
	}
	relation, err := branch.Position{Height: header.Height, Hash: header.Hash()}.CompareLatest(a.options.Ledger)
	if err != nil {
		return fmt.Errorf("%w: %w", errRebuilding, err)
	} else if relation == branch.RelationDiverged {
		return errRebuilding
	}
	return nil
}
