package vfs

import (
	"errors"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// syncData calls fdatasync, which needs no file system journal commit after an
// overwrite. Other platforms use (*os.File).Sync.
func (f osFile) syncData() error {
	return f.runSystemCall("fdatasync", syscall.Fdatasync)
}

// DiscardCache implements File.
func (f osFile) DiscardCache() error {
	return f.runSystemCall("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
}

func (f osFile) runSystemCall(name string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error = syscall.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(callErr, syscall.EINTR) {
			callErr = call(int(descriptor))
		}
	})
	if err == nil && callErr != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: callErr}
	}
	return err
}
