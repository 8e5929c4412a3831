package transport

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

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
