package httpserver

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// stallTimeout is how long one slice of a transfer may take while another request
	// waits for the resources of the same Limiter.
	stallTimeout = 500 * time.Millisecond
	// admissionTimeout exceeds stallTimeout, so that stalled requests yield to a new one.
	admissionTimeout = 3 * stallTimeout
	// queueTimeout bounds an admitted request's wait for memory or for its first worker.
	queueTimeout = 30 * time.Second
)

// Limits are the resources of one kind of request.
type Limits struct {
	// Name is a plural noun for error messages, such as "batches".
	Name string
	// RequestCount bounds the admitted requests.
	RequestCount int
	// WorkerCount bounds those that compute or use the disk. A request that waits for the
	// network or for an event is not a worker.
	WorkerCount int
	// BufferSize bounds the total size of the request bodies in memory, and separately
	// that of the response bodies. A single larger body takes all of it.
	BufferSize int
}

// Limiter enforces Limits. It is safe for concurrent use.
type Limiter struct {
	limits                                     Limits
	requests, workers, inputBytes, outputBytes *semaphore.Weighted
	// waiterCount is the number of requests that wait for something a stalled one may hold.
	waiterCount atomic.Int64
}

// NewLimiter returns a Limiter without admitted requests.
func NewLimiter(limits Limits) *Limiter {
	return &Limiter{
		limits:   limits,
		requests: semaphore.NewWeighted(int64(limits.RequestCount)), workers: semaphore.NewWeighted(int64(limits.WorkerCount)),
		inputBytes: semaphore.NewWeighted(int64(limits.BufferSize)), outputBytes: semaphore.NewWeighted(int64(limits.BufferSize)),
	}
}

// ServeRequest calls handle as a worker and returns its error, or an *Error with status
// 503 if r is not admitted.
func (l *Limiter) ServeRequest(w http.ResponseWriter, r *http.Request, handle func(*Request) error) error {
	if !l.acquireContended(r.Context(), l.requests, 1, admissionTimeout) {
		return NewError(http.StatusServiceUnavailable, "the limit of %d concurrent %s is reached", l.limits.RequestCount, l.limits.Name)
	}
	defer l.requests.Release(1)
	c := findConnection(r.Context())
	c.setAdmitted(true)
	defer c.setAdmitted(false)
	if !acquireWithin(r.Context(), l.workers, 1, queueTimeout) {
		return l.newQueueError()
	}
	request := &Request{Request: r, response: w, controller: http.NewResponseController(w), limiter: l, isWorker: true}
	defer request.releaseBody()
	defer request.releaseWorker()
	return handle(request)
}

func (l *Limiter) newQueueError() error {
	return NewError(http.StatusServiceUnavailable, "other %s have occupied the node for %v", l.limits.Name, queueTimeout)
}

// acquireContended is acquireWithin, and aborts stalled transfers while it waits.
func (l *Limiter) acquireContended(ctx context.Context, resource *semaphore.Weighted, weight int64, timeout time.Duration) bool {
	if resource.TryAcquire(weight) {
		return true
	}
	l.waiterCount.Add(1)
	defer l.waiterCount.Add(-1)
	return acquireWithin(ctx, resource, weight, timeout)
}

func acquireWithin(ctx context.Context, resource *semaphore.Weighted, weight int64, timeout time.Duration) bool {
	if resource.TryAcquire(weight) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return resource.Acquire(ctx, weight) == nil
}
