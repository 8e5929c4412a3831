package writer

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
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

// lister lists, searches (search.go) and counts (count.go) submissions. The tracker supplies their statuses.
type lister struct {
	outbox  *outbox.Outbox
	store   *store.Store
	sent    *sentArchive
	tracker *tracker
	sender  *sender
	// loadedSequence is the last submission of earlier processes.
	loadedSequence uint64

	unarchived           unarchivedSet
	divergences          divergenceCache
	lastMigratedSequence atomic.Pointer[uint64]
	upgradeTime          atomic.Int64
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

// Page is a part of the result of a Filter, in the order of submission. Records that the outbox has
// lost are in the order of the ledger, between the submissions of their time.
type Page struct {
	Items   []Item
	Cursor  string
	HasMore bool
}

// listedItem is an Item and its position.
type listedItem struct {
	Item
	position outboxPosition
	// round is the result of findSubmissionRound.
	round uint64
}

type storedSequence = iter.Seq2[*outbox.Request, error]

// selection is a valid Filter. It is not safe for concurrent use.
type selection struct {
	Filter
	stored  outbox.Filter
	matcher *archive.Matcher
	// id is the record ID that Query denotes, or zero.
	id             ledger.Hash
	hasRecipient   recipientTest
	findSubmission submissionFinder
	cursor         listCursor
	// hasArchiveOnlyRecords means that the archive may have matches that the outbox has lost.
	hasArchiveOnlyRecords bool
	// hasDivergentTimes means that the outbox may have a match with a time outside the bounds.
	hasDivergentTimes bool
	// hasUnresolved means that a submission may be in State although the outbox has it as pending.
	hasUnresolved bool
	// resolved is the result of listResolvedSubmissions, if the state or the times matter.
	resolved []submissionReference
}

func (f *Filter) containsTime(t time.Time) bool {
	return !t.Before(f.Since) && (f.Until.IsZero() || !t.After(f.Until))
}

// newStoredFilter widens the bounds to whole milliseconds, which is what the outbox stores.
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
	s.findSubmission = l.newSubmissionFinder(ctx)
	s.cursor, err = parseListCursor(f.Cursor, f.IsDescending)
	if err != nil {
		return nil, err
	}
	l.sender.locateLoadedRequests()
	if err := l.checkPosition(ctx, s.cursor.outboxPosition); err != nil {
		return nil, err
	}
	difference, err := l.compareWithArchive(ctx, f)
	if err != nil {
		return nil, err
	}
	// A record that only the archive has cannot match a recipient.
	s.hasArchiveOnlyRecords = (difference > 0 || f.IsDescending && s.cursor.endSequence > 0 && l.sent.getArchive() != nil) && f.Recipient == ""
	s.hasDivergentTimes = difference != 0 && (!f.Since.IsZero() || !f.Until.IsZero())
	if !f.IsDescending {
		s.cursor.endSequence = 0
	} else if s.hasArchiveOnlyRecords {
		s.cursor.endSequence = cmp.Or(s.cursor.endSequence, l.outbox.GetLastSequence()+1)
	}
	hasTimes := !f.Since.IsZero() || !f.Until.IsZero()
	s.hasUnresolved = (f.State != "" || hasTimes) && l.sender.hasUnresolvedRequests()
	s.stored.Refine = l.getStateTest(s)
	if f.State == StateSaved || f.State == StateUnverifiable || f.State == StateCancelled || f.State == "" && hasTimes {
		s.resolved, err = l.listResolvedSubmissions(ctx)
	}
	return s, err
}

// compareWithArchive is countArchiveOnlyRecords for the state and the times of f.
func (l *lister) compareWithArchive(ctx context.Context, f Filter) (int, error) {
	sent, _ := l.getSearchedArchive(f.State)
	if sent == nil {
		return 0, nil
	}
	return l.countArchiveOnlyRecords(ctx, sent, f.Since, f.Until)
}

// ListItems returns one page of the submissions that f selects.
func (l *lister) ListItems(ctx context.Context, f Filter) (Page, error) {
	s, err := l.newSelection(ctx, f)
	if err != nil {
		return Page{}, err
	}
	page, size := Page{Cursor: cmp.Or(f.Cursor, "0")}, 0
	if f.IsDescending && f.Cursor == "0" { // To a descending selection, the zero cursor means the end.
		return page, nil
	}
	for listed, err := range l.selectItems(ctx, s) {
		if err != nil {
			return Page{}, err
		}
		if len(page.Items) >= f.getLimit() || size >= maxPageSize {
			page.HasMore = true
			break
		}
		page.Items, page.Cursor, size = append(page.Items, listed), listed.Cursor, size+len(listed.Body)
	}
	return page, nil
}

