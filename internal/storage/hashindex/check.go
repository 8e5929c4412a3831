package hashindex

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

// CheckPages verifies each whole page in directory, which may be in use. It modifies nothing.
func CheckPages(directory vfs.FS) error {
	names, err := directory.List()
	for _, name := range names {
		if listed, isValid := parseRunName(name); isValid {
			if err := vfs.IgnoreNotExist(listed.checkPages(directory)); err != nil {
				return fmt.Errorf("index file %s: %w", name, err)
			}
		}
	}
	return err
}

func (r run) checkPages(directory vfs.FS) error {
	file, err := directory.Open(r.getName())
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, pageSize)
	for pageIndex := int64(0); err == nil; pageIndex++ {
		_, err = r.readPage(file, pageIndex, buffer)
	}
	if errors.Is(err, framing.ErrTruncated) { // A merge in progress has no last page.
		return nil
	}
	return err
}
