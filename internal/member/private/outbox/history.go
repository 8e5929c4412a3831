package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	historyFileName    = "history"
	indexDirectoryName = "index"
)

// history is the append-only file of completed requests, and a rebuildable index
// from their keys to their offsets. It holds no descriptor between calls.
type history struct {
	directory vfs.FS

	mutex sync.Mutex
	// size is the length that the log's header has committed. Later bytes are left
	// from an interrupted compaction.
	size  int64
	index *hashindex.Index // nil until first used
}

func (h *history) setSize(size int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.size = size
}

// checkAbsent returns ErrDamaged if there is a history, which implies a lost log.
func (h *history) checkAbsent() error {
	file, err := h.directory.Open(historyFileName)
	if err != nil {
		return vfs.IgnoreNotExist(err)
	}
	return errors.Join(fmt.Errorf("file %q is missing: %w", logFileName, ErrDamaged), file.Close())
}

// openIndex opens the index, and discards whatever it covers beyond size.
func (h *history) openIndex() error {
	if h.index != nil {
		return nil
	}
	directory, err := h.directory.Sub(indexDirectoryName)
	if err != nil {
		return err
	}
	index, err := hashindex.Open(directory, hashindex.Options{})
	if err == nil {
		err = index.Truncate(uint64(h.size))
	}
	if err == nil {
		h.index = index
	}
	return err
}

// appendRequests durably writes count requests after the committed prefix, and
// returns the size to commit.
func (h *history) appendRequests(count int, readRequest func(index int) (*storedRequest, error)) (int64, error) {
	var err error
	h.mutex.Lock()
	size := h.size
	if count > 0 {
		err = h.openIndex() // stale entries must be gone before their offsets are reused
	}
	h.mutex.Unlock()
	if count == 0 || err != nil {
		return size, err
	}

	file, err := h.directory.OpenOrCreate(historyFileName)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	// Overwriting what a failed fsync left would not make it durable.
	if err := file.Truncate(getFileSize(size)); err != nil {
		return 0, err
	}
	writer := frameWriter{file: file, end: size}
	for index := range count {
		stored, err := readRequest(index)
		if err != nil {
			return 0, err
		}
		stored.removePayloads()
		writer.writeItem(item{Request: stored})
	}
	return writer.end, cmp.Or(writer.flush(), file.Sync(), h.directory.Sync())
}

// findRequest returns the request that has key, or ErrNotFound.
func (h *history) findRequest(key ledger.Hash) (*storedRequest, error) {
	// Each repetition follows the discovery and removal of a damaged index file.
	const maxRebuildCount = 8
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.size == 0 {
		return nil, ErrNotFound
	}
	for rebuildCount := 0; ; rebuildCount++ {
		if err := h.updateIndex(); err != nil {
			return nil, fmt.Errorf("index the outbox history: %w", err)
		}
		offset, isFound, err := h.index.Find(key)
		switch {
		case isFound:
			return h.readRequest(int64(offset))
		case err == nil:
			return nil, ErrNotFound
		case !errors.Is(err, hashindex.ErrCorrupt) || rebuildCount == maxRebuildCount:
			return nil, fmt.Errorf("search the outbox history: %w", err)
		}
	}
}

func (h *history) readRequest(offset int64) (*storedRequest, error) {
	file, err := h.directory.Open(historyFileName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	read, err := readRequestFrame(file, historyFileName, offset)
	return read.Request, err
}

// updateIndex indexes the committed requests after the index's cursor.
func (h *history) updateIndex() error {
	if err := h.openIndex(); err != nil || h.index.GetCursor() == uint64(h.size) {
		return err
	}
	file, err := h.directory.Open(historyFileName)
	if err != nil {
		return err
	}
	defer file.Close()
	for offset := h.index.GetCursor(); offset < uint64(h.size); offset = h.index.GetCursor() {
		read, err := readRequestFrame(file, historyFileName, int64(offset))
		if err != nil {
			return err
		}
		var entries []hashindex.Entry
		for _, key := range read.Request.listKeys() {
			entries = append(entries, hashindex.Entry{Key: key, Value: offset})
		}
		if err := h.index.Add(entries, uint64(read.end)); err != nil {
			return err
		}
	}
	return nil
}
