package backup

// An interrupted transfer delivers a backup's files in any order, so the manifest may be missing too.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

const transferProblemName = "incomplete copy"

func hasFile(path ...string) bool {
	_, err := os.Stat(filepath.Join(path...))
	return err == nil
}

// mayBeFinished reports whether the backup at path has the files by which its release ended one. The
// second release introduced owner markers and verifiedName, and the third its own marker and the manifest.
func mayBeFinished(path string) bool {
	if datadir.HasReleaseMarker(path) {
		return hasFile(path, datadir.ManifestName)
	}
	_, isMarked := datadir.FindRole(path)
	return !isMarked || isVerified(path)
}

// mayBeRestored reports whether path has the files of a release's restore: the lock file and the owner
// markers, but neither of the files that end a backup.
func mayBeRestored(path string) bool {
	for _, name := range []string{".", datadir.LedgerName, datadir.OutboxName} {
		entries, err := os.ReadDir(filepath.Join(path, name))
		if err == nil && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return datadir.IsMarker(entry.Name()) }) {
			return false
		}
	}
	return hasFile(path, vfs.LockFileName) && !isVerified(path) && !hasFile(path, datadir.ManifestName)
}

// checkTransfer refuses a copy whose ledger or outbox may be short or empty only because files are missing.
func checkTransfer(root vfs.FS, mayBeComplete bool) error {
	blocks, err := root.Sub(datadir.LedgerName)
	if err != nil || store.HasIndex(blocks) { // No copy has an index.
		return err
	}
	hasMarker, err := store.CheckSyncedMarker(blocks, mayBeComplete)
	if err != nil {
		return fmt.Errorf("%s: %w", datadir.LedgerName, err)
	}
	outbox, err := storedDirectory{FS: root}.openSubdirectory(datadir.OutboxName)
	hasOutbox, isUsed := err == nil, false
	if hasOutbox {
		isUsed, err = outbox.hasCompletedWrite()
	}
	switch {
	case vfs.IgnoreNotExist(err) != nil || isUsed:
		return err
	case !hasMarker:
		return errors.New("it has neither blocks nor submissions, and does not show that the node had none; if so, start the node on an empty data_dir")
	case !hasOutbox || mayBeComplete:
		return nil
	}
	if count, err := vfs.ReadFile(outbox, datadir.AcknowledgedName); err == nil && len(count) == 0 {
		return nil // A restore has emptied that file.
	}
	return errors.New(datadir.OutboxName + ": it has no log, and no manifest shows that it was unused")
}
