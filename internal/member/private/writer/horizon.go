package writer

import (
	"fmt"
	"math"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
)

// A horizon is the Unix millisecond up to which the gaps have blocks in which a lookup cannot find
// this member's entries, or 0 if they have none.

// horizonPair holds the horizons that have one cause.
type horizonPair struct {
	reason Reason
	cause  string
	// entryTime applies to public entries and tombstones, which only the ledger has. recordTime
	// applies to sealed records, which the archive has too.
	entryTime, recordTime int64
	// visibleTime applies to the saved copy of an entry for which archive.IsVisiblyPublic holds.
	visibleTime int64
	// The cause affects no block above lastHeight.
	lastHeight uint64
}

func (c *coverageMap) listHorizons() []horizonPair {
	coverage := c.getEffective()
	keyTime := c.getKeyHorizon(&coverage, false)
	keyHeight := c.roster.getTrace().lostKeyHeight
	if state := c.markerState.Load(); state != nil {
		for _, lost := range state.lostRanges {
			keyHeight = max(keyHeight, lost.LastHeight)
		}
	}
	return []horizonPair{
		{ReasonKeyFileReplaced, "its key file lacks the entry secret of that time", keyTime, c.getKeyHorizon(&coverage, true), keyTime, keyHeight},
		{ReasonLedgerPruned, "the blocks of that time are pruned", coverage.PrunedHorizon, c.getArchiveHorizon(&coverage), c.getPermanentHorizon(&coverage), coverage.ReleasedHeight},
	}
}

// checkHorizons returns verdictUntouched if no horizon hides what became of submission.
//
// Every restart leaves a gap that finally passes a horizon. Unless the outbox is known to be lost, such
// gaps count as downtime once they are older than defaultRequestAge, except for a submission that
// the node could not find if it was saved, and that is known to be as old or is an opaque public entry.
func (c *coverageMap) checkHorizons(submission *outbox.Submission, upgradeTime int64, now time.Time) past {
	firstTime, isUnopened := submission.GetUncheckedTime(), c.sent.getOpened != nil && c.sent.getArchive() == nil
	recentTime := min(now.Add(-defaultRequestAge).UnixMilli(), submission.SubmittedAt)
	isHidden := func(horizon int64) bool { return horizon > 0 && firstTime <= horizon }
	result := past{verdict: verdictUntouched}
	isOpaque := submission.Kind == outbox.KindPublic && !archive.IsVisiblyPublic(submission.Body)
	for _, pair := range c.listHorizons() {
		horizon, savedHorizon := max(pair.entryTime, pair.recordTime), pair.recordTime
		if isOpaque {
			horizon, savedHorizon = pair.entryTime, pair.entryTime
		} else if submission.Kind == outbox.KindPublic {
			horizon, savedHorizon = pair.entryTime, pair.visibleTime
		}
		cause := pair.cause
		switch {
		case !isHidden(horizon):
			continue
		case isUnopened:
			result.verdict = verdictPending // the archive knows its own gaps, and whether the outbox was lost
			continue
		case horizon >= recentTime:
		case c.isOutboxLostBy(pair.lastHeight, isOpaque):
			cause += " (the outbox is reported lost; `meridian outbox dismiss-loss` declares that no client will repeat an earlier request)"
		case (firstTime != outbox.UnstatedTime || isOpaque) && isHidden(savedHorizon):
			horizon = savedHorizon
		default:
			continue
		}
		result = newHiddenPast(pair.reason, horizon, cause)
		result.isReversible = pair.reason == ReasonKeyFileReplaced && c.hasOtherNodeRotated()
		return result
	}
	if submission.UncheckedTime == 0 { // It has no idempotency key, or an earlier release accepted it.
		return result
	}
	isHiddenAtPresumedAge := func(horizon int64) bool {
		return isHidden(horizon) && (firstTime != outbox.UnstatedTime || horizon >= recentTime)
	}
	if bound := c.boundUntrackedHorizon(upgradeTime); isHiddenAtPresumedAge(bound) {
		if horizon := min(bound, c.getPrunedTime(c.store.FirstHeight()-1)); isHiddenAtPresumedAge(horizon) {
			return newHiddenPast(ReasonLedgerPruned, horizon, "the first release's blocks of that time are pruned")
		}
	}
	if horizon := c.getSkippedMarkerHorizon(); isHiddenAtPresumedAge(horizon) {
		result = newHiddenPast(ReasonKeyFileReplaced, horizon, "the blocks that it has skipped may show a `key rotate` that its key file lacks "+
			"(if the key file is the member's newest, `meridian outbox dismiss-loss` ends this refusal)")
		result.isReversible = true
	}
	return result
}

