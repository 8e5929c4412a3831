package writer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

const (
	// defaultRequestAge is how long ago a submission without FirstSubmittedAt may have been
	// submitted first. The entry IDs of pruned gaps are kept for as long.
	defaultRequestAge = 24 * time.Hour
	// clientClockTolerance is subtracted from FirstSubmittedAt.
	clientClockTolerance = time.Minute
	maxGapCount          = 8
)

// coverageMap tells which blocks may hold entries of this member that the outbox lacks, and
// finds entries in them. It is safe for concurrent use.
type coverageMap struct {
	store  *store.Store
	sent   *sentArchive
	keys   *keySource
	roster *roster
	pruned prunedIndex
	// horizonMutex is read-locked from a submission's check of the coverage until its
	// entries are looked up.
	horizonMutex sync.RWMutex
	// barrierHeight is 0 until the start-up barrier is passed. No later block can hold an
	// entry that an earlier process has sent.
	barrierHeight atomic.Uint64
	// Up to accountedHeight, the outbox is known to have every sealed record of the stored gaps.
	accountedHeight atomic.Uint64
	// hasOnlyLaterGaps caches that hasVersion1Gap is false.
	hasOnlyLaterGaps atomic.Bool

	mutex  sync.Mutex // guards stored
	stored outbox.Coverage
}

// openGap records that the blocks from firstHeight on may hold unknown entries of this member.
func (c *coverageMap) openGap(firstHeight uint64) {
	gaps := slices.Clone(c.stored.Gaps)
	for len(gaps) > 0 && getLastHeight(gaps[len(gaps)-1]) >= firstHeight {
		firstHeight, gaps = min(firstHeight, gaps[len(gaps)-1].FirstHeight), gaps[:len(gaps)-1]
	}
	if len(gaps) == maxGapCount {
		gaps[1].FirstHeight, gaps = gaps[0].FirstHeight, gaps[1:]
	}
	gaps = append(gaps, outbox.Gap{FirstHeight: firstHeight, KeyFileID: c.keys.getKeyFileID()})
	c.stored.Gaps = gaps
}

func getLastHeight(gap outbox.Gap) uint64 { return cmp.Or(gap.LastHeight, math.MaxUint64) }
func getLastTime(gap outbox.Gap) int64    { return cmp.Or(gap.LastTime, math.MaxInt64) }

// passBarrier ends the open gap once no earlier process can add a block to it.
func (c *coverageMap) passBarrier(v *mailbox.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isPassed := v.BarrierRound != 0 && v.Tip.Round >= v.BarrierRound && !v.IsDuplicate || v.Membership == mailbox.MembershipRevoked
	if !isPassed || c.barrierHeight.Load() > 0 {
		return
	}
	gaps := slices.Clone(c.stored.Gaps)
	last := &gaps[len(gaps)-1]
	last.LastHeight, last.LastTime = v.Tip.Height, v.Tip.GetTime().UnixMilli()
	if v.BarrierRound == 1 { // the process started before the first block
		gaps = gaps[:len(gaps)-1]
	}
	c.stored.Gaps = gaps
	c.barrierHeight.Store(v.Tip.Height)
}

// reopenGap undoes passBarrier, because another process has written with this member's key since.
func (c *coverageMap) reopenGap() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if height := c.barrierHeight.Swap(0); height > 0 {
		c.openGap(height + 1)
		c.accountedHeight.Store(0)
	}
}

// skipPrunedBlocks handles a store that starts above blocks which this outbox has not
// released: the outbox is an old backup, or the store starts at a checkpoint. It returns the
// last of those blocks, or 0 if none of them can hold an entry of this member.
func (c *coverageMap) skipPrunedBlocks() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	prunedHeight := c.store.FirstHeight() - 1
	if prunedHeight <= c.stored.ReleasedHeight {
		return 0
	}
	trace := c.roster.getTrace()
	firstHeight := max(c.stored.ReleasedHeight, trace.admissionHeight) + 1
	c.stored.ReleasedHeight = prunedHeight
	if prunedHeight < firstHeight {
		return 0
	}
	prunedRound := c.store.Tip().Round
	if block, err := c.store.ReadBlock(prunedHeight + 1); err == nil {
		prunedRound = block.Header.Round
	}
	for _, gap := range c.stored.Gaps {
		// A key that the store does not name was not in use in the pruned blocks.
		if trace.isFound && gap.FirstHeight <= prunedHeight && firstHeight <= getLastHeight(gap) {
			prunedTime := c.roster.getTimeline().GetTime(prunedRound).UnixMilli()
			c.stored.PrunedHorizon = max(c.stored.PrunedHorizon, min(prunedTime, getLastTime(gap)))
		}
	}
	return prunedHeight
}

