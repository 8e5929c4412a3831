package writer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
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

	ErrFull             = outbox.ErrFull
	ErrTransferTooLarge = outbox.ErrTransferTooLarge
	ErrNotFound         = outbox.ErrNotFound
	ErrClosed           = outbox.ErrClosed
	ErrNotReplicated    = outbox.ErrNotReplicated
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
	// Fields must be zero for a public submission.
	Fields seal.Fields
	// A known IdempotencyKey is a repetition if the body, the fields and the recipients are equal, and a
	// conflict otherwise. Submissions with one OrderingKey are saved in order. Options.OrderRecordsWithoutKey
	// describes the empty one.
	IdempotencyKey, OrderingKey string
	// IsBatchItem marks a batch that has only this submission, such as the end of a file.
	IsBatchItem bool
	// FirstSubmittedAt, if not zero, is no later than the first use of IdempotencyKey.
	FirstSubmittedAt time.Time
}

// newSubmission validates input. The caller sets IsBatch and Round.
func (in *intake) newSubmission(input *SubmissionInput, now time.Time) (outbox.Submission, error) {
	recipients, err := input.validate()
	if err != nil {
		return outbox.Submission{}, err
	}
	created := outbox.Submission{Recipients: recipients, Body: input.Body, Fields: input.Fields, Fingerprint: computeFingerprint(input.Body, recipients), SubmittedAt: now.UnixMilli()}
	if input.OrderingKey != "" {
		created.OrderingKey = outbox.HashOrderingKey(input.OrderingKey)
	}
	if input.IdempotencyKey != "" {
		created.IdempotencyKey, created.UncheckedTime = ledger.ComputeHash("idempotency-key", []byte(input.IdempotencyKey)), input.getFirstTime(now)
	}
	if created.Seeds, err = in.keys.deriveSeeds(created.Fingerprint, input.IdempotencyKey); err != nil {
		return created, err
	}
	if !input.IsPublic {
		created.Kind, created.Seeds = outbox.KindSealed, created.Seeds[:1]
		created.Salt = in.keys.deriveSalt(created.GetRecord().Tag)
	} else if input.IdempotencyKey != "" {
		created.SeedInput = in.keys.computeSeedInput(created.Fingerprint, input.IdempotencyKey, nil)
	}
	return created, nil
}

// getFirstTime returns the outbox.Submission.UncheckedTime of a keyed submission before any lookup. A stated
// time never spares a lookup. It only bounds the blocks that the node must be able to read.
func (s *SubmissionInput) getFirstTime(now time.Time) int64 {
	if s.FirstSubmittedAt.IsZero() || !s.FirstSubmittedAt.Before(now.Add(clientClockTolerance)) {
		return outbox.UnstatedTime
	}
	return max(s.FirstSubmittedAt.Add(-clientClockTolerance).UnixMilli(), 1)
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
	case s.IsPublic && s.Fields != seal.Fields{}:
		return nil, fmt.Errorf("%w: a public entry has no subject, and neither acknowledges nor corrects a record", ErrInvalidRequest)
	}
	if err := s.Fields.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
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
