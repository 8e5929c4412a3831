package history

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/disclosure"
)

// getBlockTime returns the start of the round of a known block.
func (c *checker) getBlockTime(height uint64) time.Time {
	return c.getConfiguration(height).RoundStart(c.blocks[height].Round)
}

// checkDate requires that event gives r the height and the time of the block that completed it:
// for a recipient its own copy, and for the author the last copy.
func (c *checker) checkDate(event *Event, r *request, height uint64, ledgerTime time.Time) {
	if event.StartTime < c.upgradeTime {
		return
	}
	c.countCase(RuleTime)
	isExpected := height == r.getPosition(event.Node).height || event.Node == r.Node && event.Kind != KindInbox && height == r.last.height
	if !r.isSaved || !isExpected || !ledgerTime.Equal(c.getBlockTime(height)) {
		c.reportViolation(RuleTime, "a %s event of %s gives %s height %d and time %s, expected those of %+v", event.Kind, event.Node, r.Key, height, ledgerTime, r.getPosition(event.Node))
	}
}

// checkDisclosures requires that each disclosure proves the requested record, and no other.
func (c *checker) checkDisclosures() {
	for _, event := range c.events[KindDisclosure] {
		c.countCase(RuleDisclosure)
		var records []disclosure.Record
		checkpoint, err := disclosure.Verify(c.genesis, bytes.NewReader(event.Disclosure), func(record disclosure.Record) error {
			records = append(records, record)
			return nil
		})
		switch r := c.requestsByBody[event.Records[0].BodyHash]; {
		case err != nil || len(records) != 1:
			c.reportViolation(RuleDisclosure, "the disclosure of %s by %s has %d records: %v %s", event.Records[0].ID, event.Node, len(records), err, event.Error)
		case r == nil || records[0].ID != r.id || records[0].Author != r.Node || HashBody(records[0].Body) != r.Request.BodyHash:
			c.reportViolation(RuleDisclosure, "the disclosure of %s by %s proves another ID, author or body", event.Records[0].ID, event.Node)
		default:
			c.checkDate(event, r, records[0].Height, records[0].Time)
			c.checkHeader(event.Node, checkpoint.Header)
		}
	}
}

// mayBeUnarchived reports whether the sent archive may lack r at event. Only its outbox shows a
// member's scan what the previous release sealed.
func (c *checker) mayBeUnarchived(r *request, event *Event) bool {
	return r.StartTime < c.upgradeTime && c.hasLoss(KindOutboxLoss, r.Node, r.StartTime, event.EndTime)
}

// isOmitted reports whether the list of event says that it may lack r, and a lost outbox or a closed archive explains that.
// A held record is an omission too, and checkInboxes requires its cause.
func (c *checker) isOmitted(r *request, event *Event) bool {
	if event.Query.List == ListInbox && r.Request.IsKeyless && isHeld(event, r.getPosition(event.Node).height) {
		return true
	}
	if slices.ContainsFunc(event.Omissions, func(o client.Omission) bool {
		return event.Query.IsTemporary(o) && (o.Kind == client.OmissionMissingBodies && r.isSaved || c.hasLoss(KindOutboxLoss, r.Node, r.StartTime, event.EndTime))
	}) {
		return true
	}
	isUnidentifiable := c.mayBeUnarchived(r, event) || !r.isSealed() && c.hasLoss(KindOutboxLoss, r.Node, r.StartTime, event.EndTime)
	return event.Query.List != ListInbox && isUnidentifiable && slices.ContainsFunc(event.Omissions, func(o client.Omission) bool {
		return o.Kind == client.OmissionLostOutbox && o.FirstHeight <= r.last.height && r.last.height <= o.LastHeight
	})
}

// IsTemporary reports whether omission is one with which an outbox still answers while its node is
// cut off, or while the sent archive does not open.
func (q *Query) IsTemporary(omission client.Omission) bool {
	return q.List == ListOutbox && (omission.Kind == client.OmissionBehind || omission.Kind == client.OmissionMissingBodies && omission.Count == 0)
}

