package writer

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newPortHarness returns the default order on a ledger with customs (member-1), a carrier (member-2) and shippers.
func newPortHarness(t testing.TB, shipperCount int) *harness {
	h := newArchiveHarness(t)
	h.chain, h.orderSetting = ledgertest.New(ledgertest.Options{MemberCount: 3 + shipperCount}).NewChain(), nil
	h.keyring, h.disk = newKeyring(h.chain.Members[0]), memfs.New(1)
	h.chain.AppendBlock()
	h.loseDerivedData(nil)
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	return h
}

func newPortEvent(index, shipperIndex int) SubmissionInput {
	return SubmissionInput{Recipients: []string{"member-1", "member-2", fmt.Sprint("member-", 3+shipperIndex)}, Body: sealtest.GenerateEvent(index), IdempotencyKey: fmt.Sprint(index)}
}

func newPortList(count, shipperCount int) (events []SubmissionInput) {
	for index := range count {
		events = append(events, newPortEvent(index, index%shipperCount))
	}
	return events
}

func TestPortUsesItsAllowanceWhileBlocksLag(t *testing.T) {
	t.Parallel()
	const shipperCount = 5
	h := newPortHarness(t, shipperCount)
	var events []SubmissionInput
	var previous []ledger.Entry
	for round := range 12 {
		for range ledger.DefaultWriteCount {
			events = append(events, newPortEvent(len(events), len(events)%shipperCount))
			h.submitAll(events[len(events)-1])
		}
		entries := h.sendRound()
		testutil.RequireEqual(t, fmt.Sprint("entries of round ", round), len(entries), ledger.DefaultWriteCount)
		if round > 0 { // Each block arrives after the next round is sent.
			slices.Reverse(previous)
			h.appendBlock(h.view.NextRound-2, previous...)
			h.view.AcceptedRounds = append(h.view.AcceptedRounds, h.view.NextRound-2)
			h.advanceWriter()
		}
		previous = entries
	}
	h.certifyRound(previous...)
	testutil.RequireEqual(t, "queued records", h.writer.GetQueuedCount(), 0)
	h.expectInboxesInOrder(events, 3+shipperCount)
}

func TestListIsSplitIntoOneStreamForEachShipper(t *testing.T) {
	t.Parallel()
	const eventCount, shipperCount = 400, 40
	h, events := newPortHarness(t, shipperCount), newPortList(eventCount, shipperCount)
	var ids []ledger.Hash
	for batch := range slices.Chunk(events, 100) {
		ids = append(ids, h.submitAll(batch...)...)
	}
	h.runRounds(4)
	if records := h.readInbox(newKeyring(h.chain.Members[1])); len(records) == 0 {
		t.Fatal("customs has no record after 4 rounds")
	}
	last := ids[len(h.readInbox(newKeyring(h.chain.Members[1])))-1]
	h.expectState(last, StateSubmitted, ReasonOrderingKey)
	h.expectNotCancellable(last, "some of the entries")
	if roundCount := 4 + h.drainQueue(); roundCount > 17 {
		t.Errorf("%d events took %d rounds, expected at most 17", eventCount, roundCount)
	}
	h.expectInboxesInOrder(events, 6)
	for index, record := range h.readInbox(newKeyring(h.chain.Members[3])) {
		status := h.expectState(ids[index*shipperCount], StateSaved, "")
		if record.ID != status.ID || record.Cursor.Height != status.Location.Height {
			t.Fatalf("the shipper has record %s at height %d, and the status is %+v", record.ID, record.Cursor.Height, status.Status)
		}
	}
}

func TestOnlyTheShortStreamsOfASplitListUseAllWrites(t *testing.T) {
	t.Parallel()
	const eventCount, shipperCount = 400, 40
	h := newPortHarness(t, shipperCount)
	h.submitAll(newPortList(eventCount, shipperCount)...)
	var entryCounts []int
	for h.writer.GetQueuedCount() > 0 {
		entryCounts = append(entryCounts, h.runRounds(1))
	}
	if entryCounts[0] != ledger.DefaultWriteCount-1 || entryCounts[len(entryCounts)-3] != ledger.DefaultWriteCount {
		t.Errorf("the rounds have %v entries, expected 7 in the shared stream and 8 in the shippers' streams", entryCounts)
	}
}

