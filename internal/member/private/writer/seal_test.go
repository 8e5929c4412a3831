package writer

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func (h *harness) expectRefusal(expected error, text string, submissions ...SubmissionInput) {
	h.t.Helper()
	queuedCount := h.writer.GetQueuedCount()
	_, err := h.writer.Submit(submissions)
	refusal, isItemError := errors.AsType[*ItemError](err)
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), text) || !isItemError || refusal.Index != len(submissions)-1 {
		h.t.Fatalf("Submit returns %v, expected %v with %q for the last submission", err, expected, text)
	}
	testutil.RequireEqual(h.t, "queued entries after a refusal", h.writer.GetQueuedCount(), queuedCount)
}

func TestInvalidSubmissionRefusesItsBatch(t *testing.T) {
	t.Parallel()
	h, valid := newHarness(t), newRecord("valid", "member-1")
	h.sendRound()
	h.certifyChange(&ledger.Change{Revoke: []string{"member-2"}})
	h.submitEntry("stored", "")
	h.expectRefusal(ErrInvalidRequest, "either recipients or public", valid, newRecord("secret"))
	h.expectRefusal(ErrInvalidRequest, "either recipients or public", valid, SubmissionInput{IsPublic: true, Recipients: valid.Recipients, Body: valid.Body})
	h.expectRefusal(ErrInvalidRequest, "empty", valid, newPublic("", ""))
	h.expectRefusal(ErrInvalidRequest, "9 recipients", valid, newRecord("a", strings.Split("123456789", "")...))
	h.expectRefusal(ErrInvalidRequest, `"other" is not a member`, valid, newRecord("a", "other"))
	h.expectRefusal(ErrInvalidRequest, `"member-2" is revoked`, valid, newRecord("a", "member-1", "member-2"))
	h.expectRefusal(ErrTooLarge, "limit is 1024", valid, newPublic(strings.Repeat("a", 1025), ""))
	h.expectRefusal(ErrTooLarge, "limit is 65536", valid, newIncompressibleRecord(0, 65537))
	h.expectRefusal(ErrConflict, "another body", valid, newRecord("stored", "member-1"))
	h.expectRefusal(ErrConflict, "another body", valid, newRecord("valid", "member-3"))
}

func TestRecordIsRefusedWithAStaleRoster(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.submitAll(newRecord("earlier", "member-1"))[0]
	h.isBehind = true
	h.expectRefusal(mailbox.ErrBehind, "still members", newRecord("new", "member-1"))
	testutil.RequireEqual(t, "ID of a repetition", h.submitAll(newRecord("earlier", "member-1"))[0], id)
	h.submitEntry("public", "")
	h.writer.isRosterCurrent = func(ledger.Tip) bool { return true }
	h.submitAll(newRecord("new", "member-1"))
	h.expectRefusal(mailbox.ErrBehind, "still members", newRecord("for a stranger", "other"))
}

func TestQueuedRecordFollowsARotation(t *testing.T) {
	t.Parallel()
	large := newIncompressibleRecord(0, 15000)
	for name, submissions := range map[string][]SubmissionInput{"record": {large}, "pack": {large, newRecord("second", "member-1")}} {
		for _, earlierRoundCount := range []int{0, 1} {
			t.Run(fmt.Sprint(name, " after ", earlierRoundCount, " rounds"), func(t *testing.T) {
				h, later := newArchiveHarness(t), newRecord("later", "member-1")
				ids := append(h.submitAll(submissions...), h.submitAll(later)...)
				backup := h.backUpOutbox()
				h.runRounds(earlierRoundCount)
				member, keys := h.chain.NewMember("member-1", 1)
				h.certifyChange(&ledger.Change{Rotate: []ledger.Member{member}}, h.sendRound()[:8*earlierRoundCount]...)
				h.drainQueue()
				// The backup has the entries for the old key, and must find those for the new one.
				for range 2 {
					for index, record := range h.expectInbox(keys, append(submissions, later)...) {
						status := h.expectState(ids[index], StateSaved, "")
						if status.RecordID != record.ID || status.Location.Height != record.Cursor.Height || (status.ID == record.ID) != record.IsPacked {
							t.Fatalf("status %+v differs from record %s at height %d", status.Status, record.ID, record.Cursor.Height)
						}
						testutil.RequireEqual(t, "ID by the record ID", h.expectState(record.ID, StateSaved, "").ID, ids[index])
					}
					h.restartMember(backup)
					testutil.RequireEqual(t, "entries after the restore", h.runRounds(3), 0)
				}
			})
		}
	}
}

func TestUnrelatedChangeKeepsTheEntries(t *testing.T) {
	t.Parallel()
	h, record := newHarness(t), newIncompressibleRecord(0, 15000)
	id := h.submitAll(record)[0]
	h.certifyChange(&ledger.Change{Revoke: []string{"member-2"}}, h.sendRound()...)
	testutil.RequireEqual(t, "remaining rounds", h.drainQueue(), 2)
	testutil.RequireEqual(t, "ID in the inbox", h.expectInbox(h.chain.Members[1], record)[0].ID, id)
}

func TestRevokedRecipientIsReported(t *testing.T) {
	t.Parallel()
	h, record := newHarness(t), newIncompressibleRecord(0, 15000)
	id := h.submitAll(record)[0]
	h.submitEntry("next", "")
	h.certifyChange(&ledger.Change{Revoke: []string{"member-1"}}, h.sendRound()...)
	h.certifyRound(h.expectRound("next")...)
	testutil.RequireEqual(t, "failed submissions", h.writer.GetFailedCount(), 1)
	h.restartMember(h.disk)
	item := h.expectState(id, StateFailed, ReasonRecipientRevoked)
	if string(item.Body) != string(record.Body) || !strings.Contains(item.Detail, "member-1") || h.submitAll(record)[0] != id {
		t.Errorf("the failed record has %d bytes and the detail %q", len(item.Body), item.Detail)
	}
}

