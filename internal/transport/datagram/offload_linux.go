package datagram

import (
	"encoding/binary"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// controlSize holds the control message with the segment size of a coalesced read.
var controlSize = unix.CmsgSpace(4)

// setOffload makes the kernel split writes into datagrams of Size bytes and coalesce reads, or
// turns both off. It returns whether they are on.
func setOffload(socket *net.UDPConn, isEnabled bool) bool {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	segmentSize, coalescing := 0, 0
	if isEnabled {
		segmentSize, coalescing = Size, 1
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_SEGMENT, segmentSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, coalescing) // Reads work without it.
	})
	return isEnabled && errors.Join(controlErr, err) == nil
}

// isOffloadError reports whether a write has failed because its route cannot segment.
func isOffloadError(err error) bool { return errors.Is(err, unix.EIO) }

// parseSegmentSize returns the length of the datagrams of a coalesced read, or 0.
func parseSegmentSize(control []byte) int {
	if len(control) < unix.CmsgLen(4) {
		return 0
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil || header.Level != unix.IPPROTO_UDP || header.Type != unix.UDP_GRO || len(data) < 4 {
		return 0
	}
	return int(binary.NativeEndian.Uint32(data))
}