func TestRecordWithItsOwnKeyPassesAList(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 20)
	h.submitAll(newPortList(1000, 20)...)
	for index := range 5 {
		live := newPortEvent(1000+index, 0)
		live.OrderingKey = "live"
		id := h.submitAll(live)[0]
		testutil.RequireEqual(t, "entries of the round", h.runRounds(1), ledger.DefaultWriteCount)
		h.expectState(id, StateSaved, "")
	}
}

func TestRecordsUnderDifferentKeysSharePacks(t *testing.T) {
	t.Parallel()
	var roundCounts []int
	for _, hasKeys := range []bool{false, true} {
		h := newPortHarness(t, 0)
		for index := range 200 {
			record := newRecord(fmt.Sprint("gate in ", index), "member-1")
			if hasKeys {
				record.OrderingKey = fmt.Sprint(index)
			}
			h.submitAll(record)
		}
		roundCounts = append(roundCounts, h.drainQueue())
	}
	if roundCounts[1] > roundCounts[0] || roundCounts[0] > 2 {
		t.Errorf("200 small records take %d rounds without keys and %d with, expected at most 2 and no more", roundCounts[0], roundCounts[1])
	}
}

// leaveHole sends three records, of which only the first and the last are saved.
func (h *harness) leaveHole() (records []SubmissionInput, ids []ledger.Hash, backup *memfs.FS) {
	for _, body := range []string{"first", "second", "third"} {
		records = append(records, newRecord(body, "member-1", "member-2"))
	}
	ids, backup = h.submitSingly(records...), h.backUpOutbox()
	entries := h.sendRound()
	h.certifyRound(entries[2], entries[0])
	h.expectState(ids[2], StateSaved, "")
	h.expectInbox(h.chain.Members[1], records[0])
	return records, ids, backup
}

func TestHoleIsFilledInOrder(t *testing.T) {
	t.Parallel()
	for name, interruptMember := range map[string]func(h *harness, backup *memfs.FS){
		"collision": func(*harness, *memfs.FS) {},
		"absence":   func(h *harness, _ *memfs.FS) { h.skipRounds(8, false) },
		"restart":   func(h *harness, _ *memfs.FS) { h.restartMember(h.disk) },
		"restore":   func(h *harness, backup *memfs.FS) { h.restartMember(backup) },
		"rotation": func(h *harness, _ *memfs.FS) {
			h.view.Admission.Allowance = 0
			h.changeOwnKey(false)
			h.restartMember(h.disk)
		},
	} {
		for _, isCancelled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", isCancelled=", isCancelled), func(t *testing.T) {
				h := newPortHarness(t, 0)
				records, ids, backup := h.leaveHole()
				if isCancelled {
					must.Get(h.writer.Cancel(ids[1]))
					records, backup = slices.Delete(records, 1, 2), h.backUpOutbox()
				}
				interruptMember(h, backup)
				h.view.Admission.Allowance = ledger.DefaultWriteCount
				h.runRounds(30)
				for _, recipient := range h.chain.Members[1:3] {
					for _, record := range h.expectInbox(recipient, records...) {
						testutil.RequireEqual(t, "FollowsGap", record.FollowsGap, false)
					}
				}
			})
		}
	}
}

func TestHoleOfALostRecordIsReportedAsAGap(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 0)
	records, _, _ := h.leaveHole()
	h.restartMember(memfs.New(2))
	h.runRounds(5)
	testutil.RequireEqual(t, "FollowsGap", h.expectInbox(h.chain.Members[1], records[0], records[2])[1].FollowsGap, true)
}

func TestRestoredRecordPrecedesALaterOneThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	h, records := newPortHarness(t, 0), []SubmissionInput{newRecord("first", "member-1"), newRecord("second", "member-1"), newRecord("third", "member-1")}
	h.submitAll(records[0])
	backup := h.backUpOutbox()
	h.submitAll(records[1])
	h.certifyRound(h.sendRound()[1])
	h.restartMember(backup)
	h.submitAll(records[2])
	h.runRounds(20)
	h.expectInbox(h.chain.Members[1], records...)
}

