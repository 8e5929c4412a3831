package writer

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/sequence"
	"meridian.example/meridian/ledger"
)

// A search has two sources: the archive's index for what it has scanned, and the bodies
// that the outbox still holds for the rest.

// getSearchedArchive returns nil and 0 if a filter with state can select nothing from the archive.
func (l *lister) getSearchedArchive(state State) (sent *archive.Archive, scannedHeight uint64) {
	sent = l.sent.getArchive()
	if sent == nil || state != "" && state != StateSaved {
		return nil, 0
	}
	return sent, sent.GetProgress().Height
}

func (l *lister) searchOutbox(ctx context.Context, s *selection, archivedHeight uint64) iter.Seq2[listedItem, error] {
	var lastNumber uint64
	var isArchived bool
	matches := l.listStoredItems(ctx, s, func(stored *outbox.Item) bool {
		if stored.GetOutcome() != outbox.OutcomeCertified || stored.Request.Progress.GetLastLocation().Height > archivedHeight {
			return true
		}
		if stored.Request.Number != lastNumber { // a pack is archived as a whole
			lastNumber, isArchived = stored.Request.Number, l.sent.hasRecord(stored.RecordID)
		}
		return !isArchived
	})
	return func(yield func(listedItem, error) bool) {
		for listed, err := range matches {
			// The archive can be ahead of the writer, above all after a restore.
			if record, findErr := l.sent.findRecord(cmp.Or(listed.RecordID, listed.ID)); err == nil && findErr == nil && record.Cursor.Height <= archivedHeight {
				continue
			}
			if !yield(listed, err) {
				return
			}
		}
	}
}

// searchArchive yields the matching records up to archivedHeight. cursor.sequence is 0 for
// one that the outbox lacks.
func (l *lister) searchArchive(ctx context.Context, s *selection, sent *archive.Archive, archivedHeight uint64) iter.Seq2[listedItem, error] {
	if sent == nil {
		return sequence.FromSlice[listedItem](nil, false, nil)
	}
	return sequence.FilterMap(sent.Search(ctx, s.getArchiveQuery(archivedHeight+1)), func(record archive.SavedRecord) (listedItem, bool, error) {
		return l.describeRecord(s, &record)
	})
}

// getArchiveQuery excludes the blocks from endHeight on.
func (s *selection) getArchiveQuery(endHeight uint64) archive.Query {
	return archive.Query{
		Text: s.Query, ID: s.id, Since: s.Since, Until: s.Until,
		Cursor: s.cursor.archived, IsDescending: s.IsDescending, End: archive.Cursor{Height: endHeight},
	}
}

// describeRecord adds what the outbox knows about record, and applies the recipient of s.
func (l *lister) describeRecord(s *selection, record *archive.SavedRecord) (_ listedItem, isMatch bool, _ error) {
	listed := listedItem{Item: Item{Status: Status{ID: record.ID}, Body: record.Body}, cursor: listCursor{archived: record.Cursor}}
	stored, err := l.outbox.FindItem(record.ID)
	switch {
	case err == nil:
		listed.Status, listed.cursor.sequence = l.tracker.buildStatus(&stored), stored.Sequence
		isMatch, err = s.hasRecipient(&stored)
	case errors.Is(err, ErrNotFound):
		isMatch, err = s.Recipient == "", nil
	}
	listed.markArchived(record)
	return listed, isMatch, err
}

