package outbox

// The machines of one member have the same submissions under the same sequences, and the same cancellations,
// tombstones and decided outcomes. Each derives the other progress from the chain.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/ledger"
)

// maxExportSize is the number of bytes of requests after which an export ends.
const maxExportSize = 256 << 10

var (
	// ErrNotReplicated is a refusal of Options.Replicate after which no machine has the change (HTTP 503).
	ErrNotReplicated = errors.New("the request is not stored")
	// ErrDiverged reports that two machines have different submissions under one sequence.
	ErrDiverged = errors.New("the outboxes of two machines have different histories, as after each has run by itself")
)

// Delta is a part of an outbox. Merging it again changes nothing.
type Delta struct {
	// BaseSequence is the submission that precedes the new ones.
	BaseSequence uint64 `cbor:"1,keyasint,omitzero"`
	// Requests holds new ones in order, and others that have changed. Their numbers mean nothing.
	Requests      []*Request          `cbor:"2,keyasint,omitempty"`
	Cancellations []deltaCancellation `cbor:"3,keyasint,omitempty"`
}

type deltaCancellation struct {
	_            struct{} `cbor:",toarray"`
	Sequence     uint64
	HasTombstone bool
}

// Summary tells another machine what an outbox lacks.
type Summary struct {
	_            struct{} `cbor:",toarray"`
	LastSequence uint64
	// LastIdentity is the result of computeIdentity for that submission.
	LastIdentity ledger.Hash
	// PendingSequences holds the distances between the pending submissions, as varints.
	PendingSequences []byte
}

// computeIdentity covers the fields that no decision and no rollback changes.
func (s *Submission) computeIdentity() ledger.Hash {
	return ledger.ComputeHash("outbox/identity", s.Fingerprint[:], binary.BigEndian.AppendUint64(nil, uint64(s.SubmittedAt)))
}

// replicateChanges is commitChanges once a second machine has the changes.
func (o *Outbox) replicateChanges(changes []*change) error {
	commit := func() error { return o.commitChanges(changes, false) }
	if o.options.Replicate == nil || o.isClosed {
		return commit()
	}
	delta, changesRequests := o.buildDelta(changes)
	if len(delta.Requests)+len(delta.Cancellations) == 0 && !slices.ContainsFunc(changes, func(c *change) bool { return c.isRepair }) {
		return commit()
	}
	err := o.options.Replicate(delta, commit)
	if err == nil {
		o.hasAbandonedChange.Store(false)
	} else if changesRequests && !errors.Is(err, ErrNotReplicated) {
		o.hasAbandonedChange.Store(true)
	}
	return err
}

// buildDelta also reports whether the changes concern requests that the outbox already has.
func (o *Outbox) buildDelta(changes []*change) (delta *Delta, changesRequests bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delta, sequence := &Delta{BaseSequence: o.counters.Sequence}, o.counters.Sequence
	for _, c := range changes {
		for _, replacement := range c.replaced {
			if r := o.live.findRequest(replacement.Number); r != nil && r.progress.Outcome == OutcomePending {
				delta.Requests, changesRequests = append(delta.Requests, replacement), true
			}
		}
		if c.cancellation != nil {
			if r := o.live.findRequest(c.cancellation.Number); r != nil {
				delta.Cancellations, changesRequests = append(delta.Cancellations, deltaCancellation{Sequence: r.sequence, HasTombstone: c.cancellation.HasTombstone}), true
			}
		}
		for _, added := range c.added {
			numbered := *added
			if numbered.Progress.Outcome = cmp.Or(numbered.Progress.Outcome, OutcomePending); numbered.Kind.IsSubmission() {
				sequence++
				numbered.Sequence = sequence
			}
			delta.Requests = append(delta.Requests, &numbered)
		}
	}
	return delta, changesRequests
}

// sequenceFinder looks submissions up by sequence, in the log as it was at its creation and then in the history.
type sequenceFinder struct {
	outbox *Outbox
	// live is in ascending order of sequences.
	live []*liveRequest
}

func (o *Outbox) newSequenceFinder() sequenceFinder {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	live := slices.DeleteFunc(slices.Clone(o.live.requests), func(r *liveRequest) bool { return r.isRemoved || !r.kind.IsSubmission() })
	slices.SortFunc(live, func(a, b *liveRequest) int { return cmp.Compare(a.sequence, b.sequence) })
	return sequenceFinder{o, live}
}

