package writer

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// harness plays the public half and the servers around the Writer of member-0.
type harness struct {
	t         testing.TB
	chain     *ledgertest.Chain
	keyring   *config.Keyring
	disk      vfs.FS
	random    *rand.ChaCha8
	store     *store.Store
	storeDisk *memfs.FS
	writer    *Writer
	// tipMutex lets concurrent submissions read chain.Tip during certifyChange.
	tipMutex sync.Mutex
	// sent is nil unless sentDisk is set.
	sent     *inbox.Scanner
	sentDisk *memfs.FS
	// view's Tip, Summaries and AttendedRounds are filled by advanceWriter.
	view mailbox.View
	// excludedRounds were attended, but one group lacked the share.
	excludedRounds []uint64
	now            atomic.Pointer[time.Time]
	// isStorePaused makes new blocks reach the writer as summaries only, and those up to
	// gapHeight not at all.
	isStorePaused      bool
	gapHeight          uint64
	isBehind, isPaused bool
	// hasWork is set by Options.SignalWork.
	hasWork bool
	// isArchiveUnopenable hides sent from the writer.
	isArchiveUnopenable bool
	// orderSetting is Options.OrderRecordsWithoutKey. It starts as true, so that tests can expect an order.
	orderSetting *bool
	// maxQueuedEntries and outboxState apply from the next openWriter.
	maxQueuedEntries int
	outboxState      *inbox.OutboxState
	// readFileIdentity is Options.ReadFileIdentity.
	readFileIdentity func(string) (string, error)
	// replica is Options.Replica.
	replica *Replica
	// retainBlocks applies from the next replaceStore.
	retainBlocks, pruneLimit uint64
}

func newHarness(t testing.TB) *harness { return newHarnessOn(t, memfs.New(1), nil) }

// newArchiveHarness returns a harness whose member has an archive of sent records.
func newArchiveHarness(t testing.TB) *harness { return newHarnessOn(t, memfs.New(1), memfs.New(1)) }

func newHarnessOn(t testing.TB, disk vfs.FS, sentDisk *memfs.FS) *harness {
	h := &harness{t: t, chain: ledgertest.New(ledgertest.Options{}).NewChain(), disk: disk, sentDisk: sentDisk, random: rand.NewChaCha8([32]byte{})}
	h.keyring, h.orderSetting = newKeyring(h.chain.Members[0]), new(true)
	h.view = mailbox.View{
		NextRound: 2, BarrierRound: 1, AcceptedRounds: []uint64{1}, Membership: mailbox.MembershipActive,
		Admission: ledger.Admission{Allowance: 8, Probability: ledger.ProbabilityOne},
	}
	h.chain.AppendBlock()
	h.replaceStore(nil)
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	return h
}

func newKeyring(keys ledgertest.MemberKeys) *config.Keyring {
	return &config.Keyring{SigningKeys: []ed25519.PrivateKey{keys.SigningKey}, SealKeys: []*ecdh.PrivateKey{keys.SealKey}, EntrySecret: keys.EntrySecret}
}

func (h *harness) requireSuccess(err error) {
	h.t.Helper()
	testutil.RequireSuccess(h.t, err)
}

// replaceStore starts an empty store. The writer must be reopened afterwards.
func (h *harness) replaceStore(checkpoint *ledger.Checkpoint) {
	h.storeDisk, h.pruneLimit = memfs.New(1), 0
	h.store = must.Get(store.Open(h.storeDisk, store.Options{
		Genesis: h.chain.Genesis, Checkpoint: checkpoint, IndexEntries: true,
		RetainBlocks: h.retainBlocks, GetPruneLimit: func() uint64 { return h.pruneLimit },
	}))
}

func (h *harness) getTime() time.Time { return *h.now.Load() }

func (h *harness) updateTime() {
	h.now.Store(new(h.chain.Tip.Configuration.RoundStart(h.view.NextRound - 1)))
}

