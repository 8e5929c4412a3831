package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestGatesSuspendCollectorUntilLastRelease(t *testing.T) {
	const gcPercent, disabled = 70, -1
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	var first, second sendGate
	for index, step := range []struct {
		run      func()
		expected int64
	}{
		{first.release, gcPercent}, {first.acquire, disabled}, {first.acquire, disabled}, {second.acquire, disabled},
		{first.release, disabled}, {first.release, disabled}, {second.release, gcPercent},
		{first.acquire, disabled}, {func() { setGCPercent(90) }, disabled}, {first.release, 90}, {func() { setGCPercent(80) }, 80},
	} {
		step.run()
		if actual := readMetric("/gc/gogc:percent"); actual != step.expected {
			t.Errorf("GOGC after step %d is %d, expected %d", index, actual, step.expected)
		}
	}
}

func TestGateSuspendsCollectorAtMemoryLimit(t *testing.T) {
	const memoryLimit, bufferCount = 1 << 20, 64
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryLimit))
	var gate sendGate
	gate.acquire()
	runtime.GC() // This ends a collection that started during acquire.
	previousCount := readMetric("/gc/cycles/total:gc-cycles")
	for range bufferCount {
		runtime.KeepAlive(make([]byte, memoryLimit))
	}
	cycleCount := readMetric("/gc/cycles/total:gc-cycles") - previousCount
	gate.release()
	if limit := debug.SetMemoryLimit(-1); cycleCount != 0 || limit != memoryLimit {
		t.Errorf("%d collections ran and the limit after release is %d, expected 0 and %d", cycleCount, limit, memoryLimit)
	}
}

func TestGateBlocksUntilRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate sendGate
		var hasReturned atomic.Bool
		gate.acquire()
		go func() {
			gate.wait()
			hasReturned.Store(true)
		}()
		if synctest.Wait(); hasReturned.Load() {
			t.Error("wait returned before release")
		}
		gate.release()
		if synctest.Wait(); !hasReturned.Load() {
			t.Error("wait blocks after release")
		}
	})
}

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
