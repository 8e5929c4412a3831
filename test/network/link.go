//go:build linux

package main

import (
	"context"
	"sync"
	"time"
)

const (
	// maxQueueDelay is the length of a link's queue, beyond which it drops packets.
	maxQueueDelay = 50 * time.Millisecond
	// delayLineCapacity exceeds the packets that one path or queue can hold.
	delayLineCapacity = 1 << 11
	// maxBurstSize is about the largest frame for a member.
	maxBurstSize = 150_000
	// bytesPerMegabit converts Mbit/s to bytes per second.
	bytesPerMegabit = 1e6 / 8
)

// linkRates are the bytes per second at which one queue sends the packets between a server
// and a member, and those between two servers. A lower memberRate makes each member load the
// link as several would. The zero value is unlimited.
type linkRates struct{ memberRate, serverRate float64 }

// linkCounters are totals since the start.
type linkCounters struct {
	sentBytes, droppedBytes int64
	busyDuration            time.Duration
}

func (c linkCounters) subtract(earlier linkCounters) linkCounters {
	return linkCounters{c.sentBytes - earlier.sentBytes, c.droppedBytes - earlier.droppedBytes, c.busyDuration - earlier.busyDuration}
}

// link is one direction of a host's connection to the network: a tail-drop queue that all
// its connections share.
type link struct {
	mutex sync.Mutex
	rates linkRates
	// idleTime is the end of the queue, and serverIdleTime that of its packets between servers.
	idleTime, serverIdleTime time.Time
	counters                 linkCounters
}

func (l *link) setRates(rates linkRates) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rates = rates
}

func (l *link) getCounters() linkCounters {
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
func (l *link) enqueuePacket(now time.Time, size int, isBetweenServers bool) (sentTime time.Time, isQueued bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// At a lower memberRate one frame stands for several, which would not have arrived at once.
	// Its additional time therefore neither fills the queue nor delays the servers.
	burstExcess := getSendDuration(maxBurstSize, l.rates.memberRate) - getSendDuration(maxBurstSize, l.rates.serverRate)
	queueDelay := max(l.idleTime.Sub(now), 0)
	if queueDelay-burstExcess > maxQueueDelay {
		l.counters.droppedBytes += int64(size)
		return time.Time{}, false
	}
	duration := getSendDuration(size, l.rates.memberRate)
	if isBetweenServers {
		duration = getSendDuration(size, l.rates.serverRate)
	}
	l.idleTime = now.Add(queueDelay + duration)
	l.counters.sentBytes += int64(size)
	l.counters.busyDuration += duration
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
	packets := make(chan packet, delayLineCapacity)
	go func() {
		for {
			select {
			case next := <-packets:
				time.Sleep(time.Until(next.dueTime))
				deliver(next)
			case <-ctx.Done():
				return
			}
		}
	}()
	return func(next packet) {
		select {
		case packets <- next:
		case <-ctx.Done():
		}
	}
}
