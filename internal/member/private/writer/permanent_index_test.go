package writer

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// newOpaquePublic returns a public entry that looks like a sealed one.
func newOpaquePublic() SubmissionInput {
	return newPublic(string(newIncompressibleRecord(0, 1024).Body), "")
}

func (h *harness) expectFinalRepetition(submission SubmissionInput, expected State) {
	h.t.Helper()
	h.expectState(h.submitAll(submission)[0], expected, "")
	testutil.RequireEqual(h.t, "entries after the repetition", h.runRounds(3), 0)
}

func (h *harness) removeIndex(disk vfs.FS, directoryName string) {
	index := must.Get(disk.Sub(directoryName))
	for _, name := range must.Get(index.List()) {
		h.requireSuccess(index.Remove(name))
	}
}

// rollBackUnnoticed undoes on the member's disk what change does, and lets those blocks expire.
func (h *harness) rollBackUnnoticed(voidRoundCount uint64, change func()) {
	h.saveAll(newPublic("before the snapshot", ""))
	snapshot := h.backUpOutbox()
	change()
	h.runRounds(3)
	h.view.NextRound += voidRoundCount
	h.retainBlocks = 4
	h.loseDerivedData(nil)
	h.restartMember(snapshot)
	h.expireMissedBlocks()
	h.requireSuccess(h.sent.Close())
	h.restartMember(h.disk)
}

func TestRepetitionOfAnyAgeIsFoundAfterAnUnnoticedRestore(t *testing.T) {
	t.Parallel()
	for _, voidRoundCount := range []uint64{0, 2 * roundsPerDay} {
		h := newArchiveHarness(t)
		saved, cancelled := []SubmissionInput{mixedBatch[0], newPublic(strings.Repeat("gate", 256), "")}, mixedBatch[1:3]
		h.rollBackUnnoticed(voidRoundCount, func() {
			h.saveAll(saved...)
			for _, id := range h.submitSingly(cancelled...) {
				must.Get(h.writer.Cancel(id))
			}
		})
		for index := range saved {
			h.expectFinalRepetition(saved[index], StateSaved)
			h.expectFinalRepetition(cancelled[index], StateCancelled)
		}
	}
}

func TestShortAbsenceRefusesNoOlderPublicEntry(t *testing.T) {
	t.Parallel()
	h := newPruningHarness(t)
	h.runRounds(70)
	entry := stateTime(newPublic("berth 4 is closed", ""), h.getTime().Add(-time.Second))
	h.skipRounds(5, false)
	h.runRounds(10)
	h.expireMissedBlocks()
	h.expectState(h.saveAll(entry)[0], StateSaved, "")
}

func TestLaterGapsDoNotHideTheLossOfThePermanentIndex(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	entry := stateTime(mixedBatch[0], h.getTime())
	h.rollBackUnnoticed(0, func() { h.saveAll(entry) })
	h.removeIndex(h.disk, datadir.PermanentIndexName)
	for range 2 {
		h.expectRefusal(ErrUnverifiable, "pruned", entry)
		h.requireSuccess(h.sent.Close())
		h.restartMember(h.disk)
		h.expireMissedBlocks()
	}
}

func TestOpaqueEntryIsNotSavedTwiceAfterAnUnnoticedRestore(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	firstTime := h.getTime()
	h.rollBackUnnoticed(0, func() { h.saveAll(newOpaquePublic()) })
	h.expectRefusal(ErrUnverifiable, "pruned", stateTime(newOpaquePublic(), firstTime))
	h.expectRefusal(ErrUnverifiable, "state the time", newOpaquePublic())
	h.runRounds(80) // beyond clientClockTolerance
	withoutKey, withTime := newOpaquePublic(), stateTime(newOpaquePublic(), h.getTime())
	withoutKey.IdempotencyKey, withTime.IdempotencyKey = "", "new key"
	ids := h.submitSingly(withoutKey, withTime)
	h.restartMember(h.disk)
	h.drainQueue()
	for _, id := range ids {
		h.expectState(id, StateSaved, "")
	}
}

func TestKnownIssueEntryOfASkippedBlockIsSavedTwiceAfterADismissal(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(mixedBatch[0])
	h.runRounds(4)
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.openWithLossDetection(memfs.New(2))
	h.runRounds(5)
	h.expectLossReport(true)
	h.sent.DismissOutboxLoss(h.chain.Tip.Height)
	h.view.NextRound += 2 * roundsPerDay
	h.runRounds(5)
	testutil.ExpectFailure(t, errRepetitionSent, h.checkRepetitionIsNotSent(mixedBatch[0]))
}
