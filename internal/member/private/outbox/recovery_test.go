package outbox

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

var diskFaults = []memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultWriteback}

// failEveryCall runs operate on clones of initial in which one call fails, and then check
// on the result, without and with a power loss.
func failEveryCall(initial *memfs.FS, operate func(*memfs.FS), check func(*memfs.FS)) {
	reference := initial.Clone()
	startCount := reference.GetUsage().CallCount
	operate(reference)
	for callIndex := range reference.GetUsage().CallCount - startCount {
		for seed, fault := range slices.Repeat(diskFaults, 4) {
			disk := initial.Clone()
			disk.SetSeed(uint64(seed))
			disk.FailCall(callIndex, fault)
			operate(disk)
			disk.SetInjector(nil)
			check(disk.Clone())
			disk.LosePower()
			check(disk)
		}
	}
}

func TestCursorIsSyncedAgainAfterAFullDisk(t *testing.T) {
	t.Parallel()
	for _, restartsWhileFull := range []bool{false, true} {
		disk := memfs.New(1)
		box := openOutbox(t, disk)
		appendRange(t, box, 1, 2)
		disk.SetCapacity(disk.GetUsage().ByteCount)
		completeRange(box, 1, 1)
		if restartsWhileFull {
			disk.CloseFiles()
			box = openOutbox(t, disk)
		}
		completeRange(box, 1, 2)
		disk.SetCapacity(memfs.Unlimited)
		testutil.RequireSuccess(t, box.Sync())

		disk.LosePower()
		restarted := openOutbox(t, disk)
		testutil.RequireEqual(t, "height of the cursor", restarted.GetCursor().Height, 2)
		expectRequests(t, restarted, 1)
	}
}

func TestFailedCallOfAnIdleOutboxLosesNoRequest(t *testing.T) {
	t.Parallel()
	initial := memfs.New(1)
	box := openOutbox(t, initial)
	appendRange(t, box, 0, 1)
	completeRange(box, 0, 1)
	testutil.RequireSuccess(t, box.Close())
	failEveryCall(initial, func(disk *memfs.FS) {
		// The first Sync rewrites the log, and the second appends to it.
		idle, err := Open(Options{FS: disk, LedgerID: testLedgerID})
		for height := uint64(2); height <= 3 && err == nil; height++ {
			idle.SetCursor(Cursor{Height: height})
			_ = idle.Sync()
		}
	}, func(disk *memfs.FS) { expectRequests(t, expectPendingCount(t, disk, 0), 0) })
}

func TestCancellationAndReplacementAreAtomicAndDurable(t *testing.T) {
	t.Parallel()
	initial := memfs.New(1)
	appendRange(t, openOutbox(t, initial), 0, 2)
	var isRequested, isReplaced bool
	failEveryCall(initial, func(disk *memfs.FS) {
		box, err := Open(Options{FS: disk, LedgerID: testLedgerID})
		isRequested = err == nil && box.Cancel(2) == nil
		cancelled, tombstone := newRequest(1), &Request{Submission: Submission{Kind: KindTombstone}, Entries: []Entry{{}}}
		cancelled.Number, cancelled.Sequence, cancelled.IsCancelRequested, cancelled.Progress.Outcome = 2, 2, true, OutcomeCancelled
		isReplaced = isRequested && box.Replace([]*Request{cancelled}, []*Request{tombstone}) == nil
	}, func(disk *memfs.FS) {
		box := expectPendingCount(t, disk, 2)
		kept, last := must.Get(box.FindRequest(getEntryID(0))), must.Get(box.FindRequest(getEntryID(1)))
		hasTombstone, isCancelled := len(box.ListLoadedTombstoneIDs()) > 0, last.Progress.Outcome == OutcomeCancelled
		if kept.Progress.Outcome != OutcomePending || kept.IsCancelRequested || isRequested && !last.IsCancelRequested || isReplaced && !isCancelled || hasTombstone != isCancelled {
			t.Fatalf("requested %t, replaced %t: the requests are %+v and %+v, and hasTombstone is %t", isRequested, isReplaced, kept, last, hasTombstone)
		}
	})
}

func TestReplacementSkipsARequestThatWasCertified(t *testing.T) {
	t.Parallel()
	box := openOutbox(t, memfs.New(1))
	appendRange(t, box, 0, 1)
	stale := must.Get(box.ReadRequest(1))
	completeRange(box, 0, 1)
	stale.Progress.Outcome = OutcomeCancelled
	testutil.RequireSuccess(t, box.Replace([]*Request{stale}, nil))
	testutil.RequireEqual(t, "outcome", must.Get(box.ReadRequest(1)).Progress.Outcome, OutcomeCertified)
}

func TestPendingEntryLogsItsCursorInBoundedSpace(t *testing.T) {
	t.Parallel()
	const roundCount = 50_000
	for _, killInterval := range []uint64{5000, roundCount} {
		disk := memfs.New(1)
		box := openOutbox(t, disk)
		appendRange(t, box, roundCount, roundCount+1)
		for round := uint64(1); round <= roundCount; round++ {
			box.SetCursor(Cursor{Height: round})
			box.FlushProgress()
			if round%killInterval == 0 {
				disk.CloseFiles()
				box = openOutbox(t, disk)
			}
		}
		if byteCount := disk.GetUsage().ByteCount; byteCount > 3*minGarbageSize {
			t.Errorf("with killInterval = %d the outbox has %d bytes, expected at most %d", killInterval, byteCount, 3*minGarbageSize)
		}
		testutil.RequireEqual(t, "height after a kill", box.GetCursor().Height, roundCount)
		disk.LosePower()
		expectRequests(t, openOutbox(t, disk), roundCount)
	}
}

func TestFailedRewriteOfPendingEntriesIsNotRepeatedForEveryBlock(t *testing.T) {
	t.Parallel()
	const roundCount = 30_000
	disk, rewriteCount := memfs.New(1), 0
	box := openOutbox(t, disk)
	appendRange(t, box, 0, 1)
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationCreate && call.Path == temporaryLogFileName {
			rewriteCount++
			return memfs.FaultLost
		}
		return memfs.FaultNone
	})
	for round := range uint64(roundCount) {
		box.SetCursor(Cursor{Height: round + 1})
		box.FlushProgress()
	}
	if rewriteCount < 1 || rewriteCount > 5 {
		t.Errorf("the outbox began %d rewrites, expected 1 to 5", rewriteCount)
	}
	testutil.RequireEqual(t, "height after a kill", openOutbox(t, disk).GetCursor().Height, roundCount)
}
