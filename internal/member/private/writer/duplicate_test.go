package writer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// mixedBatch becomes a public entry, a single record and a pack.
var mixedBatch = []SubmissionInput{newPublic("public", ""), newRecord("single", "member-2"), newRecord("a", "member-1"), newRecord("b", "member-1"), newRecord("c", "member-1")}

func (h *harness) saveAll(submissions ...SubmissionInput) []ledger.Hash {
	ids := h.submitAll(submissions...)
	h.drainQueue()
	return ids
}

// expectRepetition requires that submissions are saved under ids without any new entry.
func (h *harness) expectRepetition(ids []ledger.Hash, submissions ...SubmissionInput) {
	h.t.Helper()
	if repeatedIDs := h.submitAll(submissions...); !slices.Equal(repeatedIDs, ids) {
		h.t.Fatalf("the repetition has the IDs %v, expected %v", repeatedIDs, ids)
	}
	testutil.RequireEqual(h.t, "entries after the repetition", h.runRounds(3), 0)
	for _, id := range ids {
		h.expectState(id, StateSaved, "")
	}
}

// pruneBlocks runs rounds until the store has pruned all earlier blocks.
func (h *harness) pruneBlocks() {
	for height := h.chain.Tip.Height; h.store.FirstHeight() <= height; {
		h.runRounds(1)
	}
}

func stateTime(submission SubmissionInput, firstSubmittedAt time.Time) SubmissionInput {
	submission.FirstSubmittedAt = firstSubmittedAt
	return submission
}

func TestRepetitionAfterALostDiskAndARecipientRotation(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.saveAll(mixedBatch...)
	first, _ := h.chain.NewMember("member-1", 1)
	second, _ := h.chain.NewMember("member-2", 1)
	h.certifyChange(&ledger.Change{Rotate: []ledger.Member{first, second}}, h.sendRound()...)
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(2))
	h.expectRepetition(ids[3:4], mixedBatch[3]) // packed before, alone now
	h.expectRepetition(ids, mixedBatch...)
}

func TestRepetitionAfterARestoreWithShortRetention(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(newPublic("before the backup", ""))
	backup := h.backUpOutbox()
	ids := h.saveAll(mixedBatch...)
	h.retainBlocks = 4
	h.loseDerivedData(nil)
	h.restartMember(backup)
	h.pruneBlocks()
	backup.LosePower()
	h.restartMember(backup)
	withoutIndex := h.backUpOutbox()
	h.expectRepetition(ids, mixedBatch...)
	h.saveAll(newPublic("new", ""))

	h.removeIndex(withoutIndex, prunedDirectoryName)
	h.restartMember(withoutIndex.Clone())
	h.expectRepetition(ids[:1], mixedBatch[0])
	h.removeIndex(withoutIndex, datadir.PermanentIndexName)
	h.restartMember(withoutIndex)
	h.expectRefusal(ErrUnverifiable, "pruned", mixedBatch[0])
}

func TestRepetitionBeyondTheWindow(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	firstTime := h.getTime()
	h.saveAll(mixedBatch...)
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.restartMember(memfs.New(2))
	h.expectRefusal(ErrUnverifiable, "pruned", mixedBatch[0])

	h.view.NextRound += 3 * 86400
	h.runRounds(2)
	h.expectRefusal(ErrUnverifiable, "pruned", stateTime(mixedBatch[0], firstTime))
	h.expectRefusal(ErrUnverifiable, "pruned", stateTime(mixedBatch[1], firstTime))
	h.saveAll(stateTime(newPublic("recent", ""), h.getTime().Add(-time.Hour)), newPublic("without a time", ""))
	// expectInbox also requires that the second sealing shares no entry with the first.
	h.saveAll(mixedBatch[1:]...)
	h.expectInbox(h.chain.Members[2], mixedBatch[1])
	h.expectInbox(h.chain.Members[1], mixedBatch[2:]...)
}

func TestIntactOutboxKnowsSubmissionsBeyondTheWindow(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	firstTime := h.getTime()
	ids := h.saveAll(mixedBatch[0])
	h.retainBlocks = 4
	h.loseDerivedData(nil)
	h.restartMember(h.disk)
	h.pruneBlocks()
	h.view.NextRound += 3 * 86400
	h.pruneBlocks()
	testutil.RequireEqual(t, "gaps after their expiry", len(h.writer.coverage.stored.Gaps), 0)
	h.expectRepetition(ids, stateTime(mixedBatch[0], firstTime))
	h.expectRefusal(ErrUnverifiable, "pruned", stateTime(newOpaquePublic(), firstTime))
	h.saveAll(stateTime(newPublic("from the gap", ""), firstTime), newPublic("new", ""))
}

