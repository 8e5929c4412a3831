package writer

import (
	"errors"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// restartBehind starts the member with an empty ledger copy and archive, which stay empty while
// isStorePaused is set.
func (h *harness) restartBehind(disk *memfs.FS) {
	h.loseDerivedData(nil)
	h.isStorePaused, h.gapHeight = true, h.chain.Tip.Height
	h.restartMember(disk)
}

// restartInPause opens a writer that cannot pass its barrier.
func (h *harness) restartInPause(disk vfs.FS) {
	h.disk, h.view.BarrierRound = disk, 0
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
}

func (h *harness) resumeRounds() {
	h.view.BarrierRound = h.view.NextRound
	h.runRounds(40)
}

func (h *harness) expectUnconfirmedCancellation(id ledger.Hash) {
	h.t.Helper()
	if _, err := h.writer.Cancel(id); !errors.Is(err, ErrUnconfirmed) {
		h.t.Fatalf("Cancel returns %v, expected ErrUnconfirmed", err)
	}
	h.expectState(id, must.Get(h.writer.GetStatus(id)).State, ReasonCancelling)
}

func TestWrongStatedTimeRepeatsNoEntry(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(mixedBatch...)
	h.restartBehind(memfs.New(2))
	var repeated []SubmissionInput
	for index, submission := range mixedBatch {
		submission.OrderingKey = fmt.Sprint(min(index, 2))
		repeated = append(repeated, stateTime(submission, h.getTime()))
	}
	h.submitAll(repeated...)
	testutil.RequireEqual(t, "entries sent without the scan", h.runRounds(3), 0)
	h.isStorePaused = false
	testutil.RequireEqual(t, "entries sent after the scan", h.runRounds(3), 0)
	h.expectInbox(h.chain.Members[1], mixedBatch[2:]...)
	h.expectInbox(h.chain.Members[2], mixedBatch[1])
}

func TestRepetitionOfACancelledRequestIsCancelled(t *testing.T) {
	t.Parallel()
	for _, isBehind := range []bool{false, true} {
		h := newArchiveHarness(t)
		cancelledIndexes, ids := []int{0, 1, 3}, h.submitAll(mixedBatch...)
		for _, index := range cancelledIndexes {
			must.Get(h.writer.Cancel(ids[index]))
		}
		h.runRounds(5)
		rotated, keys := h.chain.NewMember("member-2", 1) // changes the ID of the single record
		h.certifyChange(&ledger.Change{Rotate: []ledger.Member{rotated}}, h.sendRound()...)
		h.restartBehind(memfs.New(2))
		h.isStorePaused = isBehind
		h.advanceWriter()
		statuses := must.Get(h.writer.Submit(mixedBatch))
		h.isStorePaused = false
		testutil.RequireEqual(t, "entries after the repetition", h.runRounds(5), 0)
		for _, index := range cancelledIndexes {
			testutil.RequireEqual(t, "the reply says cancelled", statuses[index].State == StateCancelled, !isBehind)
			h.expectState(statuses[index].ID, StateCancelled, "")
		}
		h.expectInbox(keys)
	}
}

func TestTombstoneOfFormatVersion2Cancels(t *testing.T) {
	t.Parallel()
	h := newEarlierReleaseHarness(t, 2)
	h.saveVersion2Tombstone(h.writer.ComputePublicID([]byte("a"), "a"))
	h.restartMember(memfs.New(2))
	h.expectState(h.submitEntry("a", ""), StateCancelled, "")
	testutil.RequireEqual(t, "entries", h.runRounds(2), 0)
}

func TestAnswersBetweenTheArchiveScanAndTheVerification(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.saveAll(mixedBatch...)
	h.certifyChange(&ledger.Change{Revoke: []string{"member-2"}}, h.sendRound()...)
	h.restartBehind(memfs.New(2))
	h.expectRefusal(mailbox.ErrBehind, "revoked", mixedBatch[1])
	id := h.submitAll(mixedBatch[3])[0] // packed before, alone now
	h.isStorePaused = false
	h.restartInPause(h.disk)
	testutil.RequireEqual(t, "record ID", h.expectState(id, StateSaved, "").RecordID, ids[3])
	h.expectState(h.submitAll(mixedBatch[1])[0], StateSaved, "")
	for _, savedID := range []ledger.Hash{id, ids[3]} {
		h.expectState(savedID, StateSaved, "")
		h.expectNotCancellable(savedID, "in block")
	}
}

func TestCancellationInAPauseAfterARestart(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(newRecord("saved", "member-1"))
	for range 5 {
		h.sendRound()
	}
	idleDisk := h.backUpOutbox()
	queuedID := h.submitAll(newRecord("before the restart", "member-1"))[0]
	for _, disk := range []vfs.FS{idleDisk, h.disk} {
		h.restartInPause(disk)
		id := h.submitAll(newRecord("after the restart", "member-1"))[0]
		testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(id)).State, StateCancelled)
	}
	h.isBehind = true
	h.expectUnconfirmedCancellation(queuedID)
	h.isBehind = false
	testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(queuedID)).State, StateCancelled)
	h.resumeRounds()
	h.expectInbox(h.chain.Members[1], newRecord("saved", "member-1"))
}

