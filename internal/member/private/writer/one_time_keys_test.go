package writer

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRecordsKeepTheirOneTimeKeysWithoutTheOutbox(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := slices.Concat(
		h.submitSingly(newRecord("single", "member-1", "member-2"), newIncompressibleRecord(99, 3000), SubmissionInput{Recipients: []string{"member-1"}, Body: []byte("without a key")}),
		h.submitAll(newRecord("a", "member-1"), newRecord("b", "member-2"), newRecord("d", "member-1")),
	)
	h.drainQueue()
	h.changeOwnKey(false)
	h.restartMember(memfs.New(2))
	for _, id := range ids {
		h.expectOneTimeKey(id)
	}
}

func TestKnownIssueRecordOfAnEarlierReleaseLosesItsOneTimeKeyWithTheOutbox(t *testing.T) {
	t.Parallel()
	h, record, id := restoreBeforeVersion1Record(t, 0)
	h.expectRepetition([]ledger.Hash{id}, record)
	h.expectOneTimeKey(id) // The first release's records are found by sealing them again.
	h = newEarlierReleaseHarness(t, 2)
	p, draft := h.prepareVersion2Record(mixedBatch[2])
	sealed := must.Get(p.EncryptRecord(draft))[0]
	h.chain.Version2Height = h.chain.Tip.Height + 1
	h.sendRound()
	h.certifyRound(sealed.Entry)
	h.restartMember(memfs.New(2))
	h.expectRepetition([]ledger.Hash{sealed.ID()}, mixedBatch[2])
	_, err := h.writer.GetOneTimeKey(sealed.Entry)
	testutil.ExpectFailure(t, ErrNotFound, err)
}
