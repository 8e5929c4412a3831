//go:build linux

package emulator

import (
	"context"
	"sync"
	"time"
)

const (
	// maxQueueDelay is the length of a link's queue, beyond which it drops packets.
	maxQueueDelay = 50 * time.Millisecond
	// maxBurstSize is about the largest frame for a member.
	maxBurstSize = 150_000
)

// LinkRates are the bytes per second at which one queue sends the packets between a server
// and a member, and those between two servers. A lower MemberRate makes each member load the
// link as several would. The zero value is unlimited.
type LinkRates struct{ MemberRate, ServerRate float64 }

// LinkCounters are totals since the start.
type LinkCounters struct {
	SentBytes, DroppedBytes int64
	BusyDuration            time.Duration
}

// Subtract returns the increase since earlier.
func (c LinkCounters) Subtract(earlier LinkCounters) LinkCounters {
	return LinkCounters{c.SentBytes - earlier.SentBytes, c.DroppedBytes - earlier.DroppedBytes, c.BusyDuration - earlier.BusyDuration}
}

// Link is one direction of a host's connection to the network: a tail-drop queue that all
// its connections share.
type Link struct {
	mutex sync.Mutex
	rates LinkRates
	// idleTime is the end of the queue, and serverIdleTime that of its packets between servers.
	idleTime, serverIdleTime time.Time
	counters                 LinkCounters
}

// SetRates applies to the packets that arrive from now on.
func (l *Link) SetRates(rates LinkRates) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rates = rates
}

// GetCounters returns what the link has sent and dropped.
func (l *Link) GetCounters() LinkCounters {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counters
}

func getSendDuration(size int, rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(size) * float64(time.Second) / rate)
}

// enqueuePacket returns when a packet of size bytes that arrives at now has been sent, or
// false if the queue is full.
func (l *Link) enqueuePacket(now time.Time, size int, isBetweenServers bool) (sentTime time.Time, isQueued bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// At a lower MemberRate one frame stands for several, which would not have arrived at once.
	// Its additional time therefore neither fills the queue nor delays the servers.
	burstExcess := getSendDuration(maxBurstSize, l.rates.MemberRate) - getSendDuration(maxBurstSize, l.rates.ServerRate)
	queueDelay := max(l.idleTime.Sub(now), 0)
	if queueDelay-burstExcess > maxQueueDelay {
		l.counters.DroppedBytes += int64(size)
		return time.Time{}, false
	}
	duration := getSendDuration(size, l.rates.MemberRate)
	if isBetweenServers {
		duration = getSendDuration(size, l.rates.ServerRate)
	}
	l.idleTime = now.Add(queueDelay + duration)
	l.counters.SentBytes += int64(size)
	l.counters.BusyDuration += duration
	if !isBetweenServers {
		return l.idleTime, true
	}
	l.serverIdleTime = now.Add(max(l.serverIdleTime.Sub(now), queueDelay-burstExcess, 0) + duration)
	return l.serverIdleTime, true
}

// packet is an IP packet that waits until dueTime.
type packet struct {
	data    []byte
	dueTime time.Time
}

// startDelayLine returns a function that queues a packet. Until ctx ends, the packets are
// passed to deliver in order, each no earlier than its dueTime.
func startDelayLine(ctx context.Context, deliver func(packet)) (enqueue func(packet)) {
	var mutex sync.Mutex
	var queue []packet // bounded by the senders' rate and the delay
	wakeUps := make(chan struct{}, 1)
	go func() {
		for {
			select {
			case <-wakeUps:
			case <-ctx.Done():
				return
			}
			mutex.Lock()
			packets := queue
			queue = nil
			mutex.Unlock()
			for _, next := range packets {
				time.Sleep(time.Until(next.dueTime))
				deliver(next)
			}
		}
	}()
	return func(next packet) {
		mutex.Lock()
		queue = append(queue, next)
		mutex.Unlock()
		select {
		case wakeUps <- struct{}{}:
		default:
		}
	}
}
