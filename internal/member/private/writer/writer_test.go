package writer

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestEntryIsSavedOnlyWhenStored(t *testing.T) {
	h := newHarness(t)
	id := h.submitEntry("a", "")
	h.expectStatus(id, StateQueued, 0, 0)
	sent := h.expectRound("a")
	h.isStorePaused = true
	h.certifyRound(ledgertest.NewEntry("other"), sent[0])
	h.expectStatus(id, StateSubmitted, 1, 0)
	countBefore := h.writer.GetQueuedCount()

	h.isStorePaused = false
	h.advanceWriter()
	if status := h.expectStatus(id, StateSaved, 1, 0); status.Location != (store.Location{Height: 2, Round: 2, Index: 1}) {
		t.Errorf("Location = %+v", status.Location)
	}
	if countAfter := h.writer.GetQueuedCount(); countBefore != 1 || countAfter != 0 {
		t.Errorf("queued counts are %d and %d, expected 1 and 0", countBefore, countAfter)
	}
	if key, err := h.writer.GetOneTimeKey(id); err != nil || ledger.GetPublicKey(key) != sent[0].PublicKey {
		t.Errorf("GetOneTimeKey does not return the entry's key: %v", err)
	}
	if _, err := h.writer.GetStatus(ledger.Hash{}); !errors.Is(err, ErrNotFound) {
		t.Errorf("GetStatus of an unknown ID: %v", err)
	}
}

func TestRetryNeedsProofAndCollisionNeedsAcceptance(t *testing.T) {
	h := newHarness(t)
	id := h.submitEntry("a", "")
	h.expectRound("a")
	h.expectRound()
	h.certifyRound() // the attempt's round was void
	h.view.AcceptedRounds = []uint64{2, 3}
	h.expectRound("a")
	h.appendBlock(4) // the share was not accepted, as far as the member knows
	h.advanceWriter()
	h.expectStatus(id, StateSubmitted, 2, 0)

	h.view.AcceptedRounds = []uint64{4}
	sent := h.expectRound("a")
	h.certifyRound(sent...)
	h.expectStatus(id, StateSaved, 3, 1)
	h.expectRound()
}

func TestEarlierBlockDoesNotEndAttempt(t *testing.T) {
	h := newHarness(t)
	h.expectRound()
	h.submitEntry("a", "")
	h.expectRound("a")
	h.appendBlock(2)
	h.advanceWriter()
	h.expectRound()
}

func TestSummaryReleasesOrderingKey(t *testing.T) {
	h := newHarness(t)
	h.isStorePaused = true
	record := h.newRequest("a1", "")
	record.Drafts = append(record.Drafts, h.newRequest("a2", "").Drafts...)
	h.submitRequests(record, h.newRequest("b", ""), h.newRequest("x", "key"), h.newRequest("c", ""), h.newRequest("y", "key"))

	sent := h.expectRound("a1", "a2", "x")
	h.certifyRound(sent[0], sent[2])
	h.certifyRound(h.expectRound("a2", "y")...)
	h.certifyRound(h.expectRound("b")...)
	h.expectRound("c")
}

func TestOfferFollowsAdmissionAndBarrier(t *testing.T) {
	h := newHarness(t)
	for _, payload := range strings.Split("abcdef", "") {
		h.submitEntry(payload, payload)
	}
	for _, barrierRound := range []uint64{0, 3} {
		h.view.BarrierRound = barrierRound
		h.advanceWriter()
		h.expectRound()
	}
	h.certifyRound()
	h.view.Admission.Allowance = 1
	h.advanceWriter()
	h.expectRound("a")
	h.view.Admission.Allowance = 3
	h.certifyRound()
	h.expectRound("a", "b", "c")
}

func TestWriteProbabilityIsDrawnOncePerRound(t *testing.T) {
	h := newHarness(t)
	h.view.Admission = ledger.Admission{Allowance: 1, Probability: ledger.ProbabilityOne / 4}
	h.submitEntry("a", "")
	attemptCount := 0
	for range 200 {
		for range 10 {
			h.advanceWriter()
		}
		attemptCount += len(h.sendRound())
		h.certifyRound()
	}
	if attemptCount < 30 || attemptCount > 70 {
		t.Errorf("%d attempts in 200 rounds, expected about 50", attemptCount)
	}
}