// saveSharedStream returns a list of which only customs and the carrier have the first record.
func (h *harness) saveSharedStream() (events []SubmissionInput, ids []ledger.Hash) {
	events = newPortList(60, 10)
	ids = h.submitAll(events...)
	for len(h.readInbox(newKeyring(h.chain.Members[1]))) == 0 {
		h.certifyRound(slices.DeleteFunc(h.sendRound(), func(entry ledger.Entry) bool {
			id := entry.ID()
			return !slices.Contains(h.writer.queue.packEntries[shortID(id[:])].pack.recipients, "member-1")
		})...)
	}
	h.expectInbox(h.chain.Members[3])
	return events, ids
}

func TestSplitRecordIsNotSavedBeforeItsLastCopy(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 10)
	events, ids := h.saveSharedStream()
	h.changeOwnKey(false)
	h.restartMember(memfs.New(2))
	if status, err := h.writer.GetStatus(ids[0]); !errors.Is(err, ErrNotFound) {
		t.Fatalf("the status after the loss of the outbox is %+v with error %v, expected ErrNotFound", status, err)
	}
	h.runRounds(8)
	testutil.RequireEqual(t, "ID of the repetition", h.submitAll(events...)[0], ids[0])
	h.expectNotCancellable(ids[0], "some of the entries")
	h.drainQueue()
	h.expectInboxesInOrder(events, 6)
}

func TestRevocationDoesNotFailARecordThatOthersHave(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 10)
	events, ids := h.saveSharedStream()
	h.sendRound()
	h.certifyChange(&ledger.Change{Revoke: []string{"member-3"}})
	h.drainQueue()
	h.expectState(ids[0], StateSaved, "")
	h.expectInboxesInOrder(events, 3)
	if records := h.readInbox(newKeyring(h.chain.Members[3])); len(records) > 0 {
		t.Errorf("the revoked member reads %d records", len(records))
	}
	saved := must.Get(h.sent.GetRecord(ids[0]))
	first := h.chain.Blocks[saved.Locations[0].Height-1].Entries[saved.Locations[0].Index]
	part := seal.Reader{LedgerID: h.chain.Tip.LedgerID, Members: h.chain.Tip.Configuration.Members}.OpenSent([][32]byte{h.keyring.EntrySecret}, []ledger.Entry{first})[0]
	testutil.RequireEqual(t, "recipients of the last copy", fmt.Sprint(part.Note.Recipients), "[3]")
}

func TestRestartLooksUpNoCheckedRequest(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 0)
	h.view.Admission.Allowance = 0
	for index := range 20 {
		h.submitAll(newRecord(fmt.Sprint(index), "member-1"), newPublic(fmt.Sprint("public ", index), ""))
	}
	h.view.BarrierRound = h.view.NextRound
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	testutil.RequireEqual(t, "recovering requests", h.writer.queue.stageCounts[stageRecovering], 40)
	testutil.RequireEqual(t, "hasUnresolvedRequests", h.writer.hasUnresolvedRequests(), false)
	h.sendRound()
	h.isArchiveUnopenable = true // A lookup would wait for the archive.
	h.certifyRound()
	testutil.RequireEqual(t, "ready requests", h.writer.queue.stageCounts[stageReady], 40)
}

var faultHistoryDivisor uint64 = 2

