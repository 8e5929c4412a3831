package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
)

func TestFramesArriveIntactAndInOrder(t *testing.T) {
	client := dialServer(t, startServer(t, newEchoAcceptor()).Address(), clientKey)
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	data := make([]byte, MaxFrameSize)
	_, _ = source.Read(data)
	frames := []node.Frame{{}, {Body: data}}
	for index := range 150 {
		frames = append(frames, node.Frame{Kind: node.Kind(index), Prefix: data[index:][:random.IntN(20000)], Body: data[:random.IntN(1<<random.IntN(18))]})
	}
	for _, size := range []int{0, firstBodySize, firstBodySize + 1, firstBodySize + maxRecordPayload, 200_000, 3 * maxScratchSize} {
		frames = slices.Insert(frames, random.IntN(len(frames)), node.Frame{Body: data[1:][:size], IsPublic: true})
	}
	client.Send(frames[:100]...)
	for _, frame := range frames[100:] {
		client.Send(frame)
	}
	for index, expected := range frames {
		if actual := receiveValue(t, client.frames); actual.Kind != expected.Kind || !bytes.Equal(actual.Body, slices.Concat(expected.Prefix, expected.Body)) {
			t.Fatalf("frame %d differs", index)
		}
	}
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, frameCount = 8, 200
	client := dialServer(t, startServer(t, newEchoAcceptor()).Address(), clientKey)
	var senders sync.WaitGroup
	defer senders.Wait()
	for sender := range senderCount {
		senders.Go(func() {
			for index := range frameCount {
				client.Send(node.Frame{Kind: node.Kind(sender), Body: []byte{byte(index)}})
			}
		})
	}
	var nextIndex [senderCount]byte
	for range senderCount * frameCount {
		frame := receiveValue(t, client.frames)
		if frame.Body[0] != nextIndex[frame.Kind] {
			t.Errorf("sender %d: index is %d, expected %d", frame.Kind, frame.Body[0], nextIndex[frame.Kind])
		}
		nextIndex[frame.Kind]++
	}
}

func TestCloseCauses(t *testing.T) {
	for name, test := range map[string]struct {
		action   func(*testClient)
		expected error
	}{
		"connection close": {func(c *testClient) { c.Close(); c.Close() }, ErrClosed},
		"host close":       {func(c *testClient) { c.host.Close() }, ErrClosed},
		"frame count":      {func(c *testClient) { c.Send(make([]node.Frame, MaxQueuedFrames)...) }, ErrSendQueueFull},
		"frame size":       {func(c *testClient) { c.Send(node.Frame{Body: make([]byte, MaxFrameSize+1)}) }, ErrFrameRefused},
	} {
		t.Run(name, func(t *testing.T) {
			client := dialServer(t, listenTCP(t).Addr().String(), clientKey) // The handshake never completes.
			queued, late := []byte{1}, []byte{1}
			client.Send(node.Frame{Body: queued, IsPooled: true})
			test.action(client)
			if cause := receiveValue(t, client.closed); !errors.Is(cause, test.expected) {
				t.Errorf("cause is %v, expected %v", cause, test.expected)
			}
			client.Send(node.Frame{Body: late, IsPooled: true})
			if queued[0] != 0 || late[0] != 0 {
				t.Errorf("dropped bodies are %v and %v, expected both erased", queued, late)
			}
		})
	}
}

func TestPeerThatNeverReadsIsClosed(t *testing.T) {
	server := startServer(t, newAcceptor(func(c node.Connection) (node.Handler, error) {
		c.Send(node.Frame{})
		return newHandler(func(node.Kind, []byte) error {
			<-t.Context().Done()
			return nil
		}), nil
	}))
	client := dialServer(t, server.Address(), clientKey)
	receiveValue(t, client.frames)
	body := make([]byte, 1<<20)
	for range 200 {
		client.Send(node.Frame{Body: body})
	}
	if cause := receiveValue(t, client.closed); !errors.Is(cause, ErrSendQueueFull) {
		t.Errorf("cause is %v, expected ErrSendQueueFull", cause)
	}
}

func TestReceiverErrorClosesBothEnds(t *testing.T) {
	errHandler := errors.New("handler failed")
	for kind, expected := range map[node.Kind]error{0: errHandler, forbiddenKind: ErrFrameRefused} {
		handler := newHandler(func(node.Kind, []byte) error { return errHandler })
		server := startServer(t, newAcceptor(func(node.Connection) (node.Handler, error) { return handler, nil }))
		client := dialServer(t, server.Address(), clientKey)
		client.Send(node.Frame{Kind: kind})
		if cause := receiveValue(t, handler.closed); !errors.Is(cause, expected) {
			t.Errorf("kind %d: cause is %v, expected %v", kind, cause, expected)
		}
		if receiveValue(t, client.closed) == nil {
			t.Errorf("kind %d: the client's cause is nil", kind)
		}
	}
}

func newPeerConfig(t *testing.T) *tls.Config {
	certificate, err := new(certificateCache).getCertificate(clientKey)
	if err != nil {
		t.Fatal(err)
	}
	config := newTLSConfig(func(publicKey) bool { return true })
	config.Certificates = []tls.Certificate{*certificate}
	return config
}

func TestOnlyIncompleteFramesTimeOut(t *testing.T) {
	const timeout = 20 * time.Millisecond
	for name, test := range map[string]struct{ plaintext, ciphertext []byte }{
		"frame header": {plaintext: []byte{1, 0}},
		"frame body":   {plaintext: []byte{1, 0, 0, 0, 9, 1}},
		"TLS record":   {ciphertext: []byte{23, 3, 3, 0, 100, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			listener, config := listenTCP(t), newPeerConfig(t)
			peer := tls.Client(dialTCP(t, listener.Addr().String()), config)
			go func() {
				_ = peer.Handshake()
				time.Sleep(5 * timeout)
				_, _ = peer.Write(append([]byte{1, 0, 0, 0, 0}, test.plaintext...))
				_, _ = peer.NetConn().Write(test.ciphertext)
			}()
			tcp, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			c := newConnection(t.Context(), new(writerPool))
			if err := c.establish(tcp.(*net.TCPConn), tls.Server, config); err != nil {
				t.Fatal(err)
			}
			c.socket.baseTimeout = timeout
			frameCount := 0
			err = c.receiveFrames(newHandler(func(node.Kind, []byte) error { frameCount++; return nil }))
			if frameCount != 1 || !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("got %d frames and error %v, expected 1 frame and a timeout", frameCount, err)
			}
		})
	}
}

func TestConnectionClosesAtTheKeyLimit(t *testing.T) {
	client := dialServer(t, startServer(t, newEchoAcceptor()).Address(), clientKey)
	c := client.Connection.(*connection)
	if float64(c.remainingKeyBytes) > math.Exp2(38.5) {
		t.Fatalf("remainingKeyBytes is %d, expected at most 2^38.5", c.remainingKeyBytes)
	}
	c.remainingKeyBytes = int64(GetWireSize(node.Frame{Body: []byte("echo")}.Size()))
	client.requireEcho(t)
	time.Sleep(2 * keyLimitDelay)
	if err := context.Cause(c.ctx); err != nil {
		t.Fatalf("cause is %v at the limit, expected an open connection", err)
	}
	client.Send(node.Frame{})
	if err := receiveValue(t, client.closed); !errors.Is(err, ErrKeyExhausted) {
		t.Fatalf("cause is %v, expected %v", err, ErrKeyExhausted)
	}
}
