package inbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// sealAt seals random bodies of sizes from member 0 to ownIndex, at a position of run.
func (l testLedger) sealAt(run, position uint32, sizes ...int) inboxtest.Message {
	return l.sealOrdered(0, seal.Order{Run: run, Position: position}, sizes...)
}

func (l testLedger) sealOrdered(author uint32, order seal.Order, sizes ...int) inboxtest.Message {
	var bodies [][]byte
	for _, size := range sizes {
		bodies = append(bodies, l.GenerateBytes(size))
	}
	return l.SealPack(author, []int{ownIndex}, order, l.NewRecords(bodies...)...)
}

// savePacks appends one block for each message.
func (l testLedger) savePacks(messages ...inboxtest.Message) {
	for _, message := range messages {
		l.AppendBlock(message.Entries...)
	}
}

func requireHolds(t *testing.T, b *inbox.Scanner, height uint64, expected string) {
	t.Helper()
	var actual string
	for _, hold := range must.Get(b.ListHolds(height)) {
		actual += fmt.Sprintf("member %d in %d-%d;", hold.Author, hold.FirstHeight, hold.LastHeight)
	}
	testutil.RequireEqual(t, fmt.Sprintf("holds after block %d", height), actual, expected)
}

func listGapFlags(records []archive.SavedRecord) (flags string) {
	for _, record := range records {
		flags += map[bool]string{false: ".", true: "G"}[record.FollowsGap]
	}
	return flags
}

// A rebuild from all blocks puts the held record before the cursor of a follower, which must learn that it may lack it.
func TestHoldAfterUnscannedBlocksIsAGapUntilItEnds(t *testing.T) {
	l := newTestLedger(t)
	l.savePacks(l.sealAt(7, 0, 10))
	l.PrunedHeight = 1
	l.savePacks(l.sealAt(7, 1, 10), l.sealOrdered(2, seal.Order{Run: 8}, 10))
	b := l.openInbox(memfs.New(1))
	requireHolds(t, b, 3, "member 0 in 2-2;")
	testutil.RequireEqual(t, "gap of the hold", b.GetGaps()[archive.GapPartial], archive.Gap{FirstHeight: 2, LastHeight: 2, LastRound: 2})

	l.savePacks(l.sealAt(9, 0, 10))
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireHolds(t, b, 4, "")
	testutil.RequireEqual(t, "gap after the release", b.GetGaps()[archive.GapPartial], archive.Gap{})
}

func TestHeldRecordsFollowTheirPredecessorAndKeepTheirTime(t *testing.T) {
	l := newTestLedger(t)
	first, second, filler, fourth, unordered := l.sealAt(7, 0, 10), l.sealAt(7, 1, 10, 2000), l.sealAt(7, 2), l.sealAt(7, 3, 10), l.sealAt(0, 0, 10)
	other := l.sealOrdered(2, seal.Order{Run: 7}, 10)
	l.savePacks(fourth, second, unordered, other)
	b := l.openInbox(memfs.New(1))
	requireRecords(t, b, unordered, other)
	requireHolds(t, b, 4, "member 0 in 1-2;")

	l.savePacks(first, filler)
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	records := requireRecords(t, b, unordered, other, first, second, fourth)
	var positions []string
	for _, record := range records[2:] {
		positions = append(positions, fmt.Sprintf("%s from %d", record.Cursor, record.GetCompletion().Height))
		testutil.RequireEqual(t, "time", record.Time, b.GetTimeline().GetTime(l.Blocks[record.GetCompletion().Height-1].Header.Round).UTC())
	}
	testutil.RequireEqual(t, "cursors", fmt.Sprint(positions), "[5-0 from 5 5-0-1 from 2 5-0-2 from 2 6-0 from 1]")
	testutil.RequireEqual(t, "gap flags", listGapFlags(records), "......")
	for height, expected := range []string{"", "member 0 in 1-1;", "member 0 in 1-2;", "member 0 in 1-2;", "member 0 in 1-2;", "member 0 in 1-1;", ""} {
		requireHolds(t, b, uint64(height), expected)
	}
}

