package machines

import (
	"sync/atomic"
	"time"
)

const (
	// HeartbeatInterval is that of the private half's probe of its disk.
	HeartbeatInterval = time.Second
	// heartbeatTimeout is long because private load can delay a heartbeat.
	heartbeatTimeout = 10 * time.Second
	// maxProbeErrorCount is the number of consecutive errors from which a machine has FlagFailed.
	maxProbeErrorCount = 10
)

// ProbeHistory passes the results of the private half's probes to the public half. A failover is observable, so it
// follows their errors, and never their durations, which depend on private load. It holds no pointers.
type ProbeHistory struct{ errorCount atomic.Uint64 }

// RecordResult takes the result of a probe that has ended.
func (h *ProbeHistory) RecordResult(err error) {
	if err == nil {
		h.errorCount.Store(0)
	} else {
		h.errorCount.Add(1)
	}
}

// HasFailed reports whether the latest maxProbeErrorCount probes have returned errors.
func (h *ProbeHistory) HasFailed() bool { return h.errorCount.Load() >= maxProbeErrorCount }

// Heartbeat counts the signs of life that one half of a member passes to the other. It holds no pointers.
type Heartbeat struct{ count atomic.Uint64 }

// Send must not depend on whether the member has requests.
func (h *Heartbeat) Send() { h.count.Add(1) }

// GetCount returns the number of calls of Send.
func (h *Heartbeat) GetCount() uint64 { return h.count.Load() }

// Watchdog detects that a Heartbeat has stopped. It is not safe for concurrent use.
type Watchdog struct {
	count uint64
	// silence is the time since the latest heartbeat up to checkTime, without the freezes of the caller.
	checkTime, silence time.Duration
}

// HasExpired must be called several times a second, with a monotonic time.
func (w *Watchdog) HasExpired(heartbeat *Heartbeat, now time.Duration) bool {
	w.silence, w.checkTime = w.silence+min(now-w.checkTime, silenceTimeout), now
	if count := heartbeat.GetCount(); count != w.count {
		w.count, w.silence = count, 0
	}
	return w.silence > heartbeatTimeout
}
