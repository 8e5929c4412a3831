package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

// dialShaped returns an established periodic connection, its host, and channels for its
// bodies and the cause of its close.
func dialShaped(t *testing.T, listener *Listener) (host *ShapedHost, c *connection, bodies chan []byte, closed chan error) {
	host, bodies = NewShapedHost(), make(chan []byte, 1)
	t.Cleanup(host.Close)
	handler := newHandler(func(_ node.Kind, body []byte) error {
		bodies <- body
		return nil
	})
	c = host.Dial(node.Endpoint{Address: listener.Address(), LocalKey: clientKey, IsPeriodic: true}, handler).(*connection)
	waitUntil(t, func() bool { return host.dialCount.Load() == 0 })
	return host, c, bodies, handler.closed
}

func TestShapedHostSendsOnlyInFlush(t *testing.T) {
	listener := startServer(t, newEchoAcceptor())
	host, c, bodies, closed := dialShaped(t, listener)
	isIdle := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return !c.isWriting
	}
	if err := c.socket.SetWriteBuffer(64 << 10); err != nil {
		t.Fatal(err)
	}
	// The sizes are a whole write, a partial write, and a batch too large to stage.
	for _, size := range []int{100, maxScratchSize / 3, 3 * maxScratchSize} {
		body := bytes.Repeat([]byte("0123456"), size/7)
		waitUntil(t, isIdle)
		if c.Send(node.Frame{Body: body}); !isIdle() {
			t.Fatal("Send started the writer before Flush")
		}
		sendTime := host.Now() + 5*time.Millisecond
		if host.Flush(sendTime, sendTime, true); host.Now() < sendTime {
			t.Fatal("Flush returned before sendTime")
		}
		if !bytes.Equal(receiveValue(t, bodies), body) {
			t.Fatalf("the echo of %d bytes differs", len(body))
		}
	}
	listener.Close()
	if receiveValue(t, closed) == nil {
		t.Fatal("the cause of the close is nil")
	}
}

type countingReader struct {
	source    io.Reader
	byteCount atomic.Int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	r.byteCount.Add(int64(len(buffer)))
	return r.source.Read(buffer)
}

func TestFlushDoesNotReadSystemRandomness(t *testing.T) {
	reader := &countingReader{source: rand.Reader}
	rand.Reader = reader
	t.Cleanup(func() { rand.Reader = reader.source })
	NewShapedHost().Close()
	if count := reader.byteCount.Load(); count != 32 {
		t.Errorf("NewShapedHost read %d bytes from crypto/rand, expected a seed of 32", count)
	}
	host, c, bodies, _ := dialShaped(t, startServer(t, newEchoAcceptor()))
	// The server's handshake can overlap the first flush.
	for range 2 {
		reader.byteCount.Store(0)
		c.Send(node.Frame{Body: []byte("echo")})
		host.Flush(0, 0, true)
		receiveValue(t, bodies)
	}
	if count := reader.byteCount.Load(); count != 0 {
		t.Errorf("Flush read %d bytes from crypto/rand, expected 0", count)
	}
}

// acceptShapedDial returns a connection of host and its server's end, which has not begun the handshake.
func acceptShapedDial(t *testing.T, host *ShapedHost, isPeriodic bool, handler node.Handler) (*connection, *tls.Conn) {
	listener := listenTCP(t)
	c := host.Dial(node.Endpoint{Address: listener.Addr().String(), LocalKey: clientKey, IsPeriodic: isPeriodic}, handler).(*connection)
	config := newTLSConfig(func(publicKey) bool { return true })
	config.Certificates = []tls.Certificate{*must.Get(host.certificates.getCertificate(serverKey))}
	server := tls.Server(must.Get(listener.Accept()), config)
	t.Cleanup(func() { server.NetConn().Close() })
	return c, server
}

func TestReplyToALateHandshakeLeavesAtAScheduledInstant(t *testing.T) {
	for _, isPeriodic := range []bool{true, false} {
		host := NewShapedHost()
		defer host.Close()
		// On a loaded machine, the signal of an earlier instant can be overdue and release the reply.
		waitUntil(t, func() bool {
			_, server := acceptShapedDial(t, host, isPeriodic, newHandler(nil))
			writeTime := (host.Now() + maxDialPause).Truncate(handshakeInterval) + 2*handshakeInterval
			time.Sleep(writeTime - handshakeInterval*3/4 - host.Now())
			testutil.RequireSuccess(t, server.HandshakeContext(t.Context()))
			return host.Now() >= writeTime && time.Duration(host.dialPauseEnd.Load()) > writeTime
		})
	}
}
