package archive

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/member/private/archive/textindex"
	"meridian.example/meridian/ledger"
)

// search walks the catalog of one archive in the order of a query.
type search struct {
	source     *snapshot
	query      Query
	authorHash uint64
	// matcher is that of Query.Text, and indexMatcher selects the candidates.
	matcher, indexMatcher *Matcher
	log                   itemLog
	bodies                bodyReader
	catalog               catalogReader
	converter             recordConverter
	// skipsSelfAddressed leaves a record that the member sent to itself to the other archive, where its
	// cursor may differ.
	skipsSelfAddressed bool
	// links is nil if no link can select a row, or ignoresLinks.
	links        *linkFollower
	ignoresLinks bool

	// The rows from start to end, exclusive, are not yet examined.
	start, end int
	// idIndex is the row of the record Query.ID, or -1.
	idIndex int
	// candidates covers the rows from segmentStart to segmentEnd, exclusive. It is nil for the
	// rows after the last segment.
	candidates               *textindex.Candidates
	segmentStart, segmentEnd int
	// prefetched holds the candidates of some segments, by their index.
	prefetched map[int]*textindex.Candidates

	// row is the current result if hasMatch.
	hasMatch bool
	row      catalogRow
}

func newSearch(source *snapshot, query Query) *search {
	s := &search{
		source: source, query: query, authorHash: hashAuthor(query.Author), matcher: NewMatcher(query.Text), end: source.extent.RecordCount, idIndex: -1,
		log: source.log.addReadBuffer(), catalog: catalogReader{file: source.archive.index.catalog, rowCount: source.extent.RecordCount}, converter: recordConverter{source: source},
	}
	if s.indexMatcher = s.matcher; query.Subject != "" {
		s.indexMatcher = NewMatcher(query.Subject)
	}
	return s
}

// narrowRange excludes the rows above height, and those outside the query's times and cursor. The time of
// a held record is up to maxDelay before that of an earlier row, so the range of times is wider by that.
func (s *search) narrowRange(height uint64) (err error) {
	q, maxDelay := &s.query, s.source.holds.MaxDelay
	s.end, err = s.catalog.findFirstRow(s.start, s.end, func(row catalogRow) bool {
		return row.cursor.Height > height || !q.Until.IsZero() && row.getTime().After(q.Until.Add(maxDelay)) || q.endsBefore(row.cursor)
	})
	if err != nil {
		return err
	}
	s.start, err = s.catalog.findFirstRow(s.start, s.end, func(row catalogRow) bool {
		return !row.getTime().Before(q.Since.Add(-maxDelay)) && !q.startsAfter(row.cursor)
	})
	if err != nil || q.ID == (ledger.Hash{}) {
		return err
	}
	return s.locateID()
}

// hasExactTimeRange reports whether narrowRange excludes all rows outside the query's times.
func (s *search) hasExactTimeRange() bool {
	return s.source.holds.MaxDelay == 0 || s.query.Since.IsZero() && s.query.Until.IsZero()
}

func (s *search) locateID() error {
	stored, err := s.source.findRecord(s.query.ID)
	if stored != nil && !stored.Details.IsUnlisted {
		s.idIndex, err = s.catalog.findFirstRow(0, s.catalog.rowCount, func(row catalogRow) bool { return row.cursor.Compare(stored.Cursor) >= 0 })
	}
	return err
}

// findNextMatch sets hasMatch and row.
func (s *search) findNextMatch(ctx context.Context) (err error) {
	s.hasMatch = false
	for s.start < s.end && !s.hasMatch && err == nil {
		index := s.start
		if s.query.IsDescending {
			s.end--
			index = s.end
		} else {
			s.start++
		}
		if index%minReadRowCount == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		s.hasMatch, err = s.testRow(ctx, index)
	}
	return err
}

// prepareLinks follows narrowRange.
func (s *search) prepareLinks() (err error) {
	if q := s.query; q.Text+q.Subject != "" && len(q.Linked.archives) > 0 && s.source.state.Features.HasLinks && !s.ignoresLinks {
		s.links, err = newLinkFollower(q, s.end-s.start, s.source.state.Coverage.Height)
	}
	return err
}

// testRow applies the filters in the order of their cost.
func (s *search) testRow(ctx context.Context, index int) (isMatch bool, err error) {
	q := &s.query
	needsContent, isCandidate := q.Text != "" && index != s.idIndex || q.Subject != "", true
	if needsContent {
		err := s.loadCandidates(index)
		if isCandidate = s.candidates == nil || s.candidates.Contains(index-s.segmentStart); err != nil || !isCandidate && s.links == nil {
			return false, err
		}
	}
	s.row, err = s.catalog.readRow(index)
	if err != nil || q.Author != "" && s.row.authorHash != s.authorHash || s.skipsSelfAddressed && s.row.isSelfAddressed ||
		s.row.getTime().Before(q.Since) || !q.Until.IsZero() && s.row.getTime().After(q.Until) {
		return false, err
	}
	if !needsContent {
		return true, nil
	}
	isMatch, err = s.testContent(ctx, isCandidate && (q.Subject == "" || s.row.hasSubject))
	return isMatch, s.addCursor(err)
}

