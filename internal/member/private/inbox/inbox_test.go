package inbox_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestShuffledEntriesArriveOnceInCompletionOrder(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	random := rand.New(l.Random)
	sent := []inboxtest.Message{l.sealRecords(0, 64<<10)}
	for range 40 {
		sent = append(sent, l.sealRecords(random.Uint32N(4), 1+random.IntN(4000)))
	}
	for range 5 {
		sent = append(sent, l.sealRecords(random.Uint32N(4), 1+random.IntN(4000), 1, 1+random.IntN(400)))
	}
	entries := slices.Concat(ledgertest.NewEntries("raw", 10, 1024), l.SealMessage(0, 2, l.GenerateBytes(3000)).Entries)
	for _, record := range sent {
		entries = slices.Concat(entries, record.Entries, record.Entries[:1])
	}
	random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	firstPositions := map[ledger.PublicKey]int{}
	for position, entry := range slices.Backward(entries) {
		firstPositions[entry.PublicKey] = position
	}
	findCompletion := func(record inboxtest.Message) (position int) {
		for _, entry := range record.Entries {
			position = max(position, firstPositions[entry.PublicKey])
		}
		return position
	}
	slices.SortFunc(sent, func(a, b inboxtest.Message) int { return findCompletion(a) - findCompletion(b) })

	// The node retains one block and restarts after each.
	for block := range slices.Chunk(entries, 7) {
		l.PrunedHeight = l.AppendBlock(block...).Header.Height - 1
		testutil.RequireSuccess(t, l.openInbox(disk).Close())
		disk.LosePower()
	}
	b := l.openInbox(disk)
	records := requireRecords(t, b, sent...)
	for _, record := range records {
		if found, err := b.GetRecord(record.ID); err != nil || !reflect.DeepEqual(found, record) {
			t.Fatalf("GetRecord(%s) has cursor %s, expected %s: %v", record.ID, found.Cursor, record.Cursor, err)
		}
	}
	l.PrunedHeight = 0
	if rebuilt := requireRecords(t, l.openInbox(memfs.New(2)), sent...); !reflect.DeepEqual(rebuilt, records) {
		t.Error("the rebuilt inbox has other cursors or fields")
	}
}

func TestRecordsOfVersion1BlocksSurviveRotationAndRevocation(t *testing.T) {
	l := newTestLedger(t)
	l.Version1Height = 8
	before, queued, queuedByRevoked := l.saveRecords(0, 10), l.SealOldRecord(0, ownIndex, l.GenerateBytes(1000)), l.SealOldRecord(2, ownIndex, l.GenerateBytes(10))
	l.AppendBlock(queued.Entries[1])
	l.RotateKeys(0, 1)
	l.RotateKeys(ownIndex, 1)
	l.RotateKeys(ownIndex, 2)
	after := l.saveRecords(0, 10)
	l.AppendChange(&ledger.Change{Revoke: []string{"member-1", "member-2"}})
	l.AppendBlock(queued.Entries[0], queuedByRevoked.Entries[0])

	for index, record := range requireRecords(t, l.openInbox(memfs.New(1)), before, after, queued, queuedByRevoked) {
		if expected := index >= 2; record.IsAuthorKeyRetired != expected {
			t.Errorf("record %d: IsAuthorKeyRetired is %t, expected %t", index, record.IsAuthorKeyRetired, expected)
		}
	}
	// A node that joins from a checkpoint learns the old keys from the transitions.
	l.PrunedHeight = l.Tip().Height - 1
	requireRecords(t, l.openInbox(memfs.New(2)), queuedByRevoked)
}

func TestScanWaitsForMissingSealKey(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	b := l.openInbox(disk)
	before := l.saveRecords(0, 10)
	l.RotateKeys(ownIndex, 1)
	keyring := l.Keyrings[ownIndex]
	keyring.SealKeys = keyring.SealKeys[:1]
	after := l.saveRecords(0, 10)
	if err := inboxtest.ScanAllBlocks(b); err == nil || !strings.Contains(err.Error(), "lacks seal key") || b.GetProgress().Err == nil {
		t.Fatalf("error is %v, expected a missing seal key", err)
	}
	requireRecords(t, b, before)
	testutil.RequireSuccess(t, b.Close())

	keyring.SealKeys = keyring.SealKeys[:2]
	requireRecords(t, l.openInbox(disk.Clone()), before, after)

	// If the key is lost, the next rotation ends the wait.
	keyring.SealKeys = keyring.SealKeys[:1]
	l.RotateKeys(ownIndex, 2)
	latest := l.saveRecords(0, 10)
	requireRecords(t, l.openInbox(disk), before, latest)
}

