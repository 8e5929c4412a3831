package writer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
)

// maxVerifiedCount bounds the submissions that one Advance verifies, except for one pack.
const maxVerifiedCount = 256

// errPastPending postpones the verification of a request.
var errPastPending = errors.New("a submission has verdictPending")

// errSecretMissing postpones it until coverageMap.mayLackNewestSecret is false.
var errSecretMissing = errors.New("a submission has a reversible verdictUnknown")

// reviser changes the requests that the outbox already has: it cancels them (cancel.go), and
// replaces those whose entries must not be sent.
type reviser struct {
	outbox   *outbox.Outbox
	keys     *keySource
	roster   *roster
	coverage *coverageMap
	migrated *migratedReader
	sealer   *sealer
	tracker  *tracker
	sender   *sender
	// mutex serializes the changes.
	mutex sync.Mutex
}

// verifyRequests replaces the requests whose entries must not be sent: because they are
// saved in another form, hold a cancelled submission or are sealed to retired keys.
func (re *reviser) verifyRequests() error {
	// A running Cancel waits for an fsync. The next Advance does the work.
	if !re.sender.hasUnverified() || !re.mutex.TryLock() {
		return nil
	}
	defer re.mutex.Unlock()
	defer re.sender.refreshState()
	view, candidates := re.sender.listVerifiable(re.coverage.getScanState(), re.coverage.mayLackNewestSecret())
	for count := 0; count < maxVerifiedCount && len(candidates) > 0; candidates = candidates[1:] {
		r := candidates[0].request
		stored, err := re.outbox.ReadRequest(r.number)
		if errors.Is(err, ErrNotFound) && r.kind == outbox.KindTombstone {
			continue // an earlier candidate has withdrawn it
		} else if err != nil {
			return err
		}
		count += max(1, len(stored.Submissions))
		v := verification{reviser: re, view: &view, stored: stored, wasUnique: candidates[0].isUnique}
		err = v.verifyRequest()
		if errors.Is(err, archive.ErrDamaged) || errors.Is(err, errPastPending) {
			continue // r waits for the archive, or for the latest blocks
		}
		if errors.Is(err, errSecretMissing) {
			re.sender.markSecretMissing(r)
			continue
		}
		if err != nil {
			return fmt.Errorf("verify a queued request: %w", err)
		}
		re.sender.removeIfFinished(r)
		re.sender.resumeRequest(r, stored.Checks.NextSequence)
	}
	return nil
}

// verification moves submissions out of stored into replacements. If any has moved, or the
// keys have changed, the others are sealed again.
type verification struct {
	*reviser
	view         *mailbox.View
	stored       *outbox.Request
	wasUnique    bool
	replacements []*outbox.Request
	failedCount  int
}

func (v *verification) verifyRequest() error {
	v.stored.Checks = outbox.Checks{Term: v.sender.getTerm(), IsNew: true, IsUnique: true, NextSequence: v.view.Tip.Configuration.Sequence + 1}
	if v.stored.Kind == outbox.KindPublic || v.stored.Kind == outbox.KindTombstone {
		v.stored.Checks.NextSequence = math.MaxUint64
	}
	if err := v.buildReplacements(); err != nil {
		return err
	}
	isObsoleteTombstone := v.stored.Kind == outbox.KindTombstone && (v.stored.Progress.MayBeSaved || v.view.Membership == mailbox.MembershipRevoked)
	if len(v.replacements) == 0 && !isObsoleteTombstone {
		return v.outbox.RepairLog() // a failed cancellation must not take effect after a send
	}
	if stored := v.stored; stored.Kind == outbox.KindMigrated { // the replacement has no entries to decrypt
		body, err := v.migrated.readBody(stored)
		if err != nil {
			return err
		}
		v.replacements[0].Submissions[0].Body = body
	}
	if err := v.outbox.Replace(v.stored.Number, v.replacements); err != nil {
		return err
	}
	v.sender.counters.failed.Add(int64(v.failedCount))
	return nil
}

func (v *verification) buildReplacements() error {
	stored := v.stored
	v.extractCancelled(stored.Cancelled)
	if len(stored.Submissions) == 0 {
		return nil
	}
	if stored.Kind == outbox.KindMigrated {
		if err := v.convertMigratedRecord(); err != nil {
			return err
		}
	}
	if !v.wasUnique {
		if err := v.extractDecided(); err != nil {
			return err
		}
	}
	switch {
	case len(stored.Submissions) == 0:
	case v.view.Membership == mailbox.MembershipRevoked:
		v.failSubmissions(ReasonAuthorRevoked, "this member was revoked before the submission was sent")
	case stored.Kind == outbox.KindRecord || stored.Kind == outbox.KindPack:
		return v.resealSubmissions()
	}
	return nil
}

