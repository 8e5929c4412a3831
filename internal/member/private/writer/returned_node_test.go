package writer

import (
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/testutil"
)

func TestRestartBeforeTheDuplicateReportHidesNoPublicEntry(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		h, height := returnAfterFailover(t, isRestarted)
		h.openWithLossDetection(h.disk)
		h.openWithLossDetection(h.disk)
		h.expectLossReport(false)
		h.reportDuplicate()
		h.runRounds(5)
		testutil.RequireEqual(t, "last height of the gap", h.sent.GetGaps()[archive.GapOutbox].LastHeight, height)
		h.sent.DismissOutboxLoss(height)
		h.reportDuplicate()
		h.runRounds(1)
		h.openWithLossDetection(h.disk)
		h.reportDuplicate()
		h.runRounds(5)
		h.expectLossReport(false)
	}
}

func TestDuplicateReportAfterTheBarrierCoversTheAbsence(t *testing.T) {
	t.Parallel()
	for roundCount, isReported := range map[int]bool{5: true, 20: true, 2 * maxReportDelayBlocks: false} {
		h, height := returnAfterFailover(t, false)
		h.runRounds(roundCount)
		h.expectLossReport(false)
		h.reportDuplicate()
		scanAllBlocks(h.sent)
		testutil.RequireEqual(t, "the gap ends at the standby's entry", h.sent.GetGaps()[archive.GapOutbox].LastHeight == height, isReported)
	}
}
