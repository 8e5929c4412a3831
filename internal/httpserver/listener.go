package httpserver

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
)

const (
	// spareConnectionCount is the number of connections beyond those of admitted requests.
	spareConnectionCount = 512
	// maxTotalHeaderSize bounds the incomplete headers and TLS handshakes of all connections.
	// A parsed header can take 30 times its size.
	maxTotalHeaderSize = 1 << 20
	// socketBufferSize bounds the kernel's memory for a client that stalls.
	socketBufferSize = 64 << 10
)

// socketListener limits the buffers of the TCP sockets that it accepts.
type socketListener struct{ net.Listener }

// Accept implements net.Listener.
func (l socketListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if socket, isTCP := accepted.(*net.TCPConn); isTCP {
		// These fail only if the peer has disconnected.
		_, _ = socket.SetReadBuffer(socketBufferSize), socket.SetWriteBuffer(socketBufferSize)
	}
	return accepted, err
}

// boundedListener always accepts, and closes other connections to stay within its limits.
type boundedListener struct {
	net.Listener
	maxCount int

	// mutex also guards the fields of every connection.
	mutex           sync.Mutex
	openCount       int
	totalHeaderSize int
	// evictable holds the connections without an admitted request, least recently used first.
	evictable list.List
}

func newBoundedListener(listener net.Listener, maxCount int) *boundedListener {
	return &boundedListener{Listener: listener, maxCount: maxCount}
}

// Accept implements net.Listener.
func (l *boundedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: accepted, listener: l}
	l.mutex.Lock()
	l.openCount++
	c.element = l.evictable.PushBack(c)
	l.mutex.Unlock()
	l.enforceLimits()
	return c, nil
}

func (l *boundedListener) enforceLimits() {
	for c := l.removeExcessConnection(); c != nil; c = l.removeExcessConnection() {
		_ = c.Conn.Close()
	}
}

// removeExcessConnection returns a connection to close, or nil if no limit is exceeded.
func (l *boundedListener) removeExcessConnection() *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.evictable.Len() == 0 || l.openCount <= l.maxCount && l.totalHeaderSize <= maxTotalHeaderSize {
		return nil
	}
	selected := l.evictable.Front().Value.(*connection)
	if l.totalHeaderSize > maxTotalHeaderSize {
		for element := l.evictable.Front(); element != nil; element = element.Next() {
			if c := element.Value.(*connection); c.headerSize > selected.headerSize {
				selected = c
			}
		}
	}
	selected.removeFromListener()
	return selected
}

type connection struct {
	net.Conn
	listener *boundedListener
	// element is nil while a request is admitted, and once the connection is closed.
	element *list.Element
	// headerSize is the number of bytes read since the last handler returned.
	headerSize           int
	isHandling, isClosed bool
}

type connectionKey struct{}

func attachConnection(ctx context.Context, accepted net.Conn) context.Context {
	if encrypted, isTLS := accepted.(*tls.Conn); isTLS {
		accepted = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, accepted)
}

// findConnection returns nil for a request that did not arrive through New's listener.
func findConnection(ctx context.Context) *connection {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	return c
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.listener.mutex.Lock()
	if !c.isHandling && !c.isClosed {
		c.setHeaderSize(c.headerSize + count)
	}
	c.listener.mutex.Unlock()
	c.listener.enforceLimits()
	return count, err
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.listener.mutex.Lock()
	c.removeFromListener()
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

func (c *connection) setHandling(isHandling bool) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.isHandling = isHandling
	c.setHeaderSize(0)
	if c.element != nil {
		c.listener.evictable.MoveToBack(c.element)
	}
}

func (c *connection) setAdmitted(isAdmitted bool) {
	if c == nil {
		return
	}
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.removeElement()
	if !isAdmitted && !c.isClosed {
		c.element = c.listener.evictable.PushBack(c)
	}
}

// The callers of the following methods hold the listener's mutex.

func (c *connection) setHeaderSize(size int) {
	c.listener.totalHeaderSize += size - c.headerSize
	c.headerSize = size
}

func (c *connection) removeElement() {
	if c.element != nil {
		c.listener.evictable.Remove(c.element)
		c.element = nil
	}
}

func (c *connection) removeFromListener() {
	if !c.isClosed {
		c.isClosed = true
		c.listener.openCount--
		c.setHeaderSize(0)
		c.removeElement()
	}
}
