package seal

import (
	"bytes"
	"compress/flate"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// The contents of a pack. Each DEFLATE stream holds a group of one or more whole records.
//
//	contents = flag and record count || encrypted note || encrypted request tags, if flagged || salts || DEFLATE(group), for each group
//	group    = size of the fields || fields || size of the body - 1 || body, for each record
const (
	// tagsFlag is set in the record count if a salt differs from its record's tag.
	tagsFlag   = 1 << 15
	noteOffset = contentsOffset + integerSize
	// maxEncodedRecordSize is the largest part of a group that one record takes.
	maxEncodedRecordSize = 2*integerSize + maxFieldsSize + MaxRecordSize
)

// dictionary precedes every DEFLATE stream. It holds the vocabulary of DCSA and EPCIS events, and is
// part of the format: no byte of it may change.
//
//go:embed dictionary.txt
var dictionary []byte

// groupCompressors recycles DEFLATE writers, whose tables are far larger than a record.
var groupCompressors = sync.Pool{New: func() any { return must.Get(flate.NewWriterDict(nil, flate.DefaultCompression, dictionary)) }}

// Contents are the compressed records of one pack.
type Contents struct {
	// RecordCount is the length of the prefix of FitRecords' argument that the pack holds.
	RecordCount int
	// EntryCount is the number of entries that SealPack returns.
	EntryCount int

	records      []Record
	hasTags      bool
	groups       []byte
	expandedSize int
}

// FitRecords compresses about the longest prefix of records that fits in maxEntryCount entries, and at
// least the first record. Without records, the result is a pack of one entry that only fills a position.
// The caller must not modify the records before SealPack.
func FitRecords(records []Record, maxEntryCount int, yield Yield) (Contents, error) {
	contents := Contents{EntryCount: 1}
	maxEntryCount, records = min(maxEntryCount, MaxPackEntryCount), records[:min(len(records), ledger.MaxPackRecordCount)]
	for isComplete := true; isComplete && contents.RecordCount < len(records); {
		encoded, err := encodeGroup(records[contents.RecordCount:], maxExpandedSize-contents.expandedSize)
		if err != nil {
			return Contents{}, err
		}
		completeCount := contents.RecordCount + len(encoded)
		contents = contents.appendGroup(records, encoded, maxEntryCount, yield)
		isComplete = len(encoded) > 0 && contents.RecordCount == completeCount
	}
	return contents, nil
}

// encodeGroup returns the encodings of the records of the first group, up to maxSize bytes in all.
func encodeGroup(records []Record, maxSize int) (encoded [][]byte, _ error) {
	for index, record := range records {
		if index > 0 && (record.Group == 0 || record.Group != records[0].Group) {
			break
		}
		if err := record.Validate(); err != nil {
			return nil, err
		}
		fields := record.Fields.encode()
		data := slices.Concat(encodeInteger(len(fields)), fields, encodeInteger(len(record.Body)-1), record.Body)
		if maxSize -= len(data); maxSize < 0 {
			break
		}
		encoded = append(encoded, data)
	}
	return encoded, nil
}

func encodeInteger(value int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(value)) }

// appendGroup returns c with about as many of the next records as fit. encoded holds their encodings.
func (c Contents) appendGroup(records []Record, encoded [][]byte, maxEntryCount int, yield Yield) Contents {
	maxSize := maxEntryCount * EntryDataSize
	for len(encoded) > 0 {
		compressed, count := compressGroup(encoded, maxSize-c.Size(), yield)
		next := Contents{RecordCount: c.RecordCount + count, hasTags: c.hasTags, groups: slices.Concat(c.groups, compressed), expandedSize: c.expandedSize}
		next.records = records[:next.RecordCount]
		for index, record := range next.records[c.RecordCount:] {
			next.hasTags, next.expandedSize = next.hasTags || record.GetSalt() != IDSalt(record.Tag), next.expandedSize+len(encoded[index])
		}
		// Records that compress extremely well need more entries than their size does.
		usedSize := max(next.Size(), 1+(next.expandedSize-1)*EntryDataSize/maxEncodedRecordSize)
		next.EntryCount = (usedSize + EntryDataSize - 1) / EntryDataSize
		if usedSize <= maxSize || next.RecordCount == 1 {
			return next
		}
		// The margin of 1% bounds the number of attempts when the records are uneven.
		estimate := count * max(maxSize-c.Size(), 0) / (usedSize - c.Size()) * 99 / 100
		encoded = encoded[:min(count-1, max(estimate, 1))]
	}
	return c
}

// Size returns the size of the data of all entries, without the padding.
func (c Contents) Size() int {
	size := noteOffset + getNoteSize(c.RecordCount) + c.RecordCount*len(IDSalt{}) + len(c.groups)
	if c.hasTags {
		size += c.RecordCount * len(RequestTag{})
	}
	return size
}

