package transport

// The link between the machines of one member. By default each sends each other one datagram of one size at
// instants that depend on nothing, whether or not it has data and whether or not the other runs. There is no
// handshake, acknowledgment or retransmission at this layer, so no packet depends on the private half.

import (
	"context"
	"crypto/cipher"
	"crypto/hkdf"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/internal/must"
)

// A datagram is the sender's index, a random nonce, and XChaCha20-Poly1305 of its flags, the size, the two stamps of a
// machines.ReplayFilter and the padded data.
const (
	linkNonceEnd      = 1 + chacha20poly1305.NonceSizeX
	linkHeaderSize    = 1 + 2 + 8 + 8
	linkPlaintextSize = linkHeaderSize + machines.DatagramSize
	linkDatagramSize  = linkNonceEnd + linkPlaintextSize + chacha20poly1305.Overhead

	// LinkInterval is the mean time between two datagrams to one machine. The instants are a random walk, so
	// that a constant delay has no phase to be measured against.
	LinkInterval = 5 * time.Millisecond
	// linkSpinDuration exceeds the usual lateness of a timerfd, which depends on the load.
	linkSpinDuration = 150 * time.Microsecond

	// A private link sends up to maxPrivateBurst datagrams each privateLinkInterval, and an empty one each privateIdleInterval.
	privateLinkInterval, privateIdleInterval = time.Millisecond, 50 * time.Millisecond
	maxPrivateBurst                          = 32

	// linkBufferSize holds the window of a private link.
	linkBufferSize  = 1 << 20
	resolveInterval = 10 * time.Second
)

// MachineLinkOptions configure a MachineLink.
type MachineLinkOptions struct {
	// Addresses has one UDP address for each machine. This one binds that at Index.
	Addresses []string
	Index     int
	// Secret is equal on all machines, and Context separates its ledgers.
	Secret, Context [32]byte
	// IsPrivate sends data at once and no padding. It is off because the packets then show when the member
	// writes; journal/replicated-member.md compares the two.
	IsPrivate bool
	Queues    *machines.Queues
	// UpdateFlags follows each write, and returns the flags of the next. It must not block.
	UpdateFlags func(now time.Duration, peers *[machines.MaxCount]machines.Peer) machines.Flags
}

type linkPeer struct {
	index          int
	address        atomic.Pointer[netip.AddrPort]
	sealer, opener cipher.AEAD
	replayFilter   machines.ReplayFilter
	// received holds the monotonic time of the latest recent datagram above its 8 bits of flags.
	received atomic.Uint64
	sendTime time.Duration
	packet   [linkDatagramSize]byte
}

// MachineLink moves datagrams between the queues and the network.
type MachineLink struct {
	options MachineLinkOptions
	socket  *net.UDPConn
	peers   []*linkPeer

	// The sending goroutine owns the remaining fields.
	random   *rand.Rand
	flags    machines.Flags
	datagram machines.Datagram
	states   [machines.MaxCount]machines.Peer
}

// OpenMachineLink binds this machine's address. The caller must call Run.
func OpenMachineLink(options MachineLinkOptions) (*MachineLink, error) {
	socket, err := net.ListenPacket("udp", options.Addresses[options.Index])
	if err != nil {
		return nil, fmt.Errorf("machines[%d]: %w", options.Index, err)
	}
	l := &MachineLink{options: options, socket: socket.(*net.UDPConn), random: newSecureRandom()}
	_ = l.socket.SetReadBuffer(linkBufferSize) // A smaller one only loses more datagrams.
	newCipher := func(from, to int) cipher.AEAD {
		label := fmt.Sprintf("%s machine link from %d to %d of %d", ApplicationProtocol, from, to, len(options.Addresses))
		return must.Get(chacha20poly1305.NewX(must.Get(hkdf.Key(sha256.New, options.Secret[:], options.Context[:], label, chacha20poly1305.KeySize))))
	}
	for index := range options.Addresses {
		if index != options.Index {
			peer := &linkPeer{index: index, sealer: newCipher(options.Index, index), opener: newCipher(index, options.Index)}
			peer.replayFilter.Base, l.peers = l.random.Uint64(), append(l.peers, peer)
		}
	}
	return l, nil
}

// Run sends and receives until ctx ends, and closes the link.
func (l *MachineLink) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	defer loops.Wait()
	defer l.socket.Close()
	timer, err := newPollTimer()
	if err != nil {
		return err
	}
	loops.Go(l.receiveDatagrams)
	for _, peer := range l.peers {
		loops.Go(func() { peer.resolveAddress(ctx, l.options.Addresses[peer.index]) })
	}
	sendTime, sentCount := getLinkTime()+LinkInterval, 0
	timer.setDelay(0)
	timer.runLoop(func() bool {
		if l.options.IsPrivate {
			l.sendQueuedDatagrams()
			timer.setDelay(privateLinkInterval)
		} else {
			sendTime = l.sendFixedDatagram(l.peers[sentCount%len(l.peers)], sendTime)
			sentCount++
			timer.setDelay(sendTime - linkSpinDuration - getLinkTime())
		}
		return ctx.Err() == nil
	})
	return nil
}

