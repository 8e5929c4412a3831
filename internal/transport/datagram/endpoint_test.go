package datagram

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

var loopback = netip.MustParseAddr("127.0.0.1")

func startEndpoint(t *testing.T, allowsOffload bool) *Endpoint {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
	testutil.RequireSuccess(t, err)
	e, err := NewEndpoint(socket, allowsOffload)
	testutil.RequireSuccess(t, err)
	result := make(chan error)
	go func() { result <- e.Serve() }()
	t.Cleanup(func() {
		if err := errors.Join(socket.Close(), <-result); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Serve returned %v, expected net.ErrClosed", err)
		}
	})
	return e
}

func addPeer(t *testing.T, e *Endpoint, secret Secret, isClient bool, address netip.AddrPort) (*Peer, chan []byte) {
	messages := make(chan []byte, windowLength)
	peer, err := e.AddPeer(secret, PeerOptions{Options{isClient, 1e8, MaxMessageSize}, address, func(message []byte) { messages <- message }})
	testutil.RequireSuccess(t, err)
	t.Cleanup(peer.Close)
	return peer, messages
}

func TestServerAnswersOnceItKnowsThePort(t *testing.T) {
	for _, allowsOffload := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprint(allowsOffload), func(t *testing.T) {
			serverEndpoint, deadline := startEndpoint(t, allowsOffload[0]), time.Now().Add(time.Minute)
			for index := range 2 {
				secret, up, down := Secret{byte(index), 8: 1}, generateData(index, 44_000), generateData(index, MaxMessageSize)
				server, uploads := addPeer(t, serverEndpoint, secret, false, netip.AddrPortFrom(loopback, 0))
				client, downloads := addPeer(t, startEndpoint(t, allowsOffload[1]), secret, true, serverEndpoint.socket.LocalAddr().(*net.UDPAddr).AddrPort())
				testutil.RequireSuccess(t, errors.Join(server.Send(encodeData(t, down), deadline), client.Send(encodeData(t, up), deadline)))
				if !bytes.Equal(<-uploads, up) || !bytes.Equal(<-downloads, down) {
					t.Errorf("a message of session %d is altered", index)
				}
			}
		})
	}
}

func TestOnlyTheNewestDatagramFromThePeersHostSetsThePort(t *testing.T) {
	client, _ := newSessionPair(t)
	e := startEndpoint(t, true)
	server, messages := addPeer(t, e, Secret{0: 1, 8: 2, SecretSize - 1: 3}, false, netip.AddrPortFrom(loopback, 0))
	client.QueueMessage(encodeData(t, []byte("text")), testOrigin, testOrigin)
	burst, _, err := client.AppendBurst(nil, testOrigin)
	testutil.RequireSuccess(t, err)
	// None of these datagrams is a request, so the server sends nothing.
	e.dispatchDatagram(bytes.Clone(burst[:Size]), netip.MustParseAddrPort("127.0.0.2:1"))
	testutil.RequireEqual(t, "messages from another host", len(messages), 0)
	e.dispatchDatagram(burst[Size:2*Size], netip.AddrPortFrom(loopback, 2))
	e.dispatchDatagram(burst[:Size], netip.AddrPortFrom(loopback, 3))
	testutil.RequireEqual(t, "messages", len(messages), 1)
	testutil.RequireEqual(t, "port", server.address.Port(), 2)
	server.Close()
	if err := server.Send(encodeData(t, []byte("text")), testOrigin); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Send after Close returned %v, expected net.ErrClosed", err)
	}
}
