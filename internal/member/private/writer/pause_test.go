package writer

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
)

func TestBacklogOfPause(t *testing.T) {
	const backlogCount, pauseRounds = 40, 60
	for name, test := range map[string]struct {
		// Other members post otherCount entries a round before the pause, and twice as many after it.
		otherCount, missedCount int
		minRounds, maxRounds    int
	}{
		"idle ledger":             {0, 0, 5, 5},
		"busy ledger":             {36, 0, 55, 70},
		"failover after it":       {0, 3, 5, 5},
		"cut after it":            {0, 4, 40, 200},
		"short cut in slow drain": {36, 10, 45, 60},
	} {
		h := newHarnessOn(t, memfs.New(1), ledgertest.Options{MemberCount: decoyRosterSize})
		h.writer.decoys = nil
		h.sendRound()
		h.certifyRound(ledgertest.NewEntries("before", test.otherCount, 32)...)
		for index := range backlogCount {
			h.submitEntry(fmt.Sprint(index), fmt.Sprint(index))
		}
		for range pauseRounds {
			h.sendRound()
		}
		h.certifyRound()
		roundCount := -test.missedCount
		for ; h.writer.GetQueuedCount() > 0; roundCount++ {
			sent := h.sendRound()
			if roundCount < 0 {
				h.appendBlock(h.view.NextRound-1, ledgertest.NewEntries(fmt.Sprint(roundCount), 2*test.otherCount, 32)...)
				h.advanceWriter()
				continue
			}
			h.certifyRound(append(sent, ledgertest.NewEntries(fmt.Sprint(roundCount), max(2*test.otherCount-len(sent), 0), 32)...)...)
		}
		if roundCount < test.minRounds || roundCount > test.maxRounds {
			t.Errorf("%s: drained in %d rounds, expected %d to %d", name, roundCount, test.minRounds, test.maxRounds)
		}
	}
}

func TestDecoysQueueDuringPauses(t *testing.T) {
	const pauseCount, sentRoundCount = 20, 30
	h := newHarnessOn(t, memfs.New(1), ledgertest.Options{MemberCount: decoyRosterSize})
	tip, count := &h.writer.view.Tip, 0
	for range pauseCount {
		tip.Round += maxDecoyBacklogRounds
		for range sentRoundCount {
			tip.Height, tip.Round = tip.Height+1, tip.Round+1
			count += min(h.writer.drawDecoyCount(), int(h.view.Admission.Allowance))
		}
	}
	// The mean is 180 with the paused rounds, and 1.5 without them.
	if count < 60 || count > 540 {
		t.Errorf("decoy count is %d, expected 60 to 540", count)
	}
}

func TestClientBacklogOfPauseIsPacedAfterMissedBlocks(t *testing.T) {
	for missedBlockCount, isPaced := range map[int]bool{3: false, 4: true, 29: true} {
		h := newHarnessOn(t, memfs.New(1), ledgertest.Options{MemberCount: decoyRosterSize})
		h.runRounds(5)
		h.view.NextRound, h.view.AcceptedRounds = h.view.NextRound+60, nil
		for range missedBlockCount {
			h.appendBlock(h.view.NextRound)
			h.view.NextRound++
		}
		h.requireSuccess(h.openWriter())
		h.advanceWriter()
		h.runRounds(3)
		h.submitUnorderedEntries(40)
		roundCount := 0
		for ; h.writer.GetQueuedCount() > 0; roundCount++ {
			h.runRounds(1)
		}
		if isPaced && roundCount < 30 || !isPaced && roundCount > 5 || roundCount > 120 {
			t.Errorf("after %d missed blocks the backlog drained in %d rounds, expected pacing = %t and at most 120", missedBlockCount, roundCount, isPaced)
		}
	}
}

func TestClientBacklogJoinsTheDrainAfterARestart(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		h := newHarnessOn(t, memfs.New(1), ledgertest.Options{MemberCount: decoyRosterSize})
		otherEntries := ledgertest.NewEntries("other", 72, 16)
		h.runRounds(10)
		h.sendRound()
		h.certifyRound(otherEntries[:36]...)
		if h.view.NextRound += 60; isRestarted {
			h.view.BarrierRound = h.chain.Tip.Round + 2
			h.requireSuccess(h.openWriter())
		}
		h.certifyRound()
		h.submitUnorderedEntries(40)
		roundCount := 0
		for ; h.writer.GetQueuedCount() > 0; roundCount++ {
			sent := h.sendRound()
			h.certifyRound(append(sent, otherEntries[len(sent):]...)...)
		}
		if isRestarted && roundCount < 55 || !isRestarted && roundCount > 5 || roundCount > 70 {
			t.Errorf("with isRestarted = %t the backlog drained in %d rounds, expected 55 to 70 after a restart and otherwise 5", isRestarted, roundCount)
		}
	}
}
