package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"meridian.example/meridian/ledger"
)

// InboxEnd is the value of [RecordQuery.Before] that selects the newest records.
const InboxEnd = "end"

// RecordFilter selects the records that match all of its fields that are set.
type RecordFilter struct {
	// Text is the record's ID, or occurs in its body, in any of the spellings that docs/archives.md lists.
	Text string
	// Subject is that of the record, in any case. It is not for [Client.ReadOutbox]. In the other lists, Text
	// also matches subjects, and both also select the records that acknowledge or correct a selected one.
	Subject string
	// Counterparty is the author of a received record, or a recipient of a sent one.
	Counterparty string
	// Since <= Record.Time <= Until.
	Since, Until time.Time
	// Direction is only for [Client.ReadTimeline] and [Client.DiscloseRecords].
	Direction Direction
	// State is only for [Client.ReadOutbox].
	State State
}

// RecordQuery selects a page of records. The zero value selects the first page.
type RecordQuery struct {
	Filter RecordFilter
	// After is the cursor of a page or record that was already read.
	After string
	// Before, in place of After, selects the records that precede a cursor or
	// [InboxEnd], newest first.
	Before string
	// Limit is the largest number of records; 0 means [MaxPageLength].
	Limit int
	// Wait is how long to block while there is no record, at most [MaxWait].
	Wait time.Duration
	// IsFollowing makes [Client.ReadInbox] return records without the proof that no later one is saved, which takes a round.
	IsFollowing bool
	// ShouldCount requests [RecordPage.Count].
	ShouldCount bool
}

// InboxQuery is the argument of [Client.ReadInbox].
type InboxQuery = RecordQuery

func (f RecordFilter) setParameters(r *request, counterpartyName string) {
	setParameter(r, "query", f.Text)
	setParameter(r, "subject", f.Subject)
	setParameter(r, counterpartyName, f.Counterparty)
	setParameter(r, "since", formatTime(f.Since))
	setParameter(r, "until", formatTime(f.Until))
	setParameter(r, "direction", f.Direction)
	setParameter(r, "state", f.State)
}

func (c *Client) readRecords(ctx context.Context, path, counterpartyName string, query RecordQuery) (RecordPage, error) {
	r := c.newRead(path, query.Wait)
	query.Filter.setParameters(&r, counterpartyName)
	setParameter(&r, "after", query.After)
	setParameter(&r, "before", query.Before)
	setParameter(&r, "limit", query.Limit)
	setParameter(&r, "count", query.ShouldCount)
	setParameter(&r, "follow", query.IsFollowing)
	return fetchJSON[RecordPage](ctx, c, r)
}

// ReadInbox returns records that are sealed to the node's member, in the order of their delivery.
func (c *Client) ReadInbox(ctx context.Context, query InboxQuery) (InboxPage, error) {
	return c.readRecords(ctx, "/v1/inbox", "author", query)
}

// ReadOutbox returns the member's submissions of any state, in submission order.
func (c *Client) ReadOutbox(ctx context.Context, query RecordQuery) (RecordPage, error) {
	return c.readRecords(ctx, "/v1/outbox", "to", query)
}

// ReadTimeline returns the received records and the saved submissions, in ledger order.
func (c *Client) ReadTimeline(ctx context.Context, query RecordQuery) (RecordPage, error) {
	return c.readRecords(ctx, "/v1/records", "counterparty", query)
}

// GetRecord returns one record that the node's member submitted or received.
func (c *Client) GetRecord(ctx context.Context, id ledger.Hash) (Record, error) {
	return fetchJSON[Record](ctx, c, c.newRead("/v1/records/"+id.String(), 0))
}

// DiscloseRecord writes a proof of a record's author, time and body, which package
// disclosure verifies offline. Everybody who obtains it can read the record. Discard the
// output after an error.
func (c *Client) DiscloseRecord(ctx context.Context, output io.Writer, id ledger.Hash) error {
	return c.copyResponse(ctx, output, c.newProofRead("/v1/records/"+id.String()+"/disclosure"))
}

// DiscloseRecords is [Client.DiscloseRecord] for all sealed records that
// [Client.ReadTimeline] finds with filter. The status code is 404 if there is none.
// After an [*IncompleteError], the output is a valid disclosure of the provable matches.
func (c *Client) DiscloseRecords(ctx context.Context, output io.Writer, filter RecordFilter) error {
	r := c.newProofRead("/v1/disclosure")
	filter.setParameters(&r, "counterparty")
	var encoded string
	r.onHeader = func(header http.Header) { encoded = header.Get(OmissionsHeader) }
	if err := c.copyResponse(ctx, output, r); err != nil || encoded == "" {
		return err
	}
	incomplete := new(IncompleteError)
	if err := json.Unmarshal([]byte(encoded), &incomplete.Omissions); err != nil {
		return fmt.Errorf("decode header %s: %w", OmissionsHeader, err)
	}
	return incomplete
}
