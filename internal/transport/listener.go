package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
)

// acceptRetryInterval is the pause after a failed accept, and between checks for
// capacity. New connections wait in the kernel's backlog meanwhile.
const acceptRetryInterval = 10 * time.Millisecond

// Listener accepts the incoming connections of a server.
type Listener struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	tcp    net.Listener
	// port is nil if DatagramError is not.
	port *datagramPort
	// DatagramError is the reason for which distant members must use TCP, or nil.
	DatagramError error
	acceptor      node.Acceptor
	config        *tls.Config
	certificates  certificateCache
	writers       writerPool
	registry      *registry
	budget        byteBudget
	goroutines    sync.WaitGroup

	failedHandshakeCount, failedAcceptCount, versionMismatchCount atomic.Uint64
	handshakeFailure                                              atomic.Pointer[string]
}

// Statistics describes the connections of a Listener.
type Statistics struct {
	// ConnectionCount is the number of open connections, including the
	// HandshakeCount connections that are not authenticated yet.
	ConnectionCount, HandshakeCount int
	// FailedHandshakeCount and FailedAcceptCount are totals since Listen.
	FailedHandshakeCount, FailedAcceptCount uint64
	// VersionMismatchCount is the part of FailedHandshakeCount with ErrVersionMismatch.
	VersionMismatchCount uint64
	// HandshakeFailure is the peer's address and the cause of the latest failed handshake.
	HandshakeFailure string
	// BufferedBytes is at most MaxBufferedBytes.
	BufferedBytes int
}

// Listen binds address for TCP and UDP, and passes authenticated connections to acceptor
// until Close. The number of connections stays below the descriptor limit.
func Listen(address string, acceptor node.Acceptor) (*Listener, error) {
	descriptorLimit, err := getDescriptorLimit()
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{KeepAliveConfig: keepAlive, Control: setUserTimeout}
	config.SetMultipathTCP(false) // MPTCP sockets do not support TCP_USER_TIMEOUT.
	tcp, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return startListener(tcp, acceptor, computeLimits(descriptorLimit)), nil
}

func startListener(tcp net.Listener, acceptor node.Acceptor, limits connectionLimits) *Listener {
	l := &Listener{tcp: tcp, acceptor: acceptor, config: newTLSConfig(acceptor.IsAuthorized), registry: newRegistry(limits)}
	l.budget.maxSize, l.writers.scheduler = limits.maxBufferedBytes, sharedScheduler.Load()
	l.handshakeFailure.Store(new(string))
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return l.certificates.getCertificate(acceptor.GetLocalKey())
	}
	l.port, l.DatagramError = openDatagramPort(getAddress(tcp.Addr()), &l.goroutines)
	l.goroutines.Go(l.acceptConnections)
	return l
}

// Address returns the bound address as host:port.
func (l *Listener) Address() string { return l.tcp.Addr().String() }

// GetStatistics returns the current connection counts.
func (l *Listener) GetStatistics() Statistics {
	connectionCount, handshakeCount := l.registry.getCounts()
	return Statistics{
		ConnectionCount: connectionCount, HandshakeCount: handshakeCount, BufferedBytes: l.budget.getSize(),
		FailedHandshakeCount: l.failedHandshakeCount.Load(), FailedAcceptCount: l.failedAcceptCount.Load(),
		VersionMismatchCount: l.versionMismatchCount.Load(), HandshakeFailure: *l.handshakeFailure.Load(),
	}
}

// Close releases the address, ends all accepted connections and waits for their
// HandleClose calls, so its caller must not be a Handler or hold a lock that a
// Handler or the Acceptor needs.
func (l *Listener) Close() error {
	l.cancel(ErrClosed)
	err := errors.Join(l.port.Close(), l.tcp.Close())
	l.goroutines.Wait()
	return err
}

func (l *Listener) acceptConnections() {
	for l.ctx.Err() == nil {
		tcp, err := l.tcp.Accept()
		if err != nil {
			if l.waitForRetry() {
				l.failedAcceptCount.Add(1)
			}
			continue
		}
		incoming := &registration{connection: newConnection(l.ctx, &l.writers)}
		for !l.registry.addHandshake(incoming, time.Now()) {
			if !l.waitForRetry() {
				tcp.Close()
				return
			}
		}
		l.goroutines.Go(func() { l.serveConnection(tcp.(*net.TCPConn), incoming) })
	}
}

// waitForRetry reports false if the listener is closed.
func (l *Listener) waitForRetry() bool {
	select {
	case <-l.ctx.Done():
		return false
	case <-time.After(acceptRetryInterval):
		return true
	}
}

func (l *Listener) serveConnection(tcp *net.TCPConn, incoming *registration) {
	defer l.registry.removeConnection(incoming)
	c := incoming.connection
	handler, err := l.authenticate(tcp, incoming)
	if err != nil {
		l.handshakeFailure.Store(new(fmt.Sprintf("%s: %v", tcp.RemoteAddr(), explainCause(err))))
		l.failedHandshakeCount.Add(1)
		_ = c.finish(err) // No handler exists that could receive the cause.
		return
	}
	if peer, ok := handler.(node.TrustReporter); !ok || !peer.IsTrusted() {
		c.setBudget(&l.budget)
		l.port.addConnection(c)
	}
	handler.HandleClose(c.finish(c.receiveFrames(handler)))
}

func (l *Listener) authenticate(tcp *net.TCPConn, incoming *registration) (node.Handler, error) {
	c := incoming.connection
	config, isOtherVersion := l.config.Clone(), false
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		isOtherVersion = len(hello.SupportedProtos) == 1 && hello.SupportedProtos[0] != ApplicationProtocol && strings.HasPrefix(hello.SupportedProtos[0], "meridian/")
		return l.config, nil
	}
	if err := c.establish(tcp, tls.Server, config); err != nil {
		if isOtherVersion {
			l.versionMismatchCount.Add(1)
			err = fmt.Errorf("%w (%w)", ErrVersionMismatch, err)
		}
		return nil, err
	}
	key, err := getPeerKey(c.stream.ConnectionState())
	if err != nil {
		return nil, err
	}
	l.registry.completeHandshake(incoming)
	return l.acceptor.Accept(key, c)
}
