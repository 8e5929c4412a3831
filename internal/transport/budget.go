package transport

import (
	"container/list"
	"errors"
	"sync"
)

// MaxBufferedBytes bounds, over all of a Listener's connections to untrusted peers, the
// incomplete incoming frames and the unwritten pooled frames. Other outgoing bodies are
// shared by many connections, so MaxQueuedBytes bounds them.
const MaxBufferedBytes = 96 << 20

// ErrBufferEvicted means that a connection had the oldest buffer at MaxBufferedBytes.
var ErrBufferEvicted = errors.New("the listener's buffers are full, and this connection's transfer was the oldest")

// byteBudget never makes a transfer wait, which would let stalled peers delay a round. At
// its limit it closes the connections with the oldest buffers. A nil budget has no limit.
type byteBudget struct {
	maxSize int

	mutex        sync.Mutex
	size         int
	reservations list.List // of *reservation, oldest first
}

// reservation is the buffers of one direction of a connection. The budget's mutex guards it.
type reservation struct {
	connection *connection
	size       int
	element    *list.Element
}

// addBytes changes the size of r by delta, which may be negative.
func (b *byteBudget) addBytes(r *reservation, delta int) {
	if b == nil || delta == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.resizeReservation(r, max(0, r.size+delta))
	for b.size > b.maxSize {
		oldest := b.reservations.Front().Value.(*reservation)
		oldest.connection.cancel(ErrBufferEvicted)
		b.resizeReservation(oldest, 0)
	}
}

func (b *byteBudget) resizeReservation(r *reservation, size int) {
	if r.size == 0 && size > 0 {
		r.element = b.reservations.PushBack(r)
	} else if r.size > 0 && size == 0 {
		b.reservations.Remove(r.element)
	}
	b.size, r.size = b.size+size-r.size, size
}

func (b *byteBudget) releaseBytes(r *reservation) {
	if b != nil {
		b.addBytes(r, -b.maxSize)
	}
}

func (b *byteBudget) getSize() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.size
}
