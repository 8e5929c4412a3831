// Package backup checks and copies the data directory of a replica or a member.
// A backup has the layout of a data directory, but large private files are split into parts.
package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/meridian/internal/storage/cold"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Layout describes the data directories of one ledger.
type Layout struct {
	Genesis *ledger.Genesis
	// PrivateDirectories are a member's, in the order in which they must be copied.
	PrivateDirectories []PrivateDirectory
	// Bucket is a replica's cold archive. If it is nil, that is the subdirectory datadir.ColdName, if there is one.
	Bucket cold.Bucket
}

// findArchive returns the cold archive of the directory at path, whose ledger is blocks.
func (l Layout) findArchive(path string, blocks *store.Store) (_ cold.Archive, exists bool) {
	if l.Bucket != nil {
		return cold.Archive{Bucket: l.Bucket, Window: blocks}, true
	}
	return cold.Archive{Bucket: cold.DirectoryBucket(filepath.Join(path, datadir.ColdName)), Window: blocks}, hasFile(path, datadir.ColdName)
}

// PrivateDirectory is a subdirectory that only a member has. One file commits the lengths of the
// others, which only grow, so copying it first gives a consistent result.
type PrivateDirectory struct {
	Name string
	// CommitFileNames has the name of that file in each format version.
	CommitFileNames []string
	// IndexNames has the subdirectories that hold a hashindex which cannot be rebuilt.
	IndexNames []string
	// Check returns the damage in directory, which has that file, and may add to report.
	Check func(directory vfs.FS, report *Report) error
	// IsAbsentInFirstRelease means that a data directory without owner markers need not have it.
	IsAbsentInFirstRelease bool
	// IsEmptyUntilUsed means that only a manifest can show the loss of all its files.
	IsEmptyUntilUsed bool
}

// Report describes a data directory.
type Report struct {
	Ledger store.Report `json:"ledger"`
	// Archive is nil unless the blocks below Ledger were checked in a cold archive.
	Archive *store.Report `json:"archive,omitempty"`
	// HasConsensusState is false for a member, a backup and a replica's lost disk.
	HasConsensusState bool `json:"has_consensus_state"`
	// QueuedEntryCount is the number of entries that wait in a member's outbox.
	QueuedEntryCount int `json:"queued_entry_count"`
	// Problems has one message per damaged part.
	Problems []string `json:"problems"`
	// BaseProblem, unless empty, is damage in the base of a backup, which the backup does not share.
	BaseProblem string `json:"base_problem,omitempty"`
}

// checkFinished refuses the destination of an interrupted copy.
func checkFinished(path string) error {
	if _, err := os.Stat(filepath.Join(path, datadir.StagingName)); err == nil {
		return fmt.Errorf("%s has the subdirectory %q of an interrupted backup or restore: repeat that command", path, datadir.StagingName)
	}
	return nil
}

// openSource opens a data directory that may be in use, and its ledger.
func openSource(path string, genesis *ledger.Genesis) (vfs.FS, *store.Store, error) {
	root, err := vfs.OpenReadOnly(path)
	if err != nil {
		return nil, nil, err
	}
	if err := checkFinished(path); err != nil {
		return nil, nil, err
	}
	directory, err := root.Sub(datadir.LedgerName)
	if err != nil {
		return nil, nil, fmt.Errorf("%s is not a data directory: %w", path, err)
	}
	blocks, err := store.OpenReadOnly(directory, genesis)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return root, blocks, nil
}

// Check verifies the chain at path against the genesis, and the checksums of the
// consensus state and a member's files. It modifies nothing, so the node may run.
func (l Layout) Check(ctx context.Context, path string) (*Report, error) {
	return retryAfterSplit(ctx, path, func(func() bool) (*Report, error) {
		report, err := l.checkFrom(ctx, path, 1)
		if err != nil {
			return nil, err
		}
		return report, l.checkUncopiedFiles(ctx, path, true, report)
	})
}

