package history

import (
	"cmp"
	"math"
	"slices"

	"meridian.example/meridian/ledger"
)

// computeInboxes returns each member's saved records in order of completion, and within a
// pack in the order of their first delivery.
func (c *checker) computeInboxes() map[string][]*request {
	deliveryNumbers := map[ledger.Hash]int{}
	for _, event := range c.events[KindInbox] {
		for _, record := range event.Records {
			deliveryNumbers[record.BodyHash] = cmp.Or(deliveryNumbers[record.BodyHash], len(deliveryNumbers)+1)
		}
	}
	getNumber := func(r *request) int { return cmp.Or(deliveryNumbers[r.Request.BodyHash], math.MaxInt) }
	records := slices.DeleteFunc(slices.Clone(c.requests), func(r *request) bool { return !r.isSealed() || !r.isSaved })
	slices.SortStableFunc(records, func(a, b *request) int {
		return cmp.Or(comparePositions(a.last, b.last), cmp.Compare(getNumber(a), getNumber(b)))
	})
	inboxes := map[string][]*request{}
	for index, r := range records {
		if index > 0 && records[index-1].last == r.last {
			c.checkPackOrder(records[index-1], r)
		}
		for _, recipient := range r.Request.Recipients {
			inboxes[recipient] = append(inboxes[recipient], r)
		}
	}
	c.RecordCount = len(records)
	return inboxes
}

// checkPackOrder requires that two consecutive records of a pack are in order of submission. A
// single record that was lost with its outbox is repeated after later ones.
func (c *checker) checkPackOrder(first, second *request) {
	if second.batch == 0 {
		c.MergedCount++
		if c.isUnordered(first) || c.isUnordered(second) || c.hasLoss(KindOutboxLoss, second.Node, second.StartTime, second.savedTime) {
			return
		}
	}
	if second.EndTime < first.EndTime {
		c.reportViolation(RuleInbox, "the pack at %+v delivers %s before %s, which was submitted first", first.last, first.Key, second.Key)
	}
}

// checkInboxes requires that each reader got a prefix of the expected inbox, and
// an empty page only after all records up to the scanned height.
func (c *checker) checkInboxes() {
	inboxes, offsets := c.computeInboxes(), map[streamID]int{}
	for _, event := range c.events[KindInbox] {
		c.countCase(RuleInbox)
		stream, expected := streamID{event.Node, event.Stream}, inboxes[event.Node]
		for _, record := range event.Records {
			r := c.requestsByBody[record.BodyHash]
			index := slices.Index(expected, r)
			switch {
			case r == nil || r.Node != record.Author:
				c.reportViolation(RuleAltered, "%s received record %s, whose body %s did not submit", event.Node, record.ID, record.Author)
			case !slices.Contains(r.Request.Recipients, event.Node):
				c.reportViolation(RuleDisclosed, "%s received %s, which is sealed to %v", event.Node, r.Key, r.Request.Recipients)
			case r.isSaved && record.ID != r.id:
				c.reportViolation(RuleIdempotency, "%s received %s under ID %s, expected %s", event.Node, r.Key, record.ID, r.id)
			case index != offsets[stream]:
				c.reportViolation(RuleInbox, "%s received %s at inbox index %d, expected index %d", event.Node, r.Key, offsets[stream], index)
			}
			if index >= 0 {
				offsets[stream] = index + 1
				c.checkDate(event, r, record.Height, record.Time)
			}
		}
		if rest := expected[offsets[stream]:]; len(event.Records) == 0 && len(rest) > 0 && rest[0].last.height <= event.ScannedHeight {
			c.reportViolation(RuleInbox, "%s scanned to height %d without delivering %s at %+v", event.Node, event.ScannedHeight, rest[0].Key, rest[0].last)
		}
	}
}
