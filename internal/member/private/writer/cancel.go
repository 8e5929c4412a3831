package writer

import (
	"fmt"
	"math"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// Cancel durably ends a submission of which no entry is or may be saved, or returns
// ErrNotCancellable. The rest of its pack is sealed again. Repeating the call, or
// cancelling a submission that has failed, succeeds and changes nothing.
func (w *Writer) Cancel(id ledger.Hash) (Status, error) {
	w.changeMutex.Lock()
	defer w.changeMutex.Unlock()
	item, err := w.findItem(id)
	if err != nil {
		return Status{}, err
	}
	switch item.GetOutcome() {
	case outbox.OutcomeCancelled, outbox.OutcomeFailed:
		err = w.outbox.Append(nil) // what an earlier process wrote may not be durable
	case outbox.OutcomeCertified:
		err = fmt.Errorf("%w: it is in block %d", ErrNotCancellable, item.Request.Progress.GetLastLocation().Height)
	case outbox.OutcomeUnverifiable:
		err = fmt.Errorf("%w: %s", ErrNotCancellable, item.Request.Failure.Detail)
	default:
		err = w.cancelPending(&item)
	}
	if err != nil {
		return Status{}, err
	}
	return w.GetStatus(item.ID)
}

func (w *Writer) cancelPending(item *outbox.Item) error {
	if item.Request.Progress.MayBeSaved {
		return fmt.Errorf("%w: %s", ErrNotCancellable, mayBeSavedDetail)
	}
	defer w.refreshState()
	r, err := w.suspendRequest(item.Request.Number)
	if err != nil {
		return err
	}
	tombstones := w.keys.deriveTombstones(item.ID)
	err = w.outbox.Cancel(r.number, item.Index, &outbox.Request{
		Kind: outbox.KindTombstone, Entries: tombstones[len(tombstones)-1:], Round: item.Request.Round,
		Checks: outbox.Checks{IsUnique: true, NextSequence: math.MaxUint64},
	})
	if err == nil && !w.outbox.IsPending(r.number) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.queue.removeRequest(r)
	}
	return err
}

// suspendRequest stops the attempts of a request, unless one of its entries may be saved.
func (w *Writer) suspendRequest(number uint64) (*request, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.updateState(); err != nil {
		return nil, err
	}
	r := w.queue.requests[number]
	if r == nil {
		return nil, fmt.Errorf("%w: it has just been certified", ErrNotCancellable)
	}
	// Once the offer without r has replaced the previous one, r.inFlightCount is final.
	checks := r.checks
	w.invalidateRequest(r)
	if err := w.fillMailbox(); err != nil {
		return nil, err
	}
	var obstacle string
	switch {
	case int(r.remainingCount) < len(r.states):
		obstacle = fmt.Sprintf("%d of the %d entries that hold it are certified", len(r.states)-int(r.remainingCount), len(r.states))
	case r.inFlightCount > 0:
		obstacle = "it was sent in a round whose outcome is not known yet"
	case !w.isScanned(r) || !r.checks.IsUnique:
		obstacle = "the node has not yet scanned all blocks in which an earlier process can have saved it"
	default:
		return r, nil
	}
	r.checks = checks
	return nil, fmt.Errorf("%w: %s", ErrNotCancellable, obstacle)
}
