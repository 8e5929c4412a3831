package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/transport/datagram"
)

// proxy forwards one TCP connection and the datagrams of one member, like a NAT.
type proxy struct {
	address string
	// lossPercent applies to datagrams in both directions.
	lossPercent                  atomic.Int64
	tcpSize, memberDatagramCount atomic.Int64
}

type countingWriter struct{ size *atomic.Int64 }

func (w countingWriter) Write(data []byte) (int, error) {
	w.size.Add(int64(len(data)))
	return len(data), nil
}

// listenTCPAndUDP returns two sockets with one port. The kernel selects a TCP port without regard to UDP sockets.
func listenTCPAndUDP(t *testing.T) (net.Listener, *net.UDPConn) {
	for {
		tcp := listenTCP(t)
		if udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(getAddress(tcp.Addr()))); !errors.Is(err, syscall.EADDRINUSE) {
			testutil.RequireSuccess(t, err)
			t.Cleanup(func() { udp.Close() })
			return tcp, udp
		}
	}
}

func startProxy(t *testing.T, listener *Listener) *proxy {
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	tcp, udp := listenTCPAndUDP(t)
	p, server := &proxy{address: tcp.Addr().String()}, dialTCP(t, listener.Address())
	testutil.RequireSuccess(t, udp.SetReadBuffer(datagram.SocketBufferSize))
	forwardStream := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(io.MultiWriter(countingWriter{&p.tcpSize}, destination), source)
	}
	goroutines.Go(func() {
		if member, err := tcp.Accept(); err == nil {
			goroutines.Go(func() { forwardStream(server, member) })
			forwardStream(member, server)
		}
	})
	goroutines.Go(func() {
		serverAddress, random := netip.MustParseAddrPort(listener.Address()), rand.New(rand.NewPCG(1, 2))
		var memberAddress netip.AddrPort
		for buffer := make([]byte, 1<<16); ; {
			size, source, err := udp.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			destination := memberAddress
			if source != serverAddress {
				memberAddress, destination = source, serverAddress
				p.memberDatagramCount.Add(1)
			}
			if random.Int64N(100) >= p.lossPercent.Load() {
				_, _ = udp.WriteToUDPAddrPort(buffer[:size], destination)
			}
		}
	})
	return p
}

// farMember is a periodic connection to an echo server that takes every path for long.
type farMember struct {
	*connection
	*proxy
	host     *ShapedHost
	listener *Listener
	bodies   chan []byte
	closed   chan error
}

func dialFarMember(t *testing.T, isShapingDisabled bool, lossPercent int64) *farMember {
	if err := datagram.CheckBufferLimit(); err != nil {
		t.Skip(err)
	}
	m := &farMember{host: NewShapedHost(), listener: startServer(t, newEchoAcceptor()), bodies: make(chan []byte, 1000)}
	m.proxy, m.host.datagramRoundTrip, m.host.IsShapingDisabled = startProxy(t, m.listener), 0, isShapingDisabled
	m.lossPercent.Store(lossPercent)
	t.Cleanup(m.host.Close)
	handler := newHandler(func(_ node.Kind, body []byte) error {
		m.bodies <- body
		return nil
	})
	m.connection, m.closed = m.host.Dial(node.Endpoint{Address: m.address, LocalKey: clientKey, IsPeriodic: true}, handler).(*connection), handler.closed
	waitUntil(t, func() bool { return len(m.host.listCarriers()) == 1 })
	return m
}

func (m *farMember) flushWindow() {
	now := m.host.Now()
	m.host.FlushWindow(now, Window{StartTime: now, EndTime: now + time.Millisecond, LimitTime: now + time.Second/4, ExpectsReply: true})
	time.Sleep(10 * time.Millisecond)
}

// requireEchoes sends one frame of each size in a window of its own, and requires their echoes in order.
func (m *farMember) requireEchoes(t *testing.T, sizes ...int) {
	var bodies [][]byte
	for index, size := range sizes {
		bodies = append(bodies, make([]byte, size))
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(bodies[index])
		m.Send(node.Frame{Prefix: bodies[index][:size/100], Body: bodies[index][size/100:]})
		m.flushWindow()
	}
	for index, body := range bodies {
		waitUntil(t, func() bool {
			if len(m.bodies) == 0 {
				m.flushWindow()
			}
			return len(m.bodies) > 0
		})
		if !bytes.Equal(<-m.bodies, body) {
			t.Fatalf("echo %d, of %d bytes, differs", index, len(body))
		}
	}
}

func (m *farMember) waitForDiversion(t *testing.T) {
	waitUntil(t, func() bool {
		m.requireEchoes(t, 30_000, 1, 2000)
		return m.GetSendState().HasParity
	})
	m.requireEchoes(t, 1)
}

