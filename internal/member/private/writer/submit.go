package writer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// Submit makes all submissions durable, or none, and returns their statuses. A repeated
// submission returns the status of the original. Several submissions are a batch: they
// are packed where their order allows, and sent after single submissions. Concurrent calls
// share one fsync. The refusal of one submission is an *ItemError.
func (w *Writer) Submit(submissions []Submission) ([]Status, error) {
	drafts := make([]draft, len(submissions))
	for index, submission := range gate.All(submissions) {
		created, err := w.newDraft(submission)
		if err != nil {
			return nil, &ItemError{index, err}
		}
		created.Position = index
		drafts[index] = created
	}
	w.horizonMutex.RLock()
	defer w.horizonMutex.RUnlock()
	items, err := w.storeDrafts(drafts)
	for errors.Is(err, outbox.ErrDuplicate) { // a concurrent call has stored one of the keys
		items, err = w.storeDrafts(drafts)
	}
	if err != nil {
		return nil, err
	}
	w.refreshState()
	statuses := make([]Status, len(items))
	for index := range items {
		statuses[index] = w.buildStatus(&items[index])
	}
	return statuses, nil
}

// storeDrafts adds the drafts that the outbox lacks, and returns the item of every draft.
func (w *Writer) storeDrafts(drafts []draft) ([]outbox.Item, error) {
	items := make([]outbox.Item, len(drafts))
	firstIndexes := map[ledger.Hash]int{} // of the idempotency keys that the outbox lacks
	var unknown []*draft
	for index := range drafts {
		next := &drafts[index]
		original, err := w.findOriginal(next, drafts, firstIndexes)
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

	intake := w.beginIntake(drafts)
	var requests []*outbox.Request
	for _, group := range gate.All(groupDrafts(unknown)) {
		built, err := intake.buildRequests(group)
		if err != nil {
			return nil, err
		}
		requests = append(requests, built...)
	}
	if err := w.outbox.Append(requests); err != nil {
		return nil, err
	}
	for _, stored := range requests {
		for _, submission := range stored.Submissions {
			items[submission.Position] = outbox.Item{Submission: submission, Request: stored}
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
func (w *Writer) findOriginal(next *draft, drafts []draft, firstIndexes map[ledger.Hash]int) (outbox.Item, error) {
	if !hasIdempotencyKey(&next.Submission) {
		return outbox.Item{}, ErrNotFound
	}
	if index, isRepeated := firstIndexes[next.IdempotencyKey]; isRepeated {
		return outbox.Item{Submission: drafts[index].Submission}, nil
	}
	return w.outbox.FindItem(next.IdempotencyKey)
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

// intake is the state of the writer at the start of one attempt to store drafts.
type intake struct {
	*Writer
	drafts     []draft
	now        time.Time
	round      uint64
	membership mailbox.Membership
	scan       scanState
}

func (w *Writer) beginIntake(drafts []draft) *intake {
	in := &intake{Writer: w, drafts: drafts, now: w.options.Now(), scan: w.getScanState()}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The view stands still while the member is cut off.
	tip := &w.view.Tip
	in.round, in.membership = max(w.view.NextRound, tip.Round+1, tip.Configuration.RoundAt(in.now)), w.view.Membership
	return in
}

// buildRequests returns the requests for one result of groupDrafts.
func (in *intake) buildRequests(group []*draft) ([]*outbox.Request, error) {
	first := group[0]
	template := &outbox.Request{
		Kind: outbox.KindPublic, IsBatch: len(in.drafts) > 1, Recipients: first.recipients, Round: in.round, SubmittedAt: in.now.UnixMilli(),
		Checks: outbox.Checks{IsNew: true, NextSequence: math.MaxUint64},
	}
	for _, member := range group {
		template.Submissions = append(template.Submissions, member.Submission)
		template.Checks.IsNew = template.Checks.IsNew && in.isKnownNew(member)
	}
	parties, err := in.selectParties(template)
	if err != nil {
		return nil, &ItemError{first.Position, err}
	}
	// The scan of the chain finds a public entry that can have had no other ID.
	hasOneID := template.Kind == outbox.KindPublic && len(first.Seeds) == 1
	template.Checks.IsUnique = template.Checks.IsNew || hasOneID || in.scan.isCompleteFor(template.Kind)
	requests, err := in.extractSaved(template, parties.Author)
	if errors.Is(err, store.ErrCorrupt) || errors.Is(err, archive.ErrDamaged) { // the verification repeats the lookup after the repair
		template.Checks.IsUnique, err = template.Checks.IsNew, nil
	}
	if err != nil || len(template.Submissions) == 0 {
		return requests, err
	}
	for index := range template.Submissions {
		submission := &template.Submissions[index]
		if err := cmp.Or(parties.refusal, in.checkCoverage(submission, &template.Progress)); err != nil {
			return nil, &ItemError{submission.Position, err}
		}
		template.Checks.IsUnique = template.Checks.IsUnique && submission.UncheckedTime == 0
	}
	if template.Kind == outbox.KindPublic {
		entry := newEntry(first.Seeds[len(first.Seeds)-1], first.Body)
		return append(requests, deriveRequest(template, []outbox.Entry{entry}, template.Submissions, entry.ID)), nil
	}
	sealed, err := in.sealSubmissions(template, parties, in.getNoncePolicy(template))
	return append(requests, sealed...), err
}

// selectParties checks that this member may write. For a sealed request it sets the kind
// and returns the keys, which are those of the ledger's latest configuration.
func (in *intake) selectParties(template *outbox.Request) (parties, error) {
	if err := checkMembership(in.membership); err != nil {
		return parties{}, err
	}
	if template.Recipients == nil {
		return parties{}, nil
	}
	tip, err := in.options.GetCurrentTip()
	if err != nil {
		return parties{}, fmt.Errorf("%w; it does not know the recipients' current keys", err)
	}
	template.Kind, template.Checks.NextSequence = outbox.KindRecord, tip.Configuration.Sequence+1
	if len(template.Submissions) > 1 {
		template.Kind = outbox.KindPack
	}
	return in.findParties(tip.Configuration, template.Recipients)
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

// maxClientClockLead is how far a client's clock may be ahead for its time to show that a
// submission is new.
const maxClientClockLead = 2 * time.Second

// isKnownNew reports whether no earlier process can have received d.
func (in *intake) isKnownNew(d *draft) bool {
	return !hasIdempotencyKey(&d.Submission) || d.firstSubmittedAt.After(in.startTime) && d.firstSubmittedAt.Before(in.now.Add(maxClientClockLead))
}
