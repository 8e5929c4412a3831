package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

const (
	offsetsPerPage = 64
	offsetPageSize = framing.HeaderSize + 8*offsetsPerPage
	unknownOffset  = -1
)

// offsetPage caches the frame offsets of consecutive blocks of one segment. All
// copies of a block have the same size, so an offset never changes, and an
// unknown one follows from the previous frame's header. Pages can therefore be
// lost, torn or overwritten with older versions, and need no lock or fsync.
type offsetPage struct {
	firstHeight uint64
	// biasedOffsets holds offset+1, so that the zero value is unknownOffset.
	biasedOffsets [offsetsPerPage]int64
}

func (p *offsetPage) getOffset(height uint64) int64 { return p.biasedOffsets[height-p.firstHeight] - 1 }

func (p *offsetPage) setOffset(height uint64, offset int64) {
	p.biasedOffsets[height-p.firstHeight] = offset + 1
}

// moveTo makes p the page of height, clearing it unless it is that page already.
func (p *offsetPage) moveTo(g segment, height uint64) {
	if firstHeight := height - (height-g.first)%offsetsPerPage; p.firstHeight != firstHeight {
		*p = offsetPage{firstHeight: firstHeight}
	}
}

func (p *offsetPage) getFileOffset(g segment) int64 {
	return int64((p.firstHeight - g.first) / offsetsPerPage * offsetPageSize)
}

// isDamage identifies the errors that prove stored bytes wrong or missing.
func isDamage(err error) bool {
	return errors.Is(err, framing.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

// loadOffsetPage returns what is known of the page of height. An unreadable page
// is an empty one.
func (s *Store) loadOffsetPage(g segment, height uint64) (page offsetPage) {
	page.moveTo(g, height)
	if tail := &s.published.Load().tailPage; tail.firstHeight == page.firstHeight {
		page = *tail
	} else if g.hasOffsetsFile() {
		s.readOffsetPage(g, &page)
	}
	if page.firstHeight == g.first {
		page.setOffset(g.first, 0)
	}
	return page
}

func (s *Store) readOffsetPage(g segment, page *offsetPage) {
	file, err := s.directory.Open(s.getSegmentName(g, offsetsSuffix))
	if err != nil {
		return
	}
	defer file.Close()
	stored, err := offsetFormat.ReadAt(file, page.getFileOffset(g), nil)
	if err != nil || stored.Sequence != page.firstHeight || len(stored.Payload) != offsetFormat.MaxPayloadSize {
		return
	}
	for index := range page.biasedOffsets {
		page.biasedOffsets[index] = max(0, int64(binary.BigEndian.Uint64(stored.Payload[8*index:])))
	}
}

func (s *Store) writeOffsetPage(g segment, page offsetPage) error {
	if !g.hasOffsetsFile() {
		return nil
	}
	frame := make([]byte, framing.HeaderSize, offsetPageSize)
	for _, biasedOffset := range page.biasedOffsets {
		frame = binary.BigEndian.AppendUint64(frame, uint64(biasedOffset))
	}
	offsetFormat.PutHeader(frame, page.firstHeight)
	return vfs.WriteFileAt(s.directory, s.getSegmentName(g, offsetsSuffix), frame, page.getFileOffset(g))
}

// damagedHeaderError reports the block whose frame header hides later offsets.
type damagedHeaderError struct {
	height uint64
	cause  error
}

func (e *damagedHeaderError) Error() string {
	return fmt.Sprintf("offset is unknown until block %d is repaired: %v", e.height, e.cause)
}

func (e *damagedHeaderError) Unwrap() error { return e.cause }

// findOffset returns the offset of the frame of height in file, the blocks of g.
// If the offset is unknown, it follows the frame headers from the nearest known
// one and rewrites the pages on the way.
func (s *Store) findOffset(g segment, file vfs.File, height uint64) (int64, error) {
	page, current := s.loadOffsetPage(g, height), height
	for ; page.getOffset(current) == unknownOffset; current-- {
		if current == page.firstHeight {
			page = s.loadOffsetPage(g, current-1)
		}
	}
	for current < height {
		offset := page.getOffset(current)
		header, err := BlockFormat.ReadHeaderAt(file, offset)
		if err == nil {
			err = checkSequence(header.Sequence, current)
		}
		if err != nil {
			return 0, &damagedHeaderError{current, err}
		}
		if current++; current == page.firstHeight+offsetsPerPage {
			page = s.loadOffsetPage(g, current)
		}
		page.setOffset(current, offset+framing.HeaderSize+int64(header.PayloadSize))
		if (current == height || current+1 == page.firstHeight+offsetsPerPage) && s.getWriteError() == nil {
			// The next write reports a failure; this read does not depend on the page.
			_ = s.recordFailure(s.writeOffsetPage(g, page))
		}
	}
	return page.getOffset(height), nil
}

func checkSequence(sequence, expectedHeight uint64) error {
	if sequence != expectedHeight {
		return fmt.Errorf("%w: height is %d, expected %d", framing.ErrCorrupt, sequence, expectedHeight)
	}
	return nil
}
