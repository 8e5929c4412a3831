package daemon

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/gate"
)

const (
	steadyProcessorCount, catchUpProcessorCount = 2, 8
	// minCatchUpCount is the number of missing blocks from which a member uses more processors.
	minCatchUpCount        = 256
	processorCheckInterval = 2 * time.Second
	// scanDurationFactor is how many times as long as the fetch of a gap its scan may take.
	scanDurationFactor = 4
)

// availableProcessorCount is GOMAXPROCS before limitProcessors, or 0 without that call.
var availableProcessorCount atomic.Int64

func limitProcessors() {
	availableProcessorCount.CompareAndSwap(0, int64(runtime.GOMAXPROCS(0)))
	setProcessorCount(steadyProcessorCount)
}

func setProcessorCount(count int) {
	runtime.GOMAXPROCS(min(count, int(availableProcessorCount.Load())))
}

// adaptProcessorCount gives the scan of a gap more processors. The count affects the timing
// of packets, so it follows the fetch and not the scan.
func (m *Member) adaptProcessorCount(ctx context.Context) {
	for remainingChecks := 0; ; remainingChecks = max(0, remainingChecks-1) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(processorCheckInterval):
		}
		gate.Wait()
		if m.GetHealth().TipHeight >= m.Store().Tip().Height+minCatchUpCount {
			remainingChecks += scanDurationFactor
		}
		if remainingChecks > 0 {
			setProcessorCount(catchUpProcessorCount)
		} else {
			setProcessorCount(steadyProcessorCount)
		}
	}
}
