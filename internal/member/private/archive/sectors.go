package archive

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

var errBadSector = fmt.Errorf("%w: a sector is unreadable", framing.ErrCorrupt)

// checkedDirectory reports a bad sector of its files as errBadSector, which their readers handle
// like a wrong checksum. A sector is bad if it gives EIO both before and after the device has served
// another read. Any other EIO is an outage, for which nothing must be discarded.
type checkedDirectory struct {
	vfs.FS

	// root is the archive's directory.
	root vfs.FS
}

func newCheckedDirectory(root vfs.FS) vfs.FS { return checkedDirectory{root, root} }

// Sub implements vfs.FS.
func (d checkedDirectory) Sub(name string) (vfs.FS, error) {
	directory, err := d.FS.Sub(name)
	return checkedDirectory{directory, d.root}, err
}

// Open implements vfs.FS.
func (d checkedDirectory) Open(name string) (vfs.File, error) { return d.wrapFile(d.FS.Open(name)) }

// OpenOrCreate implements vfs.FS.
func (d checkedDirectory) OpenOrCreate(name string) (vfs.File, error) {
	return d.wrapFile(d.FS.OpenOrCreate(name))
}

func (d checkedDirectory) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return checkedFile{file, d.root}, nil
}

type checkedFile struct {
	vfs.File

	root vfs.FS
}

// ReadAt implements io.ReaderAt.
func (f checkedFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if !errors.Is(err, syscall.EIO) {
		return count, err
	}
	if isDeviceReadable(f.root) {
		if count, err = f.File.ReadAt(data, offset); !errors.Is(err, syscall.EIO) {
			return count, err
		}
		if isDeviceReadable(f.root) {
			return count, errBadSector
		}
	}
	// The cause is not wrapped, because the key index discards a file at any EIO.
	return count, fmt.Errorf("the archive's disk is unreadable: %s", err.Error())
}

// WriteAt implements io.WriterAt. The kernel reads a sector of which a write covers only a part.
func (f checkedFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if errors.Is(err, syscall.EIO) && slices.ContainsFunc([]int64{offset, offset + int64(len(data)) - 1}, func(position int64) bool {
		_, readErr := f.ReadAt(make([]byte, 1), position)
		return errors.Is(readErr, errBadSector)
	}) {
		err = errBadSector
	}
	return count, err
}

// isDeviceReadable bypasses the page cache, and tries the first two sectors of each data file.
func isDeviceReadable(root vfs.FS) bool {
	return slices.ContainsFunc([]string{CommitFileName, logFileName}, func(name string) bool {
		file, err := root.Open(name)
		if err != nil {
			return false
		}
		defer file.Close()
		buffer := make([]byte, 1)
		return file.DiscardCache() == nil && (framing.ReadFullAt(file, buffer, 0) == nil || framing.ReadFullAt(file, buffer, vfs.SectorSize) == nil)
	})
}

// zeroBadSectors replaces a small file of a checkedDirectory if it has bad sectors, in which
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

// zeroingReader reads each bad sector of a checkedFile as zeros.
type zeroingReader struct {
	file         io.ReaderAt
	hasBadSector bool
}

// ReadAt implements io.ReaderAt.
func (r *zeroingReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(data, offset)
	if !errors.Is(err, errBadSector) {
		return count, err
	}
	for count = 0; count < len(data); {
		position := offset + int64(count)
		sector := data[count:min(len(data), count+int(vfs.SectorSize-position%vfs.SectorSize))]
		if size, err := r.file.ReadAt(sector, position); errors.Is(err, errBadSector) {
			clear(sector)
			r.hasBadSector = true
		} else if err != nil {
			return count + size, err
		}
		count += len(sector)
	}
	return count, nil
}
