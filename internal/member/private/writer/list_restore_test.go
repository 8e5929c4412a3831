package writer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// expectList requires these IDs from f in both directions, and the matching counts.
func (h *harness) expectList(f Filter, expected ...ledger.Hash) {
	h.t.Helper()
	for _, f.IsDescending = range []bool{false, true} {
		items := h.listAllPages(f)
		if f.IsDescending {
			slices.Reverse(items)
		}
		if !slices.EqualFunc(items, expected, func(item Item, id ledger.Hash) bool { return item.ID == id }) {
			h.t.Fatalf("filter %+v lists %d items, which differ from the expected %d", f, len(items), len(expected))
		}
		for index := 0; index < len(items); index += 1 + len(items)/3 {
			testutil.RequireEqual(h.t, "count before a cursor", must.Get(h.writer.CountItemsBefore(h.t.Context(), f, items[index].Cursor)), index)
		}
	}
	testutil.RequireEqual(h.t, fmt.Sprintf("count of %+v", f), must.Get(h.writer.CountItems(h.t.Context(), f)), len(expected))
}

func (h *harness) expectRecipientTimeline(query archive.Query, expected ...ledger.Hash) {
	h.t.Helper()
	var ids []ledger.Hash
	for record, err := range h.writer.SearchByRecipient(h.t.Context(), query, "member-1") {
		h.requireSuccess(err)
		ids = append(ids, record.ID)
	}
	if !slices.Equal(ids, expected) {
		h.t.Fatalf("the timeline of member-1 has %d records, which differ from the expected %d", len(ids), len(expected))
	}
}

func (h *harness) saveRecords(bodies ...string) (ids []ledger.Hash) {
	for _, body := range bodies {
		ids = append(ids, h.submitAll(newRecord(body, "member-1"))...)
		h.drainQueue()
	}
	return ids
}

func TestRecipientFilterFindsWhatRestoredOutboxHasAsQueued(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	var ids []ledger.Hash
	for index := range 12 {
		ids = append(ids, h.submitAll(newRecord(fmt.Sprint("event ", index), "member-1"))...)
	}
	backup, since := h.backUpOutbox(), h.getTime().Add(time.Millisecond)
	h.drainQueue()
	h.disk, h.view.BarrierRound = backup, h.view.NextRound
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.expectRecipientTimeline(archive.Query{}, ids...)
	for _, f := range []Filter{{Recipient: "member-1", State: StateSaved}, {Query: "event"}, {}} {
		f.Since, f.Limit = since, 5
		h.expectList(f, ids...)
	}
	h.expectList(Filter{Until: since})
}

func TestRecipientFilterFindsWhatOnlyTheArchiveHasScanned(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.submitAll(newRecord("a", "member-1"))
	entries := h.sendRound()
	h.appendBlock(h.view.NextRound-1, entries...)
	h.requireSuccess(h.store.Append(h.chain.Blocks[h.chain.Tip.Height-1], h.chain.Tip))
	scanAllBlocks(h.sent)
	h.expectRecipientTimeline(archive.Query{}, ids...)
}

// saveTwice lets another node with the same key save a record before this one does.
func (h *harness) saveTwice(record SubmissionInput) (first archive.SavedRecord, secondID ledger.Hash) {
	secondID = h.submitAll(record)[0]
	copied := must.Get(h.writer.outbox.FindRequest(secondID)).GetRecord()
	copied.Salt = seal.IDSalt{1} // as with another entry secret
	other := must.Get(h.writer.sender.roster.findParties(h.chain.Tip.Configuration, record.Recipients))
	var entries []ledger.Entry
	for _, entry := range must.Get(other.author.SealPack(must.Get(seal.FitRecords([]seal.Record{copied}, 1, nil)), other.recipients, 1, [32]byte{})) {
		entries = append(entries, entry.Entry)
	}
	h.sendRound()
	h.certifyRound(entries...)
	h.drainQueue()
	return must.Get(h.sent.GetRecord(copied.ComputeRequestID(0))), secondID
}

func TestRecordSavedTwiceHasTheLocationOfItsFirstCopy(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	first, secondID := h.saveTwice(newRecord("event", "member-1"))
	status := must.Get(h.writer.GetStatus(secondID))
	testutil.RequireEqual(t, "height", status.Location.Height, first.Cursor.Height)
	testutil.RequireEqual(t, "record ID", status.RecordID, first.ID)
	h.expectRecipientTimeline(archive.Query{}, first.ID)
	for _, f := range []Filter{{}, {Query: "event"}, {Query: first.ID.String()}, {Until: first.Time}, {Recipient: "member-1", Until: first.Time}} {
		h.expectList(f, secondID)
	}
	h.expectList(Filter{Since: first.Time.Add(time.Millisecond)})
}

