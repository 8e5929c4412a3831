package writer

import (
	"cmp"
	"fmt"
	"slices"
	"unique"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// An ordering key has one request in flight, and a member has few writes. Single records that
// wait for either are therefore sealed as packs of one, whose IDs do not depend on their entries,
// and merged once they are next to be sent.

const (
	// maxMergedRequestCount bounds the requests that one merge reads.
	maxMergedRequestCount = 64
	// maxMergedEntryCount is the size above which a record gains too little from a pack.
	maxMergedEntryCount = ledger.MaxWriteCount / 2
	// mergeDeadlinePercent is the part of a round after which no pack is merged again. A
	// merge withdraws it for one fsync, and must end before the take.
	mergeDeadlinePercent = 85
)

// packGroup is equal for the requests that may be merged, if their order allows it.
type packGroup struct {
	recipients  string
	isUnordered bool
}

// sealSingleRecord seals the only submission of a call, in the form that its queue needs.
func (b *intakeBatch) sealSingleRecord(template *outbox.Request, p parties, policy noncePolicy) ([]*outbox.Request, error) {
	sealed, err := b.sealer.sealSubmissions(template, p, policy)
	if err != nil {
		return nil, err
	}
	submission, entryCount := &template.Submissions[0], len(sealed[0].Entries)
	// Only the archive finds a merged record after the restore of an older outbox.
	if entryCount > maxMergedEntryCount || b.coverage.sent.getOpened == nil {
		return sealed, nil
	}
	sharedKeys := b.outbox.ListSharedKeys(template.Submissions, template.Recipients)
	isPacked := b.hasConcurrentCall(sharedKeys) || b.sender.hasBacklog(sharedKeys, entryCount)
	if hasIdempotencyKey(submission) { // The repetition of a cancelled record keeps its ID.
		hasOtherForm, _ := b.tracker.hasTombstoneKey(computeTombstoneKey(submission, !isPacked))
		isPacked = isPacked != hasOtherForm
	}
	if !isPacked {
		return sealed, nil
	}
	template.Kind = outbox.KindPack
	return b.sealer.sealSubmissions(template, p, policy)
}

// countCall adds delta to the number of running calls of Submit with each of sharedKeys.
func (in *intake) countCall(sharedKeys []uint64, delta int) {
	in.callMutex.Lock()
	defer in.callMutex.Unlock()
	for _, key := range sharedKeys {
		in.callCounts[key] += delta
		if in.callCounts[key] == 0 {
			delete(in.callCounts, key)
		}
	}
}

func (in *intake) hasConcurrentCall(sharedKeys []uint64) bool {
	in.callMutex.Lock()
	defer in.callMutex.Unlock()
	return slices.ContainsFunc(sharedKeys, func(key uint64) bool { return in.callCounts[key] > 1 })
}

// hasBacklog reports whether a new record of entryCount entries would be saved sooner in a pack.
// Without sharedKeys, that is so once the unsent entries exceed the writes of a round. Records
// of several entries start at half of that, to leave writes for their pack.
func (s *sender) hasBacklog(sharedKeys []uint64, entryCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(sharedKeys) > 0 {
		return slices.ContainsFunc(sharedKeys, func(key uint64) bool { return len(s.queue.lists[key]) > 0 })
	}
	limit := ledger.MaxWriteCount / min(entryCount, 2)
	for _, r := range s.queue.eligible[prioritySingle] {
		entryCount += int(r.remainingCount - r.inFlightCount)
		if entryCount > limit {
			return true
		}
	}
	return false
}

// isMergeable reports whether all entries of r could be offered now, and may be replaced.
func (s *sender) isMergeable(r *request) bool {
	return r.packGroup != unique.Handle[packGroup]{} && s.isScanned(r) && s.isVerified(r) && r.inFlightCount == 0 && int(r.remainingCount) == len(r.states)
}

// listMergeable returns head and the later requests that may join it, or nil. The hold rule has
// released all of them, and no other request lies between them under any key.
func (s *sender) listMergeable(head *request) (listed []*request) {
	if !s.isMergeable(head) || head.isFull {
		return nil
	}
	isUnordered, candidates, entryCount := head.packGroup.Value().isUnordered, s.queue.lists[head.orderingKeys[0]], 0
	if isUnordered {
		candidates = s.queue.eligible[prioritySingle]
		candidates = candidates[slices.Index(candidates, head):]
	}
	for index, r := range candidates[:min(len(candidates), maxMergedRequestCount)] {
		if isUnordered {
			entryCount = 0 // r has its own queue in the hold rule
		}
		entryCount += len(r.states)
		isAdjacent := isUnordered || slices.Equal(r.orderingKeys, head.orderingKeys) && s.queue.hasIndexInAllLists(r, index)
		if isAdjacent && r.packGroup == head.packGroup && s.isMergeable(r) && entryCount <= s.queue.countReleased(r) {
			listed = append(listed, r)
		} else if !isUnordered || r == head {
			break
		}
	}
	return listed
}

// mergeJob is a list of suspended requests, and what their pack is sealed for.
type mergeJob struct {
	requests      []*request
	tip           ledger.Tip
	maxEntryCount int
	term          uint32
}

// suspendMergeable stops the attempts of requests that should be one pack in the next round.
// Its result is nil if there are none.
func (s *sender) suspendMergeable() (*mergeJob, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.collectTakenOffer()
	if s.isClosed || len(s.queue.requests) < 2 || !s.view.AllowsAttempts() {
		return nil, nil
	}
	configuration, writeCount := s.view.Tip.Configuration, int(s.view.Admission.Allowance)
	writeCount, _ = s.rule.DivideWrites(writeCount, writeCount, len(s.queue.eligible[priorityBatch])+len(s.queue.eligible[priorityTombstone]))
	isOverdue := s.getTime().Sub(s.plan.startTime) > configuration.Parameters.RoundDuration*mergeDeadlinePercent/100
	sendable := s.listSendable(prioritySingle, writeCount+1)
	for _, next := range sendable[:min(writeCount, len(sendable))] {
		head := next.request
		requests := s.listMergeable(head)
		if len(requests) < 2 || head.packGroup.Value().isUnordered && len(sendable) <= writeCount || isOverdue && head.checks.IsMerged {
			continue
		}
		for _, r := range requests {
			s.invalidateRequest(r)
		}
		err := s.fillMailbox()
		if slices.ContainsFunc(requests, func(r *request) bool { return r.inFlightCount > 0 }) || err != nil {
			return nil, err // the take came first, and the next verification resumes the requests
		}
		return &mergeJob{requests, s.view.Tip, max(writeCount, len(head.states)), s.term}, nil
	}
	return nil, nil
}

// finishMerge removes the first mergedCount requests of job, and resumes the others.
func (s *sender) finishMerge(job *mergeJob, mergedCount int, merged *outbox.Request) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range job.requests[mergedCount:] {
		r.checks.NextSequence = job.tip.Configuration.Sequence + 1
	}
	number := job.requests[0].number
	if merged != nil {
		number = merged.Number
		s.queue.removeMergedRequests(job.requests[:mergedCount], len(merged.Entries))
	}
	err := s.updateState()
	if head := s.queue.requests[number]; head != nil {
		head.isFull = mergedCount < len(job.requests)
	}
	return err
}

