// Package datagram carries periodic messages with deadlines over long, lossy paths, on which
// the window of a TCP connection stays too small. No node uses it yet; journal/far-transport.md
// has the measurements and what the wiring needs.
//
// A message is split into shards and extended by Reed-Solomon parity, so light loss costs no
// round trip. Heavier loss is repaired from the receiver's reports. Messages arrive at most once
// and in any order, and one that misses its deadline is dropped. The keys come from a TLS
// connection, which authenticates the peers.
//
// The sizes and times of the datagrams depend only on the sizes and times of the messages, and on
// the network. [Session] is the protocol, without sockets or a clock. [Endpoint] runs sessions on UDP.
package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// windowLength is the number of messages that each side keeps.
	windowLength = 8
	// A burst has the datagrams of burstDuration, and at most the maxBurstLength that one
	// call with segmentation offload takes.
	burstDuration, maxBurstLength = 20 * time.Millisecond, 44
	// requestInterval is the longest time for which shards leave without a request.
	requestInterval = 100 * time.Millisecond
	// spareRepairCount more shards than the receiver needs are sent again.
	spareRepairCount = 2
	// maxRepairFactor times a message's shards are repaired at most, so false reports cannot draw the full rate.
	maxRepairFactor = 2
)

var (
	// ErrExhausted means that the session's key may seal no more datagrams. A new connection gives a new one.
	ErrExhausted = errors.New("the session has used all its sequence numbers")
	// ErrUnauthentic means that a datagram was not sealed by the peer. It does not affect the session.
	ErrUnauthentic = errors.New("the datagram is not authentic")
)

// Options configures a session.
type Options struct {
	// IsClient must differ between the two sides.
	IsClient bool
	// Rate is the bytes per second at which messages leave unless the path is congested.
	Rate float64
	// MaxMessageSize bounds the peer's messages. The session holds at most eight incomplete ones.
	MaxMessageSize int
}

// outgoingMessage is a message that the peer has not acknowledged.
type outgoingMessage struct {
	*Message
	id       uint32
	deadline time.Time
	// unsent lists the shards to send next. While it is empty, the request with
	// requestNumber awaits its report until probeTime.
	unsent        []int
	isStarted     bool
	requestNumber uint32
	probeTime     time.Time
	repairCount   int
}

// incomingMessage has no buffer once it is complete.
type incomingMessage struct {
	shards
	id      uint32
	present shardSet
}

// Session is one side of a conversation. It is not safe for concurrent use.
type Session struct {
	id             uint64
	sealer, opener cipher.AEAD
	maxMessageSize int

	// Sequence numbers and message IDs start at 1.
	lastSequenceNumber, lastMessageID uint32
	outgoing                          []*outgoingMessage // oldest first
	controller                        rateController
	nextBurstTime, lastRequestTime    time.Time

	incoming [windowLength]incomingMessage // by ID modulo windowLength
	// Bit i of receivedMask is set if highestReceived-i has arrived.
	highestReceived, receivedCount uint32
	receivedMask                   uint64
}

// NewSession returns the only session of secret on this side.
func NewSession(secret Secret, options Options) (*Session, error) {
	if !(options.Rate >= minRate) || options.MaxMessageSize < 1 || options.MaxMessageSize > MaxMessageSize {
		return nil, fmt.Errorf("rate is %g and the maximum message size %d, expected at least %d and 1 to %d", options.Rate, options.MaxMessageSize, minRate, MaxMessageSize)
	}
	return &Session{
		id: getSessionID(secret[:]), sealer: secret.newCipher(options.IsClient), opener: secret.newCipher(!options.IsClient),
		maxMessageSize: options.MaxMessageSize, controller: rateController{rate: options.Rate, maxRate: options.Rate},
	}, nil
}

// GetRate returns the bytes per second that the path currently permits.
func (s *Session) GetRate() float64 { return s.controller.rate }

