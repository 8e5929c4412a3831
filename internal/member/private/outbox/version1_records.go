package outbox

import (
	"errors"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// VisitVersion1Records passes the sealed requests of an outbox of format version 1 to visit
// until that returns false. It modifies no file, and visits nothing in a later format.
func VisitVersion1Records(directory vfs.FS, ledgerID ledger.Hash, visit func(*Request) bool) (err error) {
	o := newOutbox(Options{FS: directory, LedgerID: ledgerID})
	defer func() { err = errors.Join(err, o.closeLog()) }()
	if err := o.replayLog(); err != nil || o.reader.format != version1Format {
		return err
	}
	for _, live := range o.live.requests {
		if request, err := o.ReadRequest(live.number); err != nil || request.Kind == KindMigrated && !visit(request) {
			return err
		}
	}
	file, err := directory.Open(version1HistoryFileName)
	if err != nil {
		return vfs.IgnoreNotExist(err)
	}
	defer file.Close()
	reader := o.newVersion1Reader(file, version1HistoryFileName)
	for offset := int64(0); offset < o.history.size.Load(); {
		request, span, err := reader.readRequest(offset)
		if err != nil || request.Kind == KindMigrated && !visit(request) {
			return err
		}
		offset = span.end
	}
	return nil
}
