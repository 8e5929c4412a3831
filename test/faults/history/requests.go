package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// request collects all events of one idempotency key.
type request struct {
	*Event
	// number is the index in the order of first transmission.
	number int
	// observations are the acknowledgments and polled statuses, sorted by EndTime.
	observations []*Event
	// refusals are the responses that rightly refuse the request unless it is saved.
	refusals []*Event
	// identities has the entry IDs, if known, of each ID that a node reported. A record that
	// is sealed or packed again has several.
	identities []identity
	// identity is the last one that the ledger has or, without one, the latest.
	identity
	// positions are those of the entries that the ledger has, of identity and of the earlier copies.
	positions []position
	// isSaved reports that the ledger has all entries of identity, from first to last.
	isSaved     bool
	first, last position
	// copyEnds has the last position of each complete pack. Only a record without an ordering key can have several.
	copyEnds []position
	// receivedCopies has, by recipient, the first description of the record in its inbox that has the most entry IDs.
	receivedCopies map[string]ListedRecord
	// receivedPositions has, by recipient, the end of that copy.
	receivedPositions map[string]position
	// The times of the first acknowledgment and first saved status, or MaxInt64.
	acknowledgedTime, savedTime int64
	// batch identifies the first acknowledged batch that had the request, or is 0.
	batch int64
}

// identity is the ID of a request in the ledger, and the entries that hold it.
type identity struct {
	id       ledger.Hash
	entryIDs []ledger.Hash
}

func (i identity) isPacked() bool { return len(i.entryIDs) == 0 || i.entryIDs[0] != i.id }

func (i identity) String() string { return fmt.Sprint(i.id, i.entryIDs) }

// addIdentity takes no entryIDs from a status or record that omits them.
func (r *request) addIdentity(id ledger.Hash, entryIDs []ledger.Hash) {
	index := slices.IndexFunc(r.identities, func(known identity) bool {
		return known.id == id && (len(entryIDs) == 0 || len(known.entryIDs) == 0 || slices.Equal(known.entryIDs, entryIDs))
	})
	if index < 0 {
		r.identities = append(r.identities, identity{id, entryIDs})
	} else if len(entryIDs) > 0 {
		r.identities[index].entryIDs = entryIDs
	}
}

// getPosition returns the position of the entry that completed the copy of r that node reports.
func (r *request) getPosition(node string) position { return cmp.Or(r.receivedPositions[node], r.last) }

func (r *request) isSealed() bool { return len(r.Request.Recipients) > 0 }

// isPending reports whether the latest status of r is neither final nor unknown.
func (r *request) isPending() bool {
	return len(r.observations) > 0 && r.observations[len(r.observations)-1].Status.State.IsPending()
}

// findSavedStatus returns the first status with the state saved, or nil.
func (r *request) findSavedStatus() *client.EntryStatus {
	for _, event := range r.observations {
		if event.Status.State == client.StateSaved {
			return event.Status
		}
	}
	return nil
}

