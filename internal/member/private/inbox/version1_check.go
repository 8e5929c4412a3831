package inbox

import (
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// CheckVersion1 reads every committed frame of the inbox of format version 1 in directory, if there
// is one. It modifies nothing.
func CheckVersion1(directory vfs.FS, ledgerID ledger.Hash) error {
	if names, err := directory.List(); !slices.Contains(names, version1StateName) {
		return err
	}
	source := version1Inbox{directory}
	state, err := source.readState(ledgerID)
	for offset := int64(0); offset < state.Trie.End && err == nil; {
		_, offset, err = source.readNode(offset)
	}
	for index := int64(0); index < state.RecordCount && err == nil; index++ {
		_, err = source.readDelivery(index)
	}
	return err
}
