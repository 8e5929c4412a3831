package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/storage/framing"
)

// A frame is stored identically in both copies of a file (mirror.go). Its sequence
// number is its offset.
var frameFormat = framing.Format{Kind: 'O', Version: FormatVersion, MaxPayloadSize: 128 << 10}

// earlierVersions are those that can occur after the first frame of a log, and anywhere in the history.
var earlierVersions = []uint8{2, 5, 6}

const writeBufferSize = 64 << 10

// frame is a decoded frame.
type frame struct {
	*content
	offset, end int64
	// isDegraded means that one of the copies is damaged.
	isDegraded bool
}

// frameReader reads one file of one format version.
type frameReader struct {
	file     io.ReaderAt
	fileName string
	format   framing.Format
	decode   func([]byte) (*content, error)
}

func newFrameReader(file io.ReaderAt, fileName string) frameReader {
	return frameReader{file: file, fileName: fileName, format: frameFormat, decode: decodeContent}
}

// readFrame returns framing.ErrCorrupt if no intact copy starts at offset, or if the
// file ends inside the frame.
func (r frameReader) readFrame(offset int64) (frame, error) {
	first, firstErr := r.readCopy(0, offset)
	intact, err := r.readCopy(1, offset)
	isDegraded := firstErr != nil || err != nil || !bytes.Equal(first.Payload, intact.Payload)
	switch {
	case err == nil:
	case firstErr == nil:
		var lastByte [1]byte
		if err := framing.ReadFullAt(r.file, lastByte[:], getFileSize(first.End())-1); errors.Is(err, framing.ErrTruncated) {
			return frame{}, err
		}
		intact = first
	case errors.Is(err, framing.ErrCorrupt):
		return frame{}, firstErr // A read error of either copy must not pass for a torn tail.
	default:
		return frame{}, err
	}
	decoded, err := r.decode(intact.Payload)
	return frame{content: decoded, offset: offset, end: intact.End(), isDegraded: isDegraded}, err
}

func (r frameReader) readCopy(copyIndex int, offset int64) (framing.Frame, error) {
	found, err := r.format.ReadAt(copyReader{r.file, copyIndex}, offset, nil)
	for _, version := range earlierVersions {
		if format := r.format; errors.Is(err, framing.ErrVersion) && (offset > 0 || r.fileName == historyFileName) {
			format.Version = version
			found, err = format.ReadAt(copyReader{r.file, copyIndex}, offset, nil)
		}
	}
	if err == nil && found.Sequence != uint64(offset) {
		err = framing.ErrCorrupt
	}
	return found, err
}

func isHeader(c *content) bool { return c.Header != nil }

// readDurableFrame reads a frame that is known to be acknowledged and to satisfy isExpected.
func (r frameReader) readDurableFrame(offset int64, isExpected func(*content) bool) (frame, error) {
	read, err := r.readFrame(offset)
	if errors.Is(err, framing.ErrCorrupt) || err == nil && !isExpected(read.content) {
		err = ErrDamaged
	}
	if err != nil {
		return frame{}, fmt.Errorf("read outbox file %q at offset %d: %w", r.fileName, offset, err)
	}
	return read, nil
}

// extent locates the frame of a request in a file.
type extent struct{ offset, end int64 }

// locatedRequest is a request and the offset at which history.findRequest finds it.
type locatedRequest struct {
	*Request
	offset int64
}

// readRequests reads the acknowledged request at offset, or all those of a legacyGroup.
func (r frameReader) readRequests(offset int64) (_ []locatedRequest, end int64, _ error) {
	read, err := r.readDurableFrame(offset, func(c *content) bool { return c.Request != nil || isLegacyGroup(c) })
	if err != nil {
		return nil, 0, err
	} else if read.Group != nil {
		return r.convertGroup(read.Group, read.end)
	}
	return []locatedRequest{{read.Request, offset}}, read.end, nil
}

// visitRequests passes each request of a history of size bytes to visit, with the offset of the
// readRequests that returned it.
func (r frameReader) visitRequests(size int64, visit func(request *Request, offset int64) error) error {
	for offset := int64(0); offset < size; {
		requests, end, err := r.readRequests(offset)
		for index := 0; index < len(requests) && err == nil; index++ {
			err = visit(requests[index].Request, offset)
		}
		if err != nil {
			return err
		}
		offset = end
	}
	return nil
}

// frameWriter appends frames through a bounded buffer. flush reports the first error.
type frameWriter struct {
	file io.WriterAt
	// end is the offset of the next frame.
	end    int64
	buffer []byte
	err    error
}

func (w *frameWriter) writeFrame(added content) {
	size := len(w.buffer)
	w.buffer = frameFormat.Append(w.buffer, uint64(w.end), codec.Marshal(&added))
	w.end += int64(len(w.buffer) - size)
	if len(w.buffer) >= writeBufferSize {
		w.err = w.flush()
	}
}

// writtenFrame is what this process has written at offset.
type writtenFrame struct {
	offset  int64
	payload []byte
}

func (w *frameWriter) writeCommit(commit content) writtenFrame {
	for _, run := range commit.Commit.Cursor.Runs {
		w.writeFrame(content{Run: &run})
	}
	written := writtenFrame{offset: w.end, payload: codec.Marshal(&commit)}
	w.writeFrame(commit)
	return written
}

func (w *frameWriter) writeRequest(request *Request) extent {
	offset := w.end
	w.writeFrame(content{Request: request})
	return extent{offset, w.end}
}

func (w *frameWriter) flush() error {
	if w.err == nil && len(w.buffer) > 0 {
		w.err = writeCopies(w.file, w.buffer, w.end-int64(len(w.buffer)))
	}
	w.buffer = w.buffer[:0]
	return w.err
}
