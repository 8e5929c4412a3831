package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/node"
)

// MaxFrameSize bounds the body of a frame, whatever a Handler allows.
const MaxFrameSize = 64 << 20

const (
	maxRecordPayload = 16 << 10
	recordHeaderSize = 5
	// recordOverhead is a TLS 1.3 record's header, content type and AEAD tag.
	recordOverhead = recordHeaderSize + 1 + 16
)

// GetWireSize returns the TCP payload size of a frame whose Size is frameSize.
func GetWireSize(frameSize int) int {
	return frameSize + recordOverhead*((frameSize+maxRecordPayload-1)/maxRecordPayload)
}

// writeFrame writes frame as full TLS records and one remainder. Frames never
// share a record, so the record sizes depend on frame.Size() alone: neither on
// timing nor on the split between Prefix and Body. It returns the end of a public
// frame's body, which the caller must pass to writePublicRecords.
func writeFrame(stream io.Writer, frame node.Frame) (publicData []byte, err error) {
	lengthField := uint32(frame.Size() - node.FrameHeaderSize)
	if frame.IsPublic && !frame.IsPooled && len(frame.Prefix) == 0 && len(frame.Body) > firstBodySize {
		lengthField, frame.Body, publicData = lengthField|publicFlag, frame.Body[:firstBodySize], frame.Body[firstBodySize:]
	}
	scratch := acquireScratch(maxRecordPayload)
	defer releaseScratch(scratch)
	defer clear((*scratch)[:min(frame.Size(), maxRecordPayload)])

	record := (*scratch)[:0]
	record = append(record, byte(frame.Kind))
	record = binary.BigEndian.AppendUint32(record, lengthField)
	prefix, body := frame.Prefix, frame.Body
	for len(record) > 0 || len(prefix) > 0 {
		record, prefix = fillRecord(record, prefix)
		record, body = fillRecord(record, body)
		if _, err := stream.Write(record); err != nil {
			return nil, err
		}
		record = record[:0]
	}
	if len(body) > 0 {
		_, err = stream.Write(body)
	}
	return publicData, err
}

func fillRecord(record, data []byte) (filled, remainder []byte) {
	count := min(len(data), maxRecordPayload-len(record))
	return append(record, data[:count]...), data[count:]
}

// frameReader decodes frames from an untrusted stream.
type frameReader struct {
	// publicSource is the stream below source.
	source, publicSource io.Reader
	getLimit             func(node.Kind) int
	// expectBody is called with 0 after a frame's first byte, and with the size of
	// its body after the header.
	expectBody func(size int)
	header     [node.FrameHeaderSize]byte
}

// readFrame returns the next frame. Its body comes from node.AcquireBuffer. The
// error is io.EOF only if the stream ends between frames.
func (r *frameReader) readFrame() (node.Kind, []byte, error) {
	count, err := io.ReadAtLeast(r.source, r.header[:], 1)
	if err != nil {
		return 0, nil, err
	}
	r.expectBody(0)
	if err := r.readRemainder(r.header[count:]); err != nil {
		return 0, nil, err
	}
	kind, size := node.Kind(r.header[0]), binary.BigEndian.Uint32(r.header[1:])
	isPublic := size&publicFlag != 0
	size &^= publicFlag
	limit := min(r.getLimit(kind), MaxFrameSize)
	if limit < 0 {
		return 0, nil, fmt.Errorf("%w: kind %d is not allowed", ErrFrameRefused, kind)
	}
	if size > uint32(limit) {
		return 0, nil, fmt.Errorf("%w: kind %d has %d bytes, limit is %d", ErrFrameRefused, kind, size, limit)
	}
	r.expectBody(int(size))
	body := node.AcquireBuffer(int(size))
	encryptedSize := len(body)
	if isPublic {
		encryptedSize = min(encryptedSize, firstBodySize)
	}
	if err = r.readRemainder(body[:encryptedSize]); err == nil && encryptedSize < len(body) {
		err = r.explainIncomplete(readPublicRecords(r.publicSource, body[encryptedSize:]))
	}
	if err != nil {
		node.ReleaseBuffer(body)
		return 0, nil, err
	}
	return kind, body, nil
}

func (r *frameReader) readRemainder(buffer []byte) error {
	_, err := io.ReadFull(r.source, buffer)
	return r.explainIncomplete(err)
}

func (r *frameReader) explainIncomplete(err error) error {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("incomplete frame of kind %d: %w", r.header[0], err)
	}
	return nil
}
