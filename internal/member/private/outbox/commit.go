package outbox

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// batch is one call of Append.
type batch struct {
	requests []*storedRequest
	records  []Record
	err      error
	isDone   bool // guarded by Outbox.mutex
}

// Append makes all requests durable, or none, and returns their records. A
// repeated request returns the record of the original. Calls that arrive during
// one fsync share the next. After a disk error the requests are not queued,
// although they reappear after a restart if the disk also refused their removal.
func (o *Outbox) Append(requests []Request) ([]Record, error) {
	own := &batch{requests: make([]*storedRequest, len(requests))}
	for index := range requests {
		o.options.Pause()
		if err := requests[index].Validate(); err != nil {
			return nil, err
		}
		own.requests[index] = requests[index].toStored()
	}
	// The first waiter that gets to write commits the batches of all waiters.
	if group := o.beginWrite(own); group != nil {
		o.commitGroup(group)
		o.endWrite(group)
	}
	if own.err != nil {
		return nil, own.err
	}
	return own.records, nil
}

// beginWrite waits until it can set isWriting. Given a batch, it returns all
// waiting batches, or nil without setting isWriting if own has been committed.
func (o *Outbox) beginWrite(own *batch) (group []*batch) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if own != nil {
		o.waiting = append(o.waiting, own)
	}
	for o.isWriting {
		o.writeDone.Wait()
		if own != nil && own.isDone {
			return nil
		}
	}
	o.isWriting = true
	if own != nil {
		group, o.waiting = o.waiting, nil
	}
	return group
}

func (o *Outbox) endWrite(group []*batch) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, done := range group {
		done.isDone = true
	}
	o.isWriting = false
	o.writeDone.Broadcast()
}

// transaction collects the new requests of a group of batches.
type transaction struct {
	requests   []*storedRequest
	byKey      map[ledger.Hash]*storedRequest
	entryCount int
}

func (o *Outbox) commitGroup(group []*batch) {
	t := &transaction{byKey: map[ledger.Hash]*storedRequest{}}
	for _, next := range group {
		requestCount, entryCount := len(t.requests), t.entryCount
		if next.err = o.stageBatch(t, next); next.err == nil {
			continue
		}
		for _, refused := range t.requests[requestCount:] {
			for _, key := range refused.listKeys() {
				delete(t.byKey, key)
			}
		}
		t.requests, t.entryCount = t.requests[:requestCount], entryCount
	}

	accepted := slices.DeleteFunc(slices.Clone(group), func(b *batch) bool { return b.err != nil })
	if len(accepted) > 0 {
		err := o.commitRequests(t.requests)
		for _, next := range accepted {
			next.err = err
		}
	}
}

// stageBatch adds the batch's new requests to t and fills its records.
func (o *Outbox) stageBatch(t *transaction, b *batch) error {
	queuedCount, previousCount := o.GetPendingCount(), t.entryCount
	for _, added := range b.requests {
		o.options.Pause()
		original, err := o.findOriginal(t, added)
		if errors.Is(err, ErrNotFound) {
			original, err = added, nil
			t.requests = append(t.requests, added)
			for _, key := range added.listKeys() {
				t.byKey[key] = added
			}
			if t.entryCount += len(added.Entries); queuedCount+t.entryCount > o.options.MaxQueuedEntries {
				err = fmt.Errorf("%w: %d entries are queued, and the new ones would exceed max_queued_entries = %d",
					ErrFull, queuedCount+previousCount, o.options.MaxQueuedEntries)
			}
		}
		if err != nil {
			return err
		}
		b.records = append(b.records, original.Progress.toRecord(original.listEntryIDs()))
	}
	return nil
}

