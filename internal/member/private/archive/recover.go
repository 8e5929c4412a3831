package archive

import (
	"errors"
	"fmt"
)

// RecoverCommitFile derives the commit file of an archive that is not open from its log. The log
// does not tell which blocks were scanned, so those up to unscannableHeight become a gap of kind.
// The scan repeats the last block of the log if it can, since that may be incomplete.
func RecoverCommitFile(options Options, kind GapKind, unscannableHeight uint64) error {
	options.FS = newCheckedDirectory(options.FS)
	file, err := options.FS.Open(logFileName)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	recovered, log := newState(options), itemLog{file}.addReadBuffer()
	coverage, beforeLastBlock := &recovered.Coverage, recovered
	for recovered.LogSize < size {
		value, next, err := log.readItem(recovered.LogSize)
		if errors.Is(err, ErrDamaged) && coverage.Height > unscannableHeight {
			break
		} else if err != nil {
			return fmt.Errorf("recover its file %q: %w", CommitFileName, err)
		}
		if height := value.getHeight(); height > coverage.Height {
			coverage.Height, beforeLastBlock = height, recovered
		}
		if value.Holds != nil {
			recovered.HoldsOffset = recovered.LogSize
		} else if value.Record != nil {
			recovered.Features.addRecord(value.Record)
		}
		recovered.LogSize = next
	}
	if coverage.Height > unscannableHeight {
		coverage.Height, recovered.LogSize, recovered.HoldsOffset = coverage.Height-1, beforeLastBlock.LogSize, beforeLastBlock.HoldsOffset
	}
	coverage.FirstHeight, coverage.Height = 1, max(coverage.Height, unscannableHeight)
	coverage.Gaps[kind].Extend(Gap{FirstHeight: 1, LastHeight: unscannableHeight})
	if err := file.Sync(); err != nil {
		return err
	}
	commit := commitFile{directory: options.FS}
	if _, err := commit.loadState(recovered); commit.file == nil {
		return err
	}
	return errors.Join(commit.saveState(recovered), commit.file.Close())
}

// isCommitOutdated reports whether the commit file has lost its newest value, whose items no scan
// can write again. A block is pruned only after its commit.
func (a *Archive) isCommitOutdated() (bool, error) {
	if a.options.IsImporting || a.commit.file.GetIntactSlotCount() >= 2 {
		return false, nil
	}
	for offset := a.commit.saved.LogSize; ; {
		value, next, err := a.log.readItem(offset)
		if errors.Is(err, ErrDamaged) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if height := value.getHeight(); height > 0 {
			return height > a.commit.saved.Coverage.Height && height < a.options.Ledger.FirstHeight(), nil
		}
		offset = next
	}
}

// getHeight returns the block of an entry, a record or a run, and 0 for other items.
func (i *item) getHeight() uint64 {
	switch {
	case i.Entry != nil:
		return i.Entry.Location.Height
	case i.Record != nil:
		return i.Record.Cursor.Height
	case i.Run != nil:
		return i.Run.Height
	}
	return 0
}
