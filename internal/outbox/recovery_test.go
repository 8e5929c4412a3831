package outbox

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/pacing"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/vfs/memfs"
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
		if actual.StartRound != 1 || actual.EndRound < expected.EndRound {
			t.Errorf("seed %d: the recovery is %+v, expected it to include %+v", seed, actual, expected)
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
