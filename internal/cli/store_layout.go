package cli

import (
	"errors"
	"io/fs"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/store/backup"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// version1InboxStateName commits an inbox of format version 1.
const version1InboxStateName = "state"

// newStoreLayout describes the data directories of a ledger. The outbox precedes the sent
// records, because it drops the bodies that those hold.
func newStoreLayout(genesis *ledger.Genesis) backup.Layout {
	checkOutbox := func(directory vfs.FS, report *backup.Report) (err error) {
		report.QueuedEntryCount, err = outbox.CheckLog(directory, genesis.LedgerID())
		return err
	}
	return backup.Layout{Genesis: genesis, PrivateDirectories: []backup.PrivateDirectory{
		{Name: datadir.OutboxName, CommitFileNames: []string{"log"}, Check: checkOutbox, IsEmptyUntilUsed: true},
		{Name: datadir.InboxName, CommitFileNames: []string{archive.CommitFileName, version1InboxStateName}, Check: checkArchiveFiles},
		{Name: datadir.SentName, CommitFileNames: []string{archive.CommitFileName}, Check: checkArchiveFiles, IsAbsentInFirstRelease: true},
	}}
}

func checkArchiveFiles(directory vfs.FS, _ *backup.Report) error {
	err := archive.CheckLog(directory)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = store.ReadStateFile(directory, version1InboxStateName)
	}
	return err
}