// TestRandomFaultsKeepEveryInboxInOrder mixes lists and single records with lagging and lost entries,
// cancellations, absences, power losses and restored backups.
func TestRandomFaultsKeepEveryInboxInOrder(t *testing.T) {
	t.Parallel()
	const shipperCount = 4
	for seed := range max(1, getHistoryCount()/faultHistoryDivisor) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, random := newPortHarness(t, shipperCount), rand.New(rand.NewPCG(seed, 2))
			var events []SubmissionInput
			var ids []ledger.Hash
			backup, eventCount := h.backUpOutbox(), 0
			for range 50 {
				switch action := random.IntN(16); {
				case action < 6:
					batch := make([]SubmissionInput, 1+random.IntN(2)*random.IntN(40))
					for index := range batch {
						eventCount++
						batch[index] = newPortEvent(eventCount, random.IntN(shipperCount))
						batch[index].Recipients = batch[index].Recipients[random.IntN(4)/3:]
					}
					events, ids, backup = append(events, batch...), append(ids, h.submitAll(batch...)...), nil
				case action < 8 && len(ids) > 0:
					_, _ = h.writer.Cancel(ids[max(0, len(ids)-1-random.IntN(20))]) // The final state tells the result.
					backup = nil
				case action == 8:
					h.disk.(*memfs.FS).LosePower()
					h.restartMember(h.disk)
				case action == 9:
					h.restartMember(backup.Clone())
				case action == 10:
					h.skipRounds(1+random.IntN(6), random.IntN(2) == 0)
				default:
					h.runLossyRound(random)
				}
				if backup == nil {
					backup = h.backUpOutbox()
				}
			}
			h.drainQueue()
			h.runRounds(10) // for the empty packs
			var expected []SubmissionInput
			for index, id := range ids {
				if state := must.Get(h.writer.GetStatus(id)).State; state != StateCancelled {
					testutil.RequireEqual(t, "state", state, StateSaved)
					expected = append(expected, events[index])
				}
			}
			h.expectInboxesInOrder(expected, 3+shipperCount)
			testutil.RequireEqual(t, "open runs and packs", len(h.writer.queue.runs)+len(h.writer.queue.packs), 0)
		})
	}
}

func TestIdleOutboxRecoversOnlyRecentBlocks(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 0)
	for range maxIdleRecoveryBlockCount + 100 {
		h.appendBlock(h.view.NextRound)
		h.view.NextRound++
	}
	h.advanceWriter()
	h.disk, h.view.BarrierRound = memfs.New(2), h.view.NextRound
	h.requireSuccess(h.openWriter())
	h.requireSuccess(h.writer.Advance(h.view))
	testutil.RequireEqual(t, "recovered height", h.writer.recovery.height, h.chain.Tip.Height-maxIdleRecoveryBlockCount-1+maxRecoveredBlockCount)
}

func TestIncompressibleListIsNotSplit(t *testing.T) {
	t.Parallel()
	h, events := newPortHarness(t, 10), newPortList(40, 10)
	for index := range events {
		events[index].Body = newIncompressibleRecord(byte(index), 2000).Body
	}
	h.submitAll(events...)
	testutil.RequireEqual(t, "entries", h.runRounds(20), 3*len(events))
	testutil.RequireEqual(t, "queued records", h.writer.GetQueuedCount(), 0)
}

func TestRepetitionBeforeTheBarrierKeepsTheOrderOfALostOutbox(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 0)
	records, _, _ := h.leaveHole()
	h.disk, h.view.BarrierRound = memfs.New(2), h.view.NextRound
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.submitSingly(records...)
	h.runRounds(20)
	h.expectInboxesInOrder(records, 3)
}

func TestRunWithTheHoleOfALostOutboxIsNotExtended(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 0)
	h.leaveHole()
	h.disk, h.view.BarrierRound = memfs.New(2), h.view.NextRound
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.submitAll(newRecord("later", "member-1"))
	for range 10 { // Every entry is lost, so the empty pack that ends the run stays unsaved.
		h.sendRound()
		h.certifyRound()
	}
	testutil.RequireEqual(t, "packs, one for each recipient", len(h.writer.queue.packs), 2)
	h.runRounds(20)
	testutil.RequireEqual(t, "delivered records", len(h.readInbox(newKeyring(h.chain.Members[1]))), 3)
}

// The predecessor of a saved record is lost with the outbox and the key file.
func TestReplacedKeyFileEndsTheHoldsOfItsMember(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 0)
	records, _, _ := h.leaveHole()
	h.changeOwnKey(true)
	for _, recipient := range h.chain.Members[1:3] {
		testutil.RequireEqual(t, "FollowsGap", h.expectInbox(recipient, records[0], records[2])[1].FollowsGap, true)
	}
}