func TestHoldEndsWithoutThePredecessor(t *testing.T) {
	for name, c := range map[string]struct {
		// endHold returns the messages that follow the held ones.
		endHold          func(l testLedger) []inboxtest.Message
		expectedGapFlags string
	}{
		"another run": {func(l testLedger) []inboxtest.Message {
			next := l.sealAt(8, 0, 10)
			l.savePacks(next)
			return []inboxtest.Message{next}
		}, "G.G."},
		"the author saw the predecessors saved": {func(l testLedger) []inboxtest.Message {
			next := l.sealOrdered(0, seal.Order{Run: 7, Position: 4, FirstUnsaved: 3}, 10)
			l.savePacks(next)
			return []inboxtest.Message{next}
		}, "...."},
		"revocation": {func(l testLedger) []inboxtest.Message {
			l.AppendChange(&ledger.Change{Revoke: []string{"member-0"}})
			return nil
		}, "G.G"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLedger(t)
			held := []inboxtest.Message{l.sealAt(7, 1, 10, 10), l.sealAt(7, 3, 10)}
			l.savePacks(held[1], held[0])
			l.RotateKeys(0, 1) // A record's key is valid in its own block.
			l.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
			b := l.openInbox(memfs.New(1))
			requireRecords(t, b)
			expected := slices.Concat(held, c.endHold(l))
			testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
			records := requireRecords(t, b, expected...)
			testutil.RequireEqual(t, "gap flags", listGapFlags(records), c.expectedGapFlags)
			requireHolds(t, b, l.Tip().Height, "")
			requireProofs(t, l, b.Reader, records)
		})
	}
}

// sparseLedger repeats an empty block, uncertified, up to its tip.
type sparseLedger struct {
	*inboxtest.Ledger
	height uint64
}

func (l *sparseLedger) Tip() ledger.Tip {
	tip := l.Ledger.Tip()
	tip.Height = l.height
	return tip
}

func (l *sparseLedger) GetTransitions(uint64) []*ledger.Block { return nil }

func (l *sparseLedger) ReadBlock(height uint64) (*ledger.Block, error) {
	block := l.Blocks[min(height, uint64(len(l.Blocks)))-1]
	header := block.Header
	header.Height, header.Round = height, header.Round+height-header.Height
	return &ledger.Block{Header: header, Certificate: block.Certificate, Entries: block.Entries}, nil
}

func TestHoldExpiresAtAHeight(t *testing.T) {
	l := newTestLedger(t)
	held := l.sealAt(7, 1, 10)
	l.savePacks(held)
	l.AppendBlock()
	options, chain := l.GetOptions(ownIndex, memfs.New(1)), &sparseLedger{l.Ledger, archive.MaxHoldBlockCount}
	options.Ledger = chain
	b := inboxtest.OpenAndScan(t, inbox.OpenReceived, options)
	requireRecords(t, b)
	chain.height += 5
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	testutil.RequireEqual(t, "cursor", requireRecords(t, b, held)[0].Cursor, archive.Cursor{Height: 1 + archive.MaxHoldBlockCount})
}

func TestHostileAuthorCannotGrowAHoldBeyondTheWindow(t *testing.T) {
	l := newTestLedger(t)
	var messages []inboxtest.Message
	for entryCount := 0; entryCount <= seal.MaxWindowEntryCount; entryCount += len(messages[0].Entries) {
		messages = append(messages, l.sealAt(7, uint32(2*len(messages)+1), 50_000))
	}
	l.savePacks(messages[:len(messages)-1]...)
	b := l.openInbox(memfs.New(1))
	requireRecords(t, b)
	l.savePacks(messages[len(messages)-1])
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireRecords(t, b, messages[0])
}

func TestPackWithARetiredKeyTakesNoPosition(t *testing.T) {
	l := newTestLedger(t)
	records := l.NewRecords(l.GenerateBytes(1000))
	retired, second := l.SealPack(0, []int{ownIndex}, seal.Order{Run: 7}, records...), l.sealAt(7, 1, 10)
	l.savePacks(second)
	l.RotateKeys(0, 1, retired.Entries[0])
	l.AppendBlock(retired.Entries[1])
	b := l.openInbox(memfs.New(1))
	requireRecords(t, b)
	resealed := l.SealPack(0, []int{ownIndex}, seal.Order{Run: 7}, records...)
	l.savePacks(resealed)
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireRecords(t, b, retired, second)
}

