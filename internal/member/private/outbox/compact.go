package outbox

import (
	"encoding/binary"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
)

const (
	temporaryLogFileName = logFileName + ".tmp"

	// The log is compacted once it has minCompletedCount completed requests, and
	// half as many as pending entries; or minGarbageSize bytes of progress, and more
	// than of requests. The work per request is therefore constant on average.
	minCompletedCount = 256
	minGarbageSize    = 1 << 20

	// snapshotTransactionSize bounds the requests that a replay of a snapshot buffers.
	snapshotTransactionSize = 256
)

func (o *Outbox) hasExcessGarbage() bool { return o.garbageSize >= max(minGarbageSize, o.logSize/2) }

func (o *Outbox) compactIfDue() error {
	o.mutex.Lock()
	isDue := o.needsRewrite || o.completedCount >= max(minCompletedCount, o.pendingCount/2) || o.hasExcessGarbage()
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
	cursor              Cursor
	retained, completed []*liveRequest
	offsets             []int64 // of retained
	size, historySize   int64
}

// compactLog moves the completed requests to the history and the others to a new
// log. The rename commits both, since the log's header holds the history's size.
func (o *Outbox) compactLog() error {
	s := o.planSnapshot()
	var err error
	s.historySize, err = o.history.appendRequests(len(s.completed), func(index int) (*storedRequest, error) {
		o.options.Pause()
		return o.readLiveRequest(s.completed[index].keys[0])
	})
	if err != nil {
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
	if err := o.writeSnapshot(file, s); err != nil {
		_ = file.Close()
		_ = directory.Remove(temporaryLogFileName)
		return err
	}

	// A rename that reports an error may still take effect. Both logs hold every
	// acknowledged request, so adopt the new one, whose history prefix must stay
	// immutable from now on, and append to it only once its name is durable.
	if err = directory.Rename(temporaryLogFileName, logFileName); err == nil {
		err = directory.Sync()
	}
	o.adoptSnapshot(file, s, err != nil)
	return err
}

// planSnapshot reads the cursor before any progress, so that the new log's cursor
// is never ahead of its locations.
func (o *Outbox) planSnapshot() *snapshot {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	s := &snapshot{cursor: o.cursor}
	for _, r := range o.requests {
		if r.progress.countPending() > 0 {
			s.retained = append(s.retained, r)
		} else {
			s.completed = append(s.completed, r)
		}
	}
	return s
}

func (o *Outbox) writeSnapshot(file vfs.File, s *snapshot) error {
	header := &storedHeader{LedgerID: o.options.LedgerID, HistorySize: s.historySize}
	writer := frameWriter{file: file}
	writer.writeItem(item{Header: header})
	for _, r := range s.retained {
		o.options.Pause()
		stored, err := o.readLiveRequest(r.keys[0])
		if err != nil {
			return err
		}
		s.offsets = append(s.offsets, writer.writeItem(item{Request: stored}))
		if len(s.offsets)%snapshotTransactionSize == 0 {
			writer.writeItem(newCommitItem(0, s.cursor))
		}
	}
	writer.writeItem(newCommitItem(0, s.cursor))
	if err := writer.flush(); err != nil {
		return err
	}
	s.size, writer.end = writer.end, 0
	binary.BigEndian.PutUint64(header.SnapshotSize[:], uint64(s.size))
	writer.writeItem(item{Header: header})
	if err := writer.flush(); err != nil {
		return err
	}
	return file.Sync()
}

func (o *Outbox) adoptSnapshot(file vfs.File, s *snapshot, isNameUncertain bool) {
	if previous := o.log; previous != nil {
		defer previous.Close()
	}
	o.logSize, o.syncedSize, o.garbageSize, o.loggedCursor = s.size, s.size, 0, s.cursor
	o.isReadOnly, o.hasUnsyncedProgress = isNameUncertain, false
	o.history.setSize(s.historySize)

	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.log, o.requests, o.needsRewrite = file, s.retained, isNameUncertain
	for index, r := range s.retained {
		r.offset = s.offsets[index]
	}
	for _, r := range s.completed {
		for _, key := range r.keys {
			delete(o.byKey, key)
		}
	}
	o.completedCount -= len(s.completed)
	o.dirty = slices.DeleteFunc(o.dirty, func(r *liveRequest) bool { return o.byKey[r.keys[0]] == nil })
}
