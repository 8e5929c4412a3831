package sim

// The promises of docs/outbox.md, docs/records.md and docs/archives.md, as the HTTP API shows them.

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	apiclient "meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// inboxListing is what a reader has got from one inbox, page by page.
type inboxListing struct {
	cursor string
	items  []inboxItem
	// omissions are those of all pages, except OmissionBehind and the held records of a follower, which it gets later.
	omissions     []apiclient.Omission
	scannedHeight uint64
}

type inboxItem struct {
	record     *record
	height     uint64
	cursor     string
	followsGap bool
}

func (l *inboxListing) findItem(r *record) int {
	return slices.IndexFunc(l.items, func(item inboxItem) bool { return item.record == r })
}

// listUnscanned returns the omissions of blocks that the node lacks.
func (l *inboxListing) listUnscanned() []apiclient.Omission {
	return slices.DeleteFunc(slices.Clone(l.omissions), func(o apiclient.Omission) bool { return o.Kind != apiclient.OmissionUnscannedBlocks })
}

// isOmitted reports whether an omission includes a block from firstHeight to lastHeight.
func (l *inboxListing) isOmitted(firstHeight, lastHeight uint64) bool {
	return slices.ContainsFunc(l.omissions, func(o apiclient.Omission) bool { return o.FirstHeight <= lastHeight && firstHeight <= o.LastHeight })
}

// findRecord returns the record with payload, or nil.
func (s *simulation) findRecord(payload []byte) *record {
	name, _, _ := bytes.Cut(payload, []byte(" "))
	if r := s.records[string(name)]; r != nil && bytes.Equal(payload, r.submission.Payload) {
		return r
	}
	return nil
}

// checkPublicRecord runs when the chain has the entry of r. The ledger is its inbox.
func (r *record) checkPublicRecord(id ledger.Hash) {
	r.deliveredID = id
	r.checkCancellation()
}

// checkAcknowledgment checks the answer to the submission of r, which may be a repetition.
func (r *record) checkAcknowledgment(status apiclient.EntryStatus) {
	s := r.author.sim
	s.countEventIf(r.deliveredID != ledger.Hash{}, "records/delivered record repeated")
	// The ID depends on the entry secret at the first submission, which a new outbox does not know.
	if r.id != (ledger.Hash{}) && r.id != status.ID && (!r.hasLostOutbox || len(r.author.activeNode.keyring.RetiredEntrySecrets) == 0) {
		s.reportViolation(PropertyRecordID, "the repetition of %s has ID %s, expected %s", r.name, status.ID, r.id)
	}
	r.id, r.status = status.ID, apiclient.EntryStatus{}
	r.checkStatus(status)
}

// checkStatus checks a status that the active node of the author reports.
func (r *record) checkStatus(status apiclient.EntryStatus) {
	s, previous := r.author.sim, r.status.State
	if status.State != previous {
		s.logf("%s is %s, reason %q, height %d, ID %s", r.name, status.State, status.Reason, status.Height, status.ID)
		s.countEvent("records/" + string(status.State))
	}
	r.status = status
	if id := cmp.Or(status.RecordID, status.ID); !slices.Contains(r.ids, id) {
		r.ids = append(r.ids, id)
	}
	isPermitted := true
	switch status.State {
	case apiclient.StateUnknown:
		s.reportViolation(PropertyDurability, "the node of %s does not know the acknowledged record %s", r.author.name, r.name)
	case apiclient.StateSaved:
		r.saved = *cmp.Or(r.getSavedStatus(), &status)
		isPermitted = status.Height == r.saved.Height && status.Height <= s.chain.getTip().Height
		if r.submission.IsPublic {
			isPermitted = status.Height == r.request.location.Height && status.Index == r.request.location.Index && cmp.Or(status.RecordID, status.ID) == r.deliveredID
		}
	case apiclient.StateCancelled:
		r.isCancelled = r.isCancelled || !r.hasSecondCopy
		isPermitted = r.hasCancelRequest && (r.getSavedStatus() == nil || r.hasSecondCopy)
	case apiclient.StateFailed:
		isPermitted = r.hasRevokedParty() && r.getSavedStatus() == nil
	case apiclient.StateUnverifiable:
		// A revocation can end a record of which only some recipients have a copy.
		isPermitted = r.author.mayLackBlocks() || r.author.isRevoked
	}
	if status.ID != r.id || !isPermitted {
		s.reportViolation(PropertyRecordStatus, "%s with ID %s has the status %+v after the state %q and the saved height %d", r.name, r.id, status, previous, r.saved.Height)
	}
	if r.isCancelled && status.State == apiclient.StateSaved {
		s.reportViolation(PropertyCancellation, "%s is saved after its cancellation was confirmed", r.name)
	}
	r.checkCancellation()
}