// testContent reads no more of the current row's record than it needs. Unless isCandidate, only a link can select it.
func (s *search) testContent(ctx context.Context, isCandidate bool) (_ bool, err error) {
	mayBeLinked := false
	if s.links != nil {
		mayBeLinked, err = s.links.maySelectRow(ctx, s.row)
	}
	switch {
	case err != nil:
		return false, err
	case mayBeLinked || isCandidate && s.row.hasSubject && len(s.query.Linked.archives) > 0:
		stored, err := s.log.readRecord(s.row.recordOffset)
		if err != nil {
			return false, err
		}
		if isMatch := isCandidate && s.query.matchesRecord(s.matcher, stored); isMatch || !mayBeLinked {
			return isMatch, nil
		}
		return s.links.isLinked(stored)
	case isCandidate:
		body, err := s.bodies.readBody(s.log, s.row.recordOffset)
		return err == nil && s.matcher.Matches(body), err
	}
	return false, nil
}

func (s *search) loadCandidates(index int) (err error) {
	if index >= s.segmentStart && index < s.segmentEnd {
		return nil
	}
	extent := &s.source.extent
	segment, _ := slices.BinarySearch(extent.SegmentEnds, index+1)
	s.candidates, s.segmentStart, s.segmentEnd = nil, extent.getSegmentStart(segment), extent.RecordCount
	if segment < len(extent.SegmentEnds) {
		s.segmentEnd = extent.SegmentEnds[segment]
		if s.prefetched[segment] == nil {
			err = s.prefetchCandidates(segment)
		}
		s.candidates = s.prefetched[segment]
	}
	return classifyIndexError(err)
}

// prefetchCandidates reads the aligned group of segments around segment concurrently, because
// without the page cache each of them costs several dependent disk reads.
func (s *search) prefetchCandidates(segment int) error {
	const groupSize = 8
	first := segment - segment%groupSize
	results := make([]*textindex.Candidates, min(groupSize, len(s.source.extent.SegmentEnds)-first))
	var tasks errgroup.Group
	for index := range results {
		tasks.Go(func() (err error) {
			results[index], err = textindex.Segment{File: s.source.archive.index.text, Index: first + index}.FindCandidates(s.indexMatcher)
			return err
		})
	}
	err := tasks.Wait()
	s.prefetched = map[int]*textindex.Candidates{}
	for index, candidates := range results {
		s.prefetched[first+index] = candidates
	}
	return err
}

// readRecord returns the current result.
func (s *search) readRecord() (record SavedRecord, err error) {
	stored, err := s.log.readRecord(s.row.recordOffset)
	if err == nil {
		record, err = s.converter.convertRecord(stored)
	}
	return record, s.source.checkResult(s.addCursor(err))
}

// addCursor names the current row in err, so that a client can continue after it.
func (s *search) addCursor(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read the record with cursor %s: %w", s.row.cursor, err)
}

// mergedSearch interleaves the results of several archives up to height.
type mergedSearch struct {
	searches     []*search
	height       uint64
	isDescending bool
}

// findMatches yields, for each result, the search that is positioned at it. It can be used once.
func (m *mergedSearch) findMatches(ctx context.Context) iter.Seq2[*search, error] {
	return func(yield func(*search, error) bool) {
		for _, s := range m.searches {
			err := s.source.checkResult(s.narrowRange(m.height))
			if err == nil {
				err = s.prepareLinks()
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
		// Every search starts at the zero cursor.
		for previous := (Cursor{}); ; {
			next, err := m.advancePast(ctx, previous)
			if next == nil && err == nil || !yield(next, err) || err != nil {
				return
			}
			previous = next.row.cursor
		}
	}
}

// advancePast advances the searches that are at previous, and returns the first one with the
// next result, if any.
func (m *mergedSearch) advancePast(ctx context.Context, previous Cursor) (next *search, err error) {
	precedingOrder := -1
	if m.isDescending {
		precedingOrder = 1
	}
	for _, s := range m.searches {
		if s.row.cursor == previous {
			if err := s.source.checkResult(s.findNextMatch(ctx)); err != nil {
				return nil, err
			}
		}
		if s.hasMatch && (next == nil || s.row.cursor.Compare(next.row.cursor) == precedingOrder) {
			next = s
		}
	}
	return next, nil
}
