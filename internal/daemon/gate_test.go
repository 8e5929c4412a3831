package daemon

import (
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
		if actual := getGCPercent(); actual != step.expected {
			t.Errorf("GOGC after step %d is %d, expected %d", index, actual, step.expected)
		}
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

func getGCPercent() int64 {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}
