package inbox_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func applyBlockAction(t *testing.T, b *inbox.Scanner, author uint32, action inbox.BlockAction) {
	t.Helper()
	for range 3 { // After a failure, a purge precedes the action.
		isComplete := b.RequestBlockAction(author, action)
		if testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b)); isComplete {
			return
		}
	}
	t.Fatalf("action %d for member %d is incomplete", action, author)
}

// requireEqualRebuild scans the ledger again with only the list of blocked senders from disk.
func (l testLedger) requireEqualRebuild(t *testing.T, disk vfs.FS, expected []archive.SavedRecord) {
	t.Helper()
	empty := memfs.New(2)
	testutil.RequireSuccess(t, vfs.WriteFile(empty, "blocked", must.Get(vfs.ReadFile(disk, "blocked"))))
	if rebuilt := must.Get(readAllRecords(t, l.openInbox(empty))); !reflect.DeepEqual(rebuilt, expected) {
		t.Errorf("a rebuilt inbox differs: it has %d records, expected %d", len(rebuilt), len(expected))
	}
}

func TestBlockedSenderIsRefusedUntilUnblocked(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	before := l.sealAt(7, 0, 10)
	l.savePacks(before)
	b := l.openInbox(disk)
	applyBlockAction(t, b, 0, inbox.ActionBlock)
	l.savePacks(l.sealAt(7, 1, 10, 2000))
	other := l.saveRecords(2, 10)
	testutil.RequireSuccess(t, b.Close())
	b = l.openInbox(disk)
	requireRecords(t, b, before, other)

	applyBlockAction(t, b, 0, inbox.ActionUnblock)
	after := l.sealOrdered(0, seal.Order{Run: 7, Position: 2, FirstUnsaved: 2}, 10)
	l.savePacks(after)
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	l.requireEqualRebuild(t, disk, requireRecords(t, b, before, other, after))
}

func TestBlockingEndsTheHoldOfASender(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	held := l.sealAt(7, 1, 10)
	l.savePacks(held)
	b := l.openInbox(disk)
	requireRecords(t, b)
	applyBlockAction(t, b, 0, inbox.ActionBlock)
	l.AppendBlock()
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	records := must.Get(readAllRecords(t, b))
	if len(records) != 1 || !records[0].FollowsGap {
		t.Fatalf("the inbox has %d records, expected the held one after a gap", len(records))
	}
	l.requireEqualRebuild(t, disk, records)
}

func TestBlockingDuringARebuildKeepsEarlierRecords(t *testing.T) {
	l := newTestLedger(t)
	earlier := l.saveRecords(0, 10)
	b := must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, memfs.New(1))))
	applyBlockAction(t, b, 0, inbox.ActionBlock)
	l.saveRecords(0, 10)
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireRecords(t, b, earlier)
	testutil.RequireSuccess(t, b.Close())
}

func TestBackupsKeepTheBlockedSenders(t *testing.T) {
	l, disk, backup := newTestLedger(t), memfs.New(1), memfs.New(2)
	b := l.openInbox(disk)
	applyBlockAction(t, b, 0, inbox.ActionBlock)
	testutil.RequireSuccess(t, b.Close())
	for _, name := range must.Get(disk.List()) {
		if datadir.GetBackupPolicy(datadir.InboxName+"/"+name) == datadir.PolicyCopied {
			testutil.RequireSuccess(t, vfs.CopyFile(disk, backup, name))
		}
	}
	l.saveRecords(0, 10)
	requireRecords(t, l.openInbox(backup))
}

