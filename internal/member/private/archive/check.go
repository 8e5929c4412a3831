package archive

import (
	"fmt"

	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

// CheckLog verifies the checksum of every committed frame of the archive in directory. It
// modifies nothing, so the archive may be open. Without an archive the error matches fs.ErrNotExist.
func CheckLog(directory vfs.FS) error {
	data, err := store.ReadStateFile(directory, CommitFileName)
	if err != nil {
		return err
	}
	committed, err := decodeState(data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	var file vfs.File
	if committed.IsPurgeCommitted {
		file, err = directory.Open(purgedLogFileName)
	}
	if err != nil || !committed.IsPurgeCommitted {
		file, err = directory.Open(logFileName)
	}
	if err != nil {
		return fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	defer file.Close()
	for offset := int64(0); offset < committed.LogSize && err == nil; {
		_, offset, err = itemLog{file}.readItem(offset)
	}
	return err
}
