package writer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
)

const (
	// defaultRequestAge is how long ago a submission without FirstSubmittedAt may have been
	// submitted first. The entry IDs of pruned gaps are kept for as long.
	defaultRequestAge = 24 * time.Hour
	// clientClockTolerance is subtracted from FirstSubmittedAt.
	clientClockTolerance = time.Minute
	maxGapCount          = 8
)

// openGap records that the blocks from firstHeight on may hold unknown entries of this member.
func (w *Writer) openGap(firstHeight uint64) {
	gaps := slices.Clone(w.coverage.Gaps)
	for len(gaps) > 0 && getLastHeight(gaps[len(gaps)-1]) >= firstHeight {
		firstHeight, gaps = min(firstHeight, gaps[len(gaps)-1].FirstHeight), gaps[:len(gaps)-1]
	}
	if len(gaps) == maxGapCount {
		gaps[1].FirstHeight, gaps = gaps[0].FirstHeight, gaps[1:]
	}
	gaps = append(gaps, outbox.Gap{FirstHeight: firstHeight, KeyFileID: w.keys.getKeyFileID()})
	w.coverage.Gaps = gaps
}

func getLastHeight(gap outbox.Gap) uint64 { return cmp.Or(gap.LastHeight, math.MaxUint64) }
func getLastTime(gap outbox.Gap) int64    { return cmp.Or(gap.LastTime, math.MaxInt64) }

// passBarrier ends the open gap once no earlier process can add a block to it.
func (w *Writer) passBarrier() {
	v := &w.view
	isPassed := v.BarrierRound != 0 && v.Tip.Round >= v.BarrierRound || v.Membership == mailbox.MembershipRevoked
	if !isPassed || w.barrierHeight > 0 {
		return
	}
	gaps := slices.Clone(w.coverage.Gaps)
	last := &gaps[len(gaps)-1]
	last.LastHeight, last.LastTime = v.Tip.Height, v.Tip.GetTime().UnixMilli()
	if v.BarrierRound == 1 { // the process started before the first block
		gaps = gaps[:len(gaps)-1]
	}
	w.barrierHeight, w.coverage.Gaps = v.Tip.Height, gaps
}

// skipPrunedBlocks handles a store that starts above blocks which this outbox has not
// released: the outbox is an old backup, or the store starts at a checkpoint.
func (w *Writer) skipPrunedBlocks() {
	prunedHeight := w.store.FirstHeight() - 1
	if prunedHeight <= w.coverage.ReleasedHeight {
		return
	}
	trace := w.traceRoster()
	firstHeight := max(w.coverage.ReleasedHeight, trace.admissionHeight) + 1
	w.coverage.ReleasedHeight = prunedHeight
	if prunedHeight < firstHeight {
		return
	}
	prunedRound := w.store.Tip().Round
	if block, err := w.store.ReadBlock(prunedHeight + 1); err == nil {
		prunedRound = block.Header.Round
	}
	for _, gap := range w.coverage.Gaps {
		// A key that the store does not name was not in use in the pruned blocks.
		if trace.isFound && gap.FirstHeight <= prunedHeight && firstHeight <= getLastHeight(gap) {
			prunedTime := w.getTimeline().GetTime(prunedRound).UnixMilli()
			w.coverage.PrunedHorizon = max(w.coverage.PrunedHorizon, min(prunedTime, getLastTime(gap)))
		}
	}
	if prunedHeight <= w.outbox.GetCursor().Height {
		return
	}
	w.unverified = w.queue.listRequests()
	for _, r := range slices.Concat(w.unverified, w.unqueued) {
		if !r.checks.IsNew {
			r.checks.IsUnique = false
			w.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.MayBeSaved, p.NeedsNewEntries = true, true })
		}
	}
}

