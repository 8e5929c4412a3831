package writer

import (
	"errors"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
)

// findSaved returns a certified request for submission if the chain already holds it, and otherwise nil.
func (q *pastQuery) findSaved(submission *outbox.StoredSubmission) (*outbox.Request, error) {
	switch q.request.Kind {
	case outbox.KindPublic:
		return q.findSavedEntry(submission)
	case outbox.KindMigrated:
		return nil, nil // it has no seed, and the sender looks its entries up
	default:
		return q.findSavedRecord(submission)
	}
}

func (q *pastQuery) findSavedRecord(submission *outbox.StoredSubmission) (*outbox.Request, error) {
	record, err := q.sent.findRecord(seal.ComputeRequestID(q.author, getSealDraft(submission).Tag, submission.Body))
	if errors.Is(err, archive.ErrNotFound) {
		return q.findVersion1Record(submission)
	}
	if err != nil {
		return nil, err
	}
	saved := deriveRequest(q.request, nil, []outbox.StoredSubmission{*submission}, record.ID)
	saved.Progress.Time = record.Time.UnixMilli()
	for index, id := range record.EntryIDs {
		saved.Entries = append(saved.Entries, outbox.Entry{ID: id})
		saved.Progress.Locations = append(saved.Progress.Locations, toStoredLocation(record.Locations[index]))
	}
	aliases, err := q.listReplacedIDs(submission, &record)
	if err != nil {
		return nil, err
	}
	saved.Submissions[0].SetAliases(aliases)
	return saved, nil
}

// findSavedEntry looks a public submission up under each of its seeds.
func (q *pastQuery) findSavedEntry(submission *outbox.StoredSubmission) (saved *outbox.Request, _ error) {
	for _, seed := range q.keys.listPublicSeeds(submission) {
		entry := newEntry(seed, submission.Body)
		location, isFound, err := q.coverage.findPublicEntry(entry.ID)
		if err != nil {
			return nil, err
		}
		if !isFound {
			record, err := q.sent.findRecord(entry.ID)
			if err != nil {
				continue // the horizons do not rely on the archive for public entries
			}
			location = record.Locations[0]
		}
		saved = deriveRequest(q.request, []outbox.Entry{entry}, []outbox.StoredSubmission{*submission}, entry.ID)
		saved.Progress.Locations = []outbox.Location{toStoredLocation(location)}
		saved.Progress.Time = q.roster.getTimeline().GetTime(location.Round).UnixMilli()
		break
	}
	return saved, nil
}

// appendSaved adds a result of findSaved to requests. Consecutive records of one pack share a request.
func appendSaved(requests []*outbox.Request, saved *outbox.Request) []*outbox.Request {
	if len(requests) == 0 || requests[len(requests)-1].Entries[0].ID != saved.Entries[0].ID {
		return append(requests, saved)
	}
	last := requests[len(requests)-1]
	last.Submissions = append(last.Submissions, saved.Submissions...)
	return requests
}
