package writer

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var historyCount = flag.Uint64("history-count", 60, "number of random histories in TestRandomHistoriesDeliverEachRecordOnce")

func getHistoryCount() uint64 {
	if testing.Short() {
		return min(*historyCount, 4)
	}
	return *historyCount
}

func (h *harness) expectNotCancellable(id ledger.Hash, text string) {
	h.t.Helper()
	_, err := h.writer.Cancel(id)
	testutil.RequireErrorContains(h.t, err, text)
	testutil.RequireEqual(h.t, "match of ErrNotCancellable", errors.Is(err, ErrNotCancellable), true)
}

func TestCancelNeedsProofThatNothingIsSaved(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.submitEntry("collides", "")
	h.expectRound("collides")
	h.expectUnconfirmedCancellation(id)
	h.view.BarrierRound = 2
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.expectUnconfirmedCancellation(id)
	h.certifyRound()
	for range 2 {
		testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(id)).State, StateCancelled)
	}
	h.expectState(h.submitEntry("collides", ""), StateCancelled, "")
	testutil.RequireEqual(t, "queued tombstones", h.writer.GetQueuedCount(), 1)
	testutil.RequireEqual(t, "tombstones", h.runRounds(1), 1)

	id = h.submitAll(newIncompressibleRecord(0, 10000))[0]
	h.runRounds(1)
	h.expectNotCancellable(id, "some of the entries")
	testutil.RequireEqual(t, "rounds after the refusal", h.drainQueue(), 1)
	h.expectNotCancellable(id, "in block 5")
}

func TestCancellationDuringAnAttemptPreventsLaterAttempts(t *testing.T) {
	t.Parallel()
	for certifiedCount := range 3 {
		for _, isRestarted := range []bool{false, true} {
			h := newArchiveHarness(t)
			records := []SubmissionInput{newIncompressibleRecord(0, 500), newIncompressibleRecord(1, 500)}
			id := h.submitAll(records...)[0]
			entries := h.sendRound()
			testutil.RequireEqual(t, "entry count of the pack", len(entries), 2)
			h.expectUnconfirmedCancellation(id)
			h.expectState(id, StateSubmitted, ReasonCancelling)
			if certifiedCount > 0 {
				h.appendBlock(h.view.NextRound-1, entries[:certifiedCount]...)
			}
			if isRestarted {
				h.disk.(*memfs.FS).LosePower()
				h.restartMember(h.disk)
			}
			h.skipRounds(8, true)
			h.runRounds(60)
			expected := StateSaved
			if certifiedCount == 0 {
				expected, records = StateCancelled, records[1:]
			}
			h.expectState(id, expected, "")
			h.expectInbox(h.chain.Members[1], records...)
		}
	}
}

// cancelDuringPartialAttempt submits a record of 14 entries, and cancels it while the returned 8 are in flight.
func (h *harness) cancelDuringPartialAttempt() (record SubmissionInput, id ledger.Hash, entries []ledger.Entry) {
	record = newIncompressibleRecord(0, 10000)
	id = h.submitAll(record)[0]
	entries = h.sendRound()
	h.expectUnconfirmedCancellation(id)
	return record, id, entries
}

func TestPartlySavedRecordIsCompletedDespiteAStoredCancellation(t *testing.T) {
	t.Parallel()
	for name, interruptMember := range map[string]func(h *harness, backup *memfs.FS){
		"no interruption": func(*harness, *memfs.FS) {},
		"absence":         func(h *harness, _ *memfs.FS) { h.skipRounds(8, false) },
		"restore":         func(h *harness, backup *memfs.FS) { h.restartMember(backup) },
		"power loss": func(h *harness, _ *memfs.FS) {
			h.disk.(*memfs.FS).LosePower()
			h.restartMember(h.disk)
		},
		"restore and rotation": func(h *harness, backup *memfs.FS) {
			h.rotateKeyFile()
			h.restartMember(backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newArchiveHarness(t)
			record, id, entries := h.cancelDuringPartialAttempt()
			backup := h.backUpOutbox()
			h.certifyRound(entries...)
			interruptMember(h, backup)
			if _, err := h.writer.Cancel(id); err == nil {
				t.Fatal("Cancel succeeds although 8 entries are saved")
			}
			h.runRounds(60)
			h.expectState(id, StateSaved, "")
			h.expectInbox(h.chain.Members[1], record)
		})
	}
}

func TestTombstonesWaitForTheOutcomeOfAPartialAttempt(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	_, id, entries := h.cancelDuringPartialAttempt()
	testutil.RequireEqual(t, "entries before the block of the attempt", len(h.sendRound()), 0)
	h.appendBlock(h.view.NextRound-2, entries...)
	h.advanceWriter()
	h.expectNotCancellable(id, "some of the entries")
	testutil.RequireEqual(t, "remaining entries", h.runRounds(10), 6)
}

