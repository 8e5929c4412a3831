package writer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func (h *harness) expectInboxesInOrder(records []SubmissionInput, recipientCount int) {
	h.t.Helper()
	for index := range recipientCount {
		keyring := newKeyring(h.chain.Members[index])
		if index == 0 {
			keyring = h.keyring
		}
		h.expectInboxOf(keyring, slices.DeleteFunc(slices.Clone(records), func(record SubmissionInput) bool {
			return !slices.Contains(record.Recipients, fmt.Sprint("member-", index))
		})...)
	}
}

// runLossyRound shuffles the round's entries, and loses a quarter of them to collisions.
func (h *harness) runLossyRound(random *rand.Rand) {
	entries := slices.DeleteFunc(h.sendRound(), func(ledger.Entry) bool { return random.IntN(4) == 0 })
	random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	h.certifyRound(entries...)
}

func TestRecordsWithoutKeyReachEachRecipientInOrder(t *testing.T) {
	t.Parallel()
	const recipientCount = 3
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h, random := newHarnessWithOrderSetting(t, nil), rand.New(rand.NewPCG(seed, 0))
			var records []SubmissionInput
			var ids []ledger.Hash
			for step := range 60 {
				switch action := random.IntN(12); {
				case action < 7:
					batch := make([]SubmissionInput, max(1, random.IntN(9)-5))
					for index := range batch {
						batch[index] = newIncompressibleRecord(byte(4*step+index), 20+random.IntN(1500))
						batch[index].Recipients = nil
						for _, recipient := range random.Perm(recipientCount)[:1+random.IntN(2)] {
							batch[index].Recipients = append(batch[index].Recipients, fmt.Sprint("member-", recipient))
						}
					}
					records, ids = append(records, batch...), append(ids, h.submitAll(batch...)...)
				case action == 7 && len(ids) > 0:
					index := max(0, len(ids)-1-random.IntN(5))
					if _, err := h.writer.Cancel(ids[index]); err == nil {
						records, ids = slices.Delete(records, index, index+1), slices.Delete(ids, index, index+1)
					} else if !errors.Is(err, ErrNotCancellable) {
						t.Fatal(err)
					}
				case action == 8:
					backup := h.backUpOutbox()
					h.runLossyRound(random)
					h.restartMember(backup)
				default:
					h.runLossyRound(random)
				}
			}
			h.drainQueue()
			h.expectInboxesInOrder(records, recipientCount)
		})
	}
}

func TestDefaultOrderSendsToDifferentRecipientsInParallel(t *testing.T) {
	t.Parallel()
	h := newHarnessWithOrderSetting(t, nil)
	ids := h.submitSingly(newPublic("1", ""), newRecord("2", "member-1"), newRecord("3", "member-2"), newRecord("4", "member-1", "member-2"))
	h.expectState(ids[3], StateQueued, ReasonNextRound)
	testutil.RequireEqual(t, "entries of the first round", h.runRounds(1), 4)
	testutil.RequireEqual(t, "further rounds", h.drainQueue(), 0)
}

func TestOnlyPublicEntriesShareTheEmptyKeyByDefault(t *testing.T) {
	t.Parallel()
	h := newHarnessWithOrderSetting(t, nil)
	ids := h.submitSingly(newPublic("1", ""), newPublic("2", ""))
	detail := h.expectState(ids[1], StateQueued, ReasonOrderingKey).Detail
	testutil.RequireEqual(t, "the reason names the remedy", strings.Contains(detail, "Ordering-Key"), true)
	h.submitAll(newRecord("3", "member-1"), newRecord("4", "member-2"))
	h.submitAll(SubmissionInput{Recipients: []string{"member-0"}, Body: []byte("end of the file"), IsBatchItem: true})
	testutil.RequireEqual(t, "entries of the first round", h.runRounds(1), 4)
	testutil.RequireEqual(t, "further rounds", h.drainQueue(), 1)
}

func TestOrderedStreamWithoutKeyBuildsNoBacklog(t *testing.T) {
	t.Parallel()
	for recipientCount, size := range map[int]int{1: 1024, 3: 600} {
		h := newHarnessWithOrderSetting(t, nil)
		var records []SubmissionInput
		var ids []ledger.Hash
		for round := range 12 {
			earlierIDs := ids
			for range 4 + round%2 {
				record := newIncompressibleRecord(byte(len(ids)), size)
				record.Recipients = []string{fmt.Sprint("member-", len(ids)%recipientCount)}
				records, ids = append(records, record), append(ids, h.submitAll(record)...)
			}
			h.runRounds(1)
			for _, id := range earlierIDs {
				testutil.RequireEqual(t, "record ID", h.expectState(id, StateSaved, "").RecordID, id)
			}
		}
		h.drainQueue()
		h.expectInboxesInOrder(records, recipientCount)
	}
}

func TestPackOvertakesNoRecordOfEitherRecipient(t *testing.T) {
	t.Parallel()
	for _, recipient := range []string{"member-1", "member-2"} {
		h, both := newHarnessWithOrderSetting(t, nil), []string{"member-1", "member-2"}
		records := []SubmissionInput{newRecord("0", both...), newRecord("1", both...), newRecord("2", recipient), newRecord("3", both...)}
		h.submitSingly(records...)
		testutil.RequireEqual(t, "rounds", h.drainQueue(), 1)
		h.expectInboxesInOrder(records, 3)
	}
}

// Records 0, 20 and 40 compress each other. Without record 20, the others need more entries.
func TestCancellationsKeepTheOrderOfASplitPack(t *testing.T) {
	t.Parallel()
	h, attachment := newArchiveHarness(t), newIncompressibleRecord(255, 6000).Body
	var records []SubmissionInput
	for index := range 70 {
		records = append(records, newIncompressibleRecord(byte(index), 1004))
		if index%20 == 0 && index <= 40 {
			records[index] = newRecord(fmt.Sprintf("%03d %s", index, attachment), "member-1")
		}
	}
	ids := h.submitAll(records...)
	for _, index := range []int{20, 5} {
		must.Get(h.writer.Cancel(ids[index]))
		h.advanceWriter()
		records = slices.Delete(records, index, index+1)
	}
	testutil.RequireEqual(t, "queued records and tombstones", h.writer.GetQueuedCount(), 70)
	h.drainQueue()
	h.expectInbox(h.chain.Members[1], records...)
}