func TestReplacedKeyFileRefusesWhatItCannotRecognize(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	knownIDs := h.saveAll(newRecord("before the backup", "member-1"))
	backup := h.backUpOutbox()
	h.saveAll(mixedBatch...)
	h.sent = nil // the member is stopped during the change
	member, keys := h.chain.NewMember("member-0", 1)
	h.certifyChange(&ledger.Change{Rotate: []ledger.Member{member}}, h.sendRound()...)
	h.keyring = newKeyring(keys)
	h.keyring.EntrySecret = [32]byte{9}
	h.loseDerivedData(nil)
	h.isStorePaused = true // so it accepts the batch before it knows of the replacement
	h.restartMember(backup.Clone())
	ids := h.submitAll(mixedBatch...)
	h.isStorePaused = false
	testutil.RequireEqual(t, "entries after the repetition", h.runRounds(3), 0)
	for _, id := range ids {
		h.expectState(id, StateUnverifiable, ReasonKeyFileReplaced)
		h.expectNotCancellable(id, "entry secret")
	}
	h.restartMember(backup)
	for _, repeated := range mixedBatch {
		h.expectRefusal(ErrUnverifiable, "entry secret", repeated)
	}
	h.expectRepetition(knownIDs, newRecord("before the backup", "member-1"))
	h.expectRefusal(ErrUnverifiable, "entry secret", stateTime(mixedBatch[1], h.getTime()))
	h.runRounds(61)
	h.saveAll(stateTime(newRecord("new", "member-1"), h.getTime()), SubmissionInput{IsPublic: true, Body: []byte("without a key")})
}

func TestRotatedEntrySecretKeepsIdempotencyAndHidesLaterEntries(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.saveAll(mixedBatch...)
	h.sent = nil // the member is stopped during the change
	member, keys := h.chain.NewMember("member-0", 1)
	keys.EntrySecret = [32]byte{9}
	h.certifyChange(&ledger.Change{Rotate: []ledger.Member{member}}, h.sendRound()...)
	h.requireSuccess(h.keyring.Rotate(newKeyring(keys)))
	h.restartMember(h.disk)
	h.expectRepetition(ids, mixedBatch...)
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(2))
	h.expectRepetition(ids, mixedBatch...)
	h.expectOneTimeKey(ids[0])
	laterIDs := h.saveAll(newPublic("later", ""), newRecord("later record", "member-1"))

	h.keyring.EntrySecret, h.keyring.RetiredEntrySecrets = h.chain.Members[0].EntrySecret, nil
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(3))
	if h.writer.ComputePublicID([]byte("later"), "later") == laterIDs[0] || h.writer.coverage.sent.hasRecord(laterIDs[1]) || !h.writer.coverage.sent.hasRecord(ids[1]) {
		t.Error("the retired secret must identify exactly the entries from before the rotation")
	}
}

func TestOldOutboxOnAPrunedLedgerRepeatsNoEntry(t *testing.T) {
	t.Parallel()
	for _, isArchiveLost := range []bool{false, true} {
		h := newArchiveHarness(t)
		ids := h.submitAll(mixedBatch...)
		backup := h.backUpOutbox()
		h.runRounds(2)
		h.requireSuccess(h.sent.Close())
		h.replaceStore(h.chain.GetCheckpoint(h.chain.Tip.Height))
		if isArchiveLost {
			h.sentDisk = memfs.New(2)
		}
		h.restartMember(backup)
		if _, err := h.writer.Cancel(ids[1]); !errors.Is(err, ErrNotCancellable) {
			t.Errorf("Cancel of a record in a pruned block returns %v", err)
		}
		testutil.RequireEqual(t, "entries after the restore", h.runRounds(10), 0)
		h.expectInbox(h.chain.Members[2], mixedBatch[1])
		for _, id := range ids[2:] { // the pruned blocks may hold their tombstones
			h.expectState(id, StateUnverifiable, ReasonLedgerPruned)
		}
		if isArchiveLost {
			testutil.RequireEqual(t, "body", string(h.expectState(ids[0], StateUnverifiable, ReasonLedgerPruned).Body), "public")
		} else {
			h.expectState(ids[0], StateSaved, "")
		}
	}
}

