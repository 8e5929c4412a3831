package writer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// rotateKeyFile returns the previous key file, and the change that the operators have yet to apply.
func (h *harness) rotateKeyFile() (*config.Keyring, *ledger.Change) {
	member, keys := h.chain.NewMember("member-0", int(h.chain.Tip.Height)*10+len(h.keyring.SigningKeys))
	keys.EntrySecret = member.SealKey
	previous := h.keyring
	h.keyring = &config.Keyring{}
	h.requireSuccess(h.keyring.Merge(previous))
	h.requireSuccess(h.keyring.Rotate(newKeyring(keys)))
	return previous, &ledger.Change{Rotate: []ledger.Member{member}}
}

// restartWithLossDetection is restartMember with an archive that learns whether the outbox is lost.
func (h *harness) restartWithLossDetection(disk vfs.FS) {
	h.requireSuccess(h.sent.Close())
	startTime := h.getTime()
	h.outboxState = &inbox.OutboxState{
		GetStartTime: func() time.Time { return startTime }, HadRecordAtStart: func(id ledger.Hash) (bool, error) { return h.writer.HadRecordAtStart(id) },
		IsIncomplete: func() bool { return h.writer.IsIncomplete() }, ClearIncomplete: func() error { return h.writer.ClearIncomplete() },
	}
	h.restartMember(disk)
}

func TestRestoredKeyFileNoticesAPendingRotation(t *testing.T) {
	t.Parallel()
	for variant := range 8 {
		isBackupLater, isRotatedAgain, retainBlocks := variant&1 != 0, variant&2 != 0, uint64(variant&4)
		t.Run(fmt.Sprint("isBackupLater=", isBackupLater, ",isRotatedAgain=", isRotatedAgain, ",retainBlocks=", retainBlocks), func(t *testing.T) {
			h, backup := newArchiveHarness(t), memfs.New(2)
			previous, _ := h.rotateKeyFile()
			h.restartMember(h.disk)
			h.saveAll(mixedBatch[1])
			if h.runRounds(10); isBackupLater {
				h.saveAll(mixedBatch[3])
				backup = h.backUpOutbox()
				h.requireSuccess(vfs.WriteFile(backup, datadir.AcknowledgedName, nil))
			}
			saved, cancelled := stateTime(mixedBatch[0], h.getTime()), stateTime(mixedBatch[2], h.getTime())
			savedHeight := h.expectState(h.saveAll(saved)[0], StateSaved, "").Location.Height
			must.Get(h.writer.Cancel(h.submitAll(cancelled)[0]))
			h.runRounds(3)
			if h.keyring, h.retainBlocks = previous, retainBlocks; isRotatedAgain {
				h.rotateKeyFile()
			}
			h.loseDerivedData(nil)
			h.restartWithLossDetection(backup)
			for range 2 {
				h.expectRefusal(ErrUnverifiable, "entry secret", saved)
				h.expectRefusal(ErrUnverifiable, "entry secret", cancelled)
				if gap := h.sent.GetGaps()[archive.GapKeyless]; savedHeight < gap.FirstHeight || savedHeight > gap.LastHeight {
					t.Fatalf("GapKeyless is %+v, expected it to contain height %d", gap, savedHeight)
				}
				h.runRounds(80)
				h.sent.DismissOutboxLoss(h.chain.Tip.Height)
				h.runRounds(1)
				id := h.submitAll(stateTime(newRecord(fmt.Sprint(h.chain.Tip.Height), "member-1"), h.getTime()))[0]
				h.restartWithLossDetection(h.disk)
				h.drainQueue()
				h.expectState(id, StateSaved, "")
			}
		})
	}
}

