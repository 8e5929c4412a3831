package writer

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// openClone returns the writer of a process that starts on a copy of the outbox.
func (h *harness) openClone() *Writer {
	clone := *h
	clone.disk = h.disk.(*memfs.FS).Clone()
	h.requireSuccess(clone.openWriter())
	return clone.writer
}

// restartOn returns the writer of a process that starts on disk and has seen the current view.
func (h *harness) restartOn(disk *memfs.FS) *Writer {
	clone := *h
	clone.disk, clone.view.AcceptedRounds = disk, nil
	h.requireSuccess(clone.openWriter())
	clone.advanceWriter()
	return clone.writer
}

func TestRestartDuringAPauseKeepsTheDrainState(t *testing.T) {
	h := newHarness(t)
	for index := range byte(2 * admission.HistoryLength) {
		h.sendRound()
		h.certifyRound(ledger.Entry{Payload: []byte{index}})
		testutil.RequireEqual(t, "drain after a restart", h.openClone().drain, h.writer.drain)
		testutil.RequireEqual(t, "drain after the loss of the outbox", h.restartOn(memfs.New(1)).drain, h.writer.drain)
	}
}

func TestRestartDuringADrainKeepsItsPace(t *testing.T) {
	h := newHarness(t)
	entries := ledgertest.NewEntries("load", h.chain.Tip.Configuration.Parameters.RoundCapacity, 16)
	const queuedCount = 200
	h.submitUnorderedEntries(queuedCount)
	getLimit := func(w *Writer) int { return w.backlog.GetLimit(w.drain, queuedCount, w.generator) }
	for index := range 140 {
		if h.view.NextRound++; index == 10 {
			h.view.NextRound += 60
		}
		h.certifyRound(entries...)
		restarted := h.openClone()
		testutil.RequireEqual(t, "entries are held", getLimit(restarted) < queuedCount, index >= 10 && index <= 130)
		testutil.RequireEqual(t, "speed after a restart", restarted.drain.GetSpeed(), h.writer.drain.GetSpeed())
		testutil.RequireEqual(t, "entries released by a restart", getLimit(restarted)-getLimit(h.writer), 0)
		testutil.RequireEqual(t, "drain after the loss of the outbox", h.restartOn(memfs.New(1)).drain, h.writer.drain)
	}
}
