// Package datagram carries a stream of frames over a long, lossy path, on which a TCP connection is too
// slow and every loss costs a round trip. journal/datagram-wiring.md has the measurements.
//
// A frame is divided into blocks, and a block into shards with Reed-Solomon parity, so light loss
// delays nothing. Heavier loss is repaired from the receiver's reports. Blocks are delivered once and
// in order. The keys come from a TLS connection, which authenticates the peers.
//
// A [Session] has neither a socket nor a clock. Its output depends only on the sizes of the frames, on
// the times that its caller passes, and on the datagrams that have arrived until the cutoff of
// [Session.ApplyArrivals]. It thus shows neither the frames' contents nor when the process read its input.
package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	// BurstInterval is the time whose datagrams leave together, up to MaxBurstSize.
	BurstInterval = 20 * time.Millisecond
	// minBurstLength shards show the receiver the rate of the slowest link.
	minBurstLength = 3
	// MaxBurstSize and maxBurstLength are what one write with segmentation offload takes.
	MaxBurstSize, maxBurstLength = 65_000, 64
)

var (
	// ErrExhausted means that the session's key may seal no more datagrams. A new connection gives a new one.
	ErrExhausted = errors.New("the datagram key has reached its data limit")
	// ErrIgnored means that a datagram is not authentic, or a replay. It does not affect the session.
	ErrIgnored = errors.New("the datagram is forged or repeated")
)

// Session is one side of a conversation. It is not safe for concurrent use. All times are monotonic.
type Session struct {
	id             uint64
	isClient       bool
	sealer, opener cipher.AEAD
	// datagramSize is the client's choice. It is 0 in a server until the first probe.
	datagramSize int
	// isConfirmed is true once the path is known to carry datagrams of that size both ways.
	isConfirmed bool

	sender
	takeFrame func() (node.Frame, bool)
	// Sequence numbers start at 1. lastShardNumber is that of the latest shard.
	lastSequenceNumber, lastShardNumber uint32
	sealedSize                          int64
	nextBurstTime                       time.Duration

	// reportedShardNumber is the latest lastShardNumber that a report has reached, whatever the cutoff is.
	reportedShardNumber uint32

	receiver
}

// NewSession returns the only session of secret on this side. A client passes the largest datagram of
// its path, from MinSize to MaxSize, and a server passes 0. takeFrame returns the next frame to send,
// if there is one. Its IsPublic has no effect.
func NewSession(secret Secret, datagramSize int, takeFrame func() (node.Frame, bool)) *Session {
	isClient := datagramSize > 0
	s := &Session{
		id: GetSessionID(secret[:]), isClient: isClient, sealer: secret.newCipher(isClient), opener: secret.newCipher(!isClient),
		datagramSize: datagramSize, takeFrame: takeFrame,
	}
	s.controller.rate, s.limits = initialRate, serverLimits
	if isClient {
		s.limits = clientLimits
	}
	return s
}

// IsConfirmed reports whether a client has the answer to a probe, or a server a datagram that follows that.
func (s *Session) IsConfirmed() bool { return s.isConfirmed }

// GetBufferedSize returns the bytes that the session holds and shares with no other.
func (s *Session) GetBufferedSize() int {
	size := s.windowSize + s.readySize + s.bufferedSize
	if s.frame.IsPooled {
		size += len(s.frame.Body)
	}
	return size
}

// CountPendingBytes returns 0 if the peer has reported the latest shard or a later datagram. Otherwise it
// returns the bytes that were unacknowledged at the latest cutoff, or have been taken since.
func (s *Session) CountPendingBytes() int {
	if s.reportedShardNumber == s.lastShardNumber {
		return len(s.head) + len(s.body)
	}
	return s.unacknowledgedSize + len(s.head) + len(s.body)
}

// Close erases all buffers. Only GetBufferedSize may follow.
func (s *Session) Close() {
	s.releaseFrame()
	for _, b := range s.blocks {
		s.releaseBlock(b)
	}
	for _, b := range append(s.ready, s.window[:]...) {
		if b != nil {
			b.Release()
		}
	}
	s.blocks, s.receiver = nil, receiver{}
}

