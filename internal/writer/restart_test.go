package writer

import (
	"fmt"
	"strconv"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/pacing"
	"meridian.example/meridian/internal/vfs/memfs"
)

func TestLostBlocksDoNotLengthenOutage(t *testing.T) {
	const voidRoundCount = 70
	for _, keptBlockCount := range []int{0, 3} {
		for _, missedBlockCount := range []int{5, 60} {
			h := newHarnessOn(t, memfs.New(1), ledgertest.Options{MemberCount: pacing.MinDecoyRosterSize})
			h.view.NextRound += voidRoundCount
			for range 40 {
				h.certifyRound(h.sendRound()...)
			}
			for index := range 80 {
				h.submitEntry(fmt.Sprint(index), fmt.Sprint(index))
			}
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
			for range 15 {
				h.certifyRound(h.sendRound()...)
			}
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
	h.requireSuccess(h.writer.Close())
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	for index := range 80 {
		h.submitEntry(strconv.Itoa(index), strconv.Itoa(index))
	}
	for range 15 {
		h.certifyRound(h.sendRound()...)
	}
	if queuedCount := h.writer.GetQueuedCount(); queuedCount < 60 {
		t.Errorf("%d of 80 entries are queued after 15 rounds, expected at least 60", queuedCount)
	}
}
