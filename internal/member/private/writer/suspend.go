package writer

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/member/mailbox"
)

// The sender sends only verified requests. The reviser changes only unverified ones.

// isVerified reports whether the entries of r are right for the view.
func (s *sender) isVerified(r *request) bool {
	return r.checks.IsUnique && r.checks.NextSequence > s.view.Tip.Configuration.Sequence && s.view.Membership != mailbox.MembershipRevoked
}

// isScanned reports whether the scan has passed every block in which an earlier process
// can have saved an entry of r.
func (s *sender) isScanned(r *request) bool {
	return r.checks.IsNew || s.coverage.barrierHeight.Load() > 0 && s.scannedHeight >= s.coverage.barrierHeight.Load()
}

// invalidateRequest keeps r from being sent until it is verified again.
func (s *sender) invalidateRequest(r *request) {
	if s.isVerified(r) {
		s.unverified = append(s.unverified, r)
	}
	r.checks.NextSequence = 0
}

// suspendRequest stops the attempts of a request. It refuses one that has a certified entry, unless
// isCancelling, which means that a cancellation is stored, and the verification has yet to decide it.
func (s *sender) suspendRequest(number uint64, isCancelling bool) (*request, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.updateState(); err != nil {
		return nil, err
	}
	r := s.queue.requests[number]
	if r == nil {
		return nil, fmt.Errorf("%w: it has just been certified", ErrNotCancellable)
	}
	if certifiedCount := r.countCertified(); certifiedCount > 0 && (r.checks.IsUnique || !isCancelling) {
		return nil, fmt.Errorf("%w: %d of the %d entries that hold it are certified, and the others will follow", ErrNotCancellable, certifiedCount, len(r.states))
	}
	// Once the offer without r has replaced the previous one, r.inFlightCount cannot rise.
	s.invalidateRequest(r)
	return r, s.fillMailbox()
}

// hasAttemptInFlight reports whether a block that the sender has yet to see can hold an entry of a request.
func (s *sender) hasAttemptInFlight(number uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.queue.requests[number]
	return r != nil && r.inFlightCount > 0
}

type candidate struct {
	request  *request
	isUnique bool
}

// listVerifiable returns the most urgent unverified requests whose state is known: they
// have no attempt in flight, and no unscanned block can hold them.
func (s *sender) listVerifiable(scan scanState, mayLackNewestSecret bool) (view mailbox.View, candidates []candidate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unverified = slices.DeleteFunc(s.unverified, func(r *request) bool { return r.isRemoved || s.isVerified(r) })
	slices.SortFunc(s.unverified, comparePriority)
	s.unverified = slices.Compact(s.unverified)
	hasKey := s.view.Membership != mailbox.MembershipKeyReplaced && s.view.Membership != mailbox.MembershipUnknown
	for _, r := range s.unverified {
		isKnown := r.inFlightCount == 0 && s.isScanned(r) && (r.checks.IsUnique || scan.isCompleteFor(r.kind))
		r.isSecretMissing = r.isSecretMissing && mayLackNewestSecret && s.view.Membership != mailbox.MembershipRevoked
		if hasKey && isKnown && !r.isSecretMissing && len(candidates) < maxVerifiedCount {
			candidates = append(candidates, candidate{r, r.checks.IsUnique})
		}
	}
	return s.view, candidates
}

// resumeRequest ends a verification of r.
func (s *sender) resumeRequest(r *request, nextSequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.checks.IsUnique, r.checks.NextSequence = true, nextSequence
}

// requireLookup makes the next verification of a suspended request decide its past again.
func (s *sender) requireLookup(r *request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.checks.IsUnique, r.isSecretMissing = false, false
}

func (s *sender) markSecretMissing(r *request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.isSecretMissing = true
}

// removeIfFinished drops r if the outbox has replaced it, or cancelled all its submissions.
func (s *sender) removeIfFinished(r *request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.outbox.IsPending(r.number) {
		s.queue.removeRequest(r)
	}
}

func (s *sender) hasUnverified() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unverified) > 0 && s.coverage.barrierHeight.Load() > 0
}

func (s *sender) isResolved(r *request) bool { return s.isScanned(r) && r.checks.IsUnique }

// isRequestUnresolved reports whether an earlier process may have saved or cancelled a
// submission of the pending request without the outbox knowing it.
func (s *sender) isRequestUnresolved(number uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.queue.requests[number]
	return r == nil || !s.isResolved(r)
}

// hasUnresolvedRequests reports whether the tracker may contradict an outcome in the outbox.
func (s *sender) hasUnresolvedRequests() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unqueued) > 0 || slices.ContainsFunc(s.unverified, func(r *request) bool { return !r.isRemoved && !s.isResolved(r) })
}
