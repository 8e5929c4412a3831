package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
)

func TestServerKeyIsPinned(t *testing.T) {
	acceptor := newEchoAcceptor()
	address := startServer(t, acceptor).Address()
	dialServer(t, address, clientKey).requireEcho(t)
	acceptor.key.Store(new(deriveKey(7)))
	if cause := receiveValue(t, dialServer(t, address, clientKey).closed); !errors.Is(cause, ErrUnauthorized) {
		t.Errorf("cause is %v, expected ErrUnauthorized", cause)
	}
	dialEndpoint(t, node.Endpoint{Address: address, LocalKey: clientKey, RemoteKey: getPublicKey(deriveKey(7))}).requireEcho(t)
	dialEndpoint(t, node.Endpoint{Address: address, LocalKey: clientKey}).requireEcho(t)
}

func TestInvalidClientsNeverReachAccept(t *testing.T) {
	server := startServer(t, newAcceptor(func(node.Connection) (node.Handler, error) {
		t.Error("Accept was called")
		return nil, io.EOF
	}))
	stranger, err := new(certificateCache).getCertificate(unauthorizedKey)
	if err != nil {
		t.Fatal(err)
	}
	for name, modify := range map[string]func(*tls.Config){
		"unknown key":       func(c *tls.Config) { c.Certificates[0] = *stranger },
		"wrong private key": func(c *tls.Config) { c.Certificates[0].PrivateKey = unauthorizedKey },
		"no certificate":    func(c *tls.Config) { c.Certificates = nil },
		"no ALPN":           func(c *tls.Config) { c.NextProtos, c.VerifyConnection = nil, nil },
		"TLS 1.2":           func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
		"oversized hello": func(c *tls.Config) {
			for range 50 {
				c.NextProtos = append(c.NextProtos, strings.Repeat("x", 200))
			}
		},
	} {
		config := newPeerConfig(t)
		modify(config)
		if _, err := tls.Client(dialTCP(t, server.Address()), config).Read(make([]byte, 1)); err == nil {
			t.Errorf("%s: read succeeded", name)
		}
	}
}

func startLimitedServer(t *testing.T, tcp net.Listener, limits connectionLimits) *Listener {
	limits.maxBufferedBytes = MaxBufferedBytes
	server := startListener(tcp, newEchoAcceptor(), limits)
	t.Cleanup(func() { server.Close() })
	return server
}

func TestIdleUnauthenticatedPeersDoNotLockOutNodes(t *testing.T) {
	server := startLimitedServer(t, listenTCP(t), connectionLimits{maxConnections: 100, maxHandshakes: 8, gracePeriod: 10 * time.Millisecond})
	established := dialServer(t, server.Address(), clientKey)
	established.requireEcho(t)
	for range 50 {
		dialTCP(t, server.Address())
	}
	dialServer(t, server.Address(), clientKey).requireEcho(t)
	established.requireEcho(t)
	if count := server.GetStatistics().HandshakeCount; count > 8 {
		t.Errorf("HandshakeCount is %d, expected at most 8", count)
	}
}

func TestBurstAboveHandshakeLimitConnects(t *testing.T) {
	server := startLimitedServer(t, listenTCP(t), connectionLimits{maxConnections: 1000, maxHandshakes: 16, gracePeriod: testTimeout})
	var clients []*testClient
	for index := range 300 {
		clients = append(clients, dialServer(t, server.Address(), deriveKey(index)))
	}
	for _, client := range clients {
		client.requireEcho(t)
	}
}

func TestConnectionLimitDefersNewConnections(t *testing.T) {
	server := startLimitedServer(t, listenTCP(t), connectionLimits{maxConnections: 1, maxHandshakes: 1})
	first := dialServer(t, server.Address(), clientKey)
	first.requireEcho(t)
	second := dialServer(t, server.Address(), clientKey)
	time.Sleep(5 * acceptRetryInterval)
	first.requireEcho(t)
	if count := server.GetStatistics().ConnectionCount; count != 1 {
		t.Errorf("ConnectionCount is %d, expected 1", count)
	}
	first.Close()
	second.requireEcho(t)
}

func TestClosedConnectionsReleaseCapacity(t *testing.T) {
	server := startServer(t, newEchoAcceptor())
	for _, client := range []*testClient{dialServer(t, server.Address(), clientKey), dialServer(t, server.Address(), clientKey)} {
		client.requireEcho(t)
		client.Close()
	}
	waitUntil(t, func() bool { return server.GetStatistics() == Statistics{} })
}

// exhaustedListener fails its first failureCount accepts.
type exhaustedListener struct {
	net.Listener
	failureCount int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.failureCount > 0 {
		l.failureCount--
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestAcceptSurvivesDescriptorExhaustion(t *testing.T) {
	server := startLimitedServer(t, &exhaustedListener{listenTCP(t), 3}, computeLimits(1024))
	dialServer(t, server.Address(), clientKey).requireEcho(t)
	if count := server.GetStatistics().FailedAcceptCount; count != 3 {
		t.Errorf("FailedAcceptCount is %d, expected 3", count)
	}
}
