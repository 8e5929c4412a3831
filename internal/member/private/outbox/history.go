package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	historyFileName    = "finished"
	indexDirectoryName = "finished-index"
)

// history is the append-only file of finished requests, and a rebuildable index of it
// (index.go). It holds no descriptor between calls.
type history struct {
	directory vfs.FS
	// size is the length that the log's header has committed. Later bytes are left
	// from an interrupted compaction.
	size atomic.Int64

	mutex sync.Mutex
	index *hashindex.Index // nil until first used
	// cached is the group that was last read, at cachedOffset.
	cached       *legacyGroup
	cachedOffset int64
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
		err = index.Truncate(uint64(h.size.Load()))
	}
	if err == nil {
		h.index = index
	}
	return err
}

// appendRequests durably stores, after the committed prefix, the requests that write
// produces, and returns the size to commit.
func (h *history) appendRequests(write func(*frameWriter) error) (int64, error) {
	h.mutex.Lock()
	err := h.openIndex() // stale entries must be gone before their offsets are reused
	h.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	file, err := h.directory.OpenOrCreate(historyFileName)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	writer := frameWriter{file: file, end: h.size.Load()}
	// Overwriting what a failed fsync left would not make it durable.
	if err := file.Truncate(getFileSize(writer.end)); err != nil {
		return 0, err
	}
	if err := write(&writer); err != nil {
		return 0, err
	}
	return writer.end, cmp.Or(writer.flush(), file.Sync(), h.directory.Sync())
}

// findValue returns the value of key in the index, or 0. No stored value is 0.
func (h *history) findValue(key ledger.Hash) (uint64, error) {
	// Each rebuild follows the discovery and removal of a damaged index file.
	const maxRebuildCount = 8
	for rebuildCount := 0; ; {
		value, isComplete, err := h.searchIndex(key)
		switch {
		case errors.Is(err, hashindex.ErrCorrupt) && rebuildCount < maxRebuildCount:
			rebuildCount++
		case err != nil:
			return 0, fmt.Errorf("search the outbox history: %w", err)
		case isComplete:
			return value, nil
		}
	}
}

// searchIndex looks key up if the index is complete, and otherwise extends the index.
func (h *history) searchIndex(key ledger.Hash) (value uint64, isComplete bool, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	size := h.size.Load()
	if size == 0 {
		return 0, true, nil
	}
	if err := h.openIndex(); err != nil {
		return 0, false, err
	}
	if h.index.GetCursor() < uint64(size) {
		return 0, false, h.extendIndex(size)
	}
	value, _, err = h.index.Find(key)
	return value, true, err
}

// findRequest returns the submission that has key, or ErrNotFound.
func (h *history) findRequest(key ledger.Hash) (*Request, error) {
	value, err := h.findValue(key)
	if err != nil || value == 0 {
		return nil, cmp.Or(err, ErrNotFound)
	}
	file, err := h.directory.Open(historyFileName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := newFrameReader(file, historyFileName)
	read, err := reader.readDurableFrame(int64(value%offsetBias), func(c *content) bool { return c.Request != nil || c.Member != nil })
	if err != nil {
		return nil, err
	} else if read.Request != nil {
		return read.Request, nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if groupOffset := read.offset - read.Member.Distance; h.cached == nil || h.cachedOffset != groupOffset {
		groupFrame, err := reader.readDurableFrame(groupOffset, isLegacyGroup)
		if err != nil {
			return nil, err
		}
		h.cached, h.cachedOffset = groupFrame.Group, groupOffset
	}
	return h.cached.convertMember(&read.legacyContent), nil
}
