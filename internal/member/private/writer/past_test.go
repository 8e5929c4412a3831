package writer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const roundsPerDay = 24 * 3600

// changeOwnKey gives the member new keys and a new entry secret while it is stopped. Unless
// isReplaced is set, the key file keeps the previous ones. The writer must be reopened afterwards.
func (h *harness) changeOwnKey(isReplaced bool) {
	member, keys := h.chain.NewMember("member-0", int(h.chain.Tip.Height))
	keys.EntrySecret = member.SealKey
	change := &ledger.Change{Rotate: []ledger.Member{member}}
	if isReplaced {
		h.keyring, change.Replace = newKeyring(keys), []string{member.Name}
	} else {
		h.requireSuccess(h.keyring.Rotate(newKeyring(keys)))
	}
	h.appendChange(change)
}

// newPruningHarness returns a harness with an archive, whose ledger copy retains 4 blocks.
func newPruningHarness(t *testing.T) *harness {
	h := newArchiveHarness(t)
	h.retainBlocks = 4
	h.loseDerivedData(nil)
	h.restartMember(h.disk)
	return h
}

func TestReplacedKeyFileLeavesStoredRequestsUnverifiable(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.submitAll(mixedBatch[2:4]...)
	backup := h.backUpOutbox()
	must.Get(h.writer.Cancel(ids[0])) // ids[1] is saved in other entries
	h.runRounds(4)
	h.changeOwnKey(true)
	h.loseDerivedData(nil)
	h.restartInPause(backup)
	h.expectNotCancellable(ids[1], "entry secret")
	h.resumeRounds()
	for _, id := range ids {
		h.expectState(id, StateUnverifiable, ReasonKeyFileReplaced)
	}
	h.expectInbox(h.chain.Members[1], mixedBatch[3])
}

func TestUnconfirmedCancellationSurvivesAKeyChange(t *testing.T) {
	t.Parallel()
	for isReplaced, expected := range map[bool]State{false: StateCancelled, true: StateUnverifiable} {
		h := newArchiveHarness(t)
		id := h.submitAll(mixedBatch[2])[0]
		h.restartInPause(h.disk)
		h.expectUnconfirmedCancellation(id)
		h.changeOwnKey(isReplaced)
		h.restartMember(h.disk)
		h.runRounds(20)
		testutil.RequireEqual(t, "state", must.Get(h.writer.GetStatus(id)).State, expected)
		h.expectInbox(h.chain.Members[1])
	}
}

func TestRestoredOutboxSendsNothingWhoseTombstoneMayBePruned(t *testing.T) {
	t.Parallel()
	for _, delayRounds := range []int{0, 2 * roundsPerDay} {
		h := newPruningHarness(t)
		queuedID, repeated := h.submitAll(mixedBatch[2])[0], stateTime(mixedBatch[3], h.getTime())
		backup := h.backUpOutbox()
		must.Get(h.writer.Cancel(queuedID))
		must.Get(h.writer.Cancel(h.submitAll(repeated)[0]))
		h.runRounds(3)
		h.pruneBlocks()
		h.skipRounds(delayRounds, true)
		h.requireSuccess(h.sent.Close())
		h.restartMember(backup)
		h.expectRefusal(ErrUnverifiable, "pruned", repeated)
		testutil.RequireEqual(t, "entries after the restore", h.runRounds(40), 0)
		h.expectState(queuedID, StateUnverifiable, ReasonLedgerPruned)
	}
}

func TestMissingPrunedIndexMakesThePastUnknown(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	must.Get(h.writer.Cancel(h.submitAll(mixedBatch[2])[0]))
	h.runRounds(2)
	h.retainBlocks = 4
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(2))
	h.pruneBlocks()
	h.removeIndex(h.disk, prunedDirectoryName)
	for range 2 { // The second start finds an index of later blocks.
		h.requireSuccess(h.sent.Close())
		h.restartMember(h.disk)
		h.expectRefusal(ErrUnverifiable, "pruned", mixedBatch[2])
		h.pruneBlocks()
	}
}

func TestCancellationWithUnknownPastStopsAllAttempts(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.runRounds(2)
	h.restartBehind(memfs.New(2))
	id := h.submitAll(mixedBatch[2])[0]
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.isStorePaused = false
	h.restartInPause(h.disk)
	h.expectNotCancellable(id, "pruned")
	h.resumeRounds()
	h.expectState(id, StateUnverifiable, ReasonLedgerPruned)
	h.expectRefusal(ErrUnverifiable, "state the time", mixedBatch[3])
	h.expectRefusal(ErrUnverifiable, "the stated time of its first submission is not over 1m0s after", stateTime(mixedBatch[3], h.getTime()))
	h.runRounds(30)
	id = h.submitAll(stateTime(mixedBatch[3], h.getTime()))[0]
	testutil.RequireEqual(t, "state", must.Get(h.writer.Cancel(id)).State, StateCancelled)
	h.runRounds(3)
	h.expectInbox(h.chain.Members[1])
}

