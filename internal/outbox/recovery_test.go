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
		disk := memfs.New(seed)
		box := must.Get(Open(Options{FS: disk}))
		for _, endRound := range []uint64{100, 200} {
			box.SetCursor(Cursor{Recovery: pacing.Recovery{StartRound: 1, EndRound: endRound}})
			box.FlushProgress()
		}
		disk.LosePower()
		testutil.RequireEqual(t, "end of the recovery", must.Get(Open(Options{FS: disk})).GetCursor().Recovery.EndRound, 200)
	}
}
