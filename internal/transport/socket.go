package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	readBufferSize = 128 << 10
	// maxHandshakeSize bounds what an unauthenticated peer can make crypto/tls
	// buffer and parse. A regular handshake has about 2 KiB in each direction.
	maxHandshakeSize = 8 << 10
	// maxWakeUpSize bounds the input that a reader waits for at once. It fits the default receive buffer.
	maxWakeUpSize = 32 << 10
	// A transfer of n bytes times out after baseTransferTimeout plus n/minTransferRate.
	baseTransferTimeout = 15 * time.Second
	minTransferRate     = 64 << 10 // bytes per second
)

var errUnscheduledWrite = errors.New("an established connection writes no TLS message other than its frames")

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 2}

// socket is the net.Conn below TLS. It reads all available records with one system
// call and writes a batch of records with one system call. It holds a pooled buffer
// only while that buffer contains data.
type socket struct {
	*net.TCPConn
	raw             syscall.RawConn
	baseTimeout     time.Duration
	polling         *pollSchedule // nil unless input is polled; constant after the handshake
	isAuthenticated bool          // constant after the handshake
	// waitForHandshakeWrite, if not nil, precedes each write of the handshake.
	waitForHandshakeWrite func()

	// The reader goroutine owns these fields.
	slot            slot
	readCallback    func(descriptor uintptr) bool // readAvailable, bound once
	polledReader    polledReader
	readError       error
	input           *[]byte
	unread          []byte // part of input
	records         recordScanner
	handshakeSize   int
	isInsideFrame   bool
	bodySize        int
	hasReadDeadline bool
	// missingInputSize is at most the number of bytes of the current frame that Read has not returned.
	missingInputSize int
	// wakeUpSize is the SO_RCVLOWAT of a socket that is not polled, or 0 for the default.
	wakeUpSize int

	// The reader goroutine writes too: alerts and replies to key updates.
	writeMutex sync.Mutex
	output     *[]byte // nil outside a batch
	outputSize int
	// segments are the unwritten parts of the batch, in output and in the bodies of public frames.
	segments net.Buffers
	// endsInOutput is true if the last segment ends at outputSize.
	endsInOutput bool
	// missingSize is the part of the batch that Write has not received yet.
	missingSize int
}

func newSocket(tcp *net.TCPConn) (*socket, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: tcp, raw: raw, baseTimeout: baseTransferTimeout}
	s.readCallback = s.readAvailable
	return s, nil
}

func (s *socket) computeDeadline(byteCount int) time.Time {
	return time.Now().Add(s.baseTimeout + time.Duration(byteCount)*time.Second/minTransferRate)
}

// Read returns bytes of at most one TLS record. crypto/tls keeps its input buffer
// for the life of a connection, and enlarges it beyond one record if it receives
// the start of the next record early.
func (s *socket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fillInput(); err != nil {
			return 0, err
		}
	}
	count := s.records.scanRecord(s.unread[:min(len(s.unread), len(buffer))])
	copy(buffer, s.unread[:count])
	s.missingInputSize -= count
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		releaseScratch(s.input)
		s.input, s.unread = nil, nil
	}
	if !s.isAuthenticated {
		if s.handshakeSize += count; s.handshakeSize > maxHandshakeSize {
			return 0, fmt.Errorf("handshake exceeds %d bytes", maxHandshakeSize)
		}
	}
	return count, nil
}

// fillInput waits for input. It starts the timeout of an incomplete frame, so a
// frame that arrives in one piece needs no timer.
func (s *socket) fillInput() error {
	if s.isAuthenticated && !s.hasReadDeadline && (s.isInsideFrame || s.records.headerSize > 0) {
		s.setReadDeadline(s.computeDeadline(s.bodySize))
	}
	if s.polling != nil {
		return s.pollInput()
	}
	if err := s.raw.Read(s.readCallback); err != nil {
		return err
	}
	return s.readError
}

// readAvailable reports false if the read would block.
func (s *socket) readAvailable(descriptor uintptr) bool {
	if s.slot.isHeld() && isInputEmpty(int(descriptor)) {
		// This is usual after a frame. Queueing for the slot again would cost two goroutine switches.
		s.slot.release()
		return s.prepareWait(descriptor)
	}
	s.slot.acquire()
	input := acquireScratch(readBufferSize)
	read := readNonblocking
	if s.polling != nil {
		read = s.polledReader.readInput
	}
	count, err := read(int(descriptor), *input)
	for errors.Is(err, syscall.EINTR) {
		count, err = read(int(descriptor), *input)
	}
	if count > 0 {
		s.input, s.unread = input, (*input)[:count]
		return true
	}
	releaseScratch(input)
	s.slot.release()
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return s.prepareWait(descriptor)
	case err != nil:
		s.readError = os.NewSyscallError("read", err)
	default:
		s.readError = io.EOF
	}
	return true
}

// prepareWait ends a readAvailable that has found no input. The packets of a slow or distant peer arrive
// one by one, and each would wake the reader, which can use only whole records and frames.
func (s *socket) prepareWait(descriptor uintptr) (isDone bool) {
	previousSize, size := s.wakeUpSize, min(max(s.records.remainingSize, s.missingInputSize), maxWakeUpSize)
	if !s.isAuthenticated || s.polling != nil || size == previousSize || setWakeUpSize(descriptor, max(size, 1)) != nil {
		return false
	}
	s.wakeUpSize = size
	// Before Linux 4.18, input that has just arrived below the previous size causes no notification.
	return size < previousSize && s.readAvailable(descriptor)
}

