// Package archive keeps the records that a member has received, or those that it has sent,
// for ever and with their proofs. It searches them and builds their receipts and disclosures.
// Package inbox fills it.
//
// Records are ordered by the position of the entry that completed or released them, and that position is
// their cursor, so an archive that is rebuilt from the ledger has the same order and cursors.
//
// Two files hold the data: an append-only log, and a commit file with the log's length. The
// index directory is derived from the log, and is rebuilt if it is damaged or missing. Memory
// use does not depend on the number of records, complete or not.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"meridian.example/meridian/internal/member/private/branch"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	// FormatVersion is the version of the log and the index. Version 1 was the inbox without proofs.
	FormatVersion = 2
	// CommitFileName is the file that a backup must copy before the others.
	CommitFileName = "commit"

	logFileName         = "log"
	replacedLogFileName = "log.replaced"

	// maxUnsavedBlockCount bounds how many blocks that added nothing are scanned again after a crash.
	maxUnsavedBlockCount = 32
)

var (
	// ErrDamaged reports that the archive cannot answer until it is rebuilt or restored (HTTP 503).
	ErrDamaged = errors.New("archive is damaged or incomplete")
	// ErrNotFound reports an unknown ID, or a disclosure without records (HTTP 404).
	ErrNotFound = errors.New("no such record is in this member's archive")
	// ErrPublic reports the disclosure of a public entry (HTTP 409).
	ErrPublic = errors.New("a public entry has no disclosure; its receipt shows the payload, and a proof of authorship the author")
	// ErrNoProof reports a record that was imported without its blocks (HTTP 410).
	ErrNoProof = errors.New("the record's blocks were pruned before this node kept proofs; its author or another recipient may still have them")

	errRebuilding   = fmt.Errorf("%w: it is being rebuilt", ErrDamaged)
	errIndexDamaged = fmt.Errorf("%w from its log", errRebuilding)
)

// Ledger is the part of *store.Store that an archive needs. Transitions are never pruned.
type Ledger interface {
	branch.Ledger
	GetTransitions(height uint64) []*ledger.Block
}

// Options configures an Archive.
type Options struct {
	// FS is the archive's directory. The caller closes it.
	FS     vfs.FS
	Ledger Ledger
	// Genesis verifies the shares that are received.
	Genesis *ledger.Genesis
	IsSent  bool
	// IsImporting means that a transaction can add records of pruned blocks, and is repeated after a crash.
	IsImporting bool
}

// Progress describes how far an archive covers the ledger.
type Progress struct {
	// Height is the last scanned block. It is 0 while the index is being rebuilt.
	Height      uint64
	RecordCount uint64
	// MissedHeight is the first height that was pruned between two scanned ones, or 0.
	MissedHeight uint64
	// SkippedHeight is the last height below Height that was never scanned, or 0.
	SkippedHeight uint64
	// IsBranchUnverified means that the ledger copy has yet to show that it has the scanned blocks.
	IsBranchUnverified bool
	// Err is the error of the latest scan.
	Err error
}

// Archive holds the records of one direction. One goroutine calls Update, Reset, SetScanError
// and Close; the other methods are safe for concurrent use.
type Archive struct {
	Reader

	options         Options
	index           index
	current         atomic.Pointer[snapshot]
	durableHeight   atomic.Uint64
	admissionHeight atomic.Uint64
	logDamage       atomic.Pointer[error]
	isIndexDamaged  atomic.Bool
	// isBranchUnverified is set only by Open, since the chain of an open ledger copy only grows.
	isBranchUnverified atomic.Bool

	// The remaining fields belong to the writing goroutine. state differs from commit.saved at
	// most in the scanned height.
	log    itemLog
	commit commitFile
	state  state
	// generation counts the times that the index or the log was emptied.
	generation     int
	isExtentLoaded bool
	isResetPending bool
	// retiredKeyRecords is nil until a transaction needs it.
	retiredKeyRecords *retiredKeyRecords
}

// Open opens or creates an archive. Its duration does not depend on the archive's size.
func Open(options Options) (*Archive, error) {
	options.FS = newCheckedDirectory(options.FS)
	a := &Archive{options: options, commit: commitFile{directory: options.FS}}
	a.Reader = Merge(a)
	a.current.Store(&snapshot{archive: a, changed: make(chan struct{})})
	if err := a.openFiles(); err != nil {
		return nil, errors.Join(err, a.closeFiles())
	}
	relation, _ := a.compareBranch() // VerifyBranch repeats the comparison and reports its error.
	a.isBranchUnverified.Store(relation == branch.RelationPending || relation == branch.RelationDiverged)
	// Damage is left to the scan, which may be able to repair it.
	if _, err := a.updateIndex(); err != nil && !errors.Is(a.reportDamage(err), ErrDamaged) {
		return nil, errors.Join(err, a.closeFiles())
	}
	return a, nil
}

