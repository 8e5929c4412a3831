//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"net/netip"
	"time"

	"meridian.example/meridian/internal/transport/datagram"
)

const serverPort = 7000

// transport configures the datagrams.
type transport struct {
	HasOffload bool
	// SessionRate is the bytes per second of a session. A member has one with each group.
	SessionRate float64
}

// newTLSConfig serves both sides. The experiment's hosts are private, so it verifies no identity.
func newTLSConfig() (*tls.Config, error) {
	_, key, _ := ed25519.GenerateKey(nil) // The default source never fails.
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, DynamicRecordSizingDisabled: true, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
	}, err
}

// side is the server's or a member's end of a transport.
type side struct {
	transport
	isMember bool
	endpoint *datagram.Endpoint
}

// newSide opens its socket in the caller's network namespace, and keeps it until ctx ends.
func newSide(ctx context.Context, t transport, isMember bool) (*side, error) {
	s := &side{transport: t, isMember: isMember}
	address := &net.UDPAddr{Port: serverPort}
	if isMember {
		address.Port = 0
	}
	socket, err := net.ListenUDP("udp4", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	s.endpoint, err = datagram.NewEndpoint(socket, t.HasOffload)
	go func() { _ = s.endpoint.Serve() }() // A failure shows as lost messages.
	return s, err
}

// sendFunction sends a message to all three groups, or from them.
type sendFunction func(m *datagram.Message, deadline time.Time) error

// startLink takes the connections of one member with all groups.
func (s *side) startLink(connections []*tls.Conn, handleMessage func([]byte)) (sendFunction, error) {
	var peers []*datagram.Peer
	for _, connection := range connections {
		secret, err := datagram.ExportSecret(connection.ConnectionState())
		if err != nil {
			return nil, err
		}
		address := connection.RemoteAddr().(*net.TCPAddr).AddrPort()
		if !s.isMember {
			address = netip.AddrPortFrom(address.Addr(), 0)
		}
		options := datagram.Options{IsClient: s.isMember, Rate: s.SessionRate, MaxMessageSize: datagram.MaxMessageSize}
		peer, err := s.endpoint.AddPeer(secret, datagram.PeerOptions{Options: options, Address: address, HandleMessage: handleMessage})
		if err != nil {
			return nil, err
		}
		peers = append(peers, peer)
	}
	return func(m *datagram.Message, deadline time.Time) (err error) {
		for _, peer := range peers {
			err = errors.Join(err, peer.Send(m, deadline))
		}
		return err
	}, nil
}
