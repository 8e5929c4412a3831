package writer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// harness plays the public half and the servers around one Writer.
type harness struct {
	t         testing.TB
	chain     *ledgertest.Chain
	disk      vfs.FS
	random    *rand.ChaCha8
	store     *store.Store
	storeDisk *memfs.FS
	writer    *Writer
	// view's Tip and Summaries are filled by advanceWriter.
	view View
	// isStorePaused makes new blocks reach the writer as summaries only.
	isStorePaused bool
}

func newHarness(t testing.TB) *harness {
	return newHarnessOn(t, memfs.New(1), ledgertest.Options{})
}

func newHarnessOn(t testing.TB, disk vfs.FS, options ledgertest.Options) *harness {
	h := &harness{t: t, chain: ledgertest.New(options).NewChain(), disk: disk, random: rand.NewChaCha8([32]byte{})}
	h.view = View{NextRound: 2, BarrierRound: 1, Admission: ledger.Admission{Allowance: 8, Probability: ledger.ProbabilityOne}}
	h.chain.AppendBlock()
	h.replaceStore(nil)
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	return h
}

func (h *harness) requireSuccess(err error) {
	h.t.Helper()
	testutil.RequireSuccess(h.t, err)
}

// replaceStore starts an empty store. The writer must be reopened afterwards.
func (h *harness) replaceStore(checkpoint *ledger.Checkpoint) {
	var err error
	h.storeDisk = memfs.New(1)
	h.store, err = store.Open(h.storeDisk, store.Options{Genesis: h.chain.Genesis, Checkpoint: checkpoint, IndexEntries: true})
	h.requireSuccess(err)
}

// openWriter abandons the current writer, as a killed process does.
func (h *harness) openWriter() (err error) {
	h.writer, err = Open(Options{
		FS: h.disk, Store: h.store, Mailbox: new(Mailbox), LedgerID: h.chain.Tip.LedgerID, Secret: [32]byte{1}, Random: h.random,
	})
	return err
}

func (h *harness) advanceWriter() {
	h.t.Helper()
	h.view.Tip, h.view.Summaries = h.chain.Tip, nil
	for index := h.store.Tip().Height; index < h.chain.Tip.Height; index++ {
		if block := h.chain.Blocks[index]; h.isStorePaused {
			h.view.Summaries = append(h.view.Summaries, block.Summarize())
		} else {
			h.requireSuccess(h.store.Append(block, h.chain.Tips[index]))
		}
	}
	h.requireSuccess(h.writer.Advance(h.view))
}

func (h *harness) newRequest(payload, orderingKey string) Request {
	created, err := h.writer.NewEntryRequest([]byte(payload), payload, orderingKey)
	h.requireSuccess(err)
	return created
}

func (h *harness) submitRequests(requests ...Request) ledger.Hash {
	h.t.Helper()
	statuses, err := h.writer.Submit(requests)
	h.requireSuccess(err)
	return statuses[0].ID
}

func (h *harness) submitEntry(payload, orderingKey string) ledger.Hash {
	h.t.Helper()
	return h.submitRequests(h.newRequest(payload, orderingKey))
}

// sendRound takes the next round's cells and decrypts them as the servers would.
func (h *harness) sendRound() (entries []ledger.Entry) {
	var ciphertexts mailbox.Ciphertexts
	for index := range h.writer.mailbox.Take(h.view.NextRound, h.chain.Tip.Configuration.Hash(), int(h.view.Admission.Allowance), &ciphertexts) {
		entries = append(entries, h.decryptAttempt(ciphertexts[index][:]))
	}
	h.view.NextRound++
	h.advanceWriter()
	return entries
}

func (h *harness) decryptAttempt(ciphertext []byte) ledger.Entry {
	tip, round := h.chain.Tip, h.view.NextRound
	batch, err := envelope.NewBatch(envelope.Context{LedgerID: tip.LedgerID, Round: round, Key: tip.Configuration.JointKey()}, [][]byte{ciphertext})
	h.requireSuccess(err)
	for group, key := range h.chain.GroupKeys {
		_, err := batch.CreateShares(group, key)
		h.requireSuccess(err)
	}
	plaintexts := batch.Decrypt()
	if len(plaintexts) != 1 {
		h.t.Fatalf("a cell of round %d holds %d valid entries, expected 1", round, len(plaintexts))
	}
	return ledger.Entry{PublicKey: plaintexts[0].PublicKey, Payload: plaintexts[0].Payload}
}

// expectRound sends a round and requires exactly these payloads, in order.
func (h *harness) expectRound(expected ...string) []ledger.Entry {
	h.t.Helper()
	entries := h.sendRound()
	var payloads []string
	for _, sent := range entries {
		payloads = append(payloads, string(sent.Payload))
	}
	if !slices.Equal(payloads, expected) {
		h.t.Fatalf("round %d carries %q, expected %q", h.view.NextRound-1, payloads, expected)
	}
	return entries
}

func (h *harness) appendBlock(round uint64, entries ...ledger.Entry) {
	h.chain.CommitBlock(ledgertest.BuildBlock(h.chain.Tip, round, entries, nil))
}

// certifyRound certifies the last sent round, with the member's share accepted.
func (h *harness) certifyRound(entries ...ledger.Entry) {
	h.t.Helper()
	round := h.view.NextRound - 1
	h.appendBlock(round, entries...)
	h.view.AcceptedRounds = []uint64{round}
	h.advanceWriter()
}

func (h *harness) expectStatus(id ledger.Hash, state State, attempts, collisions int) Status {
	h.t.Helper()
	status, err := h.writer.GetStatus(id)
	h.requireSuccess(err)
	if status.State != state || status.Attempts != attempts || status.Collisions != collisions {
		h.t.Fatalf("status is %s with %d attempts and %d collisions, expected %s, %d and %d",
			status.State, status.Attempts, status.Collisions, state, attempts, collisions)
	}
	return status
}
