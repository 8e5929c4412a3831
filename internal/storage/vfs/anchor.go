package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// anchor is a path and the inode that it named when it was opened. Checks keep no state,
// so that one user of a directory cannot change what another observes.
type anchor struct {
	path string
	info fs.FileInfo
}

func newAnchor(path string) (anchor, error) {
	info, err := os.Stat(path)
	return anchor{path, info}, err
}

// checkAttached returns ErrDetached unless the path still names the inode or a is zero.
func (a anchor) checkAttached() error {
	if a.info == nil {
		return nil
	}
	info, err := os.Stat(a.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(a.info, info) {
		return fmt.Errorf("%s %w", a.path, ErrDetached)
	}
	return err
}

// checkAncestors checks the anchors of d and of the directories that it was opened from.
func (d *osDirectory) checkAncestors() (err error) {
	for current := d; current != nil && err == nil; current = current.parent {
		err = current.anchor.checkAttached()
	}
	return err
}

// checkAttached returns ErrDetached unless f is in its directory, possibly renamed.
func (f osFile) checkAttached() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err = (anchor{f.Name(), info}).checkAttached(); !errors.Is(err, ErrDetached) {
		return err
	}
	names, listErr := f.directory.List()
	if listErr != nil {
		// A lack of descriptors must not fail the Sync of a file that still has a name.
		if linkCount, _ := f.CountLinks(); linkCount > 0 {
			return nil
		}
	}
	for _, name := range names {
		if (anchor{filepath.Join(f.directory.path, name), info}).checkAttached() == nil {
			return nil
		}
	}
	return err
}
