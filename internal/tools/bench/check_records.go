package bench

import (
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

// recordCheck checks the answers about sealed records against the ledger and the inboxes.
// Only a recipient can open a record, so its inbox is the evidence of the content.
type recordCheck struct {
	*Verdict
	workload  *workload
	roster    []ledger.Member
	chain     ledgerCopy
	positions map[ledger.Hash][]position
	// memberHeights has the tip of each member.
	memberHeights map[int]uint64
	// accepted maps the hash of a body to its record, and expected a real member to its
	// records in submission order.
	accepted map[ledger.Hash]entryOutcome
	expected map[int][]entryOutcome
	// unanswered has the hashes of the bodies for which no result has an answer.
	unanswered map[ledger.Hash]bool
	// endOffset is the latest time at which an author reported a status.
	endOffset  time.Duration
	deliveries []delivery
}

// recordSequence identifies the records that every inbox must have in submission order.
type recordSequence struct {
	author      int
	orderingKey string
}

func (c *recordCheck) getSequence(index int) recordSequence {
	return recordSequence{c.workload.arrivals[index].author, c.workload.getOrderingKey(index)}
}

func (v *Verdict) checkRecords(w *workload, r *result, roster []ledger.Member) []delivery {
	c := &recordCheck{
		Verdict: v, workload: w, roster: roster, chain: r.getLongestLedger(), positions: make(map[ledger.Hash][]position),
		memberHeights: r.getMemberHeights(), accepted: make(map[ledger.Hash]entryOutcome), expected: make(map[int][]entryOutcome),
		unanswered: make(map[ledger.Hash]bool),
	}
	for index, entry := range w.arrivals {
		if _, hasResult := c.memberHeights[entry.author]; !hasResult && w.isSealed(index) {
			c.unanswered[hashPayload(w.generatePayload(index))] = true
		}
	}
	for blockIndex, block := range c.chain.Blocks {
		for entryIndex, entry := range block.Entries {
			c.positions[entry.ID] = append(c.positions[entry.ID], position{uint64(blockIndex + 1), entryIndex})
		}
	}
	for _, record := range r.Submissions {
		switch {
		case !w.isSealed(record.Index):
		case record.IsRejected:
			v.Rejected++
		case record.ID != ledger.Hash{}:
			c.addAcceptedRecord(record)
		default:
			c.unanswered[hashPayload(w.generatePayload(record.Index))] = true
		}
	}
	for _, member := range r.Members {
		c.checkInbox(member)
	}
	return c.deliveries
}

func (c *recordCheck) addAcceptedRecord(record entryOutcome) {
	c.Submitted++
	c.checkRecordEntries(record)
	c.accepted[hashPayload(c.workload.generatePayload(record.Index))] = record
	c.endOffset = max(c.endOffset, record.SavedOffset, record.QueuedOffset)
	for _, recipient := range c.workload.listRecipients(record.Index) {
		if c.workload.isRealMember(recipient) {
			c.expected[recipient] = append(c.expected[recipient], record)
		}
	}
}

func (c *recordCheck) isInLedger(p position) bool {
	return p.Height > 0 && p.Height <= uint64(len(c.chain.Blocks)) && p.Index < len(c.chain.Blocks[p.Height-1].Entries)
}

func (c *recordCheck) checkRecordEntries(record entryOutcome) {
	if record.isQueued() {
		c.Queued++
		return
	}
	if isAboveChain(record, c.chain, c.memberHeights[c.workload.arrivals[record.Index].author]) {
		c.Unchecked++
		return
	}
	if !record.isSaved() || slices.ContainsFunc(record.EntryIDs, func(id ledger.Hash) bool { return c.positions[id] == nil }) {
		c.Lost++
		return
	}
	c.Saved++
	var last position
	for _, id := range record.EntryIDs {
		c.Duplicated += len(c.positions[id]) - 1
		if last.isBefore(c.positions[id][0]) {
			last = c.positions[id][0]
		}
	}
	if len(record.EntryIDs) > 0 && last != record.Position || !c.isInLedger(record.Position) {
		c.Misreported++
	}
}

// isCorrectCopy compares a copy with the answers of its author's node. A record can be in one
// pack for each recipient, and its author reports the height of the last.
func (c *recordCheck) isCorrectCopy(received receivedRecord, record entryOutcome) bool {
	return received.ID == record.ID && received.Author == c.roster[c.workload.arrivals[record.Index].author].Name &&
		received.Height > 0 && (record.isQueued() || received.Height <= record.Position.Height)
}

func (c *recordCheck) checkInbox(member memberRecord) {
	offsets, latestIndices := make(map[int]time.Duration), make(map[recordSequence]int)
	for _, received := range member.Inbox {
		record, isAccepted := c.accepted[received.BodyHash]
		switch _, isRepeated := offsets[record.Index]; {
		case c.unanswered[received.BodyHash]:
			c.Unchecked++
		case !isAccepted || !slices.Contains(c.workload.listRecipients(record.Index), member.Index) || !c.isCorrectCopy(received, record):
			c.Misdelivered++
		case isRepeated:
			c.Duplicated++
		default:
			c.Delivered++
			sequence := c.getSequence(record.Index)
			if record.Index < latestIndices[sequence] {
				c.Misordered++
			}
			offsets[record.Index], latestIndices[sequence] = received.Offset, max(latestIndices[sequence], record.Index)
		}
	}
	// An inbox may lack a record that was not saved at its height, and the later ones of its sequence.
	isWaiting := make(map[recordSequence]bool)
	for _, record := range c.expected[member.Index] {
		sequence := c.getSequence(record.Index)
		offset, isDelivered := offsets[record.Index]
		switch {
		case isDelivered && isWaiting[sequence]:
			c.Misordered++
		case isDelivered:
		case record.isQueued() || record.Position.Height > member.Height || member.IsInboxLagging:
			isWaiting[sequence] = true
		case !isWaiting[sequence]:
			c.Undelivered++
		}
		if !isDelivered {
			offset = c.endOffset
		}
		c.deliveries = append(c.deliveries, delivery{record.Index, offset})
	}
}
