package textindex

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/storage/framing"
)

// A segment is a matrix of bits, stored by columns, each followed by its checksum. A document
// has one or more consecutive rows. Each of its trigrams sets one column of one of them. A
// last column marks the first row of each document.
const (
	// MaxDocumentCount is the number of rows in a segment.
	MaxDocumentCount = 4096

	columnBitCount = 12
	startColumn    = 1 << columnBitCount
	bitmapSize     = MaxDocumentCount / 8
	columnSize     = bitmapSize + crc32.Size
	segmentSize    = (startColumn + 1) * columnSize

	// A document continues in a new row once maxRowWeight columns are set, so that long
	// documents do not match every query. Every windowSize bytes of it lie within one row.
	maxRowWeight = startColumn / 4
	windowSize   = 32
	trigramSize  = 3

	writeSize = 64 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// versionChecksum makes a column invalid for every other Version, also during an interrupted migration.
var versionChecksum = crc32.ChecksumIEEE([]byte(Version))

type bitmap [bitmapSize]byte

func (b *bitmap) setBit(index int)      { b[index/8] |= 1 << (index % 8) }
func (b *bitmap) hasBit(index int) bool { return b[index/8]>>(index%8)&1 == 1 }

func (b *bitmap) intersectWith(other *bitmap) {
	for index := range b {
		b[index] &= other[index]
	}
}

// Segment is one segment of an index file.
type Segment struct {
	File interface {
		io.ReaderAt
		io.WriterAt
	}
	Index int
}

// computeColumn hashes the trigram at the start of text. The hash differs between segments,
// so that a rare trigram shares the column of a frequent one only in some of them.
func (s Segment) computeColumn(text []byte) int {
	high, low := bits.Mul64(uint64(text[0])|uint64(text[1])<<8|uint64(text[2])<<16|uint64(s.Index+1)<<24, 0x9e3779b97f4a7c15)
	return int((high ^ low ^ low>>32) * 0xbf58476d1ce4e5b9 >> (64 - columnBitCount))
}

func (s Segment) getOffset(column int) int64 {
	return int64(s.Index)*segmentSize + int64(column)*columnSize
}

func (s Segment) computeChecksum(column int, data []byte) uint32 {
	return crc32.Update(uint32(s.getOffset(column))^versionChecksum, castagnoliTable, data[:bitmapSize])
}

// appendIndexKey appends what all spellings of the normalized text have in common: its letters
// and digits, without any run of a and e after a, o or u, which may belong to a digraph.
func appendIndexKey(buffer, text []byte) []byte {
	var steps gate.StepCounter
	for followsVowel := false; len(text) > 0; steps.AddSteps(1) {
		kind, size := readClass(text)
		first := text[0]
		mayEndDigraph := followsVowel && (first == 'a' || first == 'e' || first == optionalA || first == optionalE)
		if kind >= classLetter && !mayEndDigraph {
			buffer, followsVowel = append(buffer, text[:size]...), first == 'a' || first == 'o' || first == 'u'
		}
		text = text[size:]
	}
	return buffer
}

// computeQueryKey returns a substring of the index key of every document that contains the
// normalized query. Whether that key has a leading a or e depends on the preceding text.
func computeQueryKey(query []byte) []byte { return bytes.TrimLeft(appendIndexKey(nil, query), "ae") }

// Builder collects the documents of a segment, in 2 MB of memory.
type Builder struct {
	segment    Segment
	data       []byte
	rowCount   int
	buffer     []byte
	normalizer normalizer
}

// NewBuilder returns a builder without documents.
func (s Segment) NewBuilder() *Builder { return &Builder{segment: s, data: make([]byte, segmentSize)} }

func (b *Builder) getColumn(column int) *bitmap { return (*bitmap)(b.data[column*columnSize:]) }

// AddDocument adds a document that matches if one of its texts does. It returns false if the segment is
// full; add no further documents then. Any document of at most 64 KiB fits an empty segment.
func (b *Builder) AddDocument(texts ...[]byte) bool {
	b.buffer = b.buffer[:0]
	for _, text := range texts {
		b.normalizer.visitVariants(text, func() bool {
			b.buffer = appendIndexKey(b.buffer, b.normalizer.output)
			return true
		})
	}
	var steps gate.StepCounter
	row, weight := b.rowCount, 0
	for offset := 0; offset+trigramSize <= len(b.buffer) && row < MaxDocumentCount; offset++ {
		steps.AddSteps(1)
		column := b.getColumn(b.segment.computeColumn(b.buffer[offset:]))
		if !column.hasBit(row) {
			column.setBit(row)
			weight++
		}
		if weight == maxRowWeight {
			row, weight, offset = row+1, 0, offset-windowSize
		}
	}
	if row == MaxDocumentCount {
		return false // The rows that were set only make the preceding document a candidate.
	}
	b.getColumn(startColumn).setBit(b.rowCount)
	b.rowCount = row + 1
	return true
}

// AddUnknownDocument is AddDocument for a document that is a candidate of every query.
func (b *Builder) AddUnknownDocument() bool {
	if b.rowCount == MaxDocumentCount {
		return false
	}
	for column := range startColumn + 1 {
		b.getColumn(column).setBit(b.rowCount)
	}
	b.rowCount++
	return true
}

// WriteSegment writes the segment without syncing it.
func (b *Builder) WriteSegment() error {
	var steps gate.StepCounter
	for column := range startColumn + 1 {
		steps.AddSteps(1)
		data := b.data[column*columnSize:]
		binary.BigEndian.PutUint32(data[bitmapSize:], b.segment.computeChecksum(column, data))
	}
	output := io.NewOffsetWriter(b.segment.File, b.segment.getOffset(0))
	for chunk := range slices.Chunk(b.data, writeSize) {
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// Candidates is a set of the documents of a segment.
type Candidates struct{ documents bitmap }

// Contains reports whether the document that was added at index may match.
func (c *Candidates) Contains(index int) bool { return c.documents.hasBit(index) }

// FindCandidates returns a superset of the documents that matcher accepts. Concurrent calls may
// share matcher. Damage gives an error that matches framing.ErrCorrupt.
func (s Segment) FindCandidates(matcher *Matcher) (*Candidates, error) {
	candidates, reader := new(Candidates), &columnReader{segment: s}
	for _, key := range matcher.indexKeys {
		for index, value := range reader.findDocuments(key) {
			candidates.documents[index] |= value
		}
	}
	return candidates, reader.err
}

// columnReader returns empty columns after its first error.
type columnReader struct {
	segment Segment
	buffer  [columnSize]byte
	err     error
}

// maxIndexedPatternSize bounds the columns that a long query reads.
const maxIndexedPatternSize = 8 * windowSize

var fullBitmap = bitmap(slices.Repeat([]byte{0xff}, bitmapSize))

func (r *columnReader) findDocuments(pattern []byte) bitmap {
	documents := fullBitmap
	for window := range slices.Chunk(pattern[:min(len(pattern), maxIndexedPatternSize)], windowSize) {
		rows := fullBitmap
		for ; len(window) >= trigramSize; window = window[1:] {
			rows.intersectWith(r.readColumn(r.segment.computeColumn(window)))
			if rows == (bitmap{}) {
				return rows
			}
		}
		documents.intersectWith(mapRowsToDocuments(&rows, r.readColumn(startColumn)))
	}
	return documents
}

func mapRowsToDocuments(rows, starts *bitmap) *bitmap {
	documents, startCount := new(bitmap), 0
	for index, value := range rows {
		for ; value != 0; value &= value - 1 {
			// The mask covers the lowest set bit of value and all below it.
			documents.setBit(max(0, startCount+bits.OnesCount8(starts[index]&(value^(value-1)))-1))
		}
		startCount += bits.OnesCount8(starts[index])
	}
	return documents
}

// readColumn returns a bitmap that is valid until the next call.
func (r *columnReader) readColumn(column int) *bitmap {
	if r.err == nil {
		r.err = framing.ReadFullAt(r.segment.File, r.buffer[:], r.segment.getOffset(column))
	}
	if r.err == nil && binary.BigEndian.Uint32(r.buffer[bitmapSize:]) != r.segment.computeChecksum(column, r.buffer[:]) {
		r.err = fmt.Errorf("%w: checksum mismatch in column %d of segment %d", framing.ErrCorrupt, column, r.segment.Index)
	}
	if r.err != nil {
		return new(bitmap)
	}
	return (*bitmap)(r.buffer[:])
}
