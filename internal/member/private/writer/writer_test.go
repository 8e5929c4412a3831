package writer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestEntryIsSavedOnlyWhenStored(t *testing.T) {
	t.Parallel()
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
	if key, err := h.writer.GetOneTimeKey(sent[0]); err != nil || ledger.GetPublicKey(key) != sent[0].PublicKey {
		t.Errorf("GetOneTimeKey does not return the entry's key: %v", err)
	}
	if _, err := h.writer.GetStatus(ledger.Hash{}); !errors.Is(err, ErrNotFound) {
		t.Errorf("GetStatus of an unknown ID: %v", err)
	}
}

func TestRetryNeedsProofAndCollisionNeedsAcceptance(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	h := newHarness(t)
	h.expectRound()
	h.submitEntry("a", "")
	h.expectRound("a")
	h.appendBlock(2)
	h.advanceWriter()
	h.expectRound()
}

func TestSummaryReleasesOrderingKey(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.isStorePaused = true
	h.submitAll(newIncompressibleRecord(0, 1000))
	for _, submission := range []SubmissionInput{newPublic("b", ""), newPublic("x", "key"), newPublic("c", ""), newPublic("y", "key")} {
		h.submitAll(submission)
	}
	sent := h.sendRound()
	if len(sent) != 3 || string(sent[2].Payload) != "x" {
		t.Fatalf("the first round has %d entries, expected two of the record and x", len(sent))
	}
	h.certifyRound(sent[0], sent[2])
	h.certifyRound(h.expectRound(string(sent[1].Payload), "y")...)
	h.certifyRound(h.expectRound("b")...)
	h.expectRound("c")
}

func TestOfferFollowsAdmissionAndBarrier(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	h := newHarness(t)
	id := h.submitEntry("a", "")
	h.view.NextRound = 5
	h.advanceWriter()
	parameters := ledgertest.GetVectorParameters()
	parameters.CellCount = 200
	h.view.AcceptedRounds = append(h.view.AcceptedRounds, h.chain.AppendChange(&ledger.Change{Parameters: &parameters}).Header.Round)
	h.advanceWriter()
	h.expectRound("a")
	h.expectStatus(id, StateSubmitted, 1, 0)
}

func TestSavedEntryIsNeverResentAfterDiskLoss(t *testing.T) {
	t.Parallel()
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

func TestStoreThatStartsAtTheCursorSuffices(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.submitEntry("a", "")
	h.expectRound("a")
	h.certifyRound()
	h.replaceStore(h.chain.GetCheckpoint(2))
	h.restartMember(h.disk)
	h.expectRound("a")
}

func TestNoAttemptBeyondAttemptWindow(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for _, payload := range []string{"a", "b", "c"} {
		h.submitEntry(payload, payload)
		h.expectRound(payload)
	}
	h.submitEntry("d", "d")
	h.expectRound()
	h.certifyRound()
	testutil.RequireEqual(t, "entries after the next block", h.runRounds(5), 4)
	var payloads []string
	for _, block := range h.chain.Blocks {
		for _, entry := range block.Entries {
			payloads = append(payloads, string(entry.Payload))
		}
	}
	slices.Sort(payloads)
	testutil.RequireEqual(t, "saved payloads", strings.Join(payloads, ""), "abcd")
}

func TestSeedDerivation(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.keyring.EntrySecret = [32]byte{1}
	h.restartMember(h.disk)
	const expectedID = "2db98bed91f572f3ba6ab96b19049678193e0bb8335fc0aab610848786f5bd39"
	testutil.RequireEqual(t, "ID", h.submitEntry("a", "").String(), expectedID)
	testutil.RequireEqual(t, "computed ID", h.writer.ComputePublicID([]byte("a"), "a").String(), expectedID)
	withoutKey := SubmissionInput{IsPublic: true, Body: []byte("a")}
	if ids := h.submitAll(withoutKey, withoutKey); ids[0] == ids[1] {
		t.Error("two submissions without an idempotency key have one ID")
	}
}
