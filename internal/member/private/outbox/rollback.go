package outbox

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/member/private/branch"
	"meridian.example/meridian/internal/sequence"
	"meridian.example/meridian/ledger"
)

// GetPosition returns a block of the chain that the stored locations refer to. It is zero for a
// new outbox, and for one of an earlier format version.
func (o *Outbox) GetPosition() branch.Position {
	if o.options.GetPosition == nil {
		return o.loadedPosition
	}
	return cmp.Or(o.options.GetPosition(), o.loadedPosition)
}

// HasLocation reports whether an outbox that has just been opened stores any entry as certified.
func (o *Outbox) HasLocation() (isFound bool, _ error) {
	for _, live := range o.live.requests {
		if slices.ContainsFunc(live.progress.Locations, func(location Location) bool { return location.Height > 0 }) {
			return true, nil
		}
	}
	_, _, err := o.relocateHistory(&Rollback{FindLocation: func(_ ledger.Hash, stored Location) (Location, error) {
		isFound = true
		return stored, nil
	}})
	return isFound, err
}

// Rollback moves an outbox from a discarded branch to the accepted one.
type Rollback struct {
	// FindLocation returns the location on the accepted branch of an entry that is stored as
	// certified at location, or zero.
	FindLocation func(id ledger.Hash, location Location) (Location, error)
	// BuildCursor follows all calls of FindLocation. After its error, no file has changed.
	BuildCursor func() (Cursor, error)
	// Failure is given to the requests that were certified only on the discarded branch.
	Failure Failure
	// Position is on the accepted branch.
	Position branch.Position
}

// RollBack atomically applies r to an outbox that has just been opened, and closes it. The history
// is immutable, so it ends before its first changed request, and the new log takes the rest.
func (o *Outbox) RollBack(r Rollback) (err error) {
	defer func() { o.isClosed, err = true, cmp.Or(err, o.closeLog()) }()
	requests, historySize, err := o.relocateHistory(&r)
	if err != nil {
		return err
	}
	o.live.deleteRemovedRequests()
	for _, live := range o.live.requests {
		request, err := o.ReadRequest(live.number)
		if err == nil {
			_, err = o.relocateRequest(request, &r)
		}
		if err != nil {
			return err
		}
		requests = append(requests, request)
	}
	cursor, err := r.BuildCursor()
	if err != nil {
		return err
	}
	slices.SortFunc(requests, func(a, b *Request) int { return cmp.Compare(a.Number, b.Number) })
	o.loadedPosition = r.Position
	return o.replaceLog(&snapshot{cursor: cursor, historySize: historySize}, sequence.FromSlice(requests, false, nil))
}

// relocateHistory returns the requests of the history from the first changed one on, and its offset.
func (o *Outbox) relocateHistory(r *Rollback) (requests []*Request, keptSize int64, _ error) {
	size := o.history.size.Load()
	if size == 0 {
		return nil, 0, nil
	}
	file, err := o.options.FS.Open(historyFileName)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	for offset := int64(0); offset < size; {
		request, span, err := newFrameReader(file, historyFileName).readRequest(offset)
		if err != nil {
			return nil, 0, err
		}
		isChanged, err := o.relocateRequest(request, r)
		if err != nil {
			return nil, 0, err
		}
		if offset = span.end; isChanged || len(requests) > 0 {
			requests = append(requests, request)
		} else {
			keptSize = offset
		}
	}
	return requests, keptSize, nil
}

// relocateRequest keeps a pending request pending, so that its discarded entries are sent again.
func (o *Outbox) relocateRequest(request *Request, r *Rollback) (isChanged bool, _ error) {
	progress := &request.Progress
	wasCertified := progress.countPending() == 0
	for index, stored := range progress.Locations {
		if stored.Height == 0 {
			continue
		}
		location, err := r.FindLocation(request.Entries[index].ID, stored)
		if err != nil {
			return false, err
		}
		progress.Locations[index], isChanged = location, isChanged || location != stored
	}
	if !isChanged {
		return false, nil
	}
	progress.Time = 0
	for index := range request.Submissions {
		request.Submissions[index].Inclusion = nil
	}
	if wasCertified && progress.countPending() > 0 && request.Kind != KindTombstone {
		request.discardEntries(&r.Failure)
	} else if last := progress.GetLastLocation(); last.Height > 0 {
		progress.Time = o.options.GetRoundTime(last.Round)
	}
	return true, nil
}

// discardEntries fails r. Its keyed submissions give up their keys and IDs, which their repetitions need.
func (r *Request) discardEntries(failure *Failure) {
	r.Entries, r.Progress.Locations, r.Failure = nil, nil, failure
	for index := range r.Submissions {
		if s := &r.Submissions[index]; s.IdempotencyKey != (ledger.Hash{}) {
			id := computeNumberKey("outbox/discarded", s.Sequence)
			*s = StoredSubmission{Sequence: s.Sequence, ID: id, RecordID: id, Fingerprint: s.Fingerprint, Body: s.Body, Index: s.Index, SubmittedAt: s.SubmittedAt}
		}
	}
}
