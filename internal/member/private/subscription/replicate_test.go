package subscription

import (
	"errors"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// newSynchronizedStores returns two stores with the subscription "erp", on the given disks.
func newSynchronizedStores(t *testing.T, leaderDisk, followerDisk *memfs.FS) (leader, follower *Store) {
	leader, follower = NewStore(leaderDisk), NewStore(followerDisk)
	must.Get(leader.Put("erp", client.SubscriptionSettings{}))
	testutil.RequireSuccess(t, follower.Merge(must.Get(leader.Export(Revision{}))))
	return leader, follower
}

func advanceCursor(store *Store, firstHeight, count uint64) {
	for index := range count {
		must.Get(store.Acknowledge("erp", archive.Cursor{Height: firstHeight + index}))
	}
}

func requireDiverged(t *testing.T, name string, err error) {
	t.Helper()
	if !errors.Is(err, ErrDiverged) {
		t.Errorf("%s: error is %v, expected ErrDiverged", name, err)
	}
}

func TestMachineThatRanByItselfNeitherConfirmsNorReplacesChanges(t *testing.T) {
	for changeCount := uint64(1); changeCount <= 3; changeCount++ {
		leader, rejoined := newSynchronizedStores(t, memfs.New(1), memfs.New(2))
		advanceCursor(leader, 10, 2)
		advanceCursor(rejoined, 20, changeCount)
		requireDiverged(t, "CheckIncludes", leader.CheckIncludes(must.Get(rejoined.GetRevision()), nil))
		requireDiverged(t, "Merge of the leader", leader.Merge(must.Get(rejoined.Export(Revision{}))))
		requireDiverged(t, "Merge of the rejoined machine", rejoined.Merge(must.Get(leader.Export(Revision{}))))
		_, leaderErr := leader.Export(must.Get(rejoined.GetRevision()))
		_, rejoinedErr := rejoined.Export(must.Get(leader.GetRevision()))
		requireDiverged(t, "Export of the newer one", errors.Join(leaderErr, rejoinedErr))
		testutil.RequireEqual(t, "cursor of the leader", must.Get(leader.Get("erp")).Cursor, "11-0")
	}
}

func TestFollowerMayBeAheadOnlyByThePendingChange(t *testing.T) {
	previousLeader, leader := newSynchronizedStores(t, memfs.New(1), memfs.New(2))
	advanceCursor(previousLeader, 10, 1)
	revision, pendingFile := must.Get(previousLeader.GetRevision()), must.Get(previousLeader.Export(Revision{}))
	requireDiverged(t, "without a pending change", leader.CheckIncludes(revision, nil))
	testutil.RequireSuccess(t, leader.CheckIncludes(revision, pendingFile))
	advanceCursor(previousLeader, 11, 1)
	requireDiverged(t, "beyond the pending change", leader.CheckIncludes(must.Get(previousLeader.GetRevision()), pendingFile))
}

func TestAbandonedChangeDiffersFromTheNextOfItsVersion(t *testing.T) {
	leader, retired := newSynchronizedStores(t, memfs.New(1), memfs.New(2))
	leader.BeginChange = func() Replicator {
		return func(file []byte, _ func() error) error {
			return errors.Join(retired.Merge(file), errors.New("no answer"))
		}
	}
	_, err := leader.Put("abandoned", client.SubscriptionSettings{})
	testutil.RequireErrorContains(t, err, "no answer")
	leader.BeginChange = nil
	advanceCursor(leader, 10, 1)
	requireDiverged(t, "CheckIncludes", leader.CheckIncludes(must.Get(retired.GetRevision()), nil))
}

func TestOldDiskCatchesUpWhileItsBranchIsListed(t *testing.T) {
	leaderDisk, oldDisk := memfs.New(1), memfs.New(2)
	leader, _ := newSynchronizedStores(t, leaderDisk, oldDisk)
	oldFile := must.Get(leader.Export(Revision{}))
	for restartCount := range uint64(maxBranchCount - 1) {
		leader = NewStore(leaderDisk)
		advanceCursor(leader, 10+3*restartCount, 3)
		follower := NewStore(oldDisk.Clone())
		testutil.RequireSuccess(t, follower.Merge(must.Get(leader.Export(must.Get(follower.GetRevision())))))
		testutil.RequireSuccess(t, follower.Merge(oldFile))
		testutil.RequireEqual(t, "subscription", must.Get(follower.Get("erp")), must.Get(leader.Get("erp")))
	}
	leader = NewStore(leaderDisk)
	advanceCursor(leader, 1000, 1)
	_, err := leader.Export(must.Get(NewStore(oldDisk).GetRevision()))
	requireDiverged(t, "Export after more restarts", err)
}
