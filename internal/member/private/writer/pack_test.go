package writer

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func newStreamRecord(seed, size int, orderingKey string, recipients ...string) SubmissionInput {
	record := newIncompressibleRecord(byte(seed), size)
	record.OrderingKey, record.Recipients = orderingKey, append(record.Recipients, recipients...)
	return record
}

func (h *harness) submitSingly(submissions ...SubmissionInput) (ids []ledger.Hash) {
	h.t.Helper()
	for _, submission := range submissions {
		ids = append(ids, h.submitAll(submission)...)
	}
	return ids
}

func newUnorderedHarness(t *testing.T) *harness { return newHarnessWithOrderSetting(t, new(false)) }

func newHarnessWithOrderSetting(t *testing.T, orderSetting *bool) *harness {
	h := newArchiveHarness(t)
	h.orderSetting = orderSetting
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	return h
}

func TestStreamOfSingleRecordsBuildsNoBacklog(t *testing.T) {
	t.Parallel()
	for name, newSubmission := range map[string]func(index int) SubmissionInput{
		"one key": func(index int) SubmissionInput { return newStreamRecord(index, 1024, "key") },
		"no key":  func(index int) SubmissionInput { return newStreamRecord(index, 1024, "") },
		"no key, varying recipients": func(index int) SubmissionInput {
			return newStreamRecord(index, 600, "", fmt.Sprint("member-", index%3))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarnessWithOrderSetting(t, nil)
			if newSubmission(0).OrderingKey == "" {
				h = newUnorderedHarness(t)
			}
			var submissions []SubmissionInput
			var ids []ledger.Hash
			for round := range 12 {
				earlierIDs := ids
				for range 4 + round%2 {
					submissions = append(submissions, newSubmission(len(ids)))
					ids = append(ids, h.submitAll(submissions[len(ids)])...)
				}
				h.runRounds(1)
				for _, id := range earlierIDs {
					testutil.RequireEqual(t, "record ID", h.expectState(id, StateSaved, "").RecordID, id)
				}
			}
			if h.drainQueue(); submissions[0].OrderingKey != "" {
				h.expectInbox(h.chain.Members[1], submissions...)
			}
		})
	}
}

func TestSettingLeavesOnlySingleSealedRecordsUnordered(t *testing.T) {
	t.Parallel()
	h := newUnorderedHarness(t)
	h.submitSingly(newPublic("1", ""), newPublic("2", ""))
	h.submitAll(newRecord("3", "member-1"), newRecord("4", "member-2"))
	h.submitAll(SubmissionInput{Recipients: []string{"member-1"}, Body: []byte("end of the file"), IsBatchItem: true})
	h.submitSingly(newRecord("5", "member-1"), newRecord("6", "member-2"))
	testutil.RequireEqual(t, "entries of the first round", h.runRounds(1), 6)
	testutil.RequireEqual(t, "further rounds", h.drainQueue(), 1)
}

func TestPackingPassesNoRecordWithOtherRecipients(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	records := []SubmissionInput{newRecord("0", "member-1"), newRecord("1", "member-1"), newRecord("2", "member-1"), newRecord("3", "member-1", "member-2"), newRecord("4", "member-1")}
	h.submitSingly(records...)
	testutil.RequireEqual(t, "rounds", h.drainQueue(), 3)
	h.expectInbox(h.chain.Members[1], records...)
	h.expectInbox(h.chain.Members[2], records[3])
}

func TestMergedRecordsShareNoCompression(t *testing.T) {
	t.Parallel()
	var entryCounts []int
	for _, seedStep := range []int{0, 1} {
		h := newArchiveHarness(t)
		for index := range 5 {
			record := newStreamRecord(index*seedStep, 1000, "key")
			record.IdempotencyKey = ""
			h.submitAll(record)
		}
		entryCounts = append(entryCounts, h.runRounds(2))
		testutil.RequireEqual(t, "queued entries", h.writer.GetQueuedCount(), 0)
	}
	testutil.RequireEqual(t, "entries of equal bodies", entryCounts[0], entryCounts[1])
}

func TestMergedRecordsAreFoundAfterARestore(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	records := []SubmissionInput{newRecord("0", "member-1"), newRecord("1", "member-1"), newRecord("2", "member-1"), newRecord("cancelled", "member-1")}
	ids := h.submitSingly(records...)
	backup := h.backUpOutbox()
	must.Get(h.writer.Cancel(ids[3]))
	testutil.RequireEqual(t, "entries of the pack and the tombstone", h.runRounds(3), 2)
	for _, disk := range []*memfs.FS{backup, memfs.New(2)} {
		h.loseDerivedData(nil)
		h.restartMember(disk)
		h.expectRepetition(ids[:3], records[:3]...)
		testutil.RequireEqual(t, "ID of the cancelled record", h.expectState(h.submitAll(records[3])[0], StateCancelled, "").ID, ids[3])
	}
	h.expectInbox(h.chain.Members[1], records[:3]...)
}

func TestPackingReleasesNoHeldRecord(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	var ids []ledger.Hash
	h.view.NextRound += 5
	for index := range 60 {
		h.view.NextRound += uint64(index % 3 / 2)
		h.advanceWriter()
		ids = append(ids, h.submitAll(newRecord(fmt.Sprint(index), "member-1"))...)
	}
	h.runRounds(9) // After the first round, the rule releases 3.6 records a round, and a small roster 0.6 more.
	h.expectState(ids[15], StateSaved, "")
	h.expectState(ids[38], StateQueued, ReasonOrderingKey)
	h.drainQueue()
	testutil.RequireEqual(t, "single requests", len(h.writer.queue.singles), 0)
}

func TestMergeAndTakeExcludeEachOther(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	var records []SubmissionInput
	for index := range 150 {
		records = append(records, newStreamRecord(index, 100, "key"))
	}
	tip := h.chain.Tip // runRounds changes it
	h.writer.intake.getCurrentTip = func() (ledger.Tip, error) { return tip, nil }
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		h.submitSingly(records...)
	}()
	entryCount := 0
	for !isDone.Load() || h.writer.GetQueuedCount() > 0 {
		entryCount += h.runRounds(1)
	}
	entryIDs := map[ledger.Hash]bool{}
	for _, record := range h.expectInbox(h.chain.Members[1], records...) {
		for _, id := range record.EntryIDs {
			entryIDs[id] = true
		}
	}
	testutil.RequireEqual(t, "entries in the ledger", entryCount, len(entryIDs))
}

func TestRotatedEntrySecretChangesOnlyLaterPackedIDs(t *testing.T) {
	t.Parallel()
	h, later := newArchiveHarness(t), []SubmissionInput{newRecord("d", "member-1"), newRecord("e", "member-1")}
	queuedIDs, unrotatedIDs := h.submitAll(mixedBatch[2:]...), newArchiveHarness(t).submitAll(later...)
	member, keys := h.chain.NewMember("member-0", 1)
	keys.EntrySecret = [32]byte{9}
	h.sendRound()
	h.chain.CommitBlock(ledgertest.BuildBlock(h.chain.Tip, 2, nil, h.chain.SignChange(h.chain.Tip.Configuration, &ledger.Change{Rotate: []ledger.Member{member}})))
	h.requireSuccess(h.keyring.Rotate(newKeyring(keys)))
	h.restartMember(h.disk)
	testutil.RequireEqual(t, "the retired secret gives the ID", h.saveAll(later...)[0] == unrotatedIDs[0], false)
	testutil.RequireEqual(t, "ID of a queued record", h.expectInbox(h.chain.Members[1], slices.Concat(mixedBatch[2:], later)...)[0].ID, queuedIDs[0])
}
