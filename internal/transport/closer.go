package transport

import (
	"io"
	"net"
	"sync"
	"time"
)

// closeQueue holds the sockets of ended connections until the next Flush. A peer can end
// a connection at any time, and an immediate close would show it how fast the process reacts.
type closeQueue struct {
	mutex    sync.Mutex
	sockets  []io.Closer
	isClosed bool
}

// addSocket ends all reads and writes of tcp, and sends nothing.
func (q *closeQueue) addSocket(tcp *net.TCPConn) {
	if tcp.SetDeadline(time.Now()) != nil {
		tcp.Close()
		return
	}
	q.addCloser(tcp)
}

func (q *closeQueue) addCloser(socket io.Closer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		socket.Close()
		return
	}
	q.sockets = append(q.sockets, socket)
}

// takeSockets empties the queue. If isFinal, later sockets are closed at once.
func (q *closeQueue) takeSockets(isFinal bool) (sockets []io.Closer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sockets, q.sockets, q.isClosed = q.sockets, nil, q.isClosed || isFinal
	return sockets
}

// Close is [Host.Close], and needs no further Flush.
func (h *ShapedHost) Close() {
	for _, socket := range h.closing.takeSockets(true) {
		socket.Close()
	}
	h.Host.Close()
}