// A saved record must reach its recipient. Its predecessor is lost with the outbox, and the node skips its block.
func TestKnownIssueRecordStaysHeldAfterALostDiskAndACheckpoint(t *testing.T) {
	t.Parallel()
	h, errHeld := newPortHarness(t, 0), errors.New("a saved record is not in the inbox")
	h.leaveHole()
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.restartMember(memfs.New(2))
	h.runRounds(30)
	var result error
	if len(h.readInbox(newKeyring(h.chain.Members[1]))) == 1 {
		result = errHeld
	}
	testutil.ExpectFailure(t, errHeld, result)
}

// hookReader calls hook before each read.
type hookReader struct {
	io.Reader
	hook func()
}

func (r hookReader) Read(buffer []byte) (int, error) {
	r.hook()
	return r.Reader.Read(buffer)
}

func TestTakeDuringARepackKeepsTheOfferedPacks(t *testing.T) {
	t.Parallel()
	h := newPortHarness(t, 0)
	var records []SubmissionInput
	for index := range 2 * ledger.DefaultWriteCount {
		records = append(records, SubmissionInput{Recipients: []string{"member-1", "member-2"}, Body: fmt.Append(nil, index), IdempotencyKey: fmt.Sprint(index)})
	}
	h.submitSingly(records[:ledger.DefaultWriteCount]...)
	var taken mailbox.Ciphertexts
	takenCount := 0
	h.writer.sender.keys.random = hookReader{h.random, sync.OnceFunc(func() { // The first read is the nonce of the new pack.
		takenCount = h.writer.mailbox.Take(h.view.NextRound, h.view.ComputeKeysDigest(), ledger.DefaultWriteCount, &taken)
	})}
	h.submitSingly(records[ledger.DefaultWriteCount:]...)
	entries := h.chain.DecryptAttempts(h.view.NextRound, taken[:takenCount])
	testutil.RequireEqual(t, "taken entries", len(entries), ledger.DefaultWriteCount)
	h.view.NextRound++
	h.advanceWriter()
	h.certifyRound(entries[1:]...)
	testutil.RequireEqual(t, "queued records", h.writer.GetQueuedCount(), 1+ledger.DefaultWriteCount)
	testutil.RequireEqual(t, "entries of the retry and of the later records", h.runRounds(3), 2)
	h.expectInboxesInOrder(records, 3)
}

func TestRunWaitsAtTheRecipientsLimit(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	h := newPortHarness(t, 0)
	records := []SubmissionInput{newRecord("always collides", "member-1")}
	h.submitAll(records[0])
	lostID := h.sendRound()[0].ID()
	h.certifyRound()
	for seed := range byte(12) {
		records = append(records, newIncompressibleRecord(seed, client.MaxRecordSize))
		h.submitAll(records[len(records)-1])
	}
	savedCount := 0
	for range 160 {
		entries := slices.DeleteFunc(h.sendRound(), func(entry ledger.Entry) bool { return entry.ID() == lostID })
		h.certifyRound(entries...)
		savedCount += len(entries)
	}
	if savedCount < maxRunEntryCount || savedCount >= maxRunEntryCount+seal.MaxPackEntryCount {
		t.Errorf("%d entries are saved behind a missing one, expected %d and at most one more pack", savedCount, maxRunEntryCount)
	}
	h.drainQueue()
	h.expectInbox(h.chain.Members[1], records...)
}

func TestRepetitionMustHaveTheFieldsOfItsOriginal(t *testing.T) {
	t.Parallel()
	h, record := newPortHarness(t, 0), newRecord("gate in", "member-1")
	record.Fields.Subject = "TSTU4100237"
	id := h.saveAll(record)[0]
	testutil.RequireEqual(t, "subject", h.expectInbox(h.chain.Members[1], record)[0].Fields.Subject, record.Fields.Subject)
	h.expectRepetition([]ledger.Hash{id}, record)
	record.Fields.Subject = "TSTU0000001"
	h.expectRefusal(ErrConflict, "other fields", record)
}
