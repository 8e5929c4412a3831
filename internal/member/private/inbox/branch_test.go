package inbox_test

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// scanDiscardedBranch archives a record in one of three further blocks, and removes those from l.
func (l testLedger) scanDiscardedBranch(disk *memfs.FS) inboxtest.Message {
	common := *l.Chain
	discarded := l.saveRecords(0, 10)
	l.AppendBlock()
	l.AppendBlock()
	testutil.RequireSuccess(l.t, l.openInbox(disk).Close())
	common.Blocks, common.Tips = slices.Clip(common.Blocks), slices.Clip(common.Tips)
	*l.Chain = common
	return discarded
}

func TestArchiveLeavesADiscardedBranchDespiteAnyDiskFailure(t *testing.T) {
	l, original := newTestLedger(t), memfs.New(1)
	pruned, common := l.saveRecords(0, 10), l.saveRecords(0, 10)
	discarded := l.scanDiscardedBranch(original)
	l.PrunedHeight = 1
	surviving := l.saveRecords(2, 10)

	b := l.openInbox(original.Clone())
	_, err := b.GetRecord(discarded.IDs[0])
	testutil.RequireEqual(t, "the discarded record is refused below the scanned height", errors.Is(err, archive.ErrDamaged), true)
	l.AppendBlock()
	l.AppendBlock()
	later := l.saveRecords(2, 10)
	for callIndex := range 100 {
		disk := original.Clone()
		b = must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk)))
		disk.FailCall(callIndex/2, memfs.FaultApplied)
		if inboxtest.ScanAllBlocks(b) != nil && callIndex%2 == 0 {
			disk.LosePower()
			b = l.openInbox(disk)
		}
		disk.SetInjector(nil)
		testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
		requireRecords(t, b, pruned, common, surviving, later)
		testutil.RequireEqual(t, "gaps", b.GetGaps(), archive.Gaps{})
	}
}

func TestArchiveStallsIfTheForkPointIsPruned(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	common := l.saveRecords(0, 10)
	l.scanDiscardedBranch(disk)
	for range 4 {
		l.AppendBlock()
	}
	l.PrunedHeight = 3
	b := must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk)))
	testutil.RequireErrorContains(t, inboxtest.ScanAllBlocks(b), "discarded branch")
	l.PrunedHeight = 0
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireRecords(t, b, common)
}

func TestArchiveStallsIfItsLedgerCopyStartsAfterTheResolutionOfAFork(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	common := l.saveRecords(0, 10)
	l.scanDiscardedBranch(disk)
	for range 10 {
		l.AppendBlock()
	}
	l.PrunedHeight, l.MajorityRotationHeight = l.Tip().Height-1, l.Tip().Height-1
	b := must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk)))
	testutil.RequireErrorContains(t, inboxtest.ScanAllBlocks(b), "discarded branch")
	testutil.RequireEqual(t, "IsBranchUnverified", b.GetProgress().IsBranchUnverified, true)
	l.PrunedHeight = 0
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireRecords(t, b, common)
}

func TestArchiveBelowItsLedgerCopyStallsUntilItsBranchIsConfirmed(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	l.scanDiscardedBranch(disk)
	for range 10 {
		l.AppendBlock()
	}
	l.PrunedHeight, l.IsComparisonNeeded = l.Tip().Height-1, true
	b := must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk)))
	testutil.RequireErrorContains(t, inboxtest.ScanAllBlocks(b), "fork_free_height")
	testutil.RequireEqual(t, "IsBranchUnverified", b.GetProgress().IsBranchUnverified, true)
	l.IsComparisonNeeded = false
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
}

func TestLostCommitFileRestoresNoDiscardedRecord(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	common := l.saveRecords(0, 10)
	l.scanDiscardedBranch(disk)
	for range 10 {
		l.AppendBlock()
	}
	b := l.openInbox(disk)
	testutil.RequireSuccess(t, b.Close())
	testutil.RequireSuccess(t, disk.Remove(archive.CommitFileName))
	l.PrunedHeight = l.Tip().Height - 1
	requireRecords(t, l.openInbox(disk), common)
}
