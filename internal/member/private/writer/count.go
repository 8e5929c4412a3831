package writer

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/sequence"
)

// CountItems returns the number of submissions that f selects, whatever its cursor.
func (l *lister) CountItems(ctx context.Context, f Filter) (int, error) {
	return l.CountItemsBefore(ctx, f, "")
}

// CountItemsBefore is CountItems for the submissions that precede the match with cursor.
func (l *lister) CountItemsBefore(ctx context.Context, f Filter, cursor string) (int, error) {
	f.Cursor, f.IsDescending = cursor, true
	s, err := l.newSelection(ctx, f)
	if err != nil {
		return 0, err
	}
	switch needsArchive := s.Query != "" || s.hasArchiveOnlyRecords; {
	case len(s.resolved) > 0:
		return sequence.Count(l.selectItems(ctx, s))
	case needsArchive && cursor == "":
		return l.countMatches(ctx, s)
	case needsArchive:
		return l.countOlderMatches(ctx, s)
	case s.hasUnresolved || s.hasDivergentTimes:
		return sequence.Count(l.selectItems(ctx, s))
	}
	return l.countIndexedItems(ctx, s)
}

// countOlderMatches reads from the cursor in both directions, until one of them ends.
func (l *lister) countOlderMatches(ctx context.Context, older *selection) (count int, _ error) {
	f := older.Filter
	f.IsDescending = false
	newer, err := l.newSelection(ctx, f)
	if err != nil {
		return 0, err
	}
	pullNewer, stop := iter.Pull2(l.selectItems(ctx, newer))
	defer stop()
	for _, err := range l.selectItems(ctx, older) {
		_, newerErr, hasNewer := pullNewer()
		if err := cmp.Or(err, newerErr); err != nil {
			return 0, err
		}
		if !hasNewer {
			total, err := l.CountItems(ctx, f)
			return max(total-count-1, 0), err
		}
		count++
	}
	return count, nil
}

// countIndexedItems counts a descending selection with the outbox's index.
func (l *lister) countIndexedItems(ctx context.Context, s *selection) (int, error) {
	s.stored.EndSequence = s.cursor.sequence
	count, err := l.outbox.CountRequests(s.stored)
	if err != nil {
		return 0, err
	}
	if s.Recipient != "" {
		migratedCount, err := sequence.Count(sequence.FilterMap(l.listMigratedItems(s.stored, 0, false), func(stored *outbox.Request) (*outbox.Request, bool, error) {
			isMatch, err := s.hasRecipient(stored)
			return stored, isMatch && len(stored.Recipients) == 0, cmp.Or(err, ctx.Err())
		}))
		if err != nil {
			return 0, err
		}
		count += migratedCount
	}
	// The index has whole milliseconds, so it admits too much in those of the bounds.
	for _, bound := range slices.CompactFunc([]*int64{s.stored.Since, s.stored.Until}, func(a, b *int64) bool { return a != nil && b != nil && *a == *b }) {
		if bound == nil || !s.stored.ContainsTime(*bound) {
			continue
		}
		filter := s.stored
		filter.Since, filter.Until = bound, bound
		excessCount, err := sequence.Count(sequence.FilterMap(l.listCandidates(s, filter), func(stored *outbox.Request) (*outbox.Request, bool, error) {
			isCounted, err := s.hasRecipient(stored)
			return stored, isCounted && !s.containsTime(l.tracker.buildStatus(stored).Time), err
		}))
		if err != nil {
			return 0, err
		}
		count -= excessCount
	}
	return count, nil
}
