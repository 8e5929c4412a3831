package inbox_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// newRestoredOutboxState describes a start in round 8, whose downtime ends with block 10.
func newRestoredOutboxState(l testLedger, backupHeight uint64) *inbox.OutboxState {
	return &inbox.OutboxState{
		GetStartTime: func() time.Time { return l.Genesis.Configuration.RoundStart(8) }, IsIncomplete: func() bool { return true },
		ClearIncomplete: func() error { return nil }, DescribeLoss: func() (uint64, bool) { return backupHeight + 1, false },
	}
}

func TestLostVersion1QueueHidesRecordsInLaterBlocks(t *testing.T) {
	const version1Height = 3
	for backupHeight, expectedLastHeight := range map[uint64]uint64{0: 10, version1Height: 10, version1Height + 1: 0} {
		l := newTestLedger(t)
		l.Version1Height = version1Height
		options := l.GetOptions(0, memfs.New(1))
		for range backupHeight {
			l.AppendBlock()
		}
		testutil.RequireSuccess(t, inboxtest.OpenAndScan(t, inbox.OpenSent, options).Close())
		for l.Tip().Height < 15 {
			l.AppendBlock()
		}
		options.Outbox = newRestoredOutboxState(l, backupHeight)
		gaps := inboxtest.OpenAndScan(t, inbox.OpenSent, options).GetGaps()
		testutil.RequireEqual(t, "last height of GapOutboxVersion1", gaps[archive.GapOutboxVersion1].LastHeight, expectedLastHeight)
	}
}

func TestLossAfterACheckpointCoversAVersion1Queue(t *testing.T) {
	for mayBeMoved, expected := range map[bool]archive.Gap{false: {FirstHeight: 5, LastHeight: 10, LastRound: 10}, true: {}} {
		l := newTestLedger(t)
		l.Version1Height, l.PrunedHeight = 3, 4
		for range 15 {
			l.AppendBlock()
		}
		options := l.GetOptions(0, memfs.New(1))
		options.Outbox = newRestoredOutboxState(l, 0)
		if mayBeMoved {
			options.Outbox.DescribeLoss = func() (uint64, bool) { return 5, true }
		}
		testutil.RequireEqual(t, "GapOutboxVersion1", inboxtest.OpenAndScan(t, inbox.OpenSent, options).GetGaps()[archive.GapOutboxVersion1], expected)
	}
}
