package writer

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/sequence"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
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

	unarchived           unarchivedSet
	lastMigratedSequence atomic.Pointer[uint64]
}

func newLister(t *tracker) *lister {
	return &lister{outbox: t.outbox, store: t.store, sent: t.sent, tracker: t, sender: t.sender, loadedSequence: t.outbox.GetLastSequence()}
}

// Filter selects submissions. A zero field selects all.
type Filter struct {
	State State
	// Query is an ID, or text that the body contains by the rule of archive.Matcher.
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
	number, archived, hasArchived := strings.Cut(position, ".")
	cursor.sequence, err = strconv.ParseUint(number, 10, 64)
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

type storedSequence = iter.Seq2[outbox.Item, error]

// selection is a valid Filter. It is not safe for concurrent use.
type selection struct {
	Filter
	stored  outbox.Filter
	matcher *archive.Matcher
	// id is the record ID that Query denotes, or zero.
	id           ledger.Hash
	hasRecipient recipientTest
	cursor       listCursor
	// isSearch means that the archive supplies the submissions that it has.
	isSearch bool
	// hasUnresolved means that a submission may be in State although the outbox has it as pending.
	hasUnresolved bool
}

func newStoredFilter(f Filter) outbox.Filter {
	stored := outbox.Filter{Outcome: outcomeOfState[f.State], Recipient: f.Recipient}
	if !f.Since.IsZero() {
		stored.Since = new(f.Since.UnixMilli())
	}
	if !f.Until.IsZero() {
		stored.Until = new(f.Until.UnixMilli())
	}
	return stored
}

// compileFilter ignores the cursor, and requires a valid state.
func (l *lister) compileFilter(f Filter) *selection {
	return &selection{
		Filter: f, stored: newStoredFilter(f), matcher: archive.NewMatcher(f.Query),
		id: l.ResolveRecordID(f.Query), hasRecipient: l.newRecipientTest(f.Recipient),
	}
}

func (l *lister) newSelection(ctx context.Context, f Filter) (s *selection, err error) {
	if _, isKnown := outcomeOfState[f.State]; !isKnown {
		return nil, fmt.Errorf("%w: state is %.100q, expected queued, submitted, saved, cancelled, failed or unverifiable", ErrInvalidRequest, f.State)
	}
	s = l.compileFilter(f)
	s.cursor, err = parseListCursor(f.Cursor, f.IsDescending)
	if err != nil {
		return nil, err
	}
	l.sender.locateLoadedRequests()
	s.hasUnresolved = f.State != "" && l.sender.hasUnresolvedRequests()
	s.isSearch = f.Query != "" || s.cursor.splitHeight > 0
	// A record that only the archive has cannot match a recipient.
	if sent, _ := l.getSearchedArchive(f.State); sent != nil && !s.isSearch && s.cursor == (listCursor{}) && f.Recipient == "" {
		count, err := l.countArchiveOnlyRecords(ctx, sent, time.Time{}, time.Time{})
		if err != nil {
			return nil, err
		}
		s.isSearch = count > 0
	}
	return s, nil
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
func (l *lister) CountItems(ctx context.Context, f Filter) (int, error) {
	return l.CountItemsBefore(ctx, f, "")
}

// CountItemsBefore is CountItems for the submissions that precede the one with cursor.
func (l *lister) CountItemsBefore(ctx context.Context, f Filter, cursor string) (int, error) {
	f.Cursor, f.IsDescending, f.Limit = cursor, true, math.MaxInt
	s, err := l.newSelection(ctx, f)
	if err != nil {
		return 0, err
	}
	if s.isSearch {
		return l.countMatches(ctx, s)
	}
	if s.hasUnresolved {
		return sequence.Count(l.selectItems(ctx, s))
	}
	s.stored.Refine, s.stored.EndSequence = l.getStateTest(s), s.cursor.sequence
	count, err := l.outbox.CountItems(s.stored)
	if err != nil || f.Recipient == "" {
		return count, err
	}
	migratedCount, err := sequence.Count(sequence.FilterMap(l.listMigratedItems(s.stored, 0, false), func(stored outbox.Item) (outbox.Item, bool, error) {
		isMatch, err := s.hasRecipient(&stored)
		return stored, isMatch && len(stored.Request.Recipients) == 0, cmp.Or(err, ctx.Err())
	}))
	return count + migratedCount, err
}

// getStateTest returns the outbox.Filter.Refine for the states that depend on more than the outcome.
func (l *lister) getStateTest(s *selection) func(outbox.Outcome, *outbox.Progress) bool {
	if s.State == "" {
		return nil
	}
	storeHeight := l.store.Tip().Height
	return func(outcome outbox.Outcome, progress *outbox.Progress) bool {
		return computeState(outcome, progress, storeHeight) == s.State || s.hasUnresolved && outcome == outbox.OutcomePending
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
	filter := s.stored
	filter.Refine, filter.HasBody = l.getStateTest(s), s.isSearch
	candidates := l.listCandidates(s, filter)
	if s.isSearch {
		candidates = s.mergeItems(candidates, l.listItemsWithoutBody(ctx, s))
	}
	return sequence.FilterMap(candidates, func(stored outbox.Item) (listedItem, bool, error) {
		if ctx.Err() != nil || !isIncluded(&stored) {
			return listedItem{}, false, ctx.Err()
		}
		item, isMatch, err := l.matchItem(s, &stored)
		cursor := listCursor{sequence: stored.Sequence}
		item.Cursor = cursor.String()
		return listedItem{item, cursor}, isMatch, err
	})
}

// listCandidates yields the submissions that filter selects, and those whose recipients are not stored.
func (l *lister) listCandidates(s *selection, filter outbox.Filter) storedSequence {
	selected := l.outbox.ListItems(filter, s.cursor.sequence, s.IsDescending)
	if filter.Recipient == "" {
		return selected
	}
	return s.mergeItems(selected, l.listMigratedItems(filter, s.cursor.sequence, s.IsDescending))
}

// listItemsWithoutBody yields the saved submissions whose body neither the outbox nor the archive has.
func (l *lister) listItemsWithoutBody(ctx context.Context, s *selection) storedSequence {
	var rows []unarchivedRow
	var err error
	if sent, _ := l.getSearchedArchive(s.State); sent != nil && (s.Query == "" || s.id != ledger.Hash{}) {
		rows, err = l.listUnarchivedRows(ctx)
	}
	rows = slices.DeleteFunc(slices.Clone(rows), func(row unarchivedRow) bool {
		return row.hasBody || !row.mayMatch(&s.stored) || !s.isAfterCursor(row.sequence)
	})
	slices.SortFunc(rows, func(a, b unarchivedRow) int { return cmp.Compare(a.sequence, b.sequence) })
	return sequence.FilterMap(sequence.FromSlice(rows, s.IsDescending, err), func(row unarchivedRow) (outbox.Item, bool, error) {
		stored, err := l.outbox.FindItem(row.id)
		return stored, true, err
	})
}

func (s *selection) isAfterCursor(number uint64) bool {
	return s.cursor.sequence == 0 || number != s.cursor.sequence && number < s.cursor.sequence == s.IsDescending
}

func (s *selection) mergeItems(first, second storedSequence) storedSequence {
	return sequence.Merge(first, second, s.IsDescending, func(a, b outbox.Item) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// matchItem applies the state, the recipient and the query of s.
func (l *lister) matchItem(s *selection, stored *outbox.Item) (_ Item, isMatch bool, _ error) {
	status := l.tracker.buildStatus(stored)
	if hasRecipient, err := s.hasRecipient(stored); !hasRecipient || s.State != "" && s.State != status.State {
		return Item{}, false, err
	}
	item, err := l.tracker.buildItem(stored, status)
	return item, s.Query == "" || s.id != ledger.Hash{} && s.id == stored.RecordID || s.matcher.Matches(item.Body), err
}