// Another process may have confirmed the cancellation whose tombstone is saved.
func TestSavedTombstoneCancelsAPartlySavedRecord(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	_, id, entries := h.cancelDuringPartialAttempt()
	h.certifyRound(append(entries, h.deriveTombstone(id))...)
	h.runRounds(10)
	h.expectState(id, StateCancelled, "")
	h.expectInbox(h.chain.Members[1])
}

func TestBlockDuringAStatusReadConfirmsNoVoidCancellation(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.submitAll(newIncompressibleRecord(0, 10000))[0]
	entries := h.sendRound()
	h.expectUnconfirmedCancellation(id)
	h.writer.queue.setStage(h.writer.queue.requests[1], stageUnchecked) // Only then a status needs a lookup.
	getCurrentTip := h.writer.tracker.getCurrentTip
	h.writer.tracker.getCurrentTip = func() (ledger.Tip, error) {
		h.writer.tracker.getCurrentTip = getCurrentTip
		h.certifyRound(entries...)
		entries = nil
		return getCurrentTip()
	}
	if status := must.Get(h.writer.GetStatus(id)); status.State == StateCancelled || len(entries) > 0 {
		t.Fatalf("state is %s with %d entries in flight, expected a pending state and none", status.State, len(entries))
	}
	h.drainQueue()
	h.expectState(id, StateSaved, "")
}

func TestTombstoneIsUnlinkableToThatOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	stored := must.Get(h.writer.outbox.FindRequest(h.submitEntry("a", "")))
	must.Get(h.writer.Cancel(stored.ID))
	earlier, tagged := h.deriveUntaggedTombstone(computeTombstoneKey(&stored.Submission, false)), h.sendRound()[0]
	testutil.RequireEqual(t, "isOwnTombstone", h.writer.coverage.keys.isOwnTombstone(tagged), true)
	if tagged.PublicKey == earlier.PublicKey || bytes.Contains(earlier.Payload, tagged.Payload[500:516]) {
		t.Error("both tombstones share their public key or a part of their payload")
	}
}

func TestEveryFormatOfATombstoneCancelsARepetition(t *testing.T) {
	t.Parallel()
	for _, isTagged := range []bool{false, true} {
		h := newEarlierReleaseHarness(t, 2)
		stored := must.Get(h.writer.outbox.FindRequest(h.submitEntry("a", "")))
		tombstone := h.deriveUntaggedTombstone(computeTombstoneKey(&stored.Submission, false))
		if isTagged {
			tombstone = h.deriveTombstone(stored.ID)
		}
		h.sendRound()
		h.certifyRound(tombstone)
		h.restartMember(memfs.New(2))
		h.expectFinalRepetition(newPublic("a", ""), StateCancelled)
	}
}

func TestTombstoneOfTheThirdReleaseIsDerived(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	item := must.Get(h.writer.outbox.FindRequest(h.submitEntry("a", "")))
	keys, key := h.writer.coverage.keys, computeTombstoneKey(&item.Submission, false)
	info := ledger.ComputeHash("tombstone", keys.ledgerID[:], key[:]) // the derivation of commit 359ac9d
	material := must.Get(hkdf.Expand(sha256.New, keys.secrets[0][:], string(info[:]), randomEntrySize))
	testutil.RequireEqual(t, "entry ID", h.deriveUntaggedTombstone(key).ID(), newEntry([32]byte(material), material[32:]).ID)
}

func TestUnconfirmedCancellationOutlastsTheBlockOfItsTombstone(t *testing.T) {
	t.Parallel()
	h := newPruningHarness(t)
	id := h.submitAll(mixedBatch[2])[0]
	h.skipRounds(1, false)
	h.expectUnconfirmedCancellation(id)
	for range 10 { // The missed rounds prevent the confirmation.
		h.runRounds(2)
		h.skipRounds(1, false)
	}
	for range 2 { // Each process rewrites the log.
		h.requireSuccess(h.sent.Close())
		h.restartMember(h.disk)
	}
	h.runRounds(60)
	h.expectState(id, StateCancelled, "")
	h.expectInbox(h.chain.Members[1])
}

func TestCancellationSurvivesPowerLossAndARestoredBackup(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.submitAll(mixedBatch...)
	backup := h.backUpOutbox()
	cancelledIndexes := []int{0, 1, 3}
	for _, index := range cancelledIndexes {
		must.Get(h.writer.Cancel(ids[index]))
	}
	h.disk.(*memfs.FS).LosePower()
	for _, disk := range []*memfs.FS{h.disk.(*memfs.FS), backup} {
		h.restartMember(disk)
		h.runRounds(10)
		for _, index := range cancelledIndexes {
			testutil.RequireEqual(t, "body", string(h.expectState(ids[index], StateCancelled, "").Body), string(mixedBatch[index].Body))
		}
		h.expectInbox(h.chain.Members[2])
		testutil.RequireEqual(t, "ID after repacking", h.expectInbox(h.chain.Members[1], mixedBatch[2], mixedBatch[4])[1].ID, ids[4])
		h.expectState(ids[4], StateSaved, "")
	}
}

