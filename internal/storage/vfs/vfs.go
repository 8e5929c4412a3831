// Package vfs is the boundary between storage code and the disk. Production
// code runs on OpenDirectory; tests and the simulator run on package memfs.
//
// The durability model is that of POSIX. File contents and sizes are durable
// after File.Sync. Created, renamed and removed names are durable after
// FS.Sync. A power loss may keep, drop or tear anything else.
package vfs

import (
	"errors"
	"io"
	"io/fs"
)

// TemporarySuffix ends the name of a file that is not yet complete.
const TemporarySuffix = ".tmp"

// ErrLocked reports that another process or FS holds the directory's lock.
var ErrLocked = errors.New("directory is locked by another process")

// ErrDetached reports that an open directory or file is no longer at its path, so that a
// restart would not find what is written to it. It does not match fs.ErrNotExist.
var ErrDetached = errors.New("was deleted, moved or replaced while in use: restore the data directory and restart the node")

// FS is one directory. Names are single path elements. Its methods are safe
// for concurrent use. Errors about a missing file match fs.ErrNotExist.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenOrCreate is like Open, but creates the file if it does not exist.
	OpenOrCreate(name string) (File, error)
	// Remove unlinks a file. Its open handles remain usable.
	Remove(name string) error
	// Rename atomically moves oldName to newName, replacing any such file.
	Rename(oldName, newName string) error
	// List returns the sorted names of the files, without subdirectories.
	List() ([]string, error)
	// Sync makes the directory itself and its current names durable.
	Sync() error
	// Sub returns a subdirectory, creating it if necessary. The result holds no
	// descriptor and need not be closed.
	Sub(name string) (FS, error)
	// Close releases the directory's lock, if this FS holds it.
	Close() error
}

// File is an open file. Its methods are safe for concurrent use. A failed
// WriteAt, Truncate or Sync may have taken effect in full, in part or not at all.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the length of the file in bytes.
	Size() (int64, error)
	// CountLinks returns the number of the file's hard links.
	CountLinks() (int, error)
	// Truncate sets the length of the file, extending it with zeros if necessary.
	Truncate(size int64) error
	// Sync makes the contents and the size durable (fdatasync), but not the name.
	// After a failure, reads can return data that no later Sync makes durable, even in
	// another process. If that data extended the file, overwriting it does not help.
	// The error matches ErrDetached if the file has left its directory.
	Sync() error
	// DiscardCache ends both effects of a failed Sync: it drops the cached pages that
	// await no writeback. It does nothing outside Linux.
	DiscardCache() error
}

// ReadFile returns the contents of the named file.
func ReadFile(directory FS, name string) ([]byte, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	count, err := file.ReadAt(data, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:count], nil
}

// WriteFile replaces the contents of the named file. It is neither atomic nor
// durable.
func WriteFile(directory FS, name string, data []byte) error {
	return writeFile(directory, name, data, false)
}

// ReplaceFile atomically and durably replaces the named file with data, by way
// of the temporary file name+TemporarySuffix.
func ReplaceFile(directory FS, name string, data []byte) error {
	temporaryName := name + TemporarySuffix
	if err := writeFile(directory, temporaryName, data, true); err != nil {
		return err
	}
	if err := directory.Rename(temporaryName, name); err != nil {
		return err
	}
	return directory.Sync()
}

// SyncFile makes the contents of the named file durable.
func SyncFile(directory FS, name string) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func writeFile(directory FS, name string, data []byte, shouldSync bool) error {
	file, err := directory.OpenOrCreate(name)
	if err != nil {
		return err
	}
	// The file can be left over from a call whose Sync failed.
	if shouldSync {
		if err := file.DiscardCache(); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	// Truncation comes last: ext4 starts writeback when a file that was truncated
	// to zero is closed.
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Truncate(int64(len(data)))
	}
	if err == nil && shouldSync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// removalStepSize is the number of bytes that one RemoveIncrementally call frees.
const removalStepSize = 8 << 20

// RemoveIncrementally shortens the named file by at most 8 MiB, or removes it if
// nothing would remain, because unlinking a large file blocks for a long time.
// It reports whether the file no longer exists.
func RemoveIncrementally(directory FS, name string) (isRemoved bool, err error) {
	file, err := directory.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	if err != nil {
		return false, err
	}
	defer file.Close()
	size, err := file.Size()
	linkCount, linkErr := file.CountLinks()
	if err := errors.Join(err, linkErr); err != nil {
		return false, err
	}
	// Truncation would also shorten the backups that share the file.
	if size > removalStepSize && linkCount == 1 {
		return false, file.Truncate(size - removalStepSize)
	}
	err = directory.Remove(name)
	return err == nil, err
}

// IgnoreNotExist returns nil if err reports a missing file, and err otherwise.
func IgnoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// WriteFileAt writes data at offset of the named file, creating it if necessary.
func WriteFileAt(directory FS, name string, data []byte, offset int64) error {
	file, err := directory.OpenOrCreate(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}