func (c *checker) loadRequests() {
	for _, event := range c.events[KindRequest] {
		r := &request{Event: event, number: len(c.requests), acknowledgedTime: math.MaxInt64, savedTime: math.MaxInt64, receivedCopies: map[string]ListedRecord{}, receivedPositions: map[string]position{}}
		c.requests, c.requestsByKey[event.Key], c.requestsByBody[event.Request.BodyHash] = append(c.requests, r), r, r
	}
	events := slices.Concat(c.events[KindResponse], c.events[KindStatus])
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.EndTime, b.EndTime) })
	for _, event := range events {
		switch r := c.requestsByKey[event.Key]; {
		case r == nil:
			c.reportViolation(RuleIncomplete, "key %s has no request event", event.Key)
		case event.Status != nil:
			if event.Kind == KindResponse && len(r.observations) > 0 {
				c.countCase(RuleIdempotency)
			}
			r.observations, r.batch = append(r.observations, event), cmp.Or(r.batch, event.Stream)
			if event.Status.State != client.StateUnknown {
				r.addIdentity(cmp.Or(event.Status.RecordID, event.Status.ID), event.Status.EntryIDs)
			}
		case r.Request.IsInInvalidBatch, r.Request.HasNoAudience, event.StatusCode == http.StatusBadRequest && c.hasRevokedParty(r):
			r.refusals = append(r.refusals, event)
		case event.StatusCode == http.StatusConflict:
			c.reportViolation(RuleIdempotency, "an unchanged repetition of %s was refused: %s", r.Key, event.Error)
		case event.StatusCode/100 == 4 && event.StatusCode != http.StatusTooManyRequests:
			c.reportViolation(RuleFailure, "valid request %s was refused: %s", r.Key, event.Error)
		}
	}
	for _, event := range c.events[KindInbox] {
		for _, record := range event.Records {
			if r := c.requestsByBody[record.BodyHash]; r != nil {
				r.addIdentity(record.ID, record.EntryIDs)
				if known, isKnown := r.receivedCopies[event.Node]; !isKnown || len(record.EntryIDs) > len(known.EntryIDs) {
					r.receivedCopies[event.Node] = record
				}
			}
		}
	}
}

// checkIDs requires that a request keeps its ID, and a public one its entry, also after a lost disk. Only a key
// rotation or an upgrade changes the ID in the ledger, and then only a lost outbox that of the submission.
func (c *checker) checkIDs(r *request) {
	mayChange := c.hasRotatedParty(r) || r.isSealed() && r.StartTime < c.upgradeTime
	if !mayChange && len(r.identities) > 1 && (!r.isSealed() || slices.ContainsFunc(r.identities, func(other identity) bool { return other.id != r.identities[0].id })) {
		c.reportViolation(RuleIdempotency, "%s has the IDs and entries %v", r.Key, r.identities)
	}
	for index := 1; index < len(r.observations); index++ {
		earlier, later := r.observations[index-1], r.observations[index]
		if earlier.Status.ID != later.Status.ID && (!mayChange || !c.hasLoss(KindOutboxLoss, r.Node, r.StartTime, later.EndTime)) {
			c.reportViolation(RuleIdempotency, "%s has ID %s and ID %s", r.Key, earlier.Status.ID, later.Status.ID)
		}
	}
}

func (c *checker) checkRequests() {
	unclaimed := maps.Clone(c.idPositions)
	for _, r := range c.requests {
		c.checkIDs(r)
		c.locateRequest(r)
		c.checkObservations(r)
		if r.isSaved && slices.ContainsFunc(r.refusals, func(event *Event) bool { return r.last.height <= c.getKnownHeight(event) }) {
			c.reportViolation(RuleIdempotency, "a repetition of %s was refused after it was saved at %+v", r.Key, r.last)
		}
		for _, location := range r.positions {
			delete(unclaimed, c.blocks[location.height].Entries[location.index].ID)
		}
	}
	c.CaseCounts[RuleForeign] = len(c.idPositions)
	for _, location := range slices.SortedFunc(maps.Values(unclaimed), comparePositions) {
		if isPossibleDecoy(c.blocks[location.height].Entries[location.index].Payload) {
			c.DecoyCount++
		} else {
			c.reportViolation(RuleForeign, "no recorded client submitted the entry at %+v", location)
		}
	}
}