// findLive returns a copy of the request's memory, or nil.
func (f sequenceFinder) findLive(sequence uint64) *liveRequest {
	index, isFound := slices.BinarySearchFunc(f.live, sequence, func(r *liveRequest, sequence uint64) int { return cmp.Compare(r.sequence, sequence) })
	if !isFound {
		return nil
	}
	f.outbox.mutex.Lock()
	defer f.outbox.mutex.Unlock()
	return new(*f.live[index])
}

func (f sequenceFinder) readRequest(sequence uint64) (*Request, error) {
	if r := f.findLive(sequence); r != nil {
		return f.outbox.rereadRequest(r)
	}
	return f.outbox.history.findRequest(computeSequenceKey(sequence))
}

// checkIdentity fails unless the outbox has another machine's submission.
func (f sequenceFinder) checkIdentity(sequence uint64, identity ledger.Hash) (*Request, error) {
	own, err := f.readRequest(sequence)
	if errors.Is(err, ErrNotFound) || err == nil && own.computeIdentity() != identity {
		return nil, fmt.Errorf("%w: they differ at submission %d", ErrDiverged, sequence)
	}
	return own, err
}

// Summarize returns the argument of another machine's Export.
func (o *Outbox) Summarize() (Summary, error) {
	summary, finder, previous := Summary{LastSequence: o.GetLastSequence()}, o.newSequenceFinder(), uint64(0)
	o.mutex.Lock()
	for _, r := range finder.live {
		if r.progress.Outcome == OutcomePending && r.sequence <= summary.LastSequence {
			summary.PendingSequences, previous = binary.AppendUvarint(summary.PendingSequences, r.sequence-previous), r.sequence
		}
	}
	o.mutex.Unlock()
	if summary.LastSequence > 0 {
		last, err := finder.readRequest(summary.LastSequence)
		if err != nil {
			return summary, err
		}
		summary.LastIdentity = last.computeIdentity()
	}
	return summary, nil
}

// CheckIncludes fails if summary ends after the outbox, unless it ends with a submission of pending, which may be nil.
// Export compares an earlier end.
func (o *Outbox) CheckIncludes(summary *Summary, pending *Delta) error {
	lastSequence := o.GetLastSequence()
	isLast := func(r *Request) bool {
		return r != nil && r.Kind.IsSubmission() && r.Sequence == summary.LastSequence && r.computeIdentity() == summary.LastIdentity
	}
	if summary.LastSequence > lastSequence && (pending == nil || !slices.ContainsFunc(pending.Requests, isLast)) {
		return fmt.Errorf("%w: the follower has %d submissions, and the leader %d", ErrDiverged, summary.LastSequence, lastSequence)
	}
	return nil
}

// Export returns a part of what the outbox of summary lacks. isComplete means that it is the last part.
func (o *Outbox) Export(summary *Summary) (delta *Delta, isComplete bool, _ error) {
	lastSequence, finder, size := o.GetLastSequence(), o.newSequenceFinder(), 0
	if summary.LastSequence > 0 && summary.LastSequence <= lastSequence {
		if _, err := finder.checkIdentity(summary.LastSequence, summary.LastIdentity); err != nil {
			return nil, false, err
		}
	}
	delta = &Delta{BaseSequence: summary.LastSequence}
	addRequest := func(sequence uint64) error {
		request, err := finder.readRequest(sequence)
		if errors.Is(err, ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		isFinished := request.Progress.Outcome != OutcomePending
		if isFinished && sequence <= summary.LastSequence {
			request.Body = nil
		}
		// Only what the next summary no longer asks for may end a part.
		if delta.Requests = append(delta.Requests, request); isFinished || sequence > summary.LastSequence {
			size += len(request.Body) + len(request.Entries)*ledger.MaxPayloadSize + 256
		}
		return nil
	}
	for distances, sequence := summary.PendingSequences, uint64(0); len(distances) > 0 && size < maxExportSize; {
		distance, length := binary.Uvarint(distances)
		if length <= 0 {
			return nil, false, errors.New("the summary has a malformed sequence")
		}
		distances, sequence = distances[length:], sequence+distance
		if r := finder.findLive(sequence); r == nil || r.progress.Outcome != OutcomePending || r.hasOtherRecordID {
			if err := addRequest(sequence); err != nil {
				return nil, false, err
			}
		} else if r.isCancelRequested {
			delta.Cancellations = append(delta.Cancellations, deltaCancellation{Sequence: sequence, HasTombstone: r.hasTombstone})
		}
	}
	for sequence := summary.LastSequence + 1; sequence <= lastSequence && size < maxExportSize; sequence++ {
		if err := addRequest(sequence); err != nil {
			return nil, false, err
		}
	}
	if size >= maxExportSize {
		return delta, false, nil
	}
	return delta, true, o.exportTombstones(delta)
}

// exportTombstones adds the pending requests that are no submissions.
func (o *Outbox) exportTombstones(delta *Delta) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, r := range o.live.requests {
		if !r.isRemoved && !r.kind.IsSubmission() && r.progress.Outcome == OutcomePending {
			request, err := o.readLiveRequest(r)
			if err != nil {
				return err
			}
			delta.Requests = append(delta.Requests, request)
		}
	}
	return nil
}

