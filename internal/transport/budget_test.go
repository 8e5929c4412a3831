package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"testing"

	"meridian.example/meridian/internal/node"
)

const budgetFrameSize = 1 << 20

type trustedHandler struct{ *testHandler }

func (trustedHandler) IsTrusted() bool { return true }

// startBudgetServer has a budget of maxSize bytes, and passes each connection to onAccept.
func startBudgetServer(t *testing.T, maxSize int, onAccept func(node.Connection, *testHandler) node.Handler) (*Listener, chan *testHandler) {
	handlers, limits := make(chan *testHandler, 16), computeLimits(1024)
	limits.maxBufferedBytes = maxSize
	server := startListener(listenTCP(t), newAcceptor(func(c node.Connection) (node.Handler, error) {
		handler, _ := newEchoAcceptor().newHandler(c)
		handlers <- handler.(*testHandler)
		return onAccept(c, handler.(*testHandler)), nil
	}), limits)
	t.Cleanup(func() { server.Close() })
	return server, handlers
}

// sendFrameHeader opens a connection that announces a body of size bytes, and then neither writes nor reads.
func sendFrameHeader(t *testing.T, server *Listener, size uint32) *tls.Conn {
	stream := tls.Client(dialTCP(t, server.Address()), newPeerConfig(t))
	if _, err := stream.Write(binary.BigEndian.AppendUint32([]byte{1}, size)); err != nil {
		t.Fatal(err)
	}
	return stream
}

func waitForBufferedBytes(t *testing.T, server *Listener, expected int) {
	t.Helper()
	waitUntil(t, func() bool { return server.GetStatistics().BufferedBytes == expected })
}

func requireEviction(t *testing.T, handlers chan *testHandler) {
	t.Helper()
	if cause := receiveValue(t, receiveValue(t, handlers).closed); !errors.Is(cause, ErrBufferEvicted) {
		t.Errorf("the oldest connection ended with %v, expected ErrBufferEvicted", cause)
	}
}

func TestStalledUploadsAreEvictedOldestFirst(t *testing.T) {
	server, handlers := startBudgetServer(t, 2*budgetFrameSize, func(_ node.Connection, h *testHandler) node.Handler { return h })
	sendFrameHeader(t, server, budgetFrameSize)
	waitForBufferedBytes(t, server, budgetFrameSize)
	second := sendFrameHeader(t, server, budgetFrameSize)
	waitForBufferedBytes(t, server, 2*budgetFrameSize)
	dialServer(t, server.Address(), clientKey).requireEcho(t)
	requireEviction(t, handlers)
	waitForBufferedBytes(t, server, budgetFrameSize)
	second.Close()
	waitForBufferedBytes(t, server, 0)
}

func TestUnreadResponsesAreEvicted(t *testing.T) {
	const responseSize = 32 << 20 // More than the kernel buffers.
	server, handlers := startBudgetServer(t, responseSize, func(c node.Connection, h *testHandler) node.Handler {
		h.onFrame = func(node.Kind, []byte) error {
			c.Send(node.Frame{Body: node.AcquireBuffer(responseSize), IsPooled: true})
			return nil
		}
		return h
	})
	sendFrameHeader(t, server, 0)
	waitForBufferedBytes(t, server, responseSize)
	sendFrameHeader(t, server, 0)
	requireEviction(t, handlers)
}

func TestTrustedPeerIsExemptFromTheBudget(t *testing.T) {
	server, _ := startBudgetServer(t, 1, func(_ node.Connection, h *testHandler) node.Handler { return trustedHandler{h} })
	dialServer(t, server.Address(), clientKey).requireEcho(t)
}
