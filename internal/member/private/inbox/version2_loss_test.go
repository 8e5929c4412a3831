package inbox_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestUpgradeReportsALossOfTheOutboxUnderVersion2(t *testing.T) {
	checkLossReport(t, 2, []uint64{1, 2, 0, 0})
}

func TestUpgradeReportsALossThatVersion3DidNotRecord(t *testing.T) {
	checkLossReport(t, 3, []any{1, 2, [archive.GapExpiredPartial]archive.Gap{}})
}

func checkLossReport(t *testing.T, commitVersion int, storedCoverage any) {
	for isLost, expected := range map[bool]archive.Gap{false: {}, true: {FirstHeight: 1, LastHeight: 2}} {
		l, disk := newTestLedger(t), memfs.New(1)
		options, firstID := l.GetOptions(0, disk), l.saveRecords(0, 10).IDs[0]
		l.saveRecords(0, 10)
		testutil.RequireSuccess(t, inboxtest.OpenAndScan(t, inbox.OpenSent, options).Close())
		file, data, err := store.OpenStateFile(disk, archive.CommitFileName)
		var fields []any
		testutil.RequireSuccess(t, errors.Join(err, codec.Unmarshal(data, &fields)))
		fields[0], fields[3] = commitVersion, storedCoverage
		testutil.RequireSuccess(t, errors.Join(file.Save(codec.Marshal(fields[:5])), file.Close()))

		hasRecord := func(id ledger.Hash) (bool, error) { return !isLost || id != firstID, nil }
		options.Outbox = &inbox.OutboxState{
			GetStartTime: func() time.Time { return l.Genesis.Configuration.RoundStart(3) }, HadRecordAtStart: hasRecord, HasRecord: hasRecord,
		}
		testutil.RequireSuccess(t, inboxtest.OpenAndScan(t, inbox.OpenSent, options).Close())
		sent := inboxtest.OpenAndScan(t, inbox.OpenSent, options)
		testutil.RequireEqual(t, "gaps after a restart", sent.GetGaps(), archive.Gaps{archive.GapOutbox: expected})
		sent.DismissOutboxLoss(2)
		testutil.RequireSuccess(t, errors.Join(inboxtest.ScanAllBlocks(sent), sent.Close()))
		testutil.RequireEqual(t, "gaps after the dismissal", inboxtest.OpenAndScan(t, inbox.OpenSent, options).GetGaps(), archive.Gaps{})
	}
}
