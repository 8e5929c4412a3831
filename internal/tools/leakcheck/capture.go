package leakcheck

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
)

// packetSource is the platform's packet socket.
type packetSource interface {
	readPacket(ctx context.Context) (Packet, error)
	// takeDropCount returns the number of packets lost since the previous call.
	takeDropCount() (int, error)
	Close() error
}

// Capture records TCP and UDP headers. It sends nothing and keeps no payload.
type Capture struct {
	source packetSource
	done   chan struct{}

	mutex   sync.Mutex
	packets []Packet
	err     error
}

// StartCapture records the segments on one interface that go to or come from
// serverPorts and whose flow satisfies isSelected. The kernel discards other ports.
func StartCapture(interfaceName string, serverPorts []uint16, isSelected func(Flow) bool) (*Capture, error) {
	device, err := net.InterfaceByName(interfaceName)
	if err != nil {
		return nil, fmt.Errorf("interface %q: %w", interfaceName, err)
	}
	source, err := openPacketSource(device.Index, serverPorts)
	if err != nil {
		return nil, err
	}
	c := &Capture{source: source, done: make(chan struct{})}
	go c.readPackets(isSelected)
	return c, nil
}

func (c *Capture) readPackets(isSelected func(Flow) bool) {
	defer close(c.done)
	for c.err == nil {
		packet, err := c.source.readPacket(context.Background())
		c.mutex.Lock()
		if c.err = err; err == nil && isSelected(packet.Flow) {
			c.packets = append(c.packets, packet)
		}
		c.mutex.Unlock()
	}
}

// TakePackets returns the packets since the previous call. It fails if any was lost.
func (c *Capture) TakePackets() ([]Packet, error) {
	dropCount, err := c.source.takeDropCount()
	if dropCount > 0 {
		err = fmt.Errorf("the capture buffer overflowed and lost %d packets", dropCount)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	packets := c.packets
	c.packets = nil
	return packets, errors.Join(err, c.err)
}

// Close ends the capture.
func (c *Capture) Close() error {
	err := c.source.Close()
	<-c.done
	return err
}
