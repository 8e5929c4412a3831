package archive

import (
	"errors"
	"io"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

func newCheckedDirectory(root vfs.FS) vfs.FS {
	return vfs.NewCheckedDirectory(root, func() bool { return vfs.IsDeviceReadable(root, CommitFileName, logFileName) })
}

// zeroBadSectors replaces a small file of newCheckedDirectory if it has bad sectors, in which
// no later write of less than a sector would succeed.
func zeroBadSectors(directory vfs.FS, name string) error {
	file, err := directory.Open(name)
	if err != nil {
		return vfs.IgnoreNotExist(err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	contents, reader := make([]byte, size), &zeroingReader{file: file}
	if err := framing.ReadFullAt(reader, contents, 0); err != nil || !reader.hasBadSector {
		return err
	}
	return vfs.ReplaceFile(directory, name, contents)
}

// zeroingReader reads each bad sector of a file of newCheckedDirectory as zeros.
type zeroingReader struct {
	file         io.ReaderAt
	hasBadSector bool
}

// ReadAt implements io.ReaderAt.
func (r *zeroingReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(data, offset)
	if !errors.Is(err, vfs.ErrBadSector) {
		return count, err
	}
	for count = 0; count < len(data); {
		position := offset + int64(count)
		sector := data[count:min(len(data), count+int(vfs.SectorSize-position%vfs.SectorSize))]
		if size, err := r.file.ReadAt(sector, position); errors.Is(err, vfs.ErrBadSector) {
			clear(sector)
			r.hasBadSector = true
		} else if err != nil {
			return count + size, err
		}
		count += len(sector)
	}
	return count, nil
}