// locateRequest selects the identity of r that the ledger has completely, or else the most of.
func (c *checker) locateRequest(r *request) {
	bodyPosition, hasBody := c.bodyPositions[r.Request.BodyHash]
	if hasBody && len(r.identities) == 0 {
		id := c.blocks[bodyPosition.height].Entries[bodyPosition.index].ID
		r.addIdentity(id, []ledger.Hash{id})
	}
	var copyPositions []position
	for _, candidate := range r.identities {
		positions := c.listPositions(candidate.entryIDs)
		if len(positions) == 0 || len(positions) < len(candidate.entryIDs) {
			if !r.isSaved && len(positions) >= len(r.positions) {
				r.identity, r.positions = candidate, positions
			}
			continue
		}
		last := slices.MaxFunc(positions, comparePositions)
		if r.isSaved && (!r.Request.IsKeyless || len(r.copyEnds) == len(r.Request.Recipients) || candidate.id != r.id) {
			c.reportViolation(RuleDuplicated, "%s is saved at %+v and at %+v", r.Key, r.copyEnds, positions)
			continue
		}
		if !r.isSaved || comparePositions(last, r.last) > 0 {
			r.identity, r.isSaved, r.first, r.last = candidate, true, slices.MinFunc(positions, comparePositions), last
		}
		copyPositions = append(copyPositions, positions...)
		r.positions, r.copyEnds = copyPositions, append(r.copyEnds, last)
	}
	if r.isSaved && r.Request.IsKeyless {
		c.locateCopies(r)
	}
	if !r.isSealed() && r.last != bodyPosition {
		c.reportViolation(RuleAltered, "%s has its ID at %+v and its payload at %+v", r.Key, r.last, bodyPosition)
	}
}

// listPositions returns the positions of those of entryIDs that the ledger has.
func (c *checker) listPositions(entryIDs []ledger.Hash) (positions []position) {
	for _, id := range entryIDs {
		if location, exists := c.idPositions[id]; exists {
			positions = append(positions, location)
		}
	}
	return positions
}

// locateCopies sets r.receivedPositions. If the history lacks the entries of an earlier copy, it has only its height.
func (c *checker) locateCopies(r *request) {
	for node, record := range r.receivedCopies {
		if positions := c.listPositions(record.EntryIDs); len(positions) > 0 {
			r.receivedPositions[node] = slices.MaxFunc(positions, comparePositions)
		} else if index := slices.IndexFunc(r.copyEnds, func(end position) bool { return end.height == record.Height }); index >= 0 {
			r.receivedPositions[node] = r.copyEnds[index]
		} else if block := c.blocks[record.Height]; block != nil && record.Height < r.last.height && len(r.Request.Recipients) > 1 {
			r.receivedPositions[node] = position{record.Height, unknownIndex}
		}
	}
	if len(r.copyEnds) > 1 {
		c.SplitCount++
	}
}

func (c *checker) checkObservations(r *request) {
	var known, saved, withdrawn *Event // the latest observations in such a state
	for _, event := range r.observations {
		if saved != nil && !c.mayRegress(saved, event) {
			c.countCase(RuleRetracted)
		}
		switch status := event.Status; {
		case status.State == client.StateUnknown:
			if known != nil && known.EndTime <= event.StartTime && !c.hasLoss(KindOutboxLoss, r.Node, known.StartTime, event.EndTime) {
				c.reportViolation(RuleLost, "the outbox no longer has acknowledged request %s", r.Key)
			}
			continue
		case status.State == client.StateSaved:
			saved, r.savedTime = event, min(r.savedTime, event.EndTime)
			c.checkSavedPosition(r, event)
		case status.State == client.StateCancelled:
			withdrawn = event
			c.checkCancellation(r, event)
		case status.State == client.StateFailed && c.hasRevokedParty(r) && !r.isSaved:
			withdrawn = event
		case !status.State.IsPending():
			c.reportViolation(RuleMisreported, "%s is %s: %s", r.Key, status.State, status.Detail)
		case saved != nil && !c.mayRegress(saved, event):
			c.reportViolation(RuleRetracted, "%s was saved, and is %s at time %d", r.Key, status.State, event.EndTime)
		}
		known, r.acknowledgedTime = event, min(r.acknowledgedTime, event.EndTime)
	}
	if withdrawn != nil && withdrawn.Status.State == client.StateFailed {
		c.FailedCount++
	}
	if known == nil || withdrawn != nil && saved == nil {
		return
	}
	c.countCase(RuleLost, RuleQueued)
	switch {
	case r.isSaved:
	case saved == nil && known.IsFinalPoll && r.isPending():
		c.reportViolation(RuleQueued, "%s is still %s at the end of the history", r.Key, known.Status.State)
	case saved != nil || !c.hasLoss(KindOutboxLoss, r.Node, known.StartTime, math.MaxInt64):
		c.reportViolation(RuleLost, "acknowledged request %s with ID %s is neither in the ledger nor shown to be queued", r.Key, r.id)
	}
}