// QueueMessage sends message until the peer has it or deadline passes. It drops the message that
// was queued eight calls earlier.
func (s *Session) QueueMessage(message *Message, now, deadline time.Time) {
	s.controller.recordMessage(message.getCount()*Size, now)
	s.lastMessageID++
	s.outgoing = slices.DeleteFunc(s.outgoing, func(m *outgoingMessage) bool { return m.id+windowLength <= s.lastMessageID })
	m := &outgoingMessage{Message: message, id: s.lastMessageID, deadline: deadline, unsent: make([]int, message.getCount())}
	for index := range m.unsent {
		m.unsent[index] = index
	}
	s.outgoing = append(s.outgoing, m)
}

func (s *Session) getSendDuration(datagramCount int) time.Duration {
	return time.Duration(float64(datagramCount*Size) / s.controller.rate * float64(time.Second))
}

// dropHopelessMessages drops what has expired, and what would use the path in vain while a later message waits.
func (s *Session) dropHopelessMessages(now time.Time) {
	s.outgoing = slices.DeleteFunc(s.outgoing, func(m *outgoingMessage) bool {
		return now.After(m.deadline) || !m.isStarted && m.id != s.lastMessageID && now.Add(s.getSendDuration(len(m.unsent))).After(m.deadline)
	})
}

// AppendBurst appends the datagrams that are due, each of [Size] bytes. The caller calls it again at
// nextTime unless that is zero, and after QueueMessage and after a [Reception] with NeedsBurst.
func (s *Session) AppendBurst(buffer []byte, now time.Time) (_ []byte, nextTime time.Time, err error) {
	s.dropHopelessMessages(now)
	if !now.Before(s.nextBurstTime) {
		count, maxCount := 0, min(max(int(s.controller.rate*burstDuration.Seconds()/Size), 1), maxBurstLength)
		for _, m := range s.outgoing {
			if len(m.unsent) == 0 && !now.Before(m.probeTime) {
				m.unsent = []int{m.getCount() - 1}
			}
			for ; len(m.unsent) > 0 && count < maxCount && err == nil; count++ {
				buffer, err = s.appendShard(buffer, m, count == maxCount-1, now)
			}
		}
		// A late call is made up for by at most half a burst.
		s.nextBurstTime = getLater(s.nextBurstTime, now.Add(-s.getSendDuration(count)/2)).Add(s.getSendDuration(count))
	}
	for _, m := range s.outgoing {
		dueTime := s.nextBurstTime
		if len(m.unsent) == 0 {
			dueTime = getLater(dueTime, m.probeTime)
		}
		if nextTime.IsZero() || dueTime.Before(nextTime) {
			nextTime = dueTime
		}
	}
	return buffer, nextTime, err
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (s *Session) appendShard(buffer []byte, m *outgoingMessage, endsBurst bool, now time.Time) ([]byte, error) {
	if !m.isStarted && now.Sub(s.lastRequestTime) > s.controller.getTimeout()+requestInterval {
		s.lastRequestTime = now // The session was idle.
	}
	index := m.unsent[0]
	m.unsent, m.isStarted = m.unsent[1:], true
	body := shard{len(m.unsent) == 0 || endsBurst && now.Sub(s.lastRequestTime) >= requestInterval, m.id, index, m.size, m.getShard(index)}
	buffer, err := s.appendDatagram(buffer, body.appendBody)
	if body.isRequest {
		s.controller.recordRequest(s.lastSequenceNumber, now)
		s.lastRequestTime, m.requestNumber, m.probeTime = now, s.lastSequenceNumber, now.Add(s.controller.getTimeout())
	}
	return buffer, err
}

func (s *Session) appendDatagram(buffer []byte, appendBody func([]byte) []byte) ([]byte, error) {
	if s.lastSequenceNumber == maxSequenceNumber {
		return buffer, ErrExhausted
	}
	s.lastSequenceNumber++
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(slices.Grow(buffer, Size), s.id), s.lastSequenceNumber)
	bodyOffset := len(buffer)
	header := buffer[bodyOffset-headerSize:]
	return s.sealer.Seal(buffer, header, appendBody(buffer)[bodyOffset:], header), nil
}

