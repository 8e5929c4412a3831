package history

import "slices"

// computeInboxes returns each member's saved records in order of completion, and within a
// pack in order of submission.
func (c *checker) computeInboxes() map[string][]*request {
	inboxes := map[string][]*request{}
	for _, r := range slices.SortedStableFunc(slices.Values(c.requests), func(a, b *request) int { return comparePositions(a.last, b.last) }) {
		if r.isSealed() && r.isSaved {
			c.RecordCount++
			for _, recipient := range r.Request.Recipients {
				inboxes[recipient] = append(inboxes[recipient], r)
			}
		}
	}
	return inboxes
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