func TestEveryCancellationGetsItsTombstone(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.maxQueuedEntries = 3
	h.restartMember(h.disk)
	batches := [][]SubmissionInput{mixedBatch[:2], mixedBatch[2:]}
	for _, batch := range batches {
		for _, id := range h.submitAll(batch...) {
			must.Get(h.writer.Cancel(id))
		}
	}
	_, fullErr := h.writer.Submit([]SubmissionInput{newPublic("beyond the limit", "")})
	testutil.RequireEqual(t, "tombstones", h.runRounds(10), len(mixedBatch))
	testutil.RequireEqual(t, "match of ErrFull", errors.Is(fullErr, ErrFull), true)
	h.restartMember(memfs.New(2))
	for _, batch := range batches {
		for _, id := range h.submitAll(batch...) {
			h.expectState(id, StateCancelled, "")
		}
		testutil.RequireEqual(t, "entries after the repetition", h.runRounds(2), 0)
	}
}

func TestRepetitionBeforeTheCatchUpIsFoundUnderARetiredSecret(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	entry := stateTime(mixedBatch[0], h.getTime())
	savedID := h.saveAll(entry)[0]
	h.runRounds(20)
	h.view.NextRound += 2 * roundsPerDay
	h.changeOwnKey(false)
	h.retainBlocks, h.isStorePaused, h.gapHeight = 4, true, h.chain.Tip.Height
	h.loseDerivedData(nil)
	h.restartInPause(memfs.New(2))
	id := h.submitAll(entry)[0]
	for index, block := range h.chain.Blocks[:20] { // the catch-up prunes them before it ends
		h.requireSuccess(h.store.Append(block, h.chain.Tips[index]))
		h.advanceWriter()
	}
	h.isStorePaused = false
	h.resumeRounds()
	testutil.RequireEqual(t, "ID in the ledger", h.expectState(id, StateSaved, "").RecordID, savedID)
}

func TestRestoredEntryIsFoundUnderALaterSecret(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.submitAll(mixedBatch[0])[0]
	backup := h.backUpOutbox()
	stored := must.Get(h.writer.outbox.ReadRequest(1))
	stored.SeedInput, stored.Progress.CheckedSecretID = nil, 0
	h.requireSuccess(h.writer.outbox.Replace([]*outbox.Request{stored}, nil))
	releasedBackup := h.backUpOutbox()
	h.changeOwnKey(false)
	h.restartMember(memfs.New(2))
	savedID := h.saveAll(mixedBatch[0])[0]
	h.restartMember(backup)
	testutil.RequireEqual(t, "entries after the restore", h.runRounds(20), 0)
	testutil.RequireEqual(t, "ID in the ledger", h.expectState(id, StateSaved, "").RecordID, savedID)
	h.restartMember(releasedBackup)
	h.expectState(id, StateUnverifiable, ReasonKeyFileReplaced)
}

func TestLostOutboxPresumesNoAgeOfARequest(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	must.Get(h.writer.Cancel(h.submitAll(mixedBatch[:2]...)[1]))
	h.runRounds(20)
	h.view.NextRound += 2 * roundsPerDay
	h.updateTime()
	startTime := h.getTime()
	h.outboxState = &inbox.OutboxState{IsNew: true, GetStartTime: func() time.Time { return startTime }}
	h.retainBlocks = 4
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(2))
	h.pruneBlocks()
	h.expectFinalRepetition(mixedBatch[0], StateSaved)
	for _, repeated := range []SubmissionInput{newPublic("unknown", ""), newOpaquePublic(), mixedBatch[1]} {
		h.expectRefusal(ErrUnverifiable, "dismiss-loss", repeated)
	}
	h.saveAll(stateTime(newPublic("with a time", ""), h.getTime()))
	h.sent.DismissOutboxLoss(h.chain.Tip.Height)
	h.runRounds(1)
	h.saveAll(newPublic("without a time", ""))
}