func TestFailedCancellationNeverHidesASavedEntry(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id, disk := h.submitEntry("a", ""), h.disk.(*memfs.FS)
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		switch call.Operation {
		case memfs.OperationSync:
			return memfs.FaultApplied
		case memfs.OperationTruncate:
			return memfs.FaultLost
		}
		return memfs.FaultNone
	})
	if _, err := h.writer.Cancel(id); err == nil || h.writer.Advance(h.view) == nil || len(h.writer.plan.prepared) > 0 {
		t.Fatalf("Cancel returns %v and %d attempts are offered, expected errors and none", err, len(h.writer.plan.prepared))
	}
	disk.SetInjector(nil)
	h.advanceWriter()
	afterRepair := h.backUpOutbox()
	h.certifyRound(h.expectRound("a")...)
	afterRepair.LosePower()
	h.restartMember(afterRepair)
	h.expectState(id, StateSaved, "")
}

func TestCancelAndTakeExcludeEachOther(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.view.Admission.Allowance = 1
	for index := range 100 {
		id := h.submitEntry(fmt.Sprint(index), "")
		var cancelErr error
		var canceller sync.WaitGroup
		isStarted := make(chan struct{})
		canceller.Go(func() {
			close(isStarted)
			_, cancelErr = h.writer.Cancel(id)
		})
		<-isStarted
		for range index { // varies which call comes first
			new(mailbox.Mailbox).Take(1, h.view.ComputeKeysDigest(), 1, new(mailbox.Ciphertexts))
		}
		sent := h.sendRound()
		canceller.Wait()
		if isSent := len(sent) > 0 && sent[0].ID() == id; isSent == (cancelErr == nil) {
			t.Fatalf("entry %d: isSent = %t, and Cancel returns %v", index, isSent, cancelErr)
		}
		h.certifyRound(sent...)
	}
}

// TestRandomHistoriesDeliverEachRecordOnce mixes packs, cancellations, collisions, void
// rounds, rotations of the recipient, power losses and restored backups.
func TestRandomHistoriesDeliverEachRecordOnce(t *testing.T) {
	t.Parallel()
	for seed := range getHistoryCount() {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			for _, isPostedSingly := range []bool{false, true} {
				runRandomHistory(newHarnessOn(t, memfs.New(seed), memfs.New(seed)), rand.New(rand.NewPCG(seed, 0)), isPostedSingly)
			}
		})
	}
}

func runRandomHistory(h *harness, generator *rand.Rand, isPostedSingly bool) {
	var expected []SubmissionInput
	recipientKeys, backup := newKeyring(h.chain.Members[1]), h.backUpOutbox()
	for step := range 40 {
		var change *ledger.Change
		switch generator.IntN(10) {
		case 0, 1, 2, 3:
			count := 1 + generator.IntN(4)
			for index := range count {
				expected = append(expected, newIncompressibleRecord(byte(4*step+index), 20+generator.IntN(1500)))
			}
			if added := expected[len(expected)-count:]; isPostedSingly {
				h.submitSingly(added...)
			} else {
				h.submitAll(added...)
			}
		case 4, 5:
			if index := len(expected) - 1 - generator.IntN(4); index >= 0 {
				if _, err := h.writer.Cancel(h.submitAll(expected[index])[0]); err == nil {
					expected, backup = slices.Delete(expected, index, index+1), h.backUpOutbox()
				}
			}
		case 6:
			member, keys := h.chain.NewMember("member-1", step+1)
			change = &ledger.Change{Rotate: []ledger.Member{member}}
			recipientKeys.SigningKeys, recipientKeys.SealKeys = append(recipientKeys.SigningKeys, keys.SigningKey), append(recipientKeys.SealKeys, keys.SealKey)
		case 7:
			h.disk.(*memfs.FS).LosePower()
			h.restartMember(h.disk)
		case 8:
			h.loseDerivedData(nil)
			h.isStorePaused = generator.IntN(2) == 0
			h.restartMember(backup.Clone())
			h.submitAll(expected...)
			h.isStorePaused = false
		case 9:
			h.sendRound()
		}
		h.certifyChange(change, slices.DeleteFunc(h.sendRound(), func(ledger.Entry) bool { return generator.IntN(4) == 0 })...)
	}
	h.drainQueue()
	ids := h.submitAll(expected...)
	for index, record := range h.expectInboxOf(recipientKeys, expected...) {
		if status := h.expectState(ids[index], StateSaved, ""); status.RecordID != record.ID || status.Location.Height != record.Cursor.Height {
			h.t.Fatalf("record %d has ID %s at height %d, and the status %+v", index, record.ID, record.Cursor.Height, status.Status)
		}
	}
}
