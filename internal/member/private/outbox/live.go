package outbox

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/meridian/ledger"
)

// liveRequest is the memory of a request in the log.
type liveRequest struct {
	offset, end        int64 // as in extent
	number             uint64
	submittedAt        int64
	recipients         []string
	submissions        []liveSubmission
	termination        *termination // replaced, never modified
	progress           Progress
	isDirty            bool // listed in liveSet.dirty
	isBatch, isRemoved bool
	// isDeferred means that one rewrite has kept the finished request for the archive.
	isDeferred bool
}

type liveSubmission struct {
	sequence uint64
	offset   int64
}

// termination holds Request.Cancelled and Request.Failure.
type termination struct {
	cancelled []uint16
	failure   *Failure
}

// emptyTermination is shared by all requests that have neither.
var emptyTermination = new(termination)

func (r *liveRequest) setExtent(span extent) {
	r.offset, r.end = span.offset, span.end
	for index, offset := range span.submissionOffsets {
		r.submissions[index].offset = offset
	}
}

// countPendingEntries returns the number of entries that remain to be sent.
func (r *liveRequest) countPendingEntries() int {
	if r.isRemoved || len(r.submissions) > 0 && len(r.termination.cancelled) == len(r.submissions) {
		return 0
	}
	return r.progress.countPending()
}

// shortKey is the prefix of a hash of listKeys.
type shortKey [16]byte

// reference names a submission in the log.
type reference struct {
	request *liveRequest
	index   int
}

// liveSet holds the requests in the log.
type liveSet struct {
	// skipsRecipientOrder is Options.SkipsRecipientOrder. It never changes, so it needs no lock.
	skipsRecipientOrder bool

	requests []*liveRequest // ascending in number, including removed ones
	byKey    map[shortKey]reference
	untaken  []Pending      // with all entry IDs
	dirty    []*liveRequest // progress that the log lacks
	// submissionTimes has, by the number of each merged request, every StoredSubmission.SubmittedAt.
	submissionTimes map[uint64][]int64

	// pendingCount counts entries, without tombstones. queuedCount is the number that
	// MaxQueuedEntries limits. finishedCount counts submissions, and 1 per tombstone.
	pendingCount, tombstoneCount, queuedCount, finishedCount int
	// batchCount is the part of queuedCount that batches have.
	batchCount int
}

func (s *liveSet) addRequest(stored *Request, span extent) {
	added := &liveRequest{
		number: stored.Number, submittedAt: stored.SubmittedAt, isBatch: stored.IsBatch, recipients: stored.Recipients,
		submissions: make([]liveSubmission, len(stored.Submissions)), termination: emptyTermination, progress: stored.Progress.clone(),
	}
	added.setExtent(span)
	if len(stored.Cancelled) > 0 || stored.Failure != nil {
		added.termination = &termination{stored.Cancelled, stored.Failure}
	}
	hasTimes := slices.ContainsFunc(stored.Submissions, func(submission StoredSubmission) bool { return submission.SubmittedAt != 0 })
	if s.submissionTimes == nil {
		s.submissionTimes = map[uint64][]int64{}
	}
	for index, submission := range stored.Submissions {
		added.submissions[index].sequence = submission.Sequence
		if hasTimes {
			s.submissionTimes[stored.Number] = append(s.submissionTimes[stored.Number], submission.SubmittedAt)
		}
		for _, key := range stored.listKeys(index) {
			s.byKey[shortKey(key[:])] = reference{added, index}
		}
	}
	s.requests, s.untaken = append(s.requests, added), append(s.untaken, s.newPending(stored))
	s.countRequest(added, 1)
}

// countRequest adds (sign 1) or subtracts (sign -1) a request from the totals.
func (s *liveSet) countRequest(r *liveRequest, sign int) {
	switch count := r.countPendingEntries(); {
	case r.isRemoved:
	case count == 0:
		s.finishedCount += sign * max(1, len(r.submissions))
	case len(r.submissions) == 0:
		s.tombstoneCount += sign
	default:
		s.pendingCount += sign * count
		queuedCount := sign * max(count, len(r.submissions)-len(r.termination.cancelled))
		s.queuedCount += queuedCount
		if r.isBatch {
			s.batchCount += queuedCount
		}
	}
}

