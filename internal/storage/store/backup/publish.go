package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

// A copy is built and checked in the staging directory, and then published: its entries move up
// into the destination, which may be a mount point and so cannot be renamed itself. No node or
// command uses a directory that has a staging directory.

// publicationName is a file in the staging directory with the JSON array of the entries to publish.
// It tells a repeated command which entries of the destination are its own.
const publicationName = "publishing-v1.json"

// listPublicationSteps returns the steps that publish the staged copy. The command can be repeated
// after any prefix of them.
func (c copier) listPublicationSteps(destination vfs.FS) ([]func() error, error) {
	entries, err := os.ReadDir(c.getStagingPath())
	if err != nil {
		return nil, err
	}
	var names, lastNames []string
	for _, entry := range entries {
		if entry.Name() == verifiedName {
			lastNames = append(lastNames, entry.Name())
		} else {
			names = append(names, entry.Name())
		}
	}
	names = append(names, lastNames...)
	encoded, err := json.Marshal(names)
	listPath := filepath.Join(c.getStagingPath(), publicationName)
	steps := []func() error{func() error { return vfs.WriteFileAtomically(listPath, encoded, 0o600) }}
	for _, name := range names {
		steps = append(steps, func() error {
			return os.Rename(filepath.Join(c.getStagingPath(), name), filepath.Join(c.destinationPath, name))
		})
	}
	return append(steps, destination.Sync, func() error { return os.Remove(listPath) }, func() error { return os.Remove(c.getStagingPath()) }, destination.Sync), err
}

func (c copier) publishCopy(destination vfs.FS) error {
	steps, err := c.listPublicationSteps(destination)
	for ; err == nil && len(steps) > 0; steps = steps[1:] {
		err = steps[0]()
	}
	return err
}

// revertPublication moves the entries of an unfinished publication back into the staging directory.
func (c copier) revertPublication(destination vfs.FS) error {
	listPath := filepath.Join(c.getStagingPath(), publicationName)
	var names []string
	encoded, err := os.ReadFile(listPath)
	if errors.Is(err, fs.ErrNotExist) {
		_ = syscall.Rmdir(c.getStagingPath()) // succeeds only before the first entry is staged, or after the last is published
		return nil
	}
	if err := cmp.Or(err, json.Unmarshal(encoded, &names)); err != nil {
		return fmt.Errorf("read %s: %w", listPath, err)
	}
	for _, name := range slices.Backward(names) {
		stagedPath := filepath.Join(c.getStagingPath(), filepath.Base(name))
		if _, err := os.Lstat(stagedPath); errors.Is(err, fs.ErrNotExist) {
			if err := os.Rename(filepath.Join(c.destinationPath, filepath.Base(name)), stagedPath); vfs.IgnoreNotExist(err) != nil {
				return err
			}
		}
	}
	if err := destination.Sync(); err != nil {
		return err
	}
	return os.Remove(listPath)
}

// checkEmpty returns an error unless the destination can take a copy.
func (c copier) checkEmpty() error {
	if isVerified(c.destinationPath) {
		return fmt.Errorf("destination %s is not empty: it holds a finished backup; choose another directory for a new one", c.destinationPath)
	}
	entries, err := os.ReadDir(c.destinationPath)
	for _, entry := range entries {
		if !slices.Contains([]string{vfs.LockFileName, datadir.StagingName, lostAndFoundName}, entry.Name()) {
			return fmt.Errorf("destination %s is not empty: move %q out of it, or choose another directory", c.destinationPath, entry.Name())
		}
	}
	return err
}

// lostAndFoundName is the only entry of a new ext4 file system.
const lostAndFoundName = "lost+found"

// findFinishedCopy returns the report of the destination if that is an unused and intact copy of the
// source as it is now, and otherwise nil. A command that is killed just before its exit leaves one.
func (c copier) findFinishedCopy(ctx context.Context, source vfs.FS, blocks *store.Store) *Report {
	if isVerified(c.destinationPath) != (c.partSize > 0) || isUsedByNode(c.destinationPath) {
		return nil
	}
	destination, copiedBlocks, err := openSource(c.destinationPath, c.layout.Genesis)
	if err != nil || copiedBlocks.Tip().Hash != blocks.Tip().Hash || copiedBlocks.FirstHeight() != blocks.FirstHeight() {
		return nil
	}
	expected, sourceErr := c.layout.hashContents(ctx, source)
	actual, err := c.layout.hashContents(ctx, destination)
	if sourceErr != nil || err != nil || !maps.Equal(expected, actual) {
		return nil
	}
	var report *Report
	for _, path := range []string{c.sourcePath, c.destinationPath} {
		if report, err = c.layout.Check(ctx, path); err != nil || len(report.Problems) > 0 {
			return nil
		}
	}
	return report
}

// isUsedByNode reports whether the directory at path may have an entry that only a node creates.
func isUsedByNode(path string) bool {
	return fs.WalkDir(os.DirFS(path), ".", func(name string, _ fs.DirEntry, err error) error {
		switch {
		case name == lostAndFoundName:
			return fs.SkipDir
		case name != vfs.LockFileName && datadir.GetBackupPolicy(name) == datadir.PolicyOmitted:
			return fs.ErrExist
		}
		return err
	}) != nil
}