func getLinkTime() time.Duration { return time.Since(clockOrigin) }

// resolveAddress keeps the previous address after a failure.
func (p *linkPeer) resolveAddress(ctx context.Context, address string) {
	for {
		if resolved, err := net.ResolveUDPAddr("udp", address); err == nil {
			p.address.Store(new(netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())))
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(resolveInterval):
		}
	}
}

// sendFixedDatagram sends one datagram at sendTime, and returns the time of that for the next peer. Peers take
// turns because the gap between two consecutive writes would show the load.
func (l *MachineLink) sendFixedDatagram(peer *linkPeer, sendTime time.Duration) time.Duration {
	l.sealDatagram(peer)
	for getLinkTime() < sendTime { //nolint:revive // It spins.
	}
	l.writeDatagram(peer)
	// The sum of two draws has no sharp edge, at which a delay of microseconds would show.
	half := LinkInterval / time.Duration(2*len(l.peers))
	return max(sendTime, l.updateFlags()-half) + half + drawDuration(l.random, half) + drawDuration(l.random, half)
}

func (l *MachineLink) sendQueuedDatagrams() {
	now := l.updateFlags()
	for _, peer := range l.peers {
		for count := 0; count < maxPrivateBurst && (l.options.Queues.Outgoing[peer.index].GetLength() > 0 || now-peer.sendTime > privateIdleInterval); count++ {
			l.sealDatagram(peer)
			l.writeDatagram(peer)
			peer.sendTime = now
		}
	}
}

func (l *MachineLink) updateFlags() (now time.Duration) {
	for _, peer := range l.peers {
		received := peer.received.Load()
		l.states[peer.index] = machines.Peer{Flags: machines.Flags(received), ReceiveTime: time.Duration(received>>8) * time.Microsecond}
	}
	now = getLinkTime()
	l.flags = l.options.UpdateFlags(now, &l.states)
	return now
}

// sealDatagram does the same work whether or not the queue has data.
func (l *MachineLink) sealDatagram(peer *linkPeer) {
	l.options.Queues.Outgoing[peer.index].Pop(&l.datagram)
	nonce, plaintext := peer.packet[1:linkNonceEnd], peer.packet[linkNonceEnd:][:linkPlaintextSize]
	peer.packet[0], plaintext[0] = byte(l.options.Index), byte(l.flags)
	cryptorand.Read(nonce)
	binary.BigEndian.PutUint16(plaintext[1:], l.datagram.Size)
	stamp, echo := peer.replayFilter.GetStamps(getLinkTime())
	binary.BigEndian.PutUint64(plaintext[3:], stamp)
	binary.BigEndian.PutUint64(plaintext[11:], echo)
	copy(plaintext[linkHeaderSize:], l.datagram.Data[:])
	peer.sealer.Seal(plaintext[:0], nonce, plaintext, nil)
}

func (l *MachineLink) writeDatagram(peer *linkPeer) {
	if address := peer.address.Load(); address != nil {
		_, _ = l.socket.WriteToUDPAddrPort(peer.packet[:], *address) // The peer notices a loss.
	}
}

// receiveDatagrams ends when the socket is closed. An unconnected socket has no other read error.
func (l *MachineLink) receiveDatagrams() {
	var packet [linkDatagramSize + 1]byte
	var datagram machines.Datagram
	for {
		size, err := l.socket.Read(packet[:])
		if err != nil {
			return
		}
		for _, peer := range l.peers {
			if size != linkDatagramSize || int(packet[0]) != peer.index {
				continue
			}
			ciphertext := packet[linkNonceEnd:size]
			if plaintext, err := peer.opener.Open(ciphertext[:0], packet[1:linkNonceEnd], ciphertext, nil); err == nil {
				datagram.Size = min(binary.BigEndian.Uint16(plaintext[1:]), machines.DatagramSize)
				copy(datagram.Data[:], plaintext[linkHeaderSize:])
				l.options.Queues.Incoming[peer.index].Push(&datagram) // A stream needs reordered data, and ignores replays.
				if now := getLinkTime(); peer.replayFilter.Accept(now, binary.BigEndian.Uint64(plaintext[3:]), binary.BigEndian.Uint64(plaintext[11:])) {
					peer.received.Store(uint64(now.Microseconds())<<8 | uint64(plaintext[0]))
					if machines.Flags(plaintext[0])&machines.FlagFailed == 0 {
						l.options.Queues.PeerHeartbeats[peer.index].Send()
					}
				}
			}
		}
	}
}