func TestOfferIsEncryptedAgainForAnotherRoundOrConfiguration(t *testing.T) {
	h := newHarness(t)
	id := h.submitEntry("a", "")
	h.view.NextRound = 5
	h.advanceWriter()
	parameters := ledger.DevelopmentParameters()
	parameters.CellCount = 200
	h.chain.AppendChange(&ledger.Change{Parameters: &parameters})
	h.advanceWriter()
	h.expectRound("a")
	h.expectStatus(id, StateSubmitted, 1, 0)
}

func TestSavedEntryIsNeverResentAfterDiskLoss(t *testing.T) {
	for _, outboxState := range []string{"current", "old", "empty"} {
		for _, isStoreLost := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s outbox, store lost %t", outboxState, isStoreLost), func(t *testing.T) {
				h := newHarness(t)
				id := h.submitEntry("a", "")
				oldDisk := h.disk.(*memfs.FS).Clone()
				h.certifyRound(h.expectRound("a")...)

				attempts := 0
				switch outboxState {
				case "current":
					attempts = 1
				case "old":
					h.disk = oldDisk
				case "empty":
					h.disk = memfs.New(2)
				}
				if h.isStorePaused = isStoreLost; isStoreLost {
					h.replaceStore(nil)
				}
				h.requireSuccess(h.openWriter())
				h.advanceWriter()
				if repeatedID := h.submitEntry("a", ""); repeatedID != id {
					t.Fatalf("the repeated request has ID %s, expected %s", repeatedID, id)
				}
				if isStoreLost {
					h.expectStatus(id, StateSubmitted, attempts, 0)
				}
				h.isStorePaused = false
				h.expectRound()
				h.expectStatus(id, StateSaved, attempts, 0)
			})
		}
	}
}

func TestStoreMustReachBackToCursor(t *testing.T) {
	h := newHarness(t)
	h.submitEntry("a", "")
	oldDisk := h.disk.(*memfs.FS).Clone()
	h.expectRound("a")
	h.certifyRound()

	h.replaceStore(h.chain.GetCheckpoint(2))
	h.requireSuccess(h.openWriter()) // the current cursor is at the checkpoint
	h.disk = oldDisk
	if err := h.openWriter(); !errors.Is(err, ErrLedgerPruned) || !strings.Contains(err.Error(), "refetch the ledger") {
		t.Fatalf("Open with an old outbox: %v", err)
	}
}

func TestNoAttemptBeyondAttemptWindow(t *testing.T) {
	h := newHarness(t)
	for _, payload := range []string{"a", "b", "c"} {
		h.submitEntry(payload, payload)
		h.expectRound(payload)
	}
	h.submitEntry("d", "d")
	h.expectRound()
	h.certifyRound()
	h.expectRound("a", "b", "c", "d")
}

// countDrainRounds queues a backlog during roundCount rounds without any summary,
// and returns the number of rounds until it is saved.
func countDrainRounds(t *testing.T, backlogCount, roundCount int, isLedgerPaused bool) int {
	h := newHarness(t)
	h.certifyRound(h.sendRound()...)
	for round := range roundCount {
		for index := round * backlogCount / roundCount; index < (round+1)*backlogCount/roundCount; index++ {
			h.submitEntry(fmt.Sprint(index), fmt.Sprint(index))
		}
		h.sendRound()
	}
	for !isLedgerPaused && h.chain.Tip.Round+1 < h.view.NextRound {
		h.chain.AppendBlock()
	}
	drainRounds := 0
	for ; h.writer.GetQueuedCount() > 0 && drainRounds < 1000; drainRounds++ {
		h.certifyRound(h.sendRound()...)
		if drainRounds == 2 { // pacing must survive a restart
			h.requireSuccess(h.openWriter())
			h.advanceWriter()
		}
	}
	return drainRounds
}