// openWriter abandons the current writer, as a killed process does. The new one sends no decoys.
func (h *harness) openWriter() (err error) {
	h.updateTime()
	options := Options{
		FS: h.disk, Store: h.store, Mailbox: new(mailbox.Mailbox), Genesis: h.chain.Genesis, Keyring: h.keyring, Random: h.random, Now: h.getTime, SignalWork: func() { h.hasWork = true },
		IsPaused: func() bool { return h.isPaused }, OrderRecordsWithoutKey: h.orderSetting, MaxQueuedEntries: h.maxQueuedEntries, ReadFileIdentity: h.readFileIdentity, Replica: h.replica,
		GetCurrentTip: func() (ledger.Tip, error) {
			if h.isBehind {
				return h.view.Tip, mailbox.ErrBehind
			}
			h.tipMutex.Lock()
			defer h.tipMutex.Unlock()
			return h.chain.Tip, nil
		},
	}
	if h.sentDisk != nil {
		h.sent = must.Get(inbox.OpenSent(inbox.Options{
			FS: h.sentDisk, Ledger: h.store, Genesis: h.chain.Genesis, Keyring: h.keyring, Logger: slog.New(slog.DiscardHandler), Outbox: h.outboxState,
			FindOwnEntries:       func(block *ledger.Block) ([]archive.OwnEntry, error) { return h.writer.FindOwnEntries(block) },
			GetScanLimit:         func() uint64 { return h.writer.GetKnownHeight() },
			ListLostSecretRanges: func() ([]archive.Gap, error) { return h.writer.ListLostSecretRanges() },
		}))
		options.GetArchive = func() *archive.Archive {
			if h.sent == nil || h.isArchiveUnopenable {
				return nil
			}
			return h.sent.Archive
		}
	}
	h.writer, err = Open(options)
	if err == nil {
		h.writer.decoys = nil
	}
	return err
}

// restartMember opens a new writer on disk, and runs rounds until it has passed its barrier.
func (h *harness) restartMember(disk vfs.FS) {
	h.t.Helper()
	h.disk, h.view.BarrierRound = disk, h.view.NextRound
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.certifyRound(h.expectRound()...)
}

// loseDerivedData empties the ledger copy and the archive. The writer must be reopened afterwards.
func (h *harness) loseDerivedData(checkpoint *ledger.Checkpoint) {
	h.replaceStore(checkpoint)
	if h.sentDisk != nil {
		h.sentDisk = memfs.New(1)
	}
}

func (h *harness) backUpOutbox() *memfs.FS { return h.disk.(*memfs.FS).Clone() }

func (h *harness) advanceWriter() {
	h.t.Helper()
	h.updateTime()
	h.view.Tip, h.view.Summaries, h.view.AttendedRounds = h.chain.Tip, nil, slices.Sorted(slices.Values(slices.Concat(h.view.AcceptedRounds, h.excludedRounds)))
	h.view.SessionKeys = h.chain.ListSessionKeys(h.view.NextRound)
	for index := h.store.Tip().Height; index < h.chain.Tip.Height; index++ {
		switch block := h.chain.Blocks[index]; {
		case !h.isStorePaused:
			h.requireSuccess(h.store.Append(block, h.chain.Tips[index]))
		case index >= h.gapHeight:
			h.view.Summaries = append(h.view.Summaries, block.Summarize())
		}
	}
	if h.sent != nil {
		scanAllBlocks(h.sent)
	}
	for h.hasWork = true; h.hasWork; {
		h.hasWork = false
		h.requireSuccess(h.writer.Advance(h.view))
	}
	if h.retainBlocks > 0 {
		h.pruneLimit = must.Get(h.writer.ReleaseBlocks(h.store.Tip().Height))
		h.requireSuccess(h.store.Sync())
	}
}

func scanAllBlocks(scanner *inbox.Scanner) {
	for hasMore := true; hasMore; {
		hasMore = must.Get(scanner.ScanBlocks())
	}
}

