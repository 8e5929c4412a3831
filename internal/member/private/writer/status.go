package writer

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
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
	StateUnverifiable State = "unverifiable" // possibly in a pruned block, and not sent again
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
	ReasonNotActive   Reason = "not_active"
	ReasonStarting    Reason = "starting"
	ReasonPaused      Reason = "paused"
	ReasonScanning    Reason = "scanning"
	ReasonOrderingKey Reason = "ordering_key"
	ReasonInFlight    Reason = "in_flight"
	ReasonNextRound   Reason = "next_round"
	ReasonHeld        Reason = "held"
	ReasonBacklog     Reason = "backlog"
	ReasonStoring     Reason = "storing"

	ReasonRecipientRevoked Reason = "recipient_revoked"
	ReasonAuthorRevoked    Reason = "author_revoked"
	ReasonLedgerPruned     Reason = "ledger_pruned"
	ReasonKeyFileReplaced  Reason = "key_file_replaced"
)

var waitingDetails = map[Reason]string{
	ReasonNotActive:   "the operators have yet to admit or activate the member with this node's key",
	ReasonStarting:    "the node has just started, and waits for the rounds that its previous process can have used",
	ReasonPaused:      "the node has no recent block: rounds are paused, or it is cut off",
	ReasonScanning:    "the node is checking that the submission is not saved already and that its keys are current; for a record, that needs a readable archive of sent records",
	ReasonOrderingKey: "an earlier submission with the same ordering key is not saved yet",
	ReasonInFlight:    "it was sent, and waits for the block of its round",
	ReasonNextRound:   "it is sent in the next round",
	ReasonHeld:        "after failed or missed rounds, queued submissions are released gradually",
	ReasonBacklog:     "other submissions fill this member's writes of the next round",
	ReasonStoring:     "it is certified, and its block has yet to reach this node's ledger copy",
}

// Status describes one submission.
type Status struct {
	// ID is the one that Submit returned. RecordID is that in the ledger, the archive and the
	// inboxes. They differ if an unpacked record was sealed again.
	ID, RecordID ledger.Hash
	// EntryIDs lists the entries of the record or of its pack.
	EntryIDs []ledger.Hash
	State    State
	// Reason is empty for a saved or cancelled submission. Detail explains it.
	Reason Reason
	Detail string
	// Attempts and Collisions are sums over the entries. A power loss can lower them.
	Attempts, Collisions int
	// Location is that of the entry that completed the submission. It is zero unless State is StateSaved.
	Location store.Location
	// Format version 1 stored neither Recipients nor SubmittedAt.
	IsPublic    bool
	Recipients  []string
	SubmittedAt time.Time
	// Time is the ledger time of a certified submission, and otherwise SubmittedAt.
	Time time.Time
}

// GetStatus returns the status of the submission that has id as its ID or record ID or,
// unless it is packed, as an entry ID; or ErrNotFound. It never waits for an fsync.
func (w *Writer) GetStatus(id ledger.Hash) (Status, error) {
	item, err := w.findItem(id)
	if err != nil {
		return Status{}, err
	}
	return w.buildStatus(&item), nil
}

func (w *Writer) findItem(id ledger.Hash) (outbox.Item, error) {
	w.locateLoadedRequests()
	item, err := w.outbox.FindItem(id)
	if err == nil && id != item.ID && id != item.RecordID && (item.Request.Kind == outbox.KindPack || id == item.IdempotencyKey) {
		return outbox.Item{}, ErrNotFound
	}
	return item, err
}

// locateLoadedRequests precedes every answer about states: the previous process may have
// reported a submission saved without logging that. The next Advance reports a failure.
func (w *Writer) locateLoadedRequests() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.unqueued) > 0 {
		_ = w.updateState()
	}
}

func toTime(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds).UTC()
}

// computeState compares the recorded locations with the store, which is behind
// them between a summary and its block, and after it has lost blocks.
func computeState(outcome outbox.Outcome, progress *outbox.Progress, storeHeight uint64) State {
	switch height := progress.GetLastLocation().Height; {
	case outcome == outbox.OutcomeCancelled:
		return StateCancelled
	case outcome == outbox.OutcomeFailed:
		return StateFailed
	case outcome == outbox.OutcomeUnverifiable:
		return StateUnverifiable
	case outcome == outbox.OutcomeCertified && height <= storeHeight:
		return StateSaved
	case height == 0 && progress.Attempts == 0:
		return StateQueued
	}
	return StateSubmitted
}

func (w *Writer) buildStatus(item *outbox.Item) Status {
	stored := item.Request
	status := Status{
		ID: item.ID, RecordID: item.RecordID, EntryIDs: stored.ListEntryIDs(),
		State:    computeState(item.GetOutcome(), &stored.Progress, w.store.Tip().Height),
		Attempts: int(stored.Progress.Attempts), Collisions: int(stored.Progress.Collisions),
		IsPublic: stored.Kind == outbox.KindPublic, Recipients: stored.Recipients, SubmittedAt: toTime(stored.SubmittedAt), Time: toTime(item.GetTime()),
	}
	switch status.State {
	case StateCancelled:
		status.EntryIDs = nil
	case StateFailed, StateUnverifiable:
		status.Reason, status.Detail = Reason(stored.Failure.Reason), stored.Failure.Detail
	case StateSaved:
		last := stored.Progress.GetLastLocation()
		status.Location = store.Location{Height: last.Height, Round: last.Round, Index: last.Index}
	default:
		status.Reason = ReasonStoring
		if item.GetOutcome() == outbox.OutcomePending {
			status.Reason = w.getWaitingReason(stored.Number)
		}
		status.Detail = waitingDetails[status.Reason]
	}
	return status
}

func (w *Writer) getWaitingReason(number uint64) Reason {
	now := w.options.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	v, r := &w.view, w.queue.requests[number]
	switch {
	case v.Membership != mailbox.MembershipActive && v.Membership != "":
		return ReasonNotActive
	case !v.IsInAttemptWindow(max(v.NextRound, v.Tip.Configuration.RoundAt(now))):
		return ReasonPaused
	case w.barrierHeight == 0:
		return ReasonStarting
	case r == nil || !w.isScanned(r) || !w.isVerified(r):
		return ReasonScanning
	case r.blockedCount > 0:
		return ReasonOrderingKey
	case r.inFlightCount > 0:
		return ReasonInFlight
	case slices.ContainsFunc(w.plan.prepared, func(p preparedAttempt) bool { return p.entry.request == r }):
		return ReasonNextRound
	case w.queue.countReleased(r) <= 0:
		return ReasonHeld
	}
	return ReasonBacklog
}
