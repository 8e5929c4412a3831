// Package transport implements the environment of package node with mutually
// authenticated TLS 1.3 over TCP and the system clock.
//
// A connection has three layers. connection.go holds the send queue and the life
// cycle, frame.go converts between frames and the TLS byte stream, and socket.go
// batches the system calls below TLS. On a long path, carrier.go replaces the last. An idle connection has one goroutine, the
// reader. Writers are shared (writers.go), and exist only while frames are queued.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	dialTimeout      = 5 * time.Second
	handshakeTimeout = 10 * time.Second
)

// Causes that a Handler's HandleClose can receive, possibly wrapped.
var (
	// ErrClosed means that the local node closed the connection.
	ErrClosed = errors.New("connection closed locally")
	// ErrSendQueueFull means that the peer read too slowly.
	ErrSendQueueFull = errors.New("send queue is full")
	// ErrKeyExhausted means that the connection's TLS key may encrypt no more data.
	ErrKeyExhausted = errors.New("TLS key has reached its data limit")
	// ErrFrameRefused means that a frame's kind or size was not allowed.
	ErrFrameRefused = errors.New("frame refused")
	// ErrUnauthorized means that the peer presented an unexpected key.
	ErrUnauthorized = errors.New("peer key is not authorized")
)

// clockOrigin precedes the start of the process, so that Host.Now is positive.
var clockOrigin = time.Now().Add(-time.Second)

// Host implements [node.Host]. It is safe for concurrent use.
type Host struct {
	ctx          context.Context
	cancel       context.CancelCauseFunc
	certificates certificateCache
	writers      writerPool

	versionMismatchCount atomic.Uint64

	mutex           sync.Mutex
	idle            sync.Cond // signaled when connectionCount decreases
	connectionCount int
}

// NewHost returns a Host without connections.
func NewHost() *Host {
	h := &Host{}
	h.ctx, h.cancel = context.WithCancelCause(context.Background())
	h.idle.L = &h.mutex
	return h
}

// Now returns the monotonic time. All Hosts of a process share one origin.
func (h *Host) Now() time.Duration { return getMonotonicTime() }

func getMonotonicTime() time.Duration { return time.Since(clockOrigin) }

// WallTime returns the calendar time without a monotonic reading.
func (h *Host) WallTime() time.Time { return time.Now().Round(0) }

// Dial connects to endpoint in the background. In TLS 1.3 the client finishes its
// handshake first, so a server's refusal arrives as the cause of HandleClose.
func (h *Host) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	c := newConnection(h.ctx, &h.writers)
	h.startConnection(c, handler, func() error { return h.connect(c, endpoint) })
	return c
}

// startConnection calls connect and then reads from c, on a new goroutine.
func (h *Host) startConnection(c *connection, handler node.Handler, connect func() error) {
	h.addConnectionCount(1)
	go func() {
		defer h.addConnectionCount(-1)
		err := connect()
		if err == nil {
			err = c.receiveFrames(handler)
		}
		if err = explainCause(c.finish(err)); errors.Is(err, ErrVersionMismatch) {
			h.versionMismatchCount.Add(1)
		}
		handler.HandleClose(err)
	}()
}

// CountVersionMismatches returns the number of dials that have failed with ErrVersionMismatch.
func (h *Host) CountVersionMismatches() uint64 { return h.versionMismatchCount.Load() }

// Close ends all connections and waits for their HandleClose calls, so its caller
// must not be a Handler or hold a lock that a Handler needs. Later dials fail.
func (h *Host) Close() {
	h.cancel(ErrClosed)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for h.connectionCount > 0 {
		h.idle.Wait()
	}
}

func (h *Host) addConnectionCount(delta int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.connectionCount += delta
	h.idle.Broadcast()
}

func (h *Host) connect(c *connection, endpoint node.Endpoint) error {
	certificate, err := h.certificates.getCertificate(endpoint.LocalKey)
	if err != nil {
		return err
	}
	dialer := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAlive, Control: setUserTimeout}
	if endpoint.IsPeriodic {
		dialer.Control = setPeriodicOptions
	} else if endpoint.IsUrgent {
		dialer.Control = setUrgentOptions
	}
	tcp, err := dialer.DialContext(c.ctx, "tcp", endpoint.Address)
	if err != nil {
		return err
	}
	config := newTLSConfig(func(key publicKey) bool {
		return endpoint.RemoteKey == publicKey{} || key == endpoint.RemoteKey
	})
	config.Certificates = []tls.Certificate{*certificate}
	if err := c.establish(tcp.(*net.TCPConn), tls.Client, config); err != nil {
		return fmt.Errorf("TLS handshake with %s: %w", endpoint.Address, err)
	}
	return nil
}
