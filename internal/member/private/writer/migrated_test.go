package writer

import (
	"encoding/json"
	"testing"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// migratedSubmissions are those of testdata/v1/log, which the release of format version 1
// wrote. The first two are saved, and so is one of the two entries of the third.
var migratedSubmissions = []SubmissionInput{
	newPublic("saved entry", ""), newRecord("saved record", "member-1"),
	{Recipients: []string{"member-1"}, Body: newIncompressibleRecord(0, 1000).Body, IdempotencyKey: "partly saved"},
	newPublic("queued entry", ""), newRecord("to member-1 and member-2", "member-1", "member-2"), newRecord("to member-3", "member-3"),
}

// upgradeMember continues the chain of testdata/v1, in which change is saved first.
func (h *harness) upgradeMember(change *ledger.Change) []ledger.Hash {
	var fixture struct {
		IDs     []ledger.Hash
		Entries []ledger.Entry
	}
	h.requireSuccess(json.Unmarshal([]byte(testutil.ReadFile(h.t, "testdata/v1/chain.json")), &fixture))
	h.chain.Version2Height = h.chain.Tip.Height + uint64(len(fixture.Entries))
	for _, entry := range fixture.Entries {
		h.sendRound()
		h.certifyRound(entry)
	}
	h.certifyChange(change, h.sendRound()...)
	disk := memfs.New(1)
	h.requireSuccess(vfs.WriteFile(disk, "log", []byte(testutil.ReadFile(h.t, "testdata/v1/log"))))
	h.sentDisk = memfs.New(1)
	h.restartMember(disk)
	return fixture.IDs
}

func (h *harness) expectMigratedList(ids []ledger.Hash) {
	h.t.Helper()
	items := h.listAllPages(Filter{})
	testutil.RequireEqual(h.t, "listed submissions", len(items), len(ids))
	for index, item := range items {
		if expected := migratedSubmissions[index]; item.ID != ids[index] || string(item.Body) != string(expected.Body) || item.IsPublic != expected.IsPublic {
			h.t.Fatalf("item %d is %+v with the body %.30q", index, item.Status, item.Body)
		}
	}
}

func TestMigratedOutboxSendsWhatWasQueued(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.upgradeMember(nil)
	h.expectMigratedList(ids)
	testutil.RequireEqual(t, "remaining entries", h.runRounds(10), 5) // The partly saved record is sealed again.
	h.restartMember(h.disk)
	h.expectRepetition(ids, migratedSubmissions...)
	h.expectMigratedList(ids)
	received := h.expectInbox(h.chain.Members[1], migratedSubmissions[1], migratedSubmissions[2], migratedSubmissions[4])
	testutil.RequireEqual(t, "ID of a queued record", received[2].ID, h.expectState(ids[4], StateSaved, "").RecordID)
	testutil.RequireEqual(t, "time of a saved record", h.expectState(ids[1], StateSaved, "").Time, received[0].Time)
}

func TestMigratedRecordFollowsKeyChanges(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	member, keys := h.chain.NewMember("member-2", 1)
	ids := h.upgradeMember(&ledger.Change{Rotate: []ledger.Member{member}, Revoke: []string{"member-3"}})
	h.drainQueue()
	h.expectInbox(keys, migratedSubmissions[4])
	h.expectInbox(h.chain.Members[1], migratedSubmissions[1], migratedSubmissions[2], migratedSubmissions[4])
	h.expectState(ids[5], StateFailed, ReasonRecipientRevoked)
	h.expectMigratedList(ids)
}

func TestCancelledMigratedRecordStaysReadable(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.upgradeMember(nil)
	_, err := h.writer.Cancel(ids[5])
	h.requireSuccess(err)
	h.drainQueue()
	h.restartMember(h.disk)
	h.submitAll(migratedSubmissions[5]) // compacts the log
	h.expectInbox(h.chain.Members[3])
	h.expectMigratedList(ids)
}

// newHarnessWithLostVersion1Outbox also returns the IDs of migratedSubmissions.
func newHarnessWithLostVersion1Outbox(t *testing.T, retainBlocks uint64) (*harness, []ledger.Hash) {
	h := newArchiveHarness(t)
	h.chain = h.chain.NewChain()
	h.chain.Version1Height = 3
	h.chain.AppendBlock()
	h.loseDerivedData(nil)
	h.disk = memfs.New(1)
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	rotated, _ := h.chain.NewMember("member-1", 1)
	ids := h.upgradeMember(&ledger.Change{Rotate: []ledger.Member{rotated}})
	h.retainBlocks = retainBlocks
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(2))
	if retainBlocks > 0 {
		h.pruneBlocks()
	}
	return h, ids
}

func TestRecordOfVersion1IsSavedOnceAfterALostDisk(t *testing.T) {
	t.Parallel()
	for _, retainBlocks := range []uint64{0, 2} {
		h, ids := newHarnessWithLostVersion1Outbox(t, retainBlocks)
		h.expectRepetition(ids[:2], migratedSubmissions[:2]...)
		h.restartMember(h.disk)
		h.expectMigratedList(ids[:2])
	}
}

func TestRecordOfVersion1IsRefusedOnceItsBlocksHaveExpired(t *testing.T) {
	t.Parallel()
	h, _ := newHarnessWithLostVersion1Outbox(t, 2)
	h.skipRounds(2*24*3600, true)
	h.pruneBlocks()
	h.restartMember(h.disk)
	h.expectRefusal(ErrUnverifiable, "pruned", stateTime(migratedSubmissions[1], h.chain.Genesis.Configuration.RoundStart(1)))
}

// The test is serial because it replaces canReproduceVersion1.
func TestOtherCompressorMakesThePastOfVersion1Unknown(t *testing.T) {
	h, _ := newHarnessWithLostVersion1Outbox(t, 0)
	h.submitAll(mixedBatch[2])
	original := canReproduceVersion1
	t.Cleanup(func() { canReproduceVersion1 = original })
	canReproduceVersion1 = func() bool { return false }
	h.expectRefusal(ErrUnverifiable, "may lack", mixedBatch[3])
}
