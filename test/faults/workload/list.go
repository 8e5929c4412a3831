package workload

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/faults/history"
)

const searchInterval = 500 * time.Millisecond

// searchRecords reads a random search, and requests the disclosure of one received result.
func (d *driver) searchRecords(ctx context.Context, random *rand.Rand) error {
	if err := devnet.SleepUntil(ctx, time.Now().Add(searchInterval)); err != nil {
		return err
	}
	text := strings.ToLower(drawLabel(random))
	queries := []history.Query{
		{List: history.ListOutbox, Text: text},
		{List: history.ListSent, Text: text},
		{List: history.ListInbox, Text: text},
		{List: history.ListInbox, Author: d.drawRecipients(random)[0], Since: time.Now().Add(-time.Duration(random.Int64N(int64(time.Minute)))).UTC()},
	}
	query := queries[random.IntN(len(queries))]
	listing, err := d.readList(ctx, query)
	records := listing.Records
	if err != nil || query.List != history.ListInbox || len(records) == 0 {
		return err
	}
	record := records[random.IntN(len(records))]
	err = d.readDisclosure(ctx, record)
	if code := client.GetStatusCode(err); code/100 == 4 && code != http.StatusTooManyRequests {
		d.recordEvent(history.Event{Kind: history.KindDisclosure, Records: []history.ListedRecord{record}, Error: err.Error()})
	}
	return err
}

// readFinalOutbox fails while a temporary omission could excuse a missing record.
func (d *driver) readFinalOutbox(ctx context.Context) error {
	listing, err := d.readList(ctx, history.Query{List: history.ListOutbox})
	if err == nil && slices.ContainsFunc(listing.Omissions, listing.Query.IsTemporary) {
		return fmt.Errorf("the outbox has the omissions %+v after the faults, expected no temporary one", listing.Omissions)
	}
	return err
}

// readList records all pages of a list.
func (d *driver) readList(ctx context.Context, query history.Query) (history.Event, error) {
	readPage, pageQuery := d.member.Client.ReadInbox, client.RecordQuery{Filter: client.RecordFilter{Text: query.Text, Counterparty: query.Author, Since: query.Since}}
	switch query.List {
	case history.ListOutbox:
		readPage = d.member.Client.ReadOutbox
	case history.ListSent:
		readPage, pageQuery.Filter.Direction = d.member.Client.ReadTimeline, client.DirectionSent
	case history.ListInbox:
	}
	event := history.Event{Kind: history.KindListing, StartTime: history.GetTime(), Query: &query}
	for {
		page, _, err := callAPI(ctx, d, func(ctx context.Context) (client.RecordPage, error) { return readPage(ctx, pageQuery) })
		if err != nil {
			return event, fmt.Errorf("read the list %+v: %w", query, err)
		}
		event.Omissions = slices.Compact(append(event.Omissions, page.Omissions...))
		if len(page.Records) == 0 {
			d.recordEvent(event)
			return event, nil
		}
		event.Records, pageQuery.After = append(event.Records, history.DescribeRecords(page.Records)...), page.Cursor
	}
}

func (d *driver) readDisclosure(ctx context.Context, record history.ListedRecord) error {
	file, startTime, err := callAPI(ctx, d, func(ctx context.Context) ([]byte, error) {
		var output bytes.Buffer
		err := d.member.Client.DiscloseRecord(ctx, &output, record.ID)
		return output.Bytes(), err
	})
	if err == nil {
		d.recordEvent(history.Event{Kind: history.KindDisclosure, StartTime: startTime, Records: []history.ListedRecord{record}, Disclosure: file})
	}
	return err
}
