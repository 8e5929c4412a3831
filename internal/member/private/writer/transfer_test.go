package writer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newDocument returns an incompressible document for member-1, with its name as the idempotency key.
func newDocument(name string, size int) (SubmissionInput, []byte) {
	content := make([]byte, size)
	must.Get(rand.NewChaCha8(ledger.ComputeHash(name)).Read(content))
	manifest := document.Manifest{Name: name, MediaType: document.DefaultMediaType}
	manifest.Size, manifest.SHA256, _ = document.ComputeDigest(bytes.NewReader(content))
	input := SubmissionInput{Recipients: []string{"member-1"}, Body: manifest.Encode(), IdempotencyKey: name}
	input.Fields.Kind = document.KindDocument
	return input, content
}

func (h *harness) submitDocument(input SubmissionInput, content []byte) Status {
	h.t.Helper()
	status, err := h.writer.SubmitDocument(input, bytes.NewReader(content))
	h.requireSuccess(err)
	return status
}

// expectDocuments requires that the inbox of member-1, the outbox and the sent archive list exactly the expected submissions.
func (h *harness) expectDocuments(expected ...SubmissionInput) {
	h.t.Helper()
	for _, record := range h.expectInbox(h.chain.Members[1], expected...) {
		testutil.RequireEqual(h.t, "is incomplete", record.IsIncomplete, false)
	}
	testutil.RequireEqual(h.t, "saved submissions", must.Get(h.writer.CountItems(h.t.Context(), Filter{State: StateSaved})), len(expected))
	testutil.RequireEqual(h.t, "listed submissions", len(must.Get(h.writer.ListItems(h.t.Context(), Filter{State: StateSaved})).Items), len(expected))
	testutil.RequireEqual(h.t, "archived records", must.Get(h.sent.CountRecords(h.t.Context(), archive.Query{})), len(expected))
}

func TestDocumentIsOneRecordWhoseProgressMeetsItsEstimate(t *testing.T) {
	h := newArchiveHarness(t)
	input, content := newDocument("bill.pdf", 200_000)
	estimate := h.writer.EstimateTransfer(int64(len(content)), must.Get(EstimateCompressedSize(bytes.NewReader(content))))
	id, entryCount, roundCount := h.submitDocument(input, content).ID, 0, 0
	for savedSize := int64(-1); h.writer.GetQueuedCount() > 0; roundCount++ {
		progress := must.Get(h.writer.GetStatus(id)).Transfer
		if progress.SavedSize < savedSize || progress.SavedSize == savedSize && savedSize < progress.Size {
			t.Fatalf("round %d: %d bytes are saved after %d", roundCount, progress.SavedSize, savedSize)
		}
		testutil.RequireEqual(t, "ID of a repetition", h.submitDocument(input, content).ID, id)
		savedSize, entryCount = progress.SavedSize, entryCount+h.runRounds(1)
	}
	testutil.RequireEqual(t, "entries of four full chunks, the last and the record", entryCount, 4*64+5+1)
	if duration := time.Duration(roundCount) * h.chain.Tip.Configuration.Parameters.RoundDuration; duration > estimate || duration < estimate*8/10 {
		t.Errorf("the transfer took %v, and the estimate was %v", duration, estimate)
	}
	testutil.RequireEqual(t, "state of a repetition", h.submitDocument(input, content).State, StateSaved)
	h.expectDocuments(input)
	_, reader, err := h.sent.OpenContent(id)
	h.requireSuccess(err)
	testutil.RequireEqual(t, "content is equal", bytes.Equal(must.Get(io.ReadAll(reader)), content), true)
}