func newHiddenPast(reason Reason, horizon int64, cause string) past {
	return past{verdict: verdictUnknown, reason: reason, err: fmt.Errorf("%w: its outbox may lack submissions and cancellations up to %s, and %s",
		ErrUnverifiable, time.UnixMilli(horizon).UTC().Format(time.RFC3339), cause)}
}

// getReportedLossHeight returns the last block for which the outbox is incomplete or reported lost, or 0.
func (c *coverageMap) getReportedLossHeight() uint64 {
	if c.isOutboxIncomplete() { // read first, since the archive takes this report over
		return math.MaxUint64
	}
	if sent := c.sent.getArchive(); sent != nil {
		return sent.GetGaps()[archive.GapOutbox].LastHeight
	}
	return 0
}

// isOutboxLostBy reports whether the archive attributes a block up to height to a lost outbox.
// includesCopy also counts a copy of the files, which may have been a move.
func (c *coverageMap) isOutboxLostBy(height uint64, includesCopy bool) bool {
	sent := c.sent.getArchive()
	if sent == nil {
		return false
	}
	lossHeight := sent.GetOutboxLossHeight()
	if lossHeight == 0 && includesCopy {
		lossHeight = sent.GetGaps()[archive.GapOutbox].FirstHeight
	}
	return lossHeight > 0 && lossHeight <= height+1 // after a checkpoint, the gap can start with the first scanned block
}

// getArchiveHorizon returns the horizon of the pruned blocks whose records the archive may lack.
func (c *coverageMap) getArchiveHorizon(coverage *outbox.Coverage) int64 {
	skippedTime := int64(math.MaxInt64)
	if sent := c.sent.getArchive(); sent != nil {
		gaps := sent.GetGaps()
		last := gaps[archive.GapInitial]
		if gaps[archive.GapPruned].LastHeight > last.LastHeight {
			last = gaps[archive.GapPruned]
		}
		if sent.GetProgress().SkippedHeight <= c.roster.getTrace().admissionHeight {
			skippedTime = 0
		} else if last.LastRound > 0 {
			skippedTime = c.roster.getTimeline().GetTime(last.LastRound).UnixMilli()
		}
	}
	return max(c.getVersion1Horizon(coverage), min(skippedTime, max(coverage.PrunedHorizon, coverage.IndexedTime)))
}

// getKeyHorizon returns the horizon of the submissions that only a lost entry secret would
// identify. The archive has the sealed ones of gaps that were scanned with that secret.
func (c *coverageMap) getKeyHorizon(coverage *outbox.Coverage, isSealed bool) int64 {
	horizon, trace := max(coverage.KeyHorizon, c.getLostSecretHorizon(coverage.Gaps)), c.roster.getTrace()
	for _, gap := range coverage.Gaps {
		if gap.FirstHeight <= trace.lostKeyHeight && (!isSealed || gap.KeyFileID == c.keys.getKeyFileID()) {
			horizon = max(horizon, min(getLastTime(gap), c.roster.getTimeline().GetTime(trace.lostKeyRound).UnixMilli()))
		}
	}
	return horizon
}
