package api

import (
	"cmp"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

// convertSlice never returns nil, which JSON would encode as null.
func convertSlice[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

func convertStatus(status writer.Status) client.EntryStatus {
	converted := client.EntryStatus{
		ID: status.ID, State: client.State(status.State), Reason: string(status.Reason), Detail: status.Detail,
		EntryIDs: status.EntryIDs, Attempts: status.Attempts, Collisions: status.Collisions,
		Height: status.Location.Height, Round: status.Location.Round, Index: status.Location.Index, Progress: convertProgress(status.Transfer),
	}
	if status.RecordID != status.ID {
		converted.RecordID = status.RecordID
	}
	if status.State == writer.StateSaved {
		converted.Time = status.Time.UTC()
	}
	return converted
}

func convertItem(item writer.Item, author string) client.Record {
	status := convertStatus(item.Status)
	record := client.Record{
		ID: item.ID, RecordID: status.RecordID, Direction: client.DirectionSent, State: status.State, Reason: status.Reason, Detail: status.Detail,
		Cursor: item.Cursor, Author: author, Recipients: append([]string{}, item.Recipients...), IsPublic: item.IsPublic, Fields: client.Fields(item.Fields),
		Body: append([]byte{}, item.Body...), EntryIDs: append([]ledger.Hash{}, item.EntryIDs...),
		Height: status.Height, Round: status.Round, Time: item.Time.UTC(), SubmissionTime: item.SubmittedAt.UTC(), Progress: status.Progress,
	}
	addFile(&record)
	return record
}

func isPacked(recordID ledger.Hash, entryIDs []ledger.Hash) bool {
	return len(entryIDs) > 0 && entryIDs[0] != recordID
}

// omitPackEntries is for lists, in which the IDs of a large pack would be most of each record's size. It
// keeps as many as the record can need by itself.
func omitPackEntries(record client.Record) client.Record {
	if isPacked(cmp.Or(record.RecordID, record.ID), record.EntryIDs) && len(record.EntryIDs) > 2+len(record.Body)/seal.EntryDataSize {
		record.EntryIDs = []ledger.Hash{}
	}
	return record
}
