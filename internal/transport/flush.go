package transport

import (
	"time"

	"meridian.example/meridian/internal/transport/datagram"
)

// The cutoff of a Window is a multiple of cutoffInterval, at least cutoffLead before its start. That precedes
// PrepareWindow, and hides the error with which the caller has converted the start to monotonic time.
const cutoffLead, cutoffInterval = 20 * time.Millisecond, 5 * time.Millisecond

// Window is an interval, known to the network, in which a member sends a part at a secret instant.
// Datagrams depend only on the window. If they showed the instant, it would not mask the process's load.
type Window struct {
	StartTime, EndTime time.Duration
	// Datagrams that exceed their session's rate leave after EndTime, but only until LimitTime.
	LimitTime time.Duration
	// ExpectsReply says whether the peers answer the frames.
	ExpectsReply bool
}

// getCutoff returns the latest arrival that affects the window's datagrams.
func (w Window) getCutoff() time.Duration { return (w.StartTime - cutoffLead).Truncate(cutoffInterval) }

// getPhaseEnd returns the end of the first phase.
func (w Window) getPhaseEnd() time.Duration {
	return max(w.EndTime, w.StartTime+datagram.BurstInterval)
}

func (h *ShapedHost) addPending(c *connection) {
	h.pendingMutex.Lock()
	defer h.pendingMutex.Unlock()
	h.pending = append(h.pending, c)
}

func (h *ShapedHost) listCarriers() []*memberCarrier {
	h.pendingMutex.Lock()
	defer h.pendingMutex.Unlock()
	return h.carriers
}

// PrepareWindow reads the waiting datagrams shortly before a window, so that they cannot delay its writes.
func (h *ShapedHost) PrepareWindow() {
	for _, c := range h.listCarriers() {
		c.readDatagrams(h.Now())
	}
}

// Flush encrypts the queued frames of periodic TCP connections and then writes them in
// random order: the first at the monotonic time sendTime, and the others at random
// times up to about endTime. expectsReply says whether the peers answer these frames.
// It then closes the sockets of all connections that have ended.
// Flush never waits for a peer. Calls must not overlap.
func (h *ShapedHost) Flush(sendTime, endTime time.Duration, expectsReply bool) {
	h.flushConnections(sendTime, Window{EndTime: endTime, ExpectsReply: expectsReply}, nil)
}

// FlushWindow is Flush for all periodic connections, and the only call that sends datagrams.
// It reports whether some have left after the first phase.
func (h *ShapedHost) FlushWindow(sendTime time.Duration, window Window) (isExtended bool) {
	carriers := h.listCarriers()
	for _, c := range carriers {
		c.beginWindow(window)
	}
	return h.flushConnections(sendTime, window, carriers)
}

func (h *ShapedHost) flushConnections(sendTime time.Duration, window Window, carriers []*memberCarrier) (isExtended bool) {
	h.pendingMutex.Lock()
	connections := h.pending
	h.pending = nil
	h.pendingMutex.Unlock()
	ended := h.closing.takeSockets(false)

	var writes []func()
	for _, c := range connections {
		if !c.stageBatch() {
			continue
		}
		defer c.resumeWriter()
		if c.socket.restoreReceiveOptions(); window.ExpectsReply {
			c.socket.polling.expectReply(h.Now() + h.getReplyDelay())
		}
		writes = append(writes, c.socket.writeAvailable)
	}
	writes, hasMore := stageCarriers(writes, carriers, window, window.StartTime)
	sendTime = h.spreadWrites(writes, sendTime, window.EndTime)
	for startTime := window.getPhaseEnd(); hasMore && startTime < window.LimitTime; startTime += datagram.BurstInterval {
		writes, hasMore = stageCarriers(nil, carriers, window, startTime)
		sendTime = max(sendTime, startTime, h.Now()+spinDuration) + drawDuration(h.flushRandom, datagram.BurstInterval/time.Duration(len(writes)+1))
		sendTime, isExtended = h.spreadWrites(writes, sendTime, startTime+datagram.BurstInterval), true
	}
	for _, socket := range ended {
		h.waitUntil(sendTime)
		socket.Close()
		sendTime += minWriteGap
	}
	if window.ExpectsReply {
		h.poller.advancePolls()
	}
	return isExtended
}

func stageCarriers(writes []func(), carriers []*memberCarrier, window Window, startTime time.Duration) (_ []func(), hasMore bool) {
	for _, c := range carriers {
		var isUnfinished bool
		writes, isUnfinished = c.stageBursts(writes, window, startTime)
		hasMore = hasMore || isUnfinished
	}
	return writes, hasMore
}

// spreadWrites calls writes in random order, from sendTime to about endTime. It returns the earliest time of another write.
func (h *ShapedHost) spreadWrites(writes []func(), sendTime, endTime time.Duration) time.Duration {
	h.flushRandom.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
	for index, write := range writes {
		h.waitUntil(sendTime)
		write()
		// After an overdue write the next gap is random too.
		sendTime = max(sendTime+minWriteGap, h.Now())
		remainingCount := time.Duration(max(1, len(writes)-1-index))
		sendTime += drawDuration(h.flushRandom, max(minWriteGapRange, (endTime-sendTime)/remainingCount))
	}
	return sendTime
}

// waitUntil returns at the monotonic time deadline. It spins for the last
// spinDuration, because the precision of a timer depends on the load.
func (h *ShapedHost) waitUntil(deadline time.Duration) {
	if h.IsShapingDisabled {
		time.Sleep(deadline - h.Now())
		return
	}
	for remaining := deadline - h.Now(); remaining > 0; remaining = deadline - h.Now() {
		if remaining > spinDuration {
			sleepThread(remaining - spinDuration)
		}
	}
}
