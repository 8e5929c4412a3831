package replication

import (
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// A datagram has this header, and then bytes of the sender's stream:
//
//	sender's session || receiver's session || offset || acknowledged offset (8 bytes each) || has gap (1 byte)
//
// The stream is a series of messages, each behind its length in 4 bytes.
const (
	streamHeaderSize  = 4*8 + 1
	messageLengthSize = 4

	// sessionTimeout ends a session whose peer is silent. keepAliveInterval prevents that.
	sessionTimeout, keepAliveInterval = 2 * time.Second, 50 * time.Millisecond
	// A peer whose machine has sent a heartbeat within heartbeatValidity is only slow, for up to maxStallDuration. Its
	// private process has a low priority, and the end of a session fails the requests in flight.
	heartbeatValidity, maxStallDuration = 500 * time.Millisecond, 12 * time.Second
	// retransmissionTimeout repeats the unacknowledged bytes if no later datagram has shown their loss.
	retransmissionTimeout = 250 * time.Millisecond
	// acknowledgmentDelay lets an answer carry the acknowledgment, which would otherwise take its instant on the link.
	acknowledgmentDelay = 10 * time.Millisecond
	// windowSize bounds the unacknowledged bytes that have been sent.
	windowSize = 256 << 10
	// maxBufferSize bounds the bytes that wait in each direction. A sender beyond it ends the session.
	maxBufferSize = 64 << 20
)

// Stream turns authenticated datagrams, which may be lost, reordered and replayed, into sessions of ordered
// messages with one peer. The link sets the rate, so it has no congestion control. It is not safe for concurrent use.
type Stream struct {
	random *rand.Rand
	// localID is drawn for each session. The session begins once the peer has repeated it, which binds remoteID.
	localID, remoteID uint64
	isEstablished     bool
	sessionCount      uint64
	receiveTime       time.Duration
	// heartbeatEnd is when the latest heartbeat expires. hasOtherSession means that the peer may have begun one since receiveTime.
	heartbeatEnd    time.Duration
	hasOtherSession bool

	// output holds the bytes from acknowledgedOffset on, and sentOffset is the next to send.
	output                         []byte
	acknowledgedOffset, sentOffset uint64
	// isRepairing means that the gap at acknowledgedOffset has been reported before.
	isRepairing  bool
	progressTime time.Duration

	// input holds the bytes before receivedOffset that ReadMessage has not returned.
	input          []byte
	receivedOffset uint64
	hasGap         bool
	// dueTime is when the next datagram is sent even without data.
	dueTime time.Duration
}

// NewStream returns a Stream without a session. random must be unpredictable.
func NewStream(random *rand.Rand) *Stream {
	s := &Stream{random: random}
	s.endSession()
	return s
}

func (s *Stream) endSession() {
	*s = Stream{random: s.random, localID: s.random.Uint64() | 1, sessionCount: s.sessionCount}
}

// GetSession returns a number that differs for each session, or 0 without one.
func (s *Stream) GetSession() uint64 {
	if !s.isEstablished {
		return 0
	}
	return s.sessionCount
}

// WriteMessage queues message, unless session has ended.
func (s *Stream) WriteMessage(session uint64, message []byte) {
	switch {
	case session == 0 || session != s.GetSession():
	case len(s.output)+len(message) > maxBufferSize:
		s.endSession()
	default:
		s.output = append(binary.BigEndian.AppendUint32(s.output, uint32(len(message))), message...)
	}
}

// ReadMessage returns the next complete message of session, or nil.
func (s *Stream) ReadMessage(session uint64) (message []byte) {
	if session != s.GetSession() || len(s.input) < messageLengthSize {
		return nil
	}
	end := messageLengthSize + int(binary.BigEndian.Uint32(s.input))
	if len(s.input) < end {
		return nil
	}
	message, s.input = s.input[messageLengthSize:end:end], s.input[end:]
	return message
}

// GetBacklogSize returns the number of bytes that the peer has not acknowledged.
func (s *Stream) GetBacklogSize() int { return len(s.output) }

// FillDatagram writes the next datagram into buffer, and returns its size, or 0 if none is due.
func (s *Stream) FillDatagram(buffer []byte, now time.Duration) int {
	isOnlySlow := now < s.heartbeatEnd && !s.hasOtherSession && now-s.receiveTime < maxStallDuration
	if s.isEstablished && now-s.receiveTime > sessionTimeout && !isOnlySlow {
		s.endSession()
	}
	if s.sentOffset == s.acknowledgedOffset {
		s.progressTime = now
	} else if now-s.progressTime > retransmissionTimeout {
		s.sentOffset, s.progressTime = s.acknowledgedOffset, now
	}
	size := copy(buffer[streamHeaderSize:], s.output[s.sentOffset-s.acknowledgedOffset:min(len(s.output), windowSize)])
	if size == 0 && now < s.dueTime {
		return 0
	}
	for index, field := range [...]uint64{s.localID, s.remoteID, s.sentOffset, s.receivedOffset} {
		binary.BigEndian.PutUint64(buffer[8*index:], field)
	}
	if buffer[streamHeaderSize-1] = 0; s.hasGap {
		buffer[streamHeaderSize-1] = 1
	}
	s.sentOffset, s.dueTime = s.sentOffset+uint64(size), now+keepAliveInterval
	return streamHeaderSize + size
}

// HandleHeartbeat notes that the peer's machine runs.
func (s *Stream) HandleHeartbeat(now time.Duration) { s.heartbeatEnd = now + heartbeatValidity }

// HandleDatagram applies a result of the peer's FillDatagram.
func (s *Stream) HandleDatagram(datagram []byte, now time.Duration) {
	if len(datagram) < streamHeaderSize {
		return
	}
	readField := func(index int) uint64 { return binary.BigEndian.Uint64(datagram[8*index:]) }
	senderID, receiverID, offset, acknowledgedOffset := readField(0), readField(1), readField(2), readField(3)
	if !s.isEstablished {
		if s.remoteID != senderID || receiverID == s.localID {
			s.dueTime = now
		}
		if s.remoteID, s.isEstablished = senderID, receiverID == s.localID; s.isEstablished {
			s.sessionCount++
		}
	}
	if s.hasOtherSession = senderID != s.remoteID || receiverID != s.localID; s.hasOtherSession {
		return
	}
	s.receiveTime = now
	if count := acknowledgedOffset - s.acknowledgedOffset; count > 0 && count <= uint64(len(s.output)) {
		s.output, s.acknowledgedOffset, s.sentOffset = s.output[count:], acknowledgedOffset, max(s.sentOffset, acknowledgedOffset)
		s.progressTime, s.isRepairing = now, false
	}
	if datagram[streamHeaderSize-1] == 1 && acknowledgedOffset == s.acknowledgedOffset && !s.isRepairing {
		s.sentOffset, s.isRepairing = s.acknowledgedOffset, true
	}
	data := datagram[streamHeaderSize:]
	if len(data) > 0 {
		s.dueTime = min(s.dueTime, now+acknowledgmentDelay)
	}
	if offset > s.receivedOffset {
		s.hasGap, s.dueTime = true, now
	} else if knownSize := s.receivedOffset - offset; knownSize < uint64(len(data)) && len(s.input) < maxBufferSize {
		s.input, s.receivedOffset, s.hasGap = append(s.input, data[knownSize:]...), offset+uint64(len(data)), false
	}
}