func TestResealedRequestArrivesOnce(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	l.Version1Height = 1
	draft, records := l.NewDraft([]byte("gate in")), l.NewRecords([]byte("gate in"), []byte("gate in"), []byte("gate out"))
	records[0].Tag = seal.ComputeRequestTag(draft.Seed)
	saveMessage := func(message inboxtest.Message) inboxtest.Message {
		l.AppendBlock(message.Entries...)
		testutil.RequireSuccess(t, l.openInbox(disk).Close())
		l.PrunedHeight = l.Tip().Height
		return message
	}
	saveRecords := func(records ...seal.Record) inboxtest.Message {
		for index, record := range records { // Each rotation changes the IDs.
			records[index].Salt = seal.DeriveSalt(l.Keyrings[0].EntrySecret, record.Tag)
		}
		return saveMessage(l.SealPack(0, []int{ownIndex}, seal.Order{}, records...))
	}
	original := saveMessage(inboxtest.SealDraft(l.GetParties(0, ownIndex), draft))
	l.RotateKeys(ownIndex, 1)
	resealed := saveRecords(records[0])
	l.RotateKeys(0, 1)
	pack := saveRecords(records[0], records[1], records[2], records[2])
	l.RotateKeys(0, 2)
	records[1].Fields.Subject = "added"
	saveRecords(records[2], records[1])
	saveRecords(records[1])

	pack.IDs, pack.Bodies = pack.IDs[1:3], pack.Bodies[1:3]
	b := l.openInbox(disk)
	requireRecords(t, b, original, pack)
	if record, err := b.GetRecord(resealed.IDs[0]); err != nil || record.ID != original.IDs[0] {
		t.Errorf("the repetition's ID gives record %s, expected %s: %v", record.ID, original.IDs[0], err)
	}
}

func TestFalseAuthorIsIgnored(t *testing.T) {
	l := newTestLedger(t)
	l.Version1Height = 3
	records := l.NewRecords([]byte("gate in"), []byte("gate out"))
	for _, claimedAuthor := range []uint32{0, 4, 1<<24 - 1} {
		forged, parties := l.GetAuthor(2), l.GetParties(2, ownIndex)
		forged.Index, parties.Author = claimedAuthor, claimedAuthor
		l.AppendBlock(inboxtest.SealDraft(parties, l.NewDraft([]byte("gate in"))).Entries[0], l.SealPackAs(forged, []int{ownIndex}, seal.Order{}, records...).Entries[0])
	}
	// A co-recipient knows the request tags, but they neither suppress nor identify another author's records.
	copied, sent := l.SealPack(2, []int{ownIndex}, seal.Order{}, records...), l.SealPack(0, []int{ownIndex}, seal.Order{}, records...)
	l.AppendBlock(copied.Entries[0], sent.Entries[0])
	requireRecords(t, l.openInbox(memfs.New(1)), copied, sent)
	if copied.IDs[0] == sent.IDs[0] {
		t.Error("records of two authors have one ID")
	}
}

func TestSentRecordsReturnAfterLostDisk(t *testing.T) {
	l := newTestLedger(t)
	l.Version1Height = 4
	stolen, stolenParties := l.GetAuthor(2), l.GetParties(2, 3)
	stolen.Secret, stolenParties.AuthorSecret = l.Keyrings[ownIndex].EntrySecret, l.Keyrings[ownIndex].EntrySecret
	single := l.SealOldRecord(ownIndex, 2, l.GenerateBytes(2000))
	l.AppendBlock(single.Entries...)
	l.saveRecords(0, 10)
	l.RotateKeys(ownIndex, 1)
	l.AppendBlock(inboxtest.SealDraft(stolenParties, l.NewDraft([]byte("forged"))).Entries[0], l.SealPackAs(stolen, []int{3}, seal.Order{}, l.NewRecords([]byte("forged"))...).Entries[0])
	pack := l.SaveMessage(ownIndex, 3, l.GenerateBytes(2000), []byte("gate out"))
	requireRecords(t, l.ScanSent(t, ownIndex, memfs.New(1)), single, pack)
}

