package leakcheck

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"meridian.example/meridian/internal/daemon"
)

// stateListening is a socket state in /proc/net/tcp.
const stateListening = 10

func convertAddress(ip net.IP, port uint64) netip.AddrPort {
	address, _ := netip.AddrFromSlice(ip)
	return netip.AddrPortFrom(address.Unmap(), uint16(port))
}

// listSockets returns the TCP and UDP sockets by the link target of their descriptors.
// The local end is Flow.Client.
func listSockets(isListeningOnly bool) (map[string]Flow, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	lines, err := proc.NetTCP()    //nolint:staticcheck // The replacement, netlink, is not needed for a few lookups.
	ipv6Lines, _ := proc.NetTCP6() //nolint:staticcheck // As above. The file is absent without IPv6.
	sockets := map[string]Flow{}
	for _, line := range slices.Concat(lines, ipv6Lines) {
		if !isListeningOnly || line.St == stateListening {
			sockets[fmt.Sprintf("socket:[%d]", line.Inode)] = Flow{convertAddress(line.LocalAddr, line.LocalPort), convertAddress(line.RemAddr, line.RemPort), false}
		}
	}
	udpLines, _ := proc.NetUDP()
	udp6Lines, _ := proc.NetUDP6()
	for _, line := range slices.Concat(udpLines, udp6Lines) {
		if !isListeningOnly {
			sockets[fmt.Sprintf("socket:[%d]", line.Inode)] = Flow{convertAddress(line.LocalAddr, line.LocalPort), convertAddress(line.RemAddr, line.RemPort), true}
		}
	}
	return sockets, err
}

// findListener returns the process that listens on address.
func findListener(address *net.TCPAddr) (procfs.Proc, error) {
	sockets, socketsErr := listSockets(true)
	processes, processesErr := procfs.AllProcs()
	if err := errors.Join(socketsErr, processesErr); err != nil {
		return procfs.Proc{}, err
	}
	expected := convertAddress(address.IP, uint64(address.Port))
	for target, flow := range sockets {
		if local := flow.Client; local != expected && (local.Port() != expected.Port() || !local.Addr().IsUnspecified()) {
			continue
		}
		for _, process := range processes {
			// A process that has ended or is inaccessible has no targets.
			if targets, _ := process.FileDescriptorTargets(); slices.Contains(targets, target) {
				return process, nil
			}
		}
	}
	return procfs.Proc{}, fmt.Errorf("no accessible process listens on api_address %s: run as root, in the node's network and PID namespaces", address)
}

// findSender returns the process that connects to the servers for the member whose API has address.
func findSender(address *net.TCPAddr) (procfs.Proc, error) {
	process, err := findListener(address)
	if err != nil {
		return process, err
	}
	arguments, argumentsErr := process.CmdLine()
	status, statusErr := process.Stat()
	if err := errors.Join(argumentsErr, statusErr); err != nil || !slices.Contains(arguments, daemon.PrivateCommandName) {
		return process, err
	}
	return procfs.NewProc(status.PPID)
}

// flowTracker collects the connections from process to the servers in groups.
type flowTracker struct {
	process procfs.Proc
	groups  map[netip.AddrPort]uint8
	flows   map[Flow]bool
	// knownTargets are the sockets of process that an earlier listing contained.
	knownTargets map[string]bool
}

// refreshFlows adds the current connections. It lists the host's sockets, which takes
// seconds if there are 100,000, only if the process has an unknown one.
func (f *flowTracker) refreshFlows() error {
	targets, err := f.process.FileDescriptorTargets()
	targets = slices.DeleteFunc(targets, func(target string) bool { return f.knownTargets[target] || !strings.HasPrefix(target, "socket:") })
	var sockets map[string]Flow
	if err == nil && len(targets) > 0 {
		sockets, err = listSockets(false)
	}
	if err != nil {
		return fmt.Errorf("list the connections of process %d: %w", f.process.PID, err)
	}
	for _, target := range targets {
		flow, isListed := sockets[target]
		f.knownTargets[target] = isListed
		if _, isServer := f.groups[flow.Server]; isServer {
			f.flows[flow] = true
		}
	}
	return nil
}

// findInterface returns the name of an interface that has the local address of a flow.
func findInterface(flows map[Flow]bool) (string, error) {
	devices, err := net.Interfaces()
	if err != nil {
		return "", err
	}
	for _, device := range devices {
		addresses, err := device.Addrs()
		if err != nil {
			return "", err
		}
		for flow := range flows {
			if slices.ContainsFunc(addresses, func(address net.Addr) bool {
				network, isNetwork := address.(*net.IPNet)
				return isNetwork && network.IP.Equal(flow.Client.Addr().AsSlice())
			}) {
				return device.Name, nil
			}
		}
	}
	return "", fmt.Errorf("no interface has the address of one of the node's %d connections to servers", len(flows))
}
