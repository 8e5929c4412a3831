// Package outbox stores a member's requests. They cannot be fetched from anywhere
// else, so every item is written twice and acknowledged only after an fsync.
//
// New requests and their progress are appended to a log (commit.go), which Open
// replays (replay.go). Compaction (compact.go) moves the requests whose entries
// are all in the chain to an indexed history (history.go), and rewrites the log
// with the others. Payloads stay on disk; memory holds a few hundred bytes per
// request in the log, and nothing of the history.
package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/member/private/pacing"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/storage/record"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// DefaultMaxQueuedEntries is the default limit of entries that are not in the chain.
const DefaultMaxQueuedEntries = 10000

const logFileName = "log"

// Options configures an Outbox.
type Options struct {
	// FS is the outbox's directory. The caller closes it.
	FS       vfs.FS
	LedgerID ledger.Hash
	// MaxQueuedEntries is 0 for DefaultMaxQueuedEntries.
	MaxQueuedEntries int
	// Pause, if not nil, is called without a mutex before the work on each request.
	Pause func()
}

// Cursor is the reader's position in the chain. It is stored with the requests,
// so it is as old as they are.
type Cursor struct {
	_ struct{} `cbor:",toarray"`
	// Height is such that no attempt of a pending entry is in a block up to it.
	Height uint64
	// The other fields are all that the release of a backlog keeps across a restart.
	Pacing  pacing.State
	Drain   admission.Drain
	Backlog admission.Backlog
}

// liveRequest is the memory of a request in the log.
type liveRequest struct {
	keys        []ledger.Hash // see storedRequest.listKeys
	orderingKey ledger.Hash
	offset      int64
	progress    progress
	isDirty     bool // listed in Outbox.dirty
}

// Outbox is safe for concurrent use. Only Append, Sync, Close and FlushProgress wait for
// an fsync. While an entry is pending, FlushProgress does so at most once per minGarbageSize.
type Outbox struct {
	options Options
	history *history

	// mutex guards the fields up to the next comment about ownership. It is never
	// held during a write or an fsync.
	mutex          sync.Mutex
	isClosed       bool
	log            vfs.File // nil until the first request
	requests       []*liveRequest
	byKey          map[ledger.Hash]*liveRequest
	pendingCount   int            // entries without a location
	completedCount int            // requests whose entries all have one
	untaken        []*liveRequest // for TakePending
	dirty          []*liveRequest // progress that the log lacks
	cursor         Cursor
	// needsRewrite means that the log may differ from what is on the device, or is
	// degraded. Nothing is acknowledged before it has been rewritten.
	needsRewrite bool
	waiting      []*batch
	// isWriting gives one goroutine at a time the right to change files.
	isWriting bool
	writeDone sync.Cond

	// The goroutine that set isWriting owns the remaining fields.
	logSize, syncedSize int64
	// hasUnsyncedProgress means that the log beyond syncedSize holds more than an idle cursor.
	hasUnsyncedProgress bool
	// isReadOnly means that nothing may be appended before a rewrite: the log has a
	// torn tail, an operation on it failed, or its name may not be durable.
	isReadOnly bool
	// garbageSize counts the bytes of updates and commits since the last rewrite.
	garbageSize  int64
	loggedCursor Cursor
}

// Open loads the outbox, discards a torn tail and repairs damaged copies. It
// creates no file; a full disk does not make it fail.
func Open(options Options) (*Outbox, error) {
	if options.MaxQueuedEntries < 0 {
		return nil, fmt.Errorf("MaxQueuedEntries is %d, expected 0 or more", options.MaxQueuedEntries)
	}
	options.MaxQueuedEntries = cmp.Or(options.MaxQueuedEntries, DefaultMaxQueuedEntries)
	if options.Pause == nil {
		options.Pause = func() {}
	}
	o := &Outbox{options: options, history: &history{directory: options.FS}, byKey: map[ledger.Hash]*liveRequest{}}
	o.writeDone.L = &o.mutex
	if err := o.replayLog(); err != nil {
		return nil, errors.Join(fmt.Errorf("open outbox: %w", err), o.closeLog())
	}
	// What was just read may exist only in the page cache, after a failed fsync of
	// the previous process. The first Append therefore rewrites the log in any case,
	// and reports the error if this repair fails.
	if !o.needsRewrite || o.compactLog() != nil {
		o.needsRewrite = true
	}
	return o, nil
}

// addRequest registers a request that is in the log at offset.
func (o *Outbox) addRequest(stored *storedRequest, offset int64) {
	added := &liveRequest{keys: stored.listKeys(), orderingKey: stored.OrderingKey, offset: offset, progress: stored.Progress}
	o.requests = append(o.requests, added)
	for _, key := range added.keys {
		o.byKey[key] = added
	}
	o.untaken = append(o.untaken, added)
	o.countRequest(added, 1)
}

// countRequest adds (sign 1) or subtracts (sign -1) a request from the totals.
func (o *Outbox) countRequest(r *liveRequest, sign int) {
	count := r.progress.countPending()
	o.pendingCount += sign * count
	if count == 0 {
		o.completedCount += sign
	}
}

