package history

import "slices"

// checkCollisions requires that each retry is reported as a collision, unless a void or missed round
// can have caused it. A status sums the attempts over all packs of a record, so the retries are
// the attempts that exceed the saved entries of all its copies.
func (t *timeline) checkCollisions() {
	for _, r := range t.ownRequests {
		status, savedCount := r.findSavedStatus(), len(r.positions)
		if status == nil || len(r.entryIDs) != 1 || status.Attempts <= savedCount ||
			!t.isUninterrupted(t.getRound(r.StartTime), int(status.Round)) || t.mayHaveUnknownEntries(r) {
			continue
		}
		if t.countCase(RuleCollision); status.Collisions != status.Attempts-savedCount {
			t.reportViolation(RuleCollision, "%s has %d attempts in accepted rounds, %d saved entries and %d collisions",
				r.Key, status.Attempts, savedCount, status.Collisions)
		}
	}
}

// mayHaveUnknownEntries reports whether r.positions can lack saved entries of a split record. Only
// an inbox lists the entries of an earlier copy, and none lists those of a partly saved pack that a
// key rotation has dissolved. The round in which r was first sent must have a step.
func (t *timeline) mayHaveUnknownEntries(r *request) bool {
	if !r.Request.IsKeyless || len(r.Request.Recipients) < 2 {
		return false
	}
	firstHeight := t.steps[t.findStepAfter(t.getRound(r.StartTime)-1)].height
	spansChange := t.getConfiguration(firstHeight).Hash() != t.getConfiguration(r.last.height).Hash()
	return len(r.copyEnds) > 1 && spansChange && t.hasRotatedParty(r) ||
		slices.ContainsFunc(r.Request.Recipients, func(name string) bool { return len(r.receivedCopies[name].EntryIDs) == 0 })
}
