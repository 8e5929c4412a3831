package writer

import (
	"errors"
	"fmt"
	"sync"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// Another process of this member may have saved or cancelled a submission that the outbox lacks or
// holds as pending. Every part of the writer that sends, cancels or reports one asks decidePast.

// verdict tells what other processes have done with a submission.
type verdict uint8

const (
	verdictPending   verdict = iota // the node has yet to read blocks that decide it
	verdictUntouched                // neither saved nor cancelled
	verdictSaved
	verdictCancelled // has a tombstone, and is not saved
	verdictUnknown   // the node lacks blocks or an entry secret that decide it
)

// past is the result of decidePast.
type past struct {
	verdict verdict
	// hasTombstone with verdictUntouched means that the cancellation came too late (withdraw.go).
	hasTombstone bool
	// saved is a certified request with only this submission, for verdictSaved.
	saved *outbox.Request
	// reason and err, which matches ErrUnverifiable, explain verdictUnknown.
	reason Reason
	err    error
	// isReversible with verdictUnknown means that the operator can still make the past known.
	isReversible bool
}

// pastQuery decides the past of the submissions of one request. Its flags are read before any
// lookup, so that the lookups cover at least what they claim.
type pastQuery struct {
	*tracker
	request *outbox.Request
	author  uint32
	// isScanned means that the store and the archive have passed every gap.
	isScanned bool
	// isSettled is the result of areAttemptsSettled.
	isSettled bool
	// listKeyPeriods caches roster.listKeyPeriods for the request's recipients.
	listKeyPeriods func() []keyPeriod
}

func (t *tracker) newPastQuery(request *outbox.Request, author uint32) *pastQuery {
	return &pastQuery{
		tracker: t, request: request, author: author, isSettled: t.areAttemptsSettled(request), isScanned: t.hasScannedGaps(request),
		listKeyPeriods: sync.OnceValue(func() []keyPeriod { return t.roster.listKeyPeriods(author, request.Recipients) }),
	}
}

// areAttemptsSettled reports whether the node knows the outcome of every attempt for request that
// any process has made outside the gaps.
func (t *tracker) areAttemptsSettled(request *outbox.Request) bool {
	return t.isTermCurrent() && !t.sender.hasAttemptInFlight(request.Number) && t.sender.hasScannedOverlap(request.Kind)
}

// hasScannedGaps reports whether the store and the archive have passed every block, certified or
// not, in which another process can have saved request.
func (t *tracker) hasScannedGaps(request *outbox.Request) bool {
	height, cursor := t.coverage.barrierHeight.Load(), t.outbox.GetCursor()
	if height == 0 && request.Progress.Attempts == 0 {
		if tip, err := t.getCurrentTip(); err == nil && tip.Height == cursor.PausedHeight && t.isOnlyProcessAt(tip.Height) {
			height = tip.Height
		}
	}
	return cursor.Height >= height && t.coverage.getScanStateAt(height).isCompleteFor(request.Kind) && t.roster.getTrace().isFound
}

// isOnlyProcessAt reports whether workers would have reported another process since the block at
// height, and have not. Such a process could send a repetition as soon as a pause ends.
func (t *tracker) isOnlyProcessAt(height uint64) bool {
	return !t.sender.getView().IsDuplicateUnknown && t.coverage.duplicateHeight.Load() <= height
}

// decidePast looks submission up under every entry secret. That it finds nothing counts only if the
// node has read all blocks that can hold it. After an error the verdict is verdictPending.
func (q *pastQuery) decidePast(submission *outbox.StoredSubmission) (past, error) {
	if !mayBeRepeated(submission) {
		return past{verdict: verdictUntouched}, nil
	}
	isPartlySaved := q.sender.isPartlySaved(q.request.Number) // read before a withdrawal can replace the request
	saved, savedErr := q.findSaved(submission)
	if saved != nil {
		return past{verdict: verdictSaved, saved: saved}, nil
	}
	hasTombstone, err := q.hasTombstone(submission)
	_, markerErr := q.coverage.readMarkers()
	upgradeTime, upgradeErr := q.coverage.findUpgradeTime()
	if err := errors.Join(savedErr, err, markerErr, upgradeErr); err != nil {
		return past{hasTombstone: hasTombstone}, err
	}
	// The horizons follow the lookups, during which blocks can be pruned or their index found damaged.
	result := q.coverage.checkHorizons(q.request, submission, upgradeTime, q.sender.getTime())
	progress := &q.request.Progress
	result.isReversible = result.isReversible && !progress.MayBeSaved
	if progress.MayBeSaved && result.verdict != verdictUnknown && (progress.NeedsNewEntries || hasTombstone || q.isLossSuspected()) {
		result = newUnscannedPast()
	} else if q.request.Kind == outbox.KindPublic && q.keys.lacksPublicSeeds(submission) && (q.isLossSuspected() || q.hasMissedLaterKey(submission)) {
		result = past{verdict: verdictUnknown, reason: ReasonKeyFileReplaced, err: fmt.Errorf("%w: an earlier release queued it before a key rotation", ErrUnverifiable)}
	}
	result.hasTombstone = hasTombstone
	tombstoneVerdict := verdictCancelled
	if hasTombstone && isPartlySaved {
		if tombstoneVerdict, err = q.decideLateCancellation(submission); err != nil {
			return past{hasTombstone: true}, err
		}
	}
	isBinding := hasTombstone && tombstoneVerdict != verdictUntouched
	switch {
	case result.verdict != verdictUntouched:
	case !q.isScanned || isBinding && !q.isSettled:
		result.verdict = verdictPending
	case isBinding:
		result.verdict = tombstoneVerdict
	}
	return result, nil
}

func newUnscannedPast() past {
	return past{verdict: verdictUnknown, reason: ReasonLedgerPruned, err: fmt.Errorf("%w: blocks that may hold it were pruned before their scan", ErrUnverifiable)}
}

// isLossSuspected reports whether the outbox is incomplete or reported lost. An archive that starts
// at a checkpoint is no evidence of a loss, since an ordinary first start leaves one.
func (t *tracker) isLossSuspected() bool {
	return t.coverage.getReportedLossHeight() > 0
}

// hasMissedLaterKey reports whether the ledger had a key that is newer than the seeds of submission
// before this term began, so that another process may have written with it.
func (t *tracker) hasMissedLaterKey(submission *outbox.StoredSubmission) bool {
	barrierHeight, keyCount := t.coverage.barrierHeight.Load(), 0
	t.roster.visitMemberKeys(func(member *ledger.Member, header *ledger.Header, _ bool) {
		if (barrierHeight == 0 || header.Height <= barrierHeight) && t.roster.hasKeyOf(member) {
			keyCount++
		}
	})
	return keyCount > max(len(submission.Seeds), 1)
}

// mayBeRepeated is false for a submission that has random seeds and was never stored.
func mayBeRepeated(submission *outbox.StoredSubmission) bool {
	return hasIdempotencyKey(submission) || submission.Sequence > 0
}

// decideItemPast is decidePast for a pending item, unless this term has already decided it.
func (t *tracker) decideItemPast(item *outbox.Item) (past, error) {
	if !t.sender.isRequestUnresolved(item.Request.Number) {
		return past{verdict: verdictUntouched}, nil
	}
	result, err := t.newPastQuery(item.Request, t.roster.getTrace().index).decidePast(&item.StoredSubmission)
	// The block that settled the attempts may have certified an entry, which voids the tombstone.
	if result.verdict == verdictCancelled && !t.sender.isRequestUnresolved(item.Request.Number) {
		result.verdict = verdictPending
	}
	return result, err
}

// resolveItem applies to a pending or unverifiable item what the ledger and the archive already show, so that
// no answer waits for the reviser. isCancelling means that the item has a tombstone, but may
// still turn out to be saved.
func (t *tracker) resolveItem(item *outbox.Item) (resolved *outbox.Item, isCancelling bool, _ error) {
	if mayBeSavedElsewhere(item) {
		resolved, err := t.resolveUnverifiable(item)
		return resolved, false, err
	}
	if item.GetOutcome() != outbox.OutcomePending {
		return item, false, nil
	}
	switch result, err := t.decideItemPast(item); result.verdict {
	case verdictSaved:
		return &outbox.Item{StoredSubmission: result.saved.Submissions[0], Request: result.saved}, false, nil
	case verdictCancelled:
		// An attempt that was in flight when item was read may have been certified since.
		if latest, err := t.outbox.FindItem(item.ID); err != nil {
			return item, true, err
		} else if latest.GetOutcome() != outbox.OutcomePending {
			return &latest, false, nil
		}
		cancelled := *item.Request
		cancelled.Cancelled = []uint16{item.Index}
		return &outbox.Item{StoredSubmission: item.StoredSubmission, Request: &cancelled}, false, nil
	default:
		return item, result.hasTombstone, err
	}
}