// checkOmissions requires a complete list from a member with an intact disk, since no recorded member prunes.
func (c *checker) checkOmissions(event *Event) {
	c.countCase(RuleOmission)
	// Other nodes can leave a member behind, but only a fault of its own can close its archive.
	wasFaultTarget := slices.ContainsFunc(c.events[KindFault], func(fault *Event) bool {
		return fault.StartTime <= event.EndTime && slices.Contains(strings.Split(fault.Node, ","), event.Node)
	})
	isUnexplained := slices.ContainsFunc(event.Omissions, func(o client.Omission) bool {
		if o.Kind == client.OmissionHeldRecords {
			return event.Query.List != ListInbox
		}
		return !event.Query.IsTemporary(o) || o.Kind == client.OmissionMissingBodies && !wasFaultTarget
	})
	if isUnexplained && c.upgradeTime == 0 && !c.hasLoss(KindOutboxLoss, event.Node, 0, event.EndTime) && !c.hasLoss(KindLedgerLoss, event.Node, 0, event.EndTime) {
		c.reportViolation(RuleOmission, "the list %+v of %s has the omissions %+v, expected none without a loss", *event.Query, event.Node, event.Omissions)
	}
}

// matches reports whether r belongs in the list of node, once it is saved.
func (q *Query) matches(node string, r *request) bool {
	if q.Text != "" && !strings.EqualFold(q.Text, r.Request.Label) {
		return false
	}
	if q.List == ListInbox {
		return slices.Contains(r.Request.Recipients, node) && (q.Author == "" || q.Author == r.Node)
	}
	return r.Node == node
}

// checkListings requires that each list has only matching records, each once, and all those
// that were saved or, in an outbox, acknowledged before it was requested, unless it says that it lacks them.
func (c *checker) checkListings() {
	for _, event := range c.events[KindListing] {
		query, isListed := event.Query, map[*request]bool{}
		for _, record := range event.Records {
			r := c.requestsByBody[record.BodyHash]
			if r == nil || isListed[r] || !query.matches(event.Node, r) || record.Author != r.Node || record.Time.Before(query.Since) ||
				len(record.Recipients) > 0 && !slices.Equal(slices.Sorted(slices.Values(record.Recipients)), slices.Sorted(slices.Values(r.Request.Recipients))) {
				c.reportViolation(RuleListing, "the list %+v of %s has the altered, repeated or unmatched record %+v", *query, event.Node, record)
				continue
			}
			isListed[r] = true
			if record.State == client.StateSaved {
				c.checkDate(event, r, record.Height, record.Time)
			}
		}
		c.checkOmissions(event)
		knownHeight := c.getKnownHeight(event)
		for _, r := range c.requests {
			if !query.matches(event.Node, r) {
				continue
			}
			height := r.last.height
			if query.List == ListInbox {
				height = r.getPosition(event.Node).height
			}
			isRequired := r.isSaved && height <= knownHeight && !c.getBlockTime(height).Before(query.Since)
			if query.List == ListOutbox {
				isRequired = isRequired || r.acknowledgedTime < event.StartTime && !c.hasLoss(KindOutboxLoss, r.Node, r.StartTime, event.EndTime)
			}
			if !isRequired || c.isOmitted(r, event) {
				continue
			}
			c.countCase(RuleListing)
			if !isListed[r] {
				c.reportViolation(RuleListing, "the list %+v of %s at time %d lacks %s at %+v", *query, event.Node, event.StartTime, r.Key, r.last)
			}
		}
	}
}

// checkCancellation requires that no entry of r is saved after event reported it cancelled.
// An old disk can forget a cancellation.
func (c *checker) checkCancellation(r *request, event *Event) {
	if c.hasLoss(KindOutboxLoss, r.Node, event.StartTime, math.MaxInt64) && (!r.isSaved || r.last.height > c.getKnownHeight(event)) {
		return
	}
	c.countCase(RuleCancelled)
	if len(r.positions)+len(r.receivedCopies) > 0 || slices.ContainsFunc(r.observations, func(later *Event) bool {
		return later.StartTime > event.EndTime && later.Status.State != client.StateCancelled
	}) {
		c.reportViolation(RuleCancelled, "%s was cancelled, but has another state later or the entries %+v", r.Key, r.positions)
	}
}
