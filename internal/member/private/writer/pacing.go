package writer

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/member/private/pacing"
	"meridian.example/meridian/ledger"
)

// maxHeaderCount bounds the blocks that one call of updatePacing reads. A member that has
// missed more is paced for its own outage.
const maxHeaderCount = 2048

// release is a certified entry of this member. It proves that the member took part in
// round, also if a power loss has dropped that round's cursor.
type release struct {
	round       uint64
	isAttempted bool // by this process
}

// addRelease ignores an earlier process's entry in a block that the pacer has passed.
func (w *Writer) addRelease(added release) {
	if added.isAttempted || added.round > w.pacer.GetState().Round {
		w.releases = append(w.releases, added)
	}
}

// updatePacing shows the drain and the pacer one block at a time, so that their state does
// not depend on how many blocks arrive together. After an outage only the latest headers
// matter, so it defers reading them until catch-up has determined the barrier.
func (w *Writer) updatePacing() {
	tip := &w.view.Tip
	if tip.Configuration == nil {
		return // before the first Advance
	}
	slices.SortStableFunc(w.releases, func(a, b release) int { return cmp.Compare(a.round, b.round) })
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
	dueCount, presentRounds := 0, w.view.AcceptedRounds
	for dueCount < len(w.releases) && w.releases[dueCount].round <= round {
		dueCount++
	}
	if dueCount > 0 && w.releases[dueCount-1].round == round && !slices.Contains(presentRounds, round) {
		presentRounds = append(slices.Clip(presentRounds), round)
	}
	w.pacer.ObserveChain(height, round, presentRounds, w.drain.GetSpeed())
	for _, due := range w.releases[:dueCount] {
		if due.isAttempted {
			w.pacer.CountRelease(due.round)
		} else if due.round == round {
			w.pacer.CountEarlierRelease(round)
		}
	}
	w.releases = w.releases[dueCount:]
	// Without decoys, a backlog that is missing after a stall shows whether it is paced later or not.
	if w.view.Tip.Configuration.HasDecoys() {
		w.pacer.ObserveQueue(w.outbox.GetPendingCount() + len(w.releases))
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