// getStateTest returns the outbox.Filter.Refine for the states that depend on more than the outcome.
func (l *lister) getStateTest(s *selection) func(*outbox.Progress) bool {
	if s.State == "" {
		return nil
	}
	storeHeight := l.store.Tip().Height
	return func(progress *outbox.Progress) bool {
		return computeState(progress, storeHeight) == s.State || s.hasUnresolved && progress.Outcome == outbox.OutcomePending
	}
}

func (l *lister) selectItems(ctx context.Context, s *selection) iter.Seq2[Item, error] {
	candidates := l.listCandidates(s, s.stored)
	if s.Query != "" {
		// A merge starts its second input first, so a body that moves to the archive is in one of them.
		candidates = s.mergeItems(l.searchArchive(ctx, s), l.listUnindexedItems(ctx, s))
	}
	if s.hasDivergentTimes {
		divergent, err := l.listDivergentSubmissions(ctx)
		candidates = s.mergeItems(candidates, l.readSubmissions(s, slices.Collect(maps.Values(divergent)), err))
	}
	if len(s.resolved) > 0 {
		candidates = s.mergeItems(candidates, l.readSubmissions(s, slices.Clone(s.resolved), nil))
	}
	return l.mergeArchiveOnlyRecords(ctx, s, l.matchItems(ctx, s, candidates))
}

// listUnindexedItems yields the candidates that the archive's index may lack.
func (l *lister) listUnindexedItems(ctx context.Context, s *selection) storedSequence {
	filter := s.stored
	filter.HasBody = true
	return sequence.FilterMap(s.mergeItems(l.listCandidates(s, filter), l.listItemsWithoutBody(ctx, s)), func(stored *outbox.Request) (*outbox.Request, bool, error) {
		return stored, stored.Body == nil || s.matchesQuery(stored.Body, stored.RecordID), ctx.Err()
	})
}

// listCandidates yields the submissions that filter selects, and those whose recipients are not stored.
func (l *lister) listCandidates(s *selection, filter outbox.Filter) storedSequence {
	selected := l.outbox.ListRequests(filter, s.cursor.sequence, s.IsDescending)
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
	var references []submissionReference
	for _, row := range rows {
		if !row.hasBody && row.mayMatch(&s.stored) {
			references = append(references, submissionReference{row.sequence, row.id})
		}
	}
	return l.readSubmissions(s, references, err)
}

func (s *selection) isBeforeEnd(number uint64) bool {
	return s.cursor.endSequence == 0 || number < s.cursor.endSequence
}

func (s *selection) isAfterCursor(number uint64) bool {
	return s.cursor.sequence == 0 || number != s.cursor.sequence && number < s.cursor.sequence == s.IsDescending
}

func (s *selection) mergeItems(first, second storedSequence) storedSequence {
	return sequence.Merge(first, second, s.IsDescending, func(a, b *outbox.Request) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// matchItems yields the candidates that s selects.
func (l *lister) matchItems(ctx context.Context, s *selection, candidates storedSequence) iter.Seq2[listedItem, error] {
	return sequence.FilterMap(candidates, func(stored *outbox.Request) (listedItem, bool, error) {
		item, isMatch, err := l.matchItem(s, stored)
		return listedItem{item, newOutboxPosition(stored), l.findSubmissionRound(stored)}, isMatch && s.isBeforeEnd(stored.Sequence), cmp.Or(err, ctx.Err())
	})
}

// findSubmissionRound returns the first round that can have carried stored. Request.Round depends on
// the node's clock, so the ledger corrects it, unless stored only repeats a saved record.
func (l *lister) findSubmissionRound(stored *outbox.Request) uint64 {
	round, savedRound := stored.Round, stored.Progress.Location.Round
	if round == 0 || stored.Progress.Outcome == outbox.OutcomeCertified && savedRound < round && !stored.IsRepetition && l.sent.hasRecord(stored.RecordID) {
		return savedRound
	}
	return round
}

// matchItem applies the state, the times, the recipient and the query of s.
func (l *lister) matchItem(s *selection, stored *outbox.Request) (_ Item, isMatch bool, _ error) {
	status := l.tracker.buildStatus(stored)
	if hasRecipient, err := s.hasRecipient(stored); !hasRecipient || s.State != "" && s.State != status.State || !s.containsTime(status.Time) {
		return Item{}, false, err
	}
	item, err := l.tracker.buildItem(stored, status)
	return item, s.matchesQuery(item.Body, stored.RecordID, status.RecordID), err
}

func (s *selection) matchesQuery(body []byte, recordIDs ...ledger.Hash) bool {
	return s.Query == "" || s.id != ledger.Hash{} && slices.Contains(recordIDs, s.id) || s.matcher.Matches(body)
}