// searchBySequence is searchOutbox, with the submissions that the archive has taken over since
// the search's first page. It yields enough of those for one page.
func (l *lister) searchBySequence(ctx context.Context, s *selection, sent *archive.Archive, archivedHeight uint64) iter.Seq2[listedItem, error] {
	if s.cursor.splitHeight == 0 || s.cursor.splitHeight > archivedHeight {
		return l.searchOutbox(ctx, s, archivedHeight)
	}
	compareSequences := func(a, b listedItem) int {
		if s.IsDescending {
			a, b = b, a
		}
		return cmp.Compare(a.cursor.sequence, b.cursor.sequence)
	}
	recent := *s
	recent.IsDescending, recent.cursor.archived = false, archive.Cursor{Height: s.cursor.splitHeight - 1, Index: ledger.MaxRoundCapacity}
	return func(yield func(listedItem, error) bool) {
		var moved []listedItem
		for listed, err := range l.searchArchive(ctx, &recent, sent, archivedHeight) {
			if err != nil {
				yield(listed, err)
				return
			}
			if listed.cursor.sequence > 0 && s.isAfterCursor(listed.cursor.sequence) {
				index, _ := slices.BinarySearchFunc(moved, listed, compareSequences)
				moved = slices.Insert(moved, index, listed)[:min(len(moved), s.getLimit())+1]
			}
		}
		for stored, err := range l.searchOutbox(ctx, s, archivedHeight) {
			for ; err == nil && len(moved) > 0 && compareSequences(moved[0], stored) < 0; moved = moved[1:] {
				if !yield(moved[0], nil) {
					return
				}
			}
			if !yield(stored, err) || err != nil {
				return
			}
		}
		for _, listed := range moved {
			if !yield(listed, nil) {
				return
			}
		}
	}
}

// searchItems merges both sources by sequence.
func (l *lister) searchItems(ctx context.Context, s *selection) iter.Seq2[listedItem, error] {
	sent, archivedHeight := l.getSearchedArchive(s.State)
	return func(yield func(listedItem, error) bool) {
		pullStored, stop := iter.Pull2(l.searchBySequence(ctx, s, sent, archivedHeight))
		defer stop()
		cursor := s.cursor
		cursor.splitHeight = cmp.Or(cursor.splitHeight, archivedHeight+1)
		stored, storedErr, hasStored := pullStored()
		yieldStoredWhile := func(nextArchived archive.Cursor, isEarlier func() bool) bool {
			for ; hasStored && (storedErr != nil || isEarlier()); stored, storedErr, hasStored = pullStored() {
				cursor.sequence = stored.cursor.sequence
				stored.Cursor = s.formatCursor(cursor, listCursor{cursor.sequence, nextArchived, cursor.splitHeight})
				if !yield(stored, storedErr) {
					return false
				}
			}
			return true
		}
		for archived, err := range l.searchArchive(ctx, s, sent, archivedHeight) {
			if err == nil && archived.cursor.sequence > 0 && archived.Location.Height >= cursor.splitHeight {
				continue
			}
			if !yieldStoredWhile(archived.cursor.archived, func() bool { return (stored.cursor.sequence < archived.cursor.sequence) != s.IsDescending }) {
				return
			}
			cursor.archived = archived.cursor.archived
			archived.Cursor = s.formatCursor(cursor, listCursor{stored.cursor.sequence, cursor.archived, cursor.splitHeight})
			if !yield(archived, err) {
				return
			}
		}
		yieldStoredWhile(archive.Cursor{}, func() bool { return true })
	}
}

// countMatches counts the results of searchItems for a descending selection.
func (l *lister) countMatches(ctx context.Context, s *selection) (int, error) {
	// The archive can count by itself, unless the outbox must supply the recipients.
	sent, archivedHeight := l.getSearchedArchive(s.State)
	if sent == nil || s.Recipient != "" {
		return sequence.Count(l.searchItems(ctx, s))
	}
	query := s.getArchiveQuery(cmp.Or(s.cursor.splitHeight, archivedHeight+1))
	if query.Cursor != (archive.Cursor{}) && query.Cursor.Compare(query.End) < 0 {
		query.End = query.Cursor
	}
	archivedCount, err := sent.CountRecords(ctx, query)
	if err != nil {
		return 0, err
	}
	storedCount, err := sequence.Count(l.searchBySequence(ctx, s, sent, archivedHeight))
	return archivedCount + storedCount, err
}
