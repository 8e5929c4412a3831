package devnet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strings"
)

const (
	firstPort            = 10240 // above the ports that browsers refuse
	defaultEphemeralPort = 32768
)

// PortReservation holds loopback TCP ports for nodes that may be stopped at times.
//
// The ports lie below the ephemeral range, so no outgoing connection takes one.
// A UDP socket on the same port number is the lock against other reservations. It
// works across users and directories, and ends with the process. The zero value
// is ready for use.
type PortReservation struct {
	locks []io.Closer
}

// ReserveAddress returns a free loopback address and holds it until Release.
func (r *PortReservation) ReserveAddress() (address string, err error) {
	portCount := getFirstEphemeralPort() - firstPort
	offset := rand.IntN(portCount)
	for attempt := range portCount {
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+(offset+attempt)%portCount)
		if err = r.lockAddress(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d: %w", firstPort, firstPort+portCount-1, err)
}

func (r *PortReservation) lockAddress(address string) error {
	lockAddress := address
	if runtime.GOOS == "linux" {
		// A server receives datagrams at address. Other systems lack both that and a second loopback address.
		lockAddress = strings.Replace(address, "127.0.0.1:", "127.0.0.2:", 1)
	}
	lock, err := net.ListenPacket("udp", lockAddress)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		lock.Close()
		return err
	}
	r.locks = append(r.locks, lock)
	return listener.Close()
}

// allowDatagrams frees the UDP port of a reserved address for a node. A TCP socket becomes the lock.
func (r *PortReservation) allowDatagrams(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	for index, lock := range r.locks {
		if socket, isUDP := lock.(net.PacketConn); isUDP && socket.LocalAddr().String() == address {
			r.locks[index] = listener
			return socket.Close()
		}
	}
	return listener.Close()
}

// Release ends all reservations.
func (r *PortReservation) Release() {
	for _, lock := range r.locks {
		lock.Close()
	}
	r.locks = nil
}

func (r *PortReservation) reserveAddresses(shape Shape) (addresses Addresses, err error) {
	addresses.MemberAPIs = make([]string, shape.MemberCount)
	if shape.MachineCount > 1 {
		addresses.MachineLinks, addresses.MachineAPIs = make([]string, shape.MachineCount), make([]string, shape.MachineCount-1)
	}
	for group := range addresses.Servers {
		addresses.Servers[group] = make([]ServerAddresses, shape.ReplicaCount+shape.WorkerCount)
	}
	for _, address := range addresses.listBoundAddresses() {
		if *address, err = r.ReserveAddress(); err != nil {
			break
		}
	}
	return addresses, err
}

// listBoundAddresses returns pointers to the addresses on which nodes listen.
func (a *Addresses) listBoundAddresses() (addresses []*string) {
	for _, servers := range a.Servers {
		for index := range servers {
			addresses = append(addresses, &servers[index].Listen, &servers[index].Admin)
		}
	}
	for _, list := range [][]string{a.MemberAPIs, a.MachineAPIs, a.MachineLinks} {
		for index := range list {
			addresses = append(addresses, &list[index])
		}
	}
	return addresses
}

// getFirstEphemeralPort returns Linux's setting, or its default if the setting is
// unavailable or leaves too few ports.
func getFirstEphemeralPort() int {
	var port int
	data, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(data), &port); err != nil || port < firstPort+1024 {
		return defaultEphemeralPort
	}
	return port
}