// findRequest returns nil unless the log has the request.
func (s *liveSet) findRequest(number uint64) *liveRequest {
	index, isFound := slices.BinarySearchFunc(s.requests, number, func(r *liveRequest, number uint64) int { return cmp.Compare(r.number, number) })
	if !isFound || s.requests[index].isRemoved {
		return nil
	}
	return s.requests[index]
}

func (s *liveSet) findSubmission(key ledger.Hash) (reference, bool) {
	found, isFound := s.byKey[shortKey(key[:])]
	return found, isFound && !found.request.isRemoved
}

// updateRequest ignores a request that is not in the log: the history is immutable.
func (s *liveSet) updateRequest(number uint64, update func(*liveRequest)) {
	if r := s.findRequest(number); r != nil {
		s.countRequest(r, -1)
		update(r)
		s.countRequest(r, 1)
	}
}

// removeRequest returns the number of bytes that the request has in the log.
func (s *liveSet) removeRequest(number uint64) (size int64) {
	delete(s.submissionTimes, number)
	s.updateRequest(number, func(r *liveRequest) { r.isRemoved, size = true, r.end-r.offset })
	return size
}

func (s *liveSet) cancelSubmission(cancellation *storedCancellation) {
	s.updateRequest(cancellation.Number, func(r *liveRequest) {
		if position, isFound := slices.BinarySearch(r.termination.cancelled, cancellation.Index); !isFound && int(cancellation.Index) < len(r.submissions) {
			r.termination = &termination{slices.Insert(slices.Clip(r.termination.cancelled), position, cancellation.Index), r.termination.failure}
		}
	})
}

// deleteRemovedRequests frees the memory of the removed requests.
func (s *liveSet) deleteRemovedRequests() {
	isRemoved := func(r *liveRequest) bool { return r.isRemoved }
	s.requests, s.dirty = slices.DeleteFunc(s.requests, isRemoved), slices.DeleteFunc(s.dirty, isRemoved)
	maps.DeleteFunc(s.byKey, func(_ shortKey, found reference) bool { return found.request.isRemoved })
	if len(s.requests) == 0 {
		s.requests, s.byKey = nil, map[shortKey]reference{}
	}
}

// ListLoadedTombstoneIDs returns the entry IDs of the log's tombstones, saved or not. It must precede
// the first TakePending.
func (o *Outbox) ListLoadedTombstoneIDs() (ids []ledger.Hash) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, loaded := range o.live.untaken {
		if loaded.Kind == KindTombstone && o.live.findRequest(loaded.Number) != nil {
			ids = append(ids, loaded.EntryIDs...)
		}
	}
	return ids
}

// TakePending returns, in the order of their addition, the durable unfinished requests
// that no earlier call has returned.
func (o *Outbox) TakePending() []Pending {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	taken := o.live.untaken[:0]
	for _, pending := range o.live.untaken {
		r := o.live.findRequest(pending.Number)
		if r == nil || r.countPendingEntries() == 0 {
			continue
		}
		for index, location := range r.progress.Locations {
			if location.Height > 0 {
				pending.EntryIDs[index] = ledger.Hash{}
			}
		}
		taken = append(taken, pending)
	}
	o.live.untaken = nil
	return taken
}

// GetPendingCount returns the number of entries of submissions that remain to be certified.
func (o *Outbox) GetPendingCount() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.live.pendingCount
}

// IsPending reports whether the request has entries that remain to be sent.
func (o *Outbox) IsPending(number uint64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	r := o.live.findRequest(number)
	return r != nil && r.countPendingEntries() > 0
}

// UpdateProgress changes, in memory, the progress of a request that is in the log.
func (o *Outbox) UpdateProgress(number uint64, update func(*Progress)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.live.updateRequest(number, func(r *liveRequest) {
		update(&r.progress)
		if !r.isDirty {
			r.isDirty, o.live.dirty = true, append(o.live.dirty, r)
		}
	})
}
