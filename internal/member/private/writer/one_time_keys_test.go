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

func TestRecordOfTheFirstReleaseRegainsItsOneTimeKey(t *testing.T) {
	t.Parallel()
	h, record, id := restoreBeforeVersion1Record(t, 0)
	h.expectRepetition([]ledger.Hash{id}, record)
	h.expectOneTimeKey(id)
}

func TestRecordsOfLaterReleasesRegainTheirOneTimeKeys(t *testing.T) {
	t.Parallel()
	for name, record := range map[string]SubmissionInput{"one entry": mixedBatch[2], "several entries": newIncompressibleRecord(1, 3000)} {
		for _, hasNonce := range []bool{false, true} {
			h := newEarlierReleaseHarness(t, 10)
			p, draft := h.prepareVersion2Record(record)
			if h.runRounds(2); hasNonce {
				p.Nonce = computeSealNonce(h.chain.Tip.Height)
			}
			h.runRounds(3)
			sealed := must.Get(p.EncryptRecord(draft))
			for _, next := range sealed {
				h.sendRound()
				h.certifyRound(next.Entry)
			}
			h.changeOwnKey(false)
			h.restartMember(memfs.New(2))
			_, err := h.writer.RecoverOneTimeKey(sealed[0].ID(), sealed[0].Entry)
			testutil.RequireEqual(t, name+": error before the repetition", err, ErrNotFound)
			h.expectRepetition([]ledger.Hash{sealed[0].ID()}, record)
			for _, next := range sealed {
				testutil.RequireEqual(t, name+": key seed", [32]byte(must.Get(h.writer.RecoverOneTimeKey(sealed[0].ID(), next.Entry)).Seed()), next.KeySeed)
			}
		}
	}
}

// The second and the third release drew random nonces, which only their outbox stored.
func TestKnownIssueRecordWithARandomNonceLosesItsOneTimeKeyWithTheOutbox(t *testing.T) {
	t.Parallel()
	h := newEarlierReleaseHarness(t, 2)
	p, draft := h.prepareVersion2Record(mixedBatch[2])
	p.Nonce = [32]byte{1}
	sealed := must.Get(p.EncryptRecord(draft))[0]
	h.sendRound()
	h.certifyRound(sealed.Entry)
	h.restartMember(memfs.New(2))
	h.expectRepetition([]ledger.Hash{sealed.ID()}, mixedBatch[2])
	_, err := h.writer.RecoverOneTimeKey(sealed.ID(), sealed.Entry)
	testutil.ExpectFailure(t, ErrNotFound, err)
}
