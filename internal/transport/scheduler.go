package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
)

// maxOvertakeCount is how often the work of one priority lets more urgent work pass.
const maxOvertakeCount = 32

// scheduler bounds the goroutines that work for untrusted peers, and admits them by priority.
// The Go scheduler has no priorities: with thousands of members runnable, heartbeats and votes
// would wait for all of them. A nil scheduler has no limit.
type scheduler struct {
	mutex                sync.Mutex
	slotCount, freeCount int
	queues               [node.PriorityCount]struct {
		waiters       []chan struct{}
		overtakeCount int
	}
	// busyDuration is the sum of the times for which slots were held.
	busyDuration time.Duration
}

// slot is one goroutine's claim on a scheduler. It is never held while waiting for a peer.
type slot struct {
	scheduler *scheduler
	priority  node.Priority
	granted   chan struct{}
	// startTime is the zero value unless the slot is held.
	startTime time.Time
}

// acquire first releases the slot if it is held, so that no peer can keep it.
func (s *slot) acquire() {
	if s.scheduler == nil {
		return
	}
	s.release()
	if s.granted == nil {
		s.granted = make(chan struct{}, 1)
	}
	if !s.scheduler.takeOrEnqueue(s.priority, s.granted) {
		<-s.granted
	}
	s.startTime = time.Now()
}

func (s *slot) isHeld() bool { return !s.startTime.IsZero() }

// release is idempotent.
func (s *slot) release() {
	if s.isHeld() {
		s.scheduler.grantNext(time.Since(s.startTime))
		s.startTime = time.Time{}
	}
}

func (s *scheduler) takeOrEnqueue(priority node.Priority, granted chan struct{}) (isTaken bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount > 0 {
		s.freeCount--
		return true
	}
	s.queues[priority].waiters = append(s.queues[priority].waiters, granted)
	return false
}

// grantNext passes on a slot that was held for heldDuration.
func (s *scheduler) grantNext(heldDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.busyDuration += heldDuration
	selected := -1
	for priority := range s.queues {
		switch queue := &s.queues[priority]; {
		case len(queue.waiters) == 0:
		case selected < 0 || queue.overtakeCount >= maxOvertakeCount:
			selected = priority
		default:
			queue.overtakeCount++
		}
	}
	if selected < 0 {
		s.freeCount++
		return
	}
	queue := &s.queues[selected]
	queue.waiters[0] <- struct{}{}
	queue.waiters[0], queue.waiters, queue.overtakeCount = nil, queue.waiters[1:], 0
}

// sharedScheduler serves all Listeners of the process. It is nil before ReserveProcessors.
var sharedScheduler atomic.Pointer[scheduler]

// reservedProcessorCount is the number of Go processors that work for untrusted peers leaves
// idle. They poll the network and run the handlers of servers, and the kernel gives them a core.
const reservedProcessorCount = 2

// ReserveProcessors makes later Listeners give trusted peers precedence. It raises GOMAXPROCS.
var ReserveProcessors = sync.OnceFunc(func() {
	coreCount := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(coreCount + reservedProcessorCount)
	sharedScheduler.Store(&scheduler{slotCount: coreCount, freeCount: coreCount})
})

// GetBusyDuration returns the total time per core that work for untrusted peers has taken.
// It must follow ReserveProcessors.
func GetBusyDuration() time.Duration {
	s := sharedScheduler.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.busyDuration / time.Duration(s.slotCount)
}
