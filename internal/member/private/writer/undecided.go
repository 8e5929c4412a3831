package writer

import (
	"context"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
)

// maxExaminedMatchCount bounds the matches of a text that CountUndecided looks up in the outbox.
const maxExaminedMatchCount = 1000

// Undecided holds upper bounds of the numbers of saved submissions that a list may lack, or
// lists without a body.
type Undecided struct{ UnknownRecipientCount, MissingBodyCount int }

// CountUndecided counts the saved submissions of which the node has lost a field that f needs.
func (l *lister) CountUndecided(ctx context.Context, f Filter) (counts Undecided, err error) {
	sent, _ := l.getSearchedArchive(f.State)
	if sent == nil {
		return counts, nil
	}
	rows, err := l.listUnarchivedRows(ctx)
	if err != nil {
		return counts, err
	}
	filter := newStoredFilter(f)
	for _, row := range rows {
		switch {
		case row.hasBody || !row.mayMatch(&filter):
		case f.Recipient != "" && len(row.recipients) == 0:
			counts.UnknownRecipientCount++
		default:
			counts.MissingBodyCount++
		}
	}
	if f.Recipient == "" {
		return counts, nil
	}
	count, err := l.countArchiveOnlyRecords(ctx, sent, f.Since, f.Until)
	if err == nil && count > 0 {
		count, err = l.countUnaddressedMatches(ctx, sent, f, count)
	}
	counts.UnknownRecipientCount += max(count, 0)
	return counts, err
}

// countUnaddressedMatches counts the sealed matches that the outbox lacks. If there are too many
// matches to examine, it returns upperBound.
func (l *lister) countUnaddressedMatches(ctx context.Context, sent *archive.Archive, f Filter, upperBound int) (count int, _ error) {
	examinedCount, findSubmission := 0, l.newSubmissionFinder(ctx)
	for record, err := range sent.Search(ctx, archive.Query{Text: f.Query, ID: l.ResolveRecordID(f.Query), Since: f.Since, Until: f.Until}) {
		var isStored bool
		if err == nil {
			_, isStored, err = findSubmission(record.ID)
		}
		examinedCount++
		switch {
		case err != nil:
			return 0, err
		case examinedCount > maxExaminedMatchCount:
			return upperBound, nil
		case !isStored && !record.IsPublic:
			count++
		}
	}
	return count, nil
}

// countArchiveOnlyRecords counts the sent records between two times that the outbox lacks, because
// it was lost or restored from a backup. The result is negative if the outbox has more, such as second copies.
func (l *lister) countArchiveOnlyRecords(ctx context.Context, sent *archive.Archive, since, until time.Time) (int, error) {
	height := sent.GetProgress().Height
	if since = since.Truncate(time.Millisecond); !until.IsZero() { // Both counts need the bounds of newStoredFilter.
		until = until.Truncate(time.Millisecond).Add(time.Millisecond - 1)
	}
	archivedCount, err := sent.CountRecords(ctx, archive.Query{Since: since, Until: until, End: archive.Cursor{Height: height + 1}})
	if err != nil {
		return 0, err
	}
	saved := newStoredFilter(Filter{State: StateSaved, Since: since, Until: until})
	saved.Refine = func(progress *outbox.Progress) bool {
		return computeState(progress, height) == StateSaved
	}
	sharedCount, err := l.countArchivedSubmissions(ctx, saved)
	if err == nil && sharedCount < archivedCount {
		l.sender.refreshState() // The archive can scan a block before the writer does.
		sharedCount, err = l.countArchivedSubmissions(ctx, saved)
	}
	return archivedCount - sharedCount, err
}

// countArchivedSubmissions counts the saved submissions of filter that the archive also has.
func (l *lister) countArchivedSubmissions(ctx context.Context, filter outbox.Filter) (int, error) {
	count, err := l.outbox.CountRequests(filter)
	if err != nil {
		return 0, err
	}
	rows, err := l.listUnarchivedRows(ctx)
	for _, row := range rows {
		if row.mayMatch(&filter) {
			count--
		}
	}
	return count, err
}
