package datagram

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Reads and writes do not notify the Go scheduler, for the reasons in transport's syscall_linux.go.

const (
	// batchLength buffers of readBufferSize bytes are filled by one system call.
	batchLength, readBufferSize = 8, 1 << 16
	// SocketBufferSize is requested for both directions. A receive buffer must get half of it.
	SocketBufferSize = 4 << 20
	controlSize      = 96
)

// CheckBufferLimit returns an error if the system limits receive buffers too much. It sends no packet.
func CheckBufferLimit() error {
	descriptor, err := OpenSocket(netip.AddrPortFrom(netip.IPv4Unspecified(), 0), netip.AddrPort{})
	if err == nil {
		_ = unix.Close(descriptor)
	}
	return err
}

// OpenSocket returns a nonblocking UDP socket at local. It is connected to remote if that is valid.
// Sockets with the same port other than 0 share its input by source.
func OpenSocket(local, remote netip.AddrPort) (descriptor int, err error) {
	family := unix.AF_INET6
	if local.Addr().Is4() {
		family = unix.AF_INET
	}
	descriptor, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	if err = configureSocket(descriptor, local, remote); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

func configureSocket(descriptor int, local, remote netip.AddrPort) error {
	// Reads work without coalescing, and a smaller send buffer shows as loss.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, SocketBufferSize)
	err := errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, SocketBufferSize),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	if local.Port() != 0 {
		err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	}
	if local.Addr().Is6() {
		err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0))
	}
	doubledSize, sizeErr := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if err = errors.Join(err, sizeErr); err != nil {
		return fmt.Errorf("set the options of a UDP socket: %w", err)
	}
	if doubledSize < SocketBufferSize {
		return fmt.Errorf("net.core.rmem_max is %d bytes: raise it and net.core.wmem_max to %d, and restart the node", doubledSize/2, SocketBufferSize)
	}
	if err := unix.Bind(descriptor, convertAddress(local)); err != nil {
		return fmt.Errorf("bind UDP address %s: %w", local, err)
	}
	if remote.IsValid() {
		return os.NewSyscallError("connect", unix.Connect(descriptor, convertAddress(remote)))
	}
	return nil
}

func convertAddress(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	return &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}

// Address is a sockaddr_in or a sockaddr_in6, as the kernel has reported it.
type Address [unix.SizeofSockaddrInet6]byte

// GetIP returns the address without its port. An IPv4 address is never mapped.
func (a *Address) GetIP() netip.Addr {
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrFrom4([4]byte(a[4:]))
	}
	return netip.AddrFrom16([16]byte(a[8:])).Unmap()
}

// batch is the arguments of recvmmsg.
type batch struct {
	headers [batchLength]struct {
		unix.Msghdr
		size uint32
	}
	vectors  [batchLength]unix.Iovec
	sources  [batchLength]Address
	controls [batchLength][controlSize]byte
	buffers  *[batchLength][readBufferSize]byte
}

var batches = sync.Pool{New: func() any { return &batch{buffers: new([batchLength][readBufferSize]byte)} }}

// ReadBatch passes some waiting datagrams to handle, with the time at which the kernel received each.
// The arguments are valid only during that call. hasMore is false if no input remains.
func ReadBatch(descriptor int, handle func(datagram []byte, source *Address, arrivalTime time.Time)) (hasMore bool) {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	for index := range b.headers {
		b.vectors[index] = unix.Iovec{Base: &b.buffers[index][0], Len: readBufferSize}
		b.headers[index].Msghdr = unix.Msghdr{
			Name: &b.sources[index][0], Namelen: uint32(len(Address{})), Iov: &b.vectors[index], Iovlen: 1, Control: &b.controls[index][0], Controllen: controlSize,
		}
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&b.headers)), batchLength, 0, 0, 0)
	if errno != 0 {
		// Any other error is that of an ICMP message, and is reported once.
		return errno != unix.EAGAIN && errno != unix.EBADF && errno != unix.ENOSYS && errno != unix.EPERM
	}
	now := time.Now()
	for index, header := range b.headers[:count] {
		segmentSize, arrivalTime := parseControl(b.controls[index][:header.Controllen], now)
		for datagram := range slices.Chunk(b.buffers[index][:header.size], cmp.Or(segmentSize, readBufferSize)) {
			handle(datagram, &b.sources[index], now.Add(min(arrivalTime.Sub(now), 0))) // This adds a monotonic reading.
		}
	}
	return true // An ICMP message can end a batch early.
}

// parseControl returns a segmentSize of 0 unless the read is coalesced.
func parseControl(control []byte, now time.Time) (segmentSize int, arrivalTime time.Time) {
	for arrivalTime = now; len(control) >= unix.CmsgLen(0); {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		switch control = remainder; {
		case err != nil:
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			segmentSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS && len(data) == int(unsafe.Sizeof(unix.Timespec{})):
			arrivalTime = time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		}
	}
	return segmentSize, arrivalTime
}

// Route is the two ends of a datagram. The zero value is for a connected socket.
type Route struct {
	Source      netip.Addr
	Destination Address
}

// WriteBurst never blocks. It ignores errors, because a failed write is a loss like any other.
func WriteBurst(descriptor int, burst Burst, route *Route) {
	errno := writeSegments(descriptor, burst, route)
	if errno != 0 && errno != unix.EAGAIN {
		// The error may be that of an earlier ICMP message, which a read could have taken instead.
		errno = writeSegments(descriptor, burst, route)
	}
	if (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE) && len(burst.Data) > burst.SegmentSize {
		// The device cannot segment, or the path's MTU has fallen and the kernel must fragment.
		for datagram := range slices.Chunk(burst.Data, burst.SegmentSize) {
			_ = writeSegments(descriptor, Burst{datagram, len(datagram)}, route)
		}
	}
}

func writeSegments(descriptor int, burst Burst, route *Route) unix.Errno {
	vector := unix.Iovec{Base: unsafe.SliceData(burst.Data)}
	vector.SetLen(len(burst.Data))
	header, control := unix.Msghdr{Iov: &vector, Iovlen: 1}, []byte(nil)
	if route.Source.IsValid() {
		header.Name, header.Namelen = &route.Destination[0], uint32(len(route.Destination))
		if route.Source.Is4() {
			control = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: route.Source.As4()})
		} else {
			control = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: route.Source.As16()})
		}
	}
	if len(burst.Data) > burst.SegmentSize {
		option := make([]byte, unix.CmsgSpace(2))
		optionHeader := (*unix.Cmsghdr)(unsafe.Pointer(&option[0]))
		optionHeader.Level, optionHeader.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
		optionHeader.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(option[unix.CmsgLen(0):], uint16(burst.SegmentSize))
		control = append(control, option...)
	}
	header.Control = unsafe.SliceData(control)
	header.SetControllen(len(control))
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&header)), 0)
	return errno
}
