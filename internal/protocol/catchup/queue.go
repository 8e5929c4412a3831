package catchup

import (
	"fmt"
	"sync"
)

// maxQueuedCount bounds the unanswered requests of one connection. An honest one has at most maxPendingCount.
const maxQueuedCount = 4 * maxPendingCount

// requestQueue keeps the answers of one connection in order.
type requestQueue struct {
	mutex sync.Mutex
	// tasks starts with the one that the queue's goroutine runs. That exists while tasks is not empty.
	tasks []func()
}

// runInOrder calls task at once, unless it is slow or follows a slow one. Calls must not overlap.
func (q *requestQueue) runInOrder(isSlow bool, task func()) error {
	q.mutex.Lock()
	if len(q.tasks) == 0 && !isSlow {
		q.mutex.Unlock()
		task()
		return nil
	}
	defer q.mutex.Unlock()
	if len(q.tasks) == maxQueuedCount {
		return fmt.Errorf("the connection has more than %d unanswered block requests", maxQueuedCount)
	}
	if q.tasks = append(q.tasks, task); len(q.tasks) == 1 {
		go q.runTasks(task)
	}
	return nil
}

func (q *requestQueue) runTasks(task func()) {
	for task != nil {
		task()
		q.mutex.Lock()
		if task, q.tasks = nil, q.tasks[1:]; len(q.tasks) > 0 {
			task = q.tasks[0]
		}
		q.mutex.Unlock()
	}
}
