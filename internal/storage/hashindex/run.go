package hashindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sort"
	"sync"
	"syscall"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

// A page is a frame whose sequence number is its index in the file. Its payload
// is the run's start (8 bytes), end (8) and level (1), a last-page flag (1), the
// entry count (1), zero padding to pageMetadataSize, and the entries.
const (
	pageSize         = 4096
	pageMetadataSize = 32
	keySize          = 32
	entrySize        = keySize + 8
	entriesPerPage   = (pageSize - framing.HeaderSize - pageMetadataSize) / entrySize
	runNameFormat    = "%016x-%016x.run"
	// interpolationProbeCount is the number of probes before a search falls back to
	// bisection, which bounds the cost of keys that were chosen to cluster.
	interpolationProbeCount = 6
)

var pageFormat = framing.Format{Kind: 'H', Version: 1, MaxPayloadSize: pageSize - framing.HeaderSize}

// run is an immutable file of the entries between two cursors, sorted by key.
type run struct {
	start, end uint64
	// level is the number of merges that the entries went through.
	level     uint8
	pageCount int64
	isSynced  bool
}

type page struct {
	level   uint8
	isLast  bool
	entries []byte
}

func (p page) getEntryCount() int      { return len(p.entries) / entrySize }
func (p page) getKey(index int) []byte { return p.entries[index*entrySize:][:keySize] }

func (p page) getEntry(index int) Entry {
	return Entry{[keySize]byte(p.getKey(index)), binary.BigEndian.Uint64(p.entries[index*entrySize+keySize:])}
}

func (x *Index) isDamage(err error) bool {
	return errors.Is(err, framing.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) && !x.options.IsIrreplaceable
}

func (r run) getName() string { return fmt.Sprintf(runNameFormat, r.start, r.end) }

func (r run) hasSameRange(other run) bool { return r.start == other.start && r.end == other.end }

func (r *run) syncFile(directory vfs.FS) (err error) {
	if !r.isSynced {
		err = vfs.SyncFile(directory, r.getName())
		r.isSynced = err == nil
	}
	return err
}

func parseRunName(name string) (r run, isValid bool) {
	_, err := fmt.Sscanf(name, runNameFormat, &r.start, &r.end)
	return r, err == nil && r.start < r.end && r.getName() == name
}

// readPage verifies one page. The result aliases buffer, of pageSize bytes.
func (r run) readPage(file vfs.File, pageIndex int64, buffer []byte) (page, error) {
	if err := framing.ReadFullAt(file, buffer, pageIndex*pageSize); err != nil {
		return page{}, err
	}
	decoded, err := pageFormat.Decode(buffer)
	if err != nil {
		return page{}, err
	}
	payload := decoded.Payload
	if decoded.End() != pageSize || decoded.Sequence != uint64(pageIndex) ||
		binary.BigEndian.Uint64(payload) != r.start || binary.BigEndian.Uint64(payload[8:]) != r.end {
		return page{}, fmt.Errorf("%w: page %d belongs to another file or offset", framing.ErrCorrupt, pageIndex)
	}
	isLast, entryCount := payload[17] == 1, int(payload[18])
	if entryCount > entriesPerPage || !isLast && entryCount < entriesPerPage {
		return page{}, fmt.Errorf("%w: page %d has entry count %d", framing.ErrCorrupt, pageIndex, entryCount)
	}
	return page{payload[16], isLast, payload[pageMetadataSize:][:entryCount*entrySize]}, nil
}

// loadMetadata sets level and pageCount. An incomplete file counts as damaged.
func (r *run) loadMetadata(directory vfs.FS) error {
	file, err := directory.Open(r.getName())
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	r.pageCount = max(1, size/pageSize)
	last, err := r.readPage(file, r.pageCount-1, make([]byte, pageSize))
	if err == nil && !last.isLast {
		return framing.ErrTruncated
	}
	r.level = last.level
	return err
}

// findValue does an interpolation search over the pages.
func (r run) findValue(directory vfs.FS, key [keySize]byte, buffer []byte) (uint64, bool, error) {
	file, err := directory.Open(r.getName())
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	prefix, lowPrefix, highPrefix := binary.BigEndian.Uint64(key[:]), uint64(0), uint64(math.MaxUint64)
	for low, high, probeCount := int64(0), r.pageCount, 0; low < high; probeCount++ {
		fraction := 0.5
		if probeCount < interpolationProbeCount && lowPrefix < highPrefix {
			fraction = float64(prefix-lowPrefix) / float64(highPrefix-lowPrefix)
		}
		pageIndex := min(low+int64(fraction*float64(high-low)), high-1)
		current, err := r.readPage(file, pageIndex, buffer)
		entryCount := current.getEntryCount()
		if err != nil || entryCount == 0 {
			return 0, false, err
		}
		index, isFound := sort.Find(entryCount, func(index int) int { return bytes.Compare(key[:], current.getKey(index)) })
		switch {
		case isFound:
			return current.getEntry(index).Value, true, nil
		case index == 0:
			high, highPrefix = pageIndex, binary.BigEndian.Uint64(current.getKey(0))
		case index == entryCount:
			low, lowPrefix = pageIndex+1, binary.BigEndian.Uint64(current.getKey(entryCount-1))
		default:
			return 0, false, nil
		}
	}
	return 0, false, nil
}

// runWriter buffers pages to append to a run.
type runWriter struct {
	run        run
	pages      []byte
	entryCount int
}

var runWriterPool = sync.Pool{New: func() any { return new(runWriter) }}

func newRunWriter(r run) *runWriter {
	w := runWriterPool.Get().(*runWriter)
	*w = runWriter{run: r, pages: append(w.pages[:0], make([]byte, pageSize)...)}
	return w
}

func (w *runWriter) release() { runWriterPool.Put(w) }

func (w *runWriter) addEntry(entry Entry) {
	pageOffset := w.entryCount / entriesPerPage * pageSize
	if pageOffset == len(w.pages) {
		w.pages = append(w.pages, make([]byte, pageSize)...)
	}
	slot := w.pages[pageOffset+framing.HeaderSize+pageMetadataSize+w.entryCount%entriesPerPage*entrySize:]
	copy(slot, entry.Key[:])
	binary.BigEndian.PutUint64(slot[keySize:], entry.Value)
	w.entryCount++
}

// writePages appends the pages with one write and returns the longer run. Unless
// isComplete, the last page must be full.
func (w *runWriter) writePages(directory vfs.FS, isComplete bool) (run, error) {
	result := w.run
	for offset := 0; offset < len(w.pages); offset += pageSize {
		frame := w.pages[offset:][:pageSize]
		payload := frame[framing.HeaderSize:]
		binary.BigEndian.PutUint64(payload, result.start)
		binary.BigEndian.PutUint64(payload[8:], result.end)
		payload[16] = result.level
		if isComplete && offset+pageSize == len(w.pages) {
			payload[17] = 1
		}
		payload[18] = byte(min(entriesPerPage, w.entryCount-offset/pageSize*entriesPerPage))
		pageFormat.PutHeader(frame, uint64(result.pageCount))
		result.pageCount++
	}
	return result, vfs.WriteFileAt(directory, result.getName(), w.pages, w.run.pageCount*pageSize)
}
