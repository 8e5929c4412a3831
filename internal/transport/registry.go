package transport

import (
	"container/list"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// MaxHandshakes bounds the unauthenticated connections of a Listener. Each can take 30 KB.
	MaxHandshakes = 1024
	// maxReservedDescriptors are left for files and outgoing connections.
	maxReservedDescriptors = 2048
)

var errHandshakeEvicted = errors.New("handshake evicted by a newer connection")

type connectionLimits struct {
	maxConnections, maxHandshakes, maxBufferedBytes int
	// gracePeriod is the age below which a handshake is never evicted. Without it,
	// the connections of a large burst would evict each other.
	gracePeriod time.Duration
}

func getDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<20)), os.NewSyscallError("getrlimit RLIMIT_NOFILE", err)
}

func computeLimits(descriptorLimit int) connectionLimits {
	maxConnections := descriptorLimit - min(descriptorLimit/4, maxReservedDescriptors)
	return connectionLimits{maxConnections: maxConnections, maxHandshakes: MaxHandshakes, maxBufferedBytes: MaxBufferedBytes, gracePeriod: 2 * time.Second}
}

// registration is the registry's record of one incoming connection.
type registration struct {
	connection *connection
	startTime  time.Time
	handshake  *list.Element // nil once authenticated
}

// registry enforces the connection limits of a Listener. The limit per key is the
// Acceptor's.
type registry struct {
	limits connectionLimits

	mutex           sync.Mutex
	connectionCount int
	handshakes      list.List // of *registration, oldest first
}

func newRegistry(limits connectionLimits) *registry {
	return &registry{limits: limits}
}

func (r *registry) getCounts() (connectionCount, handshakeCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.connectionCount, r.handshakes.Len()
}

// addHandshake registers incoming, or reports false if the caller must retry. At a
// limit it evicts the oldest handshake, so idle strangers cannot hold the capacity.
// An authenticated connection is never evicted for an unauthenticated one.
func (r *registry) addHandshake(incoming *registration, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connectionCount < r.limits.maxConnections && r.handshakes.Len() < r.limits.maxHandshakes {
		r.connectionCount++
		incoming.startTime, incoming.handshake = now, r.handshakes.PushBack(incoming)
		return true
	}
	// An evicted connection counts until its goroutine has ended. Evicting a
	// sixteenth at once keeps the accept rate independent of the retry interval.
	element := r.handshakes.Front()
	for range (r.handshakes.Len() + 15) / 16 {
		oldest := element.Value.(*registration)
		if now.Sub(oldest.startTime) < r.limits.gracePeriod {
			break
		}
		oldest.connection.cancel(errHandshakeEvicted)
		element = element.Next()
	}
	return false
}

func (r *registry) completeHandshake(incoming *registration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handshakes.Remove(incoming.handshake)
	incoming.handshake = nil
}

func (r *registry) removeConnection(closed *registration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connectionCount--
	if closed.handshake != nil {
		r.handshakes.Remove(closed.handshake)
	}
}