func TestEstimateOfABusyMemberCountsItsRecords(t *testing.T) {
	h := newArchiveHarness(t)
	runBusyRound := func() {
		for index := range ledger.DefaultWriteCount / 2 {
			h.submitAll(newRecord(fmt.Sprint(h.view.NextRound, " ", index), "member-2"))
		}
		h.runRounds(1)
	}
	for range 60 {
		runBusyRound()
	}
	status, duration := h.submitDocument(newDocument("bill.pdf", 2*document.ChunkSize)), time.Duration(0)
	for ; !must.Get(h.writer.GetStatus(status.ID)).State.IsFinal(); duration += h.chain.Tip.Configuration.Parameters.RoundDuration {
		runBusyRound()
	}
	if estimate := status.Transfer.RemainingTime; duration > estimate*11/10 || duration < estimate*9/10 {
		t.Errorf("the transfer took %v, and the estimate was %v", duration, estimate)
	}
}

func TestDocumentUsesOnlySpareWrites(t *testing.T) {
	h := newArchiveHarness(t)
	large, largeContent := newDocument("large", maxShortTransferSize+1)
	largeID := h.submitDocument(large, largeContent).ID
	testutil.RequireEqual(t, "entries of a long transfer", h.runRounds(1), ledger.DefaultWriteCount/2)
	var ids []ledger.Hash
	for index := range ledger.DefaultWriteCount {
		ids = append(ids, h.submitAll(newRecord(fmt.Sprint("live ", index), "member-1"))...)
	}
	h.runRounds(1)
	for _, id := range ids {
		h.expectStatus(id, StateSaved, 1, 0)
	}
	smallID := h.submitDocument(newDocument("small", 7*700)).ID
	h.runRounds(3)
	h.expectState(smallID, StateSaved, "")
	testutil.RequireEqual(t, "state of the large document", must.Get(h.writer.GetStatus(largeID)).State.IsFinal(), false)
}

func TestDocumentGetsNoWriteOfARoundThatSinglesFill(t *testing.T) {
	h := newArchiveHarness(t)
	h.submitDocument(newDocument("bill.pdf", 50_000))
	h.submitUnorderedEntries("single", 8)
	testutil.RequireEqual(t, "entries of the round", h.runRounds(1), 8)
}

func TestRecipientOfADocumentDoesNotSeeOneOtherWriteARound(t *testing.T) {
	h := newArchiveHarness(t)
	h.submitDocument(newDocument("bill.pdf", document.ChunkSize))
	for index := range 6 {
		if index%2 == 1 {
			h.submitAll(newRecord(fmt.Sprint("live ", index), "member-2"))
		}
		testutil.RequireEqual(t, "entries of the document", h.runRounds(1)-index%2, ledger.DefaultWriteCount-1)
	}
}

func TestRecipientOfAListDoesNotSeeOneOtherWriteARound(t *testing.T) {
	for _, hasDocument := range []bool{false, true} {
		h := newArchiveHarness(t)
		var records []SubmissionInput
		for index := range 100 {
			input, content := newDocument(fmt.Sprint(index), 600)
			records = append(records, SubmissionInput{Recipients: input.Recipients, Body: content, IdempotencyKey: input.IdempotencyKey})
		}
		h.submitAll(records...)
		if hasDocument {
			h.submitDocument(newDocument("bill.pdf", document.ChunkSize))
		}
		for index := range 6 {
			if index%2 == 1 {
				live := newRecord(fmt.Sprint("live ", index), "member-2")
				live.OrderingKey = "live" // The harness orders all records without a key.
				h.submitAll(live)
			}
			testutil.RequireEqual(t, fmt.Sprintf("entries for member-1 in round %d, hasDocument = %t", index, hasDocument), h.runRounds(1)-index%2, ledger.DefaultWriteCount-1)
		}
	}
}

func TestKnownIssueRecipientOfAListSeesASecondOtherWrite(t *testing.T) {
	h := newArchiveHarness(t)
	var records []SubmissionInput
	for index := range 100 {
		records = append(records, newIncompressibleRecord(byte(index), 600))
	}
	h.submitAll(records...)
	idleCount := h.runRounds(1)
	h.submitEntry("first", "a")
	h.submitEntry("second", "b")
	errVisible := errors.New("the list has fewer entries in a round with two other writes")
	var result error
	if h.runRounds(1)-2 < idleCount {
		result = errVisible
	}
	testutil.ExpectFailure(t, errVisible, result)
}

