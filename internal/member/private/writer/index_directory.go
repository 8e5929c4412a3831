package writer

import (
	"errors"
	"fmt"
	"path"
	"sync"
	"time"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/vfs"
)

// indexDirectory makes the indexes treat a bad sector as damage. Damage discards a file that cannot
// be rebuilt, so a read counts as transient until it has failed for transientErrorTimeout.
type indexDirectory struct {
	vfs.FS

	path    string
	getTime func() time.Time
	// failureTimes maps each readPosition to its first failure since its last success.
	failureTimes *sync.Map
}

type readPosition struct {
	path   string
	offset int64
	size   int
}

// newIndexDirectory wraps the outbox's directory.
func newIndexDirectory(directory vfs.FS, getTime func() time.Time) vfs.FS {
	checked := vfs.NewCheckedDirectory(directory, func() bool { return outbox.IsDeviceReadable(directory) })
	return indexDirectory{FS: checked, getTime: getTime, failureTimes: new(sync.Map)}
}

// Sub implements vfs.FS.
func (d indexDirectory) Sub(name string) (vfs.FS, error) {
	directory, err := d.FS.Sub(name)
	return indexDirectory{directory, path.Join(d.path, name), d.getTime, d.failureTimes}, err
}

// Open implements vfs.FS.
func (d indexDirectory) Open(name string) (vfs.File, error) { return d.openFile(name, d.FS.Open) }

// OpenOrCreate implements vfs.FS.
func (d indexDirectory) OpenOrCreate(name string) (vfs.File, error) {
	return d.openFile(name, d.FS.OpenOrCreate)
}

func (d indexDirectory) openFile(name string, open func(string) (vfs.File, error)) (vfs.File, error) {
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return indexFile{file, path.Join(d.path, name), d}, nil
}

type indexFile struct {
	vfs.File

	path      string
	directory indexDirectory
}

// ReadAt implements io.ReaderAt.
func (f indexFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if position := (readPosition{f.path, offset, len(data)}); err == nil {
		f.directory.failureTimes.Delete(position)
	} else if errors.Is(err, vfs.ErrBadSector) {
		now := f.directory.getTime()
		stored, _ := f.directory.failureTimes.LoadOrStore(position, now)
		if firstTime, _ := stored.(time.Time); now.Sub(firstTime) < transientErrorTimeout {
			return count, fmt.Errorf("file %q is unreadable at offset %d", f.path, offset)
		}
	}
	return count, err
}
