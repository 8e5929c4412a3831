package store

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/ledger"
)

const (
	// An index value is height<<entryIndexBitCount | index, and the cursor a height.
	entryIndexBitCount = 16
	// replayBlockCount is the number of blocks indexed per acquisition of indexMutex.
	replayBlockCount = 16
	// maxIndexDamageCount ends a lookup on a disk that damages every rebuilt index.
	maxIndexDamageCount = 64
	// Up to this RetainBlocks, only FindEntry extends the index. Reading so few blocks
	// on demand costs less than creating and removing index files continuously.
	maxOnDemandBlockCount = 8
)

// Location is the position of an entry in the chain.
type Location struct {
	Height, Round uint64
	Index         int
}

// FindEntry returns the location of the newest entry with id from FirstHeight to
// the tip. The call first indexes the blocks that UpdateIndex has not, while appends
// continue. It returns ErrCorrupt if the answer depends on a damaged block.
func (s *Store) FindEntry(id ledger.Hash) (Location, bool, error) {
	if !s.options.IndexEntries {
		return Location{}, false, errors.New("the store was opened without Options.IndexEntries")
	}
	tipHeight := s.Tip().Height
	value, isFound, err := s.searchIndex(id, tipHeight)
	for damageCount := 0; damageCount < maxIndexDamageCount; {
		if errors.Is(err, hashindex.ErrCorrupt) {
			damageCount++
		} else if !errors.Is(err, errIndexIncomplete) {
			break
		}
		value, isFound, err = s.searchIndex(id, tipHeight)
	}
	if !isFound {
		return Location{}, false, err
	}
	height, index := value>>entryIndexBitCount, int(value%(1<<entryIndexBitCount))
	block, err := s.ReadBlock(height)
	switch {
	case errors.Is(err, ErrPruned):
		return Location{}, false, nil
	case err != nil:
		return Location{}, false, err
	case index >= len(block.Entries) || block.Entries[index].ID() != id:
		return Location{}, false, s.classifyReadError(height, fmt.Errorf("%w: entry %d differs from the indexed one", framing.ErrCorrupt, index))
	}
	return Location{height, block.Header.Round, index}, true, nil
}

var errIndexIncomplete = errors.New("entry index is incomplete")

// searchIndex does one replay step, and looks id up if that reaches tipHeight.
func (s *Store) searchIndex(id ledger.Hash, tipHeight uint64) (uint64, bool, error) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if err := s.alignIndex(); err != nil {
		return 0, false, err
	}
	previousCursor := s.index.GetCursor()
	switch err := s.replayBlocks(tipHeight, nil); {
	case err != nil:
		return 0, false, err
	case s.index.GetCursor() >= tipHeight:
		return s.index.Find(id)
	case s.index.GetCursor() <= previousCursor:
		return 0, false, hashindex.ErrCorrupt
	}
	return 0, false, errIndexIncomplete
}

// alignIndex makes the index start at FirstHeight. The caller holds indexMutex.
func (s *Store) alignIndex() error {
	// The index may remove damaged files, which must not happen after Close.
	if err := s.getWriteError(); errors.Is(err, ErrReadOnly) {
		return err
	}
	if s.index == nil || s.FirstHeight() < s.indexedFirstHeight {
		return s.openIndex()
	}
	s.pruneIndex()
	return nil
}

func (s *Store) pruneIndex() {
	s.indexedFirstHeight = max(s.indexedFirstHeight, s.FirstHeight())
	s.index.Prune(s.indexedFirstHeight - 1)
}

func (s *Store) openIndex() error {
	if !s.options.IndexEntries {
		return nil
	}
	directory, err := s.directory.Sub(indexDirectoryName)
	if err != nil {
		return err
	}
	// The span bounds the obsolete entries and the output of a merge to a quarter of the index each.
	firstHeight := s.FirstHeight()
	index, err := hashindex.Open(directory, hashindex.Options{FirstCursor: firstHeight - 1, MaxMergeSpan: (s.GetRetainBlocks() + 3) / 4})
	if err != nil {
		return err
	}
	s.index, s.indexedFirstHeight = index, firstHeight
	return index.Truncate(s.Tip().Height)
}

// UpdateIndex indexes a few of the appended blocks, so that FindEntry need not, and reports
// whether more remain. If verifiedSummaries has that of the tip, it need not read and hash that block.
func (s *Store) UpdateIndex(verifiedSummaries ...*ledger.Summary) (hasMore bool, err error) {
	if !s.NeedsIndexUpdates() {
		return false, nil
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if err := s.alignIndex(); err != nil {
		return false, err
	}
	previousCursor, tipHeight := s.index.GetCursor(), s.Tip().Height
	err = s.replayBlocks(tipHeight, verifiedSummaries)
	return err == nil && s.index.GetCursor() > previousCursor && s.index.GetCursor() < tipHeight, err
}

// NeedsIndexUpdates reports whether UpdateIndex ever has work.
func (s *Store) NeedsIndexUpdates() bool {
	return s.options.IndexEntries && (s.options.RetainBlocks == 0 || s.options.RetainBlocks > maxOnDemandBlockCount)
}

// replayBlocks indexes at most replayBlockCount blocks up to lastHeight.
func (s *Store) replayBlocks(lastHeight uint64, verifiedSummaries []*ledger.Summary) error {
	for count := 0; count < replayBlockCount && s.index.GetCursor() < lastHeight; count++ {
		if err := s.getWriteError(); err != nil {
			return err
		}
		block, err := s.findSummary(s.index.GetCursor()+1, verifiedSummaries)
		if errors.Is(err, ErrPruned) {
			s.pruneIndex()
			continue
		}
		if err != nil {
			return err
		}
		if err := s.indexBlock(block); err != nil {
			return s.recordFailure(err)
		}
	}
	return nil
}

// findSummary takes only the tip's summary from verifiedSummaries, since only its hash is known without a read.
func (s *Store) findSummary(height uint64, verifiedSummaries []*ledger.Summary) (*ledger.Summary, error) {
	tip := s.Tip()
	for _, summary := range verifiedSummaries {
		if summary.Header.Height == height && height == tip.Height && summary.Header.Hash() == tip.Hash {
			return summary, nil
		}
	}
	return s.ReadSummary(height)
}

func (s *Store) indexBlock(block *ledger.Summary) error {
	// This capacity keeps the entries of a default-sized block on the stack.
	entries := make([]hashindex.Entry, 0, 160)
	for index, id := range block.EntryIDs {
		entries = append(entries, hashindex.Entry{Key: id, Value: block.Header.Height<<entryIndexBitCount | uint64(index)})
	}
	return s.index.Add(entries, block.Header.Height)
}
