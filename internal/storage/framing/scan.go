package framing

import (
	"bytes"
	"errors"
	"io"
)

const searchWindowSize = 16 << 10

// Range is the byte range [Start, End) of a file.
type Range struct{ Start, End int64 }

// ScanResult describes the bytes that Scan did not return as frames.
type ScanResult struct {
	// End is the offset after the last intact frame, or the start offset if there
	// is none. Later bytes are a torn or damaged tail.
	End int64
	// Damaged lists the ranges before End that hold no intact frame.
	Damaged []Range
}

// Scan calls visit for every intact frame between the offsets start and end,
// in file order, and continues past damage. The payload is valid only during
// the call. If visit returns an error that matches ErrCorrupt, the frame counts
// as damage; any other error ends the scan, as do read errors and ErrVersion.
func (f Format) Scan(file io.ReaderAt, start, end int64, visit func(Frame) error) (ScanResult, error) {
	result := ScanResult{End: start}
	isResynchronized := false
	var buffer []byte
	for offset := start; offset+HeaderSize <= end; {
		header, err := f.ReadHeaderAt(file, offset)
		isSizeTrusted := err == nil && !isResynchronized
		nextOffset := offset + HeaderSize + int64(header.PayloadSize)
		if err == nil && nextOffset > end {
			err = ErrTruncated
		}
		if err == nil {
			var current Frame
			if current, err = header.readPayload(file, offset, buffer); err == nil {
				buffer, current.IsResynchronized = current.Payload, isResynchronized
				err = visit(current)
			}
		}
		isDamage := errors.Is(err, ErrCorrupt) || isResynchronized && errors.Is(err, ErrVersion)
		switch {
		case err == nil:
			if offset > result.End {
				result.Damaged = append(result.Damaged, Range{result.End, offset})
			}
			result.End = nextOffset
		case !isDamage:
			return result, err
		case !isSizeTrusted:
			isResynchronized = true
			if nextOffset, err = f.findHeader(file, offset+1, end); err != nil {
				return result, err
			}
		}
		offset = nextOffset
	}
	return result, nil
}

// findHeader returns the first offset from start that holds an intact header,
// or end if there is none.
func (f Format) findHeader(file io.ReaderAt, start, end int64) (int64, error) {
	prefix := []byte{magic[0], magic[1], f.Kind, f.Version}
	buffer := make([]byte, min(searchWindowSize, end-start))
	for ; start+HeaderSize <= end; start += searchWindowSize - HeaderSize + 1 {
		window := buffer[:min(searchWindowSize, end-start)]
		if err := ReadFullAt(file, window, start); err != nil {
			return 0, err
		}
		for index := 0; ; index++ {
			distance := bytes.Index(window[index:], prefix)
			if distance < 0 {
				break
			}
			index += distance
			if _, err := f.ParseHeader(window[index:]); err == nil {
				return start + int64(index), nil
			}
		}
	}
	return end, nil
}