// checkFrom is Check without checkUncopiedFiles and the blocks below fromHeight.
func (l Layout) checkFrom(ctx context.Context, path string, fromHeight uint64) (*Report, error) {
	root, blocks, err := openSource(path, l.Genesis)
	if err != nil {
		return nil, err
	}
	report, err := checkLedger(ctx, blocks, fromHeight)
	if err != nil {
		return nil, err
	}
	if archive, exists := l.findArchive(path, blocks); exists && archive.CountObjects() > 0 {
		archived, err := archive.Verify(ctx)
		if err != nil {
			return nil, fmt.Errorf("check the cold archive: %w", err)
		}
		report.Archive = &archived
		report.addDamage(datadir.ColdName, archived.Damage)
	}
	role, isMarked := datadir.FindRole(path)
	for _, private := range l.PrivateDirectories {
		if _, err := root.Sub(private.Name); role == datadir.RoleMember && (err == nil || isMarked || !private.IsAbsentInFirstRelease) {
			report.addProblem(private.Name, private.checkFiles(root, report))
		}
	}
	return report, nil
}

// checkUncopiedFiles is the part of Check whose evidence a copy of root lacks.
func (l Layout) checkUncopiedFiles(ctx context.Context, path string, mayBeDataDirectory bool, report *Report) error {
	root, err := vfs.OpenReadOnly(path)
	if err != nil {
		return err
	}
	err = report.checkConsensusState(root)
	report.addProblem(datadir.ConsensusName, vfs.IgnoreNotExist(err))
	if errors.Is(err, os.ErrNotExist) { // No copy has that file.
		report.addProblem(transferProblemName, checkTransfer(root, mayBeFinished(path) || mayBeDataDirectory && mayBeRestored(path)))
	}
	problems, err := l.checkManifest(ctx, root)
	report.Problems = append(report.Problems, problems...)
	return err
}

func checkLedger(ctx context.Context, blocks *store.Store, fromHeight uint64) (report *Report, err error) {
	report = &Report{Problems: []string{}}
	report.Ledger, err = blocks.VerifyFrom(ctx, fromHeight)
	if err != nil {
		return nil, err
	}
	report.addDamage(datadir.LedgerName, report.Ledger.Damage)
	return report, nil
}

func (r *Report) addDamage(name string, ranges []store.Damage) {
	for _, damage := range ranges {
		r.Problems = append(r.Problems, fmt.Sprintf("%s: blocks %d to %d: %s", name, damage.FirstHeight, damage.LastHeight, damage.Cause))
	}
}

func (r *Report) addProblem(name string, err error) {
	if err != nil {
		r.Problems = append(r.Problems, fmt.Sprintf("%s: %v", name, err))
	}
}

func (r *Report) checkConsensusState(root vfs.FS) error {
	data, err := store.ReadStateFile(root, datadir.ConsensusName)
	if r.HasConsensusState = data != nil; err == nil && data == nil {
		return errors.New("no slot is intact, so the replica must recover from its peers before it votes")
	}
	return err
}

func (d PrivateDirectory) checkFiles(root vfs.FS, report *Report) error {
	directory, err := storedDirectory{FS: root}.openSubdirectory(d.Name)
	if err != nil {
		return fmt.Errorf("a member needs this subdirectory: %w", err)
	}
	isUsed, err := directory.hasCompletedWrite()
	if err != nil {
		return err
	}
	names, err := directory.List()
	if err != nil {
		return err
	}
	if (isUsed || !d.IsEmptyUntilUsed) && !slices.ContainsFunc(names, d.isCommitFile) {
		return fmt.Errorf("file %q is missing", d.CommitFileNames[0])
	}
	return d.Check(joinedDirectory{directory}, report)
}

func (d PrivateDirectory) isCommitFile(name string) bool {
	return slices.Contains(d.CommitFileNames, name)
}
