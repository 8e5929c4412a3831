package vfs

import (
	"errors"
	"io"
	"syscall"
)

const (
	// SectorSize is the unit in which the page cache reads. Only a write of a whole one needs no read.
	SectorSize = 4096
	// maxBadSectorCount tells bad sectors from an outage of the device, which can pass.
	maxBadSectorCount = 8
)

// SectorMask is a directory in whose files a few bad sectors read as zeros. It is for the recovery
// of files with checksums, whose owner also recovers from other damage. A sector is bad if it gives
// EIO twice while another of its file is readable. It is not safe for concurrent use.
type SectorMask struct {
	FS
	badSectors map[sectorID]bool
}

type sectorID struct {
	fileName string
	start    int64
}

// NewSectorMask wraps directory.
func NewSectorMask(directory FS) *SectorMask { return &SectorMask{directory, map[sectorID]bool{}} }

// Open implements FS.
func (m *SectorMask) Open(name string) (File, error) { return m.wrapFile(name, m.FS.Open) }

// OpenOrCreate implements FS.
func (m *SectorMask) OpenOrCreate(name string) (File, error) {
	return m.wrapFile(name, m.FS.OpenOrCreate)
}

func (m *SectorMask) wrapFile(name string, open func(string) (File, error)) (File, error) {
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return maskedFile{file, m, name}, nil
}

// OverwriteBadSectors durably writes the zeros that were read, so that the old contents cannot
// return. Call it only after the recovery has succeeded.
func (m *SectorMask) OverwriteBadSectors() error {
	for sector := range m.badSectors {
		file, err := m.FS.Open(sector.fileName)
		if err != nil {
			return err
		}
		size, err := file.Size()
		if err == nil {
			_, err = file.WriteAt(make([]byte, min(SectorSize, size-sector.start)), sector.start)
		}
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

type maskedFile struct {
	File
	mask *SectorMask
	name string
}

func (f maskedFile) ReadAt(buffer []byte, offset int64) (int, error) {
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
		start := position - position%SectorSize
		sector := make([]byte, min(SectorSize, size-start))
		if err = f.readSector(sector, start, size); err == nil {
			count += copy(buffer[count:], sector[position-start:])
		}
	}
	return count, err
}

func (f maskedFile) readSector(sector []byte, start, fileSize int64) error {
	id := sectorID{f.name, start}
	if f.mask.badSectors[id] {
		return nil
	}
	count, err := f.File.ReadAt(sector, start)
	if count == len(sector) {
		return nil
	}
	if !errors.Is(err, syscall.EIO) || len(f.mask.badSectors) == maxBadSectorCount || !f.hasReadableSector(fileSize) {
		return err
	}
	clear(sector)
	f.mask.badSectors[id] = true
	return nil
}

func (f maskedFile) hasReadableSector(fileSize int64) bool {
	for start := int64(0); start < min(fileSize, (maxBadSectorCount+1)*SectorSize); start += SectorSize {
		if count, _ := f.File.ReadAt(make([]byte, 1), start); count == 1 {
			return true
		}
	}
	return false
}
