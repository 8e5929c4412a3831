package writer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// intake validates and seals new submissions, and stores them in the outbox.
type intake struct {
	outbox        *outbox.Outbox
	keys          *keySource
	roster        *roster
	coverage      *coverageMap
	sealer        *sealer
	tracker       *tracker
	sender        *sender
	reviser       *reviser
	getCurrentTip func() (ledger.Tip, error)
	getTime       func() time.Time
	startTime     time.Time
	isPaused      func() bool

	ordersRecordsWithoutKey bool

	callMutex sync.Mutex
	// callCounts counts the running calls of Submit with one submission, by each of its shared keys.
	callCounts map[uint64]int
}

// Submit makes all submissions durable, or none, and returns their statuses. A repeated
// submission returns the status of the original. Several submissions are a batch: they
// are packed where their order allows, and sent after single submissions. Concurrent calls
// share one fsync. The refusal of one submission is an *ItemError.
func (in *intake) Submit(submissions []SubmissionInput) ([]Status, error) {
	drafts := make([]draft, len(submissions))
	for index, submission := range gate.All(submissions) {
		created, err := in.newDraft(submission)
		if err != nil {
			return nil, &ItemError{index, err}
		}
		created.Position = index
		if len(submissions) == 1 && !submission.IsBatchItem && !submission.IsPublic && submission.OrderingKey == "" && !in.ordersRecordsWithoutKey {
			created.OrderingKey = outbox.NoOrderingKey
		}
		drafts[index] = created
	}
	if len(drafts) == 1 {
		sharedKeys := in.outbox.ListSharedKeys([]outbox.StoredSubmission{drafts[0].StoredSubmission}, drafts[0].recipients)
		in.countCall(sharedKeys, 1)
		defer in.countCall(sharedKeys, -1)
	}
	in.coverage.horizonMutex.RLock()
	defer in.coverage.horizonMutex.RUnlock()
	items, err := in.storeDrafts(drafts)
	for errors.Is(err, outbox.ErrDuplicate) { // a concurrent call has stored one of the keys
		items, err = in.storeDrafts(drafts)
	}
	if err != nil {
		return nil, err
	}
	in.sender.refreshState()
	statuses := make([]Status, len(items))
	for index := range items {
		statuses[index] = in.tracker.buildStatus(&items[index])
	}
	_ = in.reviser.mergeRequests() // the next Advance repeats it and reports its error
	return statuses, nil
}

// storeDrafts adds the drafts that the outbox lacks, and returns the item of every draft.
func (in *intake) storeDrafts(drafts []draft) ([]outbox.Item, error) {
	items := make([]outbox.Item, len(drafts))
	firstIndexes := map[ledger.Hash]int{} // of the idempotency keys that the outbox lacks
	var unknown []*draft
	for index := range drafts {
		next := &drafts[index]
		original, err := in.findOriginal(next, drafts, firstIndexes)
		switch {
		case errors.Is(err, ErrNotFound):
			unknown, firstIndexes[next.IdempotencyKey] = append(unknown, next), index
		case err != nil:
			return nil, err
		case original.Fingerprint != next.Fingerprint:
			return nil, &ItemError{index, fmt.Errorf("%w: the idempotency key was used with another body", ErrConflict)}
		}
		items[index] = original
	}

	batch := in.beginBatch(drafts)
	var requests []*outbox.Request
	for _, group := range gate.All(groupDrafts(unknown)) {
		built, err := batch.buildRequests(group)
		if err != nil {
			return nil, err
		}
		requests = append(requests, built...)
	}
	if err := in.outbox.Append(requests); err != nil {
		return nil, err
	}
	for _, stored := range requests {
		for _, submission := range stored.Submissions {
			items[submission.Position] = outbox.Item{StoredSubmission: submission, Request: stored}
		}
	}
	for index := range items {
		if items[index].Request == nil {
			items[index] = items[firstIndexes[drafts[index].IdempotencyKey]]
		}
	}
	return items, nil
}

// findOriginal returns the submission that has the idempotency key of next, or ErrNotFound.
// The result has no Request if it is one of drafts.
func (in *intake) findOriginal(next *draft, drafts []draft, firstIndexes map[ledger.Hash]int) (outbox.Item, error) {
	if !hasIdempotencyKey(&next.StoredSubmission) {
		return outbox.Item{}, ErrNotFound
	}
	if index, isRepeated := firstIndexes[next.IdempotencyKey]; isRepeated {
		return outbox.Item{StoredSubmission: drafts[index].StoredSubmission}, nil
	}
	return in.outbox.FindItem(next.IdempotencyKey)
}

