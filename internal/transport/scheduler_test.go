package transport

import (
	"net"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

func (s *scheduler) countFreeSlots() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.freeCount
}

func (s *scheduler) hasWaiter(priority node.Priority) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queues[priority].waiters) > 0
}

func TestUrgentWorkGoesFirstAndStarvesNoOtherPriority(t *testing.T) {
	s := &scheduler{slotCount: 1}
	var waiters [node.PriorityCount]chan struct{}
	for priority := range slices.Backward(waiters[:]) {
		waiters[priority] = make(chan struct{}, 1)
		s.takeOrEnqueue(node.Priority(priority), waiters[priority])
	}
	var waitCounts [node.PriorityCount]int
	for index := range 10 * maxOvertakeCount {
		s.grantNext(0)
		priority := slices.IndexFunc(waiters[:], func(granted chan struct{}) bool { return len(granted) > 0 })
		if priority != int(node.PriorityUrgent) && waitCounts[priority] < maxOvertakeCount || slices.Max(waitCounts[:]) > maxOvertakeCount+1 {
			t.Fatalf("grant %d went to priority %d after waits of %v grants, expected waits of %d or one more", index, priority, waitCounts, maxOvertakeCount)
		}
		for other := range waitCounts {
			waitCounts[other]++
		}
		<-waiters[priority]
		waitCounts[priority] = 0
		s.takeOrEnqueue(node.Priority(priority), waiters[priority])
	}
}

func TestHolderOfASlotQueuesBehindAWaiter(t *testing.T) {
	s := &scheduler{slotCount: 1, freeCount: 1}
	holder, order := &slot{scheduler: s}, make(chan string, 2)
	runWork := func(claim *slot, name string) {
		claim.acquire()
		order <- name
		claim.release()
	}
	holder.acquire()
	go runWork(&slot{scheduler: s}, "waiter")
	waitUntil(t, func() bool { return s.hasWaiter(node.PriorityUrgent) })
	go runWork(holder, "holder")
	testutil.RequireEqual(t, "first work", receiveValue(t, order), "waiter")
	testutil.RequireEqual(t, "second work", receiveValue(t, order), "holder")
	waitUntil(t, func() bool { return s.countFreeSlots() == 1 })
}

func TestSocketHoldsNoSlotWhileItWaitsForItsPeer(t *testing.T) {
	for name, waitForPeer := range map[string]func(*socket) (int, error){
		"read":            func(s *socket) (int, error) { return s.Read(make([]byte, 1)) },
		"handshake write": func(s *socket) (int, error) { return s.Write(make([]byte, 64<<20)) },
	} {
		t.Run(name, func(t *testing.T) {
			limit := &scheduler{slotCount: 1, freeCount: 1}
			s := must.Get(newSocket(dialTCP(t, listenTCP(t).Addr().String()).(*net.TCPConn)))
			s.slot.scheduler = limit
			s.slot.acquire()
			go func() { _, _ = waitForPeer(s) }()
			waitUntil(t, func() bool { return limit.countFreeSlots() == 1 })
		})
	}
}