func (a *Archive) openFiles() error {
	a.state = newState(a.options)
	hasState, err := a.commit.loadState(a.state)
	if err != nil {
		return err
	}
	if err := cmp.Or(a.index.openFiles(a.options.FS), a.openLog()); err != nil {
		return err
	}
	if hasState && a.commit.saved.IsPurgeCommitted {
		a.state = a.commit.saved
		if err := a.installPurgedLog(); err != nil {
			return err
		}
	} else if hasState {
		isOutdated, err := a.isCommitOutdated()
		if err != nil {
			return err
		}
		hasState = !isOutdated
	}
	if hasState {
		a.state = a.commit.saved
		a.durableHeight.Store(a.state.Coverage.Height)
		return nil
	}
	size, err := a.log.Size()
	if err != nil {
		return err
	}
	if size > 0 {
		return fmt.Errorf("%w: its file %q is missing or unreadable", ErrDamaged, CommitFileName)
	}
	return a.saveState(a.state)
}

func (a *Archive) openLog() error {
	file, err := a.options.FS.OpenOrCreate(logFileName)
	if err != nil {
		return err
	}
	if a.log.File != nil {
		_ = a.log.Close()
	}
	a.log = itemLog{file}
	return cmp.Or(file.DiscardCache(), a.options.FS.Sync())
}

// SetLogAside renames the log in directory, so that Open no longer fails with ErrDamaged for
// the lack of a commit file.
func SetLogAside(directory vfs.FS) error {
	file, err := directory.Open(logFileName)
	if err != nil {
		return vfs.IgnoreNotExist(err)
	}
	size, err := file.Size()
	if err := cmp.Or(err, file.Close()); err != nil || size == 0 {
		return err
	}
	return directory.Rename(logFileName, replacedLogFileName)
}

// Reset empties the archive, and keeps the old log under another name. After an error the next
// Update completes it.
func (a *Archive) Reset() error {
	a.isResetPending, a.isExtentLoaded = true, false
	a.durableHeight.Store(0)      // The blocks are needed also if saveState fails.
	gaps := a.state.Coverage.Gaps // No scan restores the outbox.
	a.state.Coverage, a.state.LogSize, a.state.HoldsOffset = Coverage{
		Gaps: Gaps{GapOutbox: gaps[GapOutbox], GapOutboxVersion1: gaps[GapOutboxVersion1]}, OutboxLossHeight: a.state.Coverage.OutboxLossHeight,
	}, 0, 0
	a.state.IsPurgeCommitted = false
	a.invalidateSnapshots()
	if err := a.saveState(a.state); err != nil {
		return err
	}
	if err := cmp.Or(SetLogAside(a.options.FS), a.openLog()); err != nil {
		return err
	}
	a.isResetPending, a.retiredKeyRecords = false, nil
	a.logDamage.Store(nil)
	return nil
}

func (a *Archive) saveState(next state) error {
	if err := a.commit.saveState(next); err != nil {
		return err
	}
	a.state = next
	a.durableHeight.Store(next.Coverage.Height)
	return nil
}

// Update calls fill with a transaction and commits it unless fill fails. Its records become
// visible once they are durable. If the index is incomplete, Update instead rebuilds a part of
// it and returns false. After an error the call can be repeated.
func (a *Archive) Update(fill func(*Transaction) error) (isCommitted bool, err error) {
	defer a.index.closeKeyFiles()
	isReady, err := a.prepareFiles()
	if err != nil || !isReady {
		return false, a.reportDamage(err)
	}
	transaction := newTransaction(a)
	err = fill(transaction)
	if err == nil {
		err = a.commitTransaction(transaction)
	}
	return err == nil, a.reportDamage(err)
}

func (a *Archive) prepareFiles() (isReady bool, err error) {
	if err := a.repairCommit(); err != nil {
		return false, err
	}
	return a.updateIndex()
}

// repairCommit makes the commit file and the log agree with the state after an error.
func (a *Archive) repairCommit() (err error) {
	switch {
	case a.isResetPending:
		err = a.Reset()
	case a.commit.isUncertain:
		// The failed save may have committed the bytes that are about to be overwritten.
		err = a.saveState(a.state)
	}
	if err != nil {
		return err
	}
	return a.installPurgedLog()
}

func (a *Archive) commitTransaction(transaction *Transaction) error {
	next := a.state
	next.Coverage, next.LogSize = transaction.Coverage, transaction.logSize
	next.HoldsOffset, next.Features = transaction.holdsOffset, transaction.features
	if next.LogSize > a.state.LogSize {
		if err := a.log.Sync(); err != nil {
			return errors.Join(err, a.log.DiscardCache())
		}
	}
	advanced := a.commit.saved
	advanced.Coverage.Height = min(next.Coverage.Height, advanced.Coverage.Height+maxUnsavedBlockCount-1)
	if advanced.Coverage.Hash != (ledger.Hash{}) {
		advanced.Coverage.Hash = next.Coverage.Hash
	}
	if next != advanced {
		if err := a.saveState(next); err != nil {
			return err
		}
	}
	a.state = next
	_, err := a.updateIndex()
	return err
}

