package vfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const attachRetryInterval = 5 * time.Millisecond

// LockAttachment returns a descriptor that the caller's helpers must inherit. The caller holds the
// lock of OpenDirectory for path. A killed helper can still be completing a write, so the call waits
// until all copies of an earlier result are closed, or until ctx ends.
//
// The lock is a record lock on the directory itself, which does not conflict with flock(1).
func LockAttachment(ctx context.Context, path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for hasRecordLock(directory) {
		select {
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), directory.Close())
		case <-time.After(attachRetryInterval):
		}
	}
	if err := unix.FcntlFlock(directory.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// IsAttached reports whether a process holds a result of LockAttachment for path.
func IsAttached(path string) bool {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return false
	}
	defer directory.Close()
	return hasRecordLock(directory)
}

func hasRecordLock(directory *os.File) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(directory.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
