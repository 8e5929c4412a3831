package transport

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	// Consecutive writes of a flush are minWriteGap plus a random time apart. A range of
	// minWriteGapRange masks the duration of a system call, and a wider one masks the
	// delays of the kernel's scheduler.
	minWriteGap      = 250 * time.Microsecond
	minWriteGapRange = time.Millisecond
	// spinDuration exceeds the usual error of a kernel timer.
	spinDuration = 300 * time.Microsecond
	// A dial starts dialLead plus a random time below dialRange after it is requested.
	// Other work pauses from the request until the handshake ends, or for maxDialPause.
	dialLead     = 15 * time.Millisecond
	dialRange    = 10 * time.Millisecond
	maxDialPause = node.MaxDialPause
	// After that pause, a handshake writes only at a multiple of handshakeInterval plus a random time
	// below minWriteGapRange. Other work pauses from dialLead before that multiple until writeMargin after it.
	handshakeInterval = 100 * time.Millisecond
	writeMargin       = 5 * time.Millisecond
)

// ShapedHost is a Host that makes the timing of its packets independent of the
// other work of its process. On a connection with node.Endpoint.IsPeriodic, frames
// leave only in Flush. All input is polled, so that the kernel acknowledges it in
// the same way whether the process is busy or idle. journal/wire-leak.md has the
// measurements.
type ShapedHost struct {
	*Host
	// DialState may be replaced before the first Dial.
	*DialState
	// IsShapingDisabled may be set before the first Dial, by a process with many members. Its TCP
	// connections are those of a Host, and its flushes do not spin.
	IsShapingDisabled bool
	datagramRoundTrip time.Duration
	// replyDelay and roundDuration are the arguments of SetRoundTiming.
	replyDelay, roundDuration atomic.Int64
	flushRandom               *rand.Rand
	poller                    poller

	pendingMutex sync.Mutex
	// pending lists the connections whose writer starts at the next Flush.
	pending []*connection
	// carriers is replaced, and never modified.
	carriers []*memberCarrier
	closing  closeQueue
}

// DialState records the dials of a ShapedHost. It holds no pointers, so it can be in shared memory.
type DialState struct {
	dialCount    atomic.Int32
	dialPauseEnd atomic.Int64
}

// NewShapedHost returns a ShapedHost without connections.
func NewShapedHost() *ShapedHost {
	host := NewHost()
	return &ShapedHost{Host: host, DialState: new(DialState), datagramRoundTrip: defaultDatagramRoundTrip, flushRandom: newSecureRandom(), poller: poller{host: host}}
}

// Dial implements node.Host.
func (h *ShapedHost) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	c := newConnection(h.ctx, &h.writers)
	connect := func() error {
		err := h.connect(c, endpoint)
		if err == nil && endpoint.IsPeriodic {
			h.openCarrier(c)
		}
		return err
	}
	if h.IsShapingDisabled {
		h.startConnection(c, handler, connect)
		return c
	}
	c.shaper, c.isPeriodic = h, endpoint.IsPeriodic
	pauseEnd, writeSignals := h.Now()+maxDialPause, make(chan struct{})
	c.waitForHandshakeWrite = func() {
		if h.Now()+writeMargin > pauseEnd {
			<-writeSignals
		}
	}
	h.extendPause(pauseEnd)
	h.dialCount.Add(1)
	h.startConnection(c, handler, func() error {
		defer h.dialCount.Add(-1)
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		go h.signalHandshakeWrites(ctx, pauseEnd, writeSignals)
		time.Sleep(dialLead + drawDuration(newSecureRandom(), dialRange))
		return connect()
	})
	return c
}

// signalHandshakeWrites releases a waiting write at each instant of handshakeInterval after startTime, and
// closes signals when ctx ends. It pauses other work even if no write waits, because the peer could
// otherwise find the latest arrival time that still gets its reply at that instant.
func (h *ShapedHost) signalHandshakeWrites(ctx context.Context, startTime time.Duration, signals chan<- struct{}) {
	defer close(signals)
	for random := newSecureRandom(); ; {
		writeTime := max(startTime, h.Now()+dialLead).Truncate(handshakeInterval) + handshakeInterval
		select {
		case <-ctx.Done():
			return
		case <-time.After(writeTime - dialLead - h.Now()):
		}
		h.extendPause(writeTime + writeMargin)
		time.Sleep(writeTime + drawDuration(random, minWriteGapRange) - h.Now())
		select {
		case signals <- struct{}{}:
		default:
		}
	}
}

func (s *DialState) extendPause(endTime time.Duration) {
	for {
		previous := s.dialPauseEnd.Load()
		if previous >= int64(endTime) || s.dialPauseEnd.CompareAndSwap(previous, int64(endTime)) {
			return
		}
	}
}

// PauseForDials makes WaitForDials block until resume or timeout, for the dials of another process.
func (h *ShapedHost) PauseForDials(timeout time.Duration) (resume func()) {
	h.extendPause(h.Now() + timeout)
	h.dialCount.Add(1)
	time.Sleep(dialLead)
	return func() { h.dialCount.Add(-1) }
}

// WaitForDials blocks while a recent dial or its handshake is in progress. clock has the host's time.
func (s *DialState) WaitForDials(clock node.Clock) {
	end := time.Duration(s.dialPauseEnd.Load())
	for s.dialCount.Load() > 0 && clock.Now() < end {
		time.Sleep(pollInterval)
	}
}

// SetRoundTiming sets the least expected time from a write on a periodic connection to its reply, and the
// time between two such writes. An earlier reply is read with a delay, and short rounds get more frequent polls.
func (h *ShapedHost) SetRoundTiming(replyDelay, roundDuration time.Duration) {
	h.replyDelay.Store(int64(max(replyDelay, 0)))
	h.roundDuration.Store(int64(roundDuration))
}

func (h *ShapedHost) getReplyDelay() time.Duration { return time.Duration(h.replyDelay.Load()) }
