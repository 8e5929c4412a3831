package inbox_test

import (
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// At the rebuild's first call to the disk, the public process prunes block 1 under the earlier prune limit.
func TestKnownIssuePruningAtTheStartOfARebuildDropsRecords(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	intactID := l.saveRecords(0, 10).IDs[0]
	l.saveRecords(0, 10)
	received := l.openInbox(disk)
	testutil.RequireSuccess(t, disk.FlipBit("log", 8*int64(len(must.Get(vfs.ReadFile(disk, "log")))-10)))
	_, err := readAllRecords(t, received)
	testutil.RequireErrorContains(t, err, "damaged")
	_, err = received.GetRecord(intactID)
	testutil.RequireSuccess(t, err)
	pruneLimit := received.GetDurableHeight()
	disk.SetInjector(func(memfs.Call) memfs.Fault {
		l.PrunedHeight = min(1, pruneLimit)
		return memfs.FaultNone
	})
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(received))
	_, err = received.GetRecord(intactID)
	testutil.ExpectFailure(t, archive.ErrNotFound, err)
}