func TestRevokedMemberIsRefused(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	savedID, queuedID := h.submitEntry("saved", ""), h.submitAll(newRecord("queued", "member-1"))[0]
	sent := h.sendRound()
	h.view.Membership = mailbox.MembershipRevoked
	h.certifyChange(&ledger.Change{Revoke: []string{"member-0"}}, sent...)
	h.expectState(savedID, StateSaved, "")
	h.expectState(queuedID, StateFailed, ReasonAuthorRevoked)
	h.expectRefusal(ErrRevoked, "revoked", newPublic("new", ""))
	h.expectRefusal(ErrRevoked, "revoked", newRecord("new", "member-1"))
}

func TestPackedBatchIsSavedQuicklyAndYieldsToASingleRecord(t *testing.T) {
	t.Parallel()
	for _, keyCount := range []int{1, 200} {
		h := newArchiveHarness(t)
		var events []SubmissionInput
		for index := range 2000 {
			events = append(events, SubmissionInput{Recipients: []string{"member-1"}, Body: sealtest.GenerateEvent(index), IdempotencyKey: fmt.Sprint(index), OrderingKey: fmt.Sprint(index % keyCount)})
		}
		ids := append(h.submitAll(events[:1000]...), h.submitAll(events[1000:]...)...)
		h.runRounds(1)
		urgentID := h.submitAll(newRecord("urgent", "member-2"))[0]
		h.runRounds(1)
		h.expectState(urgentID, StateSaved, "")
		if roundCount := 2 + h.drainQueue(); roundCount > 22 {
			t.Errorf("%d ordering keys: the batch took %d rounds, expected at most 22", keyCount, roundCount)
		}
		for index, record := range h.expectInbox(h.chain.Members[1], events...) {
			if status := must.Get(h.writer.GetStatus(ids[index])); record.ID != ids[index] || status.Location.Height != record.Cursor.Height || !status.Time.Equal(record.Time) {
				t.Fatalf("record %d has ID %s at height %d, and the status %+v", index, record.ID, record.Cursor.Height, status)
			}
		}
	}
}

func TestPackingKeepsTheOrderOfEachKey(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	var submissions []SubmissionInput
	for index := range 60 {
		next := newRecord(fmt.Sprint(index), fmt.Sprint("member-", 1+h.random.Uint64()%2))
		if index%13 == 0 {
			next = newPublic(fmt.Sprint(index), "")
		}
		next.OrderingKey = fmt.Sprint(h.random.Uint64() % 5)
		submissions = append(submissions, next)
	}
	ids := h.submitAll(submissions...)
	for index := 0; index < len(ids); index += 4 { // the rest of each pack must keep its position
		must.Get(h.writer.Cancel(ids[index]))
	}
	h.drainQueue()
	previous := map[string]Item{}
	for index, id := range ids {
		if index%4 == 0 {
			continue
		}
		item, earlier := h.expectState(id, StateSaved, ""), previous[submissions[index].OrderingKey]
		if item.Location != earlier.Location && item.Location.Height <= earlier.Location.Height {
			t.Fatalf("submission %s is at %+v, and its predecessor %s at %+v", item.Body, item.Location, earlier.Body, earlier.Location)
		}
		previous[submissions[index].OrderingKey] = item
	}
}

func TestSingleSubmissionsLeaveOneWriteToBatches(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.submitAll(newPublic("x", "x"), newPublic("y", "y"))
	for _, payload := range strings.Split("abcdefghi", "") {
		h.submitEntry(payload, payload)
	}
	h.expectRound(strings.Split("abcdefgx", "")...)
}

func TestConcurrentOverlappingBatchesQueueEachRecordOnce(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	var records []SubmissionInput
	for index := range 12 {
		records = append(records, newRecord(fmt.Sprint(index), "member-1"))
	}
	var callers sync.WaitGroup
	firstIDs := make([]ledger.Hash, len(records))
	for index := range records {
		callers.Go(func() { firstIDs[index] = h.submitAll(append(records[:index+1:index+1], records[0])...)[index+1] })
	}
	callers.Wait()
	h.drainQueue()
	received := h.expectInbox(h.chain.Members[1], records...)
	for _, id := range firstIDs {
		testutil.RequireEqual(t, "ID of the first record", id, received[0].ID)
	}
}

func TestRecordIsSealedWithAVerifiedRosterThatIsNotStoredYet(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.isStorePaused = true
	h.certifyChange(&ledger.Change{Revoke: []string{"member-1"}}, h.sendRound()...)
	h.expectRefusal(ErrInvalidRequest, `"member-1" is revoked`, newRecord("a", "member-1"))
}

func TestRevokedMemberGetsTheAnswerOfASavedRequest(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.saveAll(mixedBatch...)
	h.view.Membership = mailbox.MembershipRevoked
	h.sendRound()
	h.certifyChange(&ledger.Change{Revoke: []string{"member-0"}})
	h.expectRepetition(ids, mixedBatch...)
	h.restartMember(memfs.New(2))
	h.expectRefusal(ErrRevoked, "revoked", mixedBatch[2], newRecord("new", "member-1"))
	h.expectRepetition(ids, mixedBatch...)
}
