package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// memberDirectories lists a member's private directories. In each, one file commits
// the lengths of the others, which only grow, so copying it first gives a
// consistent result.
var memberDirectories = []struct{ name, commitFileName string }{{outboxName, "log"}, {inboxName, "state"}}

// Copy copies the data directory at sourcePath, whose node may run, to the empty or
// absent directory destinationPath, and returns the result of checking the copy.
//
// It omits the consensus state. Old votes would make a restored replica claim
// knowledge that it has lost; without them it recovers like one with a new disk.
func Copy(ctx context.Context, sourcePath, destinationPath string, genesis *ledger.Genesis) (*Report, error) {
	source, blocks, err := openSource(sourcePath, genesis)
	if err != nil {
		return nil, err
	}
	destination, err := vfs.OpenDirectory(destinationPath)
	if err != nil {
		return nil, err
	}
	defer destination.Close()
	if err := checkEmpty(destinationPath); err != nil {
		return nil, err
	}
	stagingPath := filepath.Join(destinationPath, stagingName)
	var report *Report
	if err = stageCopy(ctx, source, blocks, stagingPath); err == nil {
		report, err = Check(ctx, stagingPath, genesis)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(stagingPath))
	}
	for _, name := range []string{outboxName, inboxName, ledgerName} {
		if err := vfs.IgnoreNotExist(os.Rename(filepath.Join(stagingPath, name), filepath.Join(destinationPath, name))); err != nil {
			return nil, err
		}
	}
	return report, errors.Join(os.RemoveAll(stagingPath), destination.Sync())
}

func checkEmpty(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if !slices.Contains([]string{vfs.LockFileName, stagingName, "lost+found"}, entry.Name()) {
			return fmt.Errorf("destination %s is not empty: move %q out of it, or choose another directory", path, entry.Name())
		}
	}
	return err
}

func stageCopy(ctx context.Context, source vfs.FS, blocks *store.Store, stagingPath string) error {
	if err := os.RemoveAll(stagingPath); err != nil {
		return err
	}
	staging, err := vfs.OpenDirectory(stagingPath)
	if err != nil {
		return err
	}
	defer staging.Close()
	directory, err := staging.Sub(ledgerName)
	if err != nil {
		return err
	}
	// The ledger comes first, so that it is not pruned past the copied cursors of
	// the outbox and the inbox.
	if err := blocks.CopyFiles(ctx, directory); err != nil {
		return fmt.Errorf("copy %s: %w", ledgerName, err)
	}
	for _, private := range memberDirectories {
		if err := copyDirectory(source, staging, private.name, private.commitFileName); err != nil {
			return fmt.Errorf("copy %s: %w", private.name, err)
		}
	}
	return nil
}

// copyDirectory omits subdirectories, which hold only rebuildable indexes.
func copyDirectory(sourceRoot, destinationRoot vfs.FS, directoryName, commitFileName string) error {
	source, err := sourceRoot.Sub(directoryName)
	if err != nil {
		return vfs.IgnoreNotExist(err)
	}
	destination, err := destinationRoot.Sub(directoryName)
	if err != nil {
		return err
	}
	if err := vfs.IgnoreNotExist(vfs.CopyFile(source, destination, commitFileName)); err != nil {
		return err
	}
	names, err := source.List()
	if err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == commitFileName }) {
		if err := vfs.IgnoreNotExist(vfs.CopyFile(source, destination, name)); err != nil {
			return err
		}
	}
	return destination.Sync()
}
