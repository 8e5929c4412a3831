package seal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"meridian.example/meridian/internal/crypto/seal/compressor"
	"meridian.example/meridian/ledger"
)

// The contents of a pack. Each compressed stream holds a group of one or more whole records.
//
//	contents = flag and record count || encrypted note || encrypted request tags, if flagged || salts || stream(group), for each group
//	group    = size of the fields || fields || size of the body - 1 || body, for each record
const (
	// tagsFlag is set in the record count if a salt differs from its record's tag.
	tagsFlag   = 1 << 15
	noteOffset = contentsOffset + integerSize
	// maxEntryCost limits compressor.Stream.Cost for each entry of a pack, and so the work and the memory
	// that a hostile author can cause. It is the size of the largest record in a group.
	maxEntryCost = 2*integerSize + maxFieldsSize + MaxRecordSize
)

// Contents are the compressed records of one pack.
type Contents struct {
	// RecordCount is the length of the prefix of FitRecords' argument that the pack holds.
	RecordCount int
	// EntryCount is the number of entries that SealPack returns.
	EntryCount int

	records []Record
	hasTags bool
	// streams holds the finished groups, and last the one that a further record may extend.
	streams []compressor.Stream
	last    compressor.Stream
	// streamsSize and used are sums over streams.
	streamsSize int
	used        compressor.Budget
}

// FitRecords compresses the longest prefix of records that fits in maxEntryCount entries, and at least the
// first record. Without records, the result is a pack of one entry that only fills a position. The caller
// must not modify the records before SealPack.
func FitRecords(records []Record, maxEntryCount int, yield Yield) (Contents, error) {
	contents, encoder := Contents{EntryCount: 1}, new(compressor.Encoder)
	defer encoder.Close()
	for index, record := range records[:min(len(records), ledger.MaxPackRecordCount)] {
		if err := record.Validate(); err != nil {
			return Contents{}, err
		}
		next, encoded := contents, record.encode()
		if index > 0 && (record.Group == 0 || record.Group != records[index-1].Group) {
			next.finishStream(encoder)
		}
		extended, stored := encoder.Append(encoded, yield.call), compressor.NewStoredStream(encoded)
		if extended.Size() <= next.last.Size()+stored.Size() {
			next.last = extended
		} else { // The record is incompressible.
			next.finishStream(encoder)
			next.last = stored
			next.finishStream(encoder)
		}
		next.records, next.RecordCount, next.hasTags = records[:index+1], index+1, next.hasTags || record.GetSalt() != IDSalt(record.Tag)
		// Records that compress extremely well need more entries than their size does.
		next.EntryCount = max((next.Size()+EntryDataSize-1)/EntryDataSize, (next.used.Cost+next.last.Cost+maxEntryCost-1)/maxEntryCost)
		if index > 0 && (next.EntryCount > min(maxEntryCount, MaxPackEntryCount) || next.used.ExpandedSize+next.last.ExpandedSize > maxExpandedSize) {
			break
		}
		contents = next
	}
	return contents, nil
}

// finishStream moves last to streams, and closes its encoder.
func (c *Contents) finishStream(encoder *compressor.Encoder) {
	c.streams, c.streamsSize = append(c.streams, c.last), c.streamsSize+c.last.Size()
	c.used, c.last = compressor.Budget{ExpandedSize: c.used.ExpandedSize + c.last.ExpandedSize, Cost: c.used.Cost + c.last.Cost}, compressor.Stream{}
	encoder.Close()
}

func (r *Record) encode() []byte {
	fields := r.Fields.encode()
	return slices.Concat(encodeInteger(len(fields)), fields, encodeInteger(len(r.Body)-1), r.Body)
}

func encodeInteger(value int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(value)) }

// Size returns the size of the data of all entries, without the padding.
func (c Contents) Size() int {
	size := noteOffset + getNoteSize(c.RecordCount) + c.RecordCount*len(IDSalt{}) + c.streamsSize + c.last.Size()
	if c.hasTags {
		size += c.RecordCount * len(RequestTag{})
	}
	return size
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
	var groups []byte
	for _, stream := range c.streams {
		groups = append(groups, stream.Encode()...)
	}
	return slices.Concat(make([]byte, contentsOffset), encodeInteger(header), note.encode(), tags, salts, groups, c.last.Encode(), make([]byte, c.EntryCount*EntryDataSize-c.Size()))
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
	records, budget := make([]Record, s.recordCount), compressor.Budget{ExpandedSize: maxExpandedSize, Cost: len(data) / EntryDataSize * maxEntryCost}
	var group cryptobyte.String
	for index := range records {
		if group.Empty() {
			var err error
			if group, s.groups, err = compressor.Decompress(s.groups, &budget, yield.call); err != nil {
				return nil, fmt.Errorf("decompress record %d of the pack: %w", index, err)
			}
		}
		if err := records[index].decode(&group); err != nil {
			return nil, fmt.Errorf("record %d of the pack: %w", index, err)
		}
		if kind := records[index].Fields.Kind; len(records) > 1 && kind.HasContent() { // Each costs a recipient a whole content.
			return nil, fmt.Errorf("record %d of the pack has the kind %s, which needs a pack of its own", index, kind)
		}
		records[index].Tag, records[index].Salt = RequestTag(tags[index*len(RequestTag{}):]), IDSalt(s.salts[index*len(IDSalt{}):])
		if records[index].GetSalt() != records[index].Salt { // Its ID would depend on a tag that a disclosure hides.
			return nil, fmt.Errorf("record %d of the pack has a request tag and no salt", index)
		}
	}
	if !group.Empty() || !isZero(s.groups) {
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
	if r.Fields, err = decodeFields(fields); err != nil {
		return err
	}
	return r.validateKind()
}
