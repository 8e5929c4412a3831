package writer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// intake validates new submissions, and stores them in the outbox as they are.
type intake struct {
	outbox   *outbox.Outbox
	keys     *keySource
	roster   *roster
	coverage *coverageMap
	tracker  *tracker
	sender   *sender

	getCurrentTip   func() (ledger.Tip, error)
	getTime         func() time.Time
	startTime       time.Time
	isPaused        func() bool
	isRosterCurrent func(ledger.Tip) bool
}

// Submit makes all submissions durable, or none, and returns their statuses. A repeated
// submission returns the status of the original. Several submissions are a batch: they
// are compressed together, and sent after single submissions. Concurrent calls
// share one fsync. The refusal of one submission is an *ItemError.
func (in *intake) Submit(inputs []SubmissionInput) ([]Status, error) {
	submissions, now := make([]outbox.Submission, len(inputs)), in.getTime()
	for index, input := range gate.All(inputs) {
		var err error
		if submissions[index], err = in.newSubmission(&input, now); err != nil {
			return nil, &ItemError{index, err}
		}
		submissions[index].IsBatch = input.IsBatchItem || len(inputs) > 1
	}
	if len(submissions) > 1 {
		estimateCompression(submissions)
	}
	return in.queueSubmissions(submissions, now)
}

func (in *intake) queueSubmissions(submissions []outbox.Submission, now time.Time) ([]Status, error) {
	in.coverage.horizonMutex.RLock()
	defer in.coverage.horizonMutex.RUnlock()
	requests, err := in.storeSubmissions(submissions, now)
	for errors.Is(err, outbox.ErrDuplicate) { // a concurrent call has stored one of the keys
		requests, err = in.storeSubmissions(submissions, now)
	}
	if err != nil {
		return nil, err
	}
	in.sender.refreshState()
	statuses := make([]Status, len(requests))
	for index, stored := range gate.All(requests) {
		statuses[index] = in.tracker.buildStatus(stored)
	}
	return statuses, nil
}

// storeSubmissions adds the submissions that the outbox lacks, and returns the request of each.
func (in *intake) storeSubmissions(submissions []outbox.Submission, now time.Time) ([]*outbox.Request, error) {
	call := &intakeCall{intake: in, term: in.sender.getTerm(), view: in.sender.getView()}
	round := call.view.GetArrivalRound(now)
	requests, firstIndexes, err := in.findOriginals(submissions)
	if err != nil {
		return nil, err
	}
	var added []*outbox.Request
	for index, submission := range gate.All(submissions) {
		if requests[index] != nil {
			continue
		} else if first, isKeyed := firstIndexes[submission.IdempotencyKey]; isKeyed && first < index {
			requests[index] = requests[first]
			continue
		}
		submission.Round = round
		if requests[index], err = call.newRequest(submission); err != nil {
			return nil, &ItemError{index, err}
		}
		added = append(added, requests[index])
	}
	return requests, in.outbox.Append(toPendingTerm(call.term), added...)
}

// findOriginals returns the stored request of each submission, or nil, and the first index of each idempotency
// key. A conflict precedes every other refusal, so a client can test for a key without queueing anything.
func (in *intake) findOriginals(submissions []outbox.Submission) (requests []*outbox.Request, firstIndexes map[ledger.Hash]int, _ error) {
	requests, firstIndexes = make([]*outbox.Request, len(submissions)), map[ledger.Hash]int{}
	for index, submission := range gate.All(submissions) {
		if !submission.HasIdempotencyKey() {
			continue
		}
		stored, err := in.outbox.FindRequest(submission.IdempotencyKey)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, nil, err
		}
		first, isRepeated := firstIndexes[submission.IdempotencyKey]
		if !isRepeated {
			first, firstIndexes[submission.IdempotencyKey] = index, index
		}
		if !isRepetitionOf(&submission, &submissions[first]) || stored != nil && !isRepetitionOf(&submission, &stored.Submission) {
			return nil, nil, &ItemError{index, fmt.Errorf("%w: the idempotency key was used with another body, other recipients or other fields", ErrConflict)}
		}
		requests[index] = stored
	}
	return requests, firstIndexes, nil
}

func isRepetitionOf(submission, original *outbox.Submission) bool {
	return submission.Fingerprint == original.Fingerprint && (submission.Fields == original.Fields || original.PredatesFields)
}

// toPendingTerm returns the outbox.Pending.Term of the requests that are checked in term.
func toPendingTerm(term uint32) uint32 { return term + 1 }

// intakeCall is the state of the writer at the start of one attempt to store submissions.
type intakeCall struct {
	*intake
	term uint32
	view mailbox.View
}

