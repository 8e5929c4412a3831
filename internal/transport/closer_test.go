package transport

import (
	"testing"

	"meridian.example/meridian/internal/node"
)

func TestShapedHostClosesASocketOnlyInFlushOrClose(t *testing.T) {
	sendInvalidFrame := func(peer node.Connection) { peer.Send(node.Frame{Kind: forbiddenKind}) }
	flushHost := func(host *ShapedHost) { host.Flush(0, 0, false) }
	for name, test := range map[string]struct {
		isPeriodic    bool
		endConnection func(peer node.Connection)
		releaseSocket func(*ShapedHost)
	}{
		"invalid frame":             {true, sendInvalidFrame, flushHost},
		"invalid frame in catch-up": {false, sendInvalidFrame, flushHost},
		"closed by the peer":        {true, node.Connection.Close, flushHost},
		"closed host":               {true, sendInvalidFrame, (*ShapedHost).Close},
	} {
		t.Run(name, func(t *testing.T) {
			host, member, server, accepted := NewShapedHost(), newHandler(nil), newHandler(nil), make(chan node.Connection, 1)
			defer host.Close()
			listener := startServer(t, newAcceptor(func(c node.Connection) (node.Handler, error) {
				accepted <- c
				return server, nil
			}))
			c := host.Dial(node.Endpoint{Address: listener.Address(), LocalKey: clientKey, IsPeriodic: test.isPeriodic}, member).(*connection)
			isOpen := func() bool { return c.socket.raw.Control(func(uintptr) {}) == nil }
			test.endConnection(receiveValue(t, accepted))
			t.Logf("the member's cause is %q", receiveValue(t, member.closed))
			waitUntil(t, func() bool {
				host.closing.mutex.Lock()
				defer host.closing.mutex.Unlock()
				return len(host.closing.sockets) > 0 || !isOpen()
			})
			if !isOpen() {
				t.Fatal("the member closed its socket outside a flush")
			}
			if test.releaseSocket(host); isOpen() {
				t.Fatal("the socket is still open")
			}
			t.Logf("the server's cause is %q", receiveValue(t, server.closed))
		})
	}
}
