// Package leakcheck measures whether a member's packets show that it writes.
//
// An experiment is a list of [Pair] values: two periods of traffic, of which a fair
// coin made one active and the other idle. [Capture] records packets,
// [ExtractSamples] reduces them to one [Sample] per round, and [Analyze] tries to
// recover the coin from the samples.
package leakcheck

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

// ErrCaptureUnavailable means that this process cannot open a packet socket.
var ErrCaptureUnavailable = errors.New("packet capture requires Linux and the CAP_NET_RAW capability")

const (
	flagFIN = 1 << iota
	flagSYN
	flagRST
)

const (
	protocolTCP        = 6
	protocolUDP        = 17
	ipv4HeaderSize     = 20
	ipv6HeaderSize     = 40
	tcpHeaderSize      = 20
	udpHeaderSize      = 8
	fragmentOffsetMask = 1<<13 - 1
)

// Flow identifies a TCP connection, or the datagrams between two ports.
type Flow struct {
	Client, Server netip.AddrPort
	IsUDP          bool
}

// Packet is the header of one TCP segment or UDP write. The latter has only Flow, Time, Size and IsUpload.
type Packet struct {
	Flow
	// Time is the kernel's timestamp in Unix nanoseconds.
	Time                     int64
	Sequence, Acknowledgment uint32
	// Size is the length of the payload. Window is not scaled.
	Size, Window uint16
	Flags        uint8
	// IsUpload is true for a segment from the client.
	IsUpload bool
}

// IsDial reports whether p is the client's SYN.
func (p Packet) IsDial() bool { return p.IsUpload && p.Flags&flagSYN != 0 }

// decodePacket parses the IP and transport headers at the start of data.
func decodePacket(data []byte, isUpload bool) (packet Packet, isValid bool) {
	if len(data) < ipv4HeaderSize+udpHeaderSize {
		return packet, false
	}
	var addresses []byte
	var protocol byte
	var headerSize, totalSize int
	switch version := data[0] >> 4; {
	case version == 4 && binary.BigEndian.Uint16(data[6:])&fragmentOffsetMask == 0:
		protocol, addresses, headerSize, totalSize = data[9], data[12:20], int(data[0]&15)*4, int(binary.BigEndian.Uint16(data[2:]))
	case version == 6 && len(data) >= ipv6HeaderSize:
		protocol, addresses, headerSize, totalSize = data[6], data[8:40], ipv6HeaderSize, ipv6HeaderSize+int(binary.BigEndian.Uint16(data[4:]))
	}
	isUDP := protocol == protocolUDP && len(data) >= headerSize+udpHeaderSize
	if headerSize < ipv4HeaderSize || !isUDP && (protocol != protocolTCP || len(data) < headerSize+tcpHeaderSize) {
		return packet, false
	}
	tcp := data[headerSize:]
	source, _ := netip.AddrFromSlice(addresses[:len(addresses)/2])
	destination, _ := netip.AddrFromSlice(addresses[len(addresses)/2:])
	flow := Flow{netip.AddrPortFrom(source, binary.BigEndian.Uint16(tcp)), netip.AddrPortFrom(destination, binary.BigEndian.Uint16(tcp[2:])), isUDP}
	if !isUpload {
		flow = Flow{flow.Server, flow.Client, isUDP}
	}
	if size := totalSize - headerSize - udpHeaderSize; isUDP {
		return Packet{Flow: flow, Size: uint16(size), IsUpload: isUpload}, size >= 0
	}
	size := totalSize - headerSize - int(tcp[12]>>4)*4
	return Packet{
		Flow: flow, Sequence: binary.BigEndian.Uint32(tcp[4:]), Acknowledgment: binary.BigEndian.Uint32(tcp[8:]),
		Size: uint16(size), Window: binary.BigEndian.Uint16(tcp[14:]), Flags: tcp[13], IsUpload: isUpload,
	}, size >= 0
}

// Stream follows one direction of a flow. The zero value is ready for use.
type Stream struct {
	// Size is the number of bytes so far, without retransmissions.
	Size         int
	nextSequence uint32
}

// AddPacket returns the number of bytes by which packet extends the stream.
func (s *Stream) AddPacket(packet Packet) int {
	if packet.Size == 0 || packet.IsUDP {
		s.Size += int(packet.Size)
		return int(packet.Size)
	}
	if s.Size == 0 {
		s.nextSequence = packet.Sequence
	}
	count := max(0, int32(packet.Sequence+uint32(packet.Size)-s.nextSequence))
	s.nextSequence += uint32(count)
	s.Size += int(count)
	return int(count)
}