// expectBody marks a frame with a body of size bytes as incomplete until endFrame.
func (s *socket) expectBody(size int) {
	// TLS has read the record with the end of the header, and no later one.
	s.isInsideFrame, s.bodySize, s.missingInputSize = true, size, size-maxRecordPayload
	if s.hasReadDeadline && size > 0 {
		s.setReadDeadline(s.computeDeadline(size))
	}
}

func (s *socket) endFrame() {
	s.isInsideFrame, s.bodySize, s.missingInputSize = false, 0, 0
	if s.hasReadDeadline {
		s.setReadDeadline(time.Time{})
	}
}

func (s *socket) setReadDeadline(deadline time.Time) {
	s.hasReadDeadline = !deadline.IsZero()
	_ = s.SetReadDeadline(deadline) // Fails only on a closed socket, as the next read does.
}

// beginBatch buffers the next wireSize bytes of output until endBatch. A batch
// above maxScratchSize is written in parts.
func (s *socket) beginBatch(wireSize int) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.output, s.missingSize = acquireScratch(min(wireSize, maxScratchSize)), wireSize
}

func (s *socket) endBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.flushOutput()
	releaseScratch(s.output)
	s.output = nil
	return err
}

// endWrittenBatch ends the batch and reports true, unless some of it is unwritten.
func (s *socket) endWrittenBatch() bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(s.segments) == 0 {
		releaseScratch(s.output)
		s.output = nil
	}
	return s.output == nil
}

// Write adds data to the current batch. During the handshake it writes immediately.
// Afterwards it blocks only within a batch above maxScratchSize.
func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.output == nil && !s.isAuthenticated {
		// The peer's window decides how long this takes.
		s.slot.release()
		if s.waitForHandshakeWrite != nil {
			s.waitForHandshakeWrite()
		}
		return s.writeWithTimeout(data)
	}
	if s.output == nil || len(data) > s.missingSize {
		// A reply to a key update would show the peer when its request was read, or let
		// it block a shared writer by not reading that reply.
		return 0, errUnscheduledWrite
	}
	s.missingSize -= len(data)
	if err := s.copyToBatch(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// copyToBatch requires writeMutex.
func (s *socket) copyToBatch(data []byte) error {
	for len(data) > 0 {
		if s.outputSize == len(*s.output) {
			if err := s.flushOutput(); err != nil {
				return err
			}
		}
		if !s.endsInOutput {
			s.segments, s.endsInOutput = append(s.segments, (*s.output)[s.outputSize:s.outputSize]), true
		}
		count, last := copy((*s.output)[s.outputSize:], data), &s.segments[len(s.segments)-1]
		*last, s.outputSize, data = (*last)[:len(*last)+count], s.outputSize+count, data[count:]
	}
	return nil
}

// writeAvailable writes as much of the current batch as the kernel takes without
// blocking. endBatch writes the remainder and reports any error.
func (s *socket) writeAvailable() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(s.segments) == 0 {
		return
	}
	_ = s.raw.Control(func(descriptor uintptr) {
		count, err := writeNonblocking(int(descriptor), s.segments)
		if err != nil {
			return
		}
		writtenCount := 0
		for ; writtenCount < len(s.segments) && count >= len(s.segments[writtenCount]); writtenCount++ {
			count -= len(s.segments[writtenCount])
		}
		if s.segments = slices.Delete(s.segments, 0, writtenCount); len(s.segments) > 0 {
			s.segments[0] = s.segments[0][count:]
		} else {
			s.outputSize, s.endsInOutput = 0, false
		}
	})
}

func (s *socket) flushOutput() (err error) {
	if len(s.segments) > 0 {
		_, err = s.writeWithTimeout(s.segments...)
	}
	s.segments, s.outputSize, s.endsInOutput = slices.Delete(s.segments, 0, len(s.segments)), 0, false
	return err
}

func (s *socket) writeWithTimeout(segments ...[]byte) (int, error) {
	size := 0
	for _, segment := range segments {
		size += len(segment)
	}
	if err := s.SetWriteDeadline(s.computeDeadline(size)); err != nil {
		return 0, err
	}
	count, err := (*net.Buffers)(&segments).WriteTo(s.TCPConn)
	return int(count), err
}

// recordScanner follows the record boundaries of a TLS byte stream.
type recordScanner struct {
	header        [recordHeaderSize]byte
	headerSize    int // bytes seen of the current header; 0 between records
	remainingSize int // bytes missing from the current record's payload
}

// scanRecord consumes the prefix of data that belongs to the current record and
// returns its length.
func (r *recordScanner) scanRecord(data []byte) int {
	headerCount := copy(r.header[r.headerSize:], data)
	if r.headerSize += headerCount; r.headerSize < recordHeaderSize {
		return headerCount
	}
	if headerCount > 0 {
		r.remainingSize = int(binary.BigEndian.Uint16(r.header[3:]))
	}
	payloadCount := min(r.remainingSize, len(data)-headerCount)
	if r.remainingSize -= payloadCount; r.remainingSize == 0 {
		r.headerSize = 0
	}
	return headerCount + payloadCount
}
