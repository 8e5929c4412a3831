package vfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const attachRetryInterval = 5 * time.Millisecond

// newAttachmentLock returns the lock of AttachDirectory, which is on the directory itself.
func newAttachmentLock(path string) *flock.Flock { return flock.New(path, flock.SetFlag(os.O_RDONLY)) }

// ReadLockIdentity returns the argument of AttachDirectory for a directory that the caller has opened.
func ReadLockIdentity(path string) (string, error) {
	return ReadFileIdentity(filepath.Join(path, LockFileName))
}

// AttachDirectory opens the directory at path for one helper of the process that holds the lock of
// OpenDirectory. A killed helper can still be completing a write, so the call waits until the
// previous one has closed the directory or exited, or until ctx ends.
func AttachDirectory(ctx context.Context, path, lockIdentity string) (FS, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	lock := newAttachmentLock(path)
	if _, err := lock.TryLockContext(ctx, attachRetryInterval); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	anchor, err := newAnchor(filepath.Join(path, LockFileName))
	if identity, _ := ReadLockIdentity(path); identity != lockIdentity {
		err = fmt.Errorf("%s %w", path, ErrDetached)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &osDirectory{path: path, lock: lock, anchor: anchor}, nil
}

// IsAttached reports whether a process holds a result of AttachDirectory for path.
func IsAttached(path string) bool {
	lock := newAttachmentLock(path)
	defer lock.Close()
	isLocked, err := lock.TryRLock()
	return err == nil && !isLocked
}
