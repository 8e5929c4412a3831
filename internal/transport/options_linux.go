package transport

import (
	"errors"
	"fmt"
	"math"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/node"
)

const (
	// userTimeout bounds how long transmitted data may stay unacknowledged.
	userTimeout = 20 * time.Second
	// The receive buffer of a polled socket holds at least lowWaterMark bytes. Its
	// window stays below that, so it does not show how much input is unread.
	lowWaterMark = 2 << 20
	windowClamp  = 256 << 10
	// bulkWindowClamp applies to a connection that is not periodic, and bounds its bytes per round trip.
	bulkWindowClamp = 1 << 20
)

func setOption(raw syscall.RawConn, name string, level, option, value int) error {
	var optionError error
	err := raw.Control(func(descriptor uintptr) { optionError = setIntegerOption(descriptor, level, option, value) })
	return errors.Join(err, os.NewSyscallError("setsockopt "+name, optionError))
}

// setUserTimeout sets TCP_USER_TIMEOUT. Accepted sockets inherit it from the listener.
func setUserTimeout(_, _ string, raw syscall.RawConn) error {
	return setOption(raw, "TCP_USER_TIMEOUT", unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
}

// setPeriodicOptions also selects CUBIC. On a long, lossy path BBR's estimate of a sender that is
// mostly idle falls below one submission a round (journal/datagrams.md).
func setPeriodicOptions(network, address string, raw syscall.RawConn) error {
	err := raw.Control(func(descriptor uintptr) {
		// A system that does not permit CUBIC keeps its default.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	})
	// With a limit in net.ipv4.tcp_notsent_lowat, a submission would need several writes, whose times follow the load.
	return errors.Join(err, setOption(raw, "TCP_NOTSENT_LOWAT", unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, math.MaxInt32), setUserTimeout(network, address, raw))
}

// maximizeReceiveBuffer enlarges the receive buffer to the limit of autotuning, which
// follows the pace of reads and overwrites the window clamp whenever it adds space.
// SO_RCVBUF has a lower limit than SO_RCVLOWAT. The call must precede all input, which
// changes the factor between the mark and the buffer's size.
func (s *socket) maximizeReceiveBuffer() error {
	return errors.Join(s.setLowWaterMark(math.MaxInt32), s.setLowWaterMark(1))
}

// raiseLowWaterMark suppresses readiness notifications.
func (s *socket) raiseLowWaterMark() error { return s.setLowWaterMark(lowWaterMark) }

// CheckShaping reports a host setting that weakens a ShapedHost. Linux silently limits SO_RCVLOWAT to half
// of the maximum in tcp_rmem, so it reads the option back from a new socket. It sends no packet.
func CheckShaping() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil // A lack of descriptors says nothing about the setting.
	}
	defer unix.Close(descriptor)
	setErr := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, lowWaterMark)
	mark, getErr := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT)
	if err := errors.Join(setErr, getErr); err != nil {
		return fmt.Errorf("set and read SO_RCVLOWAT: %w", err)
	}
	if mark < lowWaterMark {
		return fmt.Errorf("the maximum in net.ipv4.tcp_rmem is %d bytes, so acknowledgments can show whether this node is busy: raise it to at least %d, and restart the node",
			2*mark, 2*lowWaterMark)
	}
	return nil
}

// setWakeUpSize postpones a readiness notification until size bytes are unread, or the stream has ended.
func setWakeUpSize(descriptor uintptr, size int) error {
	return setIntegerOption(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, size)
}

func (s *socket) setLowWaterMark(size int) error {
	return setOption(s.raw, "SO_RCVLOWAT", unix.SOL_SOCKET, unix.SO_RCVLOWAT, size)
}

// restoreReceiveOptions sets two options that the kernel overwrites. The calls fail
// only on a closed socket.
func (s *socket) restoreReceiveOptions() {
	clamp := bulkWindowClamp
	if s.polling.isPeriodic {
		clamp = windowClamp
	}
	_ = setOption(s.raw, "TCP_WINDOW_CLAMP", unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, clamp)
	_ = setOption(s.raw, "TCP_QUICKACK", unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
}

func (s *socket) getSendState() (state node.SendState) {
	_ = s.raw.Control(func(descriptor uintptr) {
		info, infoErr := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		pendingBytes, queueErr := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		if infoErr == nil && queueErr == nil {
			state = node.SendState{
				IsConnected: true, AcknowledgedBytes: info.Bytes_acked, PendingBytes: uint64(pendingBytes),
				SilentDuration: time.Duration(info.Last_ack_recv) * time.Millisecond, MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
				InputAge: time.Duration(info.Last_data_recv+1) * time.Millisecond,
			}
		}
	})
	return state
}

// getSegmentSize returns the payload of a full TCP segment on the socket's path, or 0.
func (s *socket) getSegmentSize() (size int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		size, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	})
	return size
}
