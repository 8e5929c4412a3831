package writer

// A search lists submissions as any filter does. Its candidates are those whose body the outbox
// holds, and those that the archive's index finds.

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/sequence"
	"meridian.example/meridian/ledger"
)

// getSearchedArchive returns nil and 0 if a filter with state can select nothing from the archive.
func (l *lister) getSearchedArchive(state State) (sent *archive.Archive, scannedHeight uint64) {
	sent = l.sent.getArchive()
	if sent == nil || state != "" && state != StateSaved {
		return nil, 0
	}
	return sent, sent.GetProgress().Height
}

func (s *selection) getArchiveQuery() archive.Query {
	return archive.Query{Text: s.Query, ID: s.id, Since: s.Since, Until: s.Until}
}

// searchArchive yields, by sequence, the submissions whose archived records match. The archive is
// in ledger order, so frequent matches are sorted one outbox.Span at a time.
func (l *lister) searchArchive(ctx context.Context, s *selection) storedSequence {
	return func(yield func(*outbox.Request, error) bool) {
		sent, _ := l.getSearchedArchive(s.State)
		if sent == nil {
			return
		}
		ids, err := listRecordIDs(ctx, sent, s.getArchiveQuery(), maxRareRecordCount+1)
		if err != nil || len(ids) <= maxRareRecordCount {
			l.sortSubmissions(s, ids, err, outbox.Span{EndSequence: math.MaxUint64})(yield)
			return
		}
		sequence.FlatMap(l.outbox.ListSpans(s.cursor.sequence, s.IsDescending), func(span outbox.Span) storedSequence {
			query := s.getArchiveQuery()
			if span.Since.After(query.Since) {
				query.Since = span.Since
			}
			if query.Until.IsZero() || span.Until.Before(query.Until) {
				query.Until = span.Until
			}
			ids, err := l.listSpanCandidates(ctx, sent, query)
			return l.sortSubmissions(s, ids, err, span)
		})(yield)
	}
}

// listSpanCandidates returns the matches of query, and the first copies that its times may exclude.
func (l *lister) listSpanCandidates(ctx context.Context, sent *archive.Archive, query archive.Query) ([]ledger.Hash, error) {
	ids, err := listRecordIDs(ctx, sent, query, math.MaxInt)
	if err != nil {
		return nil, err
	}
	if difference, err := l.countArchiveOnlyRecords(ctx, sent, query.Since, query.Until); err != nil || difference == 0 {
		return ids, err
	}
	divergent, err := l.listDivergentSubmissions(ctx)
	return slices.AppendSeq(ids, maps.Keys(divergent)), err
}

func listRecordIDs(ctx context.Context, sent *archive.Archive, query archive.Query, maxCount int) (ids []ledger.Hash, _ error) {
	for record, err := range sent.Search(ctx, query) {
		if ids = append(ids, record.ID); err != nil || len(ids) == maxCount {
			return ids, err
		}
	}
	return ids, nil
}

// sortSubmissions yields the submissions of recordIDs that are in span and after the cursor, or only
// err if that is not nil.
func (l *lister) sortSubmissions(s *selection, recordIDs []ledger.Hash, err error, span outbox.Span) storedSequence {
	var references []submissionReference
	for stored, findErr := range sequence.FilterMap(sequence.FromSlice(recordIDs, false, err), s.findSubmission) {
		if err = findErr; stored.Sequence >= span.FirstSequence && stored.Sequence < span.EndSequence {
			references = append(references, submissionReference{stored.Sequence, stored.ID})
		}
	}
	return l.readSubmissions(s, references, err)
}

type submissionReference struct {
	sequence uint64
	id       ledger.Hash
}

