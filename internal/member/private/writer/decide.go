package writer

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// maxDecidedCount bounds the requests that one Advance decides.
const maxDecidedCount = 256

// decider moves requests out of stageUnchecked and stageStopping: to an outcome, or back to the planner.
// Neither stage has attempts, so the decider works without the sender's mutex.
type decider struct {
	outbox   *outbox.Outbox
	keys     *keySource
	roster   *roster
	coverage *coverageMap
	migrated *migratedReader
	tracker  *tracker
	sender   *sender
	// mutex serializes the decisions.
	mutex sync.Mutex
}

// decision is the next stage of a request, and what the outbox must store first.
type decision struct {
	request *request
	// next is stageUnchecked if the request cannot be decided yet.
	next stage
	// stored replaces the request in the outbox if isChanged, as it is for every outcome.
	stored    *outbox.Request
	isChanged bool
	tombstone *outbox.Request
	// past is the result of the lookup.
	past past
}

// decideRequests decides the most urgent requests whose lookup can succeed, and reports whether
// another call would decide more.
func (d *decider) decideRequests() (hasMore bool, _ error) {
	// A running Cancel waits for an fsync. The next Advance does the work.
	if !d.mutex.TryLock() {
		return false, nil
	}
	defer d.mutex.Unlock()
	term, requests := d.sender.listDecidable(d.coverage.getScanState(), d.coverage.mayLackNewestSecret())
	var decisions []decision
	var err error
	for _, r := range gate.All(requests) {
		var next decision
		if next, err = d.decideRequest(r); errors.Is(err, archive.ErrDamaged) { // r waits for the archive's repair.
			err = nil
		} else if err != nil {
			err = fmt.Errorf("check a queued request: %w", err)
			break
		} else if next.next != stageUnchecked {
			decisions = append(decisions, next)
		}
	}
	err = errors.Join(err, d.applyDecisions(term, decisions))
	return err == nil && len(requests) == maxDecidedCount && len(decisions) > 0, err
}

func (d *decider) applyDecisions(term uint32, decisions []decision) (err error) {
	if len(decisions) == 0 {
		return nil
	}
	var replacements, tombstones []*outbox.Request
	for _, next := range decisions {
		if next.isChanged {
			replacements = append(replacements, next.stored)
		}
		if next.tombstone != nil {
			tombstones = append(tombstones, next.tombstone)
		}
	}
	if len(replacements) > 0 {
		err = d.outbox.Replace(replacements, tombstones)
	} else {
		err = d.outbox.RepairLog() // A failed cancellation must not take effect after a send.
	}
	if err == nil {
		d.sender.applyDecisions(term, decisions)
	}
	return err
}

// decideRequest changes nothing.
func (d *decider) decideRequest(r *request) (decision, error) {
	// The attempts are read first, since the block that settles one changes the progress and the past.
	isSettled, known := d.tracker.areAttemptsSettled(r.number, d.sender.copyRequest(r).kind), d.sender.copyRequest(r)
	result := decision{request: r, next: stageUnchecked}
	stored, err := d.outbox.ReadRequest(r.number)
	if errors.Is(err, ErrNotFound) || err == nil && stored.Progress.Outcome != outbox.OutcomePending {
		return result, nil // It has just been certified.
	} else if err != nil {
		return result, err
	}
	result.stored, stored.IsCancelRequested = stored, known.isCancelRequested
	if result.past, err = d.lookUpRequest(stored, known.stage == stageStopping); err != nil {
		return result, err
	}
	view, progress := d.sender.getView(), &stored.Progress
	progress.IsPartlySaved = progress.IsPartlySaved || result.past.hasPartialCopy
	isCancelling, isRevoked := stored.IsCancelRequested && !progress.IsPartlySaved, view.Membership == mailbox.MembershipRevoked
	switch verdict := result.past.verdict; {
	case verdict == verdictPending, !isSettled && (verdict == verdictCancelled || verdict == verdictUntouched && isCancelling):
	case verdict == verdictSaved:
		result.stored, result.next, result.isChanged = result.past.saved, stageFinished, true
		err = d.tracker.attachInclusion(result.stored)
	case verdict == verdictUnknown && result.past.isReversible && !isRevoked:
		result.next = stageMissingKey
	case verdict == verdictUnknown:
		result.finish(outbox.OutcomeUnverifiable, result.past.reason, result.past.err.Error()+"; if its readers lack it and should get it, submit it with a new idempotency key")
	case verdict == verdictCancelled:
		result.finish(outbox.OutcomeCancelled, "", "")
	case isCancelling:
		result.finish(outbox.OutcomeCancelled, "", "")
		if !stored.HasTombstone && !stored.IsChunk() { // No client can repeat a chunk.
			result.tombstone = d.keys.newTombstoneRequest(stored)
		}
	case isRevoked:
		result.fail(ReasonAuthorRevoked, "this member was revoked before the submission was sent")
	case progress.MayBeExposed:
		result.fail(ReasonRoundReplaced, roundReplacedDetail)
	default:
		result.next = stageReady
		err = d.prepareRecord(&result, view.Tip.Configuration)
	}
	return result, err
}