// Burst is datagrams of SegmentSize bytes. The last one may be shorter.
type Burst struct {
	Data        []byte
	SegmentSize int
}

// GetRate returns the bytes per second at which FillBurst yields datagrams.
func (s *Session) GetRate() float64 { return s.controller.rate }

// FillBurst returns the next shards that may leave in the interval from now, in buffer, which has
// MaxBurstSize bytes. It leaves room for AddReport. If there are none, nextTime is the time at which there
// are, or 0 if that needs a frame or a report.
func (s *Session) FillBurst(buffer []byte, now, interval time.Duration) (burst Burst, nextTime time.Duration, err error) {
	burst.Data = buffer[:0]
	if s.datagramSize == 0 {
		return burst, 0, nil
	}
	b := s.findSendableBlock(s.takeFrame, s.datagramSize, now)
	if b == nil {
		return burst, 0, nil
	}
	if s.nextBurstTime >= now+interval {
		return burst, s.nextBurstTime, nil
	}
	burst.SegmentSize = b.shardSize + shardOverhead
	rate := s.controller.rate
	if s.isClient {
		rate = max(rate, s.controller.getWindowRate(now))
	}
	size := int(rate * BurstInterval.Seconds())
	for range min(max(size/burst.SegmentSize, minBurstLength), (MaxBurstSize-ReportSize)/burst.SegmentSize, maxBurstLength-1, len(b.unsent)) {
		index := b.unsent[0]
		if burst.Data, err = s.appendDatagram(burst.Data, shard{b.geometry, b.id, int(index), b.shards[index]}.appendBody); err != nil {
			return Burst{}, 0, err
		}
		b.unsent, b.sentCount, s.lastShardNumber = b.unsent[1:], b.sentCount+1, s.lastSequenceNumber
		s.recordDatagram(sentDatagram{s.lastSequenceNumber, index, b, now})
	}
	s.nextBurstTime = max(s.nextBurstTime, now) + time.Duration(float64(len(burst.Data))/rate*float64(time.Second))
	return burst, 0, nil
}

// CanAddReport reports whether AddReport may extend b.
func (b Burst) CanAddReport() bool { return len(b.Data) == 0 || b.SegmentSize > ReportSize }

// AddReport ends burst with the report up to the latest cutoff. Until the session is confirmed, that is a probe.
func (s *Session) AddReport(burst Burst, now time.Duration) (_ Burst, err error) {
	isProbe := !s.isConfirmed && s.datagramSize > 0 && len(burst.Data) == 0
	burst.Data, err = s.appendDatagram(burst.Data, func(buffer []byte) []byte {
		if isProbe {
			return append(s.reported.appendBody(buffer, kindProbe), make([]byte, s.datagramSize-ReportSize)...)
		}
		return s.reported.appendBody(buffer, kindReport)
	})
	if burst.SegmentSize == 0 {
		burst.SegmentSize = len(burst.Data)
	}
	if !isProbe { // Its loss may be a firewall's, and its time is not that of a burst.
		s.recordDatagram(sentDatagram{sequenceNumber: s.lastSequenceNumber, sendTime: now})
	}
	return burst, err
}

func (s *Session) appendDatagram(buffer []byte, appendBody func([]byte) []byte) ([]byte, error) {
	if s.lastSequenceNumber == maxSequenceNumber || s.sealedSize >= maxSealedSize {
		return buffer, ErrExhausted
	}
	s.lastSequenceNumber++
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, s.id), s.lastSequenceNumber)
	bodyOffset := len(buffer)
	buffer = appendBody(buffer)
	header, body := buffer[bodyOffset-headerSize:bodyOffset], buffer[bodyOffset:]
	s.sealedSize += int64(len(body))
	return s.sealer.Seal(buffer[:bodyOffset], header, body, header), nil
}
