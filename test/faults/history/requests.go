package history

import (
	"cmp"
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
	// observations are the acknowledgments and polled statuses, sorted by EndTime.
	observations []*Event
	id           ledger.Hash
	entryIDs     []ledger.Hash
	positions    []position // of the entries that the ledger has
	// isSaved reports that the ledger has all entries, from first to last.
	isSaved     bool
	first, last position
	// The times of the first acknowledgment and first saved status, or MaxInt64.
	acknowledgedTime, savedTime int64
	// batch identifies the first acknowledged batch that had the request, or is 0.
	batch int64
}

func (r *request) isSealed() bool { return len(r.Request.Recipients) > 0 }

// findSavedStatus returns the first status with the state saved, or nil.
func (r *request) findSavedStatus() *client.EntryStatus {
	for _, event := range r.observations {
		if event.Status.State == client.StateSaved {
			return event.Status
		}
	}
	return nil
}

func (c *checker) hasDecoys() bool {
	configuration := c.tips[len(c.tips)-1].Configuration
	return len(configuration.Members) >= configuration.Parameters.MinDecoyRosterSize
}

func (c *checker) loadRequests() {
	for _, event := range c.events[KindRequest] {
		r := &request{Event: event, acknowledgedTime: math.MaxInt64, savedTime: math.MaxInt64}
		c.requests, c.requestsByKey[event.Key] = append(c.requests, r), r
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
			c.checkIdentity(r, event.Status.ID, event.Status.EntryIDs)
		case r.Request.IsInInvalidBatch: // The refusal is correct.
		case event.StatusCode == http.StatusConflict:
			c.reportViolation(RuleIdempotency, "an unchanged repetition of %s was refused: %s", r.Key, event.Error)
		case event.StatusCode/100 == 4 && event.StatusCode != http.StatusTooManyRequests:
			c.reportViolation(RuleFailure, "valid request %s was refused: %s", r.Key, event.Error)
		}
	}
	sealed := c.indexSealedRequests()
	for _, event := range c.events[KindInbox] {
		for _, record := range event.Records {
			if r := sealed[record.BodyHash]; r != nil {
				c.checkIdentity(r, record.ID, record.EntryIDs)
			}
		}
	}
}

// checkIdentity stores the first IDs reported for r, and compares later ones.
func (c *checker) checkIdentity(r *request, id ledger.Hash, entryIDs []ledger.Hash) {
	r.id = cmp.Or(r.id, id)
	if len(r.entryIDs) == 0 {
		r.entryIDs = entryIDs
	}
	if id != r.id || len(entryIDs) > 0 && (entryIDs[0] != id || !slices.Equal(entryIDs, r.entryIDs)) {
		c.reportViolation(RuleIdempotency, "%s has ID %s with entries %v, and ID %s with entries %v", r.Key, r.id, r.entryIDs, id, entryIDs)
	}
}

func (c *checker) checkRequests() {
	unclaimed, areAllIDsKnown := maps.Clone(c.idPositions), true
	for _, r := range c.requests {
		c.locateRequest(r)
		c.checkObservations(r)
		for _, id := range r.entryIDs {
			delete(unclaimed, id)
		}
		areAllIDsKnown = areAllIDsKnown && (!r.isSealed() || len(r.entryIDs) > 0)
	}
	if !areAllIDsKnown {
		return
	}
	c.CaseCounts[RuleForeign] = len(c.idPositions)
	for _, location := range slices.SortedFunc(maps.Values(unclaimed), comparePositions) {
		if c.hasDecoys() && len(c.blocks[location.height].Entries[location.index].Payload) == ledger.MaxPayloadSize {
			c.DecoyCount++
		} else {
			c.reportViolation(RuleForeign, "no recorded client submitted the entry at %+v", location)
		}
	}
}

func (c *checker) locateRequest(r *request) {
	if !r.isSealed() {
		bodyPosition, hasBody := c.bodyPositions[r.Request.BodyHash]
		if hasBody {
			r.id = cmp.Or(r.id, c.blocks[bodyPosition.height].Entries[bodyPosition.index].ID)
		}
		if idPosition := c.idPositions[r.id]; idPosition != bodyPosition {
			c.reportViolation(RuleAltered, "%s has its ID at %+v and its payload at %+v", r.Key, idPosition, bodyPosition)
		}
		r.entryIDs = []ledger.Hash{r.id}
	}
	for _, id := range r.entryIDs {
		if location, exists := c.idPositions[id]; exists {
			r.positions = append(r.positions, location)
		}
	}
	if r.isSaved = len(r.positions) > 0 && len(r.positions) == len(r.entryIDs); r.isSaved {
		r.first, r.last = slices.MinFunc(r.positions, comparePositions), slices.MaxFunc(r.positions, comparePositions)
	}
}

func (c *checker) checkObservations(r *request) {
	var known, saved *Event // the latest observations in such a state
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
			c.checkSavedPosition(r, status)
		case saved != nil && !c.mayRegress(saved, event):
			c.reportViolation(RuleRetracted, "%s was saved, and is %s at time %d", r.Key, status.State, event.EndTime)
		}
		known, r.acknowledgedTime = event, min(r.acknowledgedTime, event.EndTime)
	}
	if known == nil {
		return
	}
	if c.countCase(RuleLost); !r.isSaved && (saved != nil || !c.hasLoss(KindOutboxLoss, r.Node, known.StartTime, math.MaxInt64)) {
		c.reportViolation(RuleLost, "acknowledged request %s with ID %s is not in the ledger", r.Key, r.id)
	}
}

// checkSavedPosition accepts the position of any one entry of a sealed record,
// since the API does not specify which, but always the same one.
func (c *checker) checkSavedPosition(r *request, status *client.EntryStatus) {
	c.countCase(RuleMisreported)
	reported := position{status.Height, status.Index}
	first := r.findSavedStatus()
	if !r.isSaved || reported != (position{first.Height, first.Index}) ||
		!slices.ContainsFunc(r.entryIDs, func(id ledger.Hash) bool { return c.idPositions[id] == reported }) ||
		c.blocks[status.Height].Round != status.Round {
		c.reportViolation(RuleMisreported, "%s is reported saved at %+v in round %d; the ledger has it from %+v to %+v", r.Key, reported, status.Round, r.first, r.last)
	}
}

// checkOrder compares each request with those of its ordering key that were
// acknowledged before it was sent, or precede it in its batch. A request that may
// have been lost with its outbox before it was saved constrains no later one.
func (c *checker) checkOrder() {
	queues := map[[2]string][]*request{}
	for _, r := range c.requests {
		if !r.isSaved {
			continue
		}
		queue := [2]string{r.Node, r.Request.OrderingKey}
		for _, earlier := range queues[queue] {
			if earlier.acknowledgedTime > r.StartTime && (r.batch == 0 || r.batch != earlier.batch) {
				continue
			}
			if earlier.savedTime > r.StartTime {
				c.OrderedPairs++
			}
			if c.countCase(RuleMisordered); earlier.last.height >= r.first.height {
				c.reportViolation(RuleMisordered, "%s at %+v is not in a later block than %s at %+v", r.Key, r.first, earlier.Key, earlier.last)
			}
		}
		if !c.hasLoss(KindOutboxLoss, r.Node, r.StartTime, r.savedTime) {
			queues[queue] = append(queues[queue], r)
		}
	}
}
