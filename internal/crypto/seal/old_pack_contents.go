package seal

import (
	"fmt"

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
