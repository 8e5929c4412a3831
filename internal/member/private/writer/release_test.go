package writer

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/member/private/release"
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

// submitDuringOutage submits countPerRound entries for each round of the outage that runOutage is about to run.
func (h *harness) submitDuringOutage(roundCount, countPerRound int) (ids []ledger.Hash) {
	firstRound := h.view.NextRound
	for index := range roundCount {
		h.view.NextRound = firstRound + uint64(index)
		h.updateTime()
		ids = append(ids, h.submitUnorderedEntries(fmt.Sprint("backlog", index, "/"), countPerRound)...)
	}
	h.view.NextRound = firstRound
	return ids
}

// A round releases 1.2 rounds of the backlog. A restart holds the newest end again.
func TestBacklogDrainsAtTheSpeedOfTheRule(t *testing.T) {
	t.Parallel()
	for _, cause := range outageCauses {
		for _, restarts := range []bool{false, true} {
			h := newHarness(t)
			h.runRounds(1)
			h.skipRounds(4, true) // The writer offers nothing outside the attempt window.
			ids := h.submitDuringOutage(60, 3)
			h.runOutage(60, cause)
			if h.runRounds(1); restarts {
				h.restartMember(h.disk)
			}
			h.runRounds(20)
			savedCount := len(ids) - h.writer.GetQueuedCount()
			h.expectState(ids[10], StateSaved, "")
			h.expectState(ids[len(ids)/2], StateQueued, ReasonHeld)
			h.expectState(ids[len(ids)-10], StateSaved, "")
			if roundCount := 20 + h.drainQueue(); savedCount < 50 || savedCount > 85 || roundCount > 56 {
				t.Errorf("%s, restarts %t: %d entries are saved after 20 rounds and all after %d, expected about 70 and 50", cause, restarts, savedCount, roundCount)
			}
		}
	}
}

func TestBacklogIsHeldAndNewEntriesAreNot(t *testing.T) {
	t.Parallel()
	for _, cause := range outageCauses {
		h := newHarness(t)
		h.runRounds(1)
		h.skipRounds(300, true)
		h.submitUnorderedEntries("backlog", 400)
		h.runOutage(300, cause)
		h.runRounds(1)
		h.restartMember(h.disk)
		newIDs := h.submitUnorderedEntries("new", 20)
		h.runRounds(4)
		for _, id := range newIDs {
			h.expectState(id, StateSaved, "")
		}
		if h.runRounds(44); h.writer.GetQueuedCount() < 365 {
			t.Errorf("%s: %d entries remain after 50 rounds, expected all but 30 extra releases", cause, h.writer.GetQueuedCount())
		}
	}
}

// The round carries as many entries as if the new ones had been sent, so none accumulates behind an older one.
func TestNewEntriesPassTheirReleaseToThoseBeforeThem(t *testing.T) {
	t.Parallel()
	for _, orderingKey := range []string{"", "key"} {
		h := newHarness(t)
		submitRecord := func(body string) ledger.Hash {
			record := newRecord(body, "member-1")
			record.OrderingKey = orderingKey
			return h.submitAll(record)[0]
		}
		h.runRounds(1)
		h.skipRounds(300, true)
		h.submitUnorderedEntries("extra releases", 10)
		oldIDs := []ledger.Hash{submitRecord("first"), submitRecord("second")}
		h.skipRounds(300, true)
		h.runRounds(1)
		submitRecord("new")
		h.runRounds(3)
		h.expectState(oldIDs[0], StateSaved, "")
		h.expectState(oldIDs[1], StateQueued, ReasonHeld)
	}
}

func TestListIsHeldUntilItsSubmissionTimeIsReleased(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.runRounds(1)
	h.skipRounds(30, true)
	var list []SubmissionInput
	for index := range 40 {
		list = append(list, newPublic(fmt.Sprint(index), fmt.Sprint(index)))
	}
	h.submitAll(list...)
	h.skipRounds(30, true)
	testutil.RequireEqual(t, "entries in the first 45 rounds", h.runRounds(45), 0)
	testutil.RequireEqual(t, "entries in the next 12 rounds", h.runRounds(12), len(list))
}

func TestCancelledEntryDelaysNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, cause := range outageCauses {
		h := newHarness(t)
		h.runRounds(1)
		h.skipRounds(60, true)
		ids := h.submitUnorderedEntries("held", 4) // The extra releases of a small roster go to the first ones.
		ids = append(ids, h.submitEntry("held", "key"))
		h.runOutage(60, cause)
		h.runRounds(2)
		h.expectState(ids[4], StateQueued, ReasonHeld)
		for _, id := range ids[2:] {
			testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(id)).State, StateCancelled)
		}
		newID := h.submitEntry("new", "key")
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
		if entryCount := h.runRounds(1); entryCount > 5 {
			t.Errorf("%d entries follow %d withheld blocks, expected at most 5: 2.2 rounds of them, and an extra release", entryCount, blockCount)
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
	h.writer.decoys, h.view.Admission.Allowance = release.NewDecoySource(h.writer.generator), 1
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
	h.writer.decoys = release.NewDecoySource(h.writer.generator)
	h.skipRounds(2000, true)
	h.runRounds(1)
	// A member of 4 sends 0.28 decoys a round, and a round carries 2.2 rounds of them until the backlog has drained.
	duringCount := h.runRounds(1650)
	if afterCount := h.runRounds(1650); duringCount < afterCount*3/2 {
		t.Errorf("%d decoys follow the pause and %d follow those, expected 2.2 times as many", duringCount, afterCount)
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
	other = h.submitUnorderedEntries("during the pause", 3)[2]
	h.expectState(other, StateQueued, ReasonPaused)
	h.skipRounds(2000, true)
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
	h.runRounds(1)
	h.skipRounds(4, true)
	h.submitDuringOutage(60, 2)
	h.skipRounds(60, true)
	h.runRounds(3)
	var rounds [][]ledger.Entry
	firstRound := h.view.NextRound
	for range 6 {
		rounds = append(rounds, h.sendRound())
		h.view.HeaderRound = h.view.NextRound - 1
		h.view.AcceptedRounds = append(h.view.AcceptedRounds, h.view.HeaderRound)
	}
	for index, entries := range rounds {
		h.appendBlock(firstRound+uint64(index), entries...)
	}
	h.advanceWriter()
	if count := h.runRounds(2); count > 8 {
		t.Errorf("%d entries in two rounds, expected at most 8: 2.4 rounds of the backlog, and the extra releases", count)
	}
}

// If each lost round left one more entry released, a group could raise the count to K in steps of one.
func TestExtraReleasesOfLostRoundsDoNotAccumulate(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.runRounds(1)
	h.skipRounds(100, true)
	h.submitUnorderedEntries("held", 20)
	h.skipRounds(100, true)
	h.runRounds(1)
	for range 30 {
		if entries := h.sendRound(); len(entries) > 1 {
			t.Fatalf("round %d has %d entries, expected at most one extra release", h.view.NextRound-1, len(entries))
		}
		h.excludedRounds = append(h.excludedRounds, h.view.NextRound-1)
		h.appendBlock(h.view.NextRound - 1)
		h.advanceWriter()
	}
	if count := h.runRounds(10); count < 5 || count > 7 {
		t.Errorf("%d entries in 10 rounds, expected the 6 extra releases of a roster of four", count)
	}
}

// With a peak rate that fills the table, a drain leaves a list one write, and lists start at an eighth of their rate.
func TestOnlyTheHeadOfAListStartsDuringADrain(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	parameters := ledger.DefaultParameters()
	parameters.PeakRate = 40
	h.sendRound()
	h.certifyChange(&ledger.Change{Parameters: &parameters})
	h.runRounds(3)
	h.skipRounds(60, true)
	h.runRounds(2)
	var list []SubmissionInput
	for index := range 40 {
		list = append(list, newPublic(fmt.Sprint(index), fmt.Sprint(index)))
	}
	ids := h.submitAll(list...)
	testutil.RequireEqual(t, "entries in 8 rounds", h.runRounds(8), 8)
	testutil.RequireEqual(t, "entries in the next 40 rounds", h.runRounds(40), 0)
	h.expectState(ids[8], StateQueued, ReasonHeld)
	if roundCount := h.drainQueue(); roundCount > 110 {
		t.Errorf("the list takes %d further rounds, expected at most 110", roundCount)
	}
}
