package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// extensionPrefix starts the names of an Extension's files, which the store itself ignores.
const extensionPrefix = "earlier-"

// Extension collects the blocks below a store's FirstHeight, in ascending order and across
// restarts. The store serves them once they are all there. It is not safe for concurrent use.
type Extension struct {
	target *Store
	// earlier holds the blocks from firstHeight on.
	earlier     *Store
	firstHeight uint64
	// endHeight follows its last block. Unless it is the FirstHeight of target, Commit discards the blocks.
	endHeight uint64
}

// OpenExtension starts or resumes the extension of the store down to firstHeight. It returns nil
// if the store starts there or earlier, and would do so without GetPruneLimit. That limit depends
// on private work, so it must not decide whether blocks are fetched.
func (s *Store) OpenExtension(firstHeight uint64) (*Extension, error) {
	directory, endHeight := extensionDirectory{s.directory}, s.getExtensionEnd(firstHeight)
	if firstHeight >= endHeight {
		return nil, directory.removeFiles()
	}
	earlier, err := Open(directory, Options{Genesis: s.options.Genesis, AllowsRetries: s.options.AllowsRetries, KeepsHashes: s.options.KeepsHashes, segmentSpan: s.getSegmentSpan()})
	if err != nil {
		return nil, err
	}
	if earlier.FirstHeight() > firstHeight {
		// These blocks were fetched for a shorter retention.
		if err := errors.Join(earlier.Close(), directory.removeFiles()); err != nil {
			return nil, err
		}
		return s.OpenExtension(firstHeight)
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.earlier = earlier
	return &Extension{target: s, earlier: earlier, firstHeight: firstHeight, endHeight: endHeight}, nil
}

func (s *Store) getExtensionEnd(firstHeight uint64) uint64 {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if firstHeight < s.firstHeight {
		return s.firstHeight
	}
	return min(s.unexpiredMarker.height, s.tip.Height+1)
}

// GetEndHeight returns the first height that Append does not take.
func (e *Extension) GetEndHeight() uint64 { return e.endHeight }

// GetNextHeight returns the height that Append takes. The first is the predecessor of the
// extension's blocks, if they have one.
func (e *Extension) GetNextHeight() uint64 {
	if height := e.earlier.Tip().Height; height > 0 {
		return height + 1
	}
	return max(e.firstHeight-1, 1)
}

// Append is Store.Append for the block of GetNextHeight.
func (e *Extension) Append(block *ledger.Block, tip ledger.Tip) error {
	if e.earlier.Tip().Height == 0 && e.firstHeight > 1 {
		return e.earlier.SkipTo(&ledger.Checkpoint{Transitions: e.target.GetTransitions(tip.Height), Header: block.Header, Certificate: block.Certificate})
	}
	return e.earlier.Append(block, tip)
}

// IsComplete reports whether the extension has every block below the store.
func (e *Extension) IsComplete() bool { return e.GetNextHeight() >= e.endHeight }

// Commit makes a complete extension a part of the store, or deletes it if the store has its blocks or was
// pruned meanwhile. It may be repeated after an error.
func (e *Extension) Commit() error {
	s := e.target
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.unexpiredMarker.storeHeight(s.directory, min(s.unexpiredMarker.height, e.firstHeight)); err != nil {
		return err
	}
	if s.firstHeight == e.endHeight {
		if err := cmp.Or(s.getWriteError(), e.checkLink(), e.earlier.Sync(), e.earlier.closeActiveFile()); err != nil {
			return err
		}
		if err := s.copyHashRecords(e.earlier, e.earlier.firstHeight, e.endHeight); err != nil {
			return err
		}
		if err := e.moveSegments(); err != nil {
			return err
		}
	}
	return errors.Join(e.earlier.Close(), extensionDirectory{s.directory}.removeFiles())
}

func (e *Extension) checkLink() error {
	s, actual := e.target, e.earlier.Tip()
	expectedHash := s.tip.Hash
	if s.firstHeight <= s.tip.Height {
		first, err := s.ReadBlock(s.firstHeight)
		if err != nil {
			return err
		}
		expectedHash = first.Header.PreviousHash
	}
	if actual.Hash != expectedHash {
		return fmt.Errorf("block %d has hash %s, expected %s, the previous hash of the stored block %d", actual.Height, actual.Hash, expectedHash, s.firstHeight)
	}
	return nil
}

// moveSegments renames the last segment first. A restart before the marker has moved then finds
// a shorter extension, and removes the renamed files as pruned.
func (e *Extension) moveSegments() error {
	s, moved := e.target, slices.Clone(e.earlier.segments)
	for index, g := range slices.Backward(e.earlier.segments) {
		moved[index].last = min(g.last, s.firstHeight-1)
		suffixes := []string{blocksSuffix}
		if moved[index].hasOffsetsFile() {
			suffixes = append(suffixes, offsetsSuffix)
		}
		for _, suffix := range suffixes {
			name := s.getSegmentName(moved[index], suffix)
			s.obsoleteNames = slices.DeleteFunc(s.obsoleteNames, func(obsolete string) bool { return obsolete == name })
			if err := vfs.IgnoreNotExist(s.directory.Rename(extensionPrefix+s.getSegmentName(g, suffix), name)); err != nil {
				return err
			}
		}
	}
	if err := s.directory.Sync(); err != nil {
		return err
	}
	if err := s.firstMarker.storeHeight(s.directory, e.earlier.firstHeight); err != nil {
		return err
	}
	s.segments, s.firstHeight = append(moved, s.segments...), e.earlier.firstHeight
	s.publishContents()
	return nil
}

// extensionDirectory presents the files with extensionPrefix as a directory, since a vfs.FS
// cannot move a file to another one.
type extensionDirectory struct{ vfs.FS }

func (d extensionDirectory) Open(name string) (vfs.File, error) {
	return d.FS.Open(extensionPrefix + name)
}

func (d extensionDirectory) OpenOrCreate(name string) (vfs.File, error) {
	return d.FS.OpenOrCreate(extensionPrefix + name)
}

func (d extensionDirectory) Remove(name string) error { return d.FS.Remove(extensionPrefix + name) }

func (d extensionDirectory) Rename(oldName, newName string) error {
	return d.FS.Rename(extensionPrefix+oldName, extensionPrefix+newName)
}

func (d extensionDirectory) List() (names []string, err error) {
	allNames, err := d.FS.List()
	for _, name := range allNames {
		if name, hasPrefix := strings.CutPrefix(name, extensionPrefix); hasPrefix {
			names = append(names, name)
		}
	}
	return names, err
}

func (d extensionDirectory) removeFiles() error {
	names, err := d.List()
	for _, name := range slices.Backward(names) {
		err = errors.Join(err, d.Remove(name))
	}
	return err
}
