package archive

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// The catalog has one row for each record, in the order of the cursors. A row is the fields of
// catalogRow and a checksum that also covers the row's index.
const (
	rowChecksumOffset = 40
	rowSize           = rowChecksumOffset + crc32.Size
	// A read grows from minReadRowCount to maxReadRowCount rows while the access is sequential.
	minReadRowCount = 64
	maxReadRowCount = 2048
	// The flags share a field with the cursor's index.
	selfAddressedFlag, subjectFlag, linkFlag = 1 << 31, 1 << 30, 1 << 29
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// catalogRow holds what a search needs to know of a record, except for its text.
type catalogRow struct {
	cursor          Cursor
	recordOffset    int64
	unixNanoseconds int64
	authorHash      uint64

	isSelfAddressed, hasSubject, hasLink bool
}

func hashAuthor(name string) uint64 {
	hash := ledger.ComputeHash("archive/author", []byte(name))
	return binary.BigEndian.Uint64(hash[:])
}

func (r catalogRow) getTime() time.Time { return time.Unix(0, r.unixNanoseconds) }

func computeRowChecksum(index int, data []byte) uint32 {
	return crc32.Update(uint32(index), castagnoliTable, data[:rowChecksumOffset])
}

// appendRow appends row index, which describes the record at recordOffset.
func appendRow(buffer []byte, index int, stored *storedRecord, recordOffset int64) []byte {
	start, entryIndex := len(buffer), stored.Cursor.Index
	if stored.Details.IsSelfAddressed {
		entryIndex |= selfAddressedFlag
	}
	if stored.Details.Fields.Subject != "" {
		entryIndex |= subjectFlag
	}
	if stored.hasLink() {
		entryIndex |= linkFlag
	}
	for _, field := range [...]uint64{
		stored.Cursor.Height, uint64(entryIndex)<<32 | uint64(stored.Cursor.PackIndex),
		uint64(recordOffset), uint64(stored.UnixNanoseconds), hashAuthor(stored.Author),
	} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return binary.BigEndian.AppendUint32(buffer, computeRowChecksum(index, buffer[start:]))
}

// catalogReader reads the first rowCount rows. It is not safe for concurrent use.
type catalogReader struct {
	file     vfs.File
	rowCount int
	// buffered holds up to readRowCount rows from firstIndex on.
	buffered                 []byte
	firstIndex, readRowCount int
}

func (c *catalogReader) fillBuffer(index int) error {
	isSequential := index == c.firstIndex-1 || index == c.firstIndex+c.readRowCount
	if !isSequential {
		c.readRowCount = 0
	}
	c.readRowCount = min(max(2*c.readRowCount, minReadRowCount), maxReadRowCount)
	c.firstIndex, c.buffered = index-index%c.readRowCount, slices.Grow(c.buffered[:0], c.readRowCount*rowSize)
	data := c.buffered[:min(c.readRowCount, c.rowCount-c.firstIndex)*rowSize]
	if err := framing.ReadFullAt(c.file, data, int64(c.firstIndex)*rowSize); err != nil {
		return classifyIndexError(err)
	}
	c.buffered = data
	return nil
}

func (c *catalogReader) readRow(index int) (catalogRow, error) {
	if index < c.firstIndex || (index-c.firstIndex)*rowSize >= len(c.buffered) {
		if err := c.fillBuffer(index); err != nil {
			return catalogRow{}, err
		}
	}
	data, order := c.buffered[(index-c.firstIndex)*rowSize:], binary.BigEndian
	if order.Uint32(data[rowChecksumOffset:]) != computeRowChecksum(index, data) {
		return catalogRow{}, fmt.Errorf("%w: checksum mismatch in row %d of the catalog", errIndexDamaged, index)
	}
	entryIndex := order.Uint32(data[8:])
	return catalogRow{
		cursor:          Cursor{order.Uint64(data), entryIndex % linkFlag, order.Uint32(data[12:])},
		isSelfAddressed: entryIndex&selfAddressedFlag != 0, hasSubject: entryIndex&subjectFlag != 0, hasLink: entryIndex&linkFlag != 0,
		recordOffset: int64(order.Uint64(data[16:])), unixNanoseconds: int64(order.Uint64(data[24:])), authorHash: order.Uint64(data[32:]),
	}, nil
}

// findFirstRow returns the lowest index from start to end whose row satisfies the monotonic
// predicate, or end.
func (c *catalogReader) findFirstRow(start, end int, predicate func(catalogRow) bool) (index int, err error) {
	index = start + sort.Search(end-start, func(distance int) bool {
		var row catalogRow
		if err == nil {
			row, err = c.readRow(start + distance)
		}
		return predicate(row)
	})
	return index, err
}
