package vfs

import (
	"fmt"
	"path/filepath"
)

// ReadLockIdentity returns the argument of AttachDirectory for a directory that the caller has opened.
func ReadLockIdentity(path string) (string, error) {
	return ReadFileIdentity(filepath.Join(path, LockFileName))
}

// AttachDirectory opens the directory at path for one helper of the process that holds the lock of
// OpenDirectory. The helper must have inherited the result of LockAttachment.
func AttachDirectory(path, lockIdentity string) (FS, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	anchor, err := newAnchor(filepath.Join(path, LockFileName))
	if identity, _ := ReadLockIdentity(path); identity != lockIdentity {
		err = fmt.Errorf("%s %w", path, ErrDetached)
	}
	if err != nil {
		return nil, err
	}
	return &osDirectory{path: path, anchor: anchor}, nil
}
