package inbox_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestGapBeginsAfterTheAdmission(t *testing.T) {
	l := newTestLedger(t)
	member, keys := l.NewMember("member-4", 0)
	l.Keyrings[ownIndex].SealKeys[0] = keys.SealKey
	l.AppendBlock()
	l.AppendChange(&ledger.Change{Admit: []ledger.Member{member}})
	l.AppendBlock()
	l.AppendBlock()
	for prunedHeight, expected := range []archive.Gaps{{}, {}, {}, {archive.GapInitial: {FirstHeight: 3, LastHeight: 3, LastRound: 3}}} {
		l.PrunedHeight = uint64(prunedHeight)
		b := l.openInbox(memfs.New(1))
		testutil.RequireEqual(t, "gaps", b.GetGaps(), expected)
		testutil.RequireEqual(t, "has an alarm", len(b.ListAlarms()) > 0, expected != archive.Gaps{})
	}
}

func TestGapIsDurableUntilItsBlocksReturn(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	split := l.sealRecords(0, 1000)
	l.PrunedHeight = l.AppendBlock(split.Entries[0]).Header.Height
	whole := l.saveRecords(0, 1000)
	l.AppendBlock(split.Entries[1])
	testutil.RequireSuccess(t, l.openInbox(disk).Close())
	b := l.openInbox(disk)
	testutil.RequireEqual(t, "gaps", b.GetGaps(), archive.Gaps{
		archive.GapInitial: {FirstHeight: 1, LastHeight: 1, LastRound: 1}, archive.GapPartial: {FirstHeight: 3, LastHeight: 3, LastRound: 3},
	})
	l.PrunedHeight = 0
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireRecords(t, b, whole, split)
	testutil.RequireEqual(t, "gaps", b.GetGaps(), archive.Gaps{})
}

func TestScanWithoutAnEarlierKeyIsAGapUntilItReturns(t *testing.T) {
	l, intact, emptied := newTestLedger(t), memfs.New(1), memfs.New(2)
	sent := l.saveRecords(0, 10)
	l.RotateKeys(ownIndex, 1)
	testutil.RequireSuccess(t, l.openInbox(intact).Close())
	keys := l.Keyrings[ownIndex].SealKeys
	l.Keyrings[ownIndex].SealKeys = keys[1:]
	testutil.RequireEqual(t, "gaps of the earlier archive", l.openInbox(intact).GetGaps(), archive.Gaps{})
	b := l.openInbox(emptied)
	testutil.RequireEqual(t, "gaps", b.GetGaps(), archive.Gaps{archive.GapKeyless: {FirstHeight: 1, LastHeight: 2, LastRound: 2}})
	testutil.RequireSuccess(t, b.Close())
	l.Keyrings[ownIndex].SealKeys = keys
	b = l.openInbox(emptied)
	requireRecords(t, b, sent)
	testutil.RequireEqual(t, "gaps", b.GetGaps(), archive.Gaps{})
}

func TestOutboxWithoutALogIsLostOnlyIfTheMemberRanWithAnotherDisk(t *testing.T) {
	for name, test := range map[string]struct {
		isStoredAtStart, hasArchive bool
		absentCount                 uint32
		startRound                  uint64
		expected                    bool
	}{
		"idle member":         {true, true, 0, 4000, false},
		"imported blocks":     {true, false, 0, 4000, true},
		"full participation":  {false, false, 0, 20, true},
		"delayed first start": {false, false, 1, 20, false},
		"active for an hour":  {false, false, 1, 4000, true},
	} {
		l := newTestLedger(t)
		block := ledgertest.BuildBlock(l.Chain.Tip, 1, nil, nil)
		block.Header.ParticipantCount -= test.absentCount
		disk := memfs.New(1)
		if test.hasArchive {
			testutil.RequireSuccess(t, must.Get(inbox.OpenSent(l.GetOptions(ownIndex, disk))).Close())
		}
		if test.isStoredAtStart {
			l.CommitBlock(block)
		}
		sent := must.Get(inbox.OpenSent(inbox.Options{
			FS: disk, Ledger: l, Genesis: l.Genesis, Keyring: l.Keyrings[ownIndex],
			Outbox: &inbox.OutboxState{IsNew: true, GetStartTime: func() time.Time { return l.Genesis.Configuration.RoundStart(test.startRound) }},
		}))
		if !test.isStoredAtStart {
			l.CommitBlock(block)
		}
		testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(sent))
		testutil.RequireEqual(t, name+" has a gap", sent.GetGaps() != archive.Gaps{}, test.expected)
	}
}

func TestRecordThatBeganInAGapIsReportedAfterAnyDelay(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	late, split := l.sealRecords(0, 1000), l.sealRecords(0, 1000)
	l.PrunedHeight = l.AppendBlock(late.Entries[0]).Header.Height
	for range 3601 {
		l.AppendBlock()
	}
	appendEntry := func(entry ledger.Entry) archive.Gap {
		header := l.AppendBlock(entry).Header
		return archive.Gap{FirstHeight: header.Height, LastHeight: header.Height, LastRound: header.Round}
	}
	requirePartialGap := func(expected archive.Gap) {
		t.Helper()
		b := l.openInbox(disk)
		testutil.RequireEqual(t, "gaps", b.GetGaps(), archive.Gaps{archive.GapInitial: {FirstHeight: 1, LastHeight: 1, LastRound: 1}, archive.GapPartial: expected})
		testutil.RequireSuccess(t, b.Close())
	}
	requirePartialGap(appendEntry(split.Entries[0]))
	appendEntry(split.Entries[1])
	requirePartialGap(archive.Gap{})
	requirePartialGap(appendEntry(late.Entries[1]))
}

func TestEveryBlockWithAnIncompleteRecordStaysInAGap(t *testing.T) {
	l := newTestLedger(t)
	l.PrunedHeight = l.AppendBlock().Header.Height
	for range 70 {
		l.AppendBlock(l.sealRecords(0, 1000).Entries[1])
	}
	gaps := l.openInbox(memfs.New(1)).GetGaps()
	testutil.RequireEqual(t, "expired blocks", gaps[archive.GapExpiredPartial], archive.Gap{FirstHeight: 2, LastHeight: 7, LastRound: 7})
	testutil.RequireEqual(t, "incomplete blocks", gaps[archive.GapPartial], archive.Gap{FirstHeight: 8, LastHeight: 71, LastRound: 71})
}

func TestArchiveOfAnEarlierFormatReportsALostKey(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	l.saveRecords(0, 10)
	l.RotateKeys(ownIndex, 1)
	l.Keyrings[ownIndex].SealKeys = l.Keyrings[ownIndex].SealKeys[1:]
	file, _, err := store.OpenStateFile(disk, archive.CommitFileName)
	testutil.RequireSuccess(t, err)
	// Version 2 of an empty inbox that has scanned blocks 1 and 2.
	testutil.RequireSuccess(t, file.Save(codec.Marshal([]any{2, l.Tip().LedgerID, false, []int{1, 2, 0, 0}, 0})))
	l.AppendBlock()
	testutil.RequireEqual(t, "gaps", l.openInbox(disk).GetGaps(), archive.Gaps{archive.GapKeyless: {FirstHeight: 1, LastHeight: 2, LastRound: 2}})
}
