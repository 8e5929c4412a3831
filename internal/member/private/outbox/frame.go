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

var version2Format = framing.Format{Kind: frameFormat.Kind, Version: 2, MaxPayloadSize: frameFormat.MaxPayloadSize}

// timedSubmissionFormat is that of the frames with content.SubmittedAt, in the log and in the history.
var timedSubmissionFormat = framing.Format{Kind: frameFormat.Kind, Version: 5, MaxPayloadSize: frameFormat.MaxPayloadSize}

// provedSubmissionFormat is that of the frames with content.Inclusion.
var provedSubmissionFormat = framing.Format{Kind: frameFormat.Kind, Version: 6, MaxPayloadSize: frameFormat.MaxPayloadSize}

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
	return frameReader{file: file, fileName: fileName, format: getFormat(fileName == historyFileName), decode: decodeContent}
}

func getFormat(isHistory bool) framing.Format {
	if isHistory {
		return version2Format
	}
	return frameFormat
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
	for _, format := range [...]framing.Format{timedSubmissionFormat, provedSubmissionFormat} {
		if errors.Is(err, framing.ErrVersion) && offset > 0 {
			found, err = format.ReadAt(copyReader{r.file, copyIndex}, offset, nil)
		}
	}
	if err == nil && found.Sequence != uint64(offset) {
		err = framing.ErrCorrupt
	}
	return found, err
}

func isHeader(c *content) bool     { return c.Header != nil }
func isRequest(c *content) bool    { return c.Request != nil }
func isSubmission(c *content) bool { return c.Submission != nil }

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

// extent locates the frames of a request in a file.
type extent struct {
	offset, end       int64
	submissionOffsets []int64
}

// readRequest reads an acknowledged request with its submissions.
func (r frameReader) readRequest(offset int64) (*Request, extent, error) {
	read, err := r.readDurableFrame(offset, isRequest)
	if err != nil {
		return nil, extent{}, err
	}
	request, span := read.Request, extent{offset: offset, end: read.end}
	for len(request.Submissions) < request.SubmissionCount {
		read, err := r.readDurableFrame(span.end, isSubmission)
		if err != nil {
			return nil, extent{}, err
		}
		request.Submissions = append(request.Submissions, *read.Submission)
		span.submissionOffsets, span.end = append(span.submissionOffsets, read.offset), read.end
	}
	return request, span, nil
}

// frameWriter appends frames through a bounded buffer. flush reports the first error.
type frameWriter struct {
	file      io.WriterAt
	isHistory bool
	// end is the offset of the next frame.
	end    int64
	buffer []byte
	err    error
}

func (w *frameWriter) writeFrame(added content) {
	size, format := len(w.buffer), getFormat(w.isHistory)
	if added.Inclusion != nil {
		format = provedSubmissionFormat
	} else if added.SubmittedAt != 0 {
		format = timedSubmissionFormat
	}
	w.buffer = format.Append(w.buffer, uint64(w.end), codec.Marshal(&added))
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
	written := writtenFrame{offset: w.end, payload: codec.Marshal(&commit)}
	w.writeFrame(commit)
	return written
}

func (w *frameWriter) writeRequest(request *Request) extent {
	span := extent{offset: w.end, submissionOffsets: make([]int64, len(request.Submissions))}
	w.writeFrame(content{Request: request})
	for index, submission := range request.Submissions {
		span.submissionOffsets[index], submission.Distance = w.end, w.end-span.offset
		w.writeFrame(content{Submission: &submission, SubmittedAt: submission.SubmittedAt, Inclusion: submission.Inclusion})
	}
	span.end = w.end
	return span
}

func (w *frameWriter) flush() error {
	if w.err == nil && len(w.buffer) > 0 {
		w.err = writeCopies(w.file, w.buffer, w.end-int64(len(w.buffer)))
	}
	w.buffer = w.buffer[:0]
	return w.err
}
