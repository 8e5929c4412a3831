package writer

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
)

// maxPageSize is the number of bytes of bodies after which a page ends.
const maxPageSize = 1 << 20

// lister lists, searches (search.go) and counts submissions. The tracker supplies their statuses.
type lister struct {
	outbox  *outbox.Outbox
	store   *store.Store
	sent    *sentArchive
	tracker *tracker
	sender  *sender
	// loadedSequence is the last submission of earlier processes.
	loadedSequence uint64
}

func newLister(t *tracker) *lister {
	return &lister{outbox: t.outbox, store: t.store, sent: t.sent, tracker: t, sender: t.sender, loadedSequence: t.outbox.GetLastSequence()}
}

// Filter selects submissions. A zero field selects all.
type Filter struct {
	State State
	// Query is text that the body contains, by the rule of archive.Matcher.
	Query, Recipient string
	// Since and Until bound Status.Time, inclusively.
	Since, Until time.Time
	// Cursor is that of the previous page of the same filter.
	Cursor       string
	IsDescending bool
	// Limit is the length of a page; 0 selects client.MaxPageLength.
	Limit int
}

func (f *Filter) getLimit() int { return cmp.Or(f.Limit, client.MaxPageLength) }

// Page is a part of the result of a Filter, in the order of submission. With a Query, or after
// the loss of an outbox, those that were saved before the first page are in the order of the ledger.
type Page struct {
	Items   []Item
	Cursor  string
	HasMore bool
}

// listCursor is a position in the outbox and, for a search, one in the archive.
type listCursor struct {
	sequence uint64
	archived archive.Cursor
	// splitHeight, unless 0, is the first height that the archive lacked at the first page.
	// Later submissions keep their position in the outbox, so that saving moves none past a cursor.
	splitHeight uint64
}

func (c listCursor) String() string {
	text := strconv.FormatUint(c.sequence, 10)
	if c.archived != (archive.Cursor{}) {
		text += "." + c.archived.String()
	}
	if c.splitHeight > 0 {
		text += "h" + strconv.FormatUint(c.splitHeight, 10)
	}
	return text
}

// formatCursor joins the positions from which a list continues in its own and in the opposite direction.
func (s *selection) formatCursor(forward, backward listCursor) string {
	switch {
	case forward == backward:
		return forward.String()
	case s.IsDescending:
		return backward.String() + "_" + forward.String()
	}
	return forward.String() + "_" + backward.String()
}

func parseListCursor(text string, isDescending bool) (cursor listCursor, err error) {
	position, descendingPosition, hasBoth := strings.Cut(cmp.Or(text, "0"), "_")
	if hasBoth && isDescending {
		position = descendingPosition
	}
	position, splitHeight, hasSplitHeight := strings.Cut(position, "h")
	sequence, archived, hasArchived := strings.Cut(position, ".")
	cursor.sequence, err = strconv.ParseUint(sequence, 10, 64)
	if err == nil && hasSplitHeight {
		cursor.splitHeight, err = strconv.ParseUint(splitHeight, 10, 64)
	}
	if err == nil && hasArchived {
		cursor.archived, err = archive.ParseCursor(archived)
	}
	if err != nil {
		return cursor, fmt.Errorf("%w: cursor is %.100q, expected the cursor of an earlier page", ErrInvalidRequest, text)
	}
	return cursor, nil
}

// listedItem is an Item and its position.
type listedItem struct {
	Item
	cursor listCursor
}

// selection is a valid Filter.
type selection struct {
	Filter
	stored outbox.Filter
	cursor listCursor
	// isSearch means that the archive supplies the submissions that it has.
	isSearch bool
}

func (l *lister) newSelection(ctx context.Context, f Filter) (s *selection, err error) {
	outcome, isKnown := outcomeOfState[f.State]
	if !isKnown {
		return nil, fmt.Errorf("%w: state is %.100q, expected queued, submitted, saved, cancelled, failed or unverifiable", ErrInvalidRequest, f.State)
	}
	s = &selection{Filter: f, stored: outbox.Filter{Outcome: outcome, Recipient: f.Recipient}}
	if !f.Since.IsZero() {
		s.stored.Since = new(f.Since.UnixMilli())
	}
	if !f.Until.IsZero() {
		s.stored.Until = new(f.Until.UnixMilli())
	}
	s.cursor, err = parseListCursor(f.Cursor, f.IsDescending)
	l.sender.locateLoadedRequests()
	s.isSearch = f.Query != "" || s.cursor.splitHeight > 0 || s.cursor == listCursor{} && l.lacksArchivedRecords(ctx, s)
	return s, err
}

// ListItems returns one page of the submissions that f selects.
func (l *lister) ListItems(ctx context.Context, f Filter) (Page, error) {
	s, err := l.newSelection(ctx, f)
	if err != nil {
		return Page{}, err
	}
	page, size := Page{Cursor: cmp.Or(f.Cursor, "0")}, 0
	for listed, err := range l.selectItems(ctx, s) {
		if err != nil {
			return Page{}, err
		}
		if len(page.Items) >= f.getLimit() || size >= maxPageSize {
			page.HasMore = true
			break
		}
		page.Items, page.Cursor, size = append(page.Items, listed.Item), listed.Cursor, size+len(listed.Body)
	}
	return page, nil
}

// CountItems returns the number of submissions that f selects, whatever its cursor.
func (l *lister) CountItems(ctx context.Context, f Filter) (count int, err error) {
	f.Cursor = ""
	s, err := l.newSelection(ctx, f)
	if err != nil {
		return 0, err
	}
	if s.isSearch {
		return l.countMatches(ctx, s)
	}
	s.stored.Refine = l.getStateTest(f.State)
	return l.outbox.CountItems(s.stored)
}

// getStateTest returns the outbox.Filter.Refine for the states that depend on more than the outcome.
func (l *lister) getStateTest(state State) func(outbox.Outcome, *outbox.Progress) bool {
	if state == "" {
		return nil
	}
	storeHeight := l.store.Tip().Height
	return func(outcome outbox.Outcome, progress *outbox.Progress) bool {
		return computeState(outcome, progress, storeHeight) == state
	}
}

func (l *lister) selectItems(ctx context.Context, s *selection) iter.Seq2[listedItem, error] {
	if s.isSearch {
		return l.searchItems(ctx, s)
	}
	return l.listStoredItems(ctx, s, func(*outbox.Item) bool { return true })
}

// listStoredItems yields the submissions of the outbox that s.stored and isIncluded select.
func (l *lister) listStoredItems(ctx context.Context, s *selection, isIncluded func(*outbox.Item) bool) iter.Seq2[listedItem, error] {
	filter, matcher := s.stored, archive.NewMatcher(s.Query)
	filter.Refine, filter.HasBody = l.getStateTest(s.State), s.isSearch
	return func(yield func(listedItem, error) bool) {
		for stored, err := range l.outbox.ListItems(filter, s.cursor.sequence, s.IsDescending) {
			if err := cmp.Or(err, ctx.Err()); err != nil {
				yield(listedItem{}, err)
				return
			}
			status := l.tracker.buildStatus(&stored)
			if s.State != "" && s.State != status.State || !isIncluded(&stored) {
				continue
			}
			item, err := l.tracker.buildItem(&stored, status)
			if err == nil && s.Query != "" && !matcher.Matches(item.Body) {
				continue
			}
			cursor := listCursor{sequence: stored.Sequence}
			item.Cursor = cursor.String()
			if !yield(listedItem{item, cursor}, err) || err != nil {
				return
			}
		}
	}
}
