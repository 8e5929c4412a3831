package store

import (
	"context"
	"errors"
	"path"

	"meridian.example/meridian/internal/storage/vfs"
)

// CopyFiles durably copies the store, without its entry index, to the empty
// directory destination. A running node may append and prune meanwhile: the copy
// has every block that was stored before the call and is still retained after it.
func (s *Store) CopyFiles(ctx context.Context, destination vfs.FS) error {
	allNames, err := s.directory.List()
	if err != nil {
		return err
	}
	var names []string
	for _, name := range allNames {
		if _, isSegment := s.parseSegmentName(name, path.Ext(name)); isSegment {
			names = append(names, name)
		}
	}
	// Transitions are written before their blocks, so they are copied after them.
	for _, name := range append(append(names, s.getSnapshotName(), s.getWindowName(), s.getHeaderVersionName()), s.getTransitionsNames()...) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := vfs.IgnoreNotExist(vfs.CopyFile(s.directory, destination, name)); err != nil {
			return err
		}
	}
	firstHeight, err := s.readFirstHeight()
	if err != nil {
		return err
	}
	first := marker{prefix: s.prefix, suffix: firstSuffix}
	synced := marker{prefix: s.prefix, suffix: syncedSuffix}
	return errors.Join(first.storeHeight(destination, firstHeight), synced.storeHeight(destination, s.Tip().Height), destination.Sync())
}

// readFirstHeight is FirstHeight after any pruning by another process.
func (s *Store) readFirstHeight() (uint64, error) {
	names, err := s.directory.List()
	first := marker{prefix: s.prefix, suffix: firstSuffix}
	for _, name := range names {
		first.loadHeight(name)
	}
	return max(first.height, s.FirstHeight()), err
}
