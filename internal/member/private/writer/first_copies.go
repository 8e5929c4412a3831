package writer

// The archive decides a saved record's ID, position and time, since it keeps the first copy as the
// recipients do. The outbox can have others: it may be restored, or have saved a second copy.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// findArchivedRecord returns the first copy of a submission, whatever its outcome in the outbox.
func (t *tracker) findArchivedRecord(stored *outbox.Request) (_ archive.SavedRecord, isFound bool, _ error) {
	record, err := t.sent.findRecord(stored.RecordID)
	isUndecided := stored.Progress.Outcome == outbox.OutcomePending || mayBeSavedElsewhere(stored)
	if errors.Is(err, archive.ErrNotFound) && stored.Kind == outbox.KindSealed && len(stored.Seeds) > 0 && isUndecided {
		record, err = t.sent.findRecord(stored.GetRecord().ComputeRequestID(t.roster.getTrace().index))
	}
	if errors.Is(err, archive.ErrNotFound) {
		return record, false, nil
	}
	return record, err == nil, err
}

// divergenceCache holds the submissions whose first copy has another ID or time than the outbox states.
type divergenceCache struct {
	mutex sync.Mutex
	// generation is the archive's.
	generation int
	// submissions has the IDs of the first copies as its keys.
	submissions map[ledger.Hash]submissionReference
	// The submissions up to examinedSequence are final, and need no further lookup.
	examinedSequence uint64
}

// listDivergentSubmissions returns a copy of the updated cache. Its first call reads the whole
// outbox, so callers first need a sign that the outbox and the archive differ.
func (l *lister) listDivergentSubmissions(ctx context.Context) (map[ledger.Hash]submissionReference, error) {
	sent, cache := l.sent.getArchive(), &l.divergences
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if generation := sent.GetGeneration(); cache.submissions == nil || generation != cache.generation {
		cache.generation, cache.submissions, cache.examinedSequence = generation, map[ledger.Hash]submissionReference{}, 0
	}
	height, isFinal := sent.GetProgress().Height, true
	for stored, err := range l.outbox.ListRequests(outbox.Filter{}, cache.examinedSequence, false) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		record, isArchived, err := l.tracker.findArchivedRecord(stored)
		if err != nil {
			return nil, err
		}
		if isArchived && (record.ID != stored.RecordID || record.Time.UnixMilli() != stored.GetTime()) {
			cache.submissions[record.ID] = submissionReference{stored.Sequence, stored.ID}
		}
		mayBeFound := !isArchived && mayBeSavedElsewhere(stored) && height < l.outbox.GetCursor().Height
		if isFinal = isFinal && !mayBeFound && computeState(&stored.Progress, height).IsFinal(); isFinal {
			cache.examinedSequence = stored.Sequence
		}
	}
	return maps.Clone(cache.submissions), nil
}

// submissionFinder returns the submission of an archived record, unless the outbox has lost it.
type submissionFinder func(recordID ledger.Hash) (_ *outbox.Request, isFound bool, _ error)

func (l *lister) newSubmissionFinder(ctx context.Context) submissionFinder {
	listDivergent := sync.OnceValues(func() (map[ledger.Hash]submissionReference, error) { return l.listDivergentSubmissions(ctx) })
	return func(recordID ledger.Hash) (*outbox.Request, bool, error) {
		stored, err := l.outbox.FindRequest(recordID)
		if errors.Is(err, ErrNotFound) {
			divergent, listErr := listDivergent()
			if listErr != nil {
				return stored, false, listErr
			}
			stored, err = l.outbox.FindRequest(cmp.Or(divergent[recordID].id, recordID)) // The decider can have stored recordID meanwhile.
		}
		if errors.Is(err, ErrNotFound) {
			return stored, false, nil
		}
		return stored, err == nil, err
	}
}
