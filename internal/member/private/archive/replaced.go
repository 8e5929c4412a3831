package archive

// The second release archived records with a retired key that a scan now refuses, because a thief of
// that key can save the same bytes. The log that a rebuild replaces shows which ones the member had.

import (
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// retiredKeyRecords holds the messages of the replaced log that may have a retired key. The frame
// of a message and that of a record each suffice, since one of them may be damaged.
type retiredKeyRecords struct {
	firstEntryIDs map[ledger.Hash]bool
	recordIDs     map[Cursor]ledger.Hash
}

// WasArchivedWithRetiredKey reports whether the replaced log has accepted chain, whose key is
// retired and which the entry at cursor completes. The first call after Open or Reset reads that log.
func (t *Transaction) WasArchivedWithRetiredKey(chain Chain, cursor Cursor) (_ bool, err error) {
	a := t.base.archive
	if a.retiredKeyRecords == nil {
		if a.retiredKeyRecords, err = readRetiredKeyRecords(a.options.FS); err != nil {
			return false, err
		}
	}
	if a.retiredKeyRecords.firstEntryIDs[chain.stored.EntryIDs[0]] {
		return true, nil
	}
	id, isFound := a.retiredKeyRecords.recordIDs[cursor]
	if !isFound {
		return false, nil
	}
	records, _, _ := chain.DecodeRecords() // A malformed message has none.
	return slices.ContainsFunc(records, func(record seal.OpenedRecord) bool { return record.ID == id }), nil
}

func readRetiredKeyRecords(directory vfs.FS) (*retiredKeyRecords, error) {
	found := &retiredKeyRecords{firstEntryIDs: map[ledger.Hash]bool{}, recordIDs: map[Cursor]ledger.Hash{}}
	file, err := directory.Open(replacedLogFileName)
	if vfs.IgnoreNotExist(err) != nil {
		return nil, err
	} else if err != nil {
		return found, nil
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	var firstEntryID ledger.Hash
	messageOffset := int64(-1)
	err = itemLog{file}.visitIntactItems(size, func(offset int64, value *item) error {
		switch record := value.Record; {
		case value.Message != nil && len(value.Message.EntryIDs) > 0:
			firstEntryID, messageOffset = value.Message.EntryIDs[0], offset
			found.firstEntryIDs[firstEntryID] = true
		case record != nil && record.IsAuthorKeyRetired:
			found.recordIDs[Cursor{Height: record.Cursor.Height, Index: record.Cursor.Index}] = record.ID
		case record != nil && record.MessageOffset == messageOffset:
			delete(found.firstEntryIDs, firstEntryID)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}
