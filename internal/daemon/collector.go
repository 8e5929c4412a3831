package daemon

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// A member's heap is small unless a batch or catch-up is in progress. A small heap
	// gets more headroom to save processor time, and a large one less to bound memory.
	maxSmallHeapSize   = 5 << 20
	smallHeapGCPercent = 150
	largeHeapGCPercent = 50
	// A server keeps Go's default up to maxSmallServerHeapSize. Above it, that default would double
	// the memory of stalled clients' buffers.
	maxSmallServerHeapSize   = 64 << 20
	smallServerHeapGCPercent = 100
)

// collector is the state of the garbage collector, which all gates of a process share.
var collector struct {
	mutex        sync.Mutex
	suspendCount int
	gcPercent    int
	memoryLimit  int64
}

// suspendCollector waits for a collection in progress, and prevents another until
// resumeCollector.
func suspendCollector() {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	if collector.suspendCount++; collector.suspendCount == 1 {
		// GOMEMLIMIT starts collections whatever the percentage is.
		collector.memoryLimit = swapMemoryLimit(math.MaxInt64)
		collector.gcPercent = debug.SetGCPercent(-1)
	}
}

func resumeCollector() {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	if collector.suspendCount--; collector.suspendCount == 0 {
		debug.SetGCPercent(collector.gcPercent)
		swapMemoryLimit(collector.memoryLimit)
	}
}

// swapMemoryLimit is debug.SetMemoryLimit, but stops the world only if limit is a change.
func swapMemoryLimit(limit int64) (previousLimit int64) {
	if readRuntimeMetric("/gc/gomemlimit:bytes") == uint64(limit) {
		return limit
	}
	return debug.SetMemoryLimit(limit)
}

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// setGCPercent is debug.SetGCPercent, but leaves a suspended collector suspended.
func setGCPercent(percent int) {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	if collector.gcPercent = percent; collector.suspendCount == 0 {
		debug.SetGCPercent(percent)
	}
}

// gcPolicy selects smallHeapPercent up to a live heap of maxSmallHeapSize, and largeHeapGCPercent above it.
type gcPolicy struct {
	maxSmallHeapSize uint64
	smallHeapPercent int
}

// adaptGCPercent selects the percentage for the live heap, now and after every collection.
// GOGC in the environment takes precedence.
func (p gcPolicy) adaptGCPercent(previousPercent int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	percent := largeHeapGCPercent
	if readRuntimeMetric("/gc/heap/live:bytes") <= p.maxSmallHeapSize {
		percent = p.smallHeapPercent
	}
	if percent != previousPercent {
		setGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), p.adaptGCPercent, percent)
}
