package writer

import (
	"errors"
	"sync"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// extractSaved removes from template the submissions that the chain already holds, and
// returns certified requests for them. After an error, template is unchanged.
func (t *tracker) extractSaved(template *outbox.Request, author uint32) (requests []*outbox.Request, err error) {
	if template.Kind == outbox.KindPublic {
		return t.extractSavedEntry(template)
	}
	var remaining []outbox.Submission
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

func (t *tracker) hasTombstone(id ledger.Hash) (bool, error) {
	for _, tombstone := range t.keys.deriveTombstones(id) {
		if _, isFound, err := t.coverage.findEntry(tombstone.ID); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}
