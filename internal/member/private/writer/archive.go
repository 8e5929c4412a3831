package writer

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// getArchive returns nil without an open archive.
func (w *Writer) getArchive() *archive.Archive {
	if w.options.GetArchive == nil {
		return nil
	}
	return w.options.GetArchive()
}

// findArchivedRecord returns the sent record that has key as its ID or request ID.
func (w *Writer) findArchivedRecord(key ledger.Hash) (archive.Record, error) {
	sent := w.getArchive()
	if sent == nil {
		return archive.Record{}, archive.ErrNotFound
	}
	return sent.GetRecord(key)
}

func (w *Writer) isArchived(recordID ledger.Hash) bool {
	_, err := w.findArchivedRecord(recordID)
	return err == nil
}

// FindOwnEntries returns this member's entries in block that the scan of sent records
// cannot recognize by itself: the public ones, and those of migrated records.
func (w *Writer) FindOwnEntries(block *ledger.Block) ([]archive.OwnEntry, error) {
	items, err := w.outbox.FindUnaddressedItems(block)
	var entries []archive.OwnEntry
	for _, index := range slices.Sorted(maps.Keys(items)) {
		item, entry := items[index], &block.Entries[index]
		isPublic := item.Fingerprint == outbox.ComputePublicFingerprint(entry.Payload)
		entries = append(entries, archive.OwnEntry{Index: index, IsPublic: isPublic, KeySeed: findKeySeed(item.Request, entry.ID())})
	}
	return entries, err
}

// scanState tells which sources know everything that earlier processes have saved.
type scanState struct{ isStoreComplete, isArchiveComplete bool }

// isCompleteFor has no timeout for a missing or failing archive, since sending a sealed
// request without the lookup could save it twice.
func (s scanState) isCompleteFor(kind outbox.Kind) bool {
	return s.isStoreComplete && (s.isArchiveComplete || kind == outbox.KindPublic || kind == outbox.KindTombstone)
}

func (w *Writer) getScanState() scanState {
	w.mutex.Lock()
	height := w.barrierHeight
	w.mutex.Unlock()
	state := scanState{isStoreComplete: height > 0 && w.store.Tip().Height >= height, isArchiveComplete: w.options.GetArchive == nil}
	if sent := w.getArchive(); sent != nil {
		state.isArchiveComplete = sent.GetProgress().Height >= height
	}
	return state
}

// extractSaved removes from template the submissions that the chain already holds, and
// returns certified requests for them. After an error, template is unchanged.
func (w *Writer) extractSaved(template *outbox.Request, author uint32) (requests []*outbox.Request, err error) {
	if template.Kind == outbox.KindPublic {
		return w.extractSavedEntry(template)
	}
	var remaining []outbox.Submission
	listVersion1Parties := sync.OnceValue(func() []seal.Parties { return w.listVersion1Parties(author, template.Recipients) })
	for _, submission := range template.Submissions {
		if !mayBeRepeated(&submission) {
			remaining = append(remaining, submission)
			continue
		}
		record, err := w.findArchivedRecord(seal.ComputeRequestID(author, getSealDraft(&submission).Tag, submission.Body))
		if errors.Is(err, archive.ErrNotFound) {
			saved, err := w.findVersion1Record(template, submission, listVersion1Parties())
			if err != nil {
				return nil, err
			}
			if saved == nil {
				remaining = append(remaining, submission)
			} else {
				requests = append(requests, saved)
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		if len(requests) == 0 || requests[len(requests)-1].Entries[0].ID != record.EntryIDs[0] {
			requests = append(requests, newArchivedRequest(template, &record))
		}
		assignRecordID(&submission, record.ID)
		last := requests[len(requests)-1]
		last.Submissions = append(last.Submissions, submission)
	}
	template.Submissions = remaining
	return requests, nil
}

// mayBeRepeated is false for a submission that has random seeds and was never stored.
func mayBeRepeated(submission *outbox.Submission) bool {
	return hasIdempotencyKey(submission) || submission.Sequence > 0
}

func newArchivedRequest(template *outbox.Request, record *archive.Record) *outbox.Request {
	created := deriveRequest(template, nil, nil)
	created.Progress.Time = record.Time.UnixMilli()
	for index, id := range record.EntryIDs {
		created.Entries = append(created.Entries, outbox.Entry{ID: id})
		created.Progress.Locations = append(created.Progress.Locations, toStoredLocation(record.Locations[index]))
	}
	return created
}

// extractSavedEntry looks a public submission up under each of its seeds.
func (w *Writer) extractSavedEntry(template *outbox.Request) ([]*outbox.Request, error) {
	submission := &template.Submissions[0]
	if !mayBeRepeated(submission) {
		return nil, nil
	}
	for _, seed := range submission.Seeds {
		entry := newEntry(seed, submission.Body)
		location, isFound, err := w.findEntry(entry.ID)
		if err != nil {
			return nil, err
		}
		if !isFound {
			record, err := w.findArchivedRecord(entry.ID)
			if err != nil {
				continue // the coverage does not rely on the archive for public entries
			}
			location = record.Locations[0]
		}
		saved := deriveRequest(template, []outbox.Entry{entry}, template.Submissions, entry.ID)
		saved.Progress.Locations = []outbox.Location{toStoredLocation(location)}
		saved.Progress.Time, template.Submissions = w.getTimeline().GetTime(location.Round).UnixMilli(), nil
		return []*outbox.Request{saved}, nil
	}
	return nil, nil
}
