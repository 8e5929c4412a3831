package writer

import (
	"cmp"
	"errors"
	"sync"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
)

// extractSaved removes from template the submissions that the chain already holds, and
// returns certified requests for them. After an error, template is unchanged.
func (t *tracker) extractSaved(template *outbox.Request, author uint32) (requests []*outbox.Request, err error) {
	if template.Kind == outbox.KindPublic {
		return t.extractSavedEntry(template)
	}
	var remaining []outbox.StoredSubmission
	listVersion1Parties := sync.OnceValue(func() []seal.Parties { return t.listVersion1Parties(author, template.Recipients) })
	for _, submission := range template.Submissions {
		if !mayBeRepeated(&submission) {
			remaining = append(remaining, submission)
			continue
		}
		record, err := t.sent.findRecord(seal.ComputeRequestID(author, getSealDraft(&submission).Tag, submission.Body))
		if errors.Is(err, archive.ErrNotFound) {
			saved, err := t.findVersion1Record(template, submission, listVersion1Parties())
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
func mayBeRepeated(submission *outbox.StoredSubmission) bool {
	return hasIdempotencyKey(submission) || submission.Sequence > 0
}

func newArchivedRequest(template *outbox.Request, record *archive.SavedRecord) *outbox.Request {
	created := deriveRequest(template, nil, nil)
	created.Progress.Time = record.Time.UnixMilli()
	for index, id := range record.EntryIDs {
		created.Entries = append(created.Entries, outbox.Entry{ID: id})
		created.Progress.Locations = append(created.Progress.Locations, toStoredLocation(record.Locations[index]))
	}
	return created
}

// extractSavedEntry looks a public submission up under each of its seeds.
func (t *tracker) extractSavedEntry(template *outbox.Request) ([]*outbox.Request, error) {
	submission := &template.Submissions[0]
	if !mayBeRepeated(submission) {
		return nil, nil
	}
	for _, seed := range submission.Seeds {
		entry := newEntry(seed, submission.Body)
		location, isFound, err := t.coverage.findEntry(entry.ID)
		if err != nil {
			return nil, err
		}
		if !isFound {
			record, err := t.sent.findRecord(entry.ID)
			if err != nil {
				continue // the coverage does not rely on the archive for public entries
			}
			location = record.Locations[0]
		}
		saved := deriveRequest(template, []outbox.Entry{entry}, template.Submissions, entry.ID)
		saved.Progress.Locations = []outbox.Location{toStoredLocation(location)}
		saved.Progress.Time, template.Submissions = t.roster.getTimeline().GetTime(location.Round).UnixMilli(), nil
		return []*outbox.Request{saved}, nil
	}
	return nil, nil
}

// resolveItem applies to a pending item what the ledger and the archive already show, so that
// no answer waits for the reviser. isCancelling means that the item has a tombstone, but may
// still turn out to be saved.
func (t *tracker) resolveItem(item *outbox.Item) (resolved *outbox.Item, isCancelling bool, _ error) {
	if item.GetOutcome() != outbox.OutcomePending || !t.sender.isRequestUnresolved(item.Request.Number) {
		return item, false, nil
	}
	isConclusive := t.isLookupConclusive(item) // read first, since the sources only advance
	probe := *item.Request
	probe.Submissions = []outbox.StoredSubmission{item.StoredSubmission}
	var saved []*outbox.Request
	var lookupErr error
	if probe.Kind != outbox.KindMigrated {
		saved, lookupErr = t.extractSaved(&probe, t.roster.getTrace().index)
	}
	if len(saved) > 0 {
		return &outbox.Item{StoredSubmission: saved[0].Submissions[0], Request: saved[0]}, false, nil
	}
	hasTombstone, err := t.hasTombstone(&item.StoredSubmission)
	if !hasTombstone || !isConclusive || lookupErr != nil {
		return item, hasTombstone, cmp.Or(lookupErr, err)
	}
	probe.Cancelled = []uint16{item.Index}
	return &outbox.Item{StoredSubmission: item.StoredSubmission, Request: &probe}, false, nil
}

// isLookupConclusive reports whether no earlier process can have saved a pending item, now or
// in a round that is yet to be certified, if the store and the archive lack it.
func (t *tracker) isLookupConclusive(item *outbox.Item) bool {
	stored := item.Request
	if stored.Progress.MayBeSaved || item.UncheckedTime != 0 {
		return false
	}
	height, cursor := t.coverage.barrierHeight.Load(), t.outbox.GetCursor()
	if height == 0 && stored.Progress.Attempts == 0 {
		if tip, err := t.getCurrentTip(); err == nil && tip.Height == cursor.PausedHeight {
			height = tip.Height
		}
	}
	return cursor.Height >= height && t.coverage.getScanStateAt(height).isCompleteFor(stored.Kind)
}
