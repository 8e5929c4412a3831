package writer

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/sequence"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func (h *harness) expectListed(f Filter, expected ...ledger.Hash) {
	h.t.Helper()
	f.Limit = 1
	if actual := h.listAllPages(f); !slices.EqualFunc(actual, expected, func(item Item, id ledger.Hash) bool { return item.ID == id }) {
		h.t.Fatalf("filter %+v lists %d items, which differ from the expected %d", f, len(actual), len(expected))
	}
	testutil.RequireEqual(h.t, "count", must.Get(h.writer.CountItems(h.t.Context(), f)), len(expected))
}

func TestRecipientsOfMigratedRecordsAreFound(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.upgradeMember(nil)
	expected := map[string][]ledger.Hash{"member-0": nil, "member-1": {ids[1], ids[2], ids[4]}, "member-2": {ids[4]}}
	for range 3 {
		for name, expectedIDs := range expected {
			h.expectListed(Filter{Recipient: name}, expectedIDs...)
		}
		h.expectListed(Filter{Recipient: "member-1", Query: "to member"}, ids[4])
		h.drainQueue()
		h.restartMember(h.disk)
		h.submitEntry(h.getTime().String(), "") // compacts the log, which removes the payloads
	}
	for name, expectedIDs := range expected {
		testutil.RequireEqual(t, "timeline of "+name, must.Get(sequence.Count(h.writer.SearchByRecipient(t.Context(), archive.Query{}, name))), len(expectedIDs))
	}
}

func TestOutboxAndArchiveEachLackRecordsOfTheOther(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.submitAll(newRecord("body only in the lost archive", "member-1"))
	h.drainQueue()
	checkpoint := must.Get(h.store.GetCheckpoint())
	h.restartMember(h.disk)
	ids = append(ids, h.submitAll(newRecord("in both", "member-1"))...)
	h.drainQueue()
	backup := h.backUpOutbox()
	ids = append(ids, h.submitAll(newRecord("after the backup", "member-1"))...)
	h.drainQueue()
	h.loseDerivedData(checkpoint)
	h.restartMember(backup)

	h.expectListed(Filter{}, ids...)
	h.expectListed(Filter{Query: ids[0].String()}, ids[0])
	testutil.RequireEqual(t, "unarchived records", must.Get(sequence.Count(h.writer.SearchUnarchived(t.Context(), archive.Query{}, "member-1"))), 1)
	undecided := must.Get(h.writer.CountUndecided(t.Context(), Filter{Recipient: "member-1"}))
	testutil.RequireEqual(t, "undecided submissions", undecided, Undecided{UnknownRecipientCount: 1, MissingBodyCount: 1})
}
