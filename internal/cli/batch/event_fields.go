package batch

// The subjects and the corrections that events of DCSA and EPCIS state themselves.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// The paths of an event's fields, in order of precedence. Version 3 of DCSA Track and Trace divides
// an event into metadata and payload.
var (
	subjectPaths = []string{
		"equipmentReference", "payload.equipmentReference", "parentID", "epcList",
		"transportDocumentReference", "carrierBookingReference", "documentID", "payload.documentReference",
	}
	eventIDPaths     = []string{"eventID", "metadata.eventID"}
	retractedIDPaths = []string{"retractedEventID", "metadata.retractedEventID"}
)

// event is what a record says about itself. Each field may be empty.
type event struct{ id, subject, retractedID string }

// parseEvent takes JSON of an event, or of a document with exactly one.
func parseEvent(text []byte) (e event) {
	value := gjson.ParseBytes(text)
	for _, path := range eventListPaths {
		if list := value.Get(path); list.Get("#").Int() == 1 {
			value = list.Get("0")
		}
	}
	e.id, e.retractedID = findText(value, eventIDPaths), findText(value, retractedIDPaths)
	if value.Get("errorDeclaration").IsObject() { // It repeats the erroneous event, with its ID.
		e.id, e.retractedID = "", e.id
	}
	if e.id != "" || e.retractedID != "" || value.Get("eventType").Exists() || value.Get("eventTime").Exists() {
		e.subject = strings.TrimSpace(findText(value, subjectPaths))
	}
	if (client.Submission{Fields: client.Fields{Subject: e.subject}}).ValidateKeys() != nil {
		e.subject = ""
	}
	return e
}

// findText returns the first string at one of paths. A list counts only if it has one element.
func findText(parent gjson.Result, paths []string) string {
	for _, path := range paths {
		if elements := parent.Get(path).Array(); len(elements) == 1 && elements[0].Str != "" {
			return elements[0].Str
		}
	}
	return ""
}

// retraction is a submission that retracts the event eventID.
type retraction struct {
	index   int
	eventID string
	// targetIndex is that of the event in the same run, or -1.
	targetIndex int
}

// setFields completes the fields of the submission that is about to be appended. text is its JSON, or nil.
func (b *Builder) setFields(submission *client.Submission, text []byte) (err error) {
	submission.Fields = b.options.Fields
	if b.options.SubjectField != "" {
		submission.Subject, err = b.subjectField.readKey(text)
	}
	if submission.IsPublic || b.eventIndexes == nil {
		return err
	}
	e := parseEvent(text)
	submission.Subject = cmp.Or(submission.Subject, e.subject)
	if submission.HandsTo != "" && submission.Subject == "" {
		return cmp.Or(err, errors.New("--hands-to needs a subject: pass --subject or --subject-field"))
	}
	if e.retractedID != "" && submission.Corrects == (ledger.Hash{}) {
		b.retractions = append(b.retractions, retraction{len(b.Submissions), e.retractedID, b.eventIndexes[e.retractedID] - 1})
	}
	if e.id != "" {
		b.eventIndexes[e.id] = len(b.Submissions) + 1
	}
	return err
}

// QueueRecords is QueueSubmissions for the submissions of b. It links each retraction to the record of its
// event, and passes onUnlinked the index of each for which the node has none.
func (s Sender) QueueRecords(ctx context.Context, b *Builder, onUnlinked func(index int, eventID string)) (statuses []client.EntryStatus, _ error) {
	queueUpTo := func(end int) error {
		accepted, err := s.queueRange(ctx, b, len(statuses), end)
		statuses = append(statuses, accepted...)
		return err
	}
	for _, r := range b.retractions {
		target, err := &b.Submissions[r.index].Corrects, error(nil)
		if r.targetIndex >= len(statuses) { // A record has an ID only once the node has accepted it.
			err = queueUpTo(r.index)
		}
		switch {
		case err != nil:
		case r.targetIndex >= 0:
			*target = statuses[r.targetIndex].ID
		default:
			*target, err = s.findEvent(ctx, r.eventID)
		}
		if err != nil {
			return statuses, err
		} else if *target == (ledger.Hash{}) {
			onUnlinked(r.index, r.eventID)
		}
	}
	err := queueUpTo(len(b.Submissions))
	return statuses, err
}

// findEvent returns the ID of the first sealed submission of the event eventID that is or may be saved,
// or zero. A later one must not change the result, or a resumed run would differ from the first.
func (s Sender) findEvent(ctx context.Context, eventID string) (ledger.Hash, error) {
	query := client.RecordQuery{Filter: client.RecordFilter{Text: eventID[:min(len(eventID), client.MaxSearchTextSize)]}}
	for {
		page, err := RetryWhileBusy(ctx, s.OnRetry, func() (client.RecordPage, error) { return s.Client.ReadOutbox(ctx, query) })
		if err != nil {
			return ledger.Hash{}, fmt.Errorf("find the record of the retracted event %.100q: %w", eventID, err)
		} else if len(page.Records) == 0 {
			return ledger.Hash{}, nil
		}
		for _, record := range page.Records {
			if !record.IsPublic && (record.State == client.StateSaved || record.State.IsPending()) && parseEvent(decodeJSON(record.Body)).id == eventID {
				return record.ID, nil
			}
		}
		query.After = page.Cursor
	}
}

// decodeJSON returns payload as UTF-8, or nil unless it is JSON.
func decodeJSON(payload []byte) []byte {
	if text, err := readText(bytes.NewReader(payload)); err == nil && json.Valid(text) {
		return text
	}
	return nil
}
