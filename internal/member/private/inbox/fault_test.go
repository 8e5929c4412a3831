package inbox_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestEveryFileSystemCallMayFail(t *testing.T) {
	l, initial := newTestLedger(t), memfs.New(1)
	first, split := l.saveRecords(0, 10), l.sealRecords(2, 500, 500)
	l.AppendBlock(split.Entries[0])
	testutil.RequireSuccess(t, l.openInbox(initial).Close())
	// With the earlier blocks pruned, no rebuild can hide a loss.
	l.PrunedHeight = l.AppendBlock(split.Entries[1]).Header.Height - 1
	last := l.saveRecords(3, 10)

	for _, fault := range []memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultWriteback} {
		for skipCount, isInjected := 0, true; isInjected; skipCount++ {
			disk := initial.Clone()
			callLimit := disk.GetUsage().CallCount + skipCount
			disk.FailCall(skipCount, fault)
			var visibleCount uint64
			b, err := inbox.OpenReceived(l.GetOptions(ownIndex, disk))
			if err == nil {
				_ = inboxtest.ScanAllBlocks(b)
				visibleCount = b.GetProgress().RecordCount
			}
			isInjected = disk.GetUsage().CallCount > callLimit
			disk.SetInjector(nil)

			checkPowerLoss := func() {
				crashed := disk.Clone()
				crashed.LosePower()
				recovered, err := inbox.OpenReceived(l.GetOptions(ownIndex, crashed))
				testutil.RequireSuccess(t, err)
				if count := recovered.GetProgress().RecordCount; count < visibleCount {
					t.Fatalf("fault %d at call %d: %d records are durable, but %d were visible", fault, skipCount, count, visibleCount)
				}
				testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(recovered))
				requireRecords(t, recovered, first, split, last)
			}
			if checkPowerLoss(); b != nil {
				testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
				visibleCount = uint64(len(requireRecords(t, b, first, split, last)))
				checkPowerLoss()
			}
		}
	}
}

func TestFlippedBitCausesRebuild(t *testing.T) {
	l := newTestLedger(t)
	sent := []inboxtest.Message{l.saveRecords(0, 10), l.saveRecords(2, 3000), l.saveRecords(3, 10)}
	detectedCount := 0
	for seed := range uint64(100) {
		disk := memfs.New(seed)
		testutil.RequireSuccess(t, l.openInbox(disk).Close())
		disk.FlipRandomBit()
		b := l.openInbox(disk)
		if _, err := readAllRecords(t, b); errors.Is(err, archive.ErrDamaged) {
			detectedCount++
			testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
		}
		requireRecords(t, b, sent...)
	}
	if detectedCount == 0 {
		t.Error("no flipped bit reached a data file")
	}
}

func TestDamagedInboxIsKeptIfLedgerIsPruned(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	damaged := l.saveRecords(0, 10)
	intact := l.saveRecords(0, 10)
	b := l.openInbox(disk)
	l.PrunedHeight = 2
	testutil.RequireSuccess(t, disk.FlipBit("log", 8*int64(bytes.Index(must.Get(vfs.ReadFile(disk, "log")), damaged.Bodies[0]))))
	if _, err := readAllRecords(t, b); !errors.Is(err, archive.ErrDamaged) || !strings.Contains(err.Error(), "cursor 1-0") {
		t.Fatalf("error is %v, expected damage at cursor 1-0", err)
	}
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	if page, err := b.ReadPage(t.Context(), archive.Query{Cursor: archive.Cursor{Height: 1}}, 10, 1000); err != nil || len(page.Records) != 1 || page.Records[0].ID != intact.IDs[0] {
		t.Fatalf("page after the damaged record is %v, %v", page, err)
	}
	testutil.RequireSuccess(t, errors.Join(b.Close(), vfs.WriteFile(disk, archive.CommitFileName, nil)))
	if _, err := inbox.OpenReceived(l.GetOptions(ownIndex, disk)); !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("error without a state is %v, expected ErrDamaged", err)
	}
}

func TestDamagedInboxIsKeptIfOldKeyIsLost(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	damaged, intact := l.saveRecords(0, 10), l.saveRecords(0, 10)
	l.RotateKeys(ownIndex, 1)
	testutil.RequireSuccess(t, l.openInbox(disk).Close())
	l.Keyrings[ownIndex].SealKeys = l.Keyrings[ownIndex].SealKeys[1:]
	testutil.RequireSuccess(t, disk.FlipBit("log", 8*int64(bytes.Index(must.Get(vfs.ReadFile(disk, "log")), damaged.Bodies[0]))))
	b := l.openInbox(disk)
	if _, err := b.GetRecord(damaged.IDs[0]); !errors.Is(err, archive.ErrDamaged) {
		t.Fatalf("error is %v, expected ErrDamaged", err)
	}
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	testutil.RequireEqual(t, "body", string(must.Get(b.GetRecord(intact.IDs[0])).Body), string(intact.Bodies[0]))
	testutil.RequireEqual(t, "alarm", b.ListAlarms()[0].Kind, "inbox_damaged")
	testutil.RequireErrorContains(t, archive.CheckLog(disk), "no intact frame")
}

func TestLostCommitFileIsRecoveredFromTheLog(t *testing.T) {
	l, initial := newTestLedger(t), memfs.New(1)
	sent := []inboxtest.Message{l.saveRecords(0, 10), l.saveRecords(2, 3000), l.saveRecords(3, 10, 20)}
	testutil.RequireSuccess(t, l.openInbox(initial).Close())
	log := must.Get(vfs.ReadFile(initial, "log"))
	// A block is pruned only after its commit, so only a retained one can be torn.
	for prunedHeight, tornSize := range map[uint64]int{1: 0, 2: 5, 3: 0} {
		disk := initial.Clone()
		l.PrunedHeight = prunedHeight
		testutil.RequireSuccess(t, errors.Join(vfs.WriteFile(disk, archive.CommitFileName, []byte("damaged")), vfs.WriteFile(disk, "log", log[:len(log)-tornSize])))
		b := l.openInbox(disk)
		requireRecords(t, b, sent...)
		testutil.RequireEqual(t, "end of the unknown coverage", b.GetGaps()[archive.GapInitial].LastHeight, prunedHeight)
	}
}
