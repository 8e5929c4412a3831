//go:build linux

package emulator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "uplink"
	// deviceQueueLength packets may wait until the router reads them.
	deviceQueueLength = 1 << 14
)

// namespace is a new network namespace whose only interfaces are loopback and one TUN device,
// so no packet leaves it except through this process.
type namespace struct {
	// device reads the IP packets that the namespace sends, and writes those that it receives.
	device *os.File
	path   string
	// calls run on the thread that is in the namespace.
	calls chan func()
}

// createNamespace returns a namespace whose device has address and mtu.
func createNamespace(address netip.Prefix, mtu int) (*namespace, error) {
	n := &namespace{calls: make(chan func())}
	go func() {
		runtime.LockOSThread() // The thread, and with it the namespace, ends with the goroutine.
		for call := range n.calls {
			call()
		}
	}()
	if err := n.RunInside(func() error { return n.initialize(address, mtu) }); err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

func (n *namespace) initialize(address netip.Prefix, mtu int) (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w; run under `unshare --map-root-user`", err)
	}
	n.path = fmt.Sprintf("/proc/%d/task/%d/ns/net", os.Getpid(), unix.Gettid())
	if n.device, err = openDevice(); err != nil {
		return fmt.Errorf("create a TUN device: %w", err)
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("link set lo up\nlink set %[1]s mtu %[2]d txqueuelen %[3]d up\naddress add %[4]s dev %[1]s\n",
		deviceName, mtu, deviceQueueLength, address))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("configure the device %s with ip: %w: %s", deviceName, err, output)
	}
	return nil
}

func openDevice() (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

// RunInside runs call in the namespace. The sockets that it creates stay there.
func (n *namespace) RunInside(call func() error) error {
	result := make(chan error)
	n.calls <- func() { result <- call() }
	return <-result
}

// WrapCommand returns the command that runs command in the namespace, with the same process ID.
func (n *namespace) WrapCommand(command ...string) []string {
	return append([]string{"nsenter", "--net=" + n.path}, command...)
}

// DialInside connects from the namespace. address must have a literal IP address.
func (n *namespace) DialInside(ctx context.Context, network, address string) (connection net.Conn, err error) {
	err = n.RunInside(func() (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

func (n *namespace) close() {
	close(n.calls)
	n.device.Close()
}
