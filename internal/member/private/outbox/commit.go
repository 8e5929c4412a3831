package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/ledger"
)

// change is one atomic call of Append, Replace or Cancel.
type change struct {
	// added holds the new requests, and replaced those that have a number.
	added, replaced []*Request
	term            uint32
	cancellation    *storedCancellation
	// keepsSequences marks another machine's requests. isRepair means that the change is replicated although it is empty.
	keepsSequences, isRepair bool
	extents                  []extent // of replaced and added, once written
	err                      error
	isDone                   bool // guarded by Outbox.mutex
}

// Append makes all requests durable, or none, and assigns their numbers. term becomes their Pending.Term.
// Without requests it makes durable what earlier reads have returned. Calls that arrive during one fsync
// share the next. After a disk error the requests are not queued, although they reappear
// after a restart if the disk also refused their removal.
func (o *Outbox) Append(term uint32, requests ...*Request) error {
	return o.commitChange(&change{added: requests, term: term})
}

// Replace durably replaces the pending requests that have the numbers of replacements, and adds tombstones.
// It skips a request that has been finished since it was read.
func (o *Outbox) Replace(replacements, tombstones []*Request) error {
	return o.commitChange(&change{replaced: replacements, added: tombstones})
}

// Cancel durably sets IsCancelRequested, and adds the request's tombstone if one is given. After a disk error
// the cancellation can take effect at a restart, until RepairLog has succeeded.
func (o *Outbox) Cancel(number uint64, tombstone ...*Request) error {
	return o.commitChange(&change{cancellation: &storedCancellation{Number: number, HasTombstone: len(tombstone) > 0}, added: tombstone})
}

func (o *Outbox) commitChange(own *change) error {
	// The first waiter that gets to write commits the changes of all waiters.
	if group := o.beginWrite(own); group != nil {
		o.commitGroup(group)
		o.endWrite(group)
	}
	return own.err
}

// beginWrite waits until it can set isWriting. Given a change, it returns all
// waiting changes, or nil without setting isWriting if own has been committed.
func (o *Outbox) beginWrite(own *change) (group []*change) {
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

func (o *Outbox) endWrite(group []*change) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, done := range group {
		done.isDone = true
	}
	o.isWriting = false
	o.writeDone.Broadcast()
}

// transaction collects the accepted changes of a group.
type transaction struct {
	changes     []*change
	keys        map[ledger.Hash]bool
	queuedCount int
	// reserveCount is how far single submissions may exceed the limit, so that batches cannot block them.
	reserveCount   int
	tombstoneCount int
}

func (o *Outbox) commitGroup(group []*change) {
	o.mutex.Lock()
	t := &transaction{keys: map[ledger.Hash]bool{}, queuedCount: o.live.queuedCount, reserveCount: min(o.live.batchCount, o.options.MaxQueuedEntries/100)}
	t.tombstoneCount = o.live.tombstoneCount
	o.mutex.Unlock()
	for _, next := range group {
		next.err = o.stageChange(t, next)
	}
	if len(t.changes) > 0 {
		err := o.replicateChanges(t.changes)
		for _, next := range t.changes {
			next.err = err
		}
	}
}

// stageChange adds c to t, unless it has a known submission or exceeds the limit.
func (o *Outbox) stageChange(t *transaction, c *change) error {
	if len(c.added) == 0 || !c.added[0].Kind.IsSubmission() {
		t.changes = append(t.changes, c)
		return nil
	}
	keys, queuedCount := map[ledger.Hash]bool{}, t.queuedCount+len(c.added)
	for _, added := range c.added {
		if !added.HasIdempotencyKey() { // Its ID is random.
			continue
		}
		_, err := o.FindRequest(added.IdempotencyKey)
		if err == nil || keys[added.IdempotencyKey] || t.keys[added.IdempotencyKey] {
			return ErrDuplicate
		}
		if !errors.Is(err, ErrNotFound) {
			return err
		}
		keys[added.IdempotencyKey] = true
	}
	if excessCount := queuedCount - o.options.MaxQueuedEntries; excessCount > 0 && (c.added[0].IsBatch || excessCount > t.reserveCount) {
		return fmt.Errorf("%w: %d submissions are queued, and the new ones would exceed max_queued_entries = %d", ErrFull, t.queuedCount, o.options.MaxQueuedEntries)
	}
	// Every queued submission may become a tombstone, so refusing new ones bounds those too.
	if t.tombstoneCount >= o.options.MaxQueuedEntries {
		return fmt.Errorf("%w: %d cancellations wait to be saved, and max_queued_entries = %d", ErrFull, t.tombstoneCount, o.options.MaxQueuedEntries)
	}
	maps.Copy(t.keys, keys)
	t.changes, t.queuedCount = append(t.changes, c), queuedCount
	return nil
}

// commitChanges makes the changes and all progress durable, then publishes them.
func (o *Outbox) commitChanges(changes []*change, includesIdleCursor bool) error {
	if o.isClosed {
		return ErrClosed
	}
	if err := o.compactIfDue(); err != nil {
		return err
	}
	start, startCounters := o.logSize, o.counters
	err := o.writeTransaction(changes, includesIdleCursor)
	if err == nil && o.syncedSize < o.logSize {
		err = o.log.Sync()
	}
	if err != nil {
		o.counters = startCounters
		o.discardTail(start)
		return fmt.Errorf("write the outbox log: %w", err)
	}
	o.syncedSize = o.logSize
	o.acknowledged.saveCount(o.counters.ChangeCount)

	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lastSequence = o.counters.Sequence
	for _, c := range changes {
		if c.cancellation != nil {
			o.live.applyCancellation(c.cancellation)
		}
		for index, stored := range slices.Concat(c.replaced, c.added) {
			o.garbageSize += o.live.storeRequest(stored, c.extents[index], c.term)
		}
	}
	return nil
}

