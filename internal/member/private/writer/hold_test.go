package writer

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// submitUnorderedEntries submits count entries one by one, each with its own ordering key.
func (h *harness) submitUnorderedEntries(label string, count int) (ids []ledger.Hash) {
	for index := range count {
		ids = append(ids, h.submitEntry(fmt.Sprint(label, index), fmt.Sprint(label, index)))
	}
	return ids
}

// skipRounds lets rounds pass without this member. They have blocks unless isVoid is set.
func (h *harness) skipRounds(count int, isVoid bool) {
	for range count {
		if !isVoid {
			h.appendBlock(h.view.NextRound)
		}
		h.view.NextRound++
	}
	h.advanceWriter()
}

var outageCauses = []string{"pause", "exclusion", "absence"}

// runOutage lets count rounds pass in which this member can save no entry. The last three
// rounds of an absence are its barrier.
func (h *harness) runOutage(count int, cause string) {
	switch cause {
	case "pause":
		h.skipRounds(count, true)
	case "exclusion":
		for index := range count {
			h.excludedRounds = append(h.excludedRounds, h.view.NextRound+uint64(index))
		}
		h.skipRounds(count, false)
	default:
		h.skipRounds(count-3, false)
		testutil.RequireEqual(h.t, "entries before the barrier", h.runRounds(3), 0)
	}
}

func TestBacklogIsHeldAndNewEntriesAreNot(t *testing.T) {
	t.Parallel()
	for _, cause := range outageCauses {
		h := newHarness(t)
		h.submitUnorderedEntries("backlog", 400)
		h.runOutage(60, cause)
		h.runRounds(1)
		h.restartMember(h.disk)
		newIDs := h.submitUnorderedEntries("new", 20)
		h.runRounds(8)
		for _, id := range newIDs {
			h.expectState(id, StateSaved, "")
		}
		h.runRounds(44)
		if queuedCount, roundCount := h.writer.GetQueuedCount(), 50+h.drainQueue(); queuedCount < 150 || queuedCount > 220 || roundCount > 105 {
			t.Errorf("%s: %d entries remain after 50 rounds and none after %d, expected about 180 and 100", cause, queuedCount, roundCount)
		}
	}
}

func TestCancelledEntryPassesOnNoDebt(t *testing.T) {
	t.Parallel()
	for _, cause := range outageCauses {
		h := newHarness(t)
		h.submitUnorderedEntries("backlog", 40) // The extra release of a small roster goes to these.
		h.runRounds(1)
		heldID := h.submitEntry("held", "key")
		h.runOutage(60, cause)
		h.runRounds(2)
		h.expectState(heldID, StateQueued, ReasonHeld)
		newID := h.submitEntry("new", "key")
		testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(heldID)).State, StateCancelled)
		h.runRounds(4)
		h.expectState(newID, StateSaved, "")
	}
}

func TestSubmissionWhileDisconnectedIsDatedByTheClock(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"exclusion", "absence"} {
		h := newHarness(t)
		h.view.NextRound += 598
		h.updateTime()
		h.submitUnorderedEntries("new", 20)
		h.view.NextRound -= 598
		h.runOutage(600, cause)
		if roundCount := h.drainQueue(); roundCount > 7 {
			t.Errorf("entries from the end of the %s took %d rounds, expected at most 7", cause, roundCount)
		}
	}
}

// A member whose blocks are withheld takes part without attempts. If the backlogs of all such
// members were sent at once, the overflow would show whether their total exceeds a table.
func TestBacklogOfWithheldBlocksIsHeld(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{maxHeaderCount - 1, 3 * maxHeaderCount} {
		h := newHarness(t)
		firstRound := h.view.NextRound
		for index := range blockCount {
			h.updateTime()
			h.submitUnorderedEntries(fmt.Sprint(index, "/"), 2)
			h.view.AcceptedRounds = append(h.view.AcceptedRounds, h.view.NextRound)
			h.view.NextRound++
			h.advanceWriter()
		}
		for round := firstRound; round < h.view.NextRound; round++ {
			h.appendBlock(round)
		}
		h.advanceWriter()
		if entryCount := h.runRounds(1); entryCount > 3 {
			t.Errorf("%d entries follow %d withheld blocks, expected at most 3", entryCount, blockCount)
		}
	}
}

