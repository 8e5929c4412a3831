//go:build !linux

package datagram

import (
	"errors"
	"net/netip"
	"time"
)

// Other systems stay on TCP. The functions are those of socket_linux.go.

type (
	// Address is unused.
	Address struct{}
	// Route is unused.
	Route struct {
		Source      netip.Addr
		Destination Address
	}
)

// CheckBufferLimit always fails.
func CheckBufferLimit() error { return errors.New("datagrams require Linux") }

// OpenSocket always fails.
func OpenSocket(_, _ netip.AddrPort) (int, error) { return 0, CheckBufferLimit() }

// GetIP returns the zero value.
func (*Address) GetIP() netip.Addr { return netip.Addr{} }

// ReadBatch reads nothing.
func ReadBatch(int, func([]byte, *Address, time.Time)) bool { return false }

// WriteBurst writes nothing.
func WriteBurst(int, Burst, *Route) {}
