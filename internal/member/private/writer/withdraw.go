package writer

// A cancellation comes too late if an attempt has saved a part of its request, which the recipients can
// decrypt. The node then withdraws the tombstones and sends the remaining entries. That is safe only
// while no tombstone is saved, since another process may confirm the cancellation from it.

import (
	"slices"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// mayBeWithdrawn reports whether candidate is a tombstone that follows an undecided request of which
// a part may be saved. The outbox does not store to which request a tombstone belongs.
func (s *sender) mayBeWithdrawn(candidate *request) bool {
	return candidate.kind == outbox.KindTombstone && candidate.orderingKeys[0] != markerOrderingKey && slices.ContainsFunc(s.unverified, func(r *request) bool {
		return !r.isRemoved && !r.checks.IsUnique && r.number < candidate.number && len(r.states) > 1 && (r.inFlightCount > 0 || r.countCertified() > 0)
	})
}

func (s *sender) isPartlySaved(number uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.queue.requests[number]
	return r != nil && r.countCertified() > 0
}

func (q *pastQuery) listTombstoneIDs(submission *outbox.StoredSubmission) (ids []ledger.Hash, _ error) {
	keys, err := q.listTombstoneKeys(submission)
	for _, key := range keys {
		for _, tombstone := range q.keys.deriveTombstones(key) {
			ids = append(ids, tombstone.ID)
		}
	}
	return ids, err
}

// decideLateCancellation returns the verdict of a submission that has a tombstone and a partly saved request.
func (q *pastQuery) decideLateCancellation(submission *outbox.StoredSubmission) (verdict, error) {
	ids, err := q.listTombstoneIDs(submission)
	if err != nil {
		return verdictPending, err
	}
	for _, id := range ids {
		if _, isFound, err := q.coverage.findSavedTombstone(id); err != nil {
			return verdictPending, err
		} else if isFound {
			return verdictCancelled, nil
		}
	}
	_, result := q.sender.listUnsentTombstones(ids)
	return result, nil
}

// listUnsentTombstones returns the numbers of the queued tombstones among ids. The verdict is
// verdictUntouched unless one of ids has left the queue or is in flight.
func (s *sender) listUnsentTombstones(ids []ledger.Hash) (numbers []uint64, _ verdict) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		switch r := s.queue.entries[shortID(id[:])]; {
		case len(s.unqueued) > 0 || r != nil && r.inFlightCount > 0:
			return nil, verdictPending
		case r != nil:
			numbers = append(numbers, r.number)
		case s.tombstoneIDs[shortID(id[:])]:
			return nil, verdictCancelled
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), verdictUntouched
}

// withdrawTombstones durably removes the unsent tombstones of submission.
func (q *pastQuery) withdrawTombstones(submission *outbox.StoredSubmission) error {
	ids, err := q.listTombstoneIDs(submission)
	if err != nil {
		return err
	}
	s := q.sender
	numbers, result := s.listUnsentTombstones(ids)
	if result != verdictUntouched {
		return errPastPending
	}
	if err := q.outbox.Remove(numbers); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, number := range numbers {
		if r := s.queue.requests[number]; r == nil { // Another process has just saved it.
			err = errPastPending
		} else {
			delete(s.tombstoneIDs, shortID(r.entryIDs[0][:]))
			s.queue.removeRequest(r)
		}
	}
	return err
}
