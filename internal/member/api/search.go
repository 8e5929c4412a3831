package api

import (
	"context"
	"iter"
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/writer"
)

// maxRareRecordCount is the number of records up to which the outbox locates those of one
// recipient. More frequent ones fill a page soon without that.
const maxRareRecordCount = 2000

type recordSequence = iter.Seq2[archive.Record, error]

// recordSearch is a filter that is bound to the archives of its directions.
type recordSearch struct {
	view       nodeView
	components component
	query      archive.Query
	// counterparty is set if sent records are selected by recipient, which only the outbox knows.
	counterparty string
}

func (v nodeView) newRecordSearch(filter client.RecordFilter) recordSearch {
	search := recordSearch{v, componentsAll, archive.Query{Text: filter.Text, Since: filter.Since, Until: filter.Until}, filter.Counterparty}
	switch filter.Direction {
	case client.DirectionReceived:
		return search.selectReceived()
	case client.DirectionSent:
		search.components = componentOutbox | componentSent
	default:
		// A record to oneself is in both archives.
		if filter.Counterparty != "" && filter.Counterparty == v.node.GetHealth().Name {
			return search.selectReceived()
		}
	}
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

func (search recordSearch) countRecords(ctx context.Context) (int, error) {
	if search.counterparty == "" {
		return search.getReader().CountRecords(ctx, search.query)
	}
	sentCount, err := search.view.node.Writer().CountItems(ctx, search.getOutboxFilter())
	if err != nil || search.components&componentReceived == 0 {
		return sentCount, err
	}
	receivedCount, err := search.selectReceived().countRecords(ctx)
	return sentCount + receivedCount, err
}

func (search recordSearch) listRecords(ctx context.Context) recordSequence {
	switch {
	case search.counterparty == "":
		return search.getReader().Search(ctx, search.query)
	case search.components&componentReceived == 0:
		return search.listSentRecords(ctx)
	}
	return mergeRecords(search.selectReceived().listRecords(ctx), search.listSentRecords(ctx), search.query.IsDescending)
}

func (search recordSearch) listSentRecords(ctx context.Context) recordSequence {
	return func(yield func(archive.Record, error) bool) {
		queries, err := search.narrowQuery(ctx)
		if err != nil {
			yield(archive.Record{}, err)
		}
		for _, query := range queries {
			for record, err := range search.view.node.Sent().Search(ctx, query) {
				var status writer.Status
				if err == nil {
					status, err = search.view.findOutboxStatus(record.ID)
				}
				if (err != nil || slices.Contains(status.Recipients, search.counterparty)) && (!yield(record, err) || err != nil) {
					return
				}
			}
		}
	}
}

// narrowQuery returns the query for each block with a record to a rare recipient, in the
// query's order, and otherwise the query itself.
func (search recordSearch) narrowQuery(ctx context.Context) ([]archive.Query, error) {
	var times []time.Time
	for filter, hasMore := search.getOutboxFilter(), true; hasMore; {
		if len(times) >= maxRareRecordCount {
			return []archive.Query{search.query}, nil
		}
		page, err := search.view.node.Writer().ListItems(ctx, filter)
		if err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			times = append(times, item.Time)
		}
		filter.Cursor, hasMore = page.Cursor, page.HasMore
	}
	slices.SortFunc(times, time.Time.Compare)
	if search.query.IsDescending {
		slices.Reverse(times)
	}
	return convertSlice(slices.CompactFunc(times, time.Time.Equal), func(blockTime time.Time) archive.Query {
		query := search.query
		// The outbox rounds times down to milliseconds.
		query.Since, query.Until = blockTime, blockTime.Add(time.Millisecond)
		return query
	}), nil
}

// mergeRecords merges two sequences that are in ledger order, up to the first error.
func mergeRecords(first, second recordSequence, isDescending bool) recordSequence {
	return func(yield func(archive.Record, error) bool) {
		pullSecond, stop := iter.Pull2(second)
		defer stop()
		next, nextErr, hasNext := pullSecond()
		// yieldSecond yields the records of second that precede limit, or all if that is nil.
		yieldSecond := func(limit *archive.Cursor) bool {
			for hasNext && (nextErr != nil || limit == nil || next.Cursor.Compare(*limit) > 0 == isDescending) {
				if !yield(next, nextErr) || nextErr != nil {
					return false
				}
				next, nextErr, hasNext = pullSecond()
			}
			return true
		}
		for record, err := range first {
			if err == nil && !yieldSecond(&record.Cursor) || !yield(record, err) || err != nil {
				return
			}
		}
		yieldSecond(nil)
	}
}
