package writer

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestEachTransientReadErrorHasItsOwnTimeout(t *testing.T) {
	t.Parallel()
	disk, now, isFailing := memfs.New(1), time.Unix(0, 0), false
	testutil.RequireSuccess(t, errors.Join(vfs.WriteFile(disk, "log", []byte("log")), vfs.WriteFile(disk, "run", []byte("run"))))
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if isFailing && call.Operation == memfs.OperationRead && call.Path == "run" {
			return memfs.FaultLost
		}
		return memfs.FaultNone
	})
	directory := newIndexDirectory(disk, func() time.Time { return now })
	for index, step := range []struct{ isFailing, isDamage bool }{{true, false}, {false, false}, {true, false}, {true, true}} {
		isFailing, now = step.isFailing, now.Add(transientErrorTimeout)
		if _, err := vfs.ReadFile(directory, "run"); (err != nil) != step.isFailing || errors.Is(err, vfs.ErrBadSector) != step.isDamage {
			t.Errorf("read %d has the error %v, expected %+v", index, err, step)
		}
	}
}
