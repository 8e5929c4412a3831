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
func (re *reviser) Cancel(id ledger.Hash) (Status, error) {
	re.mutex.Lock()
	defer re.mutex.Unlock()
	item, err := re.tracker.findItem(id)
	if err != nil {
		return Status{}, err
	}
	switch item.GetOutcome() {
	case outbox.OutcomeCancelled, outbox.OutcomeFailed:
		err = re.outbox.Append(nil) // what an earlier process wrote may not be durable
	case outbox.OutcomeCertified:
		err = fmt.Errorf("%w: it is in block %d", ErrNotCancellable, item.Request.Progress.GetLastLocation().Height)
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

func (re *reviser) cancelPending(item *outbox.Item) error {
	if item.Request.Progress.MayBeSaved {
		return fmt.Errorf("%w: %s", ErrNotCancellable, mayBeSavedDetail)
	}
	defer re.sender.refreshState()
	r, err := re.sender.suspendRequest(item.Request.Number)
	if err != nil {
		return err
	}
	tombstones := re.keys.deriveTombstones(item.ID)
	err = re.outbox.Cancel(r.number, item.Index, &outbox.Request{
		Kind: outbox.KindTombstone, Entries: tombstones[len(tombstones)-1:], Round: item.Request.Round,
		Checks: outbox.Checks{IsUnique: true, NextSequence: math.MaxUint64},
	})
	re.sender.removeIfFinished(r)
	return err
}
