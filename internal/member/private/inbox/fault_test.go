package inbox

import (
	"errors"
	"strings"
	"testing"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestEveryFileSystemCallMayFail(t *testing.T) {
	l, initial := newTestLedger(t), memfs.New(1)
	first, split := l.saveRecord(0, 10), l.sealRecord(2, 1000)
	l.chain.AppendBlock(split.entries[0])
	testutil.RequireSuccess(t, l.openInbox(initial).Close())
	// With the earlier blocks pruned, no rebuild can hide a loss.
	l.firstHeight = l.chain.AppendBlock(split.entries[1]).Header.Height
	last := l.saveRecord(3, 10)

	for _, fault := range []memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultWriteback} {
		for skipCount, isInjected := 0, true; isInjected; skipCount++ {
			disk := initial.Clone()
			callLimit := disk.GetUsage().CallCount + skipCount
			disk.FailCall(skipCount, fault)
			var visibleCount uint64
			b, err := Open(l.getOptions(disk))
			if err == nil {
				_ = scanAllBlocks(b)
				visibleCount = b.GetProgress().RecordCount
			}
			isInjected = disk.GetUsage().CallCount > callLimit
			disk.SetInjector(nil)

			checkPowerLoss := func() {
				crashed := disk.Clone()
				crashed.LosePower()
				recovered, err := Open(l.getOptions(crashed))
				testutil.RequireSuccess(t, err)
				if count := recovered.GetProgress().RecordCount; count < visibleCount {
					t.Fatalf("fault %d at call %d: %d records are durable, but %d were visible", fault, skipCount, count, visibleCount)
				}
				testutil.RequireSuccess(t, scanAllBlocks(recovered))
				requireRecords(t, recovered, first, split, last)
			}
			if checkPowerLoss(); b != nil {
				testutil.RequireSuccess(t, scanAllBlocks(b))
				visibleCount = uint64(len(requireRecords(t, b, first, split, last)))
				checkPowerLoss()
			}
		}
	}
}

func TestFlippedBitCausesRebuild(t *testing.T) {
	l := newTestLedger(t)
	sent := []sentRecord{l.saveRecord(0, 10), l.saveRecord(2, 3000), l.saveRecord(3, 10)}
	detectedCount := 0
	for seed := range uint64(100) {
		disk := memfs.New(seed)
		testutil.RequireSuccess(t, l.openInbox(disk).Close())
		disk.FlipRandomBit()
		b := l.openInbox(disk)
		if _, err := readAllRecords(b); errors.Is(err, ErrDamaged) {
			detectedCount++
			testutil.RequireSuccess(t, scanAllBlocks(b))
		}
		requireRecords(t, b, sent...)
	}
	if detectedCount == 0 {
		t.Error("no flipped bit reached a data file")
	}
}

func TestDamagedInboxIsKeptIfLedgerIsPruned(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	l.saveRecord(0, 10)
	intact := l.saveRecord(0, 10)
	b := l.openInbox(disk)
	l.firstHeight = 3
	testutil.RequireSuccess(t, disk.FlipBit(trieFileName, 8*500))
	if _, err := readAllRecords(b); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "cursor 1-0") {
		t.Fatalf("error is %v, expected damage at cursor 1-0", err)
	}
	testutil.RequireSuccess(t, scanAllBlocks(b))
	if page, err := b.ReadPage(Cursor{Height: 1}, 10, 1000); err != nil || len(page.Records) != 1 || page.Records[0].ID != intact.entries[0].ID() {
		t.Fatalf("page after the damaged record is %v, %v", page, err)
	}
	testutil.RequireSuccess(t, errors.Join(b.Close(), vfs.WriteFile(disk, stateFileName, nil)))
	if _, err := Open(l.getOptions(disk)); !errors.Is(err, ErrDamaged) {
		t.Errorf("error without a state is %v, expected ErrDamaged", err)
	}
}
