package memfs

import (
	"strings"
	"syscall"

	"meridian.example/meridian/internal/storage/vfs"
)

// BadRange is a part of each file with NameSuffix whose reads and partial writes fail with EIO,
// until one write covers all of it, or the file is truncated, renamed or replaced.
type BadRange struct {
	NameSuffix    string
	Start, End    int64
	IsOverwritten bool
}

// Wrap returns directory with the bad range, also in its subdirectories.
func (r *BadRange) Wrap(directory vfs.FS) vfs.FS { return badDirectory{directory, r} }

type badDirectory struct {
	vfs.FS
	*BadRange
}

func (d badDirectory) Sub(name string) (vfs.FS, error) {
	directory, err := d.FS.Sub(name)
	return d.Wrap(directory), err
}

func (d badDirectory) Open(name string) (vfs.File, error) { return d.wrapFile(name, d.FS.Open) }

func (d badDirectory) OpenOrCreate(name string) (vfs.File, error) {
	return d.wrapFile(name, d.FS.OpenOrCreate)
}

func (d badDirectory) Rename(oldName, newName string) error {
	d.IsOverwritten = d.IsOverwritten || strings.HasSuffix(newName, d.NameSuffix) || strings.HasSuffix(oldName, d.NameSuffix)
	return d.FS.Rename(oldName, newName)
}

func (d badDirectory) wrapFile(name string, open func(string) (vfs.File, error)) (vfs.File, error) {
	file, err := open(name)
	if err == nil && strings.HasSuffix(name, d.NameSuffix) {
		file = badFile{file, d.BadRange}
	}
	return file, err
}

type badFile struct {
	vfs.File
	*BadRange
}

func (f badFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.IsOverwritten && offset < f.End && offset+int64(len(buffer)) > f.Start {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badFile) WriteAt(buffer []byte, offset int64) (int, error) {
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	f.IsOverwritten = f.IsOverwritten || offset <= f.Start && offset+int64(len(buffer)) >= min(f.End, size)
	if !f.IsOverwritten && offset < f.End && offset+int64(len(buffer)) > f.Start {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(buffer, offset)
}

func (f badFile) Truncate(size int64) error {
	f.IsOverwritten = f.IsOverwritten || size <= f.Start
	return f.File.Truncate(size)
}
