package transport

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

// A periodic connection must send only in Flush, which this test never calls. Otherwise a server
// can time the reaction, which depends on the member's other work.
func TestKnownIssueReactionToAnInvalidFrameIsNotShaped(t *testing.T) {
	errUnscheduledClose := errors.New("the server sees the member's close outside a flush")
	server, accepted := newHandler(nil), make(chan node.Connection, 1)
	_, _, _, memberClosed := dialShaped(t, startServer(t, newAcceptor(func(c node.Connection) (node.Handler, error) {
		accepted <- c
		return server, nil
	})))
	receiveValue(t, accepted).Send(node.Frame{Kind: forbiddenKind})
	var result error
	select {
	case cause := <-server.closed:
		t.Logf("the server's cause is %q, and the member's %q", cause, receiveValue(t, memberClosed))
		result = errUnscheduledClose
	case <-time.After(testTimeout):
	}
	testutil.ExpectFailure(t, errUnscheduledClose, result)
}

// Peers without a key must not delay a server's connection.
func TestKnownIssueIdleStrangersDelayAServersHandshake(t *testing.T) {
	errHandshakeDeferred := errors.New("a handshake waits behind those of unauthenticated peers")
	connections, startTime := newRegistry(computeLimits(1<<20)), time.Unix(0, 0)
	addHandshake := func(now time.Time) bool {
		return connections.addHandshake(&registration{connection: newConnection(t.Context(), new(writerPool))}, now)
	}
	for range MaxHandshakes {
		addHandshake(startTime)
	}
	var result error
	if !addHandshake(startTime.Add(time.Second)) {
		result = errHandshakeDeferred
	}
	testutil.ExpectFailure(t, errHandshakeDeferred, result)
}
