package hold

import "slices"

// roundRange is the rounds after afterRound, up to lastRound.
type roundRange struct{ afterRound, lastRound uint64 }

// SkipRound states that the member has sent nothing in the latest started round.
func (r *Rule) SkipRound() { r.isStartedRoundSkipped = true }

// recordSkippedRounds notes the rounds before round in which the member could send no attempt.
// If their blocks are late, round would otherwise carry all their entries. A table
// has room for one such round, as in a failover.
func (r *Rule) recordSkippedRounds(round uint64) {
	afterRound := r.startedRound
	if r.isStartedRoundSkipped {
		r.state.fifo.replaceRounds(afterRound, afterRound, slotUnassigned)
		afterRound -= min(afterRound, 1)
	}
	r.isStartedRoundSkipped = false
	r.skippedRounds = slices.DeleteFunc(r.skippedRounds, func(skipped roundRange) bool { return skipped.lastRound <= r.state.Round })
	if afterRound > 0 && round > afterRound+maxTableRounds && round > r.state.Round+1 {
		r.skippedRounds = append(r.skippedRounds, roundRange{afterRound, round - 1})
	}
}

// isSkipped reports whether round was skipped, and has no outcome yet.
func (r *Rule) isSkipped(round uint64) bool {
	return round > r.state.Round &&
		slices.ContainsFunc(r.skippedRounds, func(skipped roundRange) bool { return skipped.afterRound < round && round <= skipped.lastRound })
}
