package history

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/meridian/client"
)

// followerHoldBlockCount is the age from which a request that waits is told of held records.
const followerHoldBlockCount = 60

// inboxOrder is the sequence in which the readers of one member got its records.
type inboxOrder struct {
	records []*request
	indexes map[*request]int
}

// checkInboxes requires that all readers of a member get the same sequence, that it is in
// order, and that an empty page follows all records that are neither unscanned nor held.
func (c *checker) checkInboxes() {
	addressed, inboxes, offsets := map[string][]*request{}, map[string]*inboxOrder{}, map[streamID]int{}
	for _, r := range c.requests {
		for _, name := range r.Request.Recipients {
			addressed[name] = append(addressed[name], r)
		}
		if r.isSealed() && r.isSaved {
			c.RecordCount++
		}
	}
	for _, event := range c.events[KindInbox] {
		c.countCase(RuleInbox)
		inboxes[event.Node] = cmp.Or(inboxes[event.Node], &inboxOrder{indexes: map[*request]int{}})
		stream, inbox := streamID{event.Node, event.Stream}, inboxes[event.Node]
		for _, record := range event.Records {
			r := c.checkReceived(event, record)
			if r == nil {
				continue
			}
			if _, isKnown := inbox.indexes[r]; !isKnown {
				inbox.indexes[r], inbox.records = len(inbox.records), append(inbox.records, r)
			}
			if index := inbox.indexes[r]; index != offsets[stream] {
				c.reportViolation(RuleInbox, "%s received %s at inbox index %d, expected index %d", event.Node, r.Key, offsets[stream], index)
			}
			offsets[stream] = inbox.indexes[r] + 1
		}
		if len(event.Records) == 0 {
			c.checkInboxEnd(event, addressed[event.Node], func(r *request) bool {
				index, isKnown := inbox.indexes[r]
				return isKnown && index < offsets[stream]
			})
		}
	}
	for _, node := range slices.Sorted(maps.Keys(inboxes)) {
		c.checkInboxOrder(node, inboxes[node].records, addressed[node])
	}
	c.countPackedRecords()
}

// checkReceived returns the request of record, or nil if the inbox of event must not have it.
func (c *checker) checkReceived(event *Event, record ListedRecord) *request {
	r := c.requestsByBody[record.BodyHash]
	switch {
	case r == nil || r.Node != record.Author:
		c.reportViolation(RuleAltered, "%s received record %s, whose body %s did not submit", event.Node, record.ID, record.Author)
		return nil
	case !slices.Contains(r.Request.Recipients, event.Node):
		c.reportViolation(RuleDisclosed, "%s received %s, which is sealed to %v", event.Node, r.Key, r.Request.Recipients)
		return nil
	case !r.isSaved:
		c.reportViolation(RuleInbox, "%s received %s, which the ledger lacks", event.Node, r.Key)
		return nil
	case record.ID != r.id:
		c.reportViolation(RuleIdempotency, "%s received %s under ID %s, expected %s", event.Node, r.Key, record.ID, r.id)
	case record.FollowsGap && !c.hasLoss(KindOutboxLoss, r.Node, 0, event.EndTime):
		c.reportViolation(RuleMisordered, "%s received %s without its predecessor, and %s has lost no outbox", event.Node, r.Key, r.Node)
	}
	c.checkDate(event, r, record.Height, record.Time)
	return r
}

// checkInboxEnd checks the empty page event of a reader that has got the records for which isDelivered holds.
func (c *checker) checkInboxEnd(event *Event, addressed []*request, isDelivered func(*request) bool) {
	for _, r := range addressed {
		saved := r.getPosition(event.Node)
		if !r.isSaved || saved.height > event.ScannedHeight || isDelivered(r) {
			continue
		}
		isAnnounced := isHeld(event, saved.height) || event.IsFollower && saved.height+followerHoldBlockCount > event.ScannedHeight
		if !isAnnounced || !c.mayBeHeld(r, event.Node, addressed) {
			c.reportViolation(RuleInbox, "%s scanned to height %d without delivering %s at %+v, and has the omissions %+v", event.Node, event.ScannedHeight, r.Key, saved, event.Omissions)
			return
		}
	}
}

// isHeld reports whether event says that it may lack a held record of the block at height.
func isHeld(event *Event, height uint64) bool {
	return slices.ContainsFunc(event.Omissions, func(o client.Omission) bool {
		return o.Kind == client.OmissionHeldRecords && o.FirstHeight <= height && height <= o.LastHeight
	})
}

// mayBeHeld reports whether node may deliver r after the entry that completed it: an earlier record of its
// author was saved later or never, or the author's outbox has lost the order. addressed are the requests to node.
func (c *checker) mayBeHeld(r *request, node string, addressed []*request) bool {
	if !r.Request.IsKeyless {
		return false
	}
	return c.hasLoss(KindOutboxLoss, r.Node, 0, r.savedTime) || slices.ContainsFunc(addressed[:slices.Index(addressed, r)], func(earlier *request) bool {
		return earlier.Node == r.Node && earlier.Request.IsKeyless && (!earlier.isSaved || comparePositions(earlier.getPosition(node), r.getPosition(node)) > 0)
	})
}

// checkInboxOrder requires that records, the inbox of node, is in ledger order except for held
// records, and that each author's records of one queue are in the order of submission.
func (c *checker) checkInboxOrder(node string, records, addressed []*request) {
	var latest position
	queues := map[[2]string][]*request{}
	for _, r := range records {
		if saved := r.getPosition(node); comparePositions(saved, latest) >= 0 {
			latest = saved
		} else if c.HeldCount++; !c.mayBeHeld(r, node, addressed) {
			c.reportViolation(RuleInbox, "%s received %s at %+v after a record at %+v", node, r.Key, saved, latest)
		}
		queue := [2]string{r.Node, r.Request.OrderingKey}
		for _, delivered := range queues[queue] {
			switch {
			case delivered.last == r.last && c.isPackMisordered(delivered, r):
				c.reportViolation(RuleInbox, "the pack at %+v delivers %s before %s, which was submitted first", r.last, delivered.Key, r.Key)
			case r.Request.IsKeyless && c.mustPrecede(r, delivered):
				c.reportViolation(RuleMisordered, "%s received %s before %s, which was submitted first", node, delivered.Key, r.Key)
			case r.Request.IsKeyless && c.mustPrecede(delivered, r):
				c.countCase(RuleMisordered)
			}
		}
		queues[queue] = append(queues[queue], r)
	}
}

// isPackMisordered reports whether second, which follows first in their pack, was submitted before it. A
// single record that was lost with its outbox is repeated after later ones.
func (c *checker) isPackMisordered(first, second *request) bool {
	isExempt := second.batch == 0 && (c.isUnordered(first) || c.isUnordered(second) || c.hasLoss(KindOutboxLoss, second.Node, second.StartTime, second.savedTime))
	return !isExempt && second.EndTime < first.EndTime
}

func (c *checker) countPackedRecords() {
	recordCounts := map[position]int{}
	for _, r := range c.requests {
		recordCounts[r.last]++
	}
	for _, r := range c.requests {
		if r.isSaved && recordCounts[r.last] > 1 {
			if c.PackedCount++; r.batch == 0 {
				c.MergedCount++
			}
		}
	}
}
