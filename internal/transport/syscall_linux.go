package transport

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls of this file do not notify the Go scheduler. It could otherwise
// give the processor to another goroutine in the middle of a flush, and its monitor
// thread would wake every 20 microseconds afterwards.

// polledReader leaves the last byte that it has returned in the kernel's receive queue.
// Linux sends a delayed ACK when a read empties that queue, which would show the time
// of the read. Closing a socket with such a byte sends RST instead of FIN.
type polledReader struct {
	retainedCount int // 0 or 1
}

// readInput is like a nonblocking syscall.Read. buffer has at least 2 bytes.
func (r *polledReader) readInput(descriptor int, buffer []byte) (int, error) {
	count, err := receiveNonblocking(descriptor, buffer, unix.MSG_PEEK)
	if count == 0 {
		return 0, err
	}
	if start := r.retainedCount; count > start {
		if _, err := receiveNonblocking(descriptor, buffer[:count-1], unix.MSG_TRUNC); err != nil {
			return 0, err
		}
		r.retainedCount = 1
		return copy(buffer, buffer[start:count]), nil
	}
	if !hasPeerClosed(descriptor) {
		return 0, unix.EAGAIN
	}
	// The retained byte precedes the end of the stream or the error.
	if _, err := receiveNonblocking(descriptor, buffer[:count], unix.MSG_TRUNC); err != nil {
		return 0, err
	}
	r.retainedCount = 0
	return r.readInput(descriptor, buffer)
}

// hasPeerClosed reports whether the socket has received FIN or has failed.
func hasPeerClosed(descriptor int) bool {
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}, unix.Timespec{}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return request.Revents != 0
}

func receiveNonblocking(descriptor int, buffer []byte, flags uintptr) (int, error) {
	return transferNonblocking(unix.SYS_RECVFROM, descriptor, buffer, flags)
}

// isInputEmpty reports whether a read would block.
func isInputEmpty(descriptor int) bool {
	var buffer [1]byte
	_, err := receiveNonblocking(descriptor, buffer[:], unix.MSG_PEEK)
	return errors.Is(err, unix.EAGAIN)
}

func readNonblocking(descriptor int, buffer []byte) (int, error) {
	return receiveNonblocking(descriptor, buffer, 0)
}

// writeNonblocking writes a prefix of segments, none of which is empty.
func writeNonblocking(descriptor int, segments [][]byte) (int, error) {
	if len(segments) == 1 {
		return transferNonblocking(unix.SYS_WRITE, descriptor, segments[0], 0)
	}
	// A batch of maxScratchSize has at most this many segments.
	var vectors [2*maxScratchSize/maxRecordPayload + 1]unix.Iovec
	segments = segments[:min(len(segments), len(vectors))]
	for index, segment := range segments {
		vectors[index].Base = &segment[0]
		vectors[index].SetLen(len(segment))
	}
	count, _, errno := unix.RawSyscall(unix.SYS_WRITEV, uintptr(descriptor), uintptr(unsafe.Pointer(&vectors)), uintptr(len(segments)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func transferNonblocking(callNumber uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(callNumber, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func setIntegerOption(descriptor uintptr, level, option, value int) error {
	argument := int32(value)
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, uintptr(level), uintptr(option), uintptr(unsafe.Pointer(&argument)), unsafe.Sizeof(argument), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// readSendQueue sets info, and returns the bytes that the peer has not acknowledged.
func readSendQueue(descriptor uintptr, info *unix.TCPInfo) (pendingBytes int32, isValid bool) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, infoErrno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	_, _, queueErrno := unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&pendingBytes)))
	return pendingBytes, infoErrno == 0 && queueErrno == 0
}

// sleepThread returns early at a signal, which includes a preemption request.
func sleepThread(duration time.Duration) {
	timeout := unix.NsecToTimespec(duration.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}