// groupDrafts returns the lists of drafts that may be sealed together. A draft joins the
// latest group with its recipients, unless a later group has its ordering key.
func groupDrafts(drafts []*draft) (groups [][]*draft) {
	byRecipients, byOrderingKey := map[string]int{}, map[ledger.Hash]int{}
	for _, next := range drafts {
		recipients := fmt.Sprintf("%q", next.recipients)
		index, isFound := byRecipients[recipients]
		if !isFound || next.recipients == nil || index < byOrderingKey[next.OrderingKey] {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], next)
		byRecipients[recipients], byOrderingKey[next.OrderingKey] = index, index
	}
	return groups
}

// intakeBatch is the state of the writer at the start of one attempt to store drafts.
type intakeBatch struct {
	*intake
	drafts     []draft
	now        time.Time
	round      uint64
	membership mailbox.Membership
	term       uint32
	// tipTime is the Unix millisecond of the view's tip. Every later gap ends after it.
	tipTime int64
}

func (in *intake) beginBatch(drafts []draft) *intakeBatch {
	now, term, view := in.getTime(), in.sender.getTerm(), in.sender.getView()
	// The view stands still while the member is cut off.
	round := max(view.NextRound, view.Tip.Round+1, view.Tip.Configuration.RoundAt(now))
	return &intakeBatch{intake: in, drafts: drafts, now: now, round: round, membership: view.Membership, term: term, tipTime: view.Tip.GetTime().UnixMilli()}
}

// buildRequests returns the requests for one result of groupDrafts.
func (b *intakeBatch) buildRequests(group []*draft) ([]*outbox.Request, error) {
	first := group[0]
	template := &outbox.Request{
		Kind: outbox.KindPublic, IsBatch: len(b.drafts) > 1, Recipients: first.recipients, Round: b.round, SubmittedAt: b.now.UnixMilli(),
		Checks: outbox.Checks{Term: b.term, IsNew: true, NextSequence: math.MaxUint64},
	}
	idSeed := seal.DeriveIDSeed(b.sealer.keyring.EntrySecret, first.Seeds[0])
	for _, member := range group {
		submission := member.StoredSubmission
		if member.recipients != nil {
			submission.Seeds = [][32]byte{member.Seeds[0], idSeed}
		}
		template.Submissions = append(template.Submissions, submission)
		template.Checks.IsNew = template.Checks.IsNew && !mayBeRepeated(&submission)
	}
	if template.Recipients != nil {
		template.Kind = outbox.KindRecord
		if len(template.Submissions) > 1 {
			template.Kind = outbox.KindPack
		}
	}
	if refusal := checkMembership(b.membership); refusal != nil {
		return b.requireSaved(template, refusal)
	}
	parties, err := b.selectParties(template)
	if err != nil {
		return nil, &ItemError{first.Position, err}
	}
	requests, isPending, err := b.extractDecided(template, parties.Author)
	if err != nil || len(template.Submissions) == 0 {
		return requests, err
	}
	if parties.revokedName != "" && isPending {
		parties.refusal = fmt.Errorf("%w: recipient %q is revoked, and the node has yet to learn whether the record was saved before that", mailbox.ErrBehind, parties.revokedName)
	}
	if parties.refusal != nil {
		return nil, &ItemError{template.Submissions[0].Position, parties.refusal}
	}
	if template.Kind == outbox.KindPublic {
		entry := newEntry(first.Seeds[len(first.Seeds)-1], first.Body)
		return append(requests, deriveRequest(template, []outbox.Entry{entry}, template.Submissions, entry.ID)), nil
	}
	sealSubmissions := b.sealer.sealSubmissions
	if !template.IsBatch {
		sealSubmissions = b.sealSingleRecord
	}
	sealed, err := sealSubmissions(template, parties, b.getNoncePolicy())
	return append(requests, sealed...), err
}

