package inbox

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestShuffledEntriesArriveOnceInCompletionOrder(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	random := rand.New(l.random)
	sent := []sentRecord{l.sealRecord(0, 64<<10)}
	for range 40 {
		sent = append(sent, l.sealRecord(random.Uint32N(4), 1+random.IntN(4000)))
	}
	entries := slices.Concat(ledgertest.NewEntries("raw", 10, 1024), l.sealRequest(l.newRequest(0, 2, 3000)).entries)
	for _, record := range sent {
		entries = slices.Concat(entries, record.entries, record.entries[:1])
	}
	random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	firstPositions := map[ledger.PublicKey]int{}
	for position, entry := range slices.Backward(entries) {
		firstPositions[entry.PublicKey] = position
	}
	findCompletion := func(record sentRecord) (position int) {
		for _, entry := range record.entries {
			position = max(position, firstPositions[entry.PublicKey])
		}
		return position
	}
	slices.SortFunc(sent, func(a, b sentRecord) int { return findCompletion(a) - findCompletion(b) })

	// The node retains one block and restarts after each.
	for block := range slices.Chunk(entries, 7) {
		l.firstHeight = l.chain.AppendBlock(block...).Header.Height
		testutil.RequireSuccess(t, l.openInbox(disk).Close())
		disk.LosePower()
	}
	b := l.openInbox(disk)
	records := requireRecords(t, b, sent...)
	for _, record := range records {
		if ids, err := b.FindEntryIDs(record.ID); err != nil || !slices.Equal(ids, record.EntryIDs) {
			t.Fatalf("FindEntryIDs(%s) = %v, %v", record.ID, ids, err)
		}
	}
	l.firstHeight = 1
	if rebuilt := requireRecords(t, l.openInbox(memfs.New(2)), sent...); !reflect.DeepEqual(rebuilt, records) {
		t.Error("the rebuilt inbox has other cursors or fields")
	}
}

func TestRecordsSurviveRotationAndRevocation(t *testing.T) {
	l := newTestLedger(t)
	before, queued, queuedByRevoked := l.saveRecord(0, 10), l.sealRecord(0, 1000), l.sealRecord(2, 10)
	l.chain.AppendBlock(queued.entries[1])
	l.rotateKeys(0, 1)
	l.keyring.SealKeys = append(l.keyring.SealKeys, l.rotateKeys(ownIndex, 1), l.rotateKeys(ownIndex, 2))
	after := l.saveRecord(0, 10)
	l.chain.AppendChange(&ledger.Change{Revoke: []string{"member-1", "member-2"}})
	l.chain.AppendBlock(queued.entries[0], queuedByRevoked.entries[0])

	for index, record := range requireRecords(t, l.openInbox(memfs.New(1)), before, after, queued, queuedByRevoked) {
		if expected := index >= 2; record.IsAuthorKeyRetired != expected {
			t.Errorf("record %d: IsAuthorKeyRetired is %t, expected %t", index, record.IsAuthorKeyRetired, expected)
		}
	}
	// A node that joins from a checkpoint learns the old keys from the transitions.
	l.firstHeight = l.chain.Tip.Height
	requireRecords(t, l.openInbox(memfs.New(2)), queuedByRevoked)
}

func TestScanWaitsForMissingSealKey(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	b := l.openInbox(disk)
	before := l.saveRecord(0, 10)
	rotatedKey := l.rotateKeys(ownIndex, 1)
	after := l.saveRecord(0, 10)
	if err := scanAllBlocks(b); err == nil || !strings.Contains(err.Error(), "lacks seal key") || b.GetProgress().Err == nil {
		t.Fatalf("error is %v, expected a missing seal key", err)
	}
	requireRecords(t, b, before)
	testutil.RequireSuccess(t, b.Close())

	l.keyring.SealKeys = append(l.keyring.SealKeys, rotatedKey)
	requireRecords(t, l.openInbox(disk.Clone()), before, after)

	// If the key is lost, the next rotation ends the wait.
	l.keyring.SealKeys[1] = l.rotateKeys(ownIndex, 2)
	latest := l.saveRecord(0, 10)
	requireRecords(t, l.openInbox(disk), before, latest)
}