func (c *coverageMap) getStored() outbox.Coverage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stored
}

// getEffective is getStored, with the horizon that a damaged index of pruned gaps implies.
func (c *coverageMap) getEffective() outbox.Coverage {
	coverage := c.getStored()
	if coverage.IndexedHeight > 0 && c.pruned.getHeight() < coverage.IndexedHeight {
		coverage.PrunedHorizon = max(coverage.PrunedHorizon, coverage.IndexedTime)
	}
	return coverage
}

// getPrunedHorizon returns the Unix millisecond up to which a saved submission may be
// impossible to find because its blocks are pruned, or 0.
func (c *coverageMap) getPrunedHorizon(coverage *outbox.Coverage, isSealed bool) int64 {
	if !isSealed {
		return coverage.PrunedHorizon
	}
	if sent := c.sent.getArchive(); sent != nil && sent.GetProgress().SkippedHeight <= c.roster.getTrace().admissionHeight {
		return min(coverage.PrunedHorizon, coverage.Version1Time)
	}
	return max(coverage.PrunedHorizon, coverage.IndexedTime)
}

// getKeyHorizon is like getPrunedHorizon for the submissions that only a lost entry secret
// would identify. The archive has the sealed ones of gaps that were scanned with that secret.
func (c *coverageMap) getKeyHorizon(coverage *outbox.Coverage, isSealed bool) int64 {
	horizon, trace := coverage.KeyHorizon, c.roster.getTrace()
	for _, gap := range coverage.Gaps {
		if gap.FirstHeight <= trace.lostKeyHeight && (!isSealed || gap.KeyFileID == c.keys.getKeyFileID()) {
			horizon = max(horizon, min(getLastTime(gap), c.roster.getTimeline().GetTime(trace.lostKeyRound).UnixMilli()))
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

func (c *coverageMap) checkKeyHorizon(firstTime int64, isSealed bool) error {
	coverage := c.getEffective()
	return checkHorizon(firstTime, c.getKeyHorizon(&coverage, isSealed), "its key file lacks the entry secret of that time")
}

// scanState tells which sources know everything that earlier processes have saved.
type scanState struct{ isStoreComplete, isArchiveComplete bool }

// isCompleteFor has no timeout for a missing or failing archive, since sending a sealed
// request without the lookup could save it twice.
func (s scanState) isCompleteFor(kind outbox.Kind) bool {
	return s.isStoreComplete && (s.isArchiveComplete || kind == outbox.KindPublic || kind == outbox.KindTombstone)
}

func (c *coverageMap) getScanState() scanState { return c.getScanStateAt(c.barrierHeight.Load()) }

// getScanStateAt assumes that earlier processes saved nothing above height, unless that is 0.
func (c *coverageMap) getScanStateAt(height uint64) scanState {
	state := scanState{isStoreComplete: height > 0 && c.store.Tip().Height >= height, isArchiveComplete: c.sent.getOpened == nil}
	if sent := c.sent.getArchive(); sent != nil {
		state.isArchiveComplete = sent.GetProgress().Height >= height
	}
	state.isArchiveComplete = state.isArchiveComplete || c.accountedHeight.Load() >= height
	return state
}

// findEntry returns the location of an entry in the store or in a pruned gap.
func (c *coverageMap) findEntry(id ledger.Hash) (store.Location, bool, error) {
	location, isFound, err := c.store.FindEntry(id)
	if err == nil && !isFound && c.store.FirstHeight() > 1 {
		location, isFound, err = c.pruned.findEntry(id)
	}
	if err != nil {
		return location, false, fmt.Errorf("look up an entry in the ledger: %w", err)
	}
	return location, isFound, nil
}
