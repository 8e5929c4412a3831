package outbox

import (
	"bytes"
	"errors"
	"io"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/storage/record"
)

// A frame stores one item as the same record in both copies of a file (mirror.go).
// The sequence number of the record is the frame's offset.
var recordFormat = record.Format{Kind: 'O', Version: FormatVersion, MaxPayloadSize: 128 << 10}

const writeBufferSize = 64 << 10

// frame is a decoded frame.
type frame struct {
	*item
	offset, end int64
	// isDegraded means that one of the copies is damaged.
	isDegraded bool
}

// readFrame returns record.ErrCorrupt if no intact copy starts at offset, or if the
// file ends inside the frame.
func readFrame(file io.ReaderAt, offset int64) (frame, error) {
	first, firstErr := readRecordCopy(file, 0, offset)
	intact, err := readRecordCopy(file, 1, offset)
	isDegraded := firstErr != nil || err != nil || !bytes.Equal(first.Payload, intact.Payload)
	switch {
	case err == nil:
	case firstErr == nil:
		var lastByte [1]byte
		if err := record.ReadFullAt(file, lastByte[:], getFileSize(first.End())-1); errors.Is(err, record.ErrTruncated) {
			return frame{}, err
		}
		intact = first
	case errors.Is(err, record.ErrCorrupt):
		return frame{}, firstErr // A read error of either copy must not pass for a torn tail.
	default:
		return frame{}, err
	}
	decoded, err := decodeItem(intact.Payload)
	return frame{item: decoded, offset: offset, end: intact.End(), isDegraded: isDegraded}, err
}

func readRecordCopy(file io.ReaderAt, copyIndex int, offset int64) (record.Record, error) {
	found, err := recordFormat.ReadAt(copyReader{file, copyIndex}, offset, nil)
	if err == nil && found.Sequence != uint64(offset) {
		err = record.ErrCorrupt
	}
	return found, err
}

// frameWriter appends frames through a bounded buffer. flush reports the first error.
type frameWriter struct {
	file io.WriterAt
	// end is the offset of the next frame.
	end    int64
	buffer []byte
	err    error
}

// writeItem returns the offset of the new frame.
func (w *frameWriter) writeItem(added item) int64 {
	encoded := recordFormat.Append(nil, uint64(w.end), codec.Marshal(&added))
	offset := w.end
	w.buffer, w.end = append(w.buffer, encoded...), offset+int64(len(encoded))
	if len(w.buffer) >= writeBufferSize {
		w.err = w.flush()
	}
	return offset
}

func (w *frameWriter) flush() error {
	if w.err == nil && len(w.buffer) > 0 {
		w.err = writeCopies(w.file, w.buffer, w.end-int64(len(w.buffer)))
	}
	w.buffer = w.buffer[:0]
	return w.err
}
