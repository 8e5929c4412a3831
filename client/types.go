package client

// The JSON types of submissions and records. Those of the ledger are in types_ledger.go,
// and those of the node's state in types_health.go.

import (
	"time"

	"meridian.example/meridian/document"
	"meridian.example/meridian/ledger"
)

// Limits of the member API. A node refuses a request that exceeds one.
const (
	// MaxRecordSize is the largest body of a sealed record, in bytes.
	MaxRecordSize = 64 << 10
	// MaxRecipientCount is the largest number of recipients of a sealed record.
	MaxRecipientCount = 8
	// MaxKeySize is the longest idempotency key or ordering key, in bytes.
	MaxKeySize = 256
	// MaxBatchItemCount is the largest number of items or IDs in a batch request.
	MaxBatchItemCount = 1000
	// MaxBatchBodySize is the largest JSON body of a batch submission, in bytes.
	MaxBatchBodySize = 4 << 20
	// MaxStatementSize is the longest statement of an authorship proof, in bytes.
	MaxStatementSize = 1024
	// MaxPageLength is the largest number of blocks or records in a response.
	MaxPageLength = 100
	// MaxSearchTextSize is the longest text of a search, in bytes.
	MaxSearchTextSize = 256
	// MaxMatchCount is the largest length of [Record.Matches].
	MaxMatchCount = 20
	// MaxWait is the longest time for which one request blocks.
	MaxWait = 10 * time.Minute
)

// State is the progress of a submission.
type State string

// The states of a submission.
const (
	// StateQueued means durable in the outbox and waiting for a round.
	StateQueued State = "queued"
	// StateSubmitted means sent at least once.
	StateSubmitted State = "submitted"
	// StateSaved means that every entry is in a block that the node has verified.
	StateSaved State = "saved"
	// StateCancelled means withdrawn by [Client.CancelEntry]. It is never saved.
	StateCancelled State = "cancelled"
	// StateFailed means that it can never be saved, for the cause in [EntryStatus.Reason].
	StateFailed State = "failed"
	// StateUnverifiable means that blocks which the node lacks may hold it, so the node
	// does not send it again.
	StateUnverifiable State = "unverifiable"
	// StateUnknown marks an unknown ID in the response to a batch status request.
	StateUnknown State = "unknown"
)

// IsPending reports whether the node is still trying to save the submission.
func (s State) IsPending() bool { return s == StateQueued || s == StateSubmitted }

// Submission is one sealed record or public entry to be saved. It has either Recipients
// or IsPublic, so that a failed recipient lookup cannot publish a confidential record.
type Submission struct {
	// Payload has 1 to MaxRecordSize bytes, or at most ledger.MaxPayloadSize if IsPublic.
	Payload []byte `json:"payload"`
	// Recipients names the members to which the payload is sealed.
	Recipients []string `json:"to,omitempty"`
	// IsPublic saves the payload unencrypted. Every member can read it for ever.
	IsPublic bool `json:"public,omitempty"`
	Fields
	// IdempotencyKey, if set, makes the submission safe to repeat: the same key and
	// content are saved once, and other content fails with status 409. A node that has lost
	// its outbox can answer a repetition with another ID.
	IdempotencyKey string `json:"idempotency_key,omitempty"`
	// FirstSubmissionTime, if set, is no later than the first request with IdempotencyKey.
	// A node that has lost its outbox and lacks the blocks since then fails with
	// status 409, where it could otherwise save a duplicate.
	FirstSubmissionTime time.Time `json:"first_submission_time,omitzero"`
	// OrderingKey selects a queue. Submissions with equal keys are saved in order; different
	// keys proceed in parallel. Public entries without one share the empty key. Sealed
	// records without one reach each recipient in order, unless the node sets order_records_without_key to false.
	OrderingKey string `json:"ordering_key,omitempty"`
}

// EntryStatus is the progress of a submission.
type EntryStatus struct {
	// ID identifies the submission in every request to the author's node.
	ID    ledger.Hash `json:"id"`
	State State       `json:"state"`
	// RecordID is set if the recipients know the record by another ID, because an earlier
	// release queued it, or another node with another key file saved it.
	RecordID ledger.Hash `json:"record_id,omitzero"`
	// Reason is a code for why the submission waits or has failed, and Detail a sentence.
	Reason string `json:"reason,omitempty"`
	Detail string `json:"detail,omitempty"`
	// EntryIDs lists the entries that hold the submission. For a record, it is empty until
	// that is saved, and in a list of statuses or records.
	EntryIDs   []ledger.Hash `json:"entry_ids,omitempty"`
	Attempts   int           `json:"attempts"`
	Collisions int           `json:"collisions"`
	// Height, Round, Index and Time are those of the entry that completed the
	// submission. They are zero unless State is StateSaved.
	Height uint64    `json:"height"`
	Round  uint64    `json:"round"`
	Index  int       `json:"index"`
	Time   time.Time `json:"time,omitzero"`
	// Progress is nil unless the submission is a pending document.
	Progress *Progress `json:"progress,omitempty"`
}

