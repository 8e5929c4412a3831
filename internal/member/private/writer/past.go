package writer

import (
	"errors"
	"fmt"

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
	verdict      verdict
	hasTombstone bool
	// hasPartialCopy means that a pack has brought the record to some of its recipients.
	hasPartialCopy bool
	// saved is a certified copy of the request, for verdictSaved.
	saved *outbox.Request
	// reason and err, which matches ErrUnverifiable, explain verdictUnknown.
	reason Reason
	err    error
	// isReversible with verdictUnknown means that the operator can still make the past known.
	isReversible bool
}

// pastQuery decides the past of one request. Its flags are read before any
// lookup, so that the lookups cover at least what they claim.
type pastQuery struct {
	*tracker
	request *outbox.Request
	author  uint32
	// isScanned means that the store and the archive have passed every gap.
	isScanned bool
	// isSettled is the result of areAttemptsSettled.
	isSettled bool
}

func (t *tracker) newPastQuery(request *outbox.Request, author uint32) *pastQuery {
	return &pastQuery{
		tracker: t, request: request, author: author, isSettled: t.areAttemptsSettled(request.Number, request.Kind), isScanned: t.hasScannedGaps(request),
	}
}

// areAttemptsSettled reports whether the node knows the outcome of every attempt for a request that
// any process has made outside the gaps.
func (t *tracker) areAttemptsSettled(number uint64, kind outbox.Kind) bool {
	return t.isTermCurrent() && !t.sender.hasAttemptInFlight(number) && t.sender.hasScannedOverlap(kind)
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
	return cursor.Height >= height && t.sender.hasRecovered(height) && t.coverage.getScanStateAt(height).isCompleteFor(request.Kind) && t.roster.getTrace().isFound
}

// isOnlyProcessAt reports whether workers would have reported another process since the block at
// height, and have not. Such a process could send a repetition as soon as a pause ends.
func (t *tracker) isOnlyProcessAt(height uint64) bool {
	return !t.sender.getView().IsDuplicateUnknown && t.coverage.duplicateHeight.Load() <= height
}

// decidePast looks the request up under every entry secret. That it finds nothing counts only if the
// node has read all blocks that can hold it. After an error the verdict is verdictPending.
func (q *pastQuery) decidePast() (past, error) {
	saved, savedErr := q.findSaved()
	if saved != nil {
		return past{verdict: verdictSaved, saved: saved}, nil
	}
	hasTombstone, err := q.hasTombstone()
	hasPartialCopy, copyErr := q.hasPartialCopy()
	_, markerErr := q.coverage.readMarkers()
	upgradeTime, upgradeErr := q.coverage.findUpgradeTime()
	if err := errors.Join(savedErr, err, copyErr, markerErr, upgradeErr); err != nil {
		return past{hasTombstone: hasTombstone}, err
	}
	// The horizons follow the lookups, during which blocks can be pruned or their index found damaged.
	submission, progress := &q.request.Submission, &q.request.Progress
	result := q.coverage.checkHorizons(submission, upgradeTime, q.sender.getTime())
	result.isReversible = result.isReversible && !progress.MayBeSaved
	if progress.MayBeSaved && result.verdict != verdictUnknown && (progress.MustNotBeSent || hasTombstone || q.isLossSuspected()) {
		result = newUnscannedPast()
	} else if submission.Kind == outbox.KindPublic && q.keys.lacksPublicSeeds(submission) && (q.isLossSuspected() || q.hasMissedLaterKey(submission)) {
		result = past{verdict: verdictUnknown, reason: ReasonKeyFileReplaced, err: fmt.Errorf("%w: an earlier release queued it before a key rotation", ErrUnverifiable)}
	}
	// A record that some recipients have is completed, even if a second node has cancelled it.
	result.hasPartialCopy = hasPartialCopy
	result.hasTombstone = hasTombstone && !result.hasPartialCopy
	switch {
	case result.verdict != verdictUntouched:
	case !q.isScanned || result.hasTombstone && !q.isSettled:
		result.verdict = verdictPending
	case result.hasTombstone:
		result.verdict = verdictCancelled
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
func (t *tracker) hasMissedLaterKey(submission *outbox.Submission) bool {
	barrierHeight, keyCount := t.coverage.barrierHeight.Load(), 0
	t.roster.visitMemberKeys(func(member *ledger.Member, header *ledger.Header, _ bool) {
		if (barrierHeight == 0 || header.Height <= barrierHeight) && t.roster.hasKeyOf(member) {
			keyCount++
		}
	})
	return keyCount > max(len(submission.Seeds), 1)
}

// resolveRequest applies to a pending or revisable request what the ledger and the archive already show, so
// that no answer waits for the decider. isCancelling means that it may still turn out to be saved.
func (t *tracker) resolveRequest(stored *outbox.Request) (resolved *outbox.Request, isCancelling bool, _ error) {
	if mayBeSavedElsewhere(stored) {
		resolved, err := t.resolveUnverifiable(stored)
		return resolved, false, err
	}
	isCancelling = stored.IsCancelRequested && !stored.Progress.IsPartlySaved
	if stored.Progress.Outcome != outbox.OutcomePending || !t.sender.isRequestUnresolved(stored.Number) {
		return stored, isCancelling, nil
	}
	switch result, err := t.newPastQuery(stored, t.roster.getTrace().index).decidePast(); result.verdict {
	case verdictSaved:
		return result.saved, false, nil
	case verdictCancelled:
		// An attempt that was in flight when stored was read may have been certified since.
		latest, err := t.outbox.FindRequest(stored.ID)
		if err != nil {
			return stored, true, err
		} else if latest.Progress.Outcome == outbox.OutcomePending && latest.Progress.SavedMask == 0 {
			latest.Progress.Outcome = outbox.OutcomeCancelled
		}
		return latest, false, nil
	default:
		return stored, isCancelling || result.hasTombstone, err
	}
}
