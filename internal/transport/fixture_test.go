package transport

import (
	"crypto/ed25519"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"meridian.example/meridian/internal/node"
)

const (
	testTimeout   = 30 * time.Second
	forbiddenKind = 255
)

var serverKey, clientKey, unauthorizedKey = deriveKey(1 << 20), deriveKey(1<<20 + 1), deriveKey(1<<20 + 2)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func deriveKey(index int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index)))
}

func getPublicKey(key ed25519.PrivateKey) publicKey { return publicKey(key[ed25519.SeedSize:]) }

// testHandler passes frames to onFrame and the cause of the close to closed.
type testHandler struct {
	onFrame func(node.Kind, []byte) error
	closed  chan error
}

func newHandler(onFrame func(node.Kind, []byte) error) *testHandler {
	return &testHandler{onFrame: onFrame, closed: make(chan error, 1)}
}

func (h *testHandler) GetFrameLimit(kind node.Kind) int {
	if kind == forbiddenKind {
		return -1
	}
	return MaxFrameSize
}

func (h *testHandler) HandleFrame(kind node.Kind, body []byte) error { return h.onFrame(kind, body) }

// HandleClose panics on a second call.
func (h *testHandler) HandleClose(cause error) {
	h.closed <- cause
	close(h.closed)
}

// testAcceptor authorizes every key except unauthorizedKey.
type testAcceptor struct {
	key        atomic.Pointer[ed25519.PrivateKey]
	newHandler func(node.Connection) (node.Handler, error)
}

func newAcceptor(newHandler func(node.Connection) (node.Handler, error)) *testAcceptor {
	acceptor := &testAcceptor{newHandler: newHandler}
	acceptor.key.Store(&serverKey)
	return acceptor
}

func (a *testAcceptor) GetLocalKey() ed25519.PrivateKey { return *a.key.Load() }
func (a *testAcceptor) IsAuthorized(key publicKey) bool { return key != getPublicKey(unauthorizedKey) }
func (a *testAcceptor) Accept(_ publicKey, c node.Connection) (node.Handler, error) {
	return a.newHandler(c)
}

func newEchoAcceptor() *testAcceptor {
	return newAcceptor(func(c node.Connection) (node.Handler, error) {
		return newHandler(func(kind node.Kind, body []byte) error {
			c.Send(node.Frame{Kind: kind, Body: body, IsPooled: true})
			return nil
		}), nil
	})
}

func startServer(t testing.TB, acceptor node.Acceptor) *Listener {
	t.Helper()
	listener, err := Listen("127.0.0.1:0", acceptor)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func listenTCP(t testing.TB) net.Listener {
	t.Helper()
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	return tcp
}

func dialTCP(t testing.TB, address string) net.Conn {
	t.Helper()
	tcp, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	return tcp
}

// testClient is an outgoing connection with its own Host.
type testClient struct {
	node.Connection
	host   *Host
	frames chan node.Frame
	closed chan error
}

func dialServer(t testing.TB, address string, key ed25519.PrivateKey) *testClient {
	return dialEndpoint(t, node.Endpoint{Address: address, LocalKey: key, RemoteKey: getPublicKey(serverKey)})
}

func dialEndpoint(t testing.TB, endpoint node.Endpoint) *testClient {
	client := &testClient{host: NewHost(), frames: make(chan node.Frame, 256)}
	t.Cleanup(client.host.Close)
	handler := newHandler(func(kind node.Kind, body []byte) error {
		client.frames <- node.Frame{Kind: kind, Body: body}
		return nil
	})
	client.Connection, client.closed = client.host.Dial(endpoint, handler), handler.closed
	return client
}

func (c *testClient) requireEcho(t testing.TB) {
	t.Helper()
	c.Send(node.Frame{Body: []byte("echo")})
	if frame := receiveValue(t, c.frames); string(frame.Body) != "echo" {
		t.Fatalf("body is %q, expected echo", frame.Body)
	}
}

func receiveValue[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("no value within %s", testTimeout)
	}
	return value
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("condition is false after %s", testTimeout)
		}
	}
}