// BatchRequest is the body of POST /v1/batch.
type BatchRequest struct {
	Items []Submission `json:"items"`
}

// BatchStatusRequest is the body of POST /v1/batch/status.
type BatchStatusRequest struct {
	IDs []ledger.Hash `json:"ids"`
}

// BatchResponse has one status for each item or ID of a batch, in request order.
type BatchResponse struct {
	Statuses []EntryStatus `json:"statuses"`
}

// Direction tells a member's own submissions from the records sealed to it.
type Direction string

// The directions of a record.
const (
	DirectionSent     Direction = "sent"
	DirectionReceived Direction = "received"
)

// Record is a record that the node's member has received, or one of its submissions.
type Record struct {
	ID        ledger.Hash `json:"id"`
	Direction Direction   `json:"direction"`
	// State is StateSaved for a received record.
	State State `json:"state"`
	// Author is the name of the member that signed the record.
	Author string `json:"author"`
	Fields
	// File is nil unless Kind is set. It is then the decoded Body, and [Client.WriteContent] reads a document.
	File *document.Manifest `json:"file,omitempty"`
	// IsIncomplete reports a document whose content the node lacks, or a share with a record that is not proved.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
	// SharedBy is empty unless that member, and not the author, has sent the record to this one.
	SharedBy string        `json:"shared_by,omitempty"`
	Body     []byte        `json:"body"`
	EntryIDs []ledger.Hash `json:"entry_ids"`
	// Height, Round and Time are those of the block that completed the record. Until a
	// submission is saved, the first two are zero and Time is SubmissionTime.
	Height uint64    `json:"height"`
	Round  uint64    `json:"round"`
	Time   time.Time `json:"time,omitzero"`
	// IsAuthorKeyRetired reports that the signing key had been rotated out or revoked
	// before that block. Such a record is delivered only if the first release saved it or
	// rotated that key: it was queued during the change, or somebody else holds the old key.
	IsAuthorKeyRetired bool `json:"is_author_key_retired"`
	// AcknowledgedBy and CorrectedBy name the saved records with a link to this one.
	AcknowledgedBy []Link `json:"acknowledged_by,omitempty"`
	CorrectedBy    []Link `json:"corrected_by,omitempty"`
	// InvalidCorrection replaces Corrects if that names a record of another author.
	InvalidCorrection ledger.Hash `json:"invalid_correction,omitzero"`
	// FollowsGap reports that the author's previous record to this member had not arrived when the
	// node stopped waiting for it. It may never arrive, or arrive later.
	FollowsGap bool `json:"follows_gap,omitempty"`
	// Cursor resumes reading after this record, in the list that returned it.
	Cursor string `json:"cursor,omitempty"`
	// Matches locates the first [MaxMatchCount] occurrences of [RecordFilter.Text] in Body.
	Matches []ByteRange `json:"matches,omitempty"`

	// The remaining fields are set only for DirectionSent. Recipients is empty, and
	// SubmissionTime zero, if the outbox did not store them. A timeline of both directions
	// also has the Recipients of a record that the member received from itself.
	Recipients     []string  `json:"to,omitzero"`
	IsPublic       bool      `json:"public,omitempty"`
	SubmissionTime time.Time `json:"submission_time,omitzero"`
	// RecordID, Reason, Detail and Progress are as in [EntryStatus].
	RecordID ledger.Hash `json:"record_id,omitzero"`
	Reason   string      `json:"reason,omitempty"`
	Detail   string      `json:"detail,omitempty"`
	Progress *Progress   `json:"progress,omitempty"`
}

// ByteRange is the part Body[Start:End] of a record.
type ByteRange struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

// RecordPage is a sequence of records, oldest first unless [RecordQuery.Before] is set.
// The node shortens a page of large records, so only an empty page marks the end.
type RecordPage struct {
	Records []Record `json:"records"`
	// Cursor resumes reading after this page. A cursor of the inbox stays valid for
	// ever, also after the inbox is rebuilt.
	Cursor string `json:"cursor"`
	// Count is the number of matches on all pages, if [RecordQuery.ShouldCount] is set.
	Count *int `json:"count,omitempty"`
	// OlderCount is the part of Count that precedes the page's oldest record.
	OlderCount *int `json:"older_count,omitempty"`
	// Omissions is empty if the pages of the filter together hold every match.
	Omissions []Omission `json:"omissions,omitempty"`
	// ScannedHeight is the height up to which the node has searched for records.
	ScannedHeight uint64 `json:"scanned_height"`
	// MissedHeight, if not 0, is the FirstHeight of the first [OmissionUnscannedBlocks].
	MissedHeight uint64 `json:"missed_height,omitempty"`
}

// InboxPage is the result of [Client.ReadInbox].
type InboxPage = RecordPage
