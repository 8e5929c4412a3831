package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
)

func TestFullSocketBufferDoesNotBlockSharedWriters(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // One shared writer serves all connections.
	const frameCount, bodySize = 24, maxScratchSize / 2
	accepted := make(chan node.Connection, 1)
	server := startServer(t, newAcceptor(func(c node.Connection) (node.Handler, error) {
		accepted <- c
		return newHandler(nil), nil
	}))
	host, resumed, bodies := NewHost(), make(chan struct{}), make(chan []byte, frameCount)
	defer host.Close()
	resumeReader := sync.OnceFunc(func() { close(resumed) })
	defer resumeReader()
	host.Dial(node.Endpoint{Address: server.Address(), LocalKey: clientKey}, newHandler(func(_ node.Kind, body []byte) error {
		<-resumed
		bodies <- body
		return nil
	}))
	toPaused := receiveValue(t, accepted).(*connection)
	if err := toPaused.socket.SetWriteBuffer(64 << 10); err != nil {
		t.Fatal(err)
	}
	active := dialServer(t, server.Address(), clientKey)
	toActive := receiveValue(t, accepted)
	for index := range byte(frameCount) {
		toPaused.Send(node.Frame{Body: bytes.Repeat([]byte{index}, bodySize), IsPublic: index%3 > 0})
		toActive.Send(node.Frame{})
		receiveValue(t, active.frames)
	}
	resumeReader()
	for index := range byte(frameCount) {
		if !bytes.Equal(receiveValue(t, bodies), bytes.Repeat([]byte{index}, bodySize)) {
			t.Fatalf("frame %d of the paused reader differs", index)
		}
	}
}

// crypto/tls answers a key update on the reader goroutine while it holds its write lock.
func TestTLSRepliesAreRefused(t *testing.T) {
	client := dialServer(t, startServer(t, newEchoAcceptor()).Address(), clientKey)
	client.requireEcho(t)
	c := client.Connection.(*connection)
	c.writer.Wait()
	if _, err := c.socket.Write([]byte{0}); !errors.Is(err, errUnscheduledWrite) {
		t.Errorf("error outside a batch is %v, expected errUnscheduledWrite", err)
	}
	c.socket.beginBatch(64)
	if _, err := c.socket.Write(make([]byte, 65)); !errors.Is(err, errUnscheduledWrite) {
		t.Errorf("error beyond the size of a batch is %v, expected errUnscheduledWrite", err)
	}
}

// A shaped batch stays staged for most of the send window, in a buffer with spare capacity.
func TestTLSReplyDoesNotExtendBatch(t *testing.T) {
	const keyUpdateSize = recordOverhead + 5
	for _, wireSize := range []int{100, maxScratchSize + 100} {
		listener := listenTCP(t)
		s := must.Get(newSocket(dialTCP(t, listener.Addr().String()).(*net.TCPConn)))
		peer, receivedSizes := must.Get(listener.Accept()), make(chan int64, 1)
		go func() {
			defer peer.Close()
			receivedSizes <- must.Get(io.Copy(io.Discard, peer))
		}()
		s.isAuthenticated = true
		s.beginBatch(wireSize)
		must.Get(s.Write(make([]byte, wireSize)))
		_, err := s.Write(make([]byte, keyUpdateSize))
		must.Succeed(errors.Join(s.endBatch(), s.Close()))
		if size := receiveValue(t, receivedSizes); size != int64(wireSize) || !errors.Is(err, errUnscheduledWrite) {
			t.Errorf("peer received %d bytes and the reply's error is %v, expected %d and errUnscheduledWrite", size, err, wireSize)
		}
	}
}

func TestQueuedByteCountExcludesWrittenBatches(t *testing.T) {
	c := newConnection(t.Context(), nil)
	c.Send(node.Frame{Body: make([]byte, 100)})
	c.takeBatch()
	c.releaseBatch()
	// drainQueue makes this call without a batch if the queue was too large to stage.
	c.encryptNextBatch()
	if c.byteCount != 0 {
		t.Errorf("byteCount of an empty queue is %d, expected 0", c.byteCount)
	}
}
