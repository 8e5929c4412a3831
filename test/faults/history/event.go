// Package history stores what clients of the member API sent and received, and
// checks it against the documented promises.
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
	// KindStatus is the Status that a poll or a cancellation returned for Key. With
	// IsFinalPoll, the client has stopped waiting for the node's queue to drain.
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
	// KindCheckpoint is a node's Checkpoint, which shows the configuration changes. With
	// IsStale, the client permitted an answer from a node that is behind.
	KindCheckpoint Kind = "checkpoint"
	// KindInbox is the next page of the reader Stream, which began without a cursor, and its
	// Omissions. With IsFollower, the request waited for a record.
	KindInbox Kind = "inbox"
	// KindListing is all Records of the list that Query selects, and the Omissions of its pages.
	KindListing Kind = "listing"
	// KindDisclosure is the Disclosure that a node returned for the only one of Records.
	KindDisclosure Kind = "disclosure"
	// KindUnsavedReceipt is the status 409 for the receipt of Key.
	KindUnsavedReceipt Kind = "unsaved_receipt"
	// KindAbsentBlock is the status 404 for the block at FromHeight.
	KindAbsentBlock Kind = "absent_block"
	// KindLedgerLoss declares that the node may have lost blocks of its ledger copy.
	KindLedgerLoss Kind = "ledger_loss"
	// KindOutboxLoss declares that the node may have an empty or old disk.
	KindOutboxLoss Kind = "outbox_loss"
	// KindUpgrade declares that all nodes ran the previous release before, and run this one
	// after. It needs the same clocks as KindQuorumLoss.
	KindUpgrade Kind = "upgrade"
	// KindNoFault declares that no fault was active from StartTime to EndTime. It
	// needs the same clocks as KindQuorumLoss. With a Node, it covers only that member and its connections.
	KindNoFault Kind = "no_fault"
	// KindQuorumLoss declares that no quorum could communicate from StartTime to
	// EndTime. It needs all clocks to be within one round of ledger time.
	KindQuorumLoss Kind = "quorum_loss"
	// KindEjection declares that the set of ejected servers, which the server Node reports to members, changed at StartTime.
	KindEjection Kind = "ejection"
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
	// StartTime and EndTime, in Unix nanoseconds, enclose the operation. The clocks of
	// different nodes may differ by one round.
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
	Records       []ListedRecord      `json:"records,omitempty"`
	Query         *Query              `json:"query,omitempty"`
	Omissions     []client.Omission   `json:"omissions,omitempty"`
	Disclosure    []byte              `json:"disclosure,omitempty"`
	IsStale       bool                `json:"is_stale,omitempty"`
	IsFollower    bool                `json:"is_follower,omitempty"`
	IsFinalPoll   bool                `json:"is_final_poll,omitempty"`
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
	// Label is text that follows BodyPrefix, and occurs nowhere else in any body.
	Label string `json:"label,omitempty"`
	// IsKeyless reports a sealed record without an ordering key.
	IsKeyless bool `json:"is_keyless,omitempty"`
	// IsEvent reports that the body is compressible text after Label.
	IsEvent bool `json:"is_event,omitempty"`
	// HasNoAudience reports that the request is a batch item with neither "to" nor "public".
	HasNoAudience bool `json:"has_no_audience,omitempty"`
	// IsInInvalidBatch reports that another item of the request's batch is invalid.
	IsInInvalidBatch bool `json:"is_in_invalid_batch,omitempty"`
}

// List names a list of records that a member serves.
type List string

// The lists of GET /v1/inbox, /v1/outbox and /v1/records?direction=sent.
const (
	ListInbox  List = "inbox"
	ListOutbox List = "outbox"
	ListSent   List = "sent"
)

// Query selects the records of a list that match all fields that are set.
type Query struct {
	List List `json:"list"`
	// Text is a Request.Label in any case. ListSent needs one.
	Text string `json:"text,omitempty"`
	// Author and Since are only for ListInbox.
	Author string    `json:"author,omitempty"`
	Since  time.Time `json:"since,omitzero"`
}

// ListedRecord describes a record of a list.
type ListedRecord struct {
	ID                 ledger.Hash   `json:"id"`
	EntryIDs           []ledger.Hash `json:"entry_ids,omitempty"`
	Author             string        `json:"author"`
	BodyHash           ledger.Hash   `json:"body_hash"`
	State              client.State  `json:"state,omitempty"`
	Recipients         []string      `json:"recipients,omitempty"`
	Height             uint64        `json:"height,omitempty"`
	Time               time.Time     `json:"time,omitzero"`
	IsAuthorKeyRetired bool          `json:"is_author_key_retired,omitempty"`
	FollowsGap         bool          `json:"follows_gap,omitempty"`
}

// DescribeRecords converts the records of a page.
func DescribeRecords(records []client.Record) (described []ListedRecord) {
	for _, r := range records {
		described = append(described, ListedRecord{r.ID, r.EntryIDs, r.Author, HashBody(r.Body), r.State, r.Recipients, r.Height, r.Time, r.IsAuthorKeyRetired, r.FollowsGap})
	}
	return described
}

// HashBody returns the hash that stands for body in a history.
func HashBody(body []byte) ledger.Hash { return ledger.ComputeHash("fault-history/body", body) }
