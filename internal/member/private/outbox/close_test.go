package outbox

import (
	"testing"

	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestCloseStoresProgressWithoutRewritingTheLog(t *testing.T) {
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
