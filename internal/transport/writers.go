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
	// minBulkSize is the size from which a write has node.PriorityBulk.
	minBulkSize = 16 << 10
)

// writerPool writes the queues of many connections on a few goroutines. It never waits for a
// peer: a connection whose socket buffer is full continues on a goroutine of its own. A Host
// and a Listener have separate pools, so messages between servers do not wait for a fan-out.
type writerPool struct {
	// scheduler is nil except in a Listener. The readers of the pool's connections use it too.
	scheduler    *scheduler
	urgent, bulk writeQueue
}

// writeQueue holds the requests of one priority, in order.
type writeQueue struct {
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
	queue, priority := &p.urgent, node.PriorityUrgent
	if p.scheduler != nil && c.byteCount >= minBulkSize {
		queue, priority = &p.bulk, node.PriorityBulk
	}
	if queue.addRequest(writeRequest{c, writeOverhead + c.byteCount}) {
		go queue.runWriter(slot{scheduler: p.scheduler, priority: priority})
	}
}

// addRequest reports whether the caller must start another writer.
func (q *writeQueue) addRequest(request writeRequest) (needsWriter bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = append(q.requests, request)
	q.backlogCost += request.cost
	needsWriter = q.writerCount == 0 || q.backlogCost > q.writerCount*costPerWriter && q.writerCount < runtime.GOMAXPROCS(0)
	if needsWriter {
		q.writerCount++
	}
	return needsWriter
}

func (q *writeQueue) runWriter(writerSlot slot) {
	defer writerSlot.release()
	for c := q.takeConnection(); c != nil; c = q.takeConnection() {
		writerSlot.acquire()
		if c.stageBatch() {
			c.socket.writeAvailable()
			c.resumeWriter()
		}
	}
}

// takeConnection returns nil if the calling writer must end.
func (q *writeQueue) takeConnection() *connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) == 0 {
		q.writerCount--
		return nil
	}
	request := q.requests[0]
	q.requests[0], q.requests = writeRequest{}, q.requests[1:]
	q.backlogCost -= request.cost
	return request.connection
}