// Merge durably applies another machine's delta, and returns the numbers of the requests that it has finished.
func (o *Outbox) Merge(delta *Delta) (finishedNumbers []uint64, _ error) {
	o.beginWrite(nil)
	defer o.endWrite(nil)
	changes, err := o.planMerge(delta)
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	for _, replacement := range changes[0].replaced {
		if replacement.Progress.Outcome != OutcomePending {
			finishedNumbers = append(finishedNumbers, replacement.Number)
		}
	}
	return finishedNumbers, o.commitChanges(changes, false)
}

// planMerge returns no change, or one with all requests and then one for each cancellation.
func (o *Outbox) planMerge(delta *Delta) ([]*change, error) {
	lastSequence, merged := o.counters.Sequence, &change{keepsSequences: true}
	findSequences, findTombstones := sync.OnceValue(o.newSequenceFinder), sync.OnceValue(o.mapTombstones)
	for _, request := range delta.Requests {
		switch {
		case request == nil || (&content{Request: request}).validate() != nil || !request.Kind.IsSubmission() && len(request.Entries) != 1:
			return nil, errors.New("the delta has a malformed request")
		case !request.Kind.IsSubmission():
			if request.Number = findTombstones()[shortKey(request.Entries[0].ID[:])]; request.Number == 0 && request.Progress.Outcome == OutcomePending {
				merged.added = append(merged.added, request)
			} else if request.Number > 0 && request.Progress.Outcome != OutcomePending {
				merged.replaced = append(merged.replaced, request)
			}
		case request.Sequence > lastSequence && delta.BaseSequence > lastSequence:
			return nil, fmt.Errorf("the delta follows submission %d, and the outbox ends at %d", delta.BaseSequence, lastSequence)
		case request.Sequence > lastSequence:
			merged.added = append(merged.added, request)
		default:
			own, err := findSequences().checkIdentity(request.Sequence, request.computeIdentity())
			if err != nil {
				return nil, err
			} else if joinRequest(request, own) {
				merged.replaced = append(merged.replaced, request)
			}
		}
	}
	changes := []*change{merged}
	for _, c := range delta.Cancellations {
		if r := findSequences().findLive(c.Sequence); r != nil && r.progress.Outcome == OutcomePending && (!r.isCancelRequested || c.HasTombstone && !r.hasTombstone) {
			changes = append(changes, &change{cancellation: &storedCancellation{Number: r.number, HasTombstone: c.HasTombstone}})
		}
	}
	if len(changes)+len(merged.added)+len(merged.replaced) == 1 {
		return nil, nil
	}
	return changes, nil
}

// joinRequest adds to request what only own has, and reports whether it must replace own.
func joinRequest(request, own *Request) bool {
	request.Number = own.Number
	request.IsCancelRequested, request.HasTombstone = request.IsCancelRequested || own.IsCancelRequested, request.HasTombstone || own.HasTombstone
	if request.Body == nil {
		request.Body = own.Body
	}
	if own.Progress.Outcome != OutcomePending || request.Progress.Outcome != OutcomePending {
		return own.Progress.Outcome == OutcomePending
	}
	request.Progress = own.Progress
	return !own.HasID(request.RecordID) || request.IsCancelRequested != own.IsCancelRequested || own.Kind == KindMigrated && request.Kind != KindMigrated
}

// mapTombstones returns the numbers of the log's tombstones and markers by their entry IDs.
func (o *Outbox) mapTombstones() map[shortKey]uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	numbers := map[shortKey]uint64{}
	for _, r := range o.live.requests {
		if !r.isRemoved && !r.kind.IsSubmission() {
			numbers[r.tombstoneID] = r.number
		}
	}
	return numbers
}