// checkSavedPosition requires the position of the entry that completed r.
func (c *checker) checkSavedPosition(r *request, event *Event) {
	c.countCase(RuleMisreported)
	status := event.Status
	reported := position{status.Height, status.Index}
	c.checkDate(event, r, status.Height, status.Time)
	isLocated := reported == r.last || event.StartTime < c.upgradeTime && slices.Contains(r.positions, reported)
	if !r.isSaved || !isLocated || cmp.Or(status.RecordID, status.ID) != r.id || c.blocks[status.Height].Round != status.Round {
		c.reportViolation(RuleMisreported, "%s is reported saved at %+v in round %d; the ledger has it from %+v to %+v", r.Key, reported, status.Round, r.first, r.last)
	}
}

// isUnordered reports whether r has no ordering key, and went to a release that may not order it.
func (c *checker) isUnordered(r *request) bool {
	return r.Request.IsKeyless && r.StartTime < c.upgradeTime
}

// queueID names the requests of a member that have one ordering key, or none and one recipient.
type queueID struct{ orderingKey, recipient string }

// listQueues returns the queues in which r keeps its order.
func (r *request) listQueues() (queues []queueID) {
	if !r.Request.IsKeyless {
		queues = append(queues, queueID{orderingKey: r.Request.OrderingKey})
	}
	if r.Request.OrderingKey == "" {
		for _, name := range r.Request.Recipients {
			queues = append(queues, queueID{recipient: name})
		}
	}
	return queues
}

func (r *request) sharesQueue(other *request) bool {
	otherQueues := other.listQueues()
	return slices.ContainsFunc(r.listQueues(), func(queue queueID) bool { return slices.Contains(otherQueues, queue) })
}

// mustPrecede reports whether earlier shares a queue with r, and was acknowledged before r was sent or precedes it
// in its batch. A request that may have been lost with its outbox before it was saved constrains no later one.
func (c *checker) mustPrecede(earlier, r *request) bool {
	isEarlier := earlier.acknowledgedTime <= r.StartTime || r.batch != 0 && r.batch == earlier.batch
	return isEarlier && earlier.number < r.number && !c.isUnordered(earlier) && !c.isUnordered(r) && r.sharesQueue(earlier) &&
		!c.hasLoss(KindOutboxLoss, earlier.Node, earlier.StartTime, earlier.savedTime)
}

// checkOrder checks the ledger order of the requests of each ordering key. checkInboxOrder checks
// the order within a pack, and that of the records without a key.
func (c *checker) checkOrder() {
	queues := map[[2]string][]*request{}
	for _, r := range c.requests {
		if !r.isSaved {
			continue
		}
		if r.Request.IsKeyless {
			c.KeylessCount++
			continue
		}
		queue := [2]string{r.Node, r.Request.OrderingKey}
		for _, earlier := range queues[queue] {
			if !c.mustPrecede(earlier, r) {
				continue
			}
			if earlier.savedTime > r.StartTime {
				c.OrderedPairs++
			}
			if c.countCase(RuleMisordered); earlier.last.height >= r.first.height && (earlier.last != r.last || !r.isPacked()) {
				c.reportViolation(RuleMisordered, "%s at %+v is not in a later block than %s at %+v", r.Key, r.first, earlier.Key, earlier.last)
			}
		}
		queues[queue] = append(queues[queue], r)
	}
}
