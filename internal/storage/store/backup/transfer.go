package backup

// An interrupted transfer delivers a backup's files in any order, so the manifest may be missing too.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

const transferProblemName = "incomplete copy"

func hasFile(path ...string) bool {
	_, err := os.Stat(filepath.Join(path...))
	return err == nil
}

// checkTransfer refuses the copy at path if its ledger or outbox may be short or absent only because files are missing.
// With isLedgerOnly, the caller needs only its blocks.
func (l Layout) checkTransfer(root vfs.FS, path string, isLedgerOnly bool) error {
	blocks, err := root.Sub(datadir.LedgerName)
	if err != nil || store.HasIndex(blocks) { // No copy has an index.
		return err
	}
	hasMarker, err := store.CheckSyncedMarker(blocks)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", datadir.LedgerName, err)
	case l.IsAssumedComplete || hasFile(path, datadir.RestoredName):
		return nil
	case !hasMarker:
		return newAmbiguityError(datadir.LedgerName + " has no blocks")
	case isLedgerOnly || hasFile(path, datadir.ManifestName):
		return nil
	}
	if role, isMarked := datadir.FindRole(path); role == datadir.RoleReplica && !isMarked {
		return newAmbiguityError("it has only a ledger, and no marker shows that it is a replica's")
	}
	outbox, err := storedDirectory{FS: root}.openSubdirectory(datadir.OutboxName)
	if err != nil {
		return vfs.IgnoreNotExist(err)
	}
	if isUsed, err := outbox.hasCompletedWrite(); err != nil || isUsed {
		return err
	}
	return newAmbiguityError(datadir.OutboxName + " has no log")
}

// newAmbiguityError describes files that are both a part of one backup and a release's complete copy of another node.
func newAmbiguityError(finding string) error {
	return errors.New(finding + ", so files may be missing; if it has all the files that an earlier release wrote, pass --assume-complete")
}