func TestPurgeKeepsEverythingOfOtherAuthors(t *testing.T) {
	for seed := range uint64(8) {
		l, disk, random := newTestLedger(t), memfs.New(seed), rand.New(rand.NewPCG(seed, 1))
		l.Version2Height = 1000
		// Every kind of item of three authors, interleaved. The last entries follow the purge.
		var entries []ledger.Entry
		target := l.saveRecords(3, 10).IDs[0]
		for _, author := range []uint32{0, 2, 3} {
			for position := range uint32(6) {
				records := l.NewRecords(l.GenerateBytes(10), l.GenerateBytes(random.IntN(2000)))
				records[random.IntN(2)].Fields.Acknowledges = target
				entries = slices.Concat(entries, l.SealPack(author, []int{ownIndex}, seal.Order{Run: 7, Position: position}, records...).Entries,
					l.SealOldRecord(author, ownIndex, l.GenerateBytes(random.IntN(1500))).Entries)
			}
		}
		random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		blocks := slices.Collect(slices.Chunk(entries, 5))
		for _, block := range blocks[:len(blocks)-3] {
			l.AppendBlock(block...)
		}
		b := l.openInbox(disk)
		sizeBefore := len(must.Get(vfs.ReadFile(disk, "log")))
		applyBlockAction(t, b, 2, inbox.ActionPurge)
		if size := len(must.Get(vfs.ReadFile(disk, "log"))); size > sizeBefore*9/10 {
			t.Errorf("seed %d: the log has %d bytes after the purge, and had %d", seed, size, sizeBefore)
		}
		for _, block := range blocks[len(blocks)-3:] {
			l.AppendBlock(block...)
		}
		testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))

		unpurged := l.openInbox(memfs.New(3))
		for _, query := range []archive.Query{{}, {Text: target.String(), ID: target}} {
			search := func(b *inbox.Scanner) []archive.SavedRecord {
				query.Linked = b.Reader
				return must.Get(b.ReadPage(t.Context(), query, 1000, 1<<30)).Records
			}
			expected := slices.DeleteFunc(search(unpurged), func(record archive.SavedRecord) bool { return record.Author == "member-2" })
			if actual := search(b); len(expected) < 13 || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, text %q: the purged inbox differs: it has %d records, expected %d", seed, query.Text, len(actual), len(expected))
			}
		}
		records := must.Get(readAllRecords(t, b))
		requireProofs(t, l, b.Reader, records)
		l.requireEqualRebuild(t, disk, records)
		testutil.RequireEqual(t, "gaps", b.GetGaps(), archive.Gaps{})
	}
}

func TestPurgeSurvivesFailureAndPowerLossAtEveryCall(t *testing.T) {
	l, initial := newTestLedger(t), memfs.New(1)
	l.saveRecords(2, 10, 2000)
	first, second := l.sealAt(7, 0, 10), l.sealAt(7, 1, 10)
	kept := l.saveRecords(3, 10)
	l.savePacks(second, l.sealOrdered(2, seal.Order{Run: 7, Position: 1}, 10))
	testutil.RequireSuccess(t, l.openInbox(initial).Close())
	// With the blocks pruned, no rebuild can hide a loss.
	l.PrunedHeight = l.Tip().Height
	l.savePacks(first)

	for _, fault := range []memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultWriteback} {
		for skipCount, isInjected := 0, true; isInjected; skipCount++ {
			disk := initial.Clone()
			b := must.Get(inbox.OpenReceived(l.GetOptions(ownIndex, disk)))
			callLimit := disk.GetUsage().CallCount + skipCount
			disk.FailCall(skipCount, fault)
			b.RequestBlockAction(2, inbox.ActionPurge)
			_ = inboxtest.ScanAllBlocks(b)
			isInjected = disk.GetUsage().CallCount > callLimit
			disk.SetInjector(nil)

			reopenAfterPowerLoss := func() *inbox.Scanner {
				crashed := disk.Clone()
				crashed.LosePower()
				testutil.RequireSuccess(t, archive.CheckLog(crashed))
				return l.openInbox(crashed)
			}
			recovered := reopenAfterPowerLoss()
			// Scanning continues although the purge has failed.
			testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
			testutil.RequireEqual(t, "scanned height", b.GetCoverage().Height, l.Tip().Height)
			for _, scanner := range []*inbox.Scanner{recovered, b} {
				applyBlockAction(t, scanner, 2, inbox.ActionPurge)
				requireRecords(t, scanner, kept, first, second)
				requireHolds(t, scanner, l.Tip().Height, "")
			}
			requireRecords(t, reopenAfterPowerLoss(), kept, first, second)
		}
	}
}