func TestResealedRequestArrivesOnce(t *testing.T) {
	l := newTestLedger(t)
	request := l.newRequest(0, ownIndex, 10)
	original := l.sealRequest(request)
	l.keyring.SealKeys = append(l.keyring.SealKeys, l.rotateKeys(ownIndex, 1))
	request.Recipients[0] = l.chain.Tip.Configuration.Members[ownIndex].SealKey
	resealed := l.sealRequest(request)
	request.Seed[0]++
	distinct := l.sealRequest(request)
	l.chain.AppendBlock(slices.Concat(original.entries, resealed.entries, distinct.entries)...)
	requireRecords(t, l.openInbox(memfs.New(1)), original, distinct)
}

func TestFalseAuthorIsIgnored(t *testing.T) {
	l := newTestLedger(t)
	genuine := l.newRequest(0, ownIndex, 10)
	for _, claimedAuthor := range []uint32{0, 4, 1<<32 - 1} {
		forged := genuine
		forged.Author, forged.AuthorKey = claimedAuthor, l.chain.Members[2].SigningKey
		l.chain.AppendBlock(l.sealRequest(forged).entries...)
	}
	sent := l.sealRequest(genuine)
	l.chain.AppendBlock(sent.entries...)
	requireRecords(t, l.openInbox(memfs.New(1)), sent)
}

func TestIncompleteRecordsUseNoMemoryAndEvictNothing(t *testing.T) {
	l := newTestLedger(t)
	disk, err := vfs.OpenDirectory(t.TempDir())
	testutil.RequireSuccess(t, err)
	defer disk.Close()
	b := l.openInbox(disk)
	defer b.Close()
	honest := l.sealRecord(0, 1000)
	l.chain.AppendBlock(honest.entries[0])
	for index := range 30 {
		l.chain.AppendBlock(slices.Delete(l.sealRecord(2, 64<<10).entries, index, index+1)...)
	}
	l.chain.AppendBlock(honest.entries[1])
	initialSize := testutil.MeasureHeapSize()
	testutil.RequireSuccess(t, scanAllBlocks(b))
	if growth := testutil.MeasureHeapSize() - initialSize; growth > 32<<10 {
		t.Errorf("2,370 fragments of incomplete records occupy %d bytes of memory", growth)
	}
	requireRecords(t, b, honest)
}

func TestPrunedBlocksAreReportedAndRecovered(t *testing.T) {
	l := newTestLedger(t)
	first := l.saveRecord(0, 10)
	b := l.openInbox(memfs.New(1))
	missed, last := l.saveRecord(0, 10), l.saveRecord(0, 10)
	l.firstHeight = 3
	testutil.RequireSuccess(t, scanAllBlocks(b))
	if requireRecords(t, b, first, last); b.GetProgress().MissedHeight != 2 {
		t.Errorf("MissedHeight is %d, expected 2", b.GetProgress().MissedHeight)
	}
	l.firstHeight = 1
	testutil.RequireSuccess(t, scanAllBlocks(b))
	if requireRecords(t, b, first, missed, last); b.GetProgress().MissedHeight != 0 {
		t.Errorf("MissedHeight is %d after the rebuild, expected 0", b.GetProgress().MissedHeight)
	}
}

func TestOtherLedgerIsRefused(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	testutil.RequireSuccess(t, l.openInbox(disk).Close())
	l.chain = ledgertest.New(ledgertest.Options{Seed: 1}).NewChain()
	if _, err := Open(l.getOptions(disk)); err == nil || !strings.Contains(err.Error(), "belongs to ledger") || disk.GetUsage().OpenFileCount > 0 {
		t.Errorf("error is %v with %d open files, expected a refusal with none", err, disk.GetUsage().OpenFileCount)
	}
}

// BenchmarkScanBlock scans blocks of 40 entries on a real disk.
func BenchmarkScanBlock(b *testing.B) {
	for name, recipient := range map[string]int{"foreign": 2, "own": ownIndex} {
		b.Run(name, func(b *testing.B) {
			l := newTestLedger(b)
			disk, err := vfs.OpenDirectory(b.TempDir())
			testutil.RequireSuccess(b, err)
			defer disk.Close()
			box := l.openInbox(disk)
			defer box.Close()
			for b.Loop() {
				b.StopTimer()
				var entries []ledger.Entry
				for range 40 {
					entries = append(entries, l.sealRequest(l.newRequest(0, recipient, 700)).entries...)
				}
				l.chain.AppendBlock(entries...)
				b.StartTimer()
				testutil.RequireSuccess(b, scanAllBlocks(box))
			}
			b.ReportMetric(float64(box.saved.Trie.End)/float64(40*b.N), "disk-bytes/entry")
		})
	}
}
