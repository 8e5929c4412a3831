package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/test/faults/history"
)

const unrepeatedBatchSize = 3

// submitUnrepeatedBatch submits requests once, so that no repetition can complete a
// partial batch. If isInvalid, it appends an item with an unknown recipient.
func (d *driver) submitUnrepeatedBatch(ctx context.Context, requests []*request, isInvalid bool) {
	batch := history.GetTime()
	for _, r := range requests {
		// Without a response, only a plain entry can be found in the ledger.
		// It has a key of its own, since the senders do not order other requests after these.
		r.makePublic(r.key)
		r.IsInInvalidBatch, r.isRecorded = isInvalid, true
		d.recordEvent(history.Event{Kind: history.KindRequest, Stream: batch, Key: r.key, Request: &r.Request})
	}
	var invalidItems []client.Submission
	if isInvalid {
		invalidItems = append(invalidItems, client.Submission{Payload: []byte("invalid"), Recipients: []string{"unknown-recipient"}})
	}
	if d.submitBatch(ctx, requests, invalidItems...) == nil {
		d.addRequests(requests...)
	}
}

// submitWithoutAudience posts a batch item whose "to" is null, which package client refuses to send.
func (d *driver) submitWithoutAudience(ctx context.Context, r *request) {
	r.makePublic(r.key)
	r.HasNoAudience = true
	d.recordEvent(history.Event{Kind: history.KindRequest, Stream: history.GetTime(), Key: r.key, Request: &r.Request})
	statuses, startTime, err := callAPI(ctx, d, func(ctx context.Context) ([]client.EntryStatus, error) {
		body, err := json.Marshal(map[string]any{"items": []any{map[string]any{"payload": r.deriveBody(), "to": nil}}})
		if err != nil {
			return nil, err
		}
		response, err := d.sendHTTPRequest(ctx, http.MethodPost, "/v1/batch", bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if response.StatusCode >= http.StatusBadRequest {
			return nil, &client.Error{StatusCode: response.StatusCode, Message: response.Status}
		}
		var result client.BatchResponse
		err = json.NewDecoder(response.Body).Decode(&result)
		return result.Statuses, err
	})
	d.recordResponses(history.Event{StartTime: startTime}, []*request{r}, statuses, err)
}
