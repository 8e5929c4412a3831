package outbox

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
)

const (
	temporaryLogFileName = logFileName + vfs.TemporarySuffix

	// The log is compacted once it has minFinishedCount finished submissions, and half as
	// many as queued ones; or minGarbageSize bytes of garbage, and more than of requests.
	// The work per submission is therefore constant on average.
	minFinishedCount = 256
	minGarbageSize   = 1 << 20
	// chunkWeight is the number of further submissions of 1 KB that cost as much to copy as a queued chunk.
	chunkWeight = 47

	// snapshotTransactionSize bounds the bytes that a replay of a snapshot buffers.
	snapshotTransactionSize = 256 << 10
	// maxUnsyncedSnapshotSize bounds the duration of a sync, during which the process cannot exit.
	maxUnsyncedSnapshotSize = 4 << 20
)

func (o *Outbox) hasExcessGarbage() bool { return o.garbageSize >= max(minGarbageSize, o.logSize/2) }

func (o *Outbox) compactIfDue() error {
	o.mutex.Lock()
	isDue := o.needsRewrite || o.live.finishedCount-o.deferredCount >= max(minFinishedCount, (o.live.queuedCount+o.live.chunkCount*chunkWeight)/2) || o.hasExcessGarbage()
	o.mutex.Unlock()
	if !isDue {
		return nil
	}
	if err := o.compactLog(); err != nil {
		return fmt.Errorf("rewrite the outbox log: %w", err)
	}
	return nil
}

// snapshot is a new log that has not yet replaced the current one.
type snapshot struct {
	cursor Cursor
	// requests lists the log's requests, and finished those that may leave it.
	requests, finished []*liveRequest
	// isMoved holds those that were written to the history, and extents the others.
	isMoved           map[*liveRequest]bool
	extents           []extent
	size, historySize int64
	deferredCount     int
	lastCommit        writtenFrame
}

// compactLog moves the finished requests to the history and the others to a new
// log. The rename commits both, since the log's header holds the history's size.
func (o *Outbox) compactLog() error {
	s := o.planSnapshot()
	if len(s.finished) > 0 {
		size, err := o.history.appendRequests(func(writer *frameWriter) error { return o.writeFinishedRequests(writer, s) })
		if err != nil {
			return err
		}
		s.historySize = size
	}
	return o.replaceLog(s, func(yield func(*Request, error) bool) {
		for _, r := range s.requests {
			if !s.isMoved[r] && !yield(o.ReadRequest(r.number)) {
				return
			}
		}
	})
}

// replaceLog atomically replaces the log by one that holds requests.
func (o *Outbox) replaceLog(s *snapshot, requests iter.Seq2[*Request, error]) error {
	if err := o.acknowledged.createFile(); err != nil {
		return err
	}
	directory := o.options.FS
	// A leftover file is removed, not reused: after a failed rename it is the open log.
	if err := vfs.IgnoreNotExist(directory.Remove(temporaryLogFileName)); err != nil {
		return err
	}
	file, err := directory.OpenOrCreate(temporaryLogFileName)
	if err != nil {
		return err
	}
	if err := o.writeSnapshot(file, s, requests); err != nil {
		_ = file.Close()
		_ = directory.Remove(temporaryLogFileName)
		return err
	}

	// A rename that reports an error may still take effect. Both logs hold every
	// acknowledged request, so adopt the new one, whose history prefix must stay
	// immutable from now on, and append to it only once its name is durable.
	err = directory.Rename(temporaryLogFileName, logFileName)
	if err == nil {
		err = directory.Sync()
	}
	o.adoptSnapshot(file, s, err != nil)
	if err == nil {
		removeVersion1Files(directory)
	}
	return err
}

