package outbox

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// CheckHistory reads every finished request in directory, which must have a log. It modifies nothing.
func CheckHistory(directory vfs.FS, ledgerID ledger.Hash) (err error) {
	o := newOutbox(Options{FS: directory, LedgerID: ledgerID})
	if o.log, err = directory.Open(logFileName); err != nil {
		return vfs.IgnoreNotExist(err) // CheckLog tells an unused outbox from a lost log.
	}
	if err := errors.Join(o.readHeader(), o.closeLog()); err != nil || o.history.size.Load() == 0 {
		return err
	}
	name, newReader := historyFileName, newFrameReader
	if o.reader.format == version1Format {
		name, newReader = version1HistoryFileName, o.newVersion1Reader
	}
	file, err := directory.Open(name)
	if err != nil {
		return fmt.Errorf("%w: %w", err, ErrDamaged)
	}
	defer file.Close()
	return newReader(file, name).visitRequests(o.history.size.Load(), func(*Request, int64) error { return nil })
}

// IsDeviceReadable reports whether the device serves a read of the log in directory.
func IsDeviceReadable(directory vfs.FS) bool { return vfs.IsDeviceReadable(directory, logFileName) }
