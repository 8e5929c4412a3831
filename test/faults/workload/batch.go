package workload

import (
	"context"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/history"
)

const unrepeatedBatchSize = 3

// submitUnrepeatedBatch submits requests once, so that no repetition can complete a
// partial batch. If isInvalid, it appends an item with an unknown recipient.
func (d *driver) submitUnrepeatedBatch(ctx context.Context, requests []*request, isInvalid bool) {
	batch := history.GetTime()
	for _, r := range requests {
		// Without a response, only a plain entry can be found in the ledger.
		r.Request = history.Request{BodySize: ledger.MaxPayloadSize}
		r.BodyHash = history.HashBody(r.deriveBody())
		// A key of its own, since the senders do not order other requests after these.
		r.OrderingKey, r.IsInInvalidBatch, r.isRecorded = r.key, isInvalid, true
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