// writeTransaction appends the changes and the changed progress, without an fsync.
func (o *Outbox) writeTransaction(changes []*change, includesIdleCursor bool) error {
	writer := frameWriter{file: o.log, end: o.logSize}
	o.mutex.Lock()
	for _, c := range changes {
		c.replaced = slices.DeleteFunc(slices.Clone(c.replaced), func(replacement *Request) bool {
			r := o.live.findRequest(replacement.Number)
			return r == nil || r.progress.Outcome != OutcomePending
		})
	}
	hasInput := slices.ContainsFunc(changes, func(c *change) bool { return len(c.added)+len(c.replaced) > 0 || c.cancellation != nil })
	if !hasInput && !o.hasUnloggedProgress(includesIdleCursor) {
		o.mutex.Unlock()
		return nil
	}
	cursor := o.cursor
	updates := make([]storedUpdate, len(o.live.dirty))
	for index, r := range o.live.dirty {
		updates[index], r.isDirty = storedUpdate{Number: r.number, Progress: r.progress}, false
	}
	o.live.dirty, o.isCursorDirty = nil, false
	o.mutex.Unlock()

	if hasInput {
		o.counters.ChangeCount++
	}
	for index := range updates { // They precede the replacements, which supersede them.
		writer.writeFrame(content{Update: &updates[index]})
	}
	o.garbageSize += writer.end - o.logSize
	for _, c := range changes {
		c.writeFrames(&writer, &o.counters)
	}
	commitOffset := writer.end
	commit := writer.writeCommit(o.newCommit(o.syncedSize, cursor))
	o.logSize = writer.end
	o.garbageSize += writer.end - commitOffset
	if err := writer.flush(); err != nil {
		return err
	}
	if err := o.verifyLastCommit(); err != nil {
		return err
	}
	o.lastCommit = commit
	return nil
}

func (c *change) writeFrames(writer *frameWriter, numbers *counters) {
	if c.cancellation != nil {
		writer.writeFrame(content{Cancellation: c.cancellation})
	}
	for _, added := range c.added {
		if c.keepsSequences && added.Kind.IsSubmission() {
			numbers.Sequence = added.Sequence - 1
		}
		numbers.assignNumbers(added)
	}
	for _, stored := range slices.Concat(c.replaced, c.added) {
		c.extents = append(c.extents, writer.writeRequest(stored))
	}
}

// verifyLastCommit fails if another program has truncated or overwritten the open log, because a
// replay would then not reach the transaction that follows o.lastCommit.
func (o *Outbox) verifyLastCommit() error {
	if o.lastCommit.payload == nil {
		return nil
	}
	_, err := o.reader.readDurableFrame(o.lastCommit.offset, func(c *content) bool { return bytes.Equal(codec.Marshal(c), o.lastCommit.payload) })
	return err
}

// hasUnloggedProgress ignores, unless includesIdleCursor is set, the cursor of an outbox
// without pending entries: an older one only lengthens the next gap.
func (o *Outbox) hasUnloggedProgress(includesIdleCursor bool) bool {
	return len(o.live.dirty) > 0 || o.isCursorDirty && (includesIdleCursor || o.live.queuedCount > 0)
}

// discardTail handles a failed write or fsync. The kernel may have dropped dirty
// pages and would report success for a second fsync, so the file is not used for
// writing again.
func (o *Outbox) discardTail(size int64) {
	o.logSize, o.isReadOnly = size, true
	_ = o.log.Truncate(getFileSize(size)) // if this fails, the rewrite removes the refused changes
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.needsRewrite, o.hasFailedWrite = true, true
}

// FlushProgress writes the changed progress and cursor without an fsync, unless another
// write is running. Their loss is safe: progress can be recovered from the chain, and an
// older cursor lengthens the hold. A failure is left for the next commit or Sync to
// report. Neither call need occur, so the log is also compacted here.
func (o *Outbox) FlushProgress() {
	o.mutex.Lock()
	canWrite := !o.isWriting && !o.isClosed && o.hasUnloggedProgress(false)
	isIdle := o.live.queuedCount == 0
	o.isWriting = o.isWriting || canWrite
	o.mutex.Unlock()
	if !canWrite {
		return
	}
	defer o.endWrite(nil)
	// A read-only log takes no progress, and is cheap to rewrite once nothing is pending.
	if (o.hasExcessGarbage() || isIdle && o.isReadOnly) && o.compactLog() != nil {
		// A rewrite copies every pending entry, so the next attempt waits for as much garbage.
		o.garbageSize = 0
	}
	if start := o.logSize; !o.isReadOnly && o.writeTransaction(nil, false) != nil {
		o.discardTail(start)
	}
}

// RepairLog makes sure that no refused change can take effect at a restart. It does no I/O
// unless a write has failed.
func (o *Outbox) RepairLog() error {
	if o.hasAbandonedChange.Load() {
		return o.commitChange(&change{isRepair: true})
	}
	o.mutex.Lock()
	hasFailed := o.hasFailedWrite
	o.mutex.Unlock()
	if !hasFailed {
		return nil
	}
	return o.Sync()
}

// Sync makes all progress and the cursor durable. It does no I/O if they are.
func (o *Outbox) Sync() error {
	o.beginWrite(nil)
	defer o.endWrite(nil)
	return o.syncProgress(true)
}

func (o *Outbox) syncProgress(includesIdleCursor bool) error {
	o.mutex.Lock()
	isNeeded := o.hasUnloggedProgress(includesIdleCursor) || o.isReadOnly || o.syncedSize < o.logSize
	o.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	return o.commitChanges(nil, includesIdleCursor)
}
