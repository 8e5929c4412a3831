package vfs

import (
	"errors"
	"io"
	"syscall"
)

// sectorSize is the unit in which the page cache reads. Only a write of a whole one needs no read.
const sectorSize = 4096

// ReadBadSectorsAsZeros returns directory with files in which a sector that gives EIO twice reads
// as zeros. It is for files with checksums, whose owner recovers from other damage. With
// shouldOverwrite, the zeros are also written, so that the old contents cannot return later.
func ReadBadSectorsAsZeros(directory FS, shouldOverwrite bool) FS {
	return zeroingDirectory{directory, shouldOverwrite}
}

type zeroingDirectory struct {
	FS
	shouldOverwrite bool
}

func (d zeroingDirectory) Open(name string) (File, error) { return d.wrapFile(d.FS.Open(name)) }

func (d zeroingDirectory) OpenOrCreate(name string) (File, error) {
	return d.wrapFile(d.FS.OpenOrCreate(name))
}

func (d zeroingDirectory) wrapFile(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return zeroingFile{file, d.shouldOverwrite}, nil
}

type zeroingFile struct {
	File
	shouldOverwrite bool
}

func (f zeroingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if !errors.Is(err, syscall.EIO) {
		return count, err
	}
	size, err := f.Size()
	for count = 0; count < len(buffer) && err == nil; {
		position := offset + int64(count)
		if position >= size {
			return count, io.EOF
		}
		start := position - position%sectorSize
		sector := make([]byte, min(sectorSize, size-start))
		if err = f.readSector(sector, start); err == nil {
			count += copy(buffer[count:], sector[position-start:])
		}
	}
	return count, err
}

func (f zeroingFile) readSector(sector []byte, start int64) error {
	if count, err := f.File.ReadAt(sector, start); count == len(sector) {
		return nil
	} else if !errors.Is(err, syscall.EIO) {
		return err
	}
	clear(sector)
	if !f.shouldOverwrite {
		return nil
	}
	if _, err := f.WriteAt(sector, start); err != nil {
		return err
	}
	return f.Sync()
}
