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
//	contents = record count || request tags || (ID key || DEFLATE(group)), for each group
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

// packContents holds the ID keys and the compressed groups of the first recordCount drafts.
type packContents struct {
	recordCount, expandedSize int
	compressed                []byte
}

func (c packContents) getSize() int {
	return integerSize + c.recordCount*requestTagSize + len(c.compressed)
}

func (c packContents) encode(drafts []Draft) []byte {
	encoded := binary.BigEndian.AppendUint16(nil, uint16(c.recordCount))
	for _, draft := range drafts[:c.recordCount] {
		tag := draft.getTag()
		encoded = append(encoded, tag[:]...)
	}
	return append(encoded, c.compressed...)
}

// fitContents compresses groups of up to groupSize drafts with one ID key until maxEntryCount
// entries are full.
func fitContents(drafts []Draft, groupSize, maxEntryCount int, yield Yield) (contents packContents) {
	for contents.recordCount < len(drafts) {
		group := selectGroup(drafts[contents.recordCount:], groupSize)
		completeCount := contents.recordCount + len(group)
		contents = contents.appendGroup(group, getPackCapacity(maxEntryCount), yield)
		if contents.recordCount < completeCount {
			break
		}
	}
	return contents
}

// selectGroup returns the longest prefix of at most maxCount drafts that have one ID key.
func selectGroup(drafts []Draft, maxCount int) []Draft {
	count := 1
	for count < min(len(drafts), maxCount) && drafts[count].IDKey == drafts[0].IDKey {
		count++
	}
	return drafts[:count]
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
		next := packContents{c.recordCount + count, expandedSizes[count], slices.Concat(c.compressed, drafts[0].IDKey[:], compressed)}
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

// parseRecords returns the tags, salts and bodies of contents, and the bytes that follow the last
// group. idKeySize is 0 for a pack of version 1.
func parseRecords(contents cryptobyte.String, idKeySize, expansionLimit int, yield Yield) (records []OpenedRecord, remainder []byte, err error) {
	var count uint16
	var tags []byte
	if !contents.ReadUint16(&count) || count < 1 || count > ledger.MaxPackRecordCount || !contents.ReadBytes(&tags, int(count)*requestTagSize) {
		return nil, nil, fmt.Errorf("pack has a record count of %d, expected 1 to %d with a request tag each", count, ledger.MaxPackRecordCount)
	}
	var group cryptobyte.String
	var key IDKey
	records = make([]OpenedRecord, count)
	for index := range records {
		if group.Empty() {
			if !contents.CopyBytes(key[:idKeySize]) {
				return nil, nil, fmt.Errorf("ID key of record %d of the pack is truncated", index)
			}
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
		records[index].IDSalt = key.ComputeSalt(records[index].Tag)
	}
	if !group.Empty() {
		return nil, nil, fmt.Errorf("%d bytes follow the last record of the pack", len(group))
	}
	return records, contents, nil
}