// updateIndex does a bounded amount of indexing, and publishes the state if the index covers it.
func (a *Archive) updateIndex() (isComplete bool, err error) {
	if a.isIndexDamaged.Load() {
		a.invalidateSnapshots()
		if err := a.index.discardFiles(); err != nil {
			return false, err
		}
		a.isIndexDamaged.Store(false)
	}
	if !a.isExtentLoaded {
		if err := a.index.loadExtent(a.log, a.state.LogSize); err != nil {
			return false, err
		}
	}
	isComplete, err = a.index.advance(a.log, a.state.LogSize)
	a.isExtentLoaded = err == nil
	if current := a.current.Load(); err == nil && isComplete && (!current.isReadable || current.state != a.state) {
		next := snapshot{archive: a, isReadable: true, state: a.state, extent: a.index.extent, log: a.log, holds: current.holds, scanErr: current.scanErr}
		if current.state.HoldsOffset != a.state.HoldsOffset {
			if err := next.loadHolds(); err != nil {
				return false, err
			}
		}
		a.publishSnapshot(next)
	}
	return isComplete, err
}

// invalidateSnapshots makes all reads fail until the next updateIndex completes.
func (a *Archive) invalidateSnapshots() {
	a.generation++
	a.publishSnapshot(snapshot{scanErr: a.current.Load().scanErr})
}

func (a *Archive) publishSnapshot(next snapshot) {
	next.archive, next.generation, next.changed = a, a.generation, make(chan struct{})
	close(a.current.Swap(&next).changed)
}

// reportDamage remembers err if it shows damage, and returns it.
func (a *Archive) reportDamage(err error) error {
	switch {
	case errors.Is(err, errIndexDamaged):
		a.isIndexDamaged.Store(true)
	case isLogDamage(err):
		a.logDamage.CompareAndSwap(nil, new(err))
	}
	return err
}

// GetDamage returns the first damage to the log that was found since Open or Reset, or nil.
func (a *Archive) GetDamage() error {
	if err := a.logDamage.Load(); err != nil {
		return *err
	}
	return nil
}

// GetGeneration returns a number that changes whenever the archive or its index is emptied.
func (a *Archive) GetGeneration() int { return a.current.Load().generation }

// IsReadable is false while the archive or its index is being rebuilt.
func (a *Archive) IsReadable() bool { return a.current.Load().isReadable }

// IsIndexing reports whether the next Update may extend the text index. Only the writing goroutine calls it.
func (a *Archive) IsIndexing() bool { return a.index.mayLackSegments }

// SetScanError sets Progress.Err.
func (a *Archive) SetScanError(err error) {
	if next := *a.current.Load(); err != nil || next.scanErr != nil {
		next.scanErr = err
		a.publishSnapshot(next)
	}
}

// Changed returns a channel that is closed at the next change of the progress.
func (a *Archive) Changed() <-chan struct{} { return a.current.Load().changed }

// GetProgress returns the state of the scan.
func (a *Archive) GetProgress() Progress {
	isBranchUnverified := a.isBranchUnverified.Load() // A rollback clears it after replacing the snapshot.
	current := a.current.Load()
	coverage := current.state.Coverage
	return Progress{
		Height: coverage.Height, RecordCount: uint64(current.extent.RecordCount), IsBranchUnverified: isBranchUnverified, Err: current.scanErr,
		MissedHeight: coverage.Gaps[GapPruned].FirstHeight, SkippedHeight: max(coverage.Gaps[GapInitial].LastHeight, coverage.Gaps[GapPruned].LastHeight),
	}
}

// GetDurableHeight returns the height after which the scan resumes following a crash. It
// never blocks.
func (a *Archive) GetDurableHeight() uint64 { return a.durableHeight.Load() }

// Close saves the scanned height and the index, and closes the files.
func (a *Archive) Close() error {
	var stateErr, indexErr error
	if a.state != a.commit.saved {
		stateErr = a.saveState(a.state)
	}
	if a.isExtentLoaded && a.GetDamage() == nil {
		indexErr = a.index.syncFiles(a.log)
	}
	return errors.Join(stateErr, indexErr, a.closeFiles())
}

func (a *Archive) closeFiles() (err error) {
	a.index.closeKeyFiles()
	if a.commit.file != nil {
		err = a.commit.file.Close()
	}
	for _, file := range []vfs.File{a.log.File, a.index.catalog, a.index.text} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