func (r *record) getSavedStatus() *apiclient.EntryStatus {
	if r.saved.Height == 0 {
		return nil
	}
	return &r.saved
}

func (r *record) checkCancellation() {
	switch isDelivered := r.deliveredID != (ledger.Hash{}); {
	case isDelivered && r.isCancelled:
		r.author.sim.reportViolation(PropertyCancellation, "%s is in an inbox, and its cancellation is confirmed", r.name)
	case isDelivered && r.status.State == apiclient.StateFailed:
		r.author.sim.reportViolation(PropertyRecordStatus, "%s is in an inbox, and has failed", r.name)
	}
}

// readInbox adds the records after the cursor of listing, in pages of pageLength. It reports whether it has reached the end.
func (a *application) readInbox(p *process, listing *inboxListing, pageLength int) bool {
	for !p.isDead && a.sim.result.Violation == nil {
		page, err := p.api.ReadInbox(context.Background(), apiclient.InboxQuery{After: listing.cursor, Limit: pageLength})
		if !p.checkReadError(err) {
			return false
		}
		for _, omission := range page.Omissions {
			a.sim.countEvent("records/omission/" + string(omission.Kind))
			isTemporary := omission.Kind == apiclient.OmissionBehind || omission.Kind == apiclient.OmissionHeldRecords && listing == &a.follower
			if !isTemporary && !slices.Contains(listing.omissions, omission) {
				listing.omissions = append(listing.omissions, omission)
				a.sim.logf("inbox of %s: omission %+v", a.name, omission)
			}
		}
		for _, received := range page.Records {
			a.checkReceived(listing, received)
		}
		if listing.cursor, listing.scannedHeight = page.Cursor, page.ScannedHeight; len(page.Records) == 0 {
			return true
		}
	}
	return false
}

// checkReceived checks the next record of listing, and appends it.
func (a *application) checkReceived(listing *inboxListing, received apiclient.Record) {
	s := a.sim
	name, _, _ := bytes.Cut(received.Body, []byte(" "))
	r := s.findRecord(received.Body)
	if listing == &a.follower {
		s.logf("inbox of %s: %.40s at height %d, cursor %s", a.name, name, received.Height, received.Cursor)
		s.countEvent("records/delivered")
	}
	switch {
	case r == nil || received.Author != r.author.name:
		s.reportViolation(PropertyInbox, "%s has a record of %s with %d bytes, which starts with %.40q and which no client submitted", a.name, received.Author, len(received.Body), name)
		return
	case !slices.Contains(r.recipients, a):
		s.reportViolation(PropertyInbox, "%s has %s, whose recipients are %v", a.name, r.name, r.submission.Recipients)
	case listing.findItem(r) >= 0 && len(listing.listUnscanned()) == 0:
		s.reportViolation(PropertyInbox, "%s has %s twice, at the cursors %s and %s", a.name, r.name, listing.items[listing.findItem(r)].cursor, received.Cursor)
	case received.ID != cmp.Or(r.deliveredID, received.ID):
		s.reportViolation(PropertyRecordID, "%s has %s under ID %s, and an inbox had it under %s", a.name, r.name, received.ID, r.deliveredID)
	}
	if received.FollowsGap && !r.author.hasLostOutbox && !r.author.isRevoked && !a.hasPrunedLoss {
		s.reportViolation(PropertyRecordOrder, "%s has %s without its predecessor, and nobody has lost a disk", a.name, r.name)
	}
	s.countEventIf(received.FollowsGap, "records/released without a predecessor")
	r.deliveredID = received.ID
	r.checkCancellation()
	listing.items = append(listing.items, inboxItem{record: r, height: received.Height, cursor: received.Cursor, followsGap: received.FollowsGap})
}

// mustPrecede reports whether r has to arrive before later, at each recipient that they share.
func (r *record) mustPrecede(later *record) bool {
	// The loss of an outbox can void a cancellation after later records have passed it.
	isExempt := r.isAbandoned || later.isAbandoned || r.hasLostOutbox && r.hasCancelRequest
	return r.author == later.author && r.index < later.index && r.submission.OrderingKey == later.submission.OrderingKey && r.hasLedgerOrder() == later.hasLedgerOrder() && !isExempt
}