func TestOrderingKeyMakesRecordsWaitForADocument(t *testing.T) {
	h := newArchiveHarness(t)
	input, content := newDocument("bill.pdf", 20_000)
	first, keyed, live := newRecord("first", "member-1"), newRecord("keyed", "member-1"), newRecord("live", "member-1")
	first.OrderingKey, input.OrderingKey, keyed.OrderingKey = "k", "k", "k"
	h.submitAll(first)
	h.submitDocument(input, content)
	h.submitAll(keyed)
	h.submitAll(live)
	h.drainQueue()
	h.expectDocuments(first, live, input, keyed)
}

func TestDocumentResumesAfterPowerLossesAndRestores(t *testing.T) {
	for seed := range uint64(4) {
		h, random := newArchiveHarness(t), rand.New(rand.NewPCG(seed, 0))
		input, content := newDocument("bill.pdf", 3*document.ChunkSize)
		id, entryCount := h.submitDocument(input, content).ID, 0
		backup := h.backUpOutbox()
		for restartIndex := range 2 {
			entryCount += h.runRounds(6 + random.IntN(6))
			if restartIndex == 1 && seed%2 == 1 {
				h.restartMember(backup)
			} else {
				h.disk.(*memfs.FS).LosePower()
				h.restartMember(h.disk)
			}
		}
		for roundCount := 0; h.writer.GetQueuedCount() > 0 && roundCount < 200; roundCount++ {
			entryCount += h.runRounds(1)
		}
		h.expectState(id, StateSaved, "")
		h.expectDocuments(input)
		if entryCount > (3+2)*64 {
			t.Errorf("seed %d: 3 chunks took %d entries, expected that each restart repeats less than a chunk", seed, entryCount)
		}
	}
}

func TestChunksWithoutARecordAreNeverSent(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		h := newArchiveHarness(t)
		input, content := newDocument("bill.pdf", 3*document.ChunkSize)
		_, err := h.writer.SubmitDocument(input, io.MultiReader(bytes.NewReader(content[:len(content)-1]), iotest.ErrReader(errors.New("disk failure"))))
		testutil.RequireErrorContains(t, err, "disk failure")
		testutil.RequireEqual(t, "queued chunks", h.writer.GetQueuedCount(), 2)
		if isRestarted {
			h.restartMember(h.backUpOutbox())
		}
		testutil.RequireEqual(t, "entries", h.runRounds(3), 0)
		testutil.RequireEqual(t, "queued requests", h.writer.GetQueuedCount(), 0)
		h.submitDocument(input, content)
		h.drainQueue()
		h.expectDocuments(input)
	}
}

// readerFunc is an io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestDocumentIsRefusedIfItsChunksWereDroppedDuringItsUpload(t *testing.T) {
	h := newArchiveHarness(t)
	input, content := newDocument("bill.pdf", 3*document.ChunkSize)
	dropChunks := readerFunc(func([]byte) (int, error) { // Another writer knows of no upload.
		for key := range h.writer.queue.transfers {
			h.writer.setUploading(key, false)
		}
		h.runRounds(1)
		return 0, io.EOF
	})
	splitOffset := 2 * document.ChunkSize
	_, err := h.writer.SubmitDocument(input, io.MultiReader(bytes.NewReader(content[:splitOffset]), dropChunks, bytes.NewReader(content[splitOffset:])))
	testutil.RequireErrorContains(t, err, "chunks are still queued")
	h.drainQueue()
	h.expectDocuments()
}

func TestCancelledDocumentStopsAfterItsCurrentChunk(t *testing.T) {
	h := newArchiveHarness(t)
	id := h.submitDocument(newDocument("bill.pdf", 5*document.ChunkSize)).ID
	entryCount := h.runRounds(3)
	testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(id)).State, StateCancelled)
	testutil.RequireEqual(t, "entries of one chunk and one tombstone", entryCount+h.runRounds(20), 64+1)
	testutil.RequireEqual(t, "queued requests", h.writer.GetQueuedCount(), 0)
	h.expectDocuments()
	items := must.Get(h.writer.ListItems(t.Context(), Filter{})).Items
	testutil.RequireEqual(t, "only the document is listed", slices.EqualFunc(items, []ledger.Hash{id}, func(i Item, id ledger.Hash) bool { return i.ID == id }), true)
}

