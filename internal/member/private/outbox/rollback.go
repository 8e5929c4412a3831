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
	if slices.ContainsFunc(o.live.requests, func(r *liveRequest) bool { return r.progress.Location.Height > 0 || r.progress.IsPartlySaved }) {
		return true, nil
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
	for _, request := range requests {
		o.counters.Number++
		request.Number = o.counters.Number
	}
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
	changedIndex, groupOffset := -1, int64(0)
	err = newFrameReader(file, historyFileName).visitRequests(size, func(request *Request, offset int64) error {
		if changedIndex < 0 && offset > groupOffset {
			requests, groupOffset = requests[:0], offset
		}
		isChanged, err := o.relocateRequest(request, r)
		if isChanged && changedIndex < 0 {
			changedIndex = len(requests)
		}
		requests = append(requests, request)
		return err
	})
	if changedIndex < 0 {
		return nil, size, err
	}
	return requests, groupOffset, err
}

// relocateRequest keeps a pending request pending, so that it is sent again to all its recipients.
func (o *Outbox) relocateRequest(request *Request, r *Rollback) (isChanged bool, _ error) {
	progress := &request.Progress
	if progress.Outcome == OutcomePending {
		progress.SavedMask, progress.CheckedSecretID = 0, 0
		for index := range request.Entries {
			request.Entries[index].Location = Location{}
		}
	}
	if progress.Outcome != OutcomeCertified {
		return false, nil
	}
	location, err := r.FindLocation(progress.EntryID, progress.Location)
	if err != nil || location == progress.Location {
		return false, err
	}
	request.Inclusion = nil
	switch {
	case location.Height > 0 && request.Kind != KindSealed && len(request.Entries) == 1: // The other entries of a record may be missing.
		progress.MarkCertified(progress.EntryID, location, o.options.GetRoundTime(location.Round))
	case request.Kind.IsSubmission():
		request.discardEntries(&r.Failure)
	default:
		*progress = Progress{Outcome: OutcomePending}
	}
	return true, nil
}

// discardEntries fails r. A keyed submission gives up its key and IDs, which its repetition needs.
func (r *Request) discardEntries(failure *Failure) {
	r.Entries, r.Failure, r.Progress = nil, failure, Progress{Outcome: OutcomeFailed, Attempts: r.Progress.Attempts, Collisions: r.Progress.Collisions}
	if r.HasIdempotencyKey() {
		id := computeNumberKey("outbox/discarded", r.Sequence)
		r.ID, r.RecordID, r.Aliases, r.IdempotencyKey, r.Seeds, r.SeedInput = id, id, nil, ledger.Hash{}, nil, nil
	}
}
