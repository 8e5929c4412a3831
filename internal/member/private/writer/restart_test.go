package writer

import (
	"strconv"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/pacing"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func (h *harness) submitUnorderedEntries(count int) {
	for index := range count {
		h.submitEntry(strconv.Itoa(index), strconv.Itoa(index))
	}
}

// runRounds sends count rounds and certifies every attempt.
func (h *harness) runRounds(count int) {
	for range count {
		h.certifyRound(h.sendRound()...)
	}
}

func TestLostBlocksDoNotLengthenOutage(t *testing.T) {
	const voidRoundCount = 70
	for _, keptBlockCount := range []int{0, 3} {
		for _, missedBlockCount := range []int{5, 60} {
			h := newHarnessOn(t, memfs.New(1), ledgertest.Options{MemberCount: decoyRosterSize})
			h.view.NextRound += voidRoundCount
			h.runRounds(40)
			h.submitUnorderedEntries(80)
			for range missedBlockCount {
				h.chain.AppendBlock()
			}
			h.view.NextRound, h.view.AcceptedRounds = h.chain.Tip.Round+1, nil
			h.replaceStore(nil)
			for index := range keptBlockCount {
				h.requireSuccess(h.store.Append(h.chain.Blocks[index], h.chain.Tips[index]))
			}
			h.requireSuccess(h.openWriter())
			h.advanceWriter()
			h.runRounds(15)
			if count, isPaced := h.writer.GetQueuedCount(), missedBlockCount >= pacing.MinOutageBlocks; (count > 0) != isPaced {
				t.Errorf("with %d kept and %d missed blocks, %d of 80 entries are queued, expected pacing = %t", keptBlockCount, missedBlockCount, count, isPaced)
			}
		}
	}
}

func TestPacingSurvivesARestartBeforeTheFirstRequest(t *testing.T) {
	h := newHarness(t)
	for range 700 {
		h.chain.AppendBlock()
	}
	h.view.NextRound, h.disk = h.chain.Tip.Round+1, memfs.New(2)
	h.replaceStore(nil)
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.certifyRound(h.sendRound()...)
	h.runRounds(3)
	for seed := range uint64(10) {
		disk := h.disk.(*memfs.FS).Clone()
		disk.SetSeed(seed)
		disk.LosePower()
		testutil.RequireEqual(t, "recovery after a power loss", h.restartOn(disk).pacer.GetState().Recovery, h.writer.pacer.GetState().Recovery)
	}
	h.requireSuccess(h.writer.Close())
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.submitUnorderedEntries(80)
	h.runRounds(15)
	if queuedCount := h.writer.GetQueuedCount(); queuedCount < 60 {
		t.Errorf("%d of 80 entries are queued after 15 rounds, expected at least 60", queuedCount)
	}
}

// The member sends one batch for 50 rounds, without a submission that would sync its outbox.
func TestLostOutboxWritesDoNotLengthenOutageOfABusyMember(t *testing.T) {
	for _, losesBlocks := range []bool{false, true} {
		for _, missedBlockCount := range []int{6, 60} {
			disk := memfs.New(1)
			h := newHarnessOn(t, disk, ledgertest.Options{MemberCount: decoyRosterSize})
			h.runRounds(5)
			h.view.Admission.Allowance = 1
			h.submitUnorderedEntries(130)
			h.runRounds(50)
			for range missedBlockCount {
				h.chain.AppendBlock()
			}
			h.disk = disk.CloneSyncedFile("log")
			if losesBlocks {
				h.replaceStore(nil)
			}
			h.view.NextRound, h.view.AcceptedRounds, h.view.Admission.Allowance = h.chain.Tip.Round+1, nil, 8
			h.isStorePaused = losesBlocks
			h.requireSuccess(h.openWriter())
			h.advanceWriter()
			h.runRounds(10)
			count, recovery := h.writer.outbox.GetPendingCount(), h.writer.pacer.GetState().Recovery
			if isPaced := missedBlockCount >= pacing.MinOutageBlocks; isPaced && count < 50 || !isPaced && (count > 0 || recovery.EndRound > 0) {
				t.Errorf("with losesBlocks = %t and %d missed blocks, %d of 80 entries are pending in the recovery %+v, expected pacing = %t",
					losesBlocks, missedBlockCount, count, recovery, isPaced)
			}
		}
	}
}