func TestDowntimeWithAnIntactOutboxRefusesNoOrdinaryRequest(t *testing.T) {
	t.Parallel()
	h := newPruningHarness(t)
	firstTime := h.getTime()
	for index := range 3 {
		ids := h.submitSingly(newPublic(fmt.Sprint("queued entry ", index), ""), newRecord(fmt.Sprint("queued record ", index), "member-1"))
		h.requireSuccess(h.sent.Close())
		for range 40 {
			h.appendBlock(h.view.NextRound)
			h.view.NextRound += roundsPerDay / 20
		}
		h.restartMember(h.disk)
		h.pruneBlocks()
		newIDs := h.saveAll(newPublic(fmt.Sprint("entry ", index), ""), stateTime(newRecord(fmt.Sprint("old file ", index), "member-1"), firstTime))
		for _, id := range append(ids, newIDs...) {
			h.expectState(id, StateSaved, "")
		}
	}
}

func TestRestartKeepsAPrunedIndexWhoseStartHasExpired(t *testing.T) {
	t.Parallel()
	h := newPruningHarness(t)
	h.pruneBlocks()
	h.requireSuccess(h.sent.Close())
	h.view.NextRound += 2 * roundsPerDay
	h.restartInPause(h.disk)
	h.runRounds(300) // the index deletes an expired file after 256 additions
	h.requireSuccess(h.sent.Close())
	h.restartMember(h.disk)
	h.saveAll(mixedBatch...)
}

// prepareVersion2Record returns what the release with outbox format version 2 sealed for input.
func (h *harness) prepareVersion2Record(input SubmissionInput) (seal.Parties, seal.Draft) {
	periods := h.writer.sender.roster.listKeyPeriods(0, input.Recipients)
	p := periods[len(periods)-1].Parties
	p.AuthorSecret = h.keyring.EntrySecret
	return p, seal.Draft{Seed: must.Get(h.writer.newSubmission(&input, h.getTime())).Seeds[0], Body: input.Body}
}

func (h *harness) saveVersion2Tombstone(id ledger.Hash) {
	h.expectRound()
	h.certifyRound(h.deriveUntaggedTombstone(id))
}

func TestRecordTombstonesOfFormatVersion2Cancel(t *testing.T) {
	t.Parallel()
	h := newEarlierReleaseHarness(t, 3)
	records := mixedBatch[2:4]
	p, single := h.prepareVersion2Record(records[0])
	_, packed := h.prepareVersion2Record(records[1])
	h.saveVersion2Tombstone(must.Get(p.EncryptRecord(single))[0].ID())
	h.saveVersion2Tombstone(seal.Record{Tag: seal.ComputeRequestTag(packed.Seed), Body: packed.Body}.ComputeID(p.LedgerID, p.Author))
	h.changeOwnKey(false)
	h.restartMember(memfs.New(2))
	h.runRounds(4) // the overlap that follows the missed block of the change
	for _, id := range h.submitAll(records...) {
		h.expectState(id, StateCancelled, "")
	}
	testutil.RequireEqual(t, "entries", h.runRounds(3), 0)
}

func TestRecordKeepsItsIDThroughRotationsAndTheLossOfTheOutbox(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.submitAll(mixedBatch[2])[0]
	for generation := range 2 {
		rotated, _ := h.chain.NewMember("member-1", generation+1)
		h.sendRound()
		h.certifyChange(&ledger.Change{Rotate: []ledger.Member{rotated}})
	}
	h.drainQueue()
	h.restartMember(memfs.New(2))
	item := h.expectState(id, StateSaved, "")
	testutil.RequireEqual(t, "ID in the ledger", item.RecordID, id)
	testutil.RequireEqual(t, "body", string(item.Body), string(mixedBatch[2].Body))
	h.expectRepetition([]ledger.Hash{id}, mixedBatch[2])
}

var errRepetitionSent = errors.New("the repetition of a saved or cancelled request is sent")

func (h *harness) checkRepetitionIsNotSent(submission SubmissionInput) error {
	if _, err := h.writer.Submit([]SubmissionInput{submission}); err != nil && !errors.Is(err, ErrUnverifiable) {
		return err
	}
	if h.runRounds(3) > 0 {
		return errRepetitionSent
	}
	return nil
}

func TestKnownIssueVersion2TombstoneOfARandomIDIsNotFound(t *testing.T) {
	t.Parallel()
	h := newEarlierReleaseHarness(t, 2)
	p, draft := h.prepareVersion2Record(mixedBatch[2])
	p.Nonce = [32]byte{1}
	h.saveVersion2Tombstone(must.Get(p.EncryptRecord(draft))[0].ID())
	h.restartMember(memfs.New(2))
	testutil.ExpectFailure(t, errRepetitionSent, h.checkRepetitionIsNotSent(mixedBatch[2]))
}
