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
// the tip. If the index is incomplete, the call first rebuilds it, while appends
// continue. It returns ErrCorrupt if the answer depends on a damaged block.
func (s *Store) FindEntry(id ledger.Hash) (Location, bool, error) {
	if s.index == nil {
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
	// A lookup may remove damaged files, which must not happen after Close.
	if err := s.getWriteError(); errors.Is(err, ErrReadOnly) {
		return 0, false, err
	}
	s.index.Prune(s.FirstHeight() - 1)
	previousCursor := s.index.GetCursor()
	switch err := s.replayBlocks(tipHeight); {
	case err != nil:
		return 0, false, err
	case s.index.GetCursor() >= tipHeight:
		return s.index.Find(id)
	case s.index.GetCursor() <= previousCursor:
		return 0, false, hashindex.ErrCorrupt
	}
	return 0, false, errIndexIncomplete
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
	s.index, err = hashindex.Open(directory, hashindex.Options{FirstCursor: s.firstHeight - 1, MaxMergeSpan: (s.GetRetainBlocks() + 3) / 4})
	if err != nil {
		return err
	}
	return s.index.Truncate(s.tip.Height)
}

// indexAppendedBlock indexes the new tip, or does one replay step if the index lags.
// It never waits for a lookup: the next append or lookup indexes the block instead.
func (s *Store) indexAppendedBlock(block *ledger.Block, entryIDs []ledger.Hash) error {
	isOnDemand := s.options.RetainBlocks > 0 && s.options.RetainBlocks <= maxOnDemandBlockCount
	if s.index == nil || isOnDemand || !s.indexMutex.TryLock() {
		return nil
	}
	defer s.indexMutex.Unlock()
	s.index.Prune(s.firstHeight - 1)
	if s.index.GetCursor()+1 == block.Header.Height {
		return s.indexBlock(block, entryIDs)
	}
	// An unreadable block only suspends the replay.
	if err := s.replayBlocks(block.Header.Height); errors.Is(err, ErrFailed) {
		return err
	}
	return nil
}

// replayBlocks indexes at most replayBlockCount blocks up to lastHeight.
func (s *Store) replayBlocks(lastHeight uint64) error {
	for count := 0; count < replayBlockCount && s.index.GetCursor() < lastHeight; count++ {
		if err := s.getWriteError(); err != nil {
			return err
		}
		block, err := s.ReadBlock(s.index.GetCursor() + 1)
		if errors.Is(err, ErrPruned) {
			s.index.Prune(s.FirstHeight() - 1)
			continue
		}
		if err != nil {
			return err
		}
		if err := s.indexBlock(block, nil); err != nil {
			return s.recordFailure(err)
		}
	}
	return nil
}

func (s *Store) indexBlock(block *ledger.Block, entryIDs []ledger.Hash) error {
	if entryIDs == nil {
		entryIDs = block.Summarize().EntryIDs
	}
	// This capacity keeps the entries of a default-sized block on the stack.
	entries := make([]hashindex.Entry, 0, 160)
	for index, id := range entryIDs {
		entries = append(entries, hashindex.Entry{Key: id, Value: block.Header.Height<<entryIndexBitCount | uint64(index)})
	}
	return s.index.Add(entries, block.Header.Height)
}
