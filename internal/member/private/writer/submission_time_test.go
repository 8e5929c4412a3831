package writer

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestPackedRecordKeepsItsSubmissionTime(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.submitSingly(newIncompressibleRecord(1, 20_000), newRecord("gate in", "member-1"))
	h.runRounds(2)
	since := h.getTime()
	id := h.submitAll(newRecord("gate out", "member-1"))[0]
	for must.Get(h.writer.GetStatus(ids[0])).State != StateSaved {
		h.runRounds(1)
	}
	for range 2 {
		h.expectList(Filter{State: StateQueued, Since: since}, id)
		h.expectList(Filter{State: StateQueued, Until: since.Add(-time.Millisecond)}, ids[1])
		h.restartMember(h.disk)
	}
	h.drainQueue()
	for range 2 { // moves the pack to the history
		h.requireSuccess(h.writer.Close())
		h.restartMember(h.disk)
		h.saveAll(SubmissionInput{IsPublic: true, Body: []byte("later")})
		testutil.RequireEqual(t, "submission time", h.expectState(id, StateSaved, "").SubmittedAt, since)
	}
}