// requireSaved returns certified requests for the submissions of template, or refusal for the first
// one that the node does not find.
func (b *intakeBatch) requireSaved(template *outbox.Request, refusal error) (requests []*outbox.Request, _ error) {
	query := b.tracker.newPastQuery(template, b.roster.getTrace().index)
	for _, submission := range gate.All(template.Submissions) {
		submission.UncheckedTime = b.getFirstTime(&b.drafts[submission.Position])
		result, _ := query.decidePast(&submission) // After an error, the verdict is verdictPending.
		if result.verdict == verdictPending || result.verdict == verdictUnknown {
			refusal = fmt.Errorf("%w; it cannot tell whether an earlier submission of this request was saved", refusal)
		}
		if result.verdict != verdictSaved {
			return nil, &ItemError{submission.Position, refusal}
		}
		if err := query.attachInclusion(result.saved); err != nil {
			return nil, err
		}
		requests = appendSaved(requests, result.saved)
	}
	return requests, nil
}

// selectParties returns the keys of a sealed request, which are those of the ledger's latest configuration. In a pause, the
// latest known one suffices: an attempt needs a recent block, and the reviser seals the record
// again if that shows other keys.
func (b *intakeBatch) selectParties(template *outbox.Request) (parties, error) {
	if template.Recipients == nil {
		return parties{}, nil
	}
	tip, tipErr := b.getCurrentTip()
	if tipErr != nil {
		tipErr = fmt.Errorf("%w; it does not know the recipients' current keys", tipErr)
		if !b.isPaused() {
			return parties{}, tipErr
		}
	}
	template.Checks.NextSequence = tip.Configuration.Sequence + 1
	found, err := b.sealer.findParties(tip, template.Recipients)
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

// extractDecided removes the saved submissions from template, and returns certified requests for
// them. It refuses one whose past is unknown, and sets Checks.IsUnique unless the verification must
// decide again. isPending means that one of the others may be saved too.
func (b *intakeBatch) extractDecided(template *outbox.Request, author uint32) (saved []*outbox.Request, isPending bool, _ error) {
	isWriter := b.coverage.barrierHeight.Load() > 0
	query := b.tracker.newPastQuery(template, author)
	template.Checks.IsUnique = template.Checks.IsNew || isWriter
	var remaining []outbox.StoredSubmission
	for _, submission := range gate.All(template.Submissions) {
		submission.UncheckedTime = b.getFirstTime(&b.drafts[submission.Position])
		result, err := query.decidePast(&submission)
		if err != nil && !errors.Is(err, store.ErrCorrupt) && !errors.Is(err, archive.ErrDamaged) { // the verification follows their repair
			return nil, false, err
		}
		switch result.verdict {
		case verdictSaved:
			if err := query.attachInclusion(result.saved); err != nil {
				return nil, false, err
			}
			saved = appendSaved(saved, result.saved)
			continue
		case verdictUnknown:
			advice := fmt.Sprintf("if the request is newer by over %v, state the time of its first submission", clientClockTolerance)
			if submission.UncheckedTime != outbox.UnstatedTime {
				advice = fmt.Sprintf("the stated time of its first submission is not over %v after that time", clientClockTolerance)
			}
			return nil, false, &ItemError{submission.Position, fmt.Errorf("%w; %s", result.err, advice)}
		case verdictUntouched:
			if isWriter {
				submission.UncheckedTime = b.tipTime + 1
			}
		case verdictPending, verdictCancelled:
			template.Checks.IsUnique, isPending = false, isPending || result.verdict == verdictPending
		}
		remaining = append(remaining, submission)
	}
	template.Submissions = remaining
	return saved, isPending, nil
}

// getFirstTime returns the outbox.StoredSubmission.UncheckedTime of d before any lookup. A stated
// time never spares a lookup. It only bounds the blocks that the node must be able to read.
func (b *intakeBatch) getFirstTime(d *draft) int64 {
	switch {
	case !hasIdempotencyKey(&d.StoredSubmission):
		return 0
	case d.firstSubmittedAt.IsZero() || !d.firstSubmittedAt.Before(b.now.Add(clientClockTolerance)):
		return outbox.UnstatedTime
	}
	return max(d.firstSubmittedAt.Add(-clientClockTolerance).UnixMilli(), 1)
}

// getNoncePolicy keeps a repetition from being linked to its original where checkHorizons relies on
// a stated or presumed age.
func (b *intakeBatch) getNoncePolicy() noncePolicy {
	coverage := b.coverage.getEffective()
	switch {
	case b.coverage.getArchiveHorizon(&coverage) > 0:
		return nonceAlways
	case coverage.PrunedHorizon > 0:
		return nonceIfDivisible
	}
	return nonceNever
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
	return in.getTime().Sub(in.startTime) < startUpDuration && !in.coverage.getScanState().isCompleteFor(outbox.KindRecord)
}
