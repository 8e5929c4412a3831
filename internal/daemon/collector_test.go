package daemon

import (
	"container/list"
	"errors"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// countCollectorPauses counts the stops of the world, of which the first of a collection starts its marking.
func countCollectorPauses() (pauseCount uint64) {
	samples := []metrics.Sample{{Name: "/sched/pauses/total/gc:seconds"}}
	metrics.Read(samples)
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		pauseCount += count
	}
	return pauseCount
}

// The duration of a collection grows with the queue, so a send path that waits for one is late only for a busy member.
func TestKnownIssueSendPathWaitsForCollection(t *testing.T) {
	errWaited := errors.New("sendGate.acquire returned only after the collection in progress")
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var queue list.List
	var result error
	// The queue grows until its collection is long enough to be observed in progress.
	for isObserved := false; !isObserved; {
		for range 500_000 {
			queue.PushBack(nil)
		}
		cycleCount, pauseCount := readMetric("/gc/cycles/total:gc-cycles"), countCollectorPauses()
		isCollecting := func() bool { return readMetric("/gc/cycles/total:gc-cycles") == cycleCount }
		var collection sync.WaitGroup
		for collection.Go(runtime.GC); countCollectorPauses() == pauseCount; {
			runtime.Gosched()
		}
		var gate sendGate
		if isObserved = isCollecting(); isObserved {
			if gate.acquire(); !isCollecting() {
				result = errWaited
			}
		}
		gate.release()
		collection.Wait()
	}
	runtime.KeepAlive(&queue)
	testutil.ExpectFailure(t, errWaited, result)
}
