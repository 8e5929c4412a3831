package writer

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// openWithLossDetection connects the archive to a new writer on disk, as a member does.
func (h *harness) openWithLossDetection(disk vfs.FS) {
	h.requireSuccess(h.sent.Close())
	startTime := h.getTime()
	state := &inbox.OutboxState{IsNew: !slices.Contains(must.Get(disk.List()), "log"), GetStartTime: func() time.Time { return startTime }}
	h.disk, h.view.BarrierRound, h.outboxState = disk, h.view.NextRound, state
	h.requireSuccess(h.openWriter())
	w := h.writer
	state.HadRecordAtStart, state.IsIncomplete, state.ClearIncomplete, state.DescribeLoss = w.HadRecordAtStart, w.IsIncomplete, w.ClearIncomplete, w.DescribeLoss
	state.CreateLog, state.HasRecord, state.FindAbsence = w.CreateLog, w.HasRecord, w.FindAbsence
}

func (h *harness) expectLossReport(expected bool) {
	h.t.Helper()
	testutil.RequireEqual(h.t, "report of a lost outbox", h.sent.GetGaps()[archive.GapOutbox].LastHeight > 0, expected)
}

func TestRemovedOutboxIsReportedUntilItIsDismissed(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(mixedBatch[2])
	h.openWithLossDetection(memfs.New(2))
	h.runRounds(5)
	h.expectLossReport(true)
	h.sent.DismissOutboxLoss(h.chain.Tip.Height)
	h.runRounds(1)
	h.openWithLossDetection(h.disk)
	h.runRounds(5)
	h.expectLossReport(false)
}

func TestRestartBeforeTheCatchUpHidesNoLostDisk(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(mixedBatch[0])
	h.runRounds(5)
	h.loseDerivedData(nil)
	h.openWithLossDetection(memfs.New(2))
	h.submitEntry("creates the log", "")
	h.openWithLossDetection(h.disk)
	h.advanceWriter()
	h.expectLossReport(true)
}

func TestSubmissionsOfAnotherNodeAreReported(t *testing.T) {
	t.Parallel()
	for _, isStandby := range []bool{true, false} {
		absent := newArchiveHarness(t)
		absent.saveAll(mixedBatch[1])
		absent.openWithLossDetection(absent.disk)
		absent.runRounds(5)
		absent.saveAll(mixedBatch[3], newPublic("own", ""))
		absent.expectLossReport(false)
		absent.view.IsDuplicate = isStandby
		absent.advanceWriter()
		active := absent.startSecondProcess(memfs.New(2))
		active.view.IsDuplicate = false
		active.runRounds(4)
		height := active.expectState(active.saveAll(mixedBatch[2])[0], StateSaved, "").Location.Height
		absent.takeOverFrom(active)
		testutil.RequireEqual(t, "last height of the gap", absent.sent.GetGaps()[archive.GapOutbox].LastHeight, height)
	}
}