// newPublic and newRecord use the body as the idempotency key.
func newPublic(body, orderingKey string) SubmissionInput {
	return SubmissionInput{IsPublic: true, Body: []byte(body), IdempotencyKey: body, OrderingKey: orderingKey}
}

func newRecord(body string, recipients ...string) SubmissionInput {
	return SubmissionInput{Recipients: recipients, Body: []byte(body), IdempotencyKey: body}
}

// newIncompressibleRecord returns a record for member-1 of about size/800 entries.
func newIncompressibleRecord(seed byte, size int) SubmissionInput {
	body := make([]byte, size)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(body))
	return newRecord(string(body), "member-1")
}

func (h *harness) submitAll(submissions ...SubmissionInput) (ids []ledger.Hash) {
	h.t.Helper()
	statuses, err := h.writer.Submit(submissions)
	h.requireSuccess(err)
	for _, status := range statuses {
		ids = append(ids, status.ID)
	}
	return ids
}

func (h *harness) submitEntry(payload, orderingKey string) ledger.Hash {
	h.t.Helper()
	return h.submitAll(newPublic(payload, orderingKey))[0]
}

// sendRound takes the next round's attempts and decrypts them as the servers would.
func (h *harness) sendRound() (entries []ledger.Entry) {
	var taken mailbox.Ciphertexts
	count := h.writer.mailbox.Take(h.view.NextRound, h.view.ComputeKeysDigest(), int(h.view.Admission.Allowance), &taken)
	entries = h.chain.DecryptAttempts(h.view.NextRound, taken[:count])
	h.view.NextRound++
	h.advanceWriter()
	return entries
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
		h.t.Fatalf("round %d carries %.20q, expected %q", h.view.NextRound-1, payloads, expected)
	}
	return entries
}

func (h *harness) appendBlock(round uint64, entries ...ledger.Entry) {
	h.chain.CommitBlock(ledgertest.BuildBlock(h.chain.Tip, round, entries, nil))
}

// appendChange certifies change in the next round, without this member.
func (h *harness) appendChange(change *ledger.Change) {
	h.chain.CommitBlock(ledgertest.BuildBlock(h.chain.Tip, h.view.NextRound, nil, h.chain.SignChange(h.chain.Tip.Configuration, change)))
	h.view.NextRound++
}

// certifyRound certifies the last sent round, with the member's share accepted.
func (h *harness) certifyRound(entries ...ledger.Entry) {
	h.t.Helper()
	h.certifyChange(nil, entries...)
}

func (h *harness) certifyChange(change *ledger.Change, entries ...ledger.Entry) {
	h.t.Helper()
	if change != nil {
		change = h.chain.SignChange(h.chain.Tip.Configuration, change)
	}
	round := h.view.NextRound - 1
	h.tipMutex.Lock()
	h.chain.CommitBlock(ledgertest.BuildBlock(h.chain.Tip, round, entries, change))
	h.tipMutex.Unlock()
	h.view.AcceptedRounds = append(h.view.AcceptedRounds, round)
	h.advanceWriter()
}

// runRounds certifies count rounds, and returns the number of entries in them.
func (h *harness) runRounds(count int) (entryCount int) {
	for range count {
		entries := h.sendRound()
		h.certifyRound(entries...)
		entryCount += len(entries)
	}
	return entryCount
}

