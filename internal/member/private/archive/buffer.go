package archive

import (
	"errors"
	"io"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
)

const readBufferSize = 16 << 10

// bufferedFile keeps the aligned part of the file that it has read last.
type bufferedFile struct {
	vfs.File

	buffer []byte
	start  int64
}

// addReadBuffer returns a log for one goroutine that reads many neighboring items, in either
// direction. All of them must be committed before the call.
func (l itemLog) addReadBuffer() itemLog { return itemLog{&bufferedFile{File: l.File}} }

// ReadAt implements io.ReaderAt.
func (f *bufferedFile) ReadAt(data []byte, offset int64) (count int, err error) {
	for count < len(data) {
		position := offset + int64(count)
		if position < f.start || position >= f.start+int64(len(f.buffer)) {
			if err := f.fillBuffer(position); errors.Is(err, vfs.ErrBadSector) {
				return f.File.ReadAt(data, offset) // The sector may lie outside data.
			} else if err != nil {
				return count, err
			}
		}
		count += copy(data[count:], f.buffer[position-f.start:])
	}
	return count, nil
}

func (f *bufferedFile) fillBuffer(position int64) error {
	f.start, f.buffer = position-position%readBufferSize, slices.Grow(f.buffer[:0], readBufferSize)
	size, err := f.File.ReadAt(f.buffer[:readBufferSize], f.start)
	if err == nil || errors.Is(err, io.EOF) && position < f.start+int64(size) {
		f.buffer, err = f.buffer[:size], nil
	}
	return err
}
