package writer

import (
	"meridian.example/meridian/internal/pacing"
	"meridian.example/meridian/ledger"
)

// maxHeaderCount bounds the blocks that one call of updatePacing reads. A member that has
// missed more is paced for its own outage.
const maxHeaderCount = 2048

// updatePacing shows the drain and the pacer one block at a time, so that their state does
// not depend on how many blocks arrive together. After an outage only the latest headers
// matter, so it defers reading them until catch-up has determined the barrier.
func (w *Writer) updatePacing() {
	tip := &w.view.Tip
	if tip.Configuration == nil {
		return // before the first Advance
	}
	if w.view.BarrierRound != 0 || w.pacer.GetState().MissedCount < pacing.MinOutageBlocks {
		for height := max(w.drain.Height, tip.Height-min(tip.Height, maxHeaderCount)) + 1; height <= tip.Height; height++ {
			if header := w.findHeader(height); header != nil {
				w.drain = w.drain.Append(header, tip.Configuration.Parameters)
				w.advancePacer(height, header.Round)
			}
		}
	}
	w.advancePacer(tip.Height, tip.Round)
}

func (w *Writer) advancePacer(height, round uint64) {
	w.pacer.ObserveChain(height, round, w.view.AcceptedRounds, w.drain.GetSpeed())
	for ; len(w.releaseRounds) > 0 && w.releaseRounds[0] <= round; w.releaseRounds = w.releaseRounds[1:] {
		w.pacer.CountRelease(w.releaseRounds[0])
	}
	// Without decoys, the missing backlog of a stall shows whether it is paced later or not.
	if w.estimateRosterSize() >= pacing.MinDecoyRosterSize {
		w.pacer.ObserveQueue(w.outbox.GetPendingCount() + len(w.releaseRounds))
	}
}

// findHeader returns nil if the block at height is pruned or unreadable.
func (w *Writer) findHeader(height uint64) *ledger.Header {
	if summary := w.findViewSummary(height); summary != nil {
		return &summary.Header
	}
	if block, err := w.store.ReadBlock(height); err == nil {
		return &block.Header
	}
	return nil
}
