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
	maxDialPause = 150 * time.Millisecond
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
	replyDelay  atomic.Int64
	flushRandom *rand.Rand
	poller      poller

	pendingMutex sync.Mutex
	// pending lists the connections whose writer starts at the next Flush.
	pending []*connection
	closing closeQueue
}

// DialState records the dials of a ShapedHost. It holds no pointers, so it can be in shared memory.
type DialState struct {
	dialCount    atomic.Int32
	dialPauseEnd atomic.Int64
}

// NewShapedHost returns a ShapedHost without connections.
func NewShapedHost() *ShapedHost {
	host := NewHost()
	return &ShapedHost{Host: host, DialState: new(DialState), flushRandom: newSecureRandom(), poller: poller{host: host}}
}

// Dial implements node.Host.
func (h *ShapedHost) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	c := newConnection(h.ctx, &h.writers)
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
		return h.connect(c, endpoint)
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

// SetReplyDelay sets the least expected time from a write on a periodic connection
// to its reply. An earlier reply is read with a delay.
func (h *ShapedHost) SetReplyDelay(delay time.Duration) { h.replyDelay.Store(int64(max(delay, 0))) }

func (h *ShapedHost) getReplyDelay() time.Duration { return time.Duration(h.replyDelay.Load()) }

func (h *ShapedHost) addPending(c *connection) {
	h.pendingMutex.Lock()
	defer h.pendingMutex.Unlock()
	h.pending = append(h.pending, c)
}

// Flush encrypts the queued frames of periodic connections and then writes them in
// random order: the first at the monotonic time sendTime, and the others at random
// times up to about endTime. expectsReply says whether the peers answer these frames.
// It then closes the sockets of all connections that have ended.
// Flush never waits for a peer. Calls must not overlap.
func (h *ShapedHost) Flush(sendTime, endTime time.Duration, expectsReply bool) {
	h.pendingMutex.Lock()
	connections := h.pending
	h.pending = nil
	h.pendingMutex.Unlock()
	ended := h.closing.takeSockets(false)

	var sockets []*socket
	for _, c := range connections {
		if c.stageBatch() {
			sockets = append(sockets, c.socket)
			defer c.resumeWriter()
		}
	}
	h.flushRandom.Shuffle(len(sockets), func(i, j int) { sockets[i], sockets[j] = sockets[j], sockets[i] })
	for index, s := range sockets {
		s.restoreReceiveOptions()
		if expectsReply {
			s.polling.expectReply(h.Now() + h.getReplyDelay())
		}
		h.waitUntil(sendTime)
		s.writeAvailable()
		// After an overdue write the next gap is random too.
		sendTime = max(sendTime+minWriteGap, h.Now())
		remainingCount := time.Duration(max(1, len(sockets)-1-index))
		sendTime += drawDuration(h.flushRandom, max(minWriteGapRange, (endTime-sendTime)/remainingCount))
	}
	for _, tcp := range ended {
		h.waitUntil(sendTime)
		tcp.Close()
		sendTime += minWriteGap
	}
}

// waitUntil returns at the monotonic time deadline. It spins for the last
// spinDuration, because the precision of a timer depends on the load.
func (h *ShapedHost) waitUntil(deadline time.Duration) {
	for remaining := deadline - h.Now(); remaining > 0; remaining = deadline - h.Now() {
		if remaining > spinDuration {
			sleepThread(remaining - spinDuration)
		}
	}
}
