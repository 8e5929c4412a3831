package writer

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// saveCancelledAtStandby cancels submission, and lets a node with another outbox save it before any
// tombstone is saved. The first outbox then returns, with the request in its history.
func (h *harness) saveCancelledAtStandby(submission SubmissionInput, isRotated bool) ledger.Hash {
	id := h.submitAll(submission)[0]
	must.Get(h.writer.Cancel(id))
	h.requireSuccess(h.openWriter())
	h.submitEntry("compacts the log", "")
	if isRotated {
		h.rotateKeyFile()
	}
	standby := h.startSecondProcess(memfs.New(2))
	standby.runRounds(5)
	standby.saveAll(submission)
	h.view.NextRound = standby.view.NextRound
	h.restartMember(h.disk)
	return id
}

func TestCancelledEntryThatAStandbySavedIsArchived(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.saveCancelledAtStandby(mixedBatch[0], false)
	_, err := h.writer.coverage.sent.findRecord(id)
	h.requireSuccess(err)
	h.expectList(Filter{State: StateSaved}, id)
	h.expectList(Filter{State: StateCancelled})
}

func TestCancelledEntryThatARotatedStandbySavedIsReportedSaved(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.saveCancelledAtStandby(mixedBatch[0], true)
	h.expectState(id, StateSaved, "")
	h.expectNotCancellable(id, "in block")
}

func TestCancelledEntryThatARotatedStandbySavedIsArchived(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.saveCancelledAtStandby(mixedBatch[0], true)
	for range 2 {
		saved := h.expectState(id, StateSaved, "")
		must.Get(h.writer.coverage.sent.findRecord(saved.RecordID))
		key := must.Get(h.writer.GetOneTimeKey(h.findSavedEntry(id)))
		testutil.RequireEqual(t, "entry ID of the one-time key", ledger.Entry{PublicKey: ledger.GetPublicKey(key), Payload: mixedBatch[0].Body}.ID(), saved.RecordID)
		h.expectList(Filter{State: StateSaved, Query: string(mixedBatch[0].Body)}, id)
		h.expectList(Filter{Query: saved.RecordID.String()}, id)
		h.expectList(Filter{State: StateCancelled})
		h.restartMember(h.disk)
	}
}

func TestCancelledRecordThatAStandbySavedHasItsOneTimeKey(t *testing.T) {
	t.Parallel()
	for _, isRotated := range []bool{false, true} {
		h := newArchiveHarness(t)
		h.expectOneTimeKey(h.saveCancelledAtStandby(mixedBatch[1], isRotated))
	}
}
