package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/document"
	"meridian.example/meridian/ledger"
)

// The headers of POST /v1/records that hold [Fields].
const (
	SubjectHeader      = "Record-Subject"
	HandsToHeader      = "Record-Hands-To"
	AcknowledgesHeader = "Record-Acknowledges"
	CorrectsHeader     = "Record-Corrects"
)

// MaxLinkCount limits [Record.AcknowledgedBy] and [Record.CorrectedBy] for each direction, to the latest.
const MaxLinkCount = 100

// Fields are sealed and signed with a record's body.
type Fields struct {
	// Subject names what the record is about, such as a container, in at most [MaxKeySize] bytes.
	Subject string `json:"subject,omitzero"`
	// Acknowledges is the ID of a record that the author has sent or received, or zero.
	Acknowledges ledger.Hash `json:"acknowledges,omitzero"`
	// Corrects is the ID of a record of the same author that this one replaces or retracts, or zero.
	Corrects ledger.Hash `json:"corrects,omitzero"`
	// HandsTo, unless empty, is the recipient to which the author hands the subject over.
	HandsTo string `json:"hands_to,omitzero"`
	// Kind is empty unless the record stands for a [Record.File]. The node sets it.
	Kind document.Kind `json:"kind,omitzero"`
}

func (s Submission) validateFields() error {
	switch {
	case s.Kind != "":
		return fmt.Errorf("kind is %.100q, but only the node sets it: POST /v1/documents submits a file", s.Kind)
	case s.IsPublic && s.Fields != Fields{}:
		return errors.New("a public entry has no subject, hand-over, acknowledgement or correction")
	case s.HandsTo != "" && (s.Subject == "" || !slices.Contains(s.Recipients, s.HandsTo)):
		return fmt.Errorf("a hand-over to %.100q needs a subject, and that member among the recipients", s.HandsTo)
	}
	return nil
}

func (f Fields) setHeaders(header http.Header) {
	for name, value := range map[string]string{SubjectHeader: f.Subject, HandsToHeader: f.HandsTo} {
		if value != "" {
			header.Set(name, value)
		}
	}
	for name, id := range map[string]ledger.Hash{AcknowledgesHeader: f.Acknowledges, CorrectsHeader: f.Corrects} {
		if id != (ledger.Hash{}) {
			header.Set(name, id.String())
		}
	}
}

// Link names a record that acknowledges or corrects another.
type Link struct {
	ID     ledger.Hash `json:"id"`
	Author string      `json:"author"`
}

// HandoverState is what other records say about a [Handover].
type HandoverState string

// The states of a hand-over. Each takes precedence over those below it.
const (
	// HandoverCorrected means that its author has replaced or retracted it.
	HandoverCorrected HandoverState = "corrected"
	// HandoverConflicting means that its author was not the receiver of the previous hand-over, or has
	// handed the subject over again before this one was acknowledged.
	HandoverConflicting    HandoverState = "conflicting"
	HandoverAcknowledged   HandoverState = "acknowledged"
	HandoverUnacknowledged HandoverState = "unacknowledged"
)

// Handover is a record with [Fields.HandsTo].
type Handover struct {
	ID    ledger.Hash   `json:"id"`
	From  string        `json:"from"`
	To    string        `json:"to"`
	Time  time.Time     `json:"time"`
	State HandoverState `json:"state"`
	// AcknowledgedBy is the ID of the receiver's acknowledgement, and CorrectedBy that of the first correction.
	AcknowledgedBy ledger.Hash `json:"acknowledged_by,omitzero"`
	CorrectedBy    ledger.Hash `json:"corrected_by,omitzero"`
}

// Custody is what the records that a member has sent or received say about the holder of a subject.
type Custody struct {
	Subject string `json:"subject"`
	// Holder is the receiver of the last acknowledged hand-over, or else the author of the first. It is empty
	// if every hand-over is corrected.
	Holder string `json:"holder"`
	// IsDisputed means that a hand-over after that one is conflicting.
	IsDisputed bool `json:"is_disputed"`
	// Handovers are in ledger order, except that a correction follows the record that it replaces.
	Handovers []Handover `json:"handovers"`
	Omissions []Omission `json:"omissions,omitempty"`
}

// GetCustody returns the custody of subject according to the records up to the time at, or all if that is zero.
func (c *Client) GetCustody(ctx context.Context, subject string, at time.Time) (Custody, error) {
	r := c.newRead("/v1/custody", 0)
	setParameter(&r, "subject", subject)
	setParameter(&r, "at", formatTime(at))
	return fetchJSON[Custody](ctx, c, r)
}
