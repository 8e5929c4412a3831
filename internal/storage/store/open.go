package store

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Open opens or creates the store in directory. The tip is the last intact block;
// a torn tail after it is dropped, and damage before it is left to Scrub and
// Repair. Open reads the file names, the transitions and the last few blocks. After
// the retention was lowered, it also copies the retained blocks once.
func Open(directory vfs.FS, options Options) (*Store, error) {
	s, err := openWritable(directory, options)
	if err != nil || len(s.listLongSegments()) == 0 {
		return s, err
	}
	for _, g := range s.listLongSegments() {
		// Damage or a full disk only defers pruning until the whole segment has expired.
		_ = s.splitSegment(g)
	}
	if err := s.Close(); err != nil {
		return nil, err
	}
	return openWritable(directory, options)
}

func openWritable(directory vfs.FS, options Options) (*Store, error) {
	masked := vfs.NewSectorMask(directory)
	s, names, err := recoverStore(masked, options)
	if err == nil {
		s.directory, err = directory, masked.OverwriteBadSectors()
	}
	if err != nil {
		return nil, err
	}
	if err := s.prepareWrites(names); err != nil {
		return nil, errors.Join(fmt.Errorf("open store: %w", err), s.Close())
	}
	return s, nil
}

// OpenReadOnly opens a snapshot of the store in directory without modifying any
// file. A running node may be appending to it; blocks that it prunes afterwards
// read as ErrCorrupt.
func OpenReadOnly(directory vfs.FS, genesis *ledger.Genesis) (*Store, error) {
	s, _, err := recoverStore(directory, Options{Genesis: genesis})
	return s, err
}

// prepareWrites makes the files, whose names are given, match the recovered state.
func (s *Store) prepareWrites(names []string) error {
	s.writeErr.Store(nil)
	s.hasUnsyncedMetadata, s.rollbackSize = true, s.activeSize
	s.hasHeaderVersionFile = slices.Contains(names, s.getHeaderVersionName(3))
	if err := s.removeUnusedFiles(names); err != nil {
		return err
	}
	if s.syncedMarker.height > s.tip.Height {
		// The marker must not vouch for blocks that are appended again.
		if err := s.syncedMarker.storeHeight(s.directory, s.tip.Height); err != nil {
			return err
		}
		if err := s.directory.Sync(); err != nil {
			return err
		}
	}
	if len(s.segments) > 0 {
		if err := s.openActiveFile(s.tip.Height); err != nil {
			return err
		}
		if err := s.activeFile.Truncate(s.activeSize); err != nil {
			return err
		}
	}
	err := cmp.Or(s.applySizeLimit(names), s.restoreTransitionsFiles())
	if err == nil {
		err = cmp.Or(s.pruneSegments(), s.updateSnapshot())
	}
	// Append and Scrub repeat these writes once the disk has space.
	if isDeferred := s.options.AllowsRetries && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)); err != nil && !isDeferred {
		return err
	}
	s.scrubber = newScrubber(s.firstHeight, s.tip)
	return s.openIndex()
}

// removeUnusedFiles removes stale markers and the files of discarded segments.
func (s *Store) removeUnusedFiles(names []string) error {
	for _, name := range names {
		isUnused := s.firstMarker.isStaleName(name) || s.syncedMarker.isStaleName(name) || s.unexpiredMarker.isStaleName(name)
		if g, isValid := s.parseSegmentName(name, path.Ext(name)); isValid {
			used, _ := s.findSegment(g.first)
			isUnused = used != g
			if g.last < s.firstHeight {
				s.obsoleteNames = append(s.obsoleteNames, name)
				continue
			}
		}
		if isUnused {
			if err := s.directory.Remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}
