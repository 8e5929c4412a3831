package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

// maxRecipientListSize bounds the JSON array of an item's recipients.
const maxRecipientListSize = 4096

// submissionHandler queues and cancels submissions, and reports their states.
type submissionHandler struct{ freshReader }

func (h submissionHandler) submitEntry(r *request) error {
	submission, err := r.parseSubmission(client.Submission{IsPublic: true})
	if err == nil {
		submission.Payload, err = r.ReadBody(ledger.MaxPayloadSize)
	}
	if err != nil {
		return err
	}
	return h.queueSingle(r, submission)
}

func (h submissionHandler) submitRecord(r *request) error {
	submission, err := r.parseSealedSubmission()
	if err == nil {
		submission.Payload, err = r.ReadBody(client.MaxRecordSize)
	}
	if err != nil {
		return addHintIfTooLarge(err, "POST /v1/documents takes a larger file")
	}
	return h.queueSingle(r, submission)
}

func (r *request) parseSealedSubmission() (client.Submission, error) {
	names := r.query.Get("to")
	if names == "" {
		return client.Submission{}, newError(http.StatusBadRequest, "parameter to is missing, expected 1 to %d member names separated by commas", client.MaxRecipientCount)
	}
	return r.parseSubmission(client.Submission{Recipients: strings.Split(names, ",")})
}

// parseSubmission completes submission with the request's headers.
func (r *request) parseSubmission(submission client.Submission) (client.Submission, error) {
	for _, name := range []string{"Idempotency-Key", "Ordering-Key", "First-Submission-Time", client.SubjectHeader, client.HandsToHeader, client.AcknowledgesHeader, client.CorrectsHeader} {
		if count := len(r.Header.Values(name)); count > 1 {
			return submission, newError(http.StatusBadRequest, "header %s occurs %d times, expected at most once", name, count)
		}
	}
	submission.IdempotencyKey, submission.OrderingKey = r.Header.Get("Idempotency-Key"), r.Header.Get("Ordering-Key")
	submission.Fields = r.parseFields()
	submission.FirstSubmissionTime = r.parseTime("header First-Submission-Time", r.Header.Get("First-Submission-Time"))
	if err := cmp.Or(r.parseErr, submission.Validate()); err != nil {
		return submission, newError(http.StatusBadRequest, "%v", err)
	}
	return submission, nil
}

func (h submissionHandler) queueSingle(r *request, submission client.Submission) error {
	statuses, err := h.queueSubmissions(r, []client.Submission{submission}, h.node.Writer().Submit)
	if err != nil {
		return err
	}
	return r.writeAccepted(statuses[0])
}

func (r *request) writeAccepted(status writer.Status) error {
	r.GetResponseHeader().Set("Location", "/v1/entries/"+status.ID.String())
	return r.WriteJSON(http.StatusAccepted, convertStatus(status))
}

// queueSubmissions gives a node that has just started the time to learn the current roster, or that
// rounds are paused. submit makes its own checks, so a wait may fail. It succeeds at most once,
// because each success queues the items without an idempotency key.
func (h submissionHandler) queueSubmissions(r *request, items []client.Submission, submit func([]writer.SubmissionInput) ([]writer.Status, error)) ([]writer.Status, error) {
	if err := h.resolveLinks(r, items); err != nil {
		return nil, err
	}
	submissions := convertSlice(items, func(item client.Submission) writer.SubmissionInput {
		return writer.SubmissionInput{
			IsPublic: item.IsPublic, Recipients: item.Recipients, Body: item.Payload, Fields: seal.Fields(item.Fields),
			IdempotencyKey: item.IdempotencyKey, OrderingKey: item.OrderingKey, FirstSubmittedAt: item.FirstSubmissionTime,
		}
	})
	outbox := h.node.Writer()
	mayRepeatRecord := slices.ContainsFunc(items, func(item client.Submission) bool { return !item.IsPublic && item.IdempotencyKey != "" })
	if mayRepeatRecord && outbox.IsStarting() { // a repetition gets the ID of the original only from the archive
		_ = h.waitForCheck(r, h.newRecordSource(componentSent).checkCurrent)
	}
	statuses, err := submit(submissions)
	if errors.Is(err, mailbox.ErrBehind) { // a refused call has queued nothing
		_ = h.waitForCheck(r, h.checkRosterRecent)
		statuses, err = submit(submissions)
	}
	if errors.Is(err, writer.ErrUnknownRecipient) { // a block in transit may admit the recipient
		if err := h.waitForCheck(r, h.newRosterSource().checkCurrent); err != nil {
			return nil, err
		}
		statuses, err = submit(submissions)
	}
	if slices.ContainsFunc(statuses, func(status writer.Status) bool { return status.Reason == writer.ReasonCancelling }) {
		_ = h.waitForCheck(r, h.checkStarted)
		for index, status := range statuses {
			if current, err := outbox.GetStatus(status.ID); err == nil { // the submissions are durable, so an error must not be the answer
				statuses[index] = current
			}
		}
	}
	return statuses, err
}

// checkRosterRecent tolerates a delay of a few rounds, since a record is sealed only for its round.
func (h submissionHandler) checkRosterRecent() error {
	_, err := h.node.GetCurrentTip()
	return err
}

func (h submissionHandler) checkStarted() error {
	if h.node.Writer().IsStarting() {
		return errStarting
	}
	return nil
}

func (h submissionHandler) submitBatch(r *request) error {
	var items []client.Submission
	err := r.decodeBody(client.MaxBatchBodySize, func(decoder *json.Decoder) (err error) {
		items, err = decodeBatchItems(decoder)
		return err
	})
	if err != nil {
		return err
	}
	statuses, err := h.queueSubmissions(r, items, func(inputs []writer.SubmissionInput) ([]writer.Status, error) {
		inputs[0].IsBatchItem = true // Several inputs are a batch anyway.
		return h.node.Writer().Submit(inputs)
	})
	if failure, isItem := errors.AsType[*writer.ItemError](err); isItem {
		return fmt.Errorf("items[%d]: %w", failure.Index, err)
	} else if err != nil {
		return err
	}
	return r.writeValue(http.StatusAccepted, newStatusList(statuses))
}

// recipientList refuses a long array before decoding multiplies its size.
type recipientList []string

// UnmarshalJSON implements json.Unmarshaler.
func (l *recipientList) UnmarshalJSON(text []byte) error {
	if len(text) > maxRecipientListSize {
		return fmt.Errorf("to has %d bytes, expected at most %d names", len(text), client.MaxRecipientCount)
	}
	return json.Unmarshal(text, (*[]string)(l))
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
		var item struct {
			client.Submission
			To recipientList `json:"to"`
		}
		err := decoder.Decode(&item)
		item.Recipients = item.To
		if err := cmp.Or(err, item.Validate()); err != nil {
			return nil, fmt.Errorf("items[%d]: %w", len(items), err)
		}
		items = append(items, item.Submission)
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
