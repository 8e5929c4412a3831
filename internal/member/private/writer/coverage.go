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
	// submitted first, unless the outbox is reported lost. All entry IDs of pruned gaps are kept for as long.
	defaultRequestAge = 24 * time.Hour
	// clientClockTolerance is subtracted from FirstSubmittedAt.
	clientClockTolerance = time.Minute
	maxGapCount          = 8
)

// coverageMap tells which blocks may hold entries of this member that the outbox lacks, and
// finds entries in them. It is safe for concurrent use.
type coverageMap struct {
	store     *store.Store
	sent      *sentArchive
	keys      *keySource
	roster    *roster
	pruned    *prunedIndex
	permanent *permanentIndex
	// horizonMutex is read-locked from a submission's check of the coverage until its
	// entries are looked up.
	horizonMutex sync.RWMutex
	// barrierHeight is 0 until the start-up barrier is passed. No later block can hold an
	// entry that an earlier process has sent.
	barrierHeight atomic.Uint64
	// Up to accountedHeight, the outbox is known to have every sealed record of the stored gaps.
	accountedHeight atomic.Uint64
	// These cache that hasVersion1Gap and hasEarlierReleaseGap are false.
	hasOnlyLaterGaps, hasOnlyCurrentGaps atomic.Bool
	// duplicateHeight follows the tip of the latest view with IsDuplicate or HasDuplicateReport.
	duplicateHeight atomic.Uint64
	// isOutboxIncomplete is outbox.Outbox.IsIncomplete.
	isOutboxIncomplete func() bool
	// findUpgradeTime is the method of lister.
	findUpgradeTime func() (int64, error)

	markers     []markerIDs
	isMarkerID  map[ledger.Hash]bool
	markerMutex sync.Mutex // serializes the updates of markerState
	markerState atomic.Pointer[markerState]
	// viewSummary, unless nil, is that of a recent block. The store would compute each entry ID again.
	viewSummary atomic.Pointer[ledger.Summary]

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
	// Until the roster has this key, a process with the member's previous key file can write.
	if !isPassed || v.Membership == mailbox.MembershipUnknown || c.barrierHeight.Load() > 0 {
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

// reopenGap undoes passBarrier, because another process may have written above exclusiveHeight. It returns
// the height that precedes the new gap, or math.MaxUint64 if the gap is still open.
func (c *coverageMap) reopenGap(exclusiveHeight uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	height := c.barrierHeight.Swap(0)
	if height == 0 {
		return math.MaxUint64
	}
	height = max(height, exclusiveHeight, c.stored.ReleasedHeight)
	c.openGap(height + 1)
	c.accountedHeight.Store(min(height, c.accountedHeight.Load()))
	return height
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
	for _, gap := range c.stored.Gaps {
		// A key that the store does not name was not in use in the pruned blocks.
		if trace.isFound && gap.FirstHeight <= prunedHeight && firstHeight <= getLastHeight(gap) {
			markUnread(&c.stored, min(c.getPrunedTime(prunedHeight), getLastTime(gap)))
		}
	}
	return prunedHeight
}

// getPrunedTime returns a Unix millisecond that no block up to prunedHeight follows.
func (c *coverageMap) getPrunedTime(prunedHeight uint64) int64 {
	round := c.store.Tip().Round
	if block, err := c.store.ReadBlock(prunedHeight + 1); err == nil {
		round = block.Header.Round
	}
	return c.roster.getTimeline().GetTime(round).UnixMilli()
}

// markUnread records that nothing is known about the gaps up to horizon, not even their header version.
func markUnread(coverage *outbox.Coverage, horizon int64) {
	coverage.PrunedHorizon, coverage.Version1Time = max(coverage.PrunedHorizon, horizon), max(coverage.Version1Time, horizon)
}

func (c *coverageMap) getStored() outbox.Coverage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stored
}

// getEffective is getStored, with the horizon that a damaged index of pruned gaps implies.
func (c *coverageMap) getEffective() outbox.Coverage {
	coverage := c.getStored()
	if coverage.IndexedHeight == 0 {
		return coverage
	}
	// An index that does not open may be intact. Its lookups fail until it opens.
	if height, err := c.pruned.getHeight(); err == nil && height < coverage.IndexedHeight {
		markUnread(&coverage, coverage.IndexedTime)
	}
	return coverage
}

// scanState tells which sources know everything that earlier processes have saved.
type scanState struct{ isStoreComplete, isArchiveComplete bool }

// isCompleteFor has no timeout for a missing or failing archive, since sending a sealed
// request without the lookup could save it twice.
func (s scanState) isCompleteFor(kind outbox.Kind) bool {
	return s.isStoreComplete && (s.isArchiveComplete || kind != outbox.KindSealed && kind != outbox.KindMigrated)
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
