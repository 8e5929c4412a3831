// Package history stores what clients of the member API sent and received, and
// checks it against the documented promises. It uses only the public packages.
package history

import (
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// Kind selects which fields of an Event are set.
type Kind string

// The kinds of events.
const (
	// KindRequest precedes the first transmission of Request under Key. The requests of
	// a batch that the client does not repeat after a failure have the same nonzero Stream.
	KindRequest Kind = "request"
	// KindResponse is the outcome of one transmission of Key: Status, or Error.
	// The responses of one batch have the same nonzero Stream.
	KindResponse Kind = "response"
	// KindStatus is the Status that a poll returned for Key.
	KindStatus Kind = "status"
	// KindBlock is the next Block of the reader Stream, which began at FromHeight.
	KindBlock Kind = "block"
	// KindTip is a node's Tip and, optionally, its Health just before.
	KindTip Kind = "tip"
	// KindReplicaTip is the Tip of a replica that reported itself ready.
	KindReplicaTip Kind = "replica_tip"
	// KindReceipt is the Receipt that a node returned for Key. With a Statement, the
	// client requested a proof of authorship.
	KindReceipt Kind = "receipt"
	// KindCheckpoint is a node's Checkpoint, which shows the configuration changes.
	KindCheckpoint Kind = "checkpoint"
	// KindInbox is the next page of the reader Stream, which began without a cursor.
	KindInbox Kind = "inbox"
	// KindLedgerLoss declares that the node may have lost blocks of its ledger copy.
	KindLedgerLoss Kind = "ledger_loss"
	// KindOutboxLoss declares that the node may have an empty or old disk.
	KindOutboxLoss Kind = "outbox_loss"
	// KindEmptyDisk adds to a KindOutboxLoss that the node's disk is certainly empty.
	KindEmptyDisk Kind = "empty_disk"
	// KindNoFault declares that no fault was active from StartTime to EndTime. It
	// needs the same clocks as KindQuorumLoss.
	KindNoFault Kind = "no_fault"
	// KindQuorumLoss declares that no quorum could communicate from StartTime to
	// EndTime. It needs all clocks to be within one round of ledger time.
	KindQuorumLoss Kind = "quorum_loss"
	// KindFault names an injected Fault and its Duration. It exempts nothing.
	KindFault Kind = "fault"
	// KindFailure is an Error that no fault justifies, such as a panic.
	KindFailure Kind = "failure"
	// KindFinal ends a node's history. Error is set if the node did not recover.
	KindFinal Kind = "final"
)

// Event is one line of a history file.
type Event struct {
	Kind Kind   `json:"kind"`
	Node string `json:"node"`
	// StartTime and EndTime, in Unix nanoseconds, enclose the operation. Except for
	// KindQuorumLoss and KindNoFault, only times of one node are compared.
	StartTime int64 `json:"start_time"`
	EndTime   int64 `json:"end_time"`

	// Key is an idempotency key that is unique among all nodes.
	Key           string              `json:"key,omitempty"`
	Request       *Request            `json:"request,omitempty"`
	Status        *client.EntryStatus `json:"status,omitempty"`
	StatusCode    int                 `json:"status_code,omitempty"`
	Error         string              `json:"error,omitempty"`
	Stream        int64               `json:"stream,omitempty"`
	FromHeight    uint64              `json:"from_height,omitempty"`
	Block         *client.Block       `json:"block,omitempty"`
	Tip           *client.Status      `json:"tip,omitempty"`
	Health        *client.Health      `json:"health,omitempty"`
	Statement     string              `json:"statement,omitempty"`
	Receipt       *ledger.Receipt     `json:"receipt,omitempty"`
	Checkpoint    *ledger.Checkpoint  `json:"checkpoint,omitempty"`
	Records       []Record            `json:"records,omitempty"`
	ScannedHeight uint64              `json:"scanned_height,omitempty"`
	Fault         string              `json:"fault,omitempty"`
	Duration      time.Duration       `json:"duration,omitempty"`
}

// Request describes an entry or, with Recipients, a sealed record. No two
// requests have the same body.
type Request struct {
	OrderingKey string   `json:"ordering_key"`
	Recipients  []string `json:"recipients,omitempty"`
	BodySize    int      `json:"body_size"`
	// BodyPrefix is the start of a sealed record's body.
	BodyPrefix []byte      `json:"body_prefix,omitempty"`
	BodyHash   ledger.Hash `json:"body_hash"`
	// IsInInvalidBatch reports that another item of the request's batch is invalid.
	IsInInvalidBatch bool `json:"is_in_invalid_batch,omitempty"`
}

// Record describes a record of an inbox page.
type Record struct {
	ID       ledger.Hash   `json:"id"`
	EntryIDs []ledger.Hash `json:"entry_ids"`
	Author   string        `json:"author"`
	BodyHash ledger.Hash   `json:"body_hash"`
}

// HashBody returns the hash that stands for body in a history.
func HashBody(body []byte) ledger.Hash { return ledger.ComputeHash("fault-history/body", body) }