// extractSubmissions removes and returns the submissions whose Index is among the sorted indexes.
func (v *verification) extractSubmissions(indexes []uint16) (extracted []outbox.StoredSubmission) {
	v.stored.Submissions = slices.DeleteFunc(v.stored.Submissions, func(submission outbox.StoredSubmission) bool {
		_, isListed := slices.BinarySearch(indexes, submission.Index)
		if isListed {
			extracted = append(extracted, submission)
		}
		return isListed
	})
	return extracted
}

func (v *verification) extractCancelled(indexes []uint16) {
	if len(indexes) == 0 {
		return
	}
	cancelled := deriveRequest(v.stored, nil, v.extractSubmissions(indexes))
	for index := range cancelled.Submissions {
		cancelled.Cancelled = append(cancelled.Cancelled, uint16(index))
	}
	v.replacements = append(v.replacements, cancelled)
}

// extractDecided leaves in stored only the submissions that are known to be neither saved nor cancelled.
func (v *verification) extractDecided() error {
	query := v.tracker.newPastQuery(v.stored, v.roster.getTrace().index)
	indexes := map[verdict][]uint16{}
	var saved []*outbox.Request
	var unknown past
	for _, submission := range gate.All(v.stored.Submissions) {
		result, err := query.decidePast(&submission)
		switch result.verdict {
		case verdictPending:
			return cmp.Or(err, errPastPending)
		case verdictSaved:
			if err := query.attachInclusion(result.saved); err != nil {
				return err
			}
			saved = appendSaved(saved, result.saved)
		case verdictUnknown:
			if result.isReversible && v.view.Membership != mailbox.MembershipRevoked {
				return errSecretMissing
			}
			unknown = result
		case verdictUntouched:
			if result.hasTombstone {
				if err := query.withdrawTombstones(&submission); err != nil {
					return err
				}
			}
		case verdictCancelled:
		}
		indexes[result.verdict] = append(indexes[result.verdict], submission.Index)
	}
	v.extractSubmissions(indexes[verdictSaved])
	v.replacements = append(v.replacements, saved...)
	v.extractCancelled(indexes[verdictCancelled])
	if unknown.err != nil {
		detail := unknown.err.Error() + "; if its readers lack it and should get it, submit it with a new idempotency key"
		v.addFailure(v.extractSubmissions(indexes[verdictUnknown]), outbox.OutcomeUnverifiable, unknown.reason, detail)
	}
	return nil
}

// resealSubmissions seals the remaining submissions again, unless their entries are still right.
// Entries that are already saved stay an incomplete record, which no inbox delivers.
func (v *verification) resealSubmissions() error {
	p, err := v.sealer.findParties(v.view.Tip, v.stored.Recipients)
	if p.revokedName != "" {
		v.failSubmissions(ReasonRecipientRevoked, fmt.Sprintf("recipient %q was revoked before the record was sent", p.revokedName))
		return nil
	}
	if err := errors.Join(err, p.refusal); err != nil {
		return err
	}
	if len(v.replacements) == 0 && p.computeKeysHash() == v.stored.KeysHash {
		return nil
	}
	sealed, err := v.sealer.sealSubmissions(v.stored, p, nonceAlways)
	v.replacements = append(v.replacements, sealed...)
	return err
}

// failSubmissions ends the remaining submissions. Their bodies stay readable.
func (v *verification) failSubmissions(reason Reason, detail string) {
	outcome := outbox.OutcomeFailed
	if v.stored.Progress.MayBeSaved {
		outcome = outbox.OutcomeUnverifiable
	}
	v.addFailure(v.stored.Submissions, outcome, reason, detail)
}

func (v *verification) addFailure(submissions []outbox.StoredSubmission, outcome outbox.Outcome, reason Reason, detail string) {
	failed := deriveRequest(v.stored, nil, submissions)
	failed.Failure = &outbox.Failure{Outcome: outcome, Reason: string(reason), Detail: detail}
	v.replacements, v.failedCount = append(v.replacements, failed), v.failedCount+len(submissions)
}
