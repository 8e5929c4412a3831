package daemon

import (
	"sync/atomic"
	"time"
)

// maxGateDuration bounds the garbage of catch-up when send_window is far above its default.
const maxGateDuration = 100 * time.Millisecond

// sendGate excludes private work from the time between the preparation of a round
// and its last write, even if that write is overdue. Garbage collection counts as private
// work, because its frequency follows the load on the API. One goroutine calls acquire
// and release, which are idempotent.
type sendGate struct {
	// released is nil unless the gate is acquired.
	released atomic.Pointer[chan struct{}]
}

func (g *sendGate) acquire() {
	if g.released.Load() == nil {
		g.released.Store(new(make(chan struct{})))
		suspendCollector()
	}
}

func (g *sendGate) release() {
	if released := g.released.Swap(nil); released != nil {
		resumeCollector()
		close(*released)
	}
}

// wait blocks while the gate is acquired.
func (g *sendGate) wait() {
	if released := g.released.Load(); released != nil {
		<-*released
	}
}
