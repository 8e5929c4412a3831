package writer

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRepeatedRecordsOfOnePackHaveDistinctCursors(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	records := []SubmissionInput{newRecord("first", "member-1"), newRecord("second", "member-1"), newRecord("third", "member-1")}
	ids := h.saveAll(records...)
	h.restartMember(memfs.New(2))
	h.submitSingly(records...)
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.restartMember(h.disk)
	var listed []ledger.Hash
	var query archive.Query
	for range ids { // pages of one record
		for record, err := range h.writer.SearchUnarchived(t.Context(), query, "member-1") {
			h.requireSuccess(err)
			listed, query.Cursor = append(listed, record.ID), record.Cursor
			break
		}
	}
	if !slices.Equal(listed, ids) {
		t.Fatalf("the pages have the IDs %v, expected %v", listed, ids)
	}
}

func TestPublicEntryWithoutABodyHasNoUnknownRecipients(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	for _, submission := range mixedBatch {
		h.saveAll(submission)
		h.requireSuccess(h.writer.Close())
		h.restartMember(h.disk)
	}
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.restartMember(h.disk)
	testutil.RequireEqual(t, "counts", must.Get(h.writer.CountUndecided(t.Context(), Filter{Recipient: "member-3"})), Undecided{})
}