func TestOutboxSuppliesPublicEntriesAndRecordsWithoutAuthorSecret(t *testing.T) {
	l, known := newTestLedger(t), map[ledger.Hash]archive.OwnEntry{}
	l.Version1Height = 2
	public := ledgertest.NewEntry("notice")
	known[public.ID()] = archive.OwnEntry{IsPublic: true}
	expected := inboxtest.Message{Author: "member-1", IDs: []ledger.Hash{public.ID()}, Bodies: [][]byte{public.Payload}}
	entries := []ledger.Entry{ledgertest.NewEntry("foreign"), public, public}
	for _, recipient := range []int{3, 0, 3} {
		parties, draft := l.GetParties(ownIndex, recipient), l.NewDraft(l.GenerateBytes(1000))
		parties.AuthorSecret = [32]byte{}
		sealed := must.Get(parties.EncryptRecord(draft))
		expected.IDs, expected.Bodies = append(expected.IDs, sealed[0].ID()), append(expected.Bodies, draft.Body)
		for _, entry := range sealed {
			entries, known[entry.ID()] = append(entries, entry.Entry), archive.OwnEntry{KeySeed: entry.KeySeed}
		}
	}
	l.RotateKeys(3, 1)
	l.AppendBlock(entries...)
	options := l.GetOptions(ownIndex, memfs.New(1))
	options.FindOwnEntries = func(block *ledger.Block) (found []archive.OwnEntry, _ error) {
		for index, entry := range block.Entries {
			if own, isKnown := known[entry.ID()]; isKnown {
				own.Index = index
				found = append(found, own)
			}
		}
		return found, nil
	}
	sent := inboxtest.OpenAndScan(t, inbox.OpenSent, options)
	l.PrunedHeight = l.Tip().Height
	for index, record := range requireRecords(t, sent, expected) {
		testutil.RequireEqual(t, "IsPublic", record.IsPublic, index == 0)
		testutil.RequireSuccess(t, must.Get(sent.GetReceipt(record.ID)).Verify(l.Genesis))
	}
	testutil.RequireEqual(t, "error", sent.DiscloseRecord(io.Discard, public.ID()), archive.ErrPublic)
}

func TestLedgerThatStartsAtAdmissionIsNoGap(t *testing.T) {
	l := newTestLedger(t)
	b := l.openInbox(memfs.New(1))
	l.PrunedHeight = l.AppendBlock().Header.Height
	sent := l.saveRecords(0, 10)
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireRecords(t, b, sent)
	testutil.RequireEqual(t, "progress", b.GetProgress(), archive.Progress{Height: 2, RecordCount: 1, SkippedHeight: 1})
}

func TestIncompleteRecordsUseNoMemoryAndEvictNothing(t *testing.T) {
	l := newTestLedger(t)
	disk, err := vfs.OpenDirectory(t.TempDir())
	testutil.RequireSuccess(t, err)
	defer disk.Close()
	b := l.openInbox(disk)
	defer b.Close()
	// The key index allocates its buffer of fixed size during the first 1,024 insertions.
	for index := range 14 {
		l.AppendBlock(slices.Delete(l.sealRecords(3, 61_000).Entries, 79-index, 80-index)...)
	}
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	honest := l.sealRecords(0, 1000)
	l.AppendBlock(honest.Entries[0])
	for index := range 30 {
		l.AppendBlock(slices.Delete(l.sealRecords(2, 61_000).Entries, index, index+1)...)
	}
	l.AppendBlock(honest.Entries[1])
	initialSize := testutil.MeasureHeapSize()
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	if growth := testutil.MeasureHeapSize() - initialSize; growth > 32<<10 {
		t.Errorf("2,370 fragments of incomplete records occupy %d bytes of memory", growth)
	}
	requireRecords(t, b, honest)
}

func TestPrunedBlocksAreReportedAndRecovered(t *testing.T) {
	l := newTestLedger(t)
	first := l.saveRecords(0, 10)
	b := l.openInbox(memfs.New(1))
	missed, last := l.saveRecords(0, 10), l.saveRecords(0, 10)
	l.PrunedHeight = 2
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	if requireRecords(t, b, first, last); b.GetProgress().MissedHeight != 2 {
		t.Errorf("MissedHeight is %d, expected 2", b.GetProgress().MissedHeight)
	}
	l.PrunedHeight = 0
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	if requireRecords(t, b, first, missed, last); b.GetProgress().MissedHeight != 0 {
		t.Errorf("MissedHeight is %d after the rebuild, expected 0", b.GetProgress().MissedHeight)
	}
}

func TestOtherLedgerIsRefused(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	testutil.RequireSuccess(t, l.openInbox(disk).Close())
	l.Chain = ledgertest.New(ledgertest.Options{Seed: 1}).NewChain()
	if _, err := inbox.OpenReceived(l.GetOptions(ownIndex, disk)); err == nil || !strings.Contains(err.Error(), "belongs to ledger") || disk.GetUsage().OpenFileCount > 0 {
		t.Errorf("error is %v with %d open files, expected a refusal with none", err, disk.GetUsage().OpenFileCount)
	}
}

// BenchmarkCatchUp scans 256 blocks of 128 foreign entries into both archives, on a real disk.
func BenchmarkCatchUp(b *testing.B) {
	l, entries := newTestLedger(b), ledgertest.NewEntries("decoy", 128, ledger.MaxPayloadSize)
	l.AppendChange(&ledger.Change{Parameters: new(ledger.DefaultParameters())})
	for range 256 {
		l.AppendBlock(entries...)
	}
	for b.Loop() {
		disk := must.Get(vfs.OpenDirectory(b.TempDir()))
		received, sent := l.openInbox(must.Get(disk.Sub("inbox"))), l.ScanSent(b, ownIndex, must.Get(disk.Sub("sent")))
		testutil.RequireSuccess(b, errors.Join(received.Close(), sent.Close(), disk.Close()))
	}
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*86400/256, "s/day")
}