func TestRecordInSeveralPacksIsSentOnceItsLastCopyIsSaved(t *testing.T) {
	l := newTestLedger(t)
	records := l.NewRecords([]byte("split"), []byte("whole"))
	records[0].IsPartial = true
	shared := l.SealPack(0, []int{0, ownIndex}, seal.Order{}, records...)
	l.savePacks(shared)
	sent, received := l.ScanSent(t, 0, memfs.New(1)), l.ScanReceived(t, 0, memfs.New(2))
	_, err := sent.GetRecord(shared.IDs[0])
	testutil.RequireEqual(t, "the partial copy is unlisted", errors.Is(err, archive.ErrNotFound), true)
	for index, record := range records {
		testutil.RequireEqual(t, "HasPartialCopy", must.Get(sent.HasPartialCopy(record.ComputeRequestID(0))), index == 0)
	}

	records[0].IsPartial = false
	last := l.SealPack(0, []int{2}, seal.Order{}, records[0])
	l.savePacks(last)
	testutil.RequireSuccess(t, errors.Join(inboxtest.ScanAllBlocks(sent), inboxtest.ScanAllBlocks(received)))
	testutil.RequireEqual(t, "height of the sent record", must.Get(sent.GetRecord(shared.IDs[0])).Cursor.Height, 2)
	requireProofs(t, l, sent.Reader, must.Get(readAllRecords(t, sent)))
	requireRecords(t, l.openInbox(memfs.New(1)), shared)
	requireRecords(t, l.ScanReceived(t, 2, memfs.New(1)), last)
	testutil.RequireEqual(t, "records in the timeline of both directions", must.Get(archive.Merge(received.Archive, sent.Archive).CountRecords(t.Context(), archive.Query{})), 2)
}

// requireProofs verifies the receipts and one disclosure of records, which are all that reader has.
func requireProofs(t *testing.T, l testLedger, reader archive.Reader, records []archive.SavedRecord) {
	t.Helper()
	expected := map[ledger.Hash]archive.SavedRecord{}
	for _, record := range records {
		receipt := must.Get(reader.GetReceipt(record.ID))
		testutil.RequireSuccess(t, receipt.Verify(l.Genesis))
		testutil.RequireEqual(t, "ID and height of the receipt", fmt.Sprint(receipt.EntryID, receipt.Checkpoint.Header.Height), fmt.Sprint(record.ID, record.GetCompletion().Height))
		expected[record.ID] = record
	}
	var file bytes.Buffer
	testutil.RequireSuccess(t, reader.WriteDisclosure(&file, reader.Search(t.Context(), archive.Query{})))
	_, err := disclosure.Verify(l.Genesis, &file, func(proved disclosure.Record) error {
		if record := expected[proved.ID]; !bytes.Equal(proved.Body, record.Body) || !proved.Time.Equal(record.Time) || proved.Author != record.Author {
			return fmt.Errorf("record %s differs from the archived one", proved.ID)
		}
		delete(expected, proved.ID)
		return nil
	})
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "undisclosed records", len(expected), 0)
}

// lossyAuthor follows the rules of runs on a ledger that loses entries.
type lossyAuthor struct {
	index uint32
	next  seal.Order
	// unsaved holds the entries of the packs from position next.FirstUnsaved on that no block has.
	unsaved     [][]ledger.Entry
	expectedIDs []ledger.Hash
}

func (a *lossyAuthor) sealPack(l testLedger, random *rand.Rand) {
	if len(a.unsaved) == 0 {
		a.next = seal.Order{Run: a.next.Run + 1}
	}
	sizes := make([]int, random.IntN(4))
	for index := range sizes {
		sizes[index] = 1 + random.IntN(700)
	}
	message := l.sealOrdered(a.index, a.next, sizes...)
	a.unsaved, a.expectedIDs = append(a.unsaved, message.Entries), append(a.expectedIDs, message.IDs...)
	a.next.Position++
}

// sendEntries returns the entries that the next block saves. Some stay unsaved although it does.
func (a *lossyAuthor) sendEntries(random *rand.Rand) (saved []ledger.Entry) {
	for index := range a.unsaved {
		a.unsaved[index] = slices.DeleteFunc(a.unsaved[index], func(entry ledger.Entry) bool {
			outcome := random.IntN(10)
			if outcome >= 3 {
				saved = append(saved, entry)
			}
			return outcome > 3
		})
	}
	for len(a.unsaved) > 0 && len(a.unsaved[0]) == 0 {
		a.unsaved = a.unsaved[1:]
		a.next.FirstUnsaved++
	}
	return saved
}

