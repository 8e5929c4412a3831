package store

import (
	"context"
	"errors"
	"path"

	"meridian.example/meridian/internal/storage/vfs"
)

// FindSharedHeight returns the end of the complete segments, from the first on, that both stores
// hold intact, or 0. It reads all of them. The error matches ErrCorrupt if the next one is damaged in base.
func (s *Store) FindSharedHeight(ctx context.Context, base *Store) (sharedHeight uint64, err error) {
	for height := s.FirstHeight(); ctx.Err() == nil; height = sharedHeight + 1 {
		own, ownErr := s.findSegment(height)
		other, otherErr := base.findSegment(height)
		if ownErr != nil || otherErr != nil || own != other || own.last >= min(s.Tip().Height, base.Tip().Height) {
			break
		}
		if err := base.checkSegment(own); err != nil {
			return sharedHeight, err
		}
		ownBlock, ownErr := s.loadBlock(own.last)
		otherBlock, otherErr := base.loadBlock(own.last)
		if ownErr != nil || otherErr != nil || ownBlock.Header != otherBlock.Header || s.checkSegment(own) != nil {
			break
		}
		sharedHeight = own.last
	}
	return sharedHeight, ctx.Err()
}

// checkSegment verifies the checksum of each block of a complete segment.
func (s *Store) checkSegment(g segment) (err error) {
	reader := blockReader{store: s}
	defer reader.closeFile()
	var buffer []byte
	for height := g.first; height <= g.last && err == nil; height++ {
		buffer, err = reader.readEncoded(height, buffer)
		err = s.classifyReadError(height, err)
	}
	return err
}

// CopyFiles durably copies the store, without its entry index, to the empty directory
// destination. It passes the files of the segments up to sharedHeight to linkFile instead.
// A running node may append and prune meanwhile: the copy has every block that was stored
// before the call and is still retained after it.
func (s *Store) CopyFiles(ctx context.Context, destination vfs.FS, sharedHeight uint64, linkFile func(name string) error) error {
	allNames, err := s.directory.List()
	if err != nil {
		return err
	}
	var names []string
	for _, name := range allNames {
		if g, isSegment := s.parseSegmentName(name, path.Ext(name)); isSegment && g.last > sharedHeight || s.isHashesName(name) {
			names = append(names, name)
		} else if isSegment {
			if err := linkFile(name); err != nil && IsSegmentName(name) {
				return err // Only offsets can be rebuilt.
			}
		}
	}
	// Transitions are written before their blocks, so they are copied after them.
	for _, name := range append(append(names, s.getSnapshotName(), s.getWindowName(), s.getHeaderVersionName(2), s.getHeaderVersionName(3)), s.getTransitionsNames()...) {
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
	// Height 1 needs no marker. With one, a part of the copy could satisfy isEmptyStore.
	first := marker{prefix: s.prefix, suffix: firstSuffix, height: 1}
	synced := marker{prefix: s.prefix, suffix: syncedSuffix}
	// A marker above the tip is the only evidence of lost blocks, so the copy keeps it.
	syncedHeight := max(s.Tip().Height, s.getSyncedHeight())
	return errors.Join(first.storeHeight(destination, firstHeight), vfs.WriteFile(destination, synced.formatName(syncedHeight), nil), destination.Sync())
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