func TestDocumentFailsAsAWholeIfARecipientIsRevoked(t *testing.T) {
	h := newArchiveHarness(t)
	input, content := newDocument("bill.pdf", 3*document.ChunkSize)
	input.Recipients = append(input.Recipients, "member-2")
	id := h.submitDocument(input, content).ID
	h.runRounds(10)
	h.certifyChange(&ledger.Change{Revoke: []string{"member-2"}}, h.sendRound()...)
	h.drainQueue()
	h.expectState(id, StateFailed, ReasonRecipientRevoked)
	h.expectDocuments()
}

func TestOverflowsHalveTheWritesOfDocumentsUntilTheyEnd(t *testing.T) {
	var limit transferLimit
	overflowHeights := []uint64{10, 11, 12, 50, 90, 130}
	expectedCounts := map[uint64][2]int{9: {7, 4}, 12: {4, 2}, 50: {2, 1}, 130: {1, 1}, 130 + 2*transferRecoveryLength: {2, 1}, 130 + 4*transferRecoveryLength: {7, 4}}
	for height := range uint64(131 + 4*transferRecoveryLength) {
		header := ledger.Header{Height: height, Table: ledger.TableDecoded}
		if slices.Contains(overflowHeights, height) {
			header.Table = ledger.TableOverflowed
		}
		if limit.observeHeader(&header); expectedCounts[height] != [2]int{} {
			testutil.RequireEqual(t, fmt.Sprint("writes at height ", height), [2]int{limit.getWriteCount(8, false), limit.getWriteCount(8, true)}, expectedCounts[height])
		}
	}
}

// Each document ends as saved and whole, or as cancelled and absent, whatever happens meanwhile.
func TestDocumentsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	seedCount := uint64(12)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		h, random := newArchiveHarness(t), rand.New(rand.NewPCG(seed, 1))
		var ids []ledger.Hash
		var backup *memfs.FS
		for step := range 60 {
			switch choice := random.IntN(30); {
			case step%20 == 0:
				ids, backup = append(ids, h.submitDocument(newDocument(fmt.Sprint(seed, step), 1+random.IntN(2*document.ChunkSize))).ID), h.backUpOutbox()
			case choice == 0:
				h.disk.(*memfs.FS).LosePower()
				h.restartMember(h.disk)
			case choice == 1:
				h.restartMember(backup.Clone())
			case choice == 2:
				_, _ = h.writer.Cancel(ids[random.IntN(len(ids))]) // Its status has the outcome.
			case choice < 6:
				h.sendRound() // It is void.
			case choice < 9: // Public entries share no pack, so they can fill a round.
				for index := range 1 + random.IntN(12) {
					h.submitEntry(fmt.Sprint("entry ", step, " ", index), fmt.Sprint(index))
				}
			case choice == 9:
				h.submitAll(newRecord(fmt.Sprint("first ", step), "member-2"), newIncompressibleRecord(byte(step), 3000))
			default:
				h.certifyRound(slices.DeleteFunc(h.sendRound(), func(ledger.Entry) bool { return random.IntN(20) == 0 })...)
			}
		}
		h.runRounds(3)
		h.drainQueue()
		received := h.readInbox(newKeyring(h.chain.Members[1]))
		for _, id := range ids {
			state, index := must.Get(h.writer.GetStatus(id)).State, slices.IndexFunc(received, func(r archive.SavedRecord) bool { return r.ID == id })
			if isWhole := index >= 0 && !received[index].IsIncomplete; (state != StateSaved || !isWhole) && (state != StateCancelled || index >= 0) {
				t.Errorf("seed %d: document %s is %s, has index %d in the inbox, and isWhole is %t", seed, id, state, index, isWhole)
			}
		}
	}
}
