package writer

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// queueAsEarlierRelease stores submission as outbox format version 3 did after a start from a checkpoint.
func (h *harness) queueAsEarlierRelease(submission SubmissionInput) ledger.Hash {
	id := h.submitAll(submission)[0]
	stored := must.Get(h.writer.outbox.ReadRequest(1))
	stored.SeedInput, stored.UncheckedTime, stored.Progress.MayBeSaved, stored.Progress.CheckedSecretID = nil, 0, !submission.IsPublic, 0
	h.requireSuccess(h.writer.outbox.Replace([]*outbox.Request{stored}, nil))
	return id
}

func TestQueueOfAnEarlierReleaseIsSentUnlessTheOutboxIsRestored(t *testing.T) {
	t.Parallel()
	for reason, submission := range map[Reason]SubmissionInput{ReasonKeyFileReplaced: mixedBatch[0], ReasonLedgerPruned: mixedBatch[2]} {
		for _, isRestored := range []bool{false, true} {
			h := newArchiveHarness(t)
			id := h.queueAsEarlierRelease(submission)
			member, keys := h.chain.NewMember("member-0", 1)
			keys.EntrySecret = member.SealKey
			h.requireSuccess(h.keyring.Rotate(newKeyring(keys)))
			expectedState, expectedReason := StateSaved, Reason("")
			if isRestored {
				h.requireSuccess(vfs.WriteFile(h.disk, datadir.AcknowledgedName, nil))
				expectedState, expectedReason = StateUnverifiable, reason
			}
			h.restartMember(h.disk)
			h.sendRound()
			h.certifyChange(&ledger.Change{Rotate: []ledger.Member{member}})
			h.drainQueue()
			h.expectState(id, expectedState, expectedReason)
		}
	}
}

func TestRecordThatAnEarlierReleaseMayHaveSavedIsNeverReportedCancelled(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	id := h.queueAsEarlierRelease(mixedBatch[2])
	h.restartMember(h.disk)
	h.expectNotCancellable(id, "pruned")
	h.runRounds(20)
	h.expectState(id, StateUnverifiable, ReasonLedgerPruned)
	h.expectInbox(h.chain.Members[1])
}

func TestUpgradeKeepsTheQueueOfANodeStartedFromACheckpoint(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.runRounds(2)
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.restartMember(h.disk)
	h.runRounds(80) // a stated time must follow the gap by over a minute
	id := h.queueAsEarlierRelease(stateTime(mixedBatch[2], h.getTime()))
	h.restartMember(h.disk)
	h.runRounds(20)
	h.expectState(id, StateSaved, "")
	h.expectInbox(h.chain.Members[1], mixedBatch[2])
}

func TestKnownIssueFalseLossReportOfTheThirdReleaseRemains(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	h.saveAll(mixedBatch[2])
	h.sentDisk = memfs.New(2) // The first release had no archive of sent records.
	h.openWithLossDetection(h.disk)
	h.outboxState.HadRecordAtStart = func(ledger.Hash) (bool, error) { return false, nil } // as after that release's conversion
	h.runRounds(5)
	h.expectLossReport(true)
	h.openWithLossDetection(h.disk)
	h.runRounds(5)
	var result error
	expected := errors.New("an intact outbox is reported lost")
	if h.sent.GetGaps()[archive.GapOutbox].LastHeight > 0 {
		result = expected
	}
	testutil.ExpectFailure(t, expected, result)
}
