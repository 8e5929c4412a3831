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
	// maxEvictedHeaderSize bounds the headers of evicted connections whose goroutines have yet to run and drop them.
	maxEvictedHeaderSize = maxTotalHeaderSize / 8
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
	// evictedHeaderSize is the sum of all evictedSize. evictionChanged signals its changes.
	evictedHeaderSize int
	evictionChanged   sync.Cond
	// evictable holds the connections without an admitted request, least recently used first.
	evictable list.List
}

func newBoundedListener(listener net.Listener, maxCount int) *boundedListener {
	l := &boundedListener{Listener: listener, maxCount: maxCount}
	l.evictionChanged.L = &l.mutex
	return l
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
	headerSize int
	// evictedSize is the last headerSize of a connection that was closed while isParsing, until its goroutine notices.
	evictedSize                     int
	isHandling, isParsing, isClosed bool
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

// Read implements net.Conn. It hands over no part of a header while evicted connections hold too much
// memory, since the scheduler may run every other reader before them.
func (c *connection) Read(buffer []byte) (int, error) {
	l := c.listener
	count, err := c.Conn.Read(buffer)
	l.mutex.Lock()
	isHeader := count > 0 && !c.isHandling
	if isHeader && !c.isClosed {
		c.isParsing = true
		c.setHeaderSize(c.headerSize + count)
	}
	l.mutex.Unlock()
	l.enforceLimits()

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for isHeader && !c.isClosed && l.evictedHeaderSize > maxEvictedHeaderSize {
		l.evictionChanged.Wait()
	}
	c.setEvictedSize(0)
	if isHeader && c.isClosed {
		return 0, net.ErrClosed
	}
	return count, err
}

// Write implements net.Conn. net/http has dropped a header that it refuses, and sleeps before it closes.
func (c *connection) Write(data []byte) (int, error) {
	c.listener.mutex.Lock()
	c.isParsing = false
	c.setEvictedSize(0)
	c.listener.mutex.Unlock()
	return c.Conn.Write(data)
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.listener.mutex.Lock()
	c.removeFromListener()
	c.setEvictedSize(0)
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

func (c *connection) setHandling(isHandling bool) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.isHandling = isHandling
	c.setHeaderSize(0)
	c.setEvictedSize(0)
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

func (c *connection) setEvictedSize(size int) {
	if size != c.evictedSize {
		c.listener.evictedHeaderSize += size - c.evictedSize
		c.evictedSize = size
		c.listener.evictionChanged.Broadcast()
	}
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
		if c.isParsing {
			c.setEvictedSize(c.headerSize)
		}
		c.setHeaderSize(0)
		c.removeElement()
	}
}
