// Package custody derives who holds a subject from the records that hand it over, acknowledge and correct.
package custody

import (
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// Record is what Trace needs of a saved record.
type Record struct {
	ID     ledger.Hash
	Author string
	Time   time.Time
	client.Fields
	// HasSubject is false for a record that is only linked to the subject's records.
	HasSubject bool
}

// link is the key of the records of one author that refer to one record.
type link struct {
	target ledger.Hash
	author string
}

// Trace returns the custody after records, which are those of one subject and all that are linked to them.
// It sorts records by time, and keeps the order of those in one block.
func Trace(records []Record) client.Custody {
	slices.SortStableFunc(records, func(a, b Record) int { return a.Time.Compare(b.Time) })
	result := client.Custody{Handovers: listHandovers(records)}
	// A conflicting hand-over does not end the chain, or any member could make the later ones conflict.
	// Either may be continued, since this member may lack a record.
	var valid, latest *client.Handover
	for index := range result.Handovers {
		handover := &result.Handovers[index]
		switch {
		case handover.State == client.HandoverCorrected:
			continue
		case valid == nil:
			result.Holder, valid = handover.From, handover
		case handover.From == valid.To || handover.From == latest.To:
			valid = handover
		default:
			// Without an acknowledgement, nothing favours the earlier of two hand-overs by one member.
			if handover.State, result.IsDisputed = client.HandoverConflicting, true; handover.From == valid.From && valid.State == client.HandoverUnacknowledged {
				valid.State = client.HandoverConflicting
			}
		}
		if latest = handover; handover.State == client.HandoverAcknowledged {
			result.Holder, result.IsDisputed = handover.To, false
		}
	}
	return result
}

// listHandovers returns the hand-overs among records, with the states that their links give them. A
// correction takes the index of the record that it replaces, since the goods moved then.
func listHandovers(records []Record) []client.Handover {
	corrections, acknowledgements, authors := map[link][]*Record{}, map[link]*Record{}, map[ledger.Hash]string{}
	for index, record := range records {
		key := link{record.Corrects, record.Author}
		corrections[key], authors[record.ID] = append(corrections[key], &records[index]), record.Author
	}
	for index, record := range slices.Backward(records) {
		if len(corrections[link{record.ID, record.Author}]) == 0 {
			acknowledgements[link{record.Acknowledges, record.Author}] = &records[index]
		}
	}
	handovers := []client.Handover{}
	var addRecord func(*Record)
	addRecord = func(record *Record) {
		replacements := corrections[link{record.ID, record.Author}]
		if record.HasSubject && record.HandsTo != "" {
			handover := client.Handover{ID: record.ID, From: record.Author, To: record.HandsTo, Time: record.Time, State: client.HandoverUnacknowledged}
			if acknowledgement := acknowledgements[link{record.ID, record.HandsTo}]; acknowledgement != nil {
				handover.State, handover.AcknowledgedBy = client.HandoverAcknowledged, acknowledgement.ID
			}
			if len(replacements) > 0 {
				handover.State, handover.CorrectedBy = client.HandoverCorrected, replacements[0].ID
			}
			handovers = append(handovers, handover)
		}
		for _, replacement := range replacements {
			addRecord(replacement)
		}
	}
	for index, record := range records {
		if authors[record.Corrects] != record.Author {
			addRecord(&records[index])
		}
	}
	return handovers
}
