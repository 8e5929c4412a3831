package backup

import (
	"errors"
	"io"
	"io/fs"

	"meridian.example/meridian/internal/storage/vfs"
)

// joinedDirectory opens the parts of a split file as one file, which supports only ReadAt, Size and Close.
type joinedDirectory struct{ vfs.FS }

type joinedFile struct {
	vfs.File  // the first part
	directory vfs.FS
	name      string
	partSize  int64
}

func (d joinedDirectory) Open(name string) (vfs.File, error) {
	first, err := d.FS.Open(formatPartName(name, 0))
	if err != nil {
		return d.FS.Open(name)
	}
	partSize, err := first.Size()
	if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	return joinedFile{first, d.FS, name, max(partSize, 1)}, nil
}

func (f joinedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) && err == nil {
		position := offset + int64(count)
		partOffset := position % f.partSize
		err = vfs.ReadSection(f.directory, formatPartName(f.name, position-partOffset), func(part *io.SectionReader) error {
			readCount, err := part.ReadAt(buffer[count:min(len(buffer), count+int(f.partSize-partOffset))], partOffset)
			count += readCount
			return err
		})
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = io.EOF
	}
	return count, err
}

func (f joinedFile) Size() (size int64, err error) {
	for partSize := f.partSize; partSize == f.partSize && err == nil; size += partSize {
		partSize = 0
		err = vfs.ReadSection(f.directory, formatPartName(f.name, size), func(part *io.SectionReader) error {
			partSize = part.Size()
			return nil
		})
	}
	return size, vfs.IgnoreNotExist(err)
}
