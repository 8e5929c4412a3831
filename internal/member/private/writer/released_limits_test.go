package writer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var errOverheld = errors.New("new entries are delayed")

// checkFullSpeed applies the limit of the third release's fault test to entryCount new entries: after four
// undisturbed rounds, at most seven blocks may have fewer of them than the allowance permits.
func (h *harness) checkFullSpeed(entryCount int) error {
	const steadyRoundCount, maxShortfallCount = 4, 7
	h.submitUnorderedEntries("new", entryCount)
	entryCount -= h.runRounds(steadyRoundCount)
	for shortfallCount := 0; entryCount > 0; {
		savedCount := h.runRounds(1)
		if savedCount < min(entryCount, ledger.DefaultWriteCount) {
			shortfallCount++
		}
		if entryCount -= savedCount; shortfallCount > maxShortfallCount {
			return fmt.Errorf("%w: %d blocks lack some, and the last is saved %d rounds later", errOverheld, shortfallCount, h.drainQueue())
		}
	}
	return nil
}

func TestKnownIssueBarrierDelaysNewEntries(t *testing.T) {
	t.Parallel()
	checkDelay := func(runOutage func(*harness)) error {
		h := newHarness(t)
		h.sendRound()
		h.certifyChange(&ledger.Change{Parameters: new(h.chain.Tip.Configuration.Parameters.WithRoundDuration(125 * time.Millisecond))})
		h.runRounds(30)
		runOutage(h)
		return h.checkFullSpeed(1)
	}
	testutil.RequireSuccess(t, checkDelay(func(h *harness) { h.runOutage(45, "exclusion") }))
	testutil.ExpectFailure(t, errOverheld, checkDelay(func(h *harness) { h.skipRounds(45, false) }))
}

// The age of a backup that is restored in a pause counts as an outage.
func TestRestoreAndRepeatedOutagesDelayNoNewEntry(t *testing.T) {
	t.Parallel()
	checkDelay := func(isRestored bool) error {
		h := newHarness(t)
		h.submitEntry("old", "")
		disk := h.backUpOutbox()
		h.runRounds(300)
		if h.skipRounds(4, true); !isRestored {
			disk = h.backUpOutbox()
		}
		h.view.AcceptedRounds = nil // a new process has no reports
		h.restartMember(disk)
		for range 2 {
			h.runRounds(3)
			h.skipRounds(20, true)
		}
		h.runRounds(3)
		return h.checkFullSpeed(16)
	}
	testutil.RequireSuccess(t, checkDelay(false))
	testutil.RequireSuccess(t, checkDelay(true))
}

// The block that makes three missed rounds an absence arrives only after the next round is sent.
func TestNoAttemptFollowsTheEndOfTheLease(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.runRounds(3)
	h.skipRounds(2, false)
	lateRound := h.view.NextRound
	h.skipRounds(1, true)
	id := h.submitEntry("new", "")
	entries := h.sendRound()
	h.appendBlock(lateRound)
	h.certifyRound(entries...)
	testutil.RequireEqual(t, "term", h.writer.getTerm(), 1)
	testutil.RequireEqual(t, "saved copies", len(entries)+h.runRounds(20), 1)
	h.expectState(id, StateSaved, "")
	testutil.RequireEqual(t, "entries in the first round after the absence", len(entries), 0)
}