func TestRotationMarkersPrecedeAllEntriesAndAreSavedOnce(t *testing.T) {
	t.Parallel()
	h := newPruningHarness(t)
	ids := h.submitSingly(mixedBatch[0], mixedBatch[2], mixedBatch[3])
	must.Get(h.writer.Cancel(ids[2]))
	h.rotateKeyFile()
	_, change := h.rotateKeyFile()
	h.restartWithLossDetection(h.disk)
	for secretIndex := range 2 {
		keys, marker := h.writer.coverage.keys, rotationMarker{secretIndex: secretIndex}
		h.expectState(ids[0], StateQueued, ReasonScanning)
		h.certifyRound(h.expectRound(string(keys.deriveSuccession(marker).Payload))...)
		h.certifyRound(h.expectRound(string(keys.deriveRetirement(marker).Payload))...)
	}
	testutil.RequireEqual(t, "entries after the markers", h.runRounds(10), 3)
	h.pruneBlocks()
	h.restartWithLossDetection(h.disk)
	testutil.RequireEqual(t, "entries after a restart", h.runRounds(5), 0)
	h.certifyChange(change, h.sendRound()...)
	h.saveAll(mixedBatch[1])
	testutil.RequireEqual(t, "gaps", h.sent.GetGaps(), archive.Gaps{})
	h.expectInbox(h.chain.Members[1], mixedBatch[2])
}

func TestMarkerFromARetiredKeyFileIsIgnored(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	forged := h.writer.coverage.keys.deriveRetirement(rotationMarker{})
	h.changeOwnKey(false)
	h.restartMember(h.disk)
	h.certifyRound(append(h.sendRound(), ledger.Entry{PublicKey: derivePublicKey(forged.KeySeed), Payload: forged.Payload})...)
	h.restartWithLossDetection(memfs.New(2))
	h.saveAll(mixedBatch...)
	testutil.RequireEqual(t, "GapKeyless", h.sent.GetGaps()[archive.GapKeyless], archive.Gap{})
}

// loseDiskDuringRotation restores the previous key file on an empty disk, with a checkpoint between
// the marker and saved. The writer has yet to see a block.
func (h *harness) loseDiskDuringRotation() (saved SubmissionInput, newest *config.Keyring) {
	previous, _ := h.rotateKeyFile()
	h.restartMember(h.disk)
	h.runRounds(4)
	checkpoint := h.chain.GetCheckpoint(h.chain.Tip.Height)
	h.runRounds(80) // a stated time must follow the checkpoint by over a minute
	saved = stateTime(mixedBatch[0], h.getTime())
	h.saveAll(saved)
	newest, h.keyring = h.keyring, previous
	h.loseDerivedData(checkpoint)
	h.openWithLossDetection(memfs.New(2))
	return saved, newest
}

func TestCheckpointHidesNoPendingRotationWhileTheLossIsReported(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	saved, _ := h.loseDiskDuringRotation()
	for range 2 {
		h.runRounds(80) // beyond clientClockTolerance
		h.expectRefusal(ErrUnverifiable, "key rotate", saved)
		id := h.submitAll(stateTime(newRecord(fmt.Sprint(h.chain.Tip.Height), "member-1"), h.getTime()))[0]
		h.openWithLossDetection(h.disk)
		h.drainQueue()
		h.expectState(id, StateSaved, "")
	}
}

func TestRequestsBeforeTheLossReportWaitForItsDismissal(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	saved, newest := h.loseDiskDuringRotation()
	record := stateTime(mixedBatch[2], h.getTime())
	ids := h.submitSingly(saved, record)
	testutil.RequireEqual(t, "entries with the previous key file", h.runRounds(10), 0)
	for _, id := range ids {
		h.expectState(id, StateQueued, ReasonMissingKey)
	}
	h.runRounds(70) // beyond clientClockTolerance
	otherID := h.submitAll(stateTime(newPublic("does not wait", "another key"), h.getTime()))[0]
	h.runRounds(3)
	h.expectState(otherID, StateSaved, "")
	h.keyring = newest
	h.openWithLossDetection(h.disk)
	h.runRounds(10)
	h.expectState(ids[0], StateSaved, "")
	h.expectState(ids[1], StateQueued, ReasonMissingKey)
	h.sent.DismissOutboxLoss(h.chain.Tip.Height)
	h.drainQueue()
	h.expectInbox(h.chain.Members[1], record)
}

