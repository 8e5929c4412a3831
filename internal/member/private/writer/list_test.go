package writer

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func (h *harness) listAllPages(f Filter) (items []Item) {
	for hasMore := true; hasMore; {
		page := must.Get(h.writer.ListItems(h.t.Context(), f))
		items, f.Cursor, hasMore = append(items, page.Items...), page.Cursor, page.HasMore
	}
	return items
}

func TestFiltersSelectFromTheHistoryTheLogAndTheArchive(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	var ids []ledger.Hash
	var bodies []string
	for step := range 6 {
		var submissions []SubmissionInput
		for index := range 10 {
			body := fmt.Sprintf("event %d/%d of MSKU%07d", step, index, index%2)
			submissions, bodies = append(submissions, newRecord(body, fmt.Sprint("member-", 1+index/5))), append(bodies, body)
		}
		submissions[9] = newPublic(bodies[len(bodies)-1], "")
		ids = append(ids, h.submitAll(submissions...)...)
		must.Get(h.writer.Cancel(ids[len(ids)-3]))
		if step < 5 {
			h.drainQueue()
		}
		if step < 3 {
			h.restartMember(h.disk) // the next submission compacts the log
		}
	}
	h.advanceWriter()
	h.sendRound()
	testutil.RequireEqual(t, "size of an archived body in the outbox", len(must.Get(h.writer.outbox.FindRequest(ids[0])).Body), 0)
	var all []Item
	for index, id := range ids {
		all = append(all, must.Get(h.writer.GetItem(id)))
		testutil.RequireEqual(t, "body", string(all[index].Body), bodies[index])
	}
	for _, f := range []Filter{
		{}, {State: StateSaved}, {State: StateQueued}, {State: StateSubmitted}, {State: StateCancelled},
		{Recipient: "member-2"}, {Since: all[15].Time, Until: all[35].Time},
	} {
		for variant := range 4 {
			f.Limit, f.IsDescending, f.Query = 7, variant%2 == 1, []string{"", "msku0000001"}[variant/2]
			expected := slices.DeleteFunc(slices.Clone(all), func(item Item) bool {
				return f.State != "" && item.State != f.State || f.Recipient != "" && !slices.Contains(item.Recipients, f.Recipient) ||
					item.Time.Before(f.Since) || !f.Until.IsZero() && item.Time.After(f.Until) || !strings.Contains(string(item.Body), strings.ToUpper(f.Query))
			})
			if f.IsDescending {
				slices.Reverse(expected)
			}
			actual := h.listAllPages(f)
			if len(expected) == 0 || !slices.EqualFunc(actual, expected, func(a, b Item) bool { return reflect.DeepEqual(a.Status, b.Status) && slices.Equal(a.Body, b.Body) }) {
				t.Fatalf("filter %+v lists %d items, which differ from the expected %d", f, len(actual), len(expected))
			}
			for index, item := range actual {
				backward := f
				backward.Cursor, backward.IsDescending, backward.Limit = item.Cursor, !f.IsDescending, 0
				testutil.RequireEqual(t, "items before a cursor", len(h.listAllPages(backward)), index)
			}
			testutil.RequireEqual(t, fmt.Sprintf("count of %+v", f), must.Get(h.writer.CountItems(t.Context(), f)), len(expected))
		}
	}
}

func TestSearchListsOnceWhatIsSavedBetweenPages(t *testing.T) {
	t.Parallel()
	for _, isDescending := range []bool{false, true} {
		h := newArchiveHarness(t)
		blocked := h.submitAll(newPublic("first of its key", "slow"), newPublic("match 0", "slow"))[1]
		expected := []ledger.Hash{blocked, h.submitEntry("match 1", "a"), h.submitEntry("match 2", "b")}
		h.runRounds(1)
		h.advanceWriter()
		f := Filter{Query: "match", IsDescending: isDescending, Limit: 2}
		page := must.Get(h.writer.ListItems(t.Context(), f))
		h.drainQueue()
		h.advanceWriter()
		f.Cursor = page.Cursor
		counts := map[ledger.Hash]int{}
		for _, item := range append(page.Items, h.listAllPages(f)...) {
			counts[item.ID]++
		}
		for index, id := range expected {
			if counts[id] != 1 {
				t.Errorf("match %d is listed %d times with IsDescending = %t, expected once", index, counts[id], isDescending)
			}
		}
	}
}

func TestInvalidFilterIsRefused(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for _, f := range []Filter{{State: "lost"}, {Cursor: "x"}, {Cursor: "1.x"}, {Cursor: "-1"}} {
		if _, err := h.writer.ListItems(t.Context(), f); !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("filter %+v: error is %v, expected ErrInvalidRequest", f, err)
		}
	}
}

func TestSavedRecordsAreListedAfterTheLossOfTheOutbox(t *testing.T) {
	t.Parallel()
	for _, backupStep := range []int{0, 2} {
		h := newArchiveHarness(t)
		backup := h.backUpOutbox()
		var ids []ledger.Hash
		for step, submission := range []SubmissionInput{newRecord("a", "member-1"), newPublic("b", ""), newRecord("c", "member-2")} {
			if step == backupStep {
				backup = h.backUpOutbox()
			}
			ids = append(ids, h.submitAll(submission)...)
			h.drainQueue()
		}
		h.advanceWriter()
		h.restartMember(backup)
		ids = append(ids, h.submitAll(newRecord("saved later", "member-1"))...)
		h.drainQueue()
		ids = append(ids, h.submitAll(newRecord("queued", "member-1"))...)
		for state, expected := range map[State][]ledger.Hash{"": ids, StateSaved: ids[:4], StateQueued: ids[4:]} {
			for _, isDescending := range []bool{false, true} {
				f := Filter{State: state, IsDescending: isDescending, Limit: 1}
				actual := h.listAllPages(f)
				if isDescending {
					slices.Reverse(actual)
				}
				if !slices.EqualFunc(actual, expected, func(item Item, id ledger.Hash) bool { return item.ID == id && len(item.Body) > 0 }) {
					t.Errorf("backup at step %d: filter %+v lists %d items, which differ from the expected %d", backupStep, f, len(actual), len(expected))
				}
				testutil.RequireEqual(t, fmt.Sprintf("count of %+v", f), must.Get(h.writer.CountItems(t.Context(), f)), len(expected))
			}
		}
	}
}

func FuzzParseListCursor(f *testing.F) {
	f.Add("7_"+listCursor{outboxPosition{3, 1700, 0xe9}, archive.Cursor{Height: 2, Index: 1}, 5}.String(), true)
	f.Fuzz(func(t *testing.T, text string, isDescending bool) {
		if cursor, err := parseListCursor(text, isDescending); err == nil {
			testutil.RequireEqual(t, "cursor after a round trip", must.Get(parseListCursor(cursor.String(), isDescending)), cursor)
		}
	})
}

func TestSearchListsOnceWhatOnlyTheArchiveKnowsToBeSaved(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.submitAll(newRecord("a", "member-1"))[0]
	entries := h.sendRound()
	h.appendBlock(h.view.NextRound-1, entries...)
	h.requireSuccess(h.store.Append(h.chain.Blocks[h.chain.Tip.Height-1], h.chain.Tip))
	scanAllBlocks(h.sent)
	f := Filter{Query: "a"}
	if items := h.listAllPages(f); len(items) != 1 || items[0].ID != id || items[0].State != StateSaved {
		t.Errorf("the items are %+v, expected only the saved record %s", items, id)
	}
	testutil.RequireEqual(t, "count", must.Get(h.writer.CountItems(t.Context(), f)), 1)
}