// TakePending returns, in submission order, the durable requests with pending
// entries that no earlier call has returned.
func (o *Outbox) TakePending() []Pending {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	taken := make([]Pending, 0, len(o.untaken))
	for _, r := range o.untaken {
		pending := Pending{OrderingKey: r.orderingKey}
		for index, location := range r.progress.Locations {
			if location.Height == 0 {
				pending.EntryIDs = append(pending.EntryIDs, r.keys[index])
			}
		}
		if len(pending.EntryIDs) > 0 {
			taken = append(taken, pending)
		}
	}
	o.untaken = nil
	return taken
}

// GetPendingCount returns the number of entries without a location.
func (o *Outbox) GetPendingCount() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.pendingCount
}

// GetCursor returns the scan cursor.
func (o *Outbox) GetCursor() Cursor {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.cursor
}

// SetCursor moves the scan cursor, but never lowers its height. Like the other
// setters it changes only memory; FlushProgress writes the change.
func (o *Outbox) SetCursor(cursor Cursor) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	cursor.Height = max(cursor.Height, o.cursor.Height)
	o.cursor = cursor
}

// SetLocation records where the chain holds the pending entry id.
func (o *Outbox) SetLocation(id ledger.Hash, location store.Location) {
	o.updateRequest(id, func(r *liveRequest) {
		r.progress.Locations[slices.Index(r.keys, id)] = storedLocation{Height: location.Height, Round: location.Round, Index: uint32(location.Index)}
	})
}

// CountAttempt adds an attempt to the request of the entry id.
func (o *Outbox) CountAttempt(id ledger.Hash) {
	o.updateRequest(id, func(r *liveRequest) { r.progress.Attempts++ })
}

// CountCollision adds a collision to the request of the entry id.
func (o *Outbox) CountCollision(id ledger.Hash) {
	o.updateRequest(id, func(r *liveRequest) { r.progress.Collisions++ })
}

// updateRequest ignores a request that is not in the log: the history is immutable.
func (o *Outbox) updateRequest(id ledger.Hash, update func(*liveRequest)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if r := o.byKey[id]; r != nil {
		o.countRequest(r, -1)
		update(r)
		o.countRequest(r, 1)
		if !r.isDirty {
			r.isDirty, o.dirty = true, append(o.dirty, r)
		}
	}
}

// FindRecord returns the progress of the request with the entry id, or ErrNotFound.
func (o *Outbox) FindRecord(id ledger.Hash) (Record, error) {
	found, isLive := o.findLiveRecord(id)
	if !isLive {
		stored, err := o.findRequest(id)
		if err != nil {
			return Record{}, err
		}
		found = stored.Progress.toRecord(stored.listEntryIDs())
	}
	if !slices.Contains(found.EntryIDs, id) { // id is the hash of an idempotency key
		return Record{}, ErrNotFound
	}
	return found, nil
}

func (o *Outbox) findLiveRecord(id ledger.Hash) (Record, bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if r := o.byKey[id]; r != nil {
		return r.progress.toRecord(r.keys), true
	}
	return Record{}, false
}

// ReadDraft returns the entry id, or ErrNotFound. The seed is kept for ever; the
// payload only until the request is in the chain and the log is compacted.
func (o *Outbox) ReadDraft(id ledger.Hash) (Draft, error) {
	stored, err := o.findRequest(id)
	if err != nil {
		return Draft{}, err
	}
	for _, entry := range stored.Entries {
		if entry.ID == id {
			return Draft{KeySeed: entry.KeySeed, Payload: entry.Payload}, nil
		}
	}
	return Draft{}, ErrNotFound
}

// findRequest reads the request that has key from the log or the history. A request
// enters the history before it leaves the log, so this order cannot miss it.
func (o *Outbox) findRequest(key ledger.Hash) (*storedRequest, error) {
	stored, err := o.readLiveRequest(key)
	if errors.Is(err, ErrNotFound) {
		return o.history.findRequest(key)
	}
	return stored, err
}

// readLiveRequest reads a request from the log, with its current progress.
func (o *Outbox) readLiveRequest(key ledger.Hash) (*storedRequest, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isClosed {
		return nil, ErrClosed
	}
	r := o.byKey[key]
	if r == nil {
		return nil, ErrNotFound
	}
	read, err := readRequestFrame(o.log, logFileName, r.offset)
	if err != nil {
		return nil, err
	}
	o.needsRewrite = o.needsRewrite || read.isDegraded
	read.Request.Progress = r.progress.clone()
	return read.Request, nil
}

// readRequestFrame reads a frame that is known to hold an acknowledged request.
func readRequestFrame(file vfs.File, fileName string, offset int64) (frame, error) {
	read, err := readFrame(file, offset)
	if errors.Is(err, record.ErrCorrupt) || err == nil && read.Request == nil {
		err = ErrDamaged
	}
	if err != nil {
		return frame{}, fmt.Errorf("read outbox file %q at offset %d: %w", fileName, offset, err)
	}
	return read, nil
}

// Close makes all progress durable and closes the log.
func (o *Outbox) Close() error {
	o.beginWrite(nil)
	defer o.endWrite(nil)
	if o.isClosed {
		return nil
	}
	err := o.syncProgress()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isClosed = true
	return errors.Join(err, o.closeLog())
}

func (o *Outbox) closeLog() error {
	if o.log == nil {
		return nil
	}
	return o.log.Close()
}
