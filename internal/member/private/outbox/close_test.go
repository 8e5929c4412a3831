package outbox

import (
	"testing"

	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestCloseStoresProgressWithoutRewritingTheLog(t *testing.T) {
	t.Parallel()
	const requestCount = 2 * minFinishedCount
	for _, isReopened := range []bool{false, true} {
		disk := memfs.New(1)
		box := openOutbox(t, disk)
		appendRange(t, box, 0, requestCount)
		if isReopened {
			testutil.RequireSuccess(t, box.Close())
			box = openOutbox(t, disk)
		}
		completeRange(box, 0, minFinishedCount)
		rewriteCount := 0
		disk.SetInjector(func(call memfs.Call) memfs.Fault {
			if call.Operation == memfs.OperationCreate && call.Path == temporaryLogFileName {
				rewriteCount++
			}
			return memfs.FaultNone
		})
		testutil.RequireSuccess(t, box.Close())
		testutil.RequireEqual(t, "rewrites", rewriteCount, 0)
		disk.LosePower()
		restarted := openOutbox(t, disk)
		testutil.RequireEqual(t, "pending entries", restarted.GetPendingCount(), requestCount-minFinishedCount)
		expectRequests(t, restarted, 0, minFinishedCount-1, minFinishedCount, requestCount-1)
	}
}

// A process cannot exit during a sync.
func TestRewriteSyncsInBoundedSteps(t *testing.T) {
	t.Parallel()
	const payloadSize = 64 << 10
	disk := memfs.New(1)
	box, requests := openOutbox(t, disk), newRequests(0, 3*maxUnsyncedSnapshotSize/payloadSize)
	for _, request := range requests {
		request.Entries[0].Payload = make([]byte, payloadSize)
	}
	testutil.RequireSuccess(t, box.Append(0, requests...))
	syncCount := 0
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationSync {
			syncCount++
		}
		return memfs.FaultNone
	})
	if testutil.RequireSuccess(t, box.compactLog()); syncCount < 3 {
		t.Errorf("a rewrite of %d bytes has %d syncs, expected at least 3", box.logSize, syncCount)
	}
}