// hasLedgerOrder is false for the records that only their recipients order.
func (r *record) hasLedgerOrder() bool {
	return r.submission.IsPublic || r.submission.OrderingKey != ""
}

func (a *application) checkInboxOrder(listing *inboxListing) {
	for index, item := range listing.items {
		r, hasGap := item.record, false
		// After the loss of an outbox, a repeated record may arrive late. The first that has passed it says so.
		mayBeLate := r.hasLostOutbox && r.submission.OrderingKey == ""
		for _, earlier := range listing.items[:index] {
			hasGap = hasGap || earlier.followsGap && earlier.record.author == r.author && earlier.record.index > r.index
			if r.mustPrecede(earlier.record) && (!mayBeLate || !hasGap && len(listing.listUnscanned()) == 0) {
				a.sim.reportViolation(PropertyRecordOrder, "%s has %s before %s, both with the ordering key %q", a.name, earlier.record.name, r.name, r.submission.OrderingKey)
			}
		}
	}
}

// checkLedgerOrder checks the saved positions of public entries and of the records with ordering keys.
func (a *application) checkLedgerOrder() {
	for _, later := range a.records {
		for _, r := range a.records[:later.index] {
			if r.hasLedgerOrder() && r.mustPrecede(later) && later.saved.Height > 0 && r.saved.Height > later.saved.Height {
				a.sim.reportViolation(PropertyRecordOrder, "%s is saved at height %d, after %s at height %d with the same ordering key", r.name, r.saved.Height, later.name, later.saved.Height)
			}
		}
	}
}

// checkInbox checks complete, a listing from the first record on after all were saved, and compares the follower's with it.
func (a *application) checkInbox(complete *inboxListing) {
	s := a.sim
	// An author that lacks its outbox and its blocks cannot know which of its records are held.
	mayHold := slices.ContainsFunc(s.applications, (*application).mayLackBlocks)
	for _, omission := range complete.omissions {
		if (omission.Kind != apiclient.OmissionUnscannedBlocks || !a.mayLackBlocks()) && (omission.Kind != apiclient.OmissionHeldRecords || !mayHold) {
			s.reportViolation(PropertyInbox, "the inbox of %s has an omission without a cause: %+v", a.name, omission)
		}
	}
	a.checkInboxOrder(complete)
	a.checkInboxOrder(&a.follower)
	for _, author := range s.applications {
		for _, r := range author.records {
			if slices.Contains(r.recipients, a) {
				a.checkDelivery(r, complete)
			}
		}
	}
	if len(complete.listUnscanned())+len(a.follower.listUnscanned()) == 0 && !slices.Equal(complete.items, a.follower.items) {
		s.reportViolation(PropertyCursor, "the follower of %s has got %v, and its inbox now lists %v", a.name, a.follower.items, complete.items)
	}
}

// checkDelivery checks that complete and the follower have r if it is saved, or any other inbox has it.
func (a *application) checkDelivery(r *record, complete *inboxListing) {
	s, isSaved := a.sim, r.saved.Height > 0
	if isSaved && r.deliveredID != (ledger.Hash{}) && !slices.Contains(r.ids, r.deliveredID) {
		s.reportViolation(PropertyRecordID, "%s is delivered under ID %s, and its author knows %v", r.name, r.deliveredID, r.ids)
	}
	// A record without an ordering key may be in several packs, and its status has the height of the last.
	index, firstHeight := complete.findItem(r), r.saved.Height
	if r.submission.OrderingKey == "" {
		firstHeight = r.creationHeight + 1
	}
	if isSaved && index < 0 && !complete.isOmitted(firstHeight, r.saved.Height) {
		s.reportViolation(PropertyInbox, "%s lacks %s, which is saved at height %d, and has the omissions %+v", a.name, r.name, r.saved.Height, complete.omissions)
	}
	if index >= 0 && isSaved && (complete.items[index].height < firstHeight || complete.items[index].height > r.saved.Height) {
		s.reportViolation(PropertyRecordStatus, "%s has %s at height %d, and its author at height %d", a.name, r.name, complete.items[index].height, r.saved.Height)
	}
	s.countEventIf(index >= 0 && complete.items[index].height < r.saved.Height, "records/earlier copy")
	if index >= 0 && a.follower.findItem(r) < 0 && !a.follower.isOmitted(complete.items[index].height, complete.items[index].height) {
		s.reportViolation(PropertyCursor, "the follower of %s has skipped %s at cursor %s", a.name, r.name, complete.items[index].cursor)
	}
}

// String implements fmt.Stringer.
func (i inboxItem) String() string { return i.record.name + "@" + i.cursor }
