package writer

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// loseOutboxOfPublicEntry returns the ID of mixedBatch[0], whose block is retained, and follows a change.
func (h *harness) loseOutboxOfPublicEntry() ledger.Hash {
	h.changeOwnKey(false)
	h.restartMember(h.disk)
	id := h.submitSingly(mixedBatch[1], mixedBatch[0])[1]
	h.drainQueue()
	h.retainBlocks = 32
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(2))
	return id
}

func TestRepeatedPublicEntryKeepsItsReceipt(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.loseOutboxOfPublicEntry()
	h.expectRepetition([]ledger.Hash{id}, mixedBatch[0])
	h.pruneBlocks()
	for _, name := range []string{"first", "second", "third"} { // The second compaction moves the request to the history.
		receipt := must.Get(h.writer.BuildStoredReceipt(id))
		h.requireSuccess(receipt.Verify(h.chain.Genesis))
		testutil.RequireEqual(t, "ID of the receipt", receipt.ID(), id)
		testutil.RequireEqual(t, "one-time key", ledger.GetPublicKey(must.Get(h.writer.GetOneTimeKey(receipt.Entry))), receipt.PublicKey)
		for range 2 {
			h.restartMember(h.backUpOutbox())
			h.requireSuccess(h.writer.outbox.Append(0))
		}
		h.saveAll(SubmissionInput{IsPublic: true, Body: []byte(name)})
	}
}

func TestKnownIssuePublicEntryThatIsRepeatedAfterPruningHasNoReceipt(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.loseOutboxOfPublicEntry()
	h.pruneBlocks()
	h.expectRepetition([]ledger.Hash{id}, mixedBatch[0])
	_, archiveErr := h.writer.coverage.sent.findRecord(id)
	testutil.RequireEqual(t, "whether the archive has the entry", archiveErr == nil, false)
	_, err := h.writer.BuildStoredReceipt(id)
	testutil.ExpectFailure(t, ErrNotFound, err)
}