func TestFramesKeepTheirOrderAcrossTheDiversionAndLoss(t *testing.T) {
	for _, isShapingDisabled := range []bool{false, true} {
		m := dialFarMember(t, isShapingDisabled, 2)
		m.waitForDiversion(t)
		tcpSize := m.tcpSize.Load()
		m.requireEchoes(t, 0, 44_000, 89_000, 635_000, 5, 1_500_000)
		m.lossPercent.Store(100)
		m.Send(node.Frame{Body: []byte("repaired")})
		m.flushWindow()
		if state := m.GetSendState(); state.PendingBytes == 0 {
			t.Errorf("the state after a loss is %+v, expected pending bytes", state)
		}
		m.lossPercent.Store(0)
		waitUntil(t, func() bool {
			m.flushWindow()
			return len(m.bodies) > 0 && m.GetSendState().PendingBytes == 0 && m.listener.GetStatistics().BufferedBytes == 0
		})
		testutil.RequireEqual(t, "the repaired body", string(<-m.bodies), "repaired")
		testutil.RequireEqual(t, "the bytes on TCP", m.tcpSize.Load(), tcpSize)
		m.listener.Close()
		if receiveValue(t, m.closed) == nil {
			t.Error("the cause of the close is nil")
		}
	}
}

func TestConnectionStaysOnTCPUntilAProbeIsAnswered(t *testing.T) {
	m := dialFarMember(t, false, 100)
	for range 2 * eagerProbeCount {
		m.requireEchoes(t, 50_000)
	}
	if probeCount := int(m.memberDatagramCount.Load()); m.GetSendState().HasParity || probeCount > 1+eagerProbeCount+m.carrier.side.(*memberCarrier).submissionCount/probeInterval {
		t.Fatalf("the state is %+v after %d probes", m.GetSendState(), probeCount)
	}
	m.lossPercent.Store(0)
	m.waitForDiversion(t)
}

func TestMemberSendsDatagramsOnlyInAWindow(t *testing.T) {
	m := dialFarMember(t, false, 0)
	m.waitForDiversion(t)
	c := m.carrier.side.(*memberCarrier)
	m.Send(node.Frame{Body: make([]byte, 20_000)})
	m.flushWindow()
	receiveValue(t, m.bodies)
	// The server's last report follows all datagrams of the window.
	startTime := m.host.Now()
	waitUntil(t, func() bool { return m.host.Now()-startTime > secondReportDelay && m.GetSendState().PendingBytes == 0 })
	count := m.memberDatagramCount.Load()
	m.Send(node.Frame{Body: make([]byte, 20_000)})
	m.host.PrepareWindow()
	m.host.Flush(0, 0, true)
	m.Close()
	_ = receiveValue(t, m.closed)
	testutil.RequireEqual(t, "the socket is closed before a flush", c.isClosed, false)
	m.host.Flush(0, 0, false)
	testutil.RequireEqual(t, "the socket is closed after a flush", c.isClosed, true)
	waitUntil(t, func() bool { return m.listener.GetStatistics() == Statistics{} })
	testutil.RequireEqual(t, "the member's datagrams", m.memberDatagramCount.Load(), count)
}

func TestShortPathStaysOnTCP(t *testing.T) {
	host, _, _, _ := dialShaped(t, startServer(t, newEchoAcceptor()))
	testutil.RequireEqual(t, "the number of carriers", len(host.listCarriers()), 0)
}

func TestDiversionWithoutAProbeClosesTheConnection(t *testing.T) {
	client := dialServer(t, startServer(t, newEchoAcceptor()).Address(), clientKey)
	client.Send(node.Frame{Kind: kindDiversion})
	if receiveValue(t, client.closed) == nil {
		t.Error("the cause of the close is nil")
	}
}

func TestServerIgnoresDatagramsFromAnotherAddress(t *testing.T) {
	m := dialFarMember(t, false, 100)
	// The server ignores all datagrams until its side of the handshake has ended.
	waitUntil(t, func() bool {
		m.listener.port.mutex.RLock()
		defer m.listener.port.mutex.RUnlock()
		return len(m.listener.port.carriers) == 1
	})
	var probes [3]datagram.Burst
	m.carrier.useSession(func(s *datagram.Session) (err error) {
		for index := range probes {
			probes[index], err = s.AddReport(datagram.Burst{}, 0)
		}
		return err
	})
	var sockets [2]*net.UDPConn
	for index, ip := range []net.IP{{127, 0, 0, 2}, {127, 0, 0, 1}} {
		socket, err := net.DialUDP("udp", &net.UDPAddr{IP: ip}, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(m.listener.Address())))
		testutil.RequireSuccess(t, err)
		defer socket.Close()
		sockets[index] = socket
	}
	// The newest probe comes from the wrong address, and would otherwise get all answers.
	_, err := sockets[0].Write(probes[2].Data)
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, sockets[1].SetReadDeadline(time.Now().Add(testTimeout)))
	for _, probe := range probes[:2] {
		_, err := sockets[1].Write(probe.Data)
		testutil.RequireSuccess(t, err)
		size, err := sockets[1].Read(make([]byte, 1<<16))
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "the size of the answer", size, len(probe.Data))
	}
}

func TestConnectionEndsWhenDatagramsStopPassing(t *testing.T) {
	m := dialFarMember(t, false, 0)
	m.waitForDiversion(t)
	m.lossPercent.Store(100)
	waitUntil(t, func() bool {
		later := m.host.Now() + 2*answerTimeout
		m.carrier.side.(*memberCarrier).beginWindow(Window{StartTime: later, ExpectsReply: true})
		return len(m.closed) > 0
	})
	if cause := <-m.closed; !errors.Is(cause, errUnanswered) {
		t.Errorf("the cause is %v, expected %v", cause, errUnanswered)
	}
}
