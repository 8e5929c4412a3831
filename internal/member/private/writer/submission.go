package writer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// The errors of a Writer, besides mailbox.ErrBehind and those of the disk.
var (
	// ErrInvalidRequest reports bad input (HTTP 400). Do not retry it.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrUnknownRecipient is the ErrInvalidRequest for a recipient that is not in the
	// roster of Options.GetCurrentTip, which can be a few rounds old.
	ErrUnknownRecipient = fmt.Errorf("%w: recipient", ErrInvalidRequest)
	// ErrTooLarge reports a body above its limit (HTTP 413).
	ErrTooLarge = errors.New("request is too large")
	// ErrConflict reports an idempotency key that belongs to a different submission (HTTP 409).
	ErrConflict = errors.New("request conflicts with an earlier request")
	// ErrUnverifiable reports a submission that may repeat a saved or cancelled one which the member
	// cannot find. A retry does not help.
	ErrUnverifiable = errors.New("the node cannot tell whether this request is already saved or cancelled")
	// ErrRevoked reports that the node has no key of an unrevoked member (HTTP 403).
	ErrRevoked = errors.New("this node can no longer write to the ledger")
	// ErrNotCancellable reports a submission that is or may be saved (HTTP 409).
	ErrNotCancellable = errors.New("the submission cannot be cancelled")
	// ErrUnconfirmed reports a stored cancellation whose outcome is not known yet (HTTP 409, or 503
	// from a node that is behind).
	ErrUnconfirmed = errors.New("the node cannot confirm yet that the submission will never be saved")

	ErrFull     = outbox.ErrFull
	ErrNotFound = outbox.ErrNotFound
	ErrClosed   = outbox.ErrClosed
)

// ItemError is the refusal of one of the arguments of Submit.
type ItemError struct {
	Index int
	Err   error
}

func (e *ItemError) Error() string { return e.Err.Error() }
func (e *ItemError) Unwrap() error { return e.Err }

// SubmissionInput is a document to be saved. It either is public or has recipients.
type SubmissionInput struct {
	IsPublic bool
	// Recipients holds member names, in any order.
	Recipients []string
	Body       []byte
	// A known IdempotencyKey is a repetition if the body and the recipients are equal, and a
	// conflict otherwise. Submissions with one OrderingKey are saved in order. Options.OrderRecordsWithoutKey
	// describes the empty one.
	IdempotencyKey, OrderingKey string
	// IsBatchItem keeps the order of a batch that has only this submission, such as the end of a file.
	IsBatchItem bool
	// FirstSubmittedAt, if not zero, is no later than the first use of IdempotencyKey.
	FirstSubmittedAt time.Time
}

// draft is a valid SubmissionInput in the form that the outbox stores.
type draft struct {
	outbox.StoredSubmission
	recipients       []string // sorted; nil if public
	firstSubmittedAt time.Time
}

func (in *intake) newDraft(submission SubmissionInput) (draft, error) {
	recipients, err := submission.validate()
	if err != nil {
		return draft{}, err
	}
	created := draft{recipients: recipients, firstSubmittedAt: submission.FirstSubmittedAt, StoredSubmission: outbox.StoredSubmission{
		Body: submission.Body, Fingerprint: computeFingerprint(submission.Body, recipients),
		OrderingKey: outbox.HashOrderingKey(submission.OrderingKey),
	}}
	if submission.IdempotencyKey != "" {
		created.IdempotencyKey = ledger.ComputeHash("idempotency-key", []byte(submission.IdempotencyKey))
		if submission.IsPublic {
			created.Origin = in.keys.computeSeedInput(created.Fingerprint, submission.IdempotencyKey, nil)
		}
	}
	created.Seeds, err = in.keys.deriveSeeds(created.Fingerprint, submission.IdempotencyKey)
	return created, err
}

// validate returns the distinct recipients in ascending order.
func (s *SubmissionInput) validate() (recipients []string, err error) {
	if s.IsPublic == (len(s.Recipients) > 0) {
		return nil, fmt.Errorf("%w: public is %t with %d recipients, expected either recipients or public", ErrInvalidRequest, s.IsPublic, len(s.Recipients))
	}
	for _, name := range s.Recipients {
		recipients = append(recipients, strings.TrimSpace(name))
	}
	slices.Sort(recipients)
	recipients = slices.Compact(recipients)
	maxSize := client.MaxRecordSize
	if s.IsPublic {
		maxSize = ledger.MaxPayloadSize
	}
	switch {
	case len(recipients) > client.MaxRecipientCount:
		return nil, fmt.Errorf("%w: to names %d recipients, expected 1 to %d", ErrInvalidRequest, len(recipients), client.MaxRecipientCount)
	case len(s.Body) == 0:
		return nil, fmt.Errorf("%w: payload is empty, expected 1 to %d bytes", ErrInvalidRequest, maxSize)
	case len(s.Body) > maxSize:
		return nil, fmt.Errorf("%w: payload has %d bytes, limit is %d", ErrTooLarge, len(s.Body), maxSize)
	}
	return recipients, nil
}

// computeFingerprint covers the recipients' names and not their keys, so a submission that
// is repeated after a key rotation is recognized.
func computeFingerprint(body []byte, recipients []string) ledger.Hash {
	if recipients == nil {
		return outbox.ComputePublicFingerprint(body)
	}
	inputs := [][]byte{body}
	for _, name := range recipients {
		inputs = append(inputs, []byte(name))
	}
	return ledger.ComputeHash("record-request", inputs...)
}

func hasIdempotencyKey(submission *outbox.StoredSubmission) bool {
	return submission.IdempotencyKey != ledger.Hash{}
}
