package transport

import (
	"cmp"
	"slices"
	"sync"
)

// poller polls the waiting sockets of a ShapedHost on one goroutine, which exists only while
// there are any. A poll that finds no input thus wakes one thread, whatever their number is.
type poller struct {
	host *Host

	mutex   sync.Mutex
	waiters []pollWaiter
	// timer is nil while waiters is empty.
	timer *pollTimer
}

// polledSocket is a TCP or a UDP socket.
type polledSocket interface {
	// pollOnce reports whether the reader can continue. Otherwise it sets the pollTime of its schedule.
	pollOnce() (isDone bool)
}

// pollWaiter is a blocked reader. The poller owns the reader's fields of socket until it closes done.
type pollWaiter struct {
	socket   polledSocket
	schedule *pollSchedule
	done     chan struct{}
}

// waitForInput calls s.pollOnce at each pollTime of schedule, and returns once that has reported true.
func (p *poller) waitForInput(s polledSocket, schedule *pollSchedule) error {
	waiter := pollWaiter{s, schedule, make(chan struct{})}
	err := p.addWaiter(waiter)
	if err == nil {
		<-waiter.done
	}
	return err
}

func (p *poller) addWaiter(waiter pollWaiter) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		timer, err := newPollTimer()
		if err != nil {
			return err
		}
		p.timer = timer
		go timer.runLoop(p.pollDueSockets)
	}
	p.waiters = append(p.waiters, waiter)
	p.scheduleNextPoll()
	return nil
}

// pollDueSockets reports whether any socket is still waiting.
func (p *poller) pollDueSockets() (hasWaiters bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.host.Now()
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter pollWaiter) bool {
		isDone := waiter.schedule.pollTime <= now && waiter.socket.pollOnce()
		if isDone {
			close(waiter.done)
		}
		return isDone
	})
	if len(p.waiters) == 0 {
		p.timer = nil
		return false
	}
	p.scheduleNextPoll()
	return true
}

// advancePolls follows calls of pollSchedule.expectReply, and moves the polls that would miss a reply.
func (p *poller) advancePolls() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.host.Now()
	for _, waiter := range p.waiters {
		waiter.schedule.pollTime = min(waiter.schedule.pollTime, now+waiter.schedule.getDelay(now, false))
	}
	if len(p.waiters) > 0 {
		p.scheduleNextPoll()
	}
}

// scheduleNextPoll requires mutex and a waiter.
func (p *poller) scheduleNextPoll() {
	first := slices.MinFunc(p.waiters, func(a, b pollWaiter) int {
		return cmp.Compare(a.schedule.pollTime, b.schedule.pollTime)
	})
	p.timer.setDelay(first.schedule.pollTime - p.host.Now())
}
