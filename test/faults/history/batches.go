package history

import (
	"math"
	"slices"
)

// checkBatches requires that the ledger has none of an invalid batch, and all or none of
// a batch that its client does not repeat.
func (c *checker) checkBatches() {
	batches, queuedCounts := map[streamID][]*request{}, map[string]int{}
	for _, event := range c.events[KindTip] {
		queuedCounts[event.Node] = event.Tip.QueuedCount
	}
	for _, r := range c.requests {
		id := streamID{r.Node, r.Stream}
		batches[id] = append(batches[id], r)
	}
	for _, first := range c.requests {
		batch := batches[streamID{first.Node, first.Stream}]
		if first.Stream == 0 || first != batch[0] {
			continue
		}
		savedCount := len(slices.DeleteFunc(slices.Clone(batch), func(r *request) bool { return !r.isSaved }))
		switch {
		case first.Request.HasNoAudience:
			if c.countCase(RulePublished); savedCount > 0 || len(first.observations) > 0 {
				c.reportViolation(RulePublished, "%s names no audience, but has %d acknowledgments and is saved: %t", first.Key, len(first.observations), first.isSaved)
			}
		case first.Request.IsInInvalidBatch:
			if c.countCase(RuleBatch); savedCount > 0 || len(first.observations) > 0 {
				c.reportViolation(RuleBatch, "the invalid batch of %s has %d acknowledgments and %d saved requests", first.Key, len(first.observations), savedCount)
			}
		case queuedCounts[first.Node] == 0 && !c.hasLoss(KindOutboxLoss, first.Node, first.StartTime, math.MaxInt64):
			if c.countCase(RuleBatch); savedCount != 0 && savedCount != len(batch) {
				c.reportViolation(RuleBatch, "the ledger has %d of the %d requests in the batch of %s", savedCount, len(batch), first.Key)
			}
		}
	}
}