// planSnapshot reads the cursor before any progress, so that the new log's cursor
// is never ahead of its locations.
func (o *Outbox) planSnapshot() *snapshot {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.live.deleteRemovedRequests()
	s := &snapshot{cursor: o.cursor, requests: slices.Clone(o.live.requests), isMoved: map[*liveRequest]bool{}, historySize: o.history.size.Load()}
	// An earlier release stored a cancellation that it could not confirm only as a tombstone.
	hasUncheckedRequest := slices.ContainsFunc(s.requests, func(r *liveRequest) bool {
		return r.kind.IsSubmission() && r.progress.Outcome == OutcomePending && r.progress.CheckedSecretID == 0
	})
	for _, r := range s.requests {
		switch {
		case r.progress.Outcome == OutcomePending:
		case r.kind == KindTombstone && hasUncheckedRequest:
			s.deferredCount++
		default:
			s.finished = append(s.finished, r)
		}
	}
	return s
}

// writeFinishedRequests drops payloads, and the bodies that the archive has. The archive
// trails the chain, so a certified request that it lacks stays in the log for one rewrite.
func (o *Outbox) writeFinishedRequests(writer *frameWriter, s *snapshot) error {
	for _, r := range s.finished {
		if !r.kind.IsSubmission() {
			s.isMoved[r] = true // a tombstone is of no further use
			continue
		}
		request, err := o.ReadRequest(r.number)
		if err != nil {
			return err
		}
		isArchived := false
		if o.options.IsArchived != nil && request.Progress.Outcome == OutcomeCertified {
			isArchived = o.options.IsArchived(request.RecordID)
			if !isArchived && !r.isDeferred {
				r.isDeferred = true
				s.deferredCount++
				continue
			}
		}
		request.removePayloads(isArchived)
		writer.writeRequest(request)
		s.isMoved[r] = true
	}
	return nil
}

func (r *Request) removePayloads(isArchived bool) {
	if isArchived || r.IsChunk() {
		r.Body = nil
	}
	if isArchived || r.Kind != KindMigrated { // whose payloads are its only body
		for index := range r.Entries {
			r.Entries[index].Payload = nil
		}
	}
	if !r.Progress.Outcome.IsRevisable() {
		r.SeedInput = nil
	}
}

func (o *Outbox) writeSnapshot(file vfs.File, s *snapshot, requests iter.Seq2[*Request, error]) error {
	header := &storedHeader{LedgerID: o.options.LedgerID, HistorySize: s.historySize}
	writer, transactionStart, syncedSize := frameWriter{file: file}, int64(0), int64(0)
	writer.writeFrame(content{Header: header})
	for request, err := range requests {
		if err != nil {
			return err
		}
		s.extents = append(s.extents, writer.writeRequest(request))
		if writer.end-transactionStart >= snapshotTransactionSize {
			writer.writeFrame(o.newCommit(0, s.cursor))
			transactionStart = writer.end
		}
		if writer.end-syncedSize >= maxUnsyncedSnapshotSize {
			if err := file.Sync(); err != nil {
				return err
			}
			syncedSize = writer.end
		}
	}
	s.lastCommit = writer.writeCommit(o.newCommit(0, s.cursor))
	if err := writer.flush(); err != nil {
		return err
	}
	s.size, writer.end = writer.end, 0
	binary.BigEndian.PutUint64(header.SnapshotSize[:], uint64(s.size))
	writer.writeFrame(content{Header: header})
	if err := writer.flush(); err != nil {
		return err
	}
	return file.Sync()
}

func (o *Outbox) adoptSnapshot(file vfs.File, s *snapshot, isNameUncertain bool) {
	if previous := o.log; previous != nil {
		defer previous.Close()
	}
	o.logSize, o.syncedSize, o.garbageSize = s.size, s.size, 0
	o.isReadOnly, o.deferredCount, o.lastCommit = isNameUncertain, s.deferredCount, s.lastCommit

	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.history.size.Store(s.historySize)
	o.hasFailedWrite = o.hasFailedWrite && isNameUncertain
	o.log, o.reader, o.needsRewrite = file, newFrameReader(file, logFileName), isNameUncertain
	for _, r := range s.requests {
		if s.isMoved[r] {
			o.live.updateRequest(r.number, func(r *liveRequest) { r.isRemoved = true })
		} else {
			r.extent, s.extents = s.extents[0], s.extents[1:]
		}
	}
	o.live.deleteRemovedRequests()
}