// readSubmissions yields those of references that follow the cursor, in the order of s, or only err
// if that is not nil. It modifies references.
func (l *lister) readSubmissions(s *selection, references []submissionReference, err error) storedSequence {
	references = slices.DeleteFunc(references, func(reference submissionReference) bool { return !s.isAfterCursor(reference.sequence) })
	slices.SortFunc(references, func(a, b submissionReference) int { return cmp.Compare(a.sequence, b.sequence) })
	return sequence.FilterMap(sequence.FromSlice(slices.Compact(references), s.IsDescending, err), func(reference submissionReference) (*outbox.Request, bool, error) {
		stored, err := l.outbox.FindRequest(reference.id)
		return stored, true, err
	})
}

// mergeArchiveOnlyRecords assigns the cursors, and inserts each record that the outbox has lost
// between the submissions of its time.
func (l *lister) mergeArchiveOnlyRecords(ctx context.Context, s *selection, submissions iter.Seq2[listedItem, error]) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		pullStored, stop := iter.Pull2(submissions)
		defer stop()
		cursor := s.cursor
		stored, storedErr, hasStored := pullStored()
		yieldStoredWhile := func(nextArchived archive.Cursor, isEarlier func() bool) bool {
			for ; hasStored && (storedErr != nil || isEarlier()); stored, storedErr, hasStored = pullStored() {
				cursor.outboxPosition = stored.position
				stored.Cursor = s.formatCursor(cursor, listCursor{stored.position, nextArchived, cursor.endSequence})
				if !yield(stored.Item, storedErr) || storedErr != nil {
					return false
				}
			}
			return true
		}
		for record, err := range l.listPossiblyLostRecords(ctx, s) {
			var submission *outbox.Request
			var isStored bool
			if err == nil {
				submission, isStored, err = s.findSubmission(record.ID)
			}
			if err != nil {
				yield(Item{}, err)
				return
			}
			if !yieldStoredWhile(record.Cursor, func() bool { return stored.round <= record.Round != s.IsDescending }) {
				return
			}
			cursor.archived = record.Cursor
			if isStored && s.isBeforeEnd(submission.Sequence) {
				continue
			}
			item := Item{Status: Status{ID: record.ID}, Body: record.Body, Cursor: s.formatCursor(cursor, listCursor{stored.position, record.Cursor, cursor.endSequence})}
			item.markArchived(&record)
			if !yield(item, nil) {
				return
			}
		}
		yieldStoredWhile(archive.Cursor{}, func() bool { return true })
	}
}

// listPossiblyLostRecords yields the archive's matches after the cursor if s.hasArchiveOnlyRecords.
func (l *lister) listPossiblyLostRecords(ctx context.Context, s *selection) iter.Seq2[archive.SavedRecord, error] {
	if !s.hasArchiveOnlyRecords {
		return sequence.FromSlice[archive.SavedRecord](nil, false, nil)
	}
	query := s.getArchiveQuery()
	query.Cursor, query.IsDescending = s.cursor.archived, s.IsDescending
	// A cursor from before the loss has no position in the archive.
	if until := toTime(s.cursor.submittedAt); s.IsDescending && query.Cursor == (archive.Cursor{}) && !until.IsZero() && s.containsTime(until) {
		query.Until = until
	}
	return l.sent.getArchive().Search(ctx, query)
}

// countMatches counts a selection without a cursor. The archive counts what it has scanned.
func (l *lister) countMatches(ctx context.Context, s *selection) (int, error) {
	sent, archivedHeight := l.getSearchedArchive(s.State)
	if sent == nil || s.Recipient != "" {
		return sequence.Count(l.selectItems(ctx, s))
	}
	unarchived := sequence.FilterMap(l.listUnindexedItems(ctx, s), func(stored *outbox.Request) (*outbox.Request, bool, error) {
		record, isArchived, err := l.tracker.findArchivedRecord(stored)
		return stored, !isArchived || record.Cursor.Height > archivedHeight, err
	})
	storedCount, err := sequence.Count(l.matchItems(ctx, s, unarchived))
	if err != nil {
		return 0, err
	}
	query := s.getArchiveQuery()
	query.End = archive.Cursor{Height: archivedHeight + 1}
	archivedCount, err := sent.CountRecords(ctx, query)
	return archivedCount + storedCount, err
}