// mergeRequests packs the single records that the next round can carry. After an error, the next
// verification resumes the requests.
func (re *reviser) mergeRequests() error {
	if !re.mutex.TryLock() {
		return nil // the next call does the work
	}
	defer re.mutex.Unlock()
	for range ledger.MaxWriteCount {
		job, err := re.sender.suspendMergeable()
		if job == nil {
			return err
		}
		merged, numbers, err := re.buildMergedRequest(job)
		if merged != nil {
			err = re.outbox.Merge(numbers, merged)
		}
		if err == nil {
			err = re.sender.finishMerge(job, len(numbers), merged)
		}
		if err != nil {
			return fmt.Errorf("pack queued records: %w", err)
		}
	}
	return nil
}

// buildMergedRequest seals the longest prefix of job.requests that fits, and returns their
// numbers. The result is nil unless at least two fit.
func (re *reviser) buildMergedRequest(job *mergeJob) (merged *outbox.Request, numbers []uint64, err error) {
	sources := make([]*outbox.Request, len(job.requests))
	for index, r := range job.requests {
		sources[index], err = re.outbox.ReadRequest(r.number)
		if err != nil {
			return nil, nil, err
		}
		numbers = append(numbers, r.number)
	}
	p, err := re.sealer.findParties(job.tip, sources[0].Recipients)
	if err := cmp.Or(err, p.refusal); err != nil {
		return nil, nil, err
	}
	p.Nonce = computeNonce(p.height)
	for len(sources) > 1 {
		template, entryCount := combineRequests(sources)
		template.Checks = outbox.Checks{Term: job.term, IsNew: true, IsUnique: true, IsMerged: true, NextSequence: job.tip.Configuration.Sequence + 1}
		merged, err := re.sealer.sealPrefix(template, template.Submissions, p, min(entryCount, job.maxEntryCount))
		if err != nil || len(merged.Submissions) == len(template.Submissions) {
			return merged, numbers[:len(sources)], err
		}
		for count := len(template.Submissions); count > len(merged.Submissions); sources = sources[:len(sources)-1] {
			count -= len(sources[len(sources)-1].Submissions)
		}
	}
	return nil, nil, nil
}

// combineRequests returns a request with the position and the round of the first source, which is
// the oldest, and the total of their entries.
func combineRequests(sources []*outbox.Request) (combined *outbox.Request, entryCount int) {
	combined = deriveRequest(sources[0], nil, nil)
	for _, source := range sources {
		progress := &combined.Progress
		progress.Attempts, progress.Collisions = max(progress.Attempts, source.Progress.Attempts), max(progress.Collisions, source.Progress.Collisions)
		progress.MayBeSaved = progress.MayBeSaved || source.Progress.MayBeSaved
		for _, submission := range source.Submissions {
			submission.SubmittedAt = cmp.Or(submission.SubmittedAt, source.SubmittedAt)
			combined.Submissions = append(combined.Submissions, submission)
		}
		entryCount += len(source.Entries)
	}
	slices.SortFunc(combined.Submissions, func(a, b outbox.StoredSubmission) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return combined, entryCount
}
