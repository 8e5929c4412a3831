package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/ledger"
)

// Validate checks what does not depend on the node's state, except the payload's size.
func (s Submission) Validate() error {
	switch {
	case s.IsPublic && len(s.Recipients) > 0:
		return errors.New(`both "to" and "public" are set, expected exactly one`)
	case !s.IsPublic && len(s.Recipients) == 0:
		return errors.New(`"to" names 0 recipients: name at least one, or set "public" to true so that every member can read the payload`)
	case len(s.Recipients) > MaxRecipientCount:
		return fmt.Errorf(`"to" names %d recipients, limit is %d`, len(s.Recipients), MaxRecipientCount)
	case !s.FirstSubmissionTime.IsZero() && s.IdempotencyKey == "":
		return errors.New("a first submission time needs an idempotency key")
	}
	return cmp.Or(s.ValidateKeys(), s.validateFields())
}

// ValidateKeys checks the idempotency key, the ordering key and the subject. Valid text has the
// same value in an HTTP header and in a JSON string.
func (s Submission) ValidateKeys() error {
	return cmp.Or(validateKey("idempotency key", s.IdempotencyKey), validateKey("ordering key", s.OrderingKey), validateKey("subject", s.Subject))
}

func validateKey(name, key string) error {
	if len(key) > MaxKeySize {
		return fmt.Errorf("%s has %d bytes, limit is %d", name, len(key), MaxKeySize)
	}
	// utf8.RuneError matches invalid UTF-8, and what a JSON decoder replaces it with.
	if strings.ContainsRune(key, utf8.RuneError) || strings.ContainsFunc(key, unicode.IsControl) || key != strings.Trim(key, " ") {
		return fmt.Errorf("%s %q must be UTF-8 without control characters and without leading or trailing spaces", name, key)
	}
	return nil
}

// Submit queues an entry or a sealed record. On success it is durable in the node's
// outbox, and the node retries until it is saved.
func (c *Client) Submit(ctx context.Context, submission Submission) (EntryStatus, error) {
	r, err := newSubmissionRequest("/v1/records", submission)
	if err != nil {
		return EntryStatus{}, err
	}
	if r.body = submission.Payload; submission.IsPublic {
		r.path = "/v1/entries"
	}
	return fetchJSON[EntryStatus](ctx, c, r)
}

// newSubmissionRequest returns a request without a body.
func newSubmissionRequest(path string, submission Submission) (request, error) {
	r := request{method: http.MethodPost, path: path, header: http.Header{"Content-Type": {"application/octet-stream"}}}
	if err := submission.Validate(); err != nil {
		return r, &Error{StatusCode: http.StatusBadRequest, Message: err.Error()}
	}
	setParameter(&r, "to", strings.Join(submission.Recipients, ","))
	// net/http resends a POST request that has this header, even with an empty value.
	if submission.IdempotencyKey != "" {
		r.header.Set("Idempotency-Key", submission.IdempotencyKey)
	}
	if !submission.FirstSubmissionTime.IsZero() {
		r.header.Set("First-Submission-Time", formatTime(submission.FirstSubmissionTime))
	}
	if submission.OrderingKey != "" {
		r.header.Set("Ordering-Key", submission.OrderingKey)
	}
	submission.setHeaders(r.header)
	return r, nil
}

// SubmitBatch queues all submissions, in order, or none. The node packs records for the same
// recipients together, so one batch is saved much sooner than its records one by one. It
// is limited by [MaxBatchItemCount] and [MaxBatchBodySize].
func (c *Client) SubmitBatch(ctx context.Context, submissions []Submission) ([]EntryStatus, error) {
	// JSON encoding would replace invalid UTF-8, and so merge distinct keys.
	for index, submission := range submissions {
		if err := submission.Validate(); err != nil {
			return nil, &Error{StatusCode: http.StatusBadRequest, Message: fmt.Sprintf("items[%d]: %v", index, err)}
		}
	}
	response, err := postJSON[BatchResponse](ctx, c, request{path: "/v1/batch"}, BatchRequest{Items: submissions})
	return response.Statuses, err
}

// GetEntry returns the status of a submission. It blocks while that is pending, until
// wait, at most [MaxWait], has elapsed; the latter is not an error.
func (c *Client) GetEntry(ctx context.Context, id ledger.Hash, wait time.Duration) (EntryStatus, error) {
	return fetchJSON[EntryStatus](ctx, c, c.newRead("/v1/entries/"+id.String(), wait))
}

// GetEntries is [Client.GetEntry] for up to [MaxBatchItemCount] IDs. It blocks while any
// is pending. An unknown ID has [StateUnknown].
func (c *Client) GetEntries(ctx context.Context, ids []ledger.Hash, wait time.Duration) ([]EntryStatus, error) {
	response, err := postJSON[BatchResponse](ctx, c, c.newRead("/v1/batch/status", wait), BatchStatusRequest{IDs: ids})
	return response.Statuses, err
}

// ErrNotSaved reports a submission that the node has stopped trying to save.
var ErrNotSaved = errors.New("the node has stopped trying to save the submission")

// WaitUntilSaved blocks until the submission is saved, a request fails or ctx is done. Any
// other final state is returned with an error that matches [ErrNotSaved].
func (c *Client) WaitUntilSaved(ctx context.Context, id ledger.Hash) (EntryStatus, error) {
	for {
		status, err := c.GetEntry(ctx, id, time.Minute)
		switch {
		case GetStatusCode(err) == http.StatusServiceUnavailable && waitForRetry(ctx):
		case err != nil || status.State == StateSaved:
			return status, err
		case !status.State.IsPending():
			return status, fmt.Errorf("%w: %s is %s", ErrNotSaved, id, strings.TrimSuffix(string(status.State)+": "+status.Detail, ": "))
		}
	}
}

// CancelEntry withdraws a submission. After a success it is never saved. The status code
// is 409 if it is saved, or may be.
func (c *Client) CancelEntry(ctx context.Context, id ledger.Hash) (EntryStatus, error) {
	return fetchJSON[EntryStatus](ctx, c, request{method: http.MethodDelete, path: "/v1/entries/" + id.String()})
}
