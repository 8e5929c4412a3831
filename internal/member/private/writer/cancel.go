package writer

import (
	"cmp"
	"errors"
	"fmt"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// Cancel durably ends a submission of which no entry is or may be saved, or returns
// ErrNotCancellable. The rest of its pack is sealed again. Repeating the call, or
// cancelling a submission that has failed, succeeds and changes nothing.
//
// If the node cannot know yet whether an earlier process has saved the submission, Cancel durably
// stops its attempts, and the error matches ErrUnconfirmed.
func (re *reviser) Cancel(id ledger.Hash) (Status, error) {
	re.mutex.Lock()
	defer re.mutex.Unlock()
	item, err := re.tracker.findItem(id)
	if errors.Is(err, ErrNotFound) {
		saved, err := re.tracker.findArchivedItem(id)
		return Status{}, cmp.Or(err, newSavedError(saved.Location.Height))
	}
	if err != nil {
		return Status{}, err
	}
	switch item.GetOutcome() {
	case outbox.OutcomeCancelled, outbox.OutcomeFailed:
		err = re.outbox.Append(nil) // what an earlier process wrote may not be durable
	case outbox.OutcomeCertified:
		err = newSavedError(item.Request.Progress.GetLastLocation().Height)
	case outbox.OutcomeUnverifiable:
		err = fmt.Errorf("%w: %s", ErrNotCancellable, item.Request.Failure.Detail)
	default:
		err = re.cancelPending(&item)
	}
	if err != nil {
		return Status{}, err
	}
	return re.tracker.GetStatus(item.ID)
}

func newSavedError(height uint64) error {
	return fmt.Errorf("%w: it is in block %d", ErrNotCancellable, height)
}

func (re *reviser) cancelPending(item *outbox.Item) error {
	defer re.sender.refreshState()
	r, err := re.sender.suspendRequest(item.Request.Number)
	if err != nil {
		return err
	}
	if *item, err = re.outbox.FindItem(item.ID); err != nil { // suspendRequest has updated the progress
		return err
	}
	isConclusive := re.tracker.isLookupConclusive(item) || !re.sender.isRequestUnresolved(r.number)
	resolved, _, lookupErr := re.tracker.resolveItem(item)
	switch {
	case resolved.GetOutcome() == outbox.OutcomeCertified:
		return newSavedError(resolved.Request.Progress.GetLastLocation().Height)
	case item.Request.Progress.MayBeSaved:
		return fmt.Errorf("%w: %s", ErrNotCancellable, mayBeSavedDetail)
	}
	tombstone := re.keys.newTombstoneRequest(item)
	if re.sender.hasQueuedTombstone(tombstone.Entries[0].ID) {
		tombstone = nil
	}
	if isConclusive && lookupErr == nil {
		defer re.sender.removeIfFinished(r)
		return re.outbox.Cancel(r.number, item.Index, tombstone)
	}
	// The request is not sent before its verification, which finds the tombstone.
	if tombstone != nil {
		err = re.outbox.Append([]*outbox.Request{tombstone})
	}
	return cmp.Or(err, fmt.Errorf("%w; %s", ErrUnconfirmed, waitingDetails[ReasonCancelling]))
}
