package daemon

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/transport"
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

const pausePollInterval = 2 * time.Millisecond

// pauseState shows the dials and the sendGate to a private process. It holds no pointers. Each pause
// has an end, so that the API answers while the public process is frozen.
type pauseState struct {
	dials transport.DialState
	// sendEnd is a monotonic time while the gate is acquired, and else 0.
	sendEnd atomic.Int64
}

func (p *pauseState) waitForEnd(clock node.Clock) {
	p.dials.WaitForDials(clock)
	for end := p.sendEnd.Load(); end != 0 && clock.Now() < time.Duration(end); end = p.sendEnd.Load() {
		time.Sleep(pausePollInterval)
	}
}
