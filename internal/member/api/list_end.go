package api

// A client reads a list until a page is empty. The proof that a page is current takes about a round, in
// which the ledger grows, so the last page would never be empty without the two rules of readNextPage.

import (
	"math"
	"time"

	"meridian.example/meridian/ledger"
)

// pageReader returns an ascending page of the blocks up to lastHeight, and the height of its first
// element, or 0.
type pageReader func(lastHeight uint64) (result answer, firstHeight uint64, _ error)

// readNextPage is readFresh for a page that continues a list.
//
// The page is empty if all its elements were saved after the request arrived. That can be proved only if
// no block was in flight then, so a last page with elements first waits for the block in flight.
func (f freshReader) readNextPage(r *request, from source, read pageReader) (any, error) {
	arrivalHeight, barrier, arrivalTime := f.store.Tip().Height, f.node.NewReadBarrier(), time.Now()
	isLastPage := false
	readAsOfArrival := func() (answer, error) {
		result, firstHeight, err := read(math.MaxUint64)
		if err == nil && firstHeight > arrivalHeight && f.isRoundAfter(firstHeight, f.node.GetBarrierTime(barrier)) {
			result, firstHeight, err = read(firstHeight - 1)
		}
		isLastPage = firstHeight > 0 && result.validity == validIfCurrent
		return result, err
	}
	value, err := f.readFresh(r, from, readAsOfArrival)
	if barrierTime := f.node.GetBarrierTime(barrier); err == nil && isLastPage && !barrierTime.IsZero() && f.waitForBlockInFlight(r, barrierTime.Add(time.Since(arrivalTime))) {
		return f.readFresh(r, from, readAsOfArrival)
	}
	return value, err
}

// readPage is readNextPage if isContinued, unless the request polls, follows or accepts a stale answer.
func (f freshReader) readPage(r *request, from source, isContinued bool, read pageReader) (any, error) {
	if isContinued && !r.query.Has("wait") && !r.parseBool("follow") && !r.parseBool("stale") {
		return f.readNextPage(r, from, read)
	}
	return f.readFresh(r, from, func() (answer, error) {
		result, _, err := read(math.MaxUint64)
		return result, err
	})
}

// isRoundAfter reports whether the round of the block at height began after ledgerTime, unless that is zero.
func (f freshReader) isRoundAfter(height uint64, ledgerTime time.Time) bool {
	if ledgerTime.IsZero() {
		return false
	}
	block, err := f.readBlock(height)
	return err == nil && ledger.NewTimeline(f.store.Genesis(), f.store.GetTransitions(height)).GetTime(block.Header.Round).After(ledgerTime)
}

// waitForBlockInFlight waits up to one round for a new block, if a round has begun since that of the last
// one. It reports whether it has waited.
func (f freshReader) waitForBlockInFlight(r *request, ledgerTime time.Time) bool {
	tip := f.store.Tip()
	if ledgerTime.Before(tip.Configuration.RoundStart(tip.Round + 1)) {
		return false
	}
	r.Suspend(func() {
		for deadline := time.Now().Add(tip.Configuration.Parameters.RoundDuration); time.Now().Before(deadline) && r.Context().Err() == nil; {
			changed := f.node.Changed()
			if f.store.Tip().Height > tip.Height {
				return
			}
			r.waitForSignal(changed, time.Until(deadline))
		}
	})
	return true
}
