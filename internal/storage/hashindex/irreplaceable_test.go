package hashindex

import (
	"testing"

	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// addSyncedRun opens the index and adds one run with the entry of cursor, unless it has that.
func addSyncedRun(disk *memfs.FS, cursor uint64) error {
	x, err := Open(disk, Options{IsIrreplaceable: true})
	if err == nil {
		_, _, err = x.Find(deriveKey(1))
	}
	if err == nil && x.GetCursor() < cursor {
		err = x.Add([]Entry{{deriveKey(cursor), cursor}}, cursor)
	}
	if err != nil {
		return err
	}
	return x.Sync()
}

func TestIrreplaceableIndexSurvivesAnyFailedCallAndAPowerLoss(t *testing.T) {
	original := memfs.New(1)
	for cursor := range uint64(mergeFanIn) {
		testutil.RequireSuccess(t, addSyncedRun(original, cursor+1))
	}
	healthy := original.Clone()
	firstCall := healthy.GetUsage().CallCount
	testutil.RequireSuccess(t, addSyncedRun(healthy, mergeFanIn+1))
	for _, fault := range []memfs.Fault{memfs.FaultLost, memfs.FaultWriteback, memfs.FaultNoDescriptors} {
		for call := range healthy.GetUsage().CallCount - firstCall {
			for seed := range uint64(8) {
				disk, syncedCursor := original.Clone(), mergeFanIn+seed%2
				disk.SetSeed(seed)
				disk.FailCall(call, fault)
				if addSyncedRun(disk, mergeFanIn+1) != nil && syncedCursor > mergeFanIn {
					testutil.RequireSuccess(t, addSyncedRun(disk, syncedCursor))
				}
				disk.SetInjector(nil)
				disk.LosePower()
				x := openIndex(t, disk, Options{IsIrreplaceable: true}, 0)
				for cursor := range syncedCursor {
					if _, isFound, err := x.Find(deriveKey(cursor + 1)); !isFound {
						t.Fatalf("fault %d at call %d, seed %d: entry %d is lost, error %v", fault, call, seed, cursor+1, err)
					}
				}
			}
		}
	}
}
