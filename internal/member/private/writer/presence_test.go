package writer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// startSecondProcess returns a node with the same key file and chain, and its own ledger copy and
// archive. Each of the two is frozen while the other runs rounds.
func (h *harness) startSecondProcess(disk *memfs.FS) *harness {
	var seed [32]byte
	must.Get(h.random.Read(seed[:]))
	second := &harness{t: h.t, chain: h.chain, keyring: h.keyring, disk: disk, sentDisk: memfs.New(1), random: rand.NewChaCha8(seed), orderSetting: h.orderSetting, view: h.view}
	second.view.AcceptedRounds, second.view.BarrierRound = nil, h.view.NextRound+1
	second.replaceStore(nil)
	second.requireSuccess(second.openWriter())
	second.advanceWriter()
	return second
}

// takeOverFrom resumes h in the round that other has reached.
func (h *harness) takeOverFrom(other *harness) {
	h.view.NextRound, h.view.IsDuplicate = other.view.NextRound, false
	h.advanceWriter()
}

func TestStandbyTrustsNoStatedTime(t *testing.T) {
	t.Parallel()
	active := newArchiveHarness(t)
	standby := active.startSecondProcess(memfs.New(2))
	active.runRounds(3)
	standby.view.NextRound, standby.view.IsDuplicate = active.view.NextRound, true
	standby.advanceWriter()
	records := []SubmissionInput{stateTime(newRecord("saved", "member-1"), active.getTime()), stateTime(newRecord("cancelled", "member-1"), active.getTime())}
	activeIDs, standbyIDs := active.submitAll(records...), standby.submitSingly(records...)
	must.Get(active.writer.Cancel(activeIDs[1]))
	active.advanceWriter()
	entries := active.sendRound()
	standby.expectUnconfirmedCancellation(standbyIDs[0])
	active.certifyRound(entries...)
	standby.takeOverFrom(active)
	standby.runRounds(30)
	standby.expectState(standbyIDs[0], StateSaved, "")
	standby.expectState(standbyIDs[1], StateCancelled, "")
	standby.expectInbox(active.chain.Members[1], records[0])
}

func TestResumedProcessSendsNothingThatItsReplacementCancelled(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		getsHeadersFirst, isConfirmed := variant&1 != 0, variant&2 != 0
		frozen := newArchiveHarness(t)
		second := frozen.startSecondProcess(memfs.New(2))
		if second.runRounds(2); isConfirmed {
			second.runRounds(8) // until the terms no longer overlap
			must.Get(second.writer.Cancel(second.submitAll(mixedBatch[1])[0]))
		} else {
			second.expectUnconfirmedCancellation(second.submitAll(mixedBatch[1])[0])
		}
		second.runRounds(1) // the earliest round in which it can write
		id := frozen.submitAll(mixedBatch[1])[0]
		if getsHeadersFirst {
			frozen.view.NextRound, frozen.view.HeaderRound = second.view.NextRound, second.view.Tip.Round
			frozen.requireSuccess(frozen.writer.Advance(frozen.view))
			testutil.RequireEqual(t, "attempts before the missed blocks", len(frozen.writer.plan.prepared), 0)
		}
		frozen.takeOverFrom(second)
		testutil.RequireEqual(t, "entries after the freeze", frozen.runRounds(30), 0)
		frozen.expectState(id, StateCancelled, "")
		frozen.saveAll(mixedBatch[2])
	}
}

func TestResumedProcessConfirmsNoCancellationBeforeItHasTheMissedBlocks(t *testing.T) {
	t.Parallel()
	for _, isBehind := range []bool{false, true} {
		frozen := newArchiveHarness(t)
		id := frozen.submitAll(SubmissionInput{Recipients: []string{"member-1"}, Body: []byte("without a key")})[0]
		second := frozen.startSecondProcess(frozen.backUpOutbox())
		second.drainQueue()
		frozen.isBehind = isBehind
		frozen.expectUnconfirmedCancellation(id)
		frozen.isBehind = false
		frozen.takeOverFrom(second)
		frozen.expectState(id, StateSaved, "")
	}
}

func TestOnlyAnAbsenceEndsTheTerm(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for index, disturb := range []func(){
		func() { h.skipRounds(2, false) },
		func() { h.skipRounds(100, true) },
		func() { // The first block after a pause precedes the report of its accepted share.
			h.skipRounds(100, true)
			h.skipRounds(1, false)
			h.view.AcceptedRounds = append(h.view.AcceptedRounds, h.chain.Tip.Round)
		},
	} {
		disturb()
		h.runRounds(2)
		testutil.RequireEqual(t, fmt.Sprint("term after disturbance ", index), h.writer.getTerm(), 0)
	}
	h.skipRounds(3, false)
	h.runRounds(1)
	testutil.RequireEqual(t, "term after three missed rounds", h.writer.getTerm(), 1)
}

func TestClientClockThatIsAheadSparesNoLookup(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	statedTime := h.getTime().Add(40 * time.Second)
	records := []SubmissionInput{stateTime(newRecord("saved", "member-1"), statedTime), stateTime(newRecord("cancelled", "member-1"), statedTime)}
	must.Get(h.writer.Cancel(h.submitAll(records...)[1]))
	h.runRounds(33)
	h.restartBehind(memfs.New(2))
	h.runRounds(10)
	ids := h.submitSingly(records...)
	h.expectUnconfirmedCancellation(ids[0])
	h.runRounds(3)
	h.isStorePaused = false
	h.runRounds(3)
	h.expectState(ids[0], StateSaved, "")
	h.expectState(ids[1], StateCancelled, "")
	h.expectInbox(h.chain.Members[1], records[0])
}

// alternateProcesses returns two processes of which neither is absent. The second has passed its
// barrier in two rounds that the first has missed, and is frozen.
func alternateProcesses(t *testing.T) (first, second *harness) {
	first = newArchiveHarness(t)
	second = first.startSecondProcess(memfs.New(2))
	second.runRounds(2)
	first.takeOverFrom(second)
	return first, second
}

func TestCancellationFindsWhatWasSavedInAShortAbsence(t *testing.T) {
	t.Parallel()
	first, second := alternateProcesses(t)
	id := second.submitAll(mixedBatch[3])[0]
	first.submitAll(mixedBatch[3:]...) // in other entries
	first.runRounds(2)
	second.takeOverFrom(first)
	second.expectNotCancellable(id, "in block")
}

func TestCancellationWaitsForTheAttemptsOfAnOverlappingTerm(t *testing.T) {
	t.Parallel()
	for isCertified, expected := range map[bool]State{true: StateSaved, false: StateCancelled} {
		first, second := alternateProcesses(t)
		first.submitAll(mixedBatch[2])
		entries := first.sendRound()
		id := second.submitAll(mixedBatch[2])[0]
		second.expectUnconfirmedCancellation(id)
		if !isCertified {
			entries = nil
		}
		first.certifyRound(entries...)
		second.takeOverFrom(first)
		second.runRounds(5)
		second.expectState(id, expected, "")
	}
}
