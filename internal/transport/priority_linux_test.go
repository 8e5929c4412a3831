package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestUrgentConnectionHasTheInteractivePriority(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialer := net.Dialer{Control: setUrgentOptions}
	connection := must.Get(dialer.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	testutil.RequireSuccess(t, must.Get(connection.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		testutil.RequireEqual(t, "SO_PRIORITY", must.Get(unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY)), interactivePriority)
	}))
}
