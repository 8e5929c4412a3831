package outbox

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/member/private/pacing"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestRecoveryOfAnIdleOutboxSurvivesPowerLoss(t *testing.T) {
	for seed := range uint64(10) {
		disk, pacer := memfs.New(seed), pacing.NewPacer(nil, pacing.State{})
		box := must.Get(Open(Options{FS: disk}))
		for _, round := range []uint64{1, 100, 200} {
			pacer.ObserveChain(round, round, []uint64{round}, 0)
			box.SetCursor(Cursor{Pacing: pacer.GetState()})
			box.FlushProgress()
		}
		disk.LosePower()
		restarted := pacing.NewPacer(nil, must.Get(Open(Options{FS: disk})).GetCursor().Pacing)
		restarted.ObserveChain(200, 200, nil, 0)
		actual, expected := restarted.GetState().Recovery, pacer.GetState().Recovery
		const maxEndRound = 200 + 3*199 // Every block after the first counts as missed.
		if actual.StartRound != 1 || actual.EndRound < expected.EndRound || actual.EndRound > maxEndRound {
			t.Errorf("seed %d: the recovery is %+v, expected it to include %+v and to end by round %d", seed, actual, expected, maxEndRound)
		}
	}
}

func TestIdleOutboxLogsPresenceInBoundedSpaceWithFewFsyncs(t *testing.T) {
	const roundCount = 50_000
	disk, syncCount := memfs.New(1), 0
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationSync {
			syncCount++
		}
		return memfs.FaultNone
	})
	box := must.Get(Open(Options{FS: disk}))
	for round := range uint64(roundCount) {
		box.SetCursor(Cursor{Height: round, Pacing: pacing.State{PresentRound: round + 1}})
		box.FlushProgress()
		testutil.RequireSuccess(t, box.Sync())
	}
	if byteCount := disk.GetUsage().ByteCount; byteCount > 3*minGarbageSize || syncCount > 10 {
		t.Errorf("the outbox has %d bytes after %d fsyncs, expected at most %d and 10", byteCount, syncCount, 3*minGarbageSize)
	}
	testutil.RequireEqual(t, "PresentRound after a kill", must.Get(Open(Options{FS: disk})).GetCursor().Pacing.PresentRound, roundCount)
}

func TestPresenceIsLoggedAgainAfterAFullDisk(t *testing.T) {
	for _, restartsWhileFull := range []bool{false, true} {
		disk := memfs.New(1)
		box := must.Get(Open(Options{FS: disk}))
		id := must.Get(box.Append([]Request{{Drafts: []Draft{{Payload: []byte("a")}}}}))[0].EntryIDs[0]
		logPresence := func(round uint64) {
			box.SetCursor(Cursor{Height: round, Pacing: pacing.State{PresentRound: round}})
			box.FlushProgress()
		}
		disk.SetCapacity(disk.GetUsage().ByteCount)
		logPresence(1)
		if restartsWhileFull {
			disk.CloseFiles()
			box = must.Get(Open(Options{FS: disk}))
		}
		box.SetLocation(id, store.Location{Height: 2, Round: 2})
		logPresence(2)
		disk.SetCapacity(memfs.Unlimited)
		logPresence(3)
		logPresence(4)

		disk.CloseFiles()
		restarted := must.Get(Open(Options{FS: disk}))
		testutil.RequireEqual(t, "PresentRound after a kill", restarted.GetCursor().Pacing.PresentRound, 4)
		testutil.RequireEqual(t, "height of the entry", must.Get(restarted.FindRecord(id)).Locations[0].Height, 2)
	}
}

func TestFailedCallOfAnIdleOutboxLosesNoRequest(t *testing.T) {
	initial := memfs.New(1)
	box := must.Get(Open(Options{FS: initial}))
	id := must.Get(box.Append([]Request{{Drafts: []Draft{{Payload: []byte("a")}}}}))[0].EntryIDs[0]
	box.SetLocation(id, store.Location{Height: 1, Round: 1})
	testutil.RequireSuccess(t, box.Close())
	// The first flush rewrites the log, and the second appends to it.
	countFlushCalls := func(disk *memfs.FS, callIndex int, fault memfs.Fault) int {
		idle := must.Get(Open(Options{FS: disk}))
		startCount := disk.GetUsage().CallCount
		disk.FailCall(callIndex, fault)
		for _, round := range []uint64{2, 3} {
			idle.SetCursor(Cursor{Height: round, Pacing: pacing.State{PresentRound: round}})
			idle.FlushProgress()
		}
		disk.SetInjector(nil)
		return disk.GetUsage().CallCount - startCount
	}
	for callIndex := range countFlushCalls(initial.Clone(), 0, memfs.FaultNone) {
		for seed, fault := range slices.Repeat([]memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultWriteback}, 4) {
			disk := initial.Clone()
			disk.SetSeed(uint64(seed))
			countFlushCalls(disk, callIndex, fault)
			disk.LosePower()
			if found, err := must.Get(Open(Options{FS: disk})).FindRecord(id); err != nil || found.Locations[0].Height != 1 {
				t.Errorf("call %d, seed %d: the record is %+v with error %v, expected height 1", callIndex, seed, found, err)
			}
		}
	}
}

func TestPendingEntryLogsPresenceInBoundedSpace(t *testing.T) {
	const roundCount = 50_000
	for _, killInterval := range []uint64{5000, roundCount} {
		disk := memfs.New(1)
		box := must.Get(Open(Options{FS: disk}))
		id := must.Get(box.Append([]Request{{Drafts: []Draft{{Payload: []byte("a")}}}}))[0].EntryIDs[0]
		for round := uint64(1); round <= roundCount; round++ {
			box.SetCursor(Cursor{Height: round, Pacing: pacing.State{PresentRound: round}})
			if box.FlushProgress(); round%killInterval == 0 {
				disk.CloseFiles()
				box = must.Get(Open(Options{FS: disk}))
			}
		}
		if byteCount := disk.GetUsage().ByteCount; byteCount > 3*minGarbageSize {
			t.Errorf("with killInterval = %d the outbox has %d bytes, expected at most %d", killInterval, byteCount, 3*minGarbageSize)
		}
		testutil.RequireEqual(t, "PresentRound after a kill", box.GetCursor().Pacing.PresentRound, roundCount)
		disk.LosePower()
		testutil.RequireEqual(t, "payload", string(must.Get(must.Get(Open(Options{FS: disk})).ReadDraft(id)).Payload), "a")
	}
}

func TestFailedRewriteOfPendingEntriesIsNotRepeatedForEveryBlock(t *testing.T) {
	const roundCount = 30_000
	disk, rewriteCount := memfs.New(1), 0
	box := must.Get(Open(Options{FS: disk}))
	must.Get(box.Append([]Request{{Drafts: []Draft{{Payload: []byte("a")}}}}))
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationCreate && call.Path == temporaryLogFileName {
			rewriteCount++
			return memfs.FaultLost
		}
		return memfs.FaultNone
	})
	for round := range uint64(roundCount) {
		box.SetCursor(Cursor{Height: round, Pacing: pacing.State{PresentRound: round + 1}})
		box.FlushProgress()
	}
	if rewriteCount < 1 || rewriteCount > 5 {
		t.Errorf("the outbox began %d rewrites, expected 1 to 5", rewriteCount)
	}
	testutil.RequireEqual(t, "PresentRound after a kill", must.Get(Open(Options{FS: disk})).GetCursor().Pacing.PresentRound, roundCount)
}
