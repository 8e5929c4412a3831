package transport

import (
	"crypto/tls"
	"errors"
	"strings"
	"testing"
)

func newVersion1Config(t *testing.T) *tls.Config {
	config := newPeerConfig(t)
	config.NextProtos = []string{"meridian/1"}
	return config
}

func TestListenerNamesAnOutdatedPeer(t *testing.T) {
	server := startServer(t, newEchoAcceptor())
	tcp := dialTCP(t, server.Address())
	if err := tls.Client(tcp, newVersion1Config(t)).HandshakeContext(t.Context()); err == nil || !strings.Contains(err.Error(), "no application protocol") {
		t.Errorf("the handshake ended with %v, expected the alert no_application_protocol", err)
	}
	waitUntil(t, func() bool { return server.GetStatistics().FailedHandshakeCount == 1 })
	statistics := server.GetStatistics()
	for _, expected := range []string{tcp.LocalAddr().String(), "meridian/1", ApplicationProtocol, "upgrade"} {
		if !strings.Contains(statistics.HandshakeFailure, expected) || statistics.VersionMismatchCount != 1 {
			t.Errorf("statistics are %+v, expected one version mismatch with %q", statistics, expected)
		}
	}
}

func TestDialNamesAnOutdatedServer(t *testing.T) {
	listener := tls.NewListener(listenTCP(t), newVersion1Config(t))
	client := dialServer(t, listener.Addr().String(), clientKey)
	stream, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	_ = stream.(*tls.Conn).HandshakeContext(t.Context()) // The client's cause is checked.
	if cause := receiveValue(t, client.closed); !errors.Is(cause, ErrVersionMismatch) {
		t.Errorf("cause is %v, expected ErrVersionMismatch", cause)
	}
}

func TestDialNamesARefusedKey(t *testing.T) {
	client := dialServer(t, startServer(t, newEchoAcceptor()).Address(), unauthorizedKey)
	if cause := receiveValue(t, client.closed); !errors.Is(cause, ErrKeyRefused) {
		t.Errorf("cause is %v, expected ErrKeyRefused", cause)
	}
}
