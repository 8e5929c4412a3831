package writer

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// A record that is queued in a pause must be cancellable. The member is killed in the pause's first round.
func TestKnownIssueKillAtTheStartOfAPausePreventsCancellation(t *testing.T) {
	h := newArchiveHarness(t)
	h.saveAll(newRecord("saved", "member-1"))
	h.restartInPause(h.disk)
	_, err := h.writer.Cancel(h.submitAll(newRecord("never sent", "member-1"))[0])
	testutil.ExpectFailure(t, ErrUnconfirmed, err)
}