func TestLossyRunsArriveOnceAndInOrderThroughCrashesAndRebuilds(t *testing.T) {
	seedCount := uint64(40)
	if testing.Short() {
		seedCount = 4
	}
	for seed := range seedCount {
		l, disk, random := newTestLedger(t), memfs.New(seed), rand.New(rand.NewPCG(seed, 0))
		authors, b := []*lossyAuthor{{index: 0}, {index: 2}}, l.openInbox(disk)
		var followed []archive.SavedRecord
		var cursor archive.Cursor
		for round := 0; round < 20 || len(authors[0].unsaved)+len(authors[1].unsaved) > 0; round++ {
			var entries []ledger.Entry
			for _, author := range authors {
				for count := random.IntN(4); count > 0 && round < 20; count-- {
					author.sealPack(l, random)
				}
				entries = append(entries, author.sendEntries(random)...)
			}
			random.Shuffle(len(entries), reflect.Swapper(entries))
			l.AppendBlock(entries...)
			switch random.IntN(8) {
			case 0:
				disk.FailCall(random.IntN(20), memfs.FaultApplied)
				_ = inboxtest.ScanAllBlocks(b)
				disk.SetInjector(nil)
			case 1:
				disk.LosePower()
				b = l.openInbox(disk)
			case 2: // With the blocks pruned, the log alone must restore the runs.
				testutil.RequireSuccess(t, errors.Join(inboxtest.ScanAllBlocks(b), b.Close(), vfs.WriteFile(disk, archive.CommitFileName, []byte("damaged"))))
				l.PrunedHeight = l.Tip().Height - 1
				b = l.openInbox(disk)
			case 3:
				continue
			}
			testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
			page := must.Get(b.ReadPage(t.Context(), archive.Query{Cursor: cursor}, 1000, 1<<20))
			followed, cursor = append(followed, page.Records...), page.Cursor
		}
		testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
		followed = append(followed, must.Get(b.ReadPage(t.Context(), archive.Query{Cursor: cursor}, 1000, 1<<20)).Records...)
		for _, author := range authors {
			var ids []ledger.Hash
			for _, record := range followed {
				if record.Author == fmt.Sprintf("member-%d", author.index) && !record.FollowsGap {
					ids = append(ids, record.ID)
				}
			}
			if !slices.Equal(ids, author.expectedIDs) {
				t.Fatalf("seed %d: the follower got %d records of member %d, expected its %d in order", seed, len(ids), author.index, len(author.expectedIDs))
			}
		}
		requireHolds(t, b, l.Tip().Height, "")
		l.PrunedHeight = 0
		if rebuilt := must.Get(readAllRecords(t, l.openInbox(memfs.New(1)))); !reflect.DeepEqual(rebuilt, followed) {
			t.Fatalf("seed %d: a rebuilt inbox differs from what the follower got", seed)
		}
		requireTimeFilters(t, b, followed)
		requireProofs(t, l, b.Reader, followed)
	}
}

// requireTimeFilters compares searches by time with a filter of records, which are all that b has.
func requireTimeFilters(t *testing.T, b *inbox.Scanner, records []archive.SavedRecord) {
	t.Helper()
	for _, bound := range records {
		query := archive.Query{Since: bound.Time, Until: bound.Time.Add(time.Second)}
		expected := slices.DeleteFunc(slices.Clone(records), func(record archive.SavedRecord) bool {
			return record.Time.Before(query.Since) || record.Time.After(query.Until)
		})
		if actual := must.Get(b.ReadPage(t.Context(), query, 1000, 1<<20)).Records; !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%d records are found from %s on, expected %d", len(actual), query.Since, len(expected))
		}
		testutil.RequireEqual(t, "count", must.Get(b.CountRecords(t.Context(), query)), len(expected))
	}
}

func TestRollbackRestoresTheHold(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	first, second := l.sealAt(7, 0, 10), l.sealAt(7, 1, 10)
	l.savePacks(second)
	common := *l.Chain
	l.AppendChange(&ledger.Change{Revoke: []string{"member-0"}})
	b := l.openInbox(disk)
	requireRecords(t, b, second)
	testutil.RequireSuccess(t, b.Close())
	common.Blocks, common.Tips = slices.Clip(common.Blocks), slices.Clip(common.Tips)
	*l.Chain = common
	l.AppendBlock()
	b = l.openInbox(disk)
	requireRecords(t, b)
	requireHolds(t, b, 2, "member 0 in 1-1;")
	l.savePacks(first)
	testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(b))
	requireRecords(t, b, first, second)
}
