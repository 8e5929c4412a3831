package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/archive/textindex"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	indexDirectoryName = "index"
	keysDirectoryName  = "keys"
	catalogFileName    = "catalog"
	textFileName       = "text"
	extentFileName     = "extent"

	// The following limits are in bytes of the log. maxUnsyncedSize bounds what is indexed
	// again after a crash, maxIndexStepSize the work of one call of advance, and
	// maxUnsegmentedSize what a search reads without the text index.
	maxUnsyncedSize    = 1 << 20
	maxIndexStepSize   = 32 << 20
	maxUnsegmentedSize = 16 << 20
	// maxStepSegmentCount bounds the segments that one call of advance builds.
	maxStepSegmentCount = 8
)

var extentFormat = framing.Format{Kind: 'X', Version: FormatVersion, MaxPayloadSize: 64 << 20}

// classifyIndexError turns corruption of a derived file into errIndexDamaged.
func classifyIndexError(err error) error {
	if errors.Is(err, framing.ErrCorrupt) {
		return fmt.Errorf("%w: %w", errIndexDamaged, err)
	}
	return err
}

// indexExtent describes the valid prefixes of the catalog and the text index.
type indexExtent struct {
	_           struct{} `cbor:",toarray"`
	TextVersion string
	// The catalog has the RecordCount records of the first LogSize bytes of the log.
	LogSize     int64
	RecordCount int
	// Segment i of the text index ends before record SegmentEnds[i].
	SegmentEnds []int
	// The item at LastOffset ends at LogSize. Its hash is set only in the extent file, and ties
	// the index to its log.
	LastOffset int64
	LastHash   ledger.Hash
}

// getSegmentStart returns the first record of segment, which may be the next to be built.
func (e *indexExtent) getSegmentStart(segment int) int {
	if segment == 0 {
		return 0
	}
	return e.SegmentEnds[segment-1]
}

// index is everything that is derived from the log. Only findOffset and reads of the two
// files are safe for concurrent use.
type index struct {
	directory     vfs.FS
	catalog, text vfs.File
	extent        indexExtent
	// syncedSize and syncedSegmentCount are those of the extent file.
	syncedSize         int64
	syncedSegmentCount int
	// mayLackSegments is false if too few records follow the last segment to fill another.
	mayLackSegments bool

	keysMutex sync.Mutex
	keys      *hashindex.Index
	keyFiles  handleCache
}

func (x *index) openFiles(parent vfs.FS) (err error) {
	x.directory, err = parent.Sub(indexDirectoryName)
	if err != nil {
		return err
	}
	keysDirectory, err := x.directory.Sub(keysDirectoryName)
	if err != nil {
		return err
	}
	var catalogErr, textErr error
	x.catalog, catalogErr = x.directory.OpenOrCreate(catalogFileName)
	x.text, textErr = x.directory.OpenOrCreate(textFileName)
	x.keyFiles = handleCache{keysDirectory, map[string]vfs.File{}}
	x.keys, err = hashindex.Open(x.keyFiles, hashindex.Options{})
	return cmp.Or(catalogErr, textErr, err)
}

// loadExtent returns to the durable part of the index, or to an empty index if that part does
// not belong to the first logSize bytes of log.
func (x *index) loadExtent(log itemLog, logSize int64) error {
	data, err := vfs.ReadFile(x.directory, extentFileName)
	if errors.Is(err, vfs.ErrBadSector) {
		data, err = nil, nil
	}
	if err := cmp.Or(vfs.IgnoreNotExist(err), x.catalog.DiscardCache(), x.text.DiscardCache()); err != nil {
		return err
	}
	var extent indexExtent
	frame, err := extentFormat.Decode(data)
	if err != nil || codec.Unmarshal(frame.Payload, &extent) != nil || extent.LogSize > logSize {
		return x.removeContents()
	}
	lastHash, err := hashItem(log, extent.LastOffset)
	switch {
	case errors.Is(err, ErrDamaged): // The index keeps the other items readable, unless it is that of another log.
		if log.isInsideItem(extent.LastOffset) {
			return x.removeContents()
		}
	case err != nil:
		return err
	case lastHash != extent.LastHash:
		return x.removeContents()
	}
	if extent.TextVersion != textindex.Version {
		// Until advance has built the segments again, a search reads the bodies that they lack.
		extent.TextVersion, extent.SegmentEnds = textindex.Version, nil
	}
	return x.setExtent(extent, logSize)
}

func hashItem(log itemLog, offset int64) (ledger.Hash, error) {
	value, _, err := log.readItem(offset)
	return ledger.ComputeHash("archive/item", codec.Marshal(value)), err
}

// removeContents durably empties the index.
func (x *index) removeContents() error {
	if err := cmp.Or(vfs.IgnoreNotExist(x.directory.Remove(extentFileName)), x.directory.Sync()); err != nil {
		return err
	}
	return x.setExtent(indexExtent{TextVersion: textindex.Version}, 0)
}

// discardFiles is removeContents for an index without readers. It also frees the sectors, which may be bad.
func (x *index) discardFiles() error {
	if err := x.removeContents(); err != nil {
		return err
	}
	return cmp.Or(x.catalog.Truncate(0), x.text.Truncate(0))
}

// setExtent also discards the keys of the items from logSize on.
func (x *index) setExtent(extent indexExtent, logSize int64) error {
	x.extent, x.syncedSize, x.syncedSegmentCount = extent, extent.LogSize, len(extent.SegmentEnds)
	x.mayLackSegments = extent.RecordCount > 0
	x.keysMutex.Lock()
	defer x.keysMutex.Unlock()
	return x.keys.Truncate(uint64(logSize))
}