// Reception is the effect of one datagram.
type Reception struct {
	// Message, unless nil, is complete and belongs to the caller.
	Message []byte
	// Reply, unless nil, is a datagram to send at once.
	Reply []byte
	// NeedsBurst asks for a call of AppendBurst.
	NeedsBurst bool
	// IsNewest means that no later datagram has arrived, so its source is the peer's current address.
	IsNewest bool
}

// Receive overwrites datagram. Any error but [ErrUnauthentic] ends the session.
func (s *Session) Receive(datagram []byte, now time.Time) (result Reception, err error) {
	if len(datagram) < headerSize {
		return result, ErrUnauthentic
	}
	header, sealed := datagram[:headerSize], datagram[headerSize:]
	body, err := s.opener.Open(sealed[:0], header, sealed, header)
	if err != nil {
		return result, ErrUnauthentic
	}
	sequenceNumber := binary.BigEndian.Uint32(header[8:])
	result.IsNewest = sequenceNumber > s.highestReceived
	isNew := s.recordSequenceNumber(sequenceNumber)
	if r, isReport := parseReport(body); isReport {
		result.NeedsBurst = s.applyReport(r, now)
		return result, nil
	}
	part, err := parseShard(body, s.maxMessageSize)
	if err != nil {
		return result, err
	}
	m := &s.incoming[part.messageID%windowLength]
	if part.messageID < m.id {
		return result, nil
	}
	if result.Message, err = m.addShard(part); err == nil && part.isRequest && isNew {
		result.Reply, err = s.appendDatagram(nil, report{m.id, sequenceNumber, s.receivedCount, m.present}.appendBody)
	}
	return result, err
}

// recordSequenceNumber returns false for a repeated number, and for one that is too old to tell.
func (s *Session) recordSequenceNumber(number uint32) (isNew bool) {
	if number > s.highestReceived {
		s.receivedMask, s.highestReceived = s.receivedMask<<(number-s.highestReceived), number
	}
	bit := uint64(1) << (s.highestReceived - number)
	if isNew = bit&^s.receivedMask != 0; isNew {
		s.receivedMask, s.receivedCount = s.receivedMask|bit, s.receivedCount+1
	}
	return isNew
}

// addShard returns the message if part completes it. A higher ID replaces m.
func (m *incomingMessage) addShard(part shard) (data []byte, err error) {
	if part.messageID > m.id {
		*m = incomingMessage{shards: newShards(part.size), id: part.messageID}
	}
	if part.size != m.size {
		return nil, fmt.Errorf("message %d has the sizes %d and %d", m.id, m.size, part.size)
	}
	m.present.add(part.index)
	if m.buffer == nil {
		return nil, nil
	}
	copy(m.getShard(part.index), part.data)
	if m.present.countShards() == countDataShards(m.size) {
		data, err = m.reconstructData(m.present)
		m.buffer = nil
	}
	return data, err
}

// applyReport returns true if it has queued a repair.
func (s *Session) applyReport(r report, now time.Time) bool {
	s.controller.applyReport(r, now)
	position := slices.IndexFunc(s.outgoing, func(m *outgoingMessage) bool { return m.id == r.messageID })
	if position < 0 {
		return false
	}
	m := s.outgoing[position]
	missingCount := countDataShards(m.size) - r.present.countShards()
	if missingCount <= 0 {
		s.outgoing = slices.Delete(s.outgoing, position, position+1)
		return false
	}
	if len(m.unsent) > 0 || r.sequenceNumber != m.requestNumber {
		return false
	}
	if m.repairCount += missingCount + spareRepairCount; m.repairCount > maxRepairFactor*m.getCount() {
		s.outgoing = slices.Delete(s.outgoing, position, position+1)
		return false
	}
	for index := 0; index < m.getCount() && len(m.unsent) < missingCount+spareRepairCount; index++ {
		if !r.present.contains(index) {
			m.unsent = append(m.unsent, index)
		}
	}
	return true
}