// lookUpRequest returns the past of a pending request.
func (d *decider) lookUpRequest(stored *outbox.Request, isPastKnown bool) (result past, err error) {
	query := d.tracker.newPastQuery(stored, d.roster.getTrace().index)
	switch {
	case !stored.Kind.IsSubmission() && stored.Progress.MayBeSaved: // A second copy would identify its author.
		return newUnscannedPast(), nil
	case !stored.Kind.IsSubmission(): // The sender looks its entry up.
		return past{verdict: verdictUntouched}, nil
	case isPastKnown: // An absence of less than an attempt window ends no term.
		if result.saved, _ = query.findSaved(); result.saved != nil {
			return past{verdict: verdictSaved, saved: result.saved}, nil
		}
		result.hasPartialCopy, _ = query.hasPartialCopy() // a damaged archive has its own alarm
		result.verdict = verdictUntouched
		if result.hasTombstone, _ = query.hasTombstone(); result.hasTombstone && !result.hasPartialCopy {
			result.verdict = verdictCancelled
		}
	default:
		result, err = query.decidePast()
	}
	if stored.Progress.MayBeSaved && stored.IsCancelRequested && result.verdict != verdictSaved && result.verdict != verdictUnknown {
		return newUnscannedPast(), nil
	}
	return result, err
}

func (d *decision) finish(outcome outbox.Outcome, reason Reason, detail string) {
	d.next, d.isChanged, d.stored.Progress.Outcome = stageFinished, true, outcome
	if reason != "" {
		d.stored.Failure = &outbox.Failure{Reason: string(reason), Detail: detail}
	}
}

// fail ends a request that cannot be sent. Its body stays readable.
func (d *decision) fail(reason Reason, detail string) {
	outcome := outbox.OutcomeFailed
	if d.past.hasPartialCopy {
		outcome, detail = outbox.OutcomeUnverifiable, detail+" to all its recipients; some of them have it"
	} else if d.stored.Progress.MayBeSaved {
		outcome = outbox.OutcomeUnverifiable
	}
	d.finish(outcome, reason, detail)
}

// prepareRecord converts a record of an earlier release, and fails one with a revoked recipient, unless
// another recipient has it.
func (d *decider) prepareRecord(result *decision, configuration *ledger.Configuration) error {
	stored := result.stored
	if stored.Kind == outbox.KindMigrated {
		if err := d.migrated.convertRecord(stored, configuration); err != nil {
			return err
		}
		result.isChanged = true
	}
	if stored.Kind != outbox.KindSealed {
		return nil
	}
	author := d.roster.getTrace().index
	if stored.GetRecord().ComputeID(d.keys.ledgerID, author) != stored.RecordID { // It had the ID of its first entry.
		stored.Salt = d.keys.deriveSalt(stored.GetRecord().Tag)
	}
	if result.past.hasPartialCopy {
		if err := d.tracker.adoptPartialCopy(stored, author); err != nil {
			return err
		}
	}
	if id := stored.GetRecord().ComputeID(d.keys.ledgerID, author); id != stored.RecordID {
		stored.SetRecordID(id)
		result.isChanged = true
	}
	for _, name := range stored.Recipients {
		if !result.past.hasPartialCopy && findRevokedMember(configuration, name) >= 0 {
			result.fail(ReasonRecipientRevoked, fmt.Sprintf("recipient %q was revoked before the record was sent", name))
			break
		}
	}
	return nil
}

// deriveSalt returns the seal.Record.Salt of a new record.
func (k *keySource) deriveSalt(tag seal.RequestTag) (salt seal.IDSalt) {
	if len(k.secrets) > 1 {
		return seal.DeriveSalt(k.secrets[len(k.secrets)-1], tag)
	}
	return salt
}

// listDecidable returns the current term, and the most urgent requests that need a decision and whose state
// is known: they have no attempt in flight, and no unscanned block can hold them.
func (s *sender) listDecidable(scan scanState, mayLackNewestSecret bool) (term uint32, decidable []*request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q, membership := s.queue, s.view.Membership
	if !s.recovery.isDone || len(s.unlocated) > 0 || membership == mailbox.MembershipKeyReplaced || membership == mailbox.MembershipUnknown {
		return s.term, nil
	}
	if s.view.AllowsAttempts() {
		q.stopOrphanedChunks()
	}
	if !mayLackNewestSecret || membership == mailbox.MembershipRevoked {
		for _, r := range q.listRequests(stageMissingKey) {
			q.setStage(r, stageUnchecked)
		}
	}
	q.undecided = slices.DeleteFunc(q.undecided, func(r *request) bool { return r.stage != stageUnchecked && r.stage != stageStopping })
	slices.SortFunc(q.undecided, compareDecisionOrder)
	q.undecided = slices.Compact(q.undecided)
	for _, r := range q.undecided {
		if !r.hasAttemptInFlight() && (r.stage == stageStopping || scan.isCompleteFor(r.kind)) {
			if decidable = append(decidable, r); len(decidable) == maxDecidedCount {
				break
			}
		}
	}
	return s.term, decidable
}

func compareDecisionOrder(a, b *request) int {
	if a.priority != b.priority {
		return int(a.priority) - int(b.priority)
	}
	return compareSequences(a, b)
}

func (s *sender) copyRequest(r *request) request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *r
}

// applyDecisions follows their storage. A request is resumed only in the term of its lookup.
func (s *sender) applyDecisions(term uint32, decisions []decision) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := s.queue
	for _, next := range decisions {
		r, progress := next.request, &next.stored.Progress
		if progress.Outcome == outbox.OutcomeFailed || progress.Outcome == outbox.OutcomeUnverifiable {
			s.counters.failed.Add(int64(min(r.sequence, 1)))
		}
		if next.next == stageReady && r.stage != stageFinished {
			r.kind, r.recipients = next.stored.Kind, next.stored.Recipients
			r.hasForeignCopy = next.past.hasPartialCopy
			if progress.IsPartlySaved {
				q.markPartlySaved(r)
			}
		}
		if next.next != stageReady {
			q.setStage(r, next.next)
		} else if term == s.term && s.recovery.isDone {
			s.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.CheckedSecretID = s.keys.getSecretID() })
			q.resumeRequest(r)
		}
	}
	_ = s.updateState() // The next Advance repeats it and reports its error.
}
