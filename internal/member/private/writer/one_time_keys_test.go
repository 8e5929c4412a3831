package writer

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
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

func TestKnownIssueMergedRecordsLoseTheirOneTimeKeysInARestore(t *testing.T) {
	var calls [][]SubmissionInput
	for _, body := range []string{"a", "b", "c"} {
		calls = append(calls, []SubmissionInput{newRecord(body, "member-1")})
	}
	testutil.ExpectFailure(t, ErrNotFound, newArchiveHarness(t).checkKeysAfterRestore(false, calls...))
}