func TestOnlyOwnLongOutageIsPaced(t *testing.T) {
	for _, test := range []struct {
		name                     string
		backlogCount, roundCount int
		isLedgerPaused           bool
		minRounds, maxRounds     int
	}{
		{"ledger pause", 80, 60, true, 10, 11},
		{"failover", 80, 20, false, 10, 11},
		{"outage with a few entries", 3, 60, false, 1, 10},
		{"outage with a backlog", 80, 60, false, 40, 185},
	} {
		if count := countDrainRounds(t, test.backlogCount, test.roundCount, test.isLedgerPaused); count < test.minRounds || count > test.maxRounds {
			t.Errorf("%s: drained in %d rounds, expected %d to %d", test.name, count, test.minRounds, test.maxRounds)
		}
	}
}

// sendFirstDecoys skips to the first round for which an idle writer has cells, if any.
func (h *harness) sendFirstDecoys() []ledger.Entry {
	for h.writer.plan.offer == nil && h.view.NextRound < 200000 {
		h.view.Tip.Round = h.view.NextRound
		h.view.NextRound++
		h.requireSuccess(h.writer.Advance(h.view))
	}
	return h.sendRound()
}

// decoyRosterSize is the smallest roster of a fixture with decoys.
var decoyRosterSize = ledger.DevelopmentParameters().MinDecoyRosterSize

func TestLoweredAllowanceDoesNotStopDecoys(t *testing.T) {
	h := newHarnessOn(t, memfs.New(1), ledgertest.Options{MemberCount: decoyRosterSize})
	h.view.Admission.Allowance = 1
	if decoys := h.sendFirstDecoys(); len(decoys) != 1 {
		t.Errorf("the round has %d decoys, expected 1", len(decoys))
	}
}

func TestOnlyLargeDevelopmentLedgerHasDecoys(t *testing.T) {
	var blockCallCounts []int
	for _, memberCount := range []int{12, decoyRosterSize} {
		disk := memfs.New(1)
		h := newHarnessOn(t, disk, ledgertest.Options{MemberCount: memberCount})
		callCount := disk.GetUsage().CallCount
		decoys := h.sendFirstDecoys()
		if (len(decoys) > 0) != (memberCount > 12) || len(decoys) > 0 && len(decoys[0].Payload) != ledger.MaxPayloadSize {
			t.Errorf("%d members: unexpected decoys %v", memberCount, decoys)
		}
		if usage := disk.GetUsage(); usage.CallCount != callCount || usage.OpenFileCount != 0 {
			t.Errorf("%d members: an idle writer used the disk before its first block: %+v", memberCount, usage)
		}
		h.certifyRound(decoys...)
		h.runRounds(5)
		blockCallCounts = append(blockCallCounts, disk.GetUsage().CallCount-callCount)
		callCount = disk.GetUsage().CallCount
		h.runRounds(5)
		testutil.RequireEqual(t, "disk calls for two copies of 5 cursors", disk.GetUsage().CallCount-callCount, 10)
		testutil.RequireEqual(t, "open files", disk.GetUsage().OpenFileCount, 1)
	}
	testutil.RequireEqual(t, "disk calls with decoys", blockCallCounts[1], blockCallCounts[0])
}

func TestSmallLedgerHasDecoysByDefault(t *testing.T) {
	h := newHarnessOn(t, memfs.New(1), ledgertest.Options{MemberCount: 12, Parameters: ledger.DefaultParameters()})
	if decoys := h.sendFirstDecoys(); len(decoys) == 0 {
		t.Error("the writer sent no decoy")
	}
}

func TestSeedDerivation(t *testing.T) {
	h := newHarness(t)
	const expectedID = "2db98bed91f572f3ba6ab96b19049678193e0bb8335fc0aab610848786f5bd39"
	if id := h.submitEntry("a", ""); id.String() != expectedID {
		t.Errorf("ID = %s, expected %s", id, expectedID)
	}
	first, _ := h.writer.DeriveSeed(ledger.Hash{}, "")
	if second, _ := h.writer.DeriveSeed(ledger.Hash{}, ""); first == second {
		t.Error("two seeds without an idempotency key are equal")
	}
}
