package bench

import (
	"slices"

	"meridian.example/meridian/ledger"
)

// checkRecords checks the answers about sealed records against the ledger and the inboxes.
// Only a recipient can open a record, so its inbox is the evidence of the content.
func (v *Verdict) checkRecords(w *workload, r *result, roster []ledger.Member) {
	positions := make(map[ledger.Hash][]position)
	for blockIndex, block := range r.getLongestLedger().Blocks {
		for entryIndex, entry := range block.Entries {
			positions[entry.ID] = append(positions[entry.ID], position{uint64(blockIndex + 1), entryIndex})
		}
	}
	accepted := make(map[ledger.Hash]entryOutcome) // by the hash of the body
	for _, record := range r.Submissions {
		switch {
		case !w.isSealed(record.Index):
		case record.IsRejected:
			v.Rejected++
		case record.ID != ledger.Hash{}:
			v.Submitted++
			v.checkRecordEntries(record, positions)
			accepted[hashPayload(w.generatePayload(record.Index))] = record
			v.Undelivered += len(w.listRecipients(record.Index))
		}
	}
	for _, member := range r.Members {
		v.checkInbox(w, member, accepted, roster)
	}
	v.Undelivered -= v.Delivered
}

func (v *Verdict) checkRecordEntries(record entryOutcome, positions map[ledger.Hash][]position) {
	if len(record.EntryIDs) == 0 || slices.ContainsFunc(record.EntryIDs, func(id ledger.Hash) bool { return positions[id] == nil }) {
		v.Lost++
		return
	}
	v.Saved++
	var last position
	for _, id := range record.EntryIDs {
		v.Duplicated += len(positions[id]) - 1
		if last.isBefore(positions[id][0]) {
			last = positions[id][0]
		}
	}
	if last != record.Position {
		v.Misreported++
	}
}

func (v *Verdict) checkInbox(w *workload, member memberRecord, accepted map[ledger.Hash]entryOutcome, roster []ledger.Member) {
	isDelivered, latestIndices := make(map[int]bool), make(map[int]int)
	for _, received := range member.Inbox {
		record, isAccepted := accepted[received.BodyHash]
		if !isAccepted || !slices.Contains(w.listRecipients(record.Index), member.Index) {
			v.Misdelivered++
			continue
		}
		author := w.arrivals[record.Index].author
		switch {
		case isDelivered[record.Index]:
			v.Duplicated++
		case received != receivedRecord{record.ID, roster[author].Name, received.BodyHash, record.Position.Height}:
			v.Misdelivered++
		default:
			v.Delivered++
			if w.plan.HasAPIOrderingKey && record.Index < latestIndices[author] {
				v.Misordered++
			}
			isDelivered[record.Index], latestIndices[author] = true, max(latestIndices[author], record.Index)
		}
	}
}
