package writer

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// A record that is queued in a pause must be cancellable. The member is killed in the pause's first round.
func TestKnownIssueKillAtTheStartOfAPausePreventsCancellation(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(newRecord("saved", "member-1"))
	h.restartInPause(h.disk)
	_, err := h.writer.Cancel(h.submitAll(newRecord("never sent", "member-1"))[0])
	testutil.ExpectFailure(t, ErrUnconfirmed, err)
}

func TestKnownIssueRepetitionBetweenPagesListsARecordTwice(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.saveAll(mixedBatch[2])[0]
	h.restartMember(memfs.New(2))
	first := must.Get(h.writer.ListItems(t.Context(), Filter{}))
	testutil.RequireEqual(t, "ID in the first page", first.Items[0].ID, id)
	h.submitAll(mixedBatch[2])
	var result error
	expected := errors.New("the next page has the same record")
	if next := must.Get(h.writer.ListItems(t.Context(), Filter{Cursor: first.Cursor})); len(next.Items) > 0 && next.Items[0].ID == id {
		result = expected
	}
	testutil.ExpectFailure(t, expected, result)
}

func TestKnownIssueSecondNodeCanHidePublicEntries(t *testing.T) {
	t.Parallel()
	expected := errors.New("no gap covers the public entry of the other node")
	for _, isReported := range []bool{false, true} {
		h, entry := newStandbyHarness(t), newOpaquePublic()
		if h.runRounds(20); !isReported {
			entry = newPublic("berth 5 is closed", "")
		}
		other := h.startSecondProcess(memfs.New(2))
		other.runRounds(5)
		other.saveAll(entry)
		if h.takeOverFrom(other); isReported {
			h.reportDuplicate()
		}
		h.runRounds(10)
		var result error
		if h.sent.GetGaps()[archive.GapOutbox].LastHeight == 0 {
			result = expected
		}
		testutil.ExpectFailure(t, expected, result)
	}
}

// No worker reports the standby, which is the writer after the pause.
func TestKnownIssueUnreportedStandbySendsARequestCancelledInAPause(t *testing.T) {
	t.Parallel()
	h, record := newArchiveHarness(t), newRecord("cancelled", "member-1")
	id := h.submitAll(record)[0]
	standby := h.startSecondProcess(memfs.New(2))
	standbyID := standby.submitAll(record)[0]
	h.requireSuccess(h.writer.Close())
	h.restartInPause(h.disk)
	status, err := h.writer.Cancel(id)
	standby.runRounds(20)
	standby.expectState(standbyID, StateSaved, "")
	var result error
	expected := errors.New("the standby has saved a request that was reported cancelled")
	if err == nil && status.State == StateCancelled {
		result = expected
	}
	testutil.ExpectFailure(t, expected, result)
}