// findOriginal returns the request that added repeats, ErrConflict or ErrNotFound.
func (o *Outbox) findOriginal(t *transaction, added *storedRequest) (*storedRequest, error) {
	for _, key := range slices.Backward(added.listKeys()) {
		original, isStaged := t.byKey[key]
		if !isStaged {
			var err error
			if original, err = o.findRequest(key); errors.Is(err, ErrNotFound) {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		if key != added.IdempotencyKey && !slices.Equal(original.listKeys(), added.listKeys()) {
			return nil, fmt.Errorf("%w: both contain the entry %s", ErrConflict, key)
		}
		if original.Fingerprint != added.Fingerprint {
			return nil, fmt.Errorf("%w: the idempotency key was used with another body", ErrConflict)
		}
		return original, nil
	}
	ids := added.listEntryIDs()
	for index, id := range ids {
		if slices.Contains(ids[:index], id) {
			return nil, fmt.Errorf("%w: it contains the entry %s twice", ErrInvalidRequest, id)
		}
	}
	return nil, ErrNotFound
}

// commitRequests makes the requests and all progress durable, then publishes them.
func (o *Outbox) commitRequests(requests []*storedRequest) error {
	if o.isClosed {
		return ErrClosed
	}
	if err := o.compactIfDue(); err != nil {
		return err
	}
	start := o.logSize
	offsets, err := o.writeTransaction(requests)
	if err == nil && o.syncedSize < o.logSize {
		err = o.log.Sync()
	}
	if err != nil {
		o.discardTail(start)
		return fmt.Errorf("write the outbox log: %w", err)
	}
	o.syncedSize, o.hasUnsyncedProgress = o.logSize, false

	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index, added := range requests {
		o.addRequest(added, offsets[index])
	}
	return nil
}

// writeTransaction appends the requests and the changed progress, without an
// fsync, and returns the offsets of the requests.
func (o *Outbox) writeTransaction(requests []*storedRequest) ([]int64, error) {
	o.mutex.Lock()
	isEmpty := len(requests) == 0 && !o.hasUnloggedProgress() && !o.hasUnloggedPresence()
	o.hasUnsyncedProgress = o.hasUnsyncedProgress || o.hasUnloggedProgress()
	cursor := o.cursor
	updates := make([]storedUpdate, len(o.dirty))
	for index, r := range o.dirty {
		updates[index] = storedUpdate{ID: r.keys[0], Progress: r.progress.clone()}
		r.isDirty = false
	}
	o.dirty = nil
	o.mutex.Unlock()
	if isEmpty {
		return nil, nil
	}

	writer := frameWriter{file: o.log, end: o.logSize}
	offsets := make([]int64, len(requests))
	for index, added := range requests {
		o.options.Pause()
		offsets[index] = writer.writeItem(item{Request: added})
	}
	garbageStart := writer.end
	for index := range updates {
		writer.writeItem(item{Update: &updates[index]})
	}
	writer.writeItem(newCommitItem(o.syncedSize, cursor))
	o.logSize, o.loggedCursor = writer.end, cursor
	o.garbageSize += writer.end - garbageStart
	return offsets, writer.flush()
}

func newCommitItem(syncedSize int64, cursor Cursor) item {
	return item{Commit: &storedCommit{SyncedSize: syncedSize, Cursor: cursor}}
}

// hasUnloggedProgress ignores the cursor of an idle outbox, whose height protects nothing.
func (o *Outbox) hasUnloggedProgress() bool {
	return len(o.dirty) > 0 || o.pendingCount > 0 && o.cursor != o.loggedCursor
}

// hasUnloggedPresence reports whether the member has taken part in a block since the
// logged cursor. Every other change of an idle cursor follows from the chain.
func (o *Outbox) hasUnloggedPresence() bool {
	return o.cursor.Pacing.PresentRound != o.loggedCursor.Pacing.PresentRound
}

// discardTail handles a failed write or fsync. The kernel may have dropped dirty
// pages and would report success for a second fsync, so the file is not used for
// writing again.
func (o *Outbox) discardTail(size int64) {
	o.logSize, o.isReadOnly = size, true
	_ = o.log.Truncate(getFileSize(size)) // if this fails, the rewrite removes the refused requests
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.needsRewrite = true
}

// FlushProgress writes the changed progress and cursor without an fsync, unless another
// write is running. Their loss is safe: progress can be recovered from the chain, and an
// older cursor lengthens the pacing. A failure is left for the next Append or Sync to
// report. Neither call need occur, so the log is also created and compacted here.
func (o *Outbox) FlushProgress() {
	o.mutex.Lock()
	canWrite := !o.isWriting && !o.isClosed && (o.hasUnloggedProgress() || o.hasUnloggedPresence())
	// A read-only log takes no progress, so only a rewrite can empty dirty.
	isIdle := canWrite && o.pendingCount == 0 && (len(o.dirty) == 0 || o.isReadOnly)
	o.isWriting = o.isWriting || canWrite
	o.mutex.Unlock()
	if !canWrite {
		return
	}
	defer o.endWrite(nil)
	if !isIdle && o.hasExcessGarbage() && o.compactLog() != nil {
		// A rewrite copies every pending entry, so the next attempt waits for as much garbage.
		o.garbageSize = 0
	}
	if isIdle && o.compactIfDue() != nil || o.isReadOnly {
		return
	}
	start := o.logSize
	if _, err := o.writeTransaction(nil); err != nil {
		o.discardTail(start)
	}
}

// Sync makes all progress durable. It does no I/O if there is none.
func (o *Outbox) Sync() error {
	o.beginWrite(nil)
	defer o.endWrite(nil)
	return o.syncProgress()
}

func (o *Outbox) syncProgress() error {
	o.mutex.Lock()
	isNeeded := o.hasUnloggedProgress() || o.isReadOnly || o.hasUnsyncedProgress
	o.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	return o.commitRequests(nil)
}
