package inbox_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestLossOfTheOutboxEndsAtTheStartDespiteAnotherRoundDuration(t *testing.T) {
	for _, percentage := range []time.Duration{50, 400} {
		l := newTestLedger(t)
		startTime := l.Genesis.Configuration.RoundStart(24).Add(-1)
		options := l.GetOptions(0, memfs.New(1))
		options.Outbox = &inbox.OutboxState{
			GetStartTime: func() time.Time { return startTime }, HadRecordAtStart: func(ledger.Hash) (bool, error) { return false, nil },
		}
		l.saveRecords(0, 10)
		testutil.RequireSuccess(t, inboxtest.OpenAndScan(t, inbox.OpenSent, options).Close())
		parameters := l.Tip().Configuration.Parameters
		parameters.RoundDuration = parameters.RoundDuration * percentage / 100
		l.AppendChange(&ledger.Change{Parameters: &parameters})
		for range 60 {
			l.AppendBlock()
		}
		lastRound := l.Tip().Configuration.RoundAt(startTime) + 2
		gaps := inboxtest.OpenAndScan(t, inbox.OpenSent, options).GetGaps()
		testutil.RequireEqual(t, "gap", gaps[archive.GapOutbox], archive.Gap{FirstHeight: 1, LastHeight: lastRound, LastRound: lastRound})
	}
}

func TestRebuildReportsThePublicEntriesThatTheOutboxHasLost(t *testing.T) {
	for keptHeight, expected := range map[uint64]archive.Gap{1: {FirstHeight: 2, LastHeight: 3, LastRound: 3}, 3: {}} {
		l, disk, knownHeight := newTestLedger(t), memfs.New(1), uint64(3)
		options := l.GetOptions(2, disk)
		options.FindOwnEntries = func(block *ledger.Block) (entries []archive.OwnEntry, _ error) {
			if block.Header.Height <= knownHeight {
				entries = append(entries, archive.OwnEntry{IsPublic: true})
			}
			return entries, nil
		}
		for range knownHeight {
			l.saveRecords(0, 10)
		}
		sent := inboxtest.OpenAndScan(t, inbox.OpenSent, options)
		knownHeight = keptHeight
		testutil.RequireSuccess(t, disk.FlipBit("log", 8*int64(len(must.Get(vfs.ReadFile(disk, "log")))-10)))
		_, err := readAllRecords(t, sent)
		testutil.RequireErrorContains(t, err, "damaged")
		testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(sent))
		testutil.RequireEqual(t, "record count", sent.GetProgress().RecordCount, keptHeight)
		testutil.RequireEqual(t, "gaps", sent.GetGaps(), archive.Gaps{archive.GapOutbox: expected})
	}
}

func TestLossOfTheOutboxIsReportedAfterADowntimeWithoutBlocks(t *testing.T) {
	l := newTestLedger(t)
	options, isIncomplete := l.GetOptions(0, memfs.New(1)), true
	for range 10 {
		l.AppendBlock()
	}
	testutil.RequireSuccess(t, inboxtest.OpenAndScan(t, inbox.OpenSent, options).Close())
	options.Outbox = &inbox.OutboxState{ // As in a pause, the next block is several rounds after the start.
		GetStartTime: func() time.Time { return l.Genesis.Configuration.RoundStart(5) }, IsIncomplete: func() bool { return isIncomplete },
		ClearIncomplete: func() error { isIncomplete = false; return nil },
	}
	l.AppendBlock()
	gaps := inboxtest.OpenAndScan(t, inbox.OpenSent, options).GetGaps()
	testutil.RequireEqual(t, "gap", gaps[archive.GapOutbox], archive.Gap{FirstHeight: 11, LastHeight: 11, LastRound: 11})
}

func TestDismissalDuringAPauseIsFinal(t *testing.T) {
	for missedBlockCount := range 2 {
		l := newTestLedger(t)
		options, isIncomplete := l.GetOptions(0, memfs.New(1)), true
		l.AppendBlock()
		testutil.RequireSuccess(t, inboxtest.OpenAndScan(t, inbox.OpenSent, options).Close())
		for range missedBlockCount {
			l.AppendBlock()
		}
		options.Outbox = &inbox.OutboxState{
			GetStartTime: func() time.Time { return l.Genesis.Configuration.RoundStart(5) }, IsIncomplete: func() bool { return isIncomplete },
			ClearIncomplete: func() error { isIncomplete = false; return nil },
		}
		sent := inboxtest.OpenAndScan(t, inbox.OpenSent, options)
		testutil.RequireEqual(t, "last height of the gap", sent.GetGaps()[archive.GapOutbox].LastHeight, 2)
		sent.DismissOutboxLoss(2)
		for range 10 {
			testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(sent))
			testutil.RequireEqual(t, "gap after the dismissal", sent.GetGaps()[archive.GapOutbox], archive.Gap{})
			testutil.RequireEqual(t, "isIncomplete", isIncomplete, false)
			l.AppendBlock()
		}
	}
}

func TestEmptyDiskReportsALossForTheBlocksBeforeItsCheckpoint(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	for range 10 {
		l.AppendBlock()
	}
	l.PrunedHeight = 8
	options := l.GetOptions(0, disk)
	options.Outbox = &inbox.OutboxState{IsNew: true, GetStartTime: func() time.Time { return l.Genesis.Configuration.RoundStart(8) }}
	testutil.RequireSuccess(t, inboxtest.OpenAndScan(t, inbox.OpenSent, options).Close())
	// The member uses its new outbox, and then fetches the whole ledger.
	l.PrunedHeight, options.Outbox.IsNew = 0, false
	gaps := inboxtest.OpenAndScan(t, inbox.OpenSent, options).GetGaps()
	testutil.RequireEqual(t, "gaps", gaps, archive.Gaps{archive.GapOutbox: {FirstHeight: 1, LastHeight: 10, LastRound: 10}})
}
