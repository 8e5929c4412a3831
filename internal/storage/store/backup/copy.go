package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

// verifiedName is an empty file in a backup whose check found no damage.
const verifiedName = "verified-v1"

// copier copies a data directory or a backup. The fields are as in directoryCopier.
type copier struct {
	layout                                Layout
	sourcePath, basePath, destinationPath string
	partSize                              int64
	// isDamageRefused discards a copy that has a problem.
	isDamageRefused bool
}

// Create copies the data directory at sourcePath, whose node may run, to the empty or absent
// directory destinationPath, and returns the result of checking the copy. basePath is "" or an
// earlier backup: what that holds is hard-linked, and only the checksums of its blocks are verified again.
//
// It omits the consensus state. Old votes would make a restored replica claim
// knowledge that it has lost; without them it recovers like one with a new disk.
func (l Layout) Create(ctx context.Context, sourcePath, basePath, destinationPath string) (*Report, error) {
	return copier{l, sourcePath, basePath, destinationPath, defaultPartSize, false}.copyAndCheck(ctx)
}

// Restore copies the backup at sourcePath to the empty or absent data directory
// destinationPath, and returns the result of checking that. If the report has a problem, the
// directory stays empty.
func (l Layout) Restore(ctx context.Context, sourcePath, destinationPath string) (*Report, error) {
	return copier{layout: l, sourcePath: sourcePath, destinationPath: destinationPath, isDamageRefused: true}.copyAndCheck(ctx)
}

// RestoreDamaged is like Restore, but keeps a copy with problems. It is for a node's only backup.
func (l Layout) RestoreDamaged(ctx context.Context, sourcePath, destinationPath string) (*Report, error) {
	return copier{layout: l, sourcePath: sourcePath, destinationPath: destinationPath}.copyAndCheck(ctx)
}

func (c copier) getStagingPath() string { return filepath.Join(c.destinationPath, datadir.StagingName) }

func (c copier) copyAndCheck(ctx context.Context) (*Report, error) {
	source, blocks, err := openSource(c.sourcePath, c.layout.Genesis)
	if err != nil {
		return nil, err
	}
	sourceProblems, err := c.layout.checkManifest(ctx, source)
	if err != nil {
		return nil, err
	}
	sharedHeight, baseProblem, err := c.findSharedHeight(ctx, blocks)
	if err != nil {
		return nil, err
	}
	destination, err := vfs.OpenDirectory(c.destinationPath)
	if err != nil {
		return nil, err
	}
	defer destination.Close()
	if err := checkEmpty(c.destinationPath); err != nil {
		return nil, err
	}
	var report *Report
	if err = c.stageCopy(ctx, source, blocks, sharedHeight); err == nil {
		report, err = c.layout.checkFrom(ctx, c.getStagingPath(), sharedHeight+1)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(c.getStagingPath()))
	}
	report.Problems, report.BaseProblem = append(report.Problems, sourceProblems...), baseProblem
	if c.isDamageRefused && len(report.Problems) > 0 {
		return report, errors.Join(os.RemoveAll(c.getStagingPath()), destination.Sync())
	}
	if err = c.publishCopy(); err == nil && c.partSize > 0 && len(report.Problems) == 0 {
		err = errors.Join(c.layout.writeManifest(ctx, destination, c.destinationPath), vfs.WriteFile(destination, verifiedName, nil))
	}
	return report, errors.Join(err, destination.Sync())
}

func (c copier) findSharedHeight(ctx context.Context, blocks *store.Store) (sharedHeight uint64, baseProblem string, err error) {
	if c.basePath == "" {
		return 0, "", nil
	}
	_, base, err := openSource(c.basePath, c.layout.Genesis)
	if err != nil {
		return 0, "", fmt.Errorf("base: %w", err)
	}
	if _, err := os.Stat(filepath.Join(c.basePath, verifiedName)); err != nil {
		return 0, "", fmt.Errorf("base %s is not a backup that was created without damage; make a backup without a base: %w", c.basePath, err)
	}
	sharedHeight, err = blocks.FindSharedHeight(ctx, base)
	if errors.Is(err, store.ErrCorrupt) {
		return sharedHeight, err.Error(), nil
	}
	return sharedHeight, "", err
}

func checkEmpty(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if !slices.Contains([]string{vfs.LockFileName, datadir.StagingName, "lost+found"}, entry.Name()) {
			return fmt.Errorf("destination %s is not empty: move %q out of it, or choose another directory", path, entry.Name())
		}
	}
	return err
}

func (c copier) publishCopy() error {
	entries, err := os.ReadDir(c.getStagingPath())
	for _, entry := range entries {
		if err == nil && entry.Name() != vfs.LockFileName {
			err = os.Rename(filepath.Join(c.getStagingPath(), entry.Name()), filepath.Join(c.destinationPath, entry.Name()))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(c.getStagingPath())
}

func (c copier) stageCopy(ctx context.Context, source vfs.FS, blocks *store.Store, sharedHeight uint64) error {
	if err := os.RemoveAll(c.getStagingPath()); err != nil {
		return err
	}
	staging, err := vfs.OpenDirectory(c.getStagingPath())
	if err != nil {
		return err
	}
	defer staging.Close()
	root := &directoryCopier{source, staging, c.basePath, c.getStagingPath(), c.partSize}
	if err := root.copySelectedFiles(ctx, isRootFile); err != nil {
		return err
	}
	// The ledger comes first, so that it is not pruned past the copied scan positions.
	err = root.copySubdirectory(datadir.LedgerName, func(d *directoryCopier) error {
		return errors.Join(blocks.CopyFiles(ctx, d.destination, sharedHeight, d.linkFile), d.copySelectedFiles(ctx, datadir.IsMarker))
	})
	for _, private := range c.layout.PrivateDirectories {
		if err == nil {
			err = root.copySubdirectory(private.Name, func(d *directoryCopier) error { return d.copyPrivateFiles(ctx, private.CommitFileNames) })
		}
	}
	return err
}

// isRootFile selects the owner markers and the evidence of forks.
func isRootFile(name string) bool { return datadir.IsMarker(name) || strings.HasPrefix(name, "fork-") }
