package api

import (
	"context"
	"errors"
	"iter"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/sequence"
)

type recordSequence = iter.Seq2[archive.SavedRecord, error]

// recordSearch is a filter that is bound to the stores of its directions.
type recordSearch struct {
	view       nodeView
	components component
	query      archive.Query
	// counterparty is set if sent records are selected by recipient, which only the outbox knows.
	counterparty string
	holds        *holdScope
	// excludesShares omits the records of document.KindShare from a disclosure.
	excludesShares bool
}

func (v nodeView) newRecordSearch(filter client.RecordFilter) recordSearch {
	query := archive.Query{Text: filter.Text, ID: archive.ParseID(filter.Text), Subject: filter.Subject, Since: filter.Since, Until: filter.Until}
	if filter.Text != "" || filter.Subject != "" {
		query.Linked = v.mergeArchives(componentsAll)
	}
	search := recordSearch{view: v, components: componentsAll, query: query, counterparty: filter.Counterparty, holds: new(holdScope)}
	// A record to oneself is in both archives.
	if filter.Direction == client.DirectionReceived || filter.Direction == "" && filter.Counterparty != "" && filter.Counterparty == v.node.GetHealth().Name {
		return search.selectReceived()
	}
	if filter.Direction == client.DirectionSent {
		search.components = componentOutbox | componentSent
	}
	search.query.ID = v.node.Writer().ResolveRecordID(filter.Text)
	return search
}

func (search recordSearch) selectReceived() recordSearch {
	search.components, search.query.Author, search.counterparty = componentReceived, search.counterparty, ""
	return search
}

func (search recordSearch) getReader() archive.Reader {
	return search.view.mergeArchives(search.components)
}

func (search recordSearch) getOutboxFilter() writer.Filter {
	return writer.Filter{State: writer.StateSaved, Recipient: search.counterparty, Query: search.query.Text, Since: search.query.Since, Until: search.query.Until}
}

// countRecords ignores the cursor.
func (search recordSearch) countRecords(ctx context.Context) (int, error) {
	search.query.Cursor = archive.Cursor{}
	if search.counterparty == "" {
		archivedCount, err := search.getReader().CountRecords(ctx, search.query)
		if err != nil {
			return 0, err
		}
		unarchivedCount, err := sequence.Count(search.listUnarchivedRecords(ctx))
		return archivedCount + unarchivedCount, err
	}
	if query := search.query; query.Subject != "" || query.Text != "" && query.Linked.HasFields() { // The outbox follows no links.
		return sequence.Count(search.listRecords(ctx))
	}
	sentCount, err := search.view.node.Writer().CountItems(ctx, search.getOutboxFilter())
	if err != nil || search.components&componentReceived == 0 {
		return sentCount, err
	}
	receivedCount, err := search.selectReceived().countRecords(ctx)
	return sentCount + receivedCount, err
}

// countOlderRecords counts the matches before record: those with an earlier time, and the others.
func (search recordSearch) countOlderRecords(ctx context.Context, record client.Record) (int, error) {
	cursor, err := archive.ParseCursor(record.Cursor)
	if err != nil {
		return 0, err
	}
	earlier, sameBlock := search, search
	earlier.query.Until, earlier.query.End = record.Time.Add(-time.Millisecond), cursor // A held record can follow a later one.
	earlierCount, err := earlier.countRecords(ctx)
	if err != nil {
		return 0, err
	}
	sameBlock.query.Since, sameBlock.query.Cursor, sameBlock.query.IsDescending = record.Time, cursor, true
	sameBlockCount, err := sequence.Count(sameBlock.listRecords(ctx))
	return earlierCount + sameBlockCount, err
}

func (search recordSearch) listRecords(ctx context.Context) recordSequence {
	return search.mergeRecords(search.listArchivedRecords(ctx), search.listUnarchivedRecords(ctx))
}

func (search recordSearch) listArchivedRecords(ctx context.Context) recordSequence {
	if search.counterparty == "" {
		return search.getReader().Search(ctx, search.query)
	}
	sent := search.view.node.Writer().SearchByRecipient(ctx, search.query, search.counterparty)
	if search.components&componentReceived == 0 {
		return sent
	}
	return search.mergeRecords(search.selectReceived().listArchivedRecords(ctx), sent)
}

// listUnarchivedRecords yields the sent records that only the outbox has.
func (search recordSearch) listUnarchivedRecords(ctx context.Context) recordSequence {
	if search.components&componentSent == 0 || search.query.Subject != "" { // The archive's gap is an omission.
		return sequence.FromSlice[archive.SavedRecord](nil, false, nil)
	}
	records := search.view.node.Writer().SearchUnarchived(ctx, search.query, search.counterparty)
	name := search.view.node.GetHealth().Name
	return sequence.FilterMap(records, func(record archive.SavedRecord) (archive.SavedRecord, bool, error) {
		record.Author = name
		received, err := search.getReader().GetRecord(record.ID) // The inbox has a record to oneself.
		if errors.Is(err, archive.ErrNotFound) {
			return record, true, nil
		}
		record.Body = received.Body
		return record, search.counterparty != "", err // The inbox selects only by author.
	})
}

func (search recordSearch) mergeRecords(first, second recordSequence) recordSequence {
	return sequence.Merge(first, second, search.query.IsDescending, func(a, b archive.SavedRecord) int { return a.Cursor.Compare(b.Cursor) })
}
