package writer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// Cancel durably ends a submission of which no entry is saved, or returns
// ErrNotCancellable. The rest of its pack is sealed again. Repeating the call, or
// cancelling a submission that has failed, succeeds and changes nothing.
//
// If the node cannot know yet whether an attempt of any process has saved the submission, Cancel durably
// stops its attempts, and the error matches ErrUnconfirmed. If it can never know, Cancel stops them too.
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
	if mayBeSavedElsewhere(&item) {
		resolved, _ := re.tracker.resolveUnverifiable(&item) // a damaged source has its own alarm
		item = *resolved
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
	tombstones := re.keys.newTombstoneRequests(item)
	isCancelling := slices.ContainsFunc(tombstones, func(r *outbox.Request) bool { return re.sender.hasQueuedTombstone(r.Entries[0].ID) })
	r, err := re.sender.suspendRequest(item.Request.Number, isCancelling)
	if err != nil {
		return err
	}
	isSettled := re.tracker.areAttemptsSettled(item.Request) // read first, since a new block changes the progress and the past
	// An attempt that was in flight during the first call may have certified an entry since.
	if _, err := re.sender.suspendRequest(r.number, isCancelling); err != nil {
		return err
	}
	if *item, err = re.outbox.FindItem(item.ID); err != nil { // suspendRequest has updated the progress
		return err
	}
	result, _ := re.tracker.decideItemPast(item) // after an error, the verification repeats the lookup
	if result.verdict == verdictUntouched {      // An absence of less than an attempt window ends no term.
		result.saved, _ = re.tracker.newPastQuery(item.Request, re.roster.getTrace().index).findSaved(&item.StoredSubmission)
	}
	if result.saved != nil {
		return newSavedError(result.saved.Progress.GetLastLocation().Height)
	}
	if item.Request.Progress.MayBeSaved && result.verdict != verdictUnknown {
		result = newUnscannedPast()
	}
	if result.verdict == verdictUnknown {
		// The ledger may have the tombstone too, and a second copy would identify its author.
		re.sender.requireLookup(r)
		re.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.MayBeSaved, p.NeedsNewEntries = true, true })
		return cmp.Or(re.outbox.Sync(), fmt.Errorf("%w, and is not sent again: %w", ErrNotCancellable, result.err))
	}
	if result.hasTombstone || isCancelling {
		tombstones = nil
	}
	if isSettled && (result.verdict == verdictUntouched && !result.hasTombstone || result.verdict == verdictCancelled) {
		defer re.sender.removeIfFinished(r)
		return re.outbox.Cancel(r.number, item.Index, tombstones...)
	}
	// The request is not sent before its verification, which finds the tombstone.
	re.sender.requireLookup(r)
	if tombstones != nil {
		err = re.outbox.Append(tombstones)
	}
	return cmp.Or(err, fmt.Errorf("%w; %s", ErrUnconfirmed, waitingDetails[ReasonCancelling]))
}
