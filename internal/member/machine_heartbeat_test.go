package member

import (
	"testing"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestProbeDetectsAFailingDiskAndIgnoresAFullOne(t *testing.T) {
	disk := memfs.New(1)
	for skipCount := range 3 {
		disk.FailCall(skipCount, memfs.FaultLost)
		testutil.RequireEqual(t, "the probe fails", probeDisk(disk) != nil, true)
		testutil.RequireSuccess(t, probeDisk(disk))
	}
	full := memfs.New(1)
	full.SetCapacity(4)
	testutil.RequireSuccess(t, vfs.WriteFile(full, "outbox", make([]byte, 4)))
	testutil.RequireSuccess(t, probeDisk(full))
}
