package writer

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func (h *harness) reportDuplicate() {
	h.view.IsDuplicate = true
	h.advanceWriter()
	h.view.IsDuplicate = false
}

// restartAfterLateRotation restarts a standby with a rotated key file after it has seen the active node's marker.
func (h *harness) restartAfterLateRotation() {
	active := h.startSecondProcess(memfs.New(2))
	active.rotateKeyFile()
	active.restartMember(active.disk)
	active.runRounds(5)
	h.takeOverFrom(active)
	h.runRounds(10)
	h.requireSuccess(h.writer.outbox.Sync())
	h.keyring = active.keyring
	h.restartWithLossDetection(h.disk)
	h.runRounds(10)
}

func submitAfterLateRotation(standby *harness) error {
	standby.saveAll(mixedBatch[1])
	standby.openWithLossDetection(standby.disk)
	standby.runRounds(5)
	standby.reportDuplicate()
	standby.restartAfterLateRotation()
	_, err := standby.writer.Submit(mixedBatch[2:3])
	return err
}

func TestRotatedKeyFileEndsTheRefusalsOfAStandby(t *testing.T) {
	t.Parallel()
	testutil.RequireSuccess(t, submitAfterLateRotation(newArchiveHarness(t)))
}

func newStandbyHarness(t *testing.T) *harness {
	standby := newArchiveHarness(t)
	standby.saveAll(mixedBatch[0])
	standby.openWithLossDetection(standby.disk)
	standby.runRounds(5)
	standby.reportDuplicate()
	return standby
}

func TestTakeoverWithThePreviousKeyFileKeepsQueuedRecords(t *testing.T) {
	t.Parallel()
	standby := newStandbyHarness(t)
	id := standby.submitAll(mixedBatch[2])[0]
	standby.restartAfterLateRotation()
	standby.drainQueue()
	standby.expectState(id, StateSaved, "")
	standby.expectInbox(standby.chain.Members[1], mixedBatch[2])
}

func TestStandbyWithThePreviousKeyFileSendsNothingThatTheActiveNodeDecided(t *testing.T) {
	t.Parallel()
	standby := newStandbyHarness(t)
	records := []SubmissionInput{newRecord("saved", "member-1"), newRecord("cancelled", "member-1"), newRecord("new", "member-1"), newRecord("stopped", "member-2")}
	ids := standby.submitSingly(records...)
	active := standby.startSecondProcess(memfs.New(2))
	active.rotateKeyFile()
	active.restartMember(active.disk)
	active.runRounds(5)
	active.saveAll(records[0])
	must.Get(active.writer.Cancel(active.submitAll(records[1])[0]))
	active.runRounds(5)
	standby.takeOverFrom(active)
	testutil.RequireEqual(t, "entries with the previous key file", standby.runRounds(10), 0)
	for _, id := range ids {
		standby.expectState(id, StateQueued, ReasonMissingKey)
	}
	standby.expectNotCancellable(ids[3], "entry secret")
	standby.runRounds(1)
	standby.expectState(ids[3], StateQueued, ReasonCancelling)
	standby.keyring = active.keyring
	standby.openWithLossDetection(standby.disk)
	standby.drainQueue()
	for index, expected := range []State{StateSaved, StateCancelled, StateSaved, StateCancelled} {
		standby.expectState(ids[index], expected, "")
	}
	standby.expectInbox(standby.chain.Members[1], records[0], records[2])
}

func TestCancelledRequestThatAStandbySavedIsReportedSaved(t *testing.T) {
	t.Parallel()
	for _, submission := range mixedBatch[:2] {
		h := newArchiveHarness(t)
		id := h.submitAll(submission)[0]
		must.Get(h.writer.Cancel(id))
		beforeTombstones := h.backUpOutbox()
		h.restartMember(memfs.New(2))
		h.saveAll(submission)
		h.restartMember(beforeTombstones)
		h.runRounds(5)
		h.expectState(id, StateSaved, "")
		h.expectNotCancellable(id, "in block")
		h.expectList(Filter{}, id)
		h.expectList(Filter{State: StateSaved}, id)
		h.expectList(Filter{State: StateCancelled})
	}
}

func TestOwnPublicEntryIsNotAttributedToAnotherNode(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(mixedBatch[1])
	h.openWithLossDetection(h.disk)
	h.runRounds(5)
	h.saveAll(mixedBatch[0])
	h.reportDuplicate()
	h.runRounds(5)
	h.expectLossReport(false)
}
