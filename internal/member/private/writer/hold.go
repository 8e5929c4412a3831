package writer

import (
	"slices"

	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/ledger"
)

const (
	// maxHeaderCount bounds the headers that one call of observeHeaders reads. The rule
	// counts earlier blocks as missed, since the writer has offered nothing for them.
	maxHeaderCount = 8
	// maxDecoyBacklogRounds bounds the void rounds of one pause for which decoys are drawn.
	maxDecoyBacklogRounds = 3600
)

// observeHeaders shows the hold rule the new blocks.
func (w *Writer) observeHeaders() {
	tipHeight := w.view.Tip.Height
	for height := max(w.rule.GetState().Height, tipHeight-min(tipHeight, maxHeaderCount)) + 1; height <= tipHeight; height++ {
		header := w.findHeader(height)
		if header == nil {
			continue
		}
		// The report of an accepted share can follow the block, but not the next one.
		participation := hold.ParticipationMissed
		if slices.Contains(w.view.AcceptedRounds, header.Round) || w.GetSavedEntryCount(header.Round) > 0 {
			participation = hold.ParticipationAccepted
		} else if height == tipHeight {
			participation = hold.ParticipationUnknown
		}
		if participation == hold.ParticipationAccepted && w.plan.round != 0 && w.plan.epoch == w.view.Epoch && header.Round > w.plan.round {
			participation = hold.ParticipationStale
		}
		w.queueDecoysOfVoidRounds(header)
		w.rule.ObserveBlock(header, participation, &w.view.Tip.Configuration.Parameters)
	}
}

// findHeader returns nil if the block at height is unreadable. For the tip it then returns
// its position, so that the rule counts the rounds before it.
func (w *Writer) findHeader(height uint64) *ledger.Header {
	if summary := w.view.FindSummary(height); summary != nil {
		return &summary.Header
	}
	if block, err := w.store.ReadBlock(height); err == nil {
		return &block.Header
	}
	if height == w.view.Tip.Height {
		return &ledger.Header{Height: height, Round: w.view.Tip.Round}
	}
	return nil
}

// queueDecoysOfVoidRounds makes decoys queue during a pause, as entries do. Otherwise two
// groups would see from the size of the whole backlog whether one member's part is missing.
func (w *Writer) queueDecoysOfVoidRounds(header *ledger.Header) {
	state, stride := w.rule.GetState(), uint64(1)<<header.StrideShift
	if state.Height == 0 || header.Height != state.Height+1 {
		return
	}
	for round := max(state.Round, header.Round-min(header.Round, maxDecoyBacklogRounds)) + stride; round+stride <= header.Round; round += stride {
		w.queueDecoys(round)
	}
}

func (w *Writer) queueDecoys(round uint64) {
	if w.decoys != nil {
		w.rule.AddEntries(hold.Arrival{Queue: hold.DecoyQueue, Round: round, Count: w.decoys.DrawCount(w.view.Tip.Configuration.CountActiveMembers())})
	}
}

// takeDecoys returns the number of decoys for round. It runs once a round, and a decoy
// that finds no spare write is dropped.
func (w *Writer) takeDecoys(round uint64) int {
	w.queueDecoys(round)
	count := w.rule.CountReady(hold.DecoyQueue)
	w.rule.RemoveEntries(hold.DecoyQueue, count)
	return count
}
