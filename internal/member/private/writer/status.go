package writer

import (
	"time"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// State is the stage that a submission has reached.
type State string

// The states of a submission.
const (
	StateQueued       State = "queued"       // durable in the outbox, not yet sent
	StateSubmitted    State = "submitted"    // sent at least once
	StateSaved        State = "saved"        // every entry is in the member's verified ledger
	StateCancelled    State = "cancelled"    // never saved, at the client's request
	StateFailed       State = "failed"       // never saved, for the Reason
	StateUnverifiable State = "unverifiable" // possibly saved or cancelled before, and not sent again
)

// IsFinal reports whether the state will not change.
func (s State) IsFinal() bool { return s != StateQueued && s != StateSubmitted }

var outcomeOfState = map[State]outbox.Outcome{
	"": outbox.OutcomeAny, StateQueued: outbox.OutcomePending, StateSubmitted: outbox.OutcomePending, StateSaved: outbox.OutcomeCertified,
	StateCancelled: outbox.OutcomeCancelled, StateFailed: outbox.OutcomeFailed, StateUnverifiable: outbox.OutcomeUnverifiable,
}

// Reason tells why a submission is waiting or was not saved.
type Reason string

// The reasons for waiting, and then those for failing.
const (
	ReasonNotActive    Reason = "not_active"
	ReasonStarting     Reason = "starting"
	ReasonPaused       Reason = "paused"
	ReasonScanning     Reason = "scanning"
	ReasonMissingKey   Reason = "missing_key"
	ReasonOrderingKey  Reason = "ordering_key"
	ReasonInFlight     Reason = "in_flight"
	ReasonNextRound    Reason = "next_round"
	ReasonHeld         Reason = "held"
	ReasonBacklog      Reason = "backlog"
	ReasonStoring      Reason = "storing"
	ReasonCancelling   Reason = "cancelling"
	ReasonFollower     Reason = "follower"
	ReasonTransferring Reason = "transferring"

	ReasonRecipientRevoked Reason = "recipient_revoked"
	ReasonAuthorRevoked    Reason = "author_revoked"
	ReasonLedgerPruned     Reason = "ledger_pruned"
	ReasonKeyFileReplaced  Reason = "key_file_replaced"
	ReasonBranchDiscarded  Reason = "branch_discarded"
	ReasonRoundReplaced    Reason = "round_replaced"
)

var waitingDetails = map[Reason]string{
	ReasonNotActive:    "the operators have yet to admit or activate the member with this node's key",
	ReasonStarting:     "the node has just started or has missed rounds, and waits for the rounds that another process with its key can have used",
	ReasonPaused:       "the node has no recent block: rounds are paused, or it is cut off",
	ReasonScanning:     "the node is checking that the submission is not saved already; for a record, that needs a readable archive of sent records",
	ReasonMissingKey:   "another node may have saved or cancelled it after a `key rotate` that this node's key file lacks; restart with the member's newest key file, and run `meridian outbox dismiss-loss` if the node started from a checkpoint",
	ReasonOrderingKey:  "an earlier submission with the same ordering key is not saved yet or, without a key, one to the same recipient is not sent yet; an urgent record needs its own Ordering-Key",
	ReasonInFlight:     "it was sent, and waits for the block of its round",
	ReasonNextRound:    "it is sent in the next round",
	ReasonHeld:         "after failed or missed rounds, queued submissions are released gradually",
	ReasonBacklog:      "other submissions fill this member's writes of the next round",
	ReasonTransferring: "the document's content is sent with the writes that other submissions leave, smallest document first",
	ReasonStoring:      "it is certified, and its block has yet to reach this node's ledger copy",
	ReasonFollower:     "another machine of the member sends it, and GET /v1/entries/{id} has that machine's reason",
	ReasonCancelling:   "its cancellation is stored: it becomes cancelled and is not sent again, unless an earlier attempt turns out to have saved one of its entries",
}

// Status describes one submission.
type Status struct {
	// ID is the one that Submit returned. RecordID is that in the ledger, the archive and the
	// inboxes. They differ if another process has saved the request under another ID, or an earlier release accepted it.
	ID, RecordID ledger.Hash
	// EntryIDs lists the entry of a public submission, or those of the pack that has completed a record.
	EntryIDs []ledger.Hash
	State    State
	// Reason is empty for a saved or cancelled submission. Detail explains it.
	Reason Reason
	Detail string
	// Attempts and Collisions are sums over the entries of all its packs. A power loss can lower them.
	Attempts, Collisions int
	// Location is that of the entry that completed the submission. It is zero unless State is StateSaved.
	Location store.Location
	// Format version 1 stored neither Recipients nor SubmittedAt.
	IsPublic    bool
	Recipients  []string
	Fields      seal.Fields
	SubmittedAt time.Time
	// Time is the ledger time of a certified submission, and otherwise SubmittedAt.
	Time time.Time
	// Transfer is nil unless the submission is a pending document.
	Transfer *TransferProgress
}

func toTime(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds).UTC()
}

// computeState compares the recorded locations with the store, which is behind
// them between a summary and its block, and after it has lost blocks.
func computeState(progress *outbox.Progress, storeHeight uint64) State {
	switch outcome := progress.Outcome; {
	case outcome == outbox.OutcomeCancelled:
		return StateCancelled
	case outcome == outbox.OutcomeFailed:
		return StateFailed
	case outcome == outbox.OutcomeUnverifiable:
		return StateUnverifiable
	case outcome == outbox.OutcomeCertified && progress.Location.Height <= storeHeight:
		return StateSaved
	case outcome == outbox.OutcomePending && progress.Attempts == 0 && !progress.IsPartlySaved:
		return StateQueued
	}
	return StateSubmitted
}

// Item is a submission with its status. Body is nil if only the archive had it, and that
// was lost after its blocks were pruned.
type Item struct {
	Status
	Body []byte
	// Cursor continues a list after this item, in either direction. Only ListItems sets it.
	Cursor string
}

// markArchived sets the fields that the archive knows about a saved record.
func (s *Status) markArchived(record *archive.SavedRecord) {
	s.State, s.Reason, s.Detail, s.IsPublic, s.Time = StateSaved, "", "", record.IsPublic, record.Time
	s.RecordID, s.EntryIDs, s.Fields = record.ID, record.EntryIDs, record.Fields
	s.Location = store.Location{Height: record.Cursor.Height, Round: record.Round, Index: int(record.Cursor.Index)}
}
