package transport

// Only the first record of a public frame passes through TLS. The others have the header and the size of
// TLS records, so that middleboxes accept them, but hold the body in clear and then a checksum.
// The writer thus neither encrypts nor copies a body that thousands of connections share.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"meridian.example/meridian/internal/node"
)

const (
	// publicFlag marks a public frame in its length field.
	publicFlag = 1 << 31
	// firstBodySize is the part of a frame's body in its first record.
	firstBodySize = maxRecordPayload - node.FrameHeaderSize
)

// errDamagedRecord ends a connection like a failure of TLS. TCP's checksum lets some damage pass, which the
// handler would otherwise attribute to the peer.
var errDamagedRecord = errors.New("a record of a public frame was damaged in transit")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type (
	publicHeader  [recordHeaderSize]byte
	publicTrailer [recordOverhead - recordHeaderSize]byte
)

func newPublicHeader(payloadSize int) publicHeader {
	const applicationData, legacyVersion = 23, 3
	size := payloadSize + len(publicTrailer{})
	return publicHeader{applicationData, legacyVersion, legacyVersion, byte(size >> 8), byte(size)}
}

func newPublicTrailer(payload []byte) (trailer publicTrailer) {
	binary.BigEndian.PutUint32(trailer[:], crc32.Checksum(payload, castagnoliTable))
	return trailer
}

// writePublicRecords adds data to the current batch, and refers to it until the batch ends.
func (s *socket) writePublicRecords(data []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.missingSize -= GetWireSize(len(data))
	for payload := range slices.Chunk(data, maxRecordPayload) {
		header, trailer := newPublicHeader(len(payload)), newPublicTrailer(payload)
		if err := s.copyToBatch(header[:]); err != nil {
			return err
		}
		s.segments, s.endsInOutput = append(s.segments, payload), false
		if err := s.copyToBatch(trailer[:]); err != nil {
			return err
		}
	}
	return nil
}

// readPublicRecords fills data from source, the stream below TLS. TLS has not read ahead in it,
// because socket.Read ends at each record.
func readPublicRecords(source io.Reader, data []byte) error {
	var overhead struct {
		header  publicHeader
		trailer publicTrailer
	}
	for payload := range slices.Chunk(data, maxRecordPayload) {
		for _, part := range [...][]byte{overhead.header[:], payload, overhead.trailer[:]} {
			if _, err := io.ReadFull(source, part); err != nil {
				return err
			}
			if overhead.header != newPublicHeader(len(payload)) {
				return errDamagedRecord
			}
		}
		if overhead.trailer != newPublicTrailer(payload) {
			return errDamagedRecord
		}
	}
	return nil
}
