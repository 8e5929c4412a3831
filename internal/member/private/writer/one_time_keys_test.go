package writer

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// checkKeysAfterRestore saves calls, restores an outbox without them, repeats them, and compares
// the one-time keys of their last entries.
func (h *harness) checkKeysAfterRestore(isDrainedAfterEach bool, calls ...[]SubmissionInput) error {
	backup, expected := h.backUpOutbox(), map[[2]ledger.Hash]string{}
	var ids []ledger.Hash
	for _, call := range calls {
		if ids = append(ids, h.submitAll(call...)...); isDrainedAfterEach {
			h.drainQueue()
		}
	}
	h.drainQueue()
	for _, id := range ids {
		entryIDs := must.Get(h.writer.GetStatus(id)).EntryIDs
		lastID := entryIDs[len(entryIDs)-1]
		expected[[2]ledger.Hash{id, lastID}] = string(must.Get(h.writer.GetOneTimeKey(lastID)))
	}
	h.restartMember(backup)
	for _, call := range calls {
		h.submitAll(call...)
	}
	for pair, expectedKey := range expected {
		key, err := h.writer.RecoverOneTimeKey(pair[0], pair[1])
		if err != nil {
			return fmt.Errorf("record %d: %w", slices.Index(ids, pair[0]), err)
		}
		testutil.RequireEqual(h.t, "one-time key", string(key), expectedKey)
	}
	return nil
}

func TestRepeatedRequestsRegainTheirOneTimeKeys(t *testing.T) {
	h := newArchiveHarness(t)
	var severalPacks []SubmissionInput
	for seed := range byte(12) {
		severalPacks = append(severalPacks, newIncompressibleRecord(seed, 9000))
	}
	h.requireSuccess(h.checkKeysAfterRestore(true,
		[]SubmissionInput{newRecord("single", "member-1", "member-2")}, []SubmissionInput{newIncompressibleRecord(99, 3000)}, severalPacks,
		[]SubmissionInput{newRecord("a", "member-1"), newRecord("b", "member-2"), newRecord("d", "member-1")},
	))
}

func TestMergedRecordsRegainTheirOneTimeKeys(t *testing.T) {
	var calls [][]SubmissionInput
	for _, body := range []string{"a", "b", "c"} {
		calls = append(calls, []SubmissionInput{newRecord(body, "member-1")})
	}
	testutil.RequireSuccess(t, newArchiveHarness(t).checkKeysAfterRestore(false, calls...))
}

func (h *harness) recoverLastKey(recordID ledger.Hash) error {
	status := must.Get(h.writer.GetStatus(recordID))
	entry := h.chain.Blocks[status.Location.Height-1].Entries[status.Location.Index]
	key, err := h.writer.RecoverOneTimeKey(recordID, entry.ID())
	if err == nil {
		testutil.RequireEqual(h.t, "one-time key", ledger.GetPublicKey(key), entry.PublicKey)
	}
	return err
}

func TestResealedRecordsRegainTheirOneTimeKeys(t *testing.T) {
	h := newArchiveHarness(t)
	_, recordID := h.loseOutboxOfResealedRecord()
	h.submitAll(mixedBatch[2])
	h.requireSuccess(h.recoverLastKey(recordID))

	h = newArchiveHarness(t)
	ids := h.submitAll(mixedBatch[2:]...)
	must.Get(h.writer.Cancel(ids[0]))
	h.runRounds(5)
	h.restartMember(memfs.New(2))
	h.submitAll(mixedBatch[2:]...)
	h.requireSuccess(h.recoverLastKey(ids[2]))
}

// A repeated record must regain its proof of authorship. It was merged with one that has no idempotency key.
func TestKnownIssueUnrepeatableRecordCostsItsPackTheOneTimeKeys(t *testing.T) {
	h := newArchiveHarness(t)
	ids := h.submitSingly(mixedBatch[2], SubmissionInput{Recipients: []string{"member-1"}, Body: []byte("without a key")}, mixedBatch[3])
	h.drainQueue()
	h.restartMember(memfs.New(2))
	h.submitSingly(mixedBatch[2:4]...)
	testutil.ExpectFailure(t, ErrNotFound, h.recoverLastKey(ids[2]))
}
