package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

func (s *Service) submitEntry(w http.ResponseWriter, r *http.Request) error {
	return s.submitBody(w, r, nil)
}

func (s *Service) submitRecord(w http.ResponseWriter, r *http.Request) error {
	names := r.URL.Query().Get("to")
	if names == "" {
		return newError(http.StatusBadRequest, "parameter to is missing, expected 1 to %d member names separated by commas", client.MaxRecipientCount)
	}
	return s.submitBody(w, r, strings.Split(names, ","))
}

func getMaxPayloadSize(recipients []string) int {
	if len(recipients) > 0 {
		return client.MaxRecordSize
	}
	return ledger.MaxPayloadSize
}

// submitBody queues the request body, as a sealed record unless recipients is nil.
func (s *Service) submitBody(w http.ResponseWriter, r *http.Request, recipients []string) error {
	for _, name := range []string{"Idempotency-Key", "Ordering-Key"} {
		if count := len(r.Header.Values(name)); count > 1 {
			return newError(http.StatusBadRequest, "header %s occurs %d times, expected at most once", name, count)
		}
	}
	payload, err := s.readBody(w, r, int64(getMaxPayloadSize(recipients)))
	if err != nil {
		return err
	}
	request, err := s.buildRequest(client.Submission{
		Payload: payload, Recipients: recipients, IsPublic: recipients == nil,
		IdempotencyKey: r.Header.Get("Idempotency-Key"), OrderingKey: r.Header.Get("Ordering-Key"),
	})
	if err != nil {
		return err
	}
	s.pause()
	statuses, err := s.writer.Submit([]writer.Request{request})
	if err != nil {
		return err
	}
	w.Header().Set("Location", "/v1/entries/"+statuses[0].ID.String())
	return s.writeJSON(w, http.StatusAccepted, convertStatus(statuses[0]))
}

func (s *Service) buildRequest(submission client.Submission) (writer.Request, error) {
	s.pause()
	if err := submission.Validate(); err != nil {
		return writer.Request{}, newError(http.StatusBadRequest, "%v", err)
	}
	switch size, maxSize := len(submission.Payload), getMaxPayloadSize(submission.Recipients); {
	case size == 0:
		return writer.Request{}, newError(http.StatusBadRequest, "payload is empty, expected 1 to %d bytes", maxSize)
	case size > maxSize:
		return writer.Request{}, newError(http.StatusRequestEntityTooLarge, "payload has %d bytes, limit is %d", size, maxSize)
	case !submission.IsPublic:
		return s.buildRecordRequest(submission)
	}
	return s.writer.NewEntryRequest(submission.Payload, submission.IdempotencyKey, submission.OrderingKey)
}

func (s *Service) submitBatch(w http.ResponseWriter, r *http.Request) error {
	s.batchSemaphore <- struct{}{}
	defer func() { <-s.batchSemaphore }()
	var items []client.Submission
	err := s.decodeBody(w, r, client.MaxBatchBodySize, func(decoder *json.Decoder) (err error) {
		items, err = decodeBatchItems(decoder)
		return err
	})
	if err != nil {
		return err
	}
	requests := make([]writer.Request, len(items))
	for index, item := range items {
		if requests[index], err = s.buildRequest(item); err != nil {
			refusal := convertError(err)
			return newError(refusal.StatusCode, "items[%d]: %s", index, refusal.Message)
		}
	}
	s.pause()
	statuses, err := s.writer.Submit(requests)
	if err != nil {
		return err
	}
	return writeJSONList(s, w, http.StatusAccepted, "statuses", convertSlice(statuses, convertStatus))
}

// decodeBatchItems decodes a client.BatchRequest item by item, so that it can stop at
// the limit before allocating more.
func decodeBatchItems(decoder *json.Decoder) ([]client.Submission, error) {
	if err := expectTokens(decoder, json.Delim('{'), "items", json.Delim('[')); err != nil {
		return nil, err
	}
	var items []client.Submission
	for decoder.More() {
		if len(items) == client.MaxBatchItemCount {
			return nil, newError(http.StatusRequestEntityTooLarge, "items exceeds the limit of %d elements", client.MaxBatchItemCount)
		}
		var item client.Submission
		if err := decoder.Decode(&item); err != nil {
			return nil, fmt.Errorf("items[%d]: %w", len(items), err)
		}
		items = append(items, item)
	}
	if len(items) == 0 {
		return nil, fmt.Errorf("items is empty, expected 1 to %d elements", client.MaxBatchItemCount)
	}
	return items, expectTokens(decoder, json.Delim(']'), json.Delim('}'))
}

func expectTokens(decoder *json.Decoder, tokens ...json.Token) error {
	for _, expected := range tokens {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		if token != expected {
			return fmt.Errorf(`token before offset %d is %v, expected %v as in {"items": [...]}`, decoder.InputOffset(), token, expected)
		}
	}
	return nil
}
