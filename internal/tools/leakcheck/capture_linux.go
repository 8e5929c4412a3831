package leakcheck

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/mdlayher/socket"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	// snapshotSize covers the longest IPv4 header and a TCP header without options.
	snapshotSize      = 60 + tcpHeaderSize
	captureBufferSize = 128 << 20
)

// packetSocket is an AF_PACKET socket that delivers packets without a link header.
type packetSocket struct {
	*socket.Conn
	data    [snapshotSize]byte
	control [64]byte
}

// buildFilter accepts outgoing packets to serverPorts and incoming packets from
// them. On loopback, where each segment passes twice, that selects one copy.
func buildFilter(serverPorts []uint16) ([]bpf.RawInstruction, error) {
	program := []bpf.Instruction{
		// Load the IP header size into X and the transport protocol into A.
		bpf.LoadExtension{Num: bpf.ExtProto},
		bpf.JumpIf{Val: unix.ETH_P_IP, SkipFalse: 3},
		bpf.LoadMemShift{Off: 0},
		bpf.LoadAbsolute{Off: 9, Size: 1},
		bpf.Jump{Skip: 3},
		bpf.JumpIf{Val: unix.ETH_P_IPV6, SkipFalse: 4},
		bpf.LoadConstant{Dst: bpf.RegX, Val: ipv6HeaderSize},
		bpf.LoadAbsolute{Off: 6, Size: 1},
		bpf.JumpIf{Val: protocolTCP, SkipTrue: 2},
		bpf.JumpIf{Val: protocolUDP, SkipTrue: 1},
		bpf.RetConstant{Val: 0},
		// Load the remote port into A.
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Val: unix.PACKET_OUTGOING, SkipFalse: 2},
		bpf.LoadIndirect{Off: 2, Size: 2},
		bpf.Jump{Skip: 1},
		bpf.LoadIndirect{Off: 0, Size: 2},
	}
	for _, port := range serverPorts {
		program = append(program, bpf.JumpIf{Val: uint32(port), SkipFalse: 1}, bpf.RetConstant{Val: snapshotSize})
	}
	return bpf.Assemble(append(program, bpf.RetConstant{Val: 0}))
}

func openPacketSource(interfaceIndex int, serverPorts []uint16) (packetSource, error) {
	filter, err := buildFilter(serverPorts)
	if err != nil {
		return nil, err
	}
	// With protocol 0 the socket receives nothing until Bind, which follows the filter.
	connection, err := socket.Socket(unix.AF_PACKET, unix.SOCK_DGRAM, 0, "packet", nil)
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("%w: %w", ErrCaptureUnavailable, err)
	} else if err != nil {
		return nil, fmt.Errorf("open a packet socket: %w", err)
	}
	err = errors.Join(connection.SetBPF(filter), connection.SetReadBuffer(captureBufferSize), connection.SetsockoptInt(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	if err == nil {
		allProtocols := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
		err = connection.Bind(&unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: interfaceIndex})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure the packet socket: %w", err), connection.Close())
	}
	return &packetSocket{Conn: connection}, nil
}

func (s *packetSocket) readPacket(ctx context.Context) (Packet, error) {
	for {
		size, controlSize, _, address, err := s.Recvmsg(ctx, s.data[:], s.control[:], 0)
		if err != nil {
			return Packet{}, err
		}
		link, isLink := address.(*unix.SockaddrLinklayer)
		packet, isValid := decodePacket(s.data[:size], isLink && link.Pkttype == unix.PACKET_OUTGOING)
		if !isValid {
			continue
		}
		// The timestamp is the only control message that is enabled.
		var timestamp unix.Timespec
		if _, err := binary.Decode(s.control[min(unix.CmsgLen(0), controlSize):controlSize], binary.NativeEndian, &timestamp); err != nil {
			return Packet{}, fmt.Errorf("decode the kernel timestamp: %w", err)
		}
		packet.Time = timestamp.Nano()
		return packet, nil
	}
}

func (s *packetSocket) takeDropCount() (int, error) {
	statistics, err := s.GetsockoptTpacketStats(unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return 0, err
	}
	return int(statistics.Drops), nil
}
