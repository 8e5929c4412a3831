// Package framing encodes the checksummed frames of append-only files.
//
// A frame is a 24-byte header followed by its payload. Integers are big-endian.
//
//	offset  size  field
//	0       2     "MR"
//	2       1     kind of file
//	3       1     format version
//	4       4     payload size
//	8       8     sequence number, chosen by the caller
//	16      4     CRC-32C of the payload
//	20      4     CRC-32C of bytes 0 to 19
//
// The header has its own checksum, so a damaged size is never mistaken for a
// torn tail and never causes an allocation.
package framing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// HeaderSize is the number of bytes before a frame's payload.
const HeaderSize = 24

const magic = "MR"

var (
	// ErrCorrupt reports bytes that are not an intact frame.
	ErrCorrupt = errors.New("corrupt frame")
	// ErrTruncated reports input that ends before the frame does. It matches
	// ErrCorrupt too.
	ErrTruncated = fmt.Errorf("%w: truncated", ErrCorrupt)
	// ErrVersion reports an intact header of another format version. The file is
	// not damaged, and the caller must not modify it.
	ErrVersion = errors.New("unsupported format version")
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Format describes the frames of one kind of file.
type Format struct {
	// Kind distinguishes files of different purposes; an ASCII letter by convention.
	Kind byte
	// Version is the version of the payload encoding, starting at 1.
	Version byte
	// MaxPayloadSize limits the payload size in bytes.
	MaxPayloadSize int
}

// Header is a verified frame header.
type Header struct {
	Sequence    uint64
	PayloadSize int
	checksum    uint32
}

// Frame is a verified frame.
type Frame struct {
	// Offset is the position of the header in the file.
	Offset   int64
	Sequence uint64
	Payload  []byte
	// IsResynchronized is set by Scan on every frame after a damaged header. Such
	// a frame was located by searching, so it could be part of another frame's
	// payload. A caller that stores untrusted payloads must authenticate it.
	IsResynchronized bool
}

// End returns the offset of the first byte after the frame.
func (r Frame) End() int64 { return r.Offset + HeaderSize + int64(len(r.Payload)) }

// Append appends one frame to buffer. It panics if payload exceeds MaxPayloadSize.
func (f Format) Append(buffer []byte, sequence uint64, payload []byte) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, HeaderSize+len(payload))
	buffer = append(buffer[:start+HeaderSize], payload...)
	f.PutHeader(buffer[start:], sequence)
	return buffer
}

// PutHeader overwrites frame[:HeaderSize] with the header for the payload
// frame[HeaderSize:]. It panics if the payload exceeds MaxPayloadSize.
func (f Format) PutHeader(frame []byte, sequence uint64) {
	payload := frame[HeaderSize:]
	if len(payload) > f.MaxPayloadSize {
		panic(fmt.Sprintf("frame: payload size %d exceeds MaxPayloadSize %d", len(payload), f.MaxPayloadSize))
	}
	copy(frame, magic)
	frame[2], frame[3] = f.Kind, f.Version
	binary.BigEndian.PutUint32(frame[4:], uint32(len(payload)))
	binary.BigEndian.PutUint64(frame[8:], sequence)
	binary.BigEndian.PutUint32(frame[16:], crc32.Checksum(payload, castagnoliTable))
	binary.BigEndian.PutUint32(frame[20:], crc32.Checksum(frame[:20], castagnoliTable))
}

// ParseHeader verifies the header at the start of data.
func (f Format) ParseHeader(data []byte) (Header, error) {
	if len(data) < HeaderSize {
		return Header{}, ErrTruncated
	}
	if string(data[:2]) != magic || binary.BigEndian.Uint32(data[20:]) != crc32.Checksum(data[:20], castagnoliTable) {
		return Header{}, fmt.Errorf("%w: header checksum mismatch", ErrCorrupt)
	}
	if data[2] != f.Kind {
		return Header{}, fmt.Errorf("%w: kind is %q, expected %q", ErrCorrupt, data[2], f.Kind)
	}
	if data[3] != f.Version {
		return Header{}, fmt.Errorf("%w %d for frame kind %q, expected %d", ErrVersion, data[3], f.Kind, f.Version)
	}
	size := binary.BigEndian.Uint32(data[4:])
	if int64(size) > int64(f.MaxPayloadSize) {
		return Header{}, fmt.Errorf("%w: payload size %d exceeds %d", ErrCorrupt, size, f.MaxPayloadSize)
	}
	return Header{
		Sequence:    binary.BigEndian.Uint64(data[8:]),
		PayloadSize: int(size),
		checksum:    binary.BigEndian.Uint32(data[16:]),
	}, nil
}

// Decode verifies the frame at the start of data. The payload aliases data,
// and the next frame starts at data[result.End():].
func (f Format) Decode(data []byte) (Frame, error) {
	header, err := f.ParseHeader(data)
	if err != nil {
		return Frame{}, err
	}
	if len(data)-HeaderSize < header.PayloadSize {
		return Frame{}, ErrTruncated
	}
	return header.verifyPayload(0, slices.Clip(data[HeaderSize:HeaderSize+header.PayloadSize]))
}

// ReadHeaderAt reads and verifies the header at offset.
func (f Format) ReadHeaderAt(file io.ReaderAt, offset int64) (Header, error) {
	var data [HeaderSize]byte
	if err := ReadFullAt(file, data[:], offset); err != nil {
		return Header{}, err
	}
	return f.ParseHeader(data[:])
}

// ReadAt reads and verifies the frame at offset. The payload reuses buffer,
// which may be nil, if its capacity suffices.
func (f Format) ReadAt(file io.ReaderAt, offset int64, buffer []byte) (Frame, error) {
	header, err := f.ReadHeaderAt(file, offset)
	if err != nil {
		return Frame{}, err
	}
	return header.readPayload(file, offset, buffer)
}

// ReadFullAt fills data from offset. It returns ErrTruncated if the file ends first.
func ReadFullAt(file io.ReaderAt, data []byte, offset int64) error {
	count, err := file.ReadAt(data, offset)
	if count == len(data) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return ErrTruncated
	}
	return err
}

func (h Header) readPayload(file io.ReaderAt, offset int64, buffer []byte) (Frame, error) {
	payload := slices.Grow(buffer[:0], h.PayloadSize)[:h.PayloadSize]
	if err := ReadFullAt(file, payload, offset+HeaderSize); err != nil {
		return Frame{}, err
	}
	return h.verifyPayload(offset, payload)
}

func (h Header) verifyPayload(offset int64, payload []byte) (Frame, error) {
	if crc32.Checksum(payload, castagnoliTable) != h.checksum {
		return Frame{}, fmt.Errorf("%w: payload checksum mismatch in sequence %d", ErrCorrupt, h.Sequence)
	}
	return Frame{Offset: offset, Sequence: h.Sequence, Payload: payload}, nil
}