func TestOnlyNewSubmissionsAreSentBeforeTheGapIsScanned(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	restoredID := h.submitEntry("restored", "1")
	backup := h.backUpOutbox()
	ids := h.saveAll(mixedBatch...)
	h.loseDerivedData(nil)
	h.isStorePaused, h.gapHeight = true, h.chain.Tip.Height
	h.restartMember(backup)

	h.submitAll(mixedBatch[:4]...) // another pack than before
	unknownID := h.submitEntry("with a key", "2")
	h.submitAll(SubmissionInput{IsPublic: true, Body: []byte("without a key"), OrderingKey: "3"})
	h.submitAll(stateTime(newPublic("with a time", "4"), h.getTime()))
	h.certifyRound(h.expectRound("without a key")...)
	h.expectState(unknownID, StateQueued, ReasonScanning)
	h.expectUnconfirmedCancellation(restoredID)

	h.isStorePaused = false
	h.advanceWriter()
	h.certifyRound(h.expectRound("with a key", "with a time", string(h.deriveTombstone(restoredID).Payload))...)
	h.expectRepetition(ids, mixedBatch...)
	h.expectState(restoredID, StateSaved, "")
}

func TestAttemptInAGapWaitsForTheScan(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.submitAll(newPublic("a", "a"), newPublic("b", "b"))
	sent := h.sendRound()
	h.isStorePaused, h.gapHeight = true, h.chain.Tip.Height+1
	h.certifyRound(sent[0])
	testutil.RequireEqual(t, "entries beyond the gap", h.runRounds(3), 0)
	h.isStorePaused = false
	h.advanceWriter()
	h.expectRound("b")
}

func TestRepetitionWaitsForAnUnavailableArchive(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*harness) (repair func()){
		"unopened": func(h *harness) func() {
			getArchive := h.writer.coverage.sent.getOpened
			h.writer.coverage.sent.getOpened = func() *archive.Archive { return nil }
			return func() { h.writer.coverage.sent.getOpened = getArchive }
		},
		// No scanner rebuilds the copy, and its progress stays complete.
		"damaged log": func(h *harness) func() {
			h.advanceWriter()
			h.requireSuccess(h.sent.Close())
			disk := h.sentDisk.Clone()
			h.sent = must.Get(inbox.OpenSent(inbox.Options{FS: h.sentDisk, Ledger: h.store, Genesis: h.chain.Genesis, Keyring: h.keyring}))
			damaged, getArchive := must.Get(archive.Open(archive.Options{FS: disk, Ledger: h.store, IsSent: true})), h.writer.coverage.sent.getOpened
			log := must.Get(disk.Open("log"))
			must.Get(log.WriteAt(make([]byte, must.Get(log.Size())), 0))
			h.writer.coverage.sent.getOpened = func() *archive.Archive { return damaged }
			return func() { h.writer.coverage.sent.getOpened = getArchive }
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newArchiveHarness(t)
			h.saveAll(mixedBatch...)
			h.restartMember(memfs.New(2))
			repair := injectFault(h)
			id := h.submitAll(mixedBatch[3])[0]
			testutil.RequireEqual(t, "entries during the fault", h.runRounds(100), 0)
			h.expectState(id, StateQueued, ReasonScanning)
			h.expectUnconfirmedCancellation(h.submitAll(mixedBatch[4])[0])
			testutil.RequireEqual(t, "tombstones", h.runRounds(1), 1)

			unrepeated := newRecord("unrepeated", "member-1")
			unrepeated.OrderingKey, unrepeated.IdempotencyKey = "other", ""
			unrepeatedID := h.submitAll(unrepeated)[0]
			testutil.RequireEqual(t, "entries of a record that is known to be new", h.runRounds(3), 1)
			h.expectState(unrepeatedID, StateSaved, "")
			keyed := stateTime(newRecord("keyed", "member-1"), h.getTime())
			keyed.OrderingKey = "other"
			keyedID := h.submitAll(keyed)[0]
			earlyCount := map[string]int{"unopened": 0, "damaged log": 1}[name] // An intact index shows that it is new.
			testutil.RequireEqual(t, "entries of a keyed record during the fault", h.runRounds(3), earlyCount)

			repair()
			testutil.RequireEqual(t, "entries after the repair", h.runRounds(3), 1-earlyCount)
			h.expectState(keyedID, StateSaved, "")
			h.expectState(id, StateSaved, "")
			h.expectInbox(h.chain.Members[1], append(slices.Clone(mixedBatch[2:]), unrepeated, keyed)...)
		})
	}
}

func TestSubmissionBeforeTheFirstViewSurvivesARestartAtACheckpoint(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.replaceStore(h.chain.GetCheckpoint(1))
	h.requireSuccess(h.openWriter())
	h.submitAll(SubmissionInput{IsPublic: true, Body: []byte("a")})
	h.restartMember(h.disk)
	h.expectRound("a")
}
