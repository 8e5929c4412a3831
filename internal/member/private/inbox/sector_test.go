package inbox_test

import (
	"bytes"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestUnreadableSectorIsRepairedLikeOtherDamage(t *testing.T) {
	const size = vfs.SectorSize
	for _, initial := range []memfs.BadRange{
		{NameSuffix: "extent", End: size},
		{NameSuffix: "catalog", End: size},
		{NameSuffix: "commit", End: size},
		{NameSuffix: "commit", Start: size, End: 2 * size},
		{NameSuffix: "commit", End: 2 * size},
		{NameSuffix: "log", End: size},
		{NameSuffix: "log", Start: 2 * size, End: 8 * size},
	} {
		t.Run(fmt.Sprint(initial.NameSuffix, initial.Start, initial.End), func(t *testing.T) {
			l, disk, bad := newTestLedger(t), memfs.New(1), initial
			sent := []inboxtest.Message{l.saveRecords(0, 100), l.saveRecords(2, 3000)}
			testutil.RequireSuccess(t, l.openInbox(disk).Close())
			if bad.NameSuffix != "log" { // Only the log is rebuilt from blocks.
				l.PrunedHeight = 2
			}
			sent = append(sent, l.saveRecords(3, 10))
			b, err := inbox.OpenReceived(l.GetOptions(ownIndex, bad.Wrap(disk)))
			testutil.RequireSuccess(t, err)
			// One of these two calls finds the damage.
			_ = inboxtest.ScanAllBlocks(b)
			_, _ = b.GetReceipt(sent[0].IDs[0])
			testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
			requireRecords(t, b, sent...)
			testutil.RequireSuccess(t, b.Close())
			testutil.RequireSuccess(t, archive.CheckLog(bad.Wrap(disk)))
			requireRecords(t, l.openInbox(bad.Wrap(disk)), sent...)
		})
	}
}

func TestUnreadableSectorOfTheSentLogIsRepaired(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	sent := []inboxtest.Message{l.saveRecords(ownIndex, 3000), l.saveRecords(ownIndex, 3000)}
	testutil.RequireSuccess(t, l.ScanSent(t, ownIndex, disk).Close())
	bad := memfs.BadRange{NameSuffix: "log", Start: 2 * vfs.SectorSize, End: 8 * vfs.SectorSize}
	options := l.GetOptions(ownIndex, bad.Wrap(disk))
	options.FindOwnEntries = func(*ledger.Block) ([]archive.OwnEntry, error) { return nil, nil }
	b := must.Get(inbox.OpenSent(options))
	_, err := b.GetReceipt(sent[0].IDs[0])
	testutil.RequireErrorContains(t, err, "damaged")
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	for _, message := range sent {
		must.Get(b.GetReceipt(message.IDs[0]))
	}
}

func TestDamagedSlotOfTheCommitFileLosesNoRecordOfAPrunedBlock(t *testing.T) {
	for slot := range int64(2) {
		l, disk := newTestLedger(t), memfs.New(1)
		pruned := l.saveRecords(0, 100)
		testutil.RequireSuccess(t, l.openInbox(disk).Close())
		l.PrunedHeight = 1
		retained := l.saveRecords(2, 100)
		testutil.RequireSuccess(t, disk.FlipBit(archive.CommitFileName, 8*slot*vfs.SectorSize))
		requireRecords(t, l.openInbox(disk), pruned, retained)
	}
}

// The blocks are pruned and the log is damaged, so only the index keeps the second record readable.
func TestReadOutageDiscardsNoPartOfAnArchive(t *testing.T) {
	l, initial := newTestLedger(t), memfs.New(1)
	damaged, intact := l.saveRecords(0, 10), l.saveRecords(0, 10)
	testutil.RequireSuccess(t, l.openInbox(initial).Close())
	testutil.RequireSuccess(t, initial.FlipBit("log", 8*int64(bytes.Index(must.Get(vfs.ReadFile(initial, "log")), damaged.Bodies[0]))))
	l.PrunedHeight = 2
	for _, failureCount := range []int{1, 2, 3, 4, 5, 6, 1000} {
		for skipCount, readCount := 0, 1; readCount >= skipCount; skipCount++ {
			disk := initial.Clone()
			readCount = 0
			disk.SetInjector(func(call memfs.Call) memfs.Fault {
				if call.Operation == memfs.OperationRead {
					if readCount++; readCount > skipCount && readCount <= skipCount+failureCount {
						return memfs.FaultLost
					}
				}
				return memfs.FaultNone
			})
			if b, err := inbox.OpenReceived(l.GetOptions(ownIndex, disk)); err == nil {
				_, _ = b.GetRecord(intact.IDs[0])
				_, _ = b.CountRecords(t.Context(), archive.Query{Author: "member-0"})
				_, _ = b.ScanBlocks()
				_ = b.Close()
			}
			disk.SetInjector(nil)
			if _, err := must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk))).GetRecord(intact.IDs[0]); err != nil {
				t.Fatalf("%d failed reads after %d successful ones: %v", failureCount, skipCount, err)
			}
		}
	}
}
