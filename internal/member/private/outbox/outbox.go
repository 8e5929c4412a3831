// Package outbox stores a member's submissions. They cannot be fetched from anywhere
// else, so every frame is written twice and acknowledged only after an fsync.
//
// New requests and their progress are appended to a log (commit.go), which Open replays
// (replay.go). Compaction (compact.go) moves the finished requests to an indexed history
// (history.go), and rewrites the log with the others. Bodies stay on disk;
// memory (live.go) holds a few hundred bytes per submission in the log, and nothing of
// the history.
package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/member/private/branch"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// DefaultMaxQueuedEntries is the default limit of pending submissions.
const DefaultMaxQueuedEntries = 10000

const logFileName = "log"

// Options configures an Outbox.
type Options struct {
	// FS is the outbox's directory. The caller closes it.
	FS       vfs.FS
	LedgerID ledger.Hash
	// MaxQueuedEntries limits the pending submissions. It is 0 for DefaultMaxQueuedEntries.
	MaxQueuedEntries int
	// IsArchived, if not nil, reports whether the archive has the record, so that the
	// history need not keep its body. No lock is held during a call.
	IsArchived func(recordID ledger.Hash) bool
	// ListAlternateIDs, if not nil, returns the entry IDs of a public submission under the other entry
	// secrets. It must not call the outbox.
	ListAlternateIDs func(*Submission) []ledger.Hash
	// GetRoundTime returns the ledger time of a round in Unix milliseconds. Only RollBack and
	// the migration from format version 1 call it.
	GetRoundTime func(round uint64) int64
	// GetPosition, if not nil, returns the block to store with a commit, whose chain holds all
	// locations. A zero result keeps the loaded one. It must not call the outbox.
	GetPosition func() branch.Position
	// ReadFileIdentity, if not nil, is vfs.ReadFileIdentity for a file of FS.
	ReadFileIdentity func(name string) (string, error)
	// Replicate, if not nil, calls commit once a second machine has delta. Calls do not overlap. After an
	// error other than ErrNotReplicated, delta can still take effect until a later call has succeeded.
	Replicate func(delta *Delta, commit func() error) error
}

// Outbox is safe for concurrent use. Reads and UpdateProgress never wait for an fsync.
// While an entry is pending, FlushProgress does so at most once per minGarbageSize.
type Outbox struct {
	options    Options
	history    *history
	alternates alternateIndex
	isUpgraded bool
	// legacy replaces live while the log has an earlier format version.
	legacy *legacyLog
	// loadedPosition is that of the last commit before Open.
	loadedPosition branch.Position
	// hasAbandonedChange means that another machine may have a refused cancellation or outcome.
	hasAbandonedChange atomic.Bool

	// mutex guards the fields up to the next comment about ownership. It is never
	// held during a write or an fsync.
	mutex    sync.Mutex
	isClosed bool
	log      vfs.File // nil until the first write
	reader   frameReader
	live     liveSet
	// lastSequence is counters.Sequence at the latest commit.
	lastSequence  uint64
	cursor        Cursor
	isCursorDirty bool
	// needsRewrite means that the log may differ from what is on the device, or is
	// degraded. Nothing is acknowledged before it has been rewritten.
	needsRewrite bool
	// hasFailedWrite means that the device may hold a refused transaction.
	hasFailedWrite bool
	waiting        []*change
	// isWriting gives one goroutine at a time the right to change files.
	isWriting bool
	writeDone sync.Cond

	// The goroutine that set isWriting owns the remaining fields.
	counters            counters
	acknowledged        acknowledgedFile
	logSize, syncedSize int64
	// lastCommit is zero until this process has written to the log.
	lastCommit writtenFrame
	// isReadOnly means that nothing may be appended before a rewrite: the log has a
	// torn tail, an operation on it failed, or its name may not be durable.
	isReadOnly bool
	// garbageSize counts the bytes that a rewrite would drop, except finished requests.
	garbageSize int64
	// deferredCount counts the finished submissions that the last rewrite kept in the log.
	deferredCount int
}

func newOutbox(options Options) *Outbox {
	o := &Outbox{options: options, history: &history{directory: options.FS}, live: liveSet{byKey: map[shortKey]*liveRequest{}}}
	o.writeDone.L = &o.mutex
	return o
}

// Open loads the outbox, discards a torn tail and repairs damaged copies. Unless it
// migrates from an earlier format version, it creates no file, and a full disk does not make it fail.
func Open(options Options) (*Outbox, error) {
	if options.MaxQueuedEntries < 0 {
		return nil, fmt.Errorf("MaxQueuedEntries is %d, expected 0 or more", options.MaxQueuedEntries)
	}
	options.MaxQueuedEntries = cmp.Or(options.MaxQueuedEntries, DefaultMaxQueuedEntries)
	o := newOutbox(options)
	err := o.loadFiles()
	if err == nil && o.legacy != nil {
		if err = cmp.Or(o.migrateLog(), o.closeLog()); err == nil {
			return Open(options)
		}
		return nil, fmt.Errorf("convert the outbox from format version %d: %w", o.reader.format.Version, err)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open outbox: %w", err), o.closeLog())
	}
	// What was just read may exist only in the page cache, after a failed fsync of
	// the previous process. The first commit therefore rewrites the log in any case,
	// and reports the error if this repair fails.
	if !o.needsRewrite || o.compactLog() != nil {
		o.needsRewrite = true
	}
	return o, nil
}

// IsUpgraded reports whether the outbox was created with format version 1 or 2.
func (o *Outbox) IsUpgraded() bool { return o.isUpgraded }

// CheckLog verifies the log in directory without modifying any file, and returns the
// number of pending requests.
func CheckLog(directory vfs.FS, ledgerID ledger.Hash) (int, error) {
	o := newOutbox(Options{FS: directory, LedgerID: ledgerID})
	err := o.loadFiles()
	return o.GetPendingCount() + o.legacy.countPending(), errors.Join(err, o.closeLog())
}

// Close makes all progress and the cursor durable, and closes the log.
func (o *Outbox) Close() error {
	o.beginWrite(nil)
	defer o.endWrite(nil)
	if o.isClosed {
		return nil
	}
	err := o.syncFinalProgress()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isClosed = true
	return errors.Join(err, o.closeLog())
}

// syncFinalProgress leaves a rewrite that is due to the next process, unless the log accepts no
// append. A rewrite takes seconds, and no acknowledgement depends on this sync.
func (o *Outbox) syncFinalProgress() error {
	if o.log == nil || o.isReadOnly {
		return o.syncProgress(o.log != nil)
	}
	if err := o.writeTransaction(nil, true); err != nil || o.syncedSize == o.logSize {
		return err
	}
	return o.log.Sync()
}

func (o *Outbox) closeLog() error {
	err := o.acknowledged.closeFile()
	if o.log == nil {
		return err
	}
	return errors.Join(err, o.log.Close())
}