// syncFiles makes the index durable up to its extent.
func (x *index) syncFiles(log itemLog) error {
	extent := x.extent
	if extent.LogSize == x.syncedSize && len(extent.SegmentEnds) == x.syncedSegmentCount {
		return nil
	}
	var hashErr error
	extent.LastHash, hashErr = hashItem(log, extent.LastOffset)
	x.keysMutex.Lock()
	keysErr := x.keys.Sync()
	x.keysMutex.Unlock()
	if err := cmp.Or(hashErr, keysErr, x.catalog.Sync(), x.text.Sync(), x.directory.Sync()); err != nil {
		return err
	}
	if err := vfs.ReplaceFile(x.directory, extentFileName, extentFormat.Append(nil, 0, codec.Marshal(extent))); err != nil {
		return err
	}
	x.syncedSize, x.syncedSegmentCount = extent.LogSize, len(extent.SegmentEnds)
	return nil
}

// closeKeyFiles releases the descriptors that lookups have opened.
func (x *index) closeKeyFiles() {
	x.keysMutex.Lock()
	defer x.keysMutex.Unlock()
	x.keyFiles.closeHandles()
}

// getIndexedSize returns the length of the log's prefix that both keys and catalog cover.
func (x *index) getIndexedSize() int64 {
	x.keysMutex.Lock()
	defer x.keysMutex.Unlock()
	return min(x.extent.LogSize, int64(x.keys.GetCursor()))
}

// findOffset returns the offset of the newest item with key, among at least the first
// logSize bytes of the log.
func (x *index) findOffset(key ledger.Hash, logSize int64) (offset int64, isFound bool, err error) {
	x.keysMutex.Lock()
	defer x.keysMutex.Unlock()
	value, isFound, err := x.keys.Find(key)
	if x.keys.GetCursor() < uint64(logSize) || errors.Is(err, hashindex.ErrCorrupt) {
		return 0, false, errRebuilding
	}
	return int64(value), isFound, err
}

// advance indexes the next items before logSize, and reports whether it has reached logSize.
// After an error, call loadExtent.
func (x *index) advance(log itemLog, logSize int64) (isComplete bool, err error) {
	start, log := x.getIndexedSize(), log.addReadBuffer()
	if err := x.addItems(log, start, logSize); err != nil {
		return false, err
	}
	x.mayLackSegments = x.mayLackSegments || start < logSize
	for count := 0; x.mayLackSegments && count < maxStepSegmentCount; count++ {
		x.mayLackSegments, err = x.buildSegment(log)
		if err != nil {
			return false, err
		}
	}
	if x.extent.LogSize >= x.syncedSize+maxUnsyncedSize || len(x.extent.SegmentEnds) > x.syncedSegmentCount {
		err = x.syncFiles(log)
	}
	return x.getIndexedSize() == logSize, err
}

// addItems indexes the items that begin within maxIndexStepSize bytes from start, up to logSize.
func (x *index) addItems(log itemLog, start, logSize int64) error {
	var rows []byte
	firstRow := x.extent.RecordCount
	for offset := start; offset < min(logSize, start+maxIndexStepSize); {
		value, next, err := log.readItem(offset)
		if next > logSize {
			err = fmt.Errorf("%w: the frame at offset %d of its log exceeds the committed size %d", ErrDamaged, offset, logSize)
		}
		if err == nil {
			err = x.addKeys(value, offset, next)
		}
		if err != nil {
			return err
		}
		if offset == x.extent.LogSize {
			if value.Record != nil && !value.Details.IsUnlisted {
				rows = appendRow(rows, x.extent.RecordCount, value.Record, offset)
				x.extent.RecordCount++
			}
			x.extent.LastOffset, x.extent.LogSize = offset, next
		}
		offset = next
	}
	if len(rows) == 0 {
		return nil
	}
	_, err := x.catalog.WriteAt(rows, int64(firstRow)*rowSize)
	return classifyIndexError(err)
}

func (x *index) addKeys(value *item, offset, next int64) error {
	x.keysMutex.Lock()
	defer x.keysMutex.Unlock()
	if x.keys.GetCursor() != uint64(offset) {
		return nil
	}
	var entries []hashindex.Entry
	for _, key := range value.listKeys() {
		entries = append(entries, hashindex.Entry{Key: key, Value: uint64(offset)})
	}
	return x.keys.Add(entries, uint64(next))
}

// buildSegment appends a segment to the text index if enough records follow the last one.
func (x *index) buildSegment(log itemLog) (isBuilt bool, err error) {
	segment := textindex.Segment{File: x.text, Index: len(x.extent.SegmentEnds)}
	end, catalog := x.extent.getSegmentStart(segment.Index), &catalogReader{file: x.catalog, rowCount: x.extent.RecordCount}
	if end == catalog.rowCount {
		return false, nil
	}
	first, err := catalog.readRow(end)
	if err != nil || catalog.rowCount-end < textindex.MaxDocumentCount && x.extent.LogSize-first.recordOffset < maxUnsegmentedSize {
		return false, err
	}
	builder := segment.NewBuilder()
	for ; end < catalog.rowCount; end++ {
		row, err := catalog.readRow(end)
		if err != nil {
			return false, err
		}
		stored, err := log.readRecord(row.recordOffset)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return false, err
		}
		// A damaged record does not stop the scan. Each search that it might match reports it.
		if err != nil && !builder.AddUnknownDocument() || err == nil && !builder.AddDocument(stored.Body, []byte(stored.Details.Fields.Subject)) {
			break
		}
	}
	x.extent.SegmentEnds = append(slices.Clip(x.extent.SegmentEnds), end)
	return true, classifyIndexError(builder.WriteSegment())
}
