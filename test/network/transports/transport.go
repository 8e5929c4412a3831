//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/transport/datagram"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/network/transports/striped"
)

const serverPort = 7000

// transport is one way to carry the traffic.
type transport struct {
	// CongestionControl is empty for datagrams.
	CongestionControl string
	// Each group has ConnectionCount TCP connections. UploadCount of them restore a part,
	// and DownloadCount of those of all groups a block.
	ConnectionCount, UploadCount, DownloadCount int
	HasOffload                                  bool
	// SessionRate is the bytes per second of a datagram session. A member has one with each group.
	SessionRate float64
}

func parseTransport(name string) (t transport, err error) {
	if name == "datagrams" || name == "datagrams-without-offload" {
		return transport{ConnectionCount: 1, HasOffload: name == "datagrams"}, nil
	}
	if _, err := fmt.Sscanf(strings.ReplaceAll(name, "-", " "), "%s %d %d %d", &t.CongestionControl, &t.ConnectionCount, &t.UploadCount, &t.DownloadCount); err != nil {
		return t, fmt.Errorf("transport is %q, expected datagrams, datagrams-without-offload or one like cubic-2-1-4: %w", name, err)
	}
	return t, nil
}

// setCongestionControl is the Control function of a dialer or a listener.
func (t transport) setCongestionControl(_, _ string, raw syscall.RawConn) (err error) {
	if t.CongestionControl == "" {
		return nil
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, t.CongestionControl)
	})
	return errors.Join(controlErr, err)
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
	// The codes are nil for datagrams, and endpoint is nil for TCP.
	uploadCode, downloadCode *striped.Code
	endpoint                 *datagram.Endpoint
}

// newSide opens its socket in the caller's network namespace, and keeps it until ctx ends.
func newSide(ctx context.Context, t transport, isMember bool) (*side, error) {
	s := &side{transport: t, isMember: isMember}
	if t.CongestionControl != "" {
		var uploadErr, downloadErr error
		s.uploadCode, uploadErr = striped.NewCode(t.UploadCount, t.ConnectionCount)
		s.downloadCode, downloadErr = striped.NewCode(t.DownloadCount, ledger.GroupCount*t.ConnectionCount)
		return s, errors.Join(uploadErr, downloadErr)
	}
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

// encodedMessage is the form of a message that the transport needs.
type encodedMessage struct {
	frames   [][]byte
	datagram *datagram.Message
}

// encodePart returns a member's message to one group. id counts its parts from 1.
func (s *side) encodePart(id, round, size int) (m encodedMessage, err error) {
	if s.endpoint == nil {
		m.frames, err = s.uploadCode.EncodeMessage(uint32(id), generateMessage(round, size))
	} else {
		m.datagram, err = datagram.EncodeMessage(generateMessage(round, size))
	}
	return m, err
}

// encodeBlock returns the stripes of a block, or the third of it that each group sends as datagrams.
func (s *side) encodeBlock(round int) (m encodedMessage, err error) {
	if s.endpoint == nil {
		m.frames, err = s.downloadCode.EncodeMessage(uint32(round+1), generateMessage(round, blockSize))
	} else {
		m.datagram, err = datagram.EncodeMessage(generateMessage(round, blockSize/ledger.GroupCount))
	}
	return m, err
}

// sendFunction sends a message to all three groups, or from them.
type sendFunction func(m encodedMessage, deadline time.Time) error

// startLink takes the connections of one member with all groups, in the order of the groups.
func (s *side) startLink(connections []*tls.Conn, handleMessage func([]byte)) (sendFunction, error) {
	if s.endpoint == nil {
		return s.startStripedLink(connections, handleMessage), nil
	}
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
	return func(m encodedMessage, deadline time.Time) (err error) {
		for _, peer := range peers {
			err = errors.Join(err, peer.Send(m.datagram, deadline))
		}
		return err
	}, nil
}

// startStripedLink ignores the end of a connection, which shows as lost messages.
func (s *side) startStripedLink(connections []*tls.Conn, handleMessage func([]byte)) sendFunction {
	var senders []*striped.Sender
	for group := range ledger.GroupCount {
		groupConnections := connections[group*s.ConnectionCount:][:s.ConnectionCount]
		if s.isMember {
			senders = append(senders, striped.NewSender(groupConnections))
		} else {
			go func() { _ = striped.Receive(s.uploadCode, groupConnections, handleMessage) }()
		}
	}
	if s.isMember {
		go func() { _ = striped.Receive(s.downloadCode, connections, handleMessage) }()
	} else {
		senders = append(senders, striped.NewSender(connections))
	}
	return func(m encodedMessage, deadline time.Time) error {
		for _, sender := range senders {
			sender.Send(m.frames, deadline)
		}
		return nil
	}
}
