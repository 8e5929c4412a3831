package transport

import (
	"runtime"
	"sync"

	"meridian.example/meridian/internal/node"
)

const (
	// writeOverhead is the fixed cost of a write, as an equivalent number of bytes.
	writeOverhead = 16 << 10
	// costPerWriter is the backlog, about 3 ms of work, that starts another goroutine.
	costPerWriter = 4 << 20
)

// writerPool writes the queues of many connections on a few goroutines, in the order of
// the requests. It never waits for a peer: a connection whose socket buffer is full
// continues on a goroutine of its own. A Host and a Listener have separate pools, so
// messages between servers do not wait for a fan-out.
type writerPool struct {
	// scheduler is nil except in a Listener. The readers of the pool's connections use it too.
	scheduler *scheduler

	mutex                    sync.Mutex
	requests                 []writeRequest
	backlogCost, writerCount int
}

type writeRequest struct {
	connection *connection
	cost       int
}

// addConnection schedules the queue of c, whose mutex the caller holds.
func (p *writerPool) addConnection(c *connection) {
	request := writeRequest{c, writeOverhead + c.byteCount}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requests = append(p.requests, request)
	p.backlogCost += request.cost
	if p.writerCount == 0 || p.backlogCost > p.writerCount*costPerWriter && p.writerCount < runtime.GOMAXPROCS(0) {
		p.writerCount++
		go p.runWriter()
	}
}

func (p *writerPool) runWriter() {
	writerSlot := slot{scheduler: p.scheduler, priority: node.PriorityUrgent}
	defer writerSlot.release()
	for c := p.takeConnection(); c != nil; c = p.takeConnection() {
		writerSlot.acquire()
		if c.stageBatch() {
			c.socket.writeAvailable()
			c.resumeWriter()
		}
	}
}

// takeConnection returns nil if the calling writer must end.
func (p *writerPool) takeConnection() *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.requests) == 0 {
		p.writerCount--
		return nil
	}
	request := p.requests[0]
	p.requests[0], p.requests = writeRequest{}, p.requests[1:]
	p.backlogCost -= request.cost
	return request.connection
}
