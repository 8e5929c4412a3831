package writer

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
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

func TestKnownIssueCancelledEntryThatAStandbySavedIsNotArchived(t *testing.T) {
	h := newArchiveHarness(t)
	id := h.saveCancelledAtStandby(mixedBatch[0], false)
	h.expectState(id, StateSaved, "")
	_, err := h.writer.coverage.sent.findRecord(id)
	testutil.ExpectFailure(t, archive.ErrNotFound, err)
}

func TestKnownIssueEntryThatARotatedStandbySavedStaysCancelled(t *testing.T) {
	h := newArchiveHarness(t)
	id := h.saveCancelledAtStandby(mixedBatch[0], true)
	var result error
	expected := errors.New("the saved entry has the state cancelled")
	if must.Get(h.writer.GetStatus(id)).State == StateCancelled {
		result = expected
	}
	testutil.ExpectFailure(t, expected, result)
}

func TestKnownIssueCancelledRecordThatAStandbySavedHasNoOneTimeKey(t *testing.T) {
	h := newArchiveHarness(t)
	id := h.saveCancelledAtStandby(mixedBatch[1], false)
	testutil.ExpectFailure(t, ErrNotFound, h.recoverLastKey(id))
}