func TestKnownIssueCheckpointHidesAPendingRotation(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	saved, _ := h.loseDiskDuringRotation()
	h.runRounds(5)
	h.sent.DismissOutboxLoss(h.chain.Tip.Height)
	h.runRounds(1)
	testutil.ExpectFailure(t, errRepetitionSent, h.checkRepetitionIsNotSent(saved))
}

// startStandbyFromCheckpoint returns the active node, which has keyring. The standby h keeps its key file.
func (h *harness) startStandbyFromCheckpoint(keyring *config.Keyring) (active *harness) {
	active = h.startSecondProcess(memfs.New(3))
	active.keyring = keyring
	active.restartMember(active.disk)
	active.runRounds(5)
	checkpoint := h.chain.GetCheckpoint(h.chain.Tip.Height)
	active.runRounds(2)
	h.view.NextRound, h.view.IsDuplicate = active.view.NextRound, true
	h.updateTime()
	h.loseDerivedData(checkpoint)
	h.openWithLossDetection(memfs.New(2))
	h.advanceWriter()
	active.runRounds(80) // beyond clientClockTolerance
	h.view.NextRound = active.view.NextRound
	h.advanceWriter()
	return active
}

func TestSecondNodeFromACheckpointSendsNoRepetition(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	active := h.startStandbyFromCheckpoint(h.keyring)
	saved := stateTime(newRecord("saved by the active node", "member-2"), active.getTime())
	active.saveAll(saved)
	h.takeOverFrom(active)
	h.runRounds(10)
	h.expectLossReport(true)
	testutil.RequireSuccess(t, h.checkRepetitionIsNotSent(saved))
}

// repeatAfterHiddenRotation repeats the first of submissions on a standby with the previous key file
// and a checkpoint after the marker. The active node has saved them all.
func repeatAfterHiddenRotation(t *testing.T, submissions ...SubmissionInput) error {
	h := newArchiveHarness(t)
	previous, _ := h.rotateKeyFile()
	newest := h.keyring
	h.keyring = previous
	active := h.startStandbyFromCheckpoint(newest)
	saved := stateTime(submissions[0], active.getTime())
	for _, submission := range slices.Concat([]SubmissionInput{saved}, submissions[1:]) {
		active.saveAll(submission)
	}
	h.takeOverFrom(active)
	h.runRounds(10)
	return h.checkRepetitionIsNotSent(saved)
}

func TestStandbyWithAHiddenRotationSendsNoRepetitionBeforeAPublicEntry(t *testing.T) {
	t.Parallel()
	testutil.RequireSuccess(t, repeatAfterHiddenRotation(t, mixedBatch[1], mixedBatch[0]))
}

func TestSecondNodeWithAHiddenRotationSendsNoRepetition(t *testing.T) {
	t.Parallel()
	testutil.RequireSuccess(t, repeatAfterHiddenRotation(t, mixedBatch[1]))
}

func TestFirstStartFromACheckpointAcceptsANewRequest(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.runRounds(4)
	checkpoint := h.chain.GetCheckpoint(h.chain.Tip.Height)
	h.runRounds(80) // beyond clientClockTolerance
	h.loseDerivedData(checkpoint)
	h.restartMember(memfs.New(2))
	h.expectState(h.saveAll(stateTime(mixedBatch[0], h.getTime()))[0], StateSaved, "")
}

func TestMarkerFromBeforeALongStopDelaysNoSubmission(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.chain = ledgertest.New(ledgertest.Options{MemberCount: 200}).NewChain() // A small roster holds no short queue.
	h.chain.AppendBlock()
	h.keyring = newKeyring(h.chain.Members[0])
	h.loseDerivedData(nil)
	h.rotateKeyFile()
	h.restartMember(h.disk)
	testutil.RequireEqual(t, "whether the marker is queued", h.writer.hasQueuedMarker(), true)
	h.skipRounds(600, false)
	h.restartMember(h.disk)
	id := h.submitEntry("new", "")
	h.runRounds(5)
	h.expectState(id, StateSaved, "")
}

func TestRetirementEntryWaitsForTheSuccessionEntry(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.rotateKeyFile()
	h.restartMember(h.disk)
	h.expectRound(string(h.writer.coverage.keys.deriveSuccession(rotationMarker{}).Payload))
	h.expectRound()
}