// drainQueue certifies rounds until nothing is queued, and returns their number.
func (h *harness) drainQueue() (roundCount int) {
	h.t.Helper()
	for ; h.writer.GetQueuedCount() > 0; roundCount++ {
		if roundCount == 1000 {
			h.t.Fatalf("%d entries are still queued", h.writer.GetQueuedCount())
		}
		h.runRounds(1)
	}
	return roundCount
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

func (h *harness) expectState(id ledger.Hash, state State, reason Reason) Item {
	h.t.Helper()
	item, err := h.writer.GetItem(id)
	h.requireSuccess(err)
	if item.State != state || item.Reason != reason || (item.Detail == "") != (reason == "") {
		h.t.Fatalf("state is %s with reason %q and detail %q, expected %s and %q", item.State, item.Reason, item.Detail, state, reason)
	}
	return item
}

// expectInbox requires that no entry is in the chain twice, and that a member with keys
// receives exactly the bodies of expected, in order.
func (h *harness) expectInbox(keys ledgertest.MemberKeys, expected ...SubmissionInput) []archive.SavedRecord {
	h.t.Helper()
	return h.expectInboxOf(newKeyring(keys), expected...)
}

func (h *harness) expectInboxOf(keyring *config.Keyring, expected ...SubmissionInput) []archive.SavedRecord {
	h.t.Helper()
	records := h.readInbox(keyring)
	if !slices.EqualFunc(records, expected, func(r archive.SavedRecord, s SubmissionInput) bool { return slices.Equal(r.Body, s.Body) }) {
		h.t.Fatalf("the inbox has %d records, which differ from the expected %d", len(records), len(expected))
	}
	return records
}

// readInbox also requires that no entry is in the chain twice.
func (h *harness) readInbox(keyring *config.Keyring) (records []archive.SavedRecord) {
	h.t.Helper()
	blocks, isSaved := must.Get(store.Open(memfs.New(1), store.Options{Genesis: h.chain.Genesis})), map[ledger.Hash]bool{}
	for index, block := range h.chain.Blocks {
		h.requireSuccess(blocks.Append(block, h.chain.Tips[index]))
		for _, id := range block.Summarize().EntryIDs {
			if isSaved[id] {
				h.t.Fatalf("block %d repeats entry %s", block.Header.Height, id)
			}
			isSaved[id] = true
		}
	}
	received := must.Get(inbox.OpenReceived(inbox.Options{FS: memfs.New(1), Ledger: blocks, Genesis: h.chain.Genesis, Keyring: keyring, Logger: slog.New(slog.DiscardHandler)}))
	scanAllBlocks(received)
	for record, err := range received.Search(h.t.Context(), archive.Query{}) {
		h.requireSuccess(err)
		records = append(records, record)
	}
	return records
}

// findSavedEntry returns the entry that completed a saved submission.
func (h *harness) findSavedEntry(id ledger.Hash) ledger.Entry {
	location := h.expectState(id, StateSaved, "").Location
	return h.chain.Blocks[location.Height-1].Entries[location.Index]
}

func (h *harness) expectOneTimeKey(id ledger.Hash) {
	h.t.Helper()
	entry := h.findSavedEntry(id)
	testutil.RequireEqual(h.t, "one-time key", ledger.GetPublicKey(must.Get(h.writer.GetOneTimeKey(entry))), entry.PublicKey)
}

func (h *harness) deriveTombstone(id ledger.Hash) ledger.Entry {
	tombstone := h.writer.sender.keys.newTombstoneRequest(must.Get(h.writer.outbox.FindRequest(id))).Entries[0]
	return ledger.Entry{PublicKey: derivePublicKey(tombstone.KeySeed), Payload: tombstone.Payload}
}

// newEarlierReleaseHarness returns a harness whose first blockCount blocks have headers of version 2.
func newEarlierReleaseHarness(t testing.TB, blockCount uint64) *harness {
	h := newArchiveHarness(t)
	h.chain, h.disk = h.chain.NewChain(), memfs.New(1)
	h.chain.Version2Height = blockCount
	h.chain.AppendBlock()
	h.loseDerivedData(nil)
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	return h
}

// deriveUntaggedTombstone returns a tombstone of the second or the third release.
func (h *harness) deriveUntaggedTombstone(key ledger.Hash) ledger.Entry {
	keys := h.writer.sender.keys
	tombstone := keys.deriveEntry(keys.secrets[0], key, false)
	return ledger.Entry{PublicKey: derivePublicKey(tombstone.KeySeed), Payload: tombstone.Payload}
}
