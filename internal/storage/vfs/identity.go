package vfs

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// ReadFileIdentity returns a text that a write, a rename or a change of owner leaves unchanged, and
// that differs for a copy of the file at path. It includes the birth time, because a copy can get
// the inode number of its deleted original.
func ReadFileIdentity(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fmt.Sprintf("inode %d, birth time %d", status.Ino, readBirthTime(path)), nil
}