func TestTimeBoundsAreExact(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.saveRecords("a", "b")
	savedTime := must.Get(h.writer.GetStatus(ids[0])).Time
	for offset := range 2 {
		since := savedTime.Add(time.Duration(offset) * time.Microsecond)
		h.expectRecipientTimeline(archive.Query{Since: since}, ids[offset:]...)
		h.expectList(Filter{Since: since}, ids[offset:]...)
		h.expectList(Filter{Since: since, Until: since, Recipient: "member-1"}, ids[offset:1]...)
	}
}

func TestSearchIsInSubmissionOrder(t *testing.T) {
	t.Parallel()
	for _, batchLength := range []int{4, 4200} { // the second exceeds maxRareRecordCount and one outbox.Span
		h := newArchiveHarness(t)
		batch := []SubmissionInput{newPublic("delayed event", "delayed")}
		for index := range batchLength {
			batch = append(batch, newRecord(fmt.Sprint("event ", index), "member-1"))
		}
		ids := h.submitAll(batch...)
		for h.writer.GetQueuedCount() > 1 {
			h.certifyRound(slices.DeleteFunc(h.sendRound(), func(entry ledger.Entry) bool { return string(entry.Payload) == "delayed event" })...)
		}
		h.drainQueue()
		h.restartMember(h.disk) // the next submission compacts the log
		ids = append(ids, h.submitAll(newRecord("queued event", "member-1"))...)
		testutil.RequireEqual(t, "size of an archived body in the outbox", len(must.Get(h.writer.outbox.FindRequest(ids[0])).Body), 0)
		h.expectList(Filter{Query: "event", Limit: batchLength / 2}, ids...)
	}
}

func TestSearchWithFailingArchiveLookupsIsRightOrFails(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids, f := h.saveRecords("event 0", "event 1"), Filter{Query: "event"}
	for firstFailure, callCount := 0, 1; firstFailure < callCount; firstFailure++ {
		h.sentDisk.SetInjector(func(memfs.Call) memfs.Fault {
			if callCount++; callCount > firstFailure && callCount <= firstFailure+2 {
				return memfs.FaultLost
			}
			return memfs.FaultNone
		})
		callCount = 0
		if count, err := h.writer.CountItems(t.Context(), f); err == nil {
			testutil.RequireEqual(t, "count", count, len(ids))
		}
		callCount = 0
		if page, err := h.writer.ListItems(t.Context(), f); err == nil {
			testutil.RequireEqual(t, "listed submissions", len(page.Items), len(ids))
		}
	}
	h.sentDisk.SetInjector(nil)
	h.expectList(f, ids...)
}

func TestCursorOfReplacedOutboxIsRefused(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.saveRecords("early")
	backup := h.backUpOutbox()
	ids = append(ids, h.saveRecords("lost", "repeated")...)
	items := h.listAllPages(Filter{})
	h.expectAfter("1", ids[1:]...) // the cursor of an earlier release
	h.restartMember(backup)
	for _, body := range []string{"new 0", "repeated", "new 1"} {
		ids = append(ids, h.saveRecords(body)...)
		for _, cursor := range []string{items[1].Cursor, items[2].Cursor, "2"} {
			if _, err := h.writer.ListItems(t.Context(), Filter{Cursor: cursor}); !errors.Is(err, ErrInvalidRequest) {
				t.Fatalf("cursor %s after %q: error is %v, expected ErrInvalidRequest", cursor, body, err)
			}
		}
	}
	h.expectAfter(items[0].Cursor, ids[1], ids[3], ids[4], ids[5])
}

func (h *harness) expectAfter(cursor string, expected ...ledger.Hash) {
	h.t.Helper()
	if items := h.listAllPages(Filter{Cursor: cursor, Limit: 1}); !slices.EqualFunc(items, expected, func(item Item, id ledger.Hash) bool { return item.ID == id }) {
		h.t.Fatalf("%d items follow cursor %s, which differ from the expected %d", len(items), cursor, len(expected))
	}
}

func TestDescendingListKeepsLostRecordThatIsRepeatedBetweenPages(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	backup := h.backUpOutbox()
	ids := h.saveRecords("a", "b")
	h.restartMember(backup)
	h.saveRecords("c")
	f := Filter{IsDescending: true, Limit: 2}
	f.Cursor = must.Get(h.writer.ListItems(t.Context(), f)).Cursor
	h.saveRecords("a", "b")
	if items := h.listAllPages(f); len(items) != 1 || items[0].ID != ids[0] {
		t.Fatalf("the second page has %d items, expected only %s", len(items), ids[0])
	}
}

func TestFrequentTextFindsFirstCopyBeforeItsSpan(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	var batch []SubmissionInput
	for index := range 4095 { // fills the first outbox.Span
		batch = append(batch, newRecord(fmt.Sprint("event ", index), "member-2"))
	}
	h.submitAll(batch...)
	_, secondID := h.saveTwice(newRecord("repeated event", "member-1"))
	h.restartMember(h.disk)
	h.submitEntry("compacts the log", "")
	page := must.Get(h.writer.ListItems(t.Context(), Filter{Query: "event", IsDescending: true, Limit: 1}))
	testutil.RequireEqual(t, "ID of the newest match", page.Items[0].ID, secondID)
}
