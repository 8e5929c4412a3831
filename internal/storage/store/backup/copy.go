package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"meridian.example/meridian/internal/storage/cold"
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
// datadir.GetBackupPolicy selects the files.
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

func isVerified(path string) bool { return hasFile(path, verifiedName) }

func (c copier) copyAndCheck(ctx context.Context) (*Report, error) {
	return retryAfterSplit(ctx, c.sourcePath, func(hasSplit func() bool) (*Report, error) { return c.attemptCopy(ctx, hasSplit) })
}

func (c copier) attemptCopy(ctx context.Context, hasSplit func() bool) (*Report, error) {
	source, blocks, err := openSource(c.sourcePath, c.layout.Genesis)
	if err != nil {
		return nil, err
	}
	destination, err := vfs.OpenDirectory(c.destinationPath)
	if err != nil {
		return nil, err
	}
	defer destination.Close()
	if err := c.revertPublication(destination); err != nil {
		return nil, err
	}
	if err := c.checkEmpty(); err != nil {
		if report := c.findFinishedCopy(ctx, source, blocks); report != nil {
			return report, nil
		}
		return nil, cmp.Or(ctx.Err(), err)
	}
	report, err := c.stageAndCheck(ctx, source, destination, blocks)
	if err != nil || len(report.Problems) > 0 && (c.isDamageRefused || hasSplit()) {
		return report, errors.Join(err, os.RemoveAll(c.getStagingPath()), destination.Sync())
	}
	return report, c.publishCopy(destination)
}

// stageAndCheck fills the staging directory. The report also has the damage that only the source shows.
func (c copier) stageAndCheck(ctx context.Context, source, destination vfs.FS, blocks *store.Store) (*Report, error) {
	var sourceReport Report
	if err := c.layout.checkUncopiedFiles(ctx, c.sourcePath, c.partSize > 0, &sourceReport); err != nil {
		return nil, err
	}
	sharedHeight, baseProblem, err := c.findSharedHeight(ctx, blocks)
	if err != nil {
		return nil, err
	}
	if err := os.RemoveAll(c.getStagingPath()); err != nil {
		return nil, err
	}
	staging, err := destination.Sub(datadir.StagingName)
	if err != nil {
		return nil, err
	}
	if err := c.stageCopy(ctx, source, staging, blocks, sharedHeight); err != nil {
		return nil, err
	}
	report, err := c.layout.checkFrom(ctx, c.getStagingPath(), sharedHeight+1)
	if err != nil {
		return nil, err
	}
	report.Problems, report.BaseProblem = append(report.Problems, sourceReport.Problems...), baseProblem
	if c.partSize > 0 && len(report.Problems) == 0 {
		err = errors.Join(c.layout.writeManifest(ctx, staging, c.getStagingPath()), vfs.WriteFile(staging, verifiedName, nil))
	} else if c.partSize == 0 {
		err = c.markRestoredOutbox(staging)
	}
	return report, errors.Join(err, staging.Sync())
}

// markRestoredOutbox also covers a backup of an earlier release, or of an unused outbox.
func (c copier) markRestoredOutbox(staging vfs.FS) error {
	if _, err := os.Stat(filepath.Join(c.getStagingPath(), datadir.OutboxName)); err != nil {
		return vfs.IgnoreNotExist(err)
	}
	outbox, err := staging.Sub(datadir.OutboxName)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(outbox, datadir.AcknowledgedName, nil)
}

func (c copier) findSharedHeight(ctx context.Context, blocks *store.Store) (sharedHeight uint64, baseProblem string, err error) {
	if c.basePath == "" {
		return 0, "", nil
	}
	_, base, err := openSource(c.basePath, c.layout.Genesis)
	if err != nil {
		return 0, "", fmt.Errorf("base: %w", err)
	}
	if !isVerified(c.basePath) {
		return 0, "", fmt.Errorf("base %s is not a backup that was created without damage; make a backup without a base", c.basePath)
	}
	sharedHeight, err = blocks.FindSharedHeight(ctx, base)
	if errors.Is(err, store.ErrCorrupt) {
		return sharedHeight, err.Error(), nil
	}
	return sharedHeight, "", err
}

func (c copier) stageCopy(ctx context.Context, source, staging vfs.FS, blocks *store.Store, sharedHeight uint64) error {
	root := &directoryCopier{storedDirectory{FS: source}, staging, c.basePath, c.getStagingPath(), c.partSize}
	if err := root.copySelectedFiles(ctx, func(string) bool { return true }); err != nil {
		return err
	}
	// The ledger comes first, so that it is not pruned past the copied scan positions.
	err := root.copySubdirectory(datadir.LedgerName, func(d *directoryCopier) error {
		return errors.Join(blocks.CopyFiles(ctx, d.destination, sharedHeight, d.linkFile), d.copySelectedFiles(ctx, datadir.IsMarker))
	})
	if err == nil {
		err = root.copySubdirectory(datadir.ColdName, func(d *directoryCopier) error {
			return d.copyArchive(ctx, cold.Archive{Window: blocks}.ListDirectories())
		})
	}
	for _, private := range c.layout.PrivateDirectories {
		if err == nil {
			err = root.copySubdirectory(private.Name, func(d *directoryCopier) error { return d.copyPrivateFiles(ctx, private) })
		}
	}
	return err
}
