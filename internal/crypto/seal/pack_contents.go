package seal

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"meridian.example/meridian/ledger"
)

// The contents of a pack. Each DEFLATE stream holds a group of one or more whole records.
//
//	contents = ID key || record count || request tags || DEFLATE(group), for each group
//	group    = size - 1 || body, for each record
const (
	// integerSize is the size of the record count, and of each record's size.
	integerSize = 2
	// maxExpandedSize limits the total size of a pack's groups.
	maxExpandedSize = 1 << 20
)

// getExpansionLimit returns how far a pack of entryCount entries may expand. No entry
// expands further than one of a single record can.
func getExpansionLimit(entryCount int) int {
	return min(maxExpandedSize, entryCount*(integerSize+MaxRecordSize))
}

// packContents holds the compressed groups of the first recordCount drafts.
type packContents struct {
	recordCount, expandedSize int
	compressed                []byte
}

func (c packContents) getSize() int {
	return len(IDKey{}) + integerSize + c.recordCount*requestTagSize + len(c.compressed)
}

func (c packContents) encode(drafts []Draft) []byte {
	encoded := binary.BigEndian.AppendUint16(slices.Clone(drafts[0].IDKey[:]), uint16(c.recordCount))
	for _, draft := range drafts[:c.recordCount] {
		tag := draft.getTag()
		encoded = append(encoded, tag[:]...)
	}
	return append(encoded, c.compressed...)
}

// fitContents compresses groups of groupSize drafts until maxEntryCount entries are full.
func fitContents(drafts []Draft, groupSize, maxEntryCount int, yield Yield) (contents packContents) {
	for group := range slices.Chunk(drafts, groupSize) {
		completeCount := contents.recordCount + len(group)
		contents = contents.appendGroup(group, getPackCapacity(maxEntryCount), yield)
		if contents.recordCount < completeCount {
			break
		}
	}
	return contents
}

// appendGroup returns c with about as many of drafts as maxSize and the expansion limit permit.
func (c packContents) appendGroup(drafts []Draft, maxSize int, yield Yield) packContents {
	var records [][]byte
	expandedSizes := []int{c.expandedSize} // with each prefix of records
	for index, draft := range drafts {
		records = append(records, append(binary.BigEndian.AppendUint16(nil, uint16(len(draft.Body)-1)), draft.Body...))
		expandedSizes = append(expandedSizes, expandedSizes[index]+len(records[index]))
	}
	for len(records) > 0 {
		compressed, count := compressParts(records, maxSize, yield)
		next := packContents{c.recordCount + count, expandedSizes[count], append(c.compressed, compressed...)}
		limit := getExpansionLimit(countParts(next.getSize()))
		if next.getSize() <= maxSize && next.expandedSize <= limit {
			return next
		}
		// The margin of 1% bounds the number of attempts when the records are uneven.
		estimate := min(count*maxSize/next.getSize(), count*limit/next.expandedSize) * 99 / 100
		records = records[:min(count-1, max(estimate, 1))]
	}
	return c
}

// parseRecords returns the tags and bodies of contents, which start at the record count, and
// the bytes that follow the last group.
func parseRecords(contents cryptobyte.String, expansionLimit int, yield Yield) (records []OpenedRecord, remainder []byte, err error) {
	var count uint16
	var tags []byte
	if !contents.ReadUint16(&count) || count < 1 || count > ledger.MaxPackRecordCount || !contents.ReadBytes(&tags, int(count)*requestTagSize) {
		return nil, nil, fmt.Errorf("pack has a record count of %d, expected 1 to %d with a request tag each", count, ledger.MaxPackRecordCount)
	}
	var group cryptobyte.String
	records = make([]OpenedRecord, count)
	for index := range records {
		if group.Empty() {
			group, contents, err = decompressPrefix(contents, expansionLimit, yield)
			if err != nil {
				return nil, nil, err
			}
			expansionLimit -= len(group)
		}
		var size uint16
		if !group.ReadUint16(&size) || !group.ReadBytes(&records[index].Body, int(size)+1) {
			return nil, nil, fmt.Errorf("record %d of the pack is truncated", index)
		}
		records[index].Tag = RequestTag(tags[index*requestTagSize:])
	}
	if !group.Empty() {
		return nil, nil, fmt.Errorf("%d bytes follow the last record of the pack", len(group))
	}
	return records, contents, nil
}
