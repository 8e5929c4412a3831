package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

// A member must send only in Flush, which this test never calls, or while a dial pauses its other
// work. Otherwise a server can time the reaction.
func TestKnownIssueReplyToALateHandshakeIsNotShaped(t *testing.T) {
	errUnscheduledReply := errors.New("the member completes a handshake after its pause, outside a flush")
	host, listener := NewShapedHost(), must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	defer host.Close()
	host.Dial(node.Endpoint{Address: listener.Addr().String(), LocalKey: clientKey, IsPeriodic: true}, newHandler(nil))
	config := newTLSConfig(func(publicKey) bool { return true })
	config.Certificates = []tls.Certificate{*must.Get(host.certificates.getCertificate(serverKey))}
	server := tls.Server(must.Get(listener.Accept()), config)
	defer server.Close()
	time.Sleep(maxDialPause)
	var result error
	if server.HandshakeContext(t.Context()) == nil {
		result = errUnscheduledReply
	}
	testutil.ExpectFailure(t, errUnscheduledReply, result)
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