// compressGroup compresses the first count elements of encoded. It omits elements only once the
// output exceeds maxSize bytes.
func compressGroup(encoded [][]byte, maxSize int, yield Yield) (compressed []byte, count int) {
	var output bytes.Buffer
	compressor := groupCompressors.Get().(*flate.Writer)
	defer groupCompressors.Put(compressor)
	compressor.Reset(&output)
	for ; count < len(encoded) && (count == 0 || output.Len() <= maxSize); count++ {
		must.Get(yieldingWriter{compressor, yield}.Write(encoded[count]))
	}
	must.Succeed(compressor.Close()) // A bytes.Buffer accepts every write.
	return output.Bytes(), count
}

// encode returns the data of all entries, with zeros for the orders. It encrypts nothing.
func (c Contents) encode(note Note) []byte {
	header, tags, salts := c.RecordCount, []byte(nil), []byte(nil)
	for _, record := range c.records {
		salt := record.GetSalt()
		if salts = append(salts, salt[:]...); c.hasTags {
			header, tags = header|tagsFlag, append(tags, record.Tag[:]...)
		}
	}
	return slices.Concat(make([]byte, contentsOffset), encodeInteger(header), note.encode(), tags, salts, c.groups, make([]byte, c.EntryCount*EntryDataSize-c.Size()))
}

// sections are slices of the data of a pack.
type sections struct {
	recordCount               int
	note, tags, salts, groups []byte
}

// splitData also sets the note if data is only that of the first entry, and the result is incomplete.
func splitData(data []byte) (s sections, isComplete bool) {
	header, contents := binary.BigEndian.Uint16(data[contentsOffset:]), cryptobyte.String(data[noteOffset:])
	s.recordCount = int(header &^ tagsFlag)
	isComplete = contents.ReadBytes(&s.note, getNoteSize(min(s.recordCount, ledger.MaxPackRecordCount))) && s.recordCount <= ledger.MaxPackRecordCount &&
		(header&tagsFlag == 0 || contents.ReadBytes(&s.tags, s.recordCount*len(RequestTag{}))) && contents.ReadBytes(&s.salts, s.recordCount*len(IDSalt{}))
	s.groups = contents
	return s, isComplete
}

// decodeContents reverses Contents.encode. decryptTags returns the plaintext of the request tags.
func decodeContents(data []byte, decryptTags func([]byte) []byte, yield Yield) ([]Record, error) {
	s, isComplete := splitData(data)
	if !isComplete {
		return nil, fmt.Errorf("pack has a record count of %d, expected 0 to %d with a salt each", s.recordCount, ledger.MaxPackRecordCount)
	}
	tags := s.salts
	if len(s.tags) > 0 {
		tags = decryptTags(s.tags)
	}
	records, input := make([]Record, s.recordCount), bytes.NewBuffer(s.groups)
	decompressor, expansionLimit := flate.NewReader(input), min(maxExpandedSize, len(data)/EntryDataSize*maxEncodedRecordSize)
	var group cryptobyte.String
	for index := range records {
		if group.Empty() {
			var output bytes.Buffer
			must.Succeed(decompressor.(flate.Resetter).Reset(input, dictionary))
			if _, err := io.Copy(yieldingWriter{&output, yield}, io.LimitReader(decompressor, int64(expansionLimit)+1)); err != nil {
				return nil, fmt.Errorf("decompress record %d of the pack: %w", index, err)
			}
			if expansionLimit -= output.Len(); expansionLimit < 0 {
				return nil, fmt.Errorf("record %d exceeds the expansion limit of a pack of %d entries", index, len(data)/EntryDataSize)
			}
			group = output.Bytes()
		}
		if err := records[index].decode(&group); err != nil {
			return nil, fmt.Errorf("record %d of the pack: %w", index, err)
		}
		records[index].Tag, records[index].Salt = RequestTag(tags[index*len(RequestTag{}):]), IDSalt(s.salts[index*len(IDSalt{}):])
		if records[index].GetSalt() != records[index].Salt { // Its ID would depend on a tag that a disclosure hides.
			return nil, fmt.Errorf("record %d of the pack has a request tag and no salt", index)
		}
	}
	if !group.Empty() || !isZero(input.Bytes()) {
		return nil, errors.New("data follows the last record of the pack")
	}
	return records, nil
}

// decode sets the fields and the body from the start of group.
func (r *Record) decode(group *cryptobyte.String) (err error) {
	var fields cryptobyte.String
	var size uint16
	if !group.ReadUint16LengthPrefixed(&fields) || !group.ReadUint16(&size) || !group.ReadBytes(&r.Body, int(size)+1) {
		return errors.New("it is truncated")
	}
	r.Fields, err = decodeFields(fields)
	return err
}
