package cli

import (
	"errors"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/store/backup"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// version1InboxStateName commits an inbox of format version 1.
const version1InboxStateName = "state"

// newStoreLayout describes the data directories of a ledger. The outbox precedes the sent
// records, because it drops the bodies that those hold.
func newStoreLayout(genesis *ledger.Genesis) backup.Layout {
	indexNames := []string{datadir.PrunedIndexName, datadir.PermanentIndexName}
	checkOutbox := func(directory vfs.FS, report *backup.Report) (err error) {
		report.QueuedEntryCount, err = outbox.CheckLog(directory, genesis.LedgerID())
		if err != nil {
			return err
		}
		for _, name := range indexNames {
			index, indexErr := directory.Sub(name)
			if indexErr == nil {
				indexErr = hashindex.CheckPages(index)
			}
			err = errors.Join(err, vfs.IgnoreNotExist(indexErr))
		}
		return errors.Join(err, outbox.CheckHistory(directory, genesis.LedgerID()))
	}
	// An inbox of format version 1 has no commit file of an archive until its import begins.
	checkArchiveFiles := func(directory vfs.FS, _ *backup.Report) error {
		return errors.Join(vfs.IgnoreNotExist(archive.CheckLog(directory)), inbox.CheckVersion1(directory, genesis.LedgerID()))
	}
	return backup.Layout{Genesis: genesis, PrivateDirectories: []backup.PrivateDirectory{
		{Name: datadir.OutboxName, CommitFileNames: []string{"log"}, IndexNames: indexNames, Check: checkOutbox, IsEmptyUntilUsed: true},
		{Name: datadir.InboxName, CommitFileNames: []string{archive.CommitFileName, version1InboxStateName}, Check: checkArchiveFiles},
		{Name: datadir.SentName, CommitFileNames: []string{archive.CommitFileName}, Check: checkArchiveFiles, IsAbsentInFirstRelease: true},
	}}
}
