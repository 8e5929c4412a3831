// Package backup checks and copies the data directory of a replica or a member.
// A backup has the layout of a data directory, but large private files are split into parts.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Report describes a data directory.
type Report struct {
	Ledger store.Report `json:"ledger"`
	// HasConsensusState is false for a member, a backup and a replica's lost disk.
	HasConsensusState bool `json:"has_consensus_state"`
	// QueuedEntryCount is the number of entries that wait in a member's outbox.
	QueuedEntryCount int `json:"queued_entry_count"`
	// Problems has one message per damaged part.
	Problems []string `json:"problems"`
}

// openSource opens a data directory that may be in use, and its ledger.
func openSource(path string, genesis *ledger.Genesis) (vfs.FS, *store.Store, error) {
	root, err := vfs.OpenReadOnly(path)
	if err != nil {
		return nil, nil, err
	}
	if _, err := root.Sub(datadir.StagingName); err == nil {
		return nil, nil, fmt.Errorf("%s has the subdirectory %q of an interrupted backup or restore: repeat that command", path, datadir.StagingName)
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

// Check verifies the chain at path against genesis, and the checksums of the
// consensus state and a member's logs. It modifies nothing, so the node may run.
func Check(ctx context.Context, path string, genesis *ledger.Genesis) (*Report, error) {
	return checkFrom(ctx, path, genesis, 1)
}

// checkFrom is Check without the blocks below fromHeight.
func checkFrom(ctx context.Context, path string, genesis *ledger.Genesis, fromHeight uint64) (*Report, error) {
	root, blocks, err := openSource(path, genesis)
	if err != nil {
		return nil, err
	}
	report := &Report{Problems: []string{}}
	report.Ledger, err = blocks.VerifyFrom(ctx, fromHeight)
	if err != nil {
		return nil, err
	}
	for _, damage := range report.Ledger.Damage {
		report.Problems = append(report.Problems, fmt.Sprintf("%s: blocks %d to %d: %s", datadir.LedgerName, damage.FirstHeight, damage.LastHeight, damage.Cause))
	}
	report.addProblem(datadir.ConsensusName, report.checkConsensusState(root))
	report.addProblem(datadir.OutboxName, report.checkOutbox(root, genesis))
	for _, name := range []string{datadir.InboxName, datadir.SentName} {
		report.addProblem(name, checkArchive(root, name))
	}
	return report, nil
}

// addProblem ignores a part that this kind of node lacks.
func (r *Report) addProblem(name string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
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

func (r *Report) checkOutbox(root vfs.FS, genesis *ledger.Genesis) error {
	directory, err := root.Sub(datadir.OutboxName)
	if err != nil {
		return err
	}
	r.QueuedEntryCount, err = outbox.CheckLog(directory, genesis.LedgerID())
	return err
}

func checkArchive(root vfs.FS, name string) error {
	directory, err := root.Sub(name)
	if err != nil {
		return err
	}
	return archive.CheckLog(joinedDirectory{directory})
}
