package writer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// maxGapSubmissionCount bounds the memory of an unarchivedSet. Searches omit the submissions of a
// larger gap of the archive, and report that gap.
const maxGapSubmissionCount = 50_000

// unarchivedRow is a saved submission that the archive lacks, although it has passed its block:
// the request was repeated after the loss of the outbox, or the block was pruned before the scan.
type unarchivedRow struct {
	id                ledger.Hash
	sequence          uint64
	cursor            archive.Cursor
	unixMilliseconds  int64
	recipients        []string
	hasBody, isPublic bool
}

// unarchivedSet caches all unarchivedRows, so that a query reads only what has changed.
type unarchivedSet struct {
	mutex sync.Mutex
	// generation is the archive's.
	generation int
	// rows is in ledger order, and is replaced instead of modified.
	rows []unarchivedRow
	// The remaining fields identify the submissions that are already examined: the requests of the
	// log, and the numbers of submissions with a body in the history and in each gap.
	liveLocations map[outbox.Location]bool
	bodyCount     int
	gapCounts     map[archive.Gap]int
}

// listUnarchivedRows returns the rows in ledger order. The caller must not modify them.
func (l *lister) listUnarchivedRows(ctx context.Context) ([]unarchivedRow, error) {
	sent, set := l.sent.getArchive(), &l.unarchived
	if sent == nil {
		return nil, nil
	}
	l.sender.locateLoadedRequests()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if generation := sent.GetGeneration(); set.gapCounts == nil || generation != set.generation {
		set.generation, set.rows, set.liveLocations, set.bodyCount, set.gapCounts = generation, nil, nil, 0, map[archive.Gap]int{}
	}
	scan := unarchivedScan{l.outbox, sent, sent.GetProgress().Height, set}
	// A request enters the history before it leaves the log, so this order cannot miss it.
	if err := scan.examineLog(ctx); err != nil {
		return nil, err
	}
	if err := scan.examineRetainedBodies(ctx); err != nil {
		return nil, err
	}
	gaps := sent.GetGaps()
	maps.DeleteFunc(set.gapCounts, func(gap archive.Gap, _ int) bool { return !slices.Contains(gaps[:], gap) })
	for _, gap := range gaps {
		if gap.LastHeight == 0 {
			continue
		}
		if err := scan.examineGap(ctx, gap, l.tracker.roster.getTimeline()); err != nil {
			return nil, err
		}
	}
	return set.rows, nil
}

// unarchivedScan updates set with the submissions that were saved up to height.
type unarchivedScan struct {
	outbox *outbox.Outbox
	sent   *archive.Archive
	height uint64
	set    *unarchivedSet
}

func (s unarchivedScan) examineLog(ctx context.Context) error {
	locations := map[outbox.Location]bool{}
	// The history has no pending submission, so only Refine selects.
	_, err := s.addRows(ctx, outbox.Filter{Outcome: outbox.OutcomePending, Refine: func(progress *outbox.Progress) bool {
		if progress.Outcome != outbox.OutcomeCertified {
			return false
		}
		location := progress.Location
		locations[location] = location.Height <= s.height
		return locations[location] && !s.set.liveLocations[location]
	}})
	if err == nil {
		s.set.liveLocations = locations
	}
	return err
}

func (s unarchivedScan) examineRetainedBodies(ctx context.Context) error {
	count, err := s.outbox.CountRetainedBodies()
	if err != nil || count == s.set.bodyCount {
		return err
	}
	isComplete, err := s.addRows(ctx, outbox.Filter{Outcome: outbox.OutcomeCertified, HasBody: true})
	if isComplete {
		s.set.bodyCount = count
	}
	return err
}

// examineGap finds the submissions whose bodies only an earlier archive had, or none.
func (s unarchivedScan) examineGap(ctx context.Context, gap archive.Gap, timeline ledger.Timeline) error {
	since, until := gap.GetTimes(timeline)
	filter := newStoredFilter(Filter{State: StateSaved, Since: since, Until: until})
	count, err := s.outbox.CountRequests(filter)
	if err != nil || count == s.set.gapCounts[gap] {
		return err
	}
	archivedCount, err := s.sent.CountRecords(ctx, archive.Query{Since: since, Until: until})
	if err != nil || count > maxGapSubmissionCount && (count <= archivedCount || count > archivedCount+maxGapSubmissionCount) {
		return err
	}
	isComplete, err := s.addRows(ctx, filter)
	if isComplete {
		s.set.gapCounts[gap] = count
	}
	return err
}

// addRows examines the saved submissions that filter selects, and reports whether none is above height.
func (s unarchivedScan) addRows(ctx context.Context, filter outbox.Filter) (isComplete bool, _ error) {
	var rows []unarchivedRow
	isComplete = true
	for stored, err := range s.outbox.ListRequests(filter, 0, false) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		location := stored.Progress.Location
		if location.Height > s.height {
			isComplete = false
			continue
		}
		switch _, err := s.sent.GetRecord(stored.RecordID); {
		case errors.Is(err, archive.ErrNotFound):
			rows = append(rows, unarchivedRow{
				id: stored.ID, sequence: stored.Sequence, unixMilliseconds: stored.GetTime(), recipients: stored.Recipients, hasBody: stored.HasBody(),
				cursor: archive.Cursor{Height: location.Height, Index: uint32(location.Index)}, isPublic: stored.Kind == outbox.KindPublic,
			})
		case err != nil && s.sent.GetDamage() == nil: // A search that needs a damaged record reports it.
			return false, err
		}
	}
	if len(rows) > 0 {
		s.set.rows = sortRows(append(rows, s.set.rows...))
	}
	return isComplete, nil
}

// sortRows removes the duplicates of rows, and gives the others distinct cursors in ledger order.
func sortRows(rows []unarchivedRow) []unarchivedRow {
	for index := range rows {
		rows[index].cursor.PackIndex = 0
	}
	slices.SortFunc(rows, func(a, b unarchivedRow) int {
		return cmp.Or(a.cursor.Compare(b.cursor), cmp.Compare(a.sequence, b.sequence))
	})
	rows = slices.CompactFunc(rows, func(a, b unarchivedRow) bool { return a.sequence == b.sequence })
	for index := 1; index < len(rows); index++ {
		if previous := rows[index-1].cursor; rows[index].cursor.Compare(previous) <= 0 {
			rows[index].cursor.PackIndex = previous.PackIndex + 1
		}
	}
	return rows
}

// mayMatch applies the times and the recipient of filter. Format version 1 stored no recipients.
func (r *unarchivedRow) mayMatch(filter *outbox.Filter) bool {
	return filter.ContainsTime(r.unixMilliseconds) && (filter.Recipient == "" || len(r.recipients) == 0 && !r.isPublic || slices.Contains(r.recipients, filter.Recipient))
}
