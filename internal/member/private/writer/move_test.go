package writer

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// restartOnCopy is restartMember for a disk whose files have another identity, after 3 missed blocks.
func (h *harness) restartOnCopy(disk *memfs.FS, voidRoundCount uint64) {
	h.requireSuccess(h.sent.Close())
	for range 3 {
		h.appendBlock(h.view.NextRound)
		h.view.NextRound++
	}
	h.view.NextRound += voidRoundCount
	h.updateTime()
	startTime := h.getTime()
	h.readFileIdentity = func(string) (string, error) { return "copy", nil }
	h.outboxState = &inbox.OutboxState{GetStartTime: func() time.Time { return startTime }}
	h.disk, h.view.BarrierRound = disk, h.view.NextRound
	h.requireSuccess(h.openWriter())
	state, w := h.outboxState, h.writer
	state.HadRecordAtStart, state.IsIncomplete, state.ClearIncomplete, state.DescribeLoss = w.HadRecordAtStart, w.IsIncomplete, w.ClearIncomplete, w.DescribeLoss
	h.advanceWriter()
	h.runRounds(5)
	testutil.RequireEqual(h.t, "report of a lost outbox", h.sent.GetGaps()[archive.GapOutbox].LastHeight > 0, true)
}

// expireMissedBlocks makes all blocks so far pruned and two days old.
func (h *harness) expireMissedBlocks() {
	h.skipRounds(2*roundsPerDay, true)
	h.runRounds(5)
	h.pruneBlocks()
}

func TestMovedOutboxRefusesNoOrdinaryRequest(t *testing.T) {
	t.Parallel()
	h := newPruningHarness(t)
	h.saveAll(newRecord("before the move", "member-1"))
	h.pruneBlocks()
	h.restartOnCopy(h.backUpOutbox(), 0)
	h.expireMissedBlocks()
	h.saveAll(mixedBatch...)
}

func TestCopiedOutboxThatIsOlderThanTheArchiveSendsNoCancelledRecord(t *testing.T) {
	t.Parallel()
	h := newPruningHarness(t)
	h.saveAll(mixedBatch[0])
	backup := h.backUpOutbox()
	must.Get(h.writer.Cancel(h.submitAll(mixedBatch[2])[0]))
	h.runRounds(3)
	h.pruneBlocks()
	h.runRounds(10)
	h.view.NextRound += 2 * roundsPerDay
	h.retainBlocks = 0 // The blocks of the downtime stay in the store.
	h.restartOnCopy(backup, 0)
	h.expectRefusal(ErrUnverifiable, "dismiss-loss", mixedBatch[2])
}

// restoreCopiedDirectory saves submission, and then restores an earlier copy of the whole data directory.
func restoreCopiedDirectory(t *testing.T, submission SubmissionInput, voidRoundCount uint64) *harness {
	h := newArchiveHarness(t)
	h.saveAll(newPublic("before the backup", ""))
	backup := h.backUpOutbox()
	h.saveAll(submission)
	h.retainBlocks = 4
	h.loseDerivedData(nil)
	h.restartOnCopy(backup, voidRoundCount)
	h.expireMissedBlocks()
	return h
}

func TestCopyWithEvidenceOfALossPresumesNoAgeOfARequest(t *testing.T) {
	t.Parallel()
	restoreCopiedDirectory(t, mixedBatch[2], 0).expectRefusal(ErrUnverifiable, "dismiss-loss", mixedBatch[0])
}

func TestRestoredCopyOfAnyAgeSavesNoEntryTwice(t *testing.T) {
	t.Parallel()
	for _, voidRoundCount := range []uint64{0, 2 * roundsPerDay} {
		restoreCopiedDirectory(t, mixedBatch[0], voidRoundCount).expectFinalRepetition(mixedBatch[0], StateSaved)
		restoreCopiedDirectory(t, newOpaquePublic(), voidRoundCount).expectRefusal(ErrUnverifiable, "dismiss-loss", newOpaquePublic())
	}
}

func TestMoveOfOverADayRefusesNoOrdinaryRequest(t *testing.T) {
	t.Parallel()
	h := newPruningHarness(t)
	h.saveAll(mixedBatch[0])
	h.restartOnCopy(h.backUpOutbox(), 2*roundsPerDay)
	h.expireMissedBlocks()
	h.saveAll(mixedBatch[1:]...)
}
