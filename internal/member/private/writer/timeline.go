package writer

// The outbox's part of the timeline, which is in ledger order.

import (
	"context"
	"iter"
	"slices"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/sequence"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// maxRareRecordCount is the number of records up to which all those of one recipient or text are
// located at once. More frequent ones fill a page soon without that.
const maxRareRecordCount = 2000

// ResolveRecordID returns the archive.Query.ID for the text of a search. A submission that an earlier
// release queued can have another ID in the archive.
func (l *lister) ResolveRecordID(text string) ledger.Hash {
	id := archive.ParseID(text)
	if id == (ledger.Hash{}) {
		return id
	}
	if stored, err := l.outbox.FindRequest(id); err == nil && stored.HasID(id) {
		return stored.RecordID
	}
	return id
}

// SearchUnarchived yields the saved submissions that the archive lacks, as it would. They have
// no Author, and zero Locations. recipient may be empty.
func (l *lister) SearchUnarchived(ctx context.Context, query archive.Query, recipient string) iter.Seq2[archive.SavedRecord, error] {
	rows, err := l.listUnarchivedRows(ctx)
	s := l.compileFilter(Filter{Query: query.Text, Recipient: recipient, Since: query.Since, Until: query.Until})
	return sequence.FilterMap(sequence.FromSlice(rows, query.IsDescending, err), func(row unarchivedRow) (archive.SavedRecord, bool, error) {
		if !row.mayMatch(&s.stored) || !query.ContainsCursor(row.cursor) || !row.hasBody && s.Query != "" && s.id == (ledger.Hash{}) {
			return archive.SavedRecord{}, false, ctx.Err()
		}
		stored, err := l.outbox.FindRequest(row.id)
		if err != nil {
			return archive.SavedRecord{}, false, err
		}
		item, isMatch, err := l.matchItem(s, stored)
		return archive.SavedRecord{
			ID: stored.RecordID, Body: append([]byte{}, item.Body...), Cursor: row.cursor, Round: stored.Progress.Location.Round,
			Time: toTime(row.unixMilliseconds), IsSent: true, IsPublic: item.IsPublic, EntryIDs: stored.ListEntryIDs(),
			Locations: make([]store.Location, len(stored.ListEntryIDs())),
		}, isMatch, err
	})
}

// SearchByRecipient yields the archive's results of query that are known to be sealed to recipient.
// The archive must be open.
func (l *lister) SearchByRecipient(ctx context.Context, query archive.Query, recipient string) iter.Seq2[archive.SavedRecord, error] {
	s := l.compileFilter(Filter{Recipient: recipient})
	return func(yield func(archive.SavedRecord, error) bool) {
		findSubmission := l.newSubmissionFinder(ctx)
		queries, err := l.narrowQuery(s, query)
		candidates := sequence.FlatMap(sequence.FromSlice(queries, query.IsDescending, err), func(query archive.Query) iter.Seq2[archive.SavedRecord, error] {
			return l.sent.getArchive().Search(ctx, query)
		})
		sequence.FilterMap(candidates, func(record archive.SavedRecord) (archive.SavedRecord, bool, error) {
			stored, isMatch, err := findSubmission(record.ID) // CountUndecided reports a record without one.
			if isMatch {
				isMatch, err = s.hasRecipient(stored)
			}
			return record, isMatch, err
		})(yield)
	}
}

// narrowQuery returns query for each block that has a record to a rare recipient, in ledger order,
// and otherwise query itself. It relies on no outcome or time in the outbox, which can be behind the archive.
func (l *lister) narrowQuery(s *selection, query archive.Query) (queries []archive.Query, _ error) {
	if count, err := l.outbox.CountRequests(s.stored); err != nil || count > maxRareRecordCount {
		return []archive.Query{query}, err
	}
	var times []time.Time
	bounds, examinedCount := Filter{Since: query.Since, Until: query.Until}, 0
	for stored, err := range l.listCandidates(s, s.stored) {
		if examinedCount++; err != nil || examinedCount > maxRareRecordCount {
			return []archive.Query{query}, err
		}
		record, isArchived, err := l.tracker.findArchivedRecord(stored)
		if err != nil {
			return nil, err
		}
		if isArchived && bounds.containsTime(record.Time) && query.ContainsCursor(record.Cursor) {
			times = append(times, record.Time)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for _, blockTime := range slices.CompactFunc(times, time.Time.Equal) {
		query.Since, query.Until = blockTime, blockTime
		queries = append(queries, query)
	}
	return queries, nil
}
