package vfs

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"meridian.example/meridian/internal/storage/framing"
)

// ErrBadSector is the error of a file of NewCheckedDirectory for an unreadable sector.
var ErrBadSector = fmt.Errorf("%w: a sector is unreadable", framing.ErrCorrupt)

// checkedDirectory reports a bad sector of its files as ErrBadSector, which their readers handle
// like a wrong checksum. A sector is bad if it gives EIO both before and after the device has served
// another read. Any other EIO is an outage, for which nothing must be discarded.
type checkedDirectory struct {
	FS

	isDeviceReadable func() bool
}

// NewCheckedDirectory wraps directory, so that EIO becomes ErrBadSector while isDeviceReadable returns true.
func NewCheckedDirectory(directory FS, isDeviceReadable func() bool) FS {
	return checkedDirectory{directory, isDeviceReadable}
}

// Sub implements FS.
func (d checkedDirectory) Sub(name string) (FS, error) {
	directory, err := d.FS.Sub(name)
	return checkedDirectory{directory, d.isDeviceReadable}, err
}

// Open implements FS.
func (d checkedDirectory) Open(name string) (File, error) { return d.wrapFile(d.FS.Open(name)) }

// OpenOrCreate implements FS.
func (d checkedDirectory) OpenOrCreate(name string) (File, error) {
	return d.wrapFile(d.FS.OpenOrCreate(name))
}

func (d checkedDirectory) wrapFile(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return checkedFile{file, d.isDeviceReadable}, nil
}

type checkedFile struct {
	File

	isDeviceReadable func() bool
}

// ReadAt implements io.ReaderAt.
func (f checkedFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if !errors.Is(err, syscall.EIO) {
		return count, err
	}
	if f.isDeviceReadable() {
		if count, err = f.File.ReadAt(data, offset); !errors.Is(err, syscall.EIO) {
			return count, err
		}
		if f.isDeviceReadable() {
			return count, ErrBadSector
		}
	}
	// The cause is not wrapped, because a hash index may discard a file at any EIO.
	return count, fmt.Errorf("the disk is unreadable: %s", err.Error())
}

// WriteAt implements io.WriterAt. The kernel reads a sector of which a write covers only a part.
func (f checkedFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if errors.Is(err, syscall.EIO) && slices.ContainsFunc([]int64{offset, offset + int64(len(data)) - 1}, func(position int64) bool {
		_, readErr := f.ReadAt(make([]byte, 1), position)
		return errors.Is(readErr, ErrBadSector)
	}) {
		err = ErrBadSector
	}
	return count, err
}

// IsDeviceReadable bypasses the page cache, and tries the first two sectors of each of fileNames.
func IsDeviceReadable(directory FS, fileNames ...string) bool {
	return slices.ContainsFunc(fileNames, func(name string) bool {
		file, err := directory.Open(name)
		if err != nil {
			return false
		}
		defer file.Close()
		buffer := make([]byte, 1)
		return file.DiscardCache() == nil && (framing.ReadFullAt(file, buffer, 0) == nil || framing.ReadFullAt(file, buffer, SectorSize) == nil)
	})
}