// newRequest returns a pending request, or a certified one for the repetition of a saved submission.
// It refuses one whose past is unknown.
func (c *intakeCall) newRequest(submission outbox.Submission) (*outbox.Request, error) {
	created := &outbox.Request{Submission: submission, Progress: outbox.Progress{Outcome: outbox.OutcomePending}}
	revocation, found := checkMembership(c.view.Membership), parties{}
	if found.author.Index = c.roster.getTrace().index; revocation == nil && created.Kind == outbox.KindSealed {
		var err error
		if found, err = c.selectParties(created.Recipients); err != nil {
			return nil, err
		}
	}
	isWriter := c.coverage.barrierHeight.Load() > 0
	result, err := past{verdict: verdictUntouched}, error(nil)
	if created.HasIdempotencyKey() { // Any other has random seeds.
		result, err = c.tracker.newPastQuery(created, found.author.Index).decidePast()
	}
	if result.verdict == verdictSaved {
		return result.saved, c.tracker.attachInclusion(result.saved)
	}
	// The decider repeats the lookup after a repair.
	if revocation == nil && err != nil && !errors.Is(err, store.ErrCorrupt) && !errors.Is(err, archive.ErrDamaged) {
		return nil, err
	}
	if err := explainRefusal(created, &result, revocation, &found); err != nil {
		return nil, err
	}
	if result.verdict == verdictUntouched && (isWriter || !created.HasIdempotencyKey()) {
		created.Progress.CheckedSecretID, created.Progress.IsPartlySaved = c.keys.getSecretID(), result.hasPartialCopy
		if created.HasIdempotencyKey() { // Every later gap ends after the view's tip.
			created.UncheckedTime = c.view.Tip.GetTime().UnixMilli() + 1
		}
	}
	if created.Kind == outbox.KindPublic {
		created.Entries = []outbox.Entry{newEntry(created.Seeds[len(created.Seeds)-1], created.Body)}
		created.ID = created.Entries[0].ID
	} else {
		if result.hasPartialCopy {
			if err := c.tracker.adoptPartialCopy(created, found.author.Index); err != nil {
				return nil, err
			}
		}
		created.ID = created.GetRecord().ComputeID(c.keys.ledgerID, found.author.Index)
	}
	created.RecordID = created.ID
	return created, nil
}

// explainRefusal returns nil if a request that is not known to be saved may be queued.
func explainRefusal(created *outbox.Request, result *past, revocation error, found *parties) error {
	switch {
	case revocation != nil && (result.verdict == verdictPending || result.verdict == verdictUnknown):
		return fmt.Errorf("%w; it cannot tell whether an earlier submission of this request was saved", revocation)
	case revocation != nil:
		return revocation
	case result.verdict == verdictUnknown && created.UncheckedTime == outbox.UnstatedTime:
		return fmt.Errorf("%w; if the request is newer by over %v, state the time of its first submission", result.err, clientClockTolerance)
	case result.verdict == verdictUnknown:
		return fmt.Errorf("%w; the stated time of its first submission is not over %v after that time", result.err, clientClockTolerance)
	case found.revokedName != "" && result.verdict == verdictPending:
		return fmt.Errorf("%w: recipient %q is revoked, and the node has yet to learn whether the record was saved before that", mailbox.ErrBehind, found.revokedName)
	}
	return found.refusal
}

// selectParties checks the recipients in the ledger's latest configuration. In a pause, or if only
// contents are missing, the latest known one suffices to accept a record.
func (c *intakeCall) selectParties(recipients []string) (parties, error) {
	tip, tipErr := c.getCurrentTip()
	if tipErr != nil {
		tipErr = fmt.Errorf("%w; it does not know whether the recipients are still members", tipErr)
		if !c.isPaused() && (c.isRosterCurrent == nil || !c.isRosterCurrent(tip)) {
			return parties{}, tipErr
		}
	}
	found, err := c.roster.findParties(tip.Configuration, recipients)
	if found.refusal != nil {
		found.refusal = cmp.Or(tipErr, found.refusal)
	}
	return found, err
}

func checkMembership(membership mailbox.Membership) error {
	switch membership {
	case mailbox.MembershipRevoked:
		return fmt.Errorf("%w: its member is revoked", ErrRevoked)
	case mailbox.MembershipKeyReplaced:
		return fmt.Errorf("%w: its member's key was replaced; restart it with the new key file", ErrRevoked)
	}
	return nil
}

// ComputePublicID returns the ID that a new public submission gets. idempotencyKey must not be empty.
func (in *intake) ComputePublicID(body []byte, idempotencyKey string) ledger.Hash {
	seeds := must.Get(in.keys.deriveSeeds(outbox.ComputePublicFingerprint(body), idempotencyKey))
	return newEntry(seeds[len(seeds)-1], body).ID
}

// startUpDuration is how long after Open a short scan of the missed blocks has ended.
const startUpDuration = 10 * time.Second

// IsStarting reports whether the node has just started, and may not yet find a saved repetition.
func (in *intake) IsStarting() bool {
	return in.getTime().Sub(in.startTime) < startUpDuration && !in.coverage.getScanState().isCompleteFor(outbox.KindSealed)
}
