package outbox

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/meridian/ledger"
)

// liveRequest is the memory of a request in the log.
type liveRequest struct {
	extent
	number, sequence  uint64
	submittedAt       int64
	recipients        []string
	progress          Progress
	kind              Kind
	isBatch, isChunk  bool
	isCancelRequested bool
	hasTombstone      bool
	isDirty           bool // listed in liveSet.dirty
	isRemoved         bool
	// hasOtherRecordID means that a replacement has changed the ID in the ledger.
	hasOtherRecordID bool
	// tombstoneID is the entry ID of a request that is no submission.
	tombstoneID shortKey
	// isDeferred means that one rewrite has kept the finished request for the archive.
	isDeferred bool
}

// shortKey is the prefix of a hash of listKeys.
type shortKey [16]byte

// liveSet holds the requests in the log.
type liveSet struct {
	requests []*liveRequest // ascending in number, including removed ones
	byKey    map[shortKey]*liveRequest
	untaken  []Pending
	dirty    []*liveRequest // progress that the log lacks
	// queuedCount counts the pending submissions, batchCount those of batches, and tombstoneCount the
	// other pending requests.
	queuedCount, batchCount, tombstoneCount, finishedCount int
}

// storeRequest adds a request, or replaces the one with its number. It returns the number of bytes that
// the replaced one has in the log.
func (s *liveSet) storeRequest(stored *Request, span extent, term uint32) (replacedSize int64) {
	r := s.findRequest(stored.Number)
	if r == nil {
		r = &liveRequest{number: stored.Number, sequence: stored.Sequence, submittedAt: stored.SubmittedAt, isBatch: stored.IsBatch, isChunk: stored.IsChunk()}
		s.requests, s.untaken = append(s.requests, r), append(s.untaken, newPending(stored, term))
	} else {
		s.countRequest(r, -1)
	}
	replacedSize = r.end - r.offset
	r.extent, r.kind, r.recipients, r.isCancelRequested, r.hasTombstone = span, stored.Kind, stored.Recipients, stored.IsCancelRequested, stored.HasTombstone
	if r.hasOtherRecordID = stored.RecordID != stored.ID; !r.kind.IsSubmission() && len(stored.Entries) > 0 {
		r.tombstoneID = shortKey(stored.Entries[0].ID[:])
	}
	if r.progress.Outcome != OutcomeCertified { // It can be certified during the fsync of its replacement.
		r.progress = stored.Progress
	}
	for _, key := range stored.listKeys() {
		s.byKey[shortKey(key[:])] = r
	}
	s.countRequest(r, 1)
	return replacedSize
}

func newPending(stored *Request, term uint32) Pending {
	pending := Pending{
		Number: stored.Number, Sequence: stored.Sequence, Round: stored.Round, IsBatch: stored.IsBatch, OrderingKey: stored.OrderingKey,
		BodySize: len(stored.Body), CompressedSize: cmp.Or(stored.CompressedSize, len(stored.Body)), UncheckedTime: stored.GetUncheckedTime(), Term: term,
		IsChunk: stored.IsChunk(), Transfer: stored.Transfer,
	}
	if stored.Kind != KindSealed && stored.Kind != KindMigrated && len(stored.Entries) > 0 {
		pending.EntryID = stored.Entries[0].ID
	}
	return pending
}

// countRequest adds (sign 1) or subtracts (sign -1) a request from the totals.
func (s *liveSet) countRequest(r *liveRequest, sign int) {
	switch {
	case r.isRemoved:
	case r.progress.Outcome != OutcomePending:
		s.finishedCount += sign
	case !r.kind.IsSubmission():
		s.tombstoneCount += sign
	case r.isBatch:
		s.queuedCount, s.batchCount = s.queuedCount+sign, s.batchCount+sign
	default:
		s.queuedCount += sign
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

// updateRequest ignores a request that is not in the log: the history is immutable.
func (s *liveSet) updateRequest(number uint64, update func(*liveRequest)) {
	if r := s.findRequest(number); r != nil {
		s.countRequest(r, -1)
		update(r)
		s.countRequest(r, 1)
	}
}

func (s *liveSet) applyCancellation(c *storedCancellation) {
	s.updateRequest(c.Number, func(r *liveRequest) { r.isCancelRequested, r.hasTombstone = true, r.hasTombstone || c.HasTombstone })
}

// deleteRemovedRequests frees the memory of the removed requests.
func (s *liveSet) deleteRemovedRequests() {
	isRemoved := func(r *liveRequest) bool { return r.isRemoved }
	s.requests, s.dirty = slices.DeleteFunc(s.requests, isRemoved), slices.DeleteFunc(s.dirty, isRemoved)
	maps.DeleteFunc(s.byKey, func(_ shortKey, r *liveRequest) bool { return r.isRemoved })
	if len(s.requests) == 0 {
		s.requests, s.byKey = nil, map[shortKey]*liveRequest{}
	}
}

// ListLoadedTombstoneIDs returns the entry IDs of the log's tombstones and markers, saved or not. It must
// precede the first TakePending.
func (o *Outbox) ListLoadedTombstoneIDs() (ids []ledger.Hash) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, loaded := range o.live.untaken {
		if r := o.live.findRequest(loaded.Number); r != nil && !r.kind.IsSubmission() {
			ids = append(ids, loaded.EntryID)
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
		if r := o.live.findRequest(pending.Number); r != nil && r.progress.Outcome == OutcomePending {
			pending.Kind, pending.Recipients, pending.Progress, pending.IsCancelRequested = r.kind, r.recipients, r.progress, r.isCancelRequested
			taken = append(taken, pending)
		}
	}
	o.live.untaken = nil
	return taken
}

// GetPendingCount returns the number of requests that are not finished.
func (o *Outbox) GetPendingCount() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.live.queuedCount + o.live.tombstoneCount
}

// UpdateProgress changes, in memory, the progress of a pending request.
func (o *Outbox) UpdateProgress(number uint64, update func(*Progress)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.live.updateRequest(number, func(r *liveRequest) {
		previous := r.progress
		if previous.Outcome == OutcomePending {
			update(&r.progress)
		}
		if r.progress != previous && !r.isDirty {
			r.isDirty, o.live.dirty = true, append(o.live.dirty, r)
		}
	})
}