func TestCancellationInAPauseAfterARestartExcludesAStandby(t *testing.T) {
	t.Parallel()
	for _, hasStandby := range []bool{false, true} {
		h := newArchiveHarness(t)
		h.requireSuccess(h.writer.Close())
		h.view.IsDuplicateUnknown = true
		h.restartInPause(h.disk)
		id := h.submitAll(newRecord("a", "member-1"))[0]
		h.expectUnconfirmedCancellation(id)
		h.view.IsDuplicateUnknown, h.view.HasDuplicateReport = false, hasStandby
		h.advanceWriter()
		h.view.HasDuplicateReport = false
		if h.advanceWriter(); hasStandby {
			h.expectUnconfirmedCancellation(id)
		} else {
			testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(id)).State, StateCancelled)
		}
	}
}

func TestCancellationInAPauseAfterACleanStopWithAnUnusedOutbox(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.requireSuccess(h.writer.Close())
	h.restartInPause(h.disk)
	testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(h.submitAll(newRecord("a", "member-1"))[0])).State, StateCancelled)
}

// The backup precedes an attempt whose round is certified only after the pause.
func TestUnconfirmedCancellationStopsAttemptsAndHidesNoSavedRecord(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	sentID, unsentID := h.submitAll(mixedBatch[1])[0], h.submitAll(mixedBatch[2])[0]
	backup := h.backUpOutbox()
	entries := h.sendRound()
	h.view.NextRound += 10
	h.restartInPause(backup)
	h.expectUnconfirmedCancellation(sentID)
	h.expectUnconfirmedCancellation(unsentID)
	backup.LosePower()
	h.restartInPause(backup)
	h.appendBlock(2, entries...)
	h.resumeRounds()
	h.expectState(sentID, StateSaved, "")
	h.expectState(unsentID, StateCancelled, "")
	h.expectInbox(h.chain.Members[1])
}

func TestRecordIsAcceptedInAPauseWithAnUnconfirmedRoster(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.expectRound()
	rotated, keys := h.chain.NewMember("member-1", 1)
	change := h.chain.SignChange(h.chain.Tip.Configuration, &ledger.Change{Rotate: []ledger.Member{rotated}, Revoke: []string{"member-2"}})
	h.chain.CommitBlock(ledgertest.BuildBlock(h.chain.Tip, 2, nil, change))
	h.isBehind, h.isPaused = true, true
	h.expectRefusal(mailbox.ErrBehind, "still members", newRecord("a", "newcomer"))
	ids := h.submitAll(mixedBatch[1:3]...)
	h.isBehind, h.isPaused = false, false
	h.drainQueue()
	h.expectState(ids[0], StateFailed, ReasonRecipientRevoked)
	h.expectInbox(keys, mixedBatch[2])
}

func TestTombstoneIsNotDelayedByABatch(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.submitAll(newIncompressibleRecord(1, 30000), newIncompressibleRecord(2, 10000))
	must.Get(h.writer.Cancel(h.submitAll(mixedBatch[1])[0]))
	h.runRounds(1)
	h.restartMember(memfs.New(2))
	h.expectState(h.submitAll(mixedBatch[1])[0], StateCancelled, "")
}

func TestKeyedRecordsWaitForAnUnopenableArchiveOnlyIfTheOutboxLacksARecord(t *testing.T) {
	t.Parallel()
	h, saved := newArchiveHarness(t), []SubmissionInput{newRecord("a", "member-1"), newRecord("b", "member-1")}
	h.restartMember(h.disk)
	h.submitAll(saved...)
	backup := h.backUpOutbox() // Its gap will hold a pack that it has.
	h.drainQueue()
	h.isArchiveUnopenable = true
	h.restartMember(backup)
	ids := h.submitSingly(newRecord("cancelled", "member-1"), newRecord("new", "member-1"))
	testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(ids[0])).State, StateCancelled)
	h.drainQueue()

	h.restartMember(memfs.New(2))
	id := h.submitAll(saved[0])[0]
	testutil.RequireEqual(t, "entries after the loss of the outbox", h.runRounds(3), 0)
	h.isArchiveUnopenable = false
	h.expectState(id, StateSaved, "")
	h.expectInbox(h.chain.Members[1], append(saved, newRecord("new", "member-1"))...)
}

func TestCopyThatTakesOverSendsNothingThatTheFirstNodeCancelledOrPacked(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	records := []SubmissionInput{newRecord("0", "member-1"), newRecord("1", "member-1"), newRecord("2", "member-1"), newRecord("cancelled", "member-1")}
	ids := h.submitSingly(records...)
	first := h.writer
	h.disk = h.backUpOutbox()
	h.requireSuccess(h.openWriter())
	second := h.writer
	h.advanceWriter() // It passes its barrier before any worker reports the first node.
	standingDown := h.view
	standingDown.IsDuplicate, standingDown.NextRound = true, 0
	h.requireSuccess(second.Advance(standingDown))

	h.writer = first
	must.Get(first.Cancel(ids[3]))
	h.runRounds(4)
	h.writer = second
	testutil.RequireEqual(t, "entries after the takeover", h.runRounds(20), 0)
	h.expectState(ids[2], StateSaved, "")
	h.expectState(ids[3], StateCancelled, "")
	h.saveAll(newRecord("later", "member-1"))
}
