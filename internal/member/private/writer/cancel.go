package writer

import (
	"cmp"
	"errors"
	"fmt"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

var (
	errJustCertified = fmt.Errorf("%w: it has just been certified", ErrNotCancellable)
	errPartlySaved   = fmt.Errorf("%w: some of the entries that hold it are certified, and the others will follow", ErrNotCancellable)
)

// Cancel durably ends a submission of which no entry is saved, or returns ErrNotCancellable. Repeating
// the call, or cancelling a submission that has failed, succeeds and changes nothing.
//
// If the node cannot know yet whether an attempt of any process has saved the submission, Cancel durably
// stops its attempts, and the error matches ErrUnconfirmed. If it can never know, Cancel stops them too.
func (d *decider) Cancel(id ledger.Hash) (Status, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stored, err := d.tracker.findRequest(id)
	if errors.Is(err, ErrNotFound) {
		saved, err := d.tracker.findArchivedItem(id)
		return Status{}, cmp.Or(err, newSavedError(saved.Location.Height))
	}
	if err != nil {
		return Status{}, err
	}
	if mayBeSavedElsewhere(stored) {
		stored, _ = d.tracker.resolveUnverifiable(stored) // a damaged source has its own alarm
	}
	switch stored.Progress.Outcome {
	case outbox.OutcomeCancelled, outbox.OutcomeFailed:
		err = d.outbox.Append(0) // what an earlier process wrote may not be durable
	case outbox.OutcomeCertified:
		err = newSavedError(stored.Progress.Location.Height)
	case outbox.OutcomeUnverifiable:
		err = fmt.Errorf("%w: %s", ErrNotCancellable, stored.Failure.Detail)
	default:
		err = d.cancelPending(stored)
	}
	if err != nil {
		return Status{}, err
	}
	return d.tracker.GetStatus(stored.ID)
}

func newSavedError(height uint64) error {
	return fmt.Errorf("%w: it is in block %d", ErrNotCancellable, height)
}

func (d *decider) cancelPending(stored *outbox.Request) (err error) {
	r, term, err := d.sender.stopRequest(stored.Number)
	if r == nil {
		return err
	}
	isStored := stored.IsCancelRequested
	defer func() { d.sender.setCancelRequested(r, isStored) }()
	if err != nil {
		return err
	}
	result, _ := d.decideRequest(r) // After an error, Advance repeats the lookup.
	known := d.sender.copyRequest(r)
	switch {
	case result.past.verdict == verdictSaved:
		return newSavedError(result.past.saved.Progress.Location.Height)
	case known.stage == stageFinished:
		return errJustCertified
	case result.next == stageFinished && result.stored.Progress.Outcome == outbox.OutcomeCancelled:
		return d.applyDecisions(term, []decision{result})
	case known.isPartlySaved || result.past.hasPartialCopy:
		return errPartlySaved
	}
	switch {
	case isStored: // What an earlier process wrote may not be durable.
		err = d.outbox.Append(0)
	// An attempt can still save a part of the record, or the ledger has the tombstone or may have it.
	case stored.Kind == outbox.KindSealed && known.hasAttempts, result.past.hasTombstone, result.past.verdict == verdictUnknown:
		err = d.outbox.Cancel(r.number)
	default: // Another node learns of the cancellation as early as possible.
		defer d.sender.refreshState()
		err = d.outbox.Cancel(r.number, d.keys.newTombstoneRequest(stored))
	}
	if err != nil {
		return err
	}
	if isStored = true; result.past.verdict == verdictUnknown {
		return fmt.Errorf("%w, and is not sent again: %w", ErrNotCancellable, result.past.err)
	}
	return fmt.Errorf("%w; %s", ErrUnconfirmed, waitingDetails[ReasonCancelling])
}

// stopRequest ends the attempts of a request that is to be cancelled, and returns it with the current term.
func (s *sender) stopRequest(number uint64) (_ *request, term uint32, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.updateState(); err != nil {
		return nil, 0, err
	}
	r := s.queue.requests[number]
	if r == nil {
		return nil, 0, errJustCertified
	} else if r.isPartlySaved && r.stage == stageReady {
		return nil, 0, errPartlySaved
	}
	if r.isCancelRequested = true; r.stage == stageReady || r.stage == stageStopping {
		s.queue.setStage(r, stageStopping)
	} else {
		s.queue.setStage(r, stageUnchecked)
	}
	// Once the offer without r has replaced the previous one, r gets no further attempt.
	return r, s.term, s.updateState()
}

func (s *sender) setCancelRequested(r *request, isRequested bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.isCancelRequested = isRequested
}