func (w *Writer) getCoverage() outbox.Coverage {
	w.mutex.Lock()
	coverage := w.coverage
	w.mutex.Unlock()
	if coverage.IndexedHeight > 0 && w.pruned.getHeight() < coverage.IndexedHeight {
		coverage.PrunedHorizon = max(coverage.PrunedHorizon, coverage.IndexedTime)
	}
	return coverage
}

// getPrunedHorizon returns the Unix millisecond up to which a saved submission may be
// impossible to find because its blocks are pruned, or 0.
func (w *Writer) getPrunedHorizon(coverage *outbox.Coverage, isSealed bool) int64 {
	if !isSealed {
		return coverage.PrunedHorizon
	}
	if sent := w.getArchive(); sent != nil && sent.GetProgress().SkippedHeight <= w.traceRoster().admissionHeight {
		return min(coverage.PrunedHorizon, coverage.Version1Time)
	}
	return max(coverage.PrunedHorizon, coverage.IndexedTime)
}

// getKeyHorizon is like getPrunedHorizon for the submissions that only a lost entry secret
// would identify. The archive has the sealed ones of gaps that were scanned with that secret.
func (w *Writer) getKeyHorizon(coverage *outbox.Coverage, isSealed bool) int64 {
	horizon, trace := coverage.KeyHorizon, w.traceRoster()
	for _, gap := range coverage.Gaps {
		if gap.FirstHeight <= trace.lostKeyHeight && (!isSealed || gap.KeyFileID == w.keys.getKeyFileID()) {
			horizon = max(horizon, min(getLastTime(gap), w.getTimeline().GetTime(trace.lostKeyRound).UnixMilli()))
		}
	}
	return horizon
}

// checkHorizon fails if a submission from firstTime on can have been saved up to horizon.
func checkHorizon(firstTime, horizon int64, cause string) error {
	if horizon == 0 || firstTime > horizon {
		return nil
	}
	return fmt.Errorf("%w: its outbox may lack submissions up to %s, and %s; if the request is newer, state the time of its first submission",
		ErrUnverifiable, time.UnixMilli(horizon).UTC().Format(time.RFC3339), cause)
}

func (w *Writer) checkKeyHorizon(firstTime int64, isSealed bool) error {
	coverage := w.getCoverage()
	return checkHorizon(firstTime, w.getKeyHorizon(&coverage, isSealed), "its key file lacks the entry secret of that time")
}

// checkCoverage refuses a submission that the outbox lacks if it may be saved where the
// member cannot find it. If the store does not name the member's key yet, it leaves a part
// of the check to the verification.
func (in *intake) checkCoverage(submission *outbox.Submission, progress *outbox.Progress) error {
	d := &in.drafts[submission.Position]
	if in.isKnownNew(d) {
		return nil
	}
	isSealed, isTimeStated := d.recipients != nil, !d.firstSubmittedAt.IsZero() && d.firstSubmittedAt.Before(in.now.Add(clientClockTolerance))
	firstTime := in.now.Add(-defaultRequestAge).UnixMilli()
	if isTimeStated {
		firstTime = d.firstSubmittedAt.Add(-clientClockTolerance).UnixMilli()
	}
	if !in.traceRoster().isFound {
		submission.UncheckedTime = max(firstTime, 1)
	} else if err := in.checkKeyHorizon(firstTime, isSealed); err != nil {
		return err
	}
	coverage := in.getCoverage()
	err := checkHorizon(firstTime, in.getPrunedHorizon(&coverage, isSealed), "the blocks of that time are pruned")
	if err == nil || !isSealed || isTimeStated {
		return err
	}
	progress.MayBeSaved = true // its recipients drop a repetition
	return nil
}

func (in *intake) getNoncePolicy(template *outbox.Request) noncePolicy {
	coverage := in.getCoverage()
	switch {
	case template.Checks.IsNew:
		return nonceNever
	case in.getPrunedHorizon(&coverage, true) > 0:
		return nonceAlways
	case coverage.PrunedHorizon > 0:
		return nonceIfDivisible
	}
	return nonceNever
}