// restartFromCheckpoint loses the disk, and starts at the tip.
func (h *harness) restartFromCheckpoint() {
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.restartMember(memfs.New(2))
}

// checkSecondRotationHidesNoLoss rotates the restored key file previous at a checkpoint, and then
// repeats saved on a node with all blocks.
func (h *harness) checkSecondRotationHidesNoLoss(previous *config.Keyring, saved SubmissionInput) error {
	h.keyring = previous
	h.rotateKeyFile()
	h.restartFromCheckpoint()
	h.runRounds(4)
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(3))
	return h.checkRepetitionIsNotSent(saved)
}

func TestMarkerAfterACheckpointHidesNoLostSecret(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	previous, _ := h.rotateKeyFile()
	h.restartMember(h.disk)
	h.saveAll(mixedBatch[0])
	h.requireSuccess(h.checkSecondRotationHidesNoLoss(previous, mixedBatch[0]))
}

func TestMarkerAfterACheckpointRepeatsNoEntry(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.rotateKeyFile()
	h.restartMember(h.disk)
	for range 3 {
		testutil.RequireEqual(t, "entry count of the marker", h.runRounds(4), 2)
		h.restartFromCheckpoint()
	}
	h.expectInbox(h.chain.Members[1])
}

func TestEachSuccessorOfASecretHasAMarker(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	previous, _ := h.rotateKeyFile()
	firstSuccessor := h.keyring
	h.restartMember(h.disk)
	h.runRounds(4)
	h.keyring = previous
	h.rotateKeyFile()
	h.restartMember(h.disk)
	h.runRounds(80) // beyond clientClockTolerance
	saved := stateTime(mixedBatch[0], h.getTime())
	h.saveAll(saved)
	h.keyring = firstSuccessor
	h.loseDerivedData(nil)
	h.restartMember(memfs.New(2))
	h.requireSuccess(h.checkRepetitionIsNotSent(saved))
}

func TestKnownIssueMarkersAfterTwoCheckpointsCanCollide(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	previous, _ := h.rotateKeyFile()
	h.runRounds(10)
	firstHeight := h.chain.Tip.Height
	h.restartFromCheckpoint()
	h.runRounds(80) // beyond clientClockTolerance
	saved := stateTime(mixedBatch[0], h.getTime())
	h.saveAll(saved)
	for (h.chain.Tip.Height-firstHeight)%(markerVariantCount-1) > 0 {
		h.runRounds(1)
	}
	testutil.ExpectFailure(t, errRepetitionSent, h.checkSecondRotationHidesNoLoss(previous, saved))
}

func TestStandbyWithThePreviousKeyFileReportsItsAbsences(t *testing.T) {
	t.Parallel()
	standby := newArchiveHarness(t)
	standby.saveAll(mixedBatch[1])
	standby.openWithLossDetection(standby.disk)
	standby.runRounds(5)
	var active *harness
	for _, submission := range []SubmissionInput{mixedBatch[2], mixedBatch[4]} { // Only the first absence has the marker.
		standby.view.IsDuplicate = true
		standby.advanceWriter()
		standby.view.IsDuplicate = false
		if active == nil {
			active = standby.startSecondProcess(memfs.New(2))
			active.rotateKeyFile()
			active.restartMember(active.disk)
		} else {
			active.takeOverFrom(standby)
		}
		active.runRounds(80) // beyond clientClockTolerance
		submission = stateTime(submission, active.getTime())
		height := active.expectState(active.saveAll(submission)[0], StateSaved, "").Location.Height
		standby.takeOverFrom(active)
		standby.runRounds(10)
		if gap := standby.sent.GetGaps()[archive.GapKeyless]; height < gap.FirstHeight || height > gap.LastHeight || gap.LastHeight == standby.chain.Tip.Height {
			t.Errorf("GapKeyless is %+v, expected it to contain height %d and to end below the tip", gap, height)
		}
		standby.expectRefusal(ErrUnverifiable, "entry secret", submission)
	}
}
