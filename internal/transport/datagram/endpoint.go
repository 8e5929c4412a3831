package datagram

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// readBatchLength buffers of readBufferSize bytes are filled by one system call.
	readBatchLength, readBufferSize = 16, 1 << 16
	// socketBufferSize is requested for both directions. The system may grant less.
	socketBufferSize = 4 << 20
)

var burstBuffers = sync.Pool{New: func() any { return new([maxBurstLength * Size]byte) }}

// Endpoint runs the sessions of one UDP socket.
type Endpoint struct {
	socket     *net.UDPConn
	hasOffload atomic.Bool

	mutex sync.Mutex
	peers map[uint64]*Peer // by session ID
}

// NewEndpoint uses segmentation offload if allowsOffload is set and the system has it.
// The caller closes socket, which ends [Endpoint.Serve].
func NewEndpoint(socket *net.UDPConn, allowsOffload bool) (*Endpoint, error) {
	e := &Endpoint{socket: socket, peers: make(map[uint64]*Peer)}
	e.hasOffload.Store(setOffload(socket, allowsOffload))
	return e, errors.Join(socket.SetReadBuffer(socketBufferSize), socket.SetWriteBuffer(socketBufferSize))
}

// PeerOptions configures a [Peer].
type PeerOptions struct {
	Options
	// Address has the IP address of the TLS connection's peer. Datagrams from any other are ignored,
	// so a peer cannot direct traffic at a third party. The port follows the peer's newest datagram.
	// While it is 0, nothing is sent.
	Address netip.AddrPort
	// HandleMessage receives each message on the goroutine of Serve, and must not block.
	HandleMessage func([]byte)
}

// Peer is a running session. It is safe for concurrent use.
type Peer struct {
	endpoint      *Endpoint
	handleMessage func([]byte)

	mutex   sync.Mutex
	session *Session
	address netip.AddrPort
	timer   *time.Timer
	// err is the reason for which the session has ended.
	err error
}

// AddPeer starts the session of secret.
func (e *Endpoint) AddPeer(secret Secret, options PeerOptions) (*Peer, error) {
	session, err := NewSession(secret, options.Options)
	if err != nil {
		return nil, err
	}
	p := &Peer{endpoint: e, handleMessage: options.HandleMessage, session: session, address: unmapAddress(options.Address)}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.peers[session.id] != nil {
		return nil, fmt.Errorf("session %016x exists", session.id)
	}
	e.peers[session.id] = p
	return p, nil
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// Serve reads datagrams until the socket is closed or fails.
func (e *Endpoint) Serve() error {
	reader, batch := ipv4.NewPacketConn(e.socket), make([]ipv4.Message, readBatchLength)
	for index := range batch {
		batch[index] = ipv4.Message{Buffers: [][]byte{make([]byte, readBufferSize)}, OOB: make([]byte, controlSize)}
	}
	for {
		count, err := reader.ReadBatch(batch, 0)
		if err != nil {
			return err
		}
		for _, read := range batch[:count] {
			source, isUDP := read.Addr.(*net.UDPAddr)
			if !isUDP || read.N < headerSize {
				continue
			}
			for datagram := range slices.Chunk(read.Buffers[0][:read.N], cmp.Or(parseSegmentSize(read.OOB[:read.NN]), read.N)) {
				e.dispatchDatagram(datagram, unmapAddress(source.AddrPort()))
			}
		}
	}
}

func (e *Endpoint) dispatchDatagram(datagram []byte, source netip.AddrPort) {
	if len(datagram) < headerSize {
		return
	}
	e.mutex.Lock()
	p := e.peers[getSessionID(datagram)]
	e.mutex.Unlock()
	if p == nil {
		return
	}
	if message := p.receiveDatagram(datagram, source); message != nil {
		p.handleMessage(message)
	}
}

// writeDatagrams ignores errors, because a failed write is a loss like any other.
func (e *Endpoint) writeDatagrams(datagrams []byte, address netip.AddrPort) {
	if e.hasOffload.Load() && len(datagrams) > 0 {
		if _, err := e.socket.WriteToUDPAddrPort(datagrams, address); !isOffloadError(err) {
			return
		}
		e.hasOffload.Store(setOffload(e.socket, false))
	}
	for datagram := range slices.Chunk(datagrams, Size) {
		_, _ = e.socket.WriteToUDPAddrPort(datagram, address)
	}
}

func (p *Peer) receiveDatagram(datagram []byte, source netip.AddrPort) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err != nil || source.Addr() != p.address.Addr() {
		return nil
	}
	reception, err := p.session.Receive(datagram, time.Now())
	if err != nil {
		if !errors.Is(err, ErrUnauthentic) {
			p.err = err
		}
		return nil
	}
	if reception.IsNewest && source != p.address {
		p.address, reception.NeedsBurst = source, true
	}
	p.endpoint.writeDatagrams(reception.Reply, p.address)
	if reception.NeedsBurst {
		p.sendBurst()
	}
	return reception.Message
}

// sendBurst requires the mutex.
func (p *Peer) sendBurst() {
	if p.err != nil || p.address.Port() == 0 {
		return
	}
	buffer := burstBuffers.Get().(*[maxBurstLength * Size]byte)
	defer burstBuffers.Put(buffer)
	burst, nextTime, err := p.session.AppendBurst(buffer[:0], time.Now())
	p.endpoint.writeDatagrams(burst, p.address)
	switch p.err = err; {
	case nextTime.IsZero():
	case p.timer == nil:
		p.timer = time.AfterFunc(time.Until(nextTime), func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.sendBurst()
		})
	default:
		p.timer.Reset(time.Until(nextTime))
	}
}

// Send is [Session.QueueMessage]. It returns an error only if the session has ended.
func (p *Peer) Send(message *Message, deadline time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session.QueueMessage(message, time.Now(), deadline)
	p.sendBurst()
	return p.err
}

// Close ends the session without telling the peer, which learns that from the TLS connection.
func (p *Peer) Close() {
	p.endpoint.mutex.Lock()
	delete(p.endpoint.peers, p.session.id)
	p.endpoint.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err = net.ErrClosed; p.timer != nil {
		p.timer.Stop()
	}
}