func TestFailoverDelaysNoEntry(t *testing.T) {
	t.Parallel()
	for _, isVoid := range []bool{false, true} {
		h := newHarness(t)
		h.submitUnorderedEntries("entry", 16)
		h.skipRounds(1, isVoid)
		testutil.RequireEqual(t, "rounds", h.drainQueue(), 2)
	}
}

func TestIdleWriterSendsDecoysWithoutUsingTheDisk(t *testing.T) {
	t.Parallel()
	const roundCount = 200
	h := newHarness(t)
	h.writer.decoys, h.view.Admission.Allowance = hold.NewDecoySource(h.writer.generator), 1
	before := h.disk.(*memfs.FS).GetUsage()
	if count := h.runRounds(roundCount); count < roundCount/20 {
		t.Errorf("%d decoys in %d rounds of a small roster", count, roundCount)
	}
	testutil.RequireEqual(t, "disk usage", h.disk.(*memfs.FS).GetUsage(), before)
	testutil.RequireEqual(t, "open files", before.OpenFileCount, 0)
	for _, block := range h.chain.Blocks {
		for _, decoy := range block.Entries {
			testutil.RequireEqual(t, "size of a decoy", len(decoy.Payload), ledger.MaxPayloadSize)
		}
	}
}

func TestDecoysQueueDuringPauses(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.writer.decoys = hold.NewDecoySource(h.writer.generator)
	h.skipRounds(2000, true)
	h.runRounds(1)
	h.writer.decoys = nil
	h.runRounds(1)
	// A member of 4 sends 0.28 decoys a round, and a backlog drains at 0.6 times that.
	if count := h.runRounds(200); count < 15 || count > 80 {
		t.Errorf("%d decoys of the pause in 200 rounds, expected about 40", count)
	}
}

func TestStatusNamesTheReasonForWaiting(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.view.Admission.Allowance = 1
	h.advanceWriter()
	first, second, other := h.submitEntry("first", ""), h.submitEntry("second", ""), h.submitEntry("other", "other")
	h.expectState(first, StateQueued, ReasonNextRound)
	h.expectState(second, StateQueued, ReasonOrderingKey)
	h.expectState(other, StateQueued, ReasonBacklog)
	sent := h.sendRound()
	h.expectState(first, StateSubmitted, ReasonInFlight)
	h.isStorePaused = true
	h.certifyRound(sent...)
	h.expectState(first, StateSubmitted, ReasonStoring)
	h.skipRounds(2000, true)
	h.expectState(h.submitAll(newRecord("during the pause", "member-1"))[0], StateQueued, ReasonPaused)
	h.runRounds(1)
	h.expectState(other, StateQueued, ReasonHeld)
	h.view.BarrierRound = 0
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.expectState(other, StateQueued, ReasonStarting)
}

func TestBlocksThatTrailTheirHeadersReleaseNoBurst(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.submitUnorderedEntries("backlog", 10)
	h.skipRounds(60, true)
	h.runRounds(3)
	debt, firstRound := h.writer.rule.GetState().Debts[0].Debt, h.view.NextRound
	for range 6 {
		h.sendRound()
		h.view.HeaderRound = h.view.NextRound - 1
		h.view.AcceptedRounds = append(h.view.AcceptedRounds, h.view.HeaderRound)
	}
	for round := firstRound; round < h.view.NextRound; round++ {
		h.appendBlock(round)
	}
	h.advanceWriter()
	testutil.RequireEqual(t, "credit in fifths of a round", debt-h.writer.rule.GetState().Debts[0].Debt, 9)
}
