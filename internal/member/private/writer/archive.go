package writer

import (
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// sentArchive gives access to the archive of sent records, which can open after the writer.
type sentArchive struct {
	// getOpened is Options.GetArchive.
	getOpened func() *archive.Archive
}

// getArchive returns nil without an open archive.
func (a *sentArchive) getArchive() *archive.Archive {
	if a.getOpened == nil {
		return nil
	}
	return a.getOpened()
}

// isFailing reports whether the member has an archive, and that is not open or cannot advance.
func (a *sentArchive) isFailing() bool {
	sent := a.getArchive()
	return a.getOpened != nil && (sent == nil || sent.GetProgress().Err != nil)
}

// findRecord returns the sent record that has key as its ID or request ID.
func (a *sentArchive) findRecord(key ledger.Hash) (archive.SavedRecord, error) {
	sent := a.getArchive()
	if sent == nil {
		return archive.SavedRecord{}, archive.ErrNotFound
	}
	return sent.GetRecord(key)
}

func (a *sentArchive) hasRecord(recordID ledger.Hash) bool {
	_, err := a.findRecord(recordID)
	return err == nil
}
