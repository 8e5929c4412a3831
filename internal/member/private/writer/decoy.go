package writer

import (
	"meridian.example/meridian/internal/member/private/pacing"
	"meridian.example/meridian/internal/protocol/admission"
)

// maxDecoyBacklogRounds bounds the rounds of one pause for which decoys are drawn.
const maxDecoyBacklogRounds = 3600

// decoyQueue makes decoys queue during a pause of the ledger, as entries do. Otherwise
// the size of the whole backlog would show whether one member's part is missing.
type decoyQueue struct {
	source *pacing.DecoySource
	// height and round are the tip at the latest draw.
	height, round uint64
	queuedCount   int
	backlog       admission.Backlog
}

// drawDecoyCount returns the number of decoys for view.NextRound. It runs once a round.
func (w *Writer) drawDecoyCount() int {
	q, tip := w.decoys, &w.view.Tip
	if !tip.Configuration.HasDecoys() {
		return 0
	}
	rosterSize := tip.Configuration.CountActiveMembers()
	if expectedRound := q.round + tip.Height - q.height; q.height > 0 && tip.Round >= expectedRound+admission.MinPauseRounds {
		for range min(tip.Round-expectedRound, maxDecoyBacklogRounds) {
			q.queuedCount += q.source.DrawCount(rosterSize)
		}
	}
	q.height, q.round = tip.Height, tip.Round
	newCount := q.source.DrawCount(rosterSize)
	releasedCount := min(q.backlog.GetLimit(w.drain, q.queuedCount, w.generator), max(int(w.view.Admission.Allowance)-newCount, 0))
	q.queuedCount -= releasedCount
	return newCount + releasedCount
}
