package writer

// The check that the outbox belongs to the chain in the ledger copy, and the rollback if it does not.

import (
	"errors"
	"fmt"
	"sync/atomic"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/branch"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// ErrDiscardedBranch tells the caller of Advance to close the Writer and to open a new one, which
// rolls the outbox back, or refuses it if the branches cannot be compared.
var ErrDiscardedBranch = errors.New("the outbox belongs to another branch than the ledger copy")

// branchGuard compares the outbox's position with the ledger copy, once that has reached it. It is
// safe for concurrent use, except that calls of restrictView must not overlap.
type branchGuard struct {
	store *store.Store
	// loaded is the outbox's position at Open.
	loaded     branch.Position
	isVerified atomic.Bool
	// fitsAnyBranch means that at Open the outbox had neither passed a barrier nor stored a location.
	fitsAnyBranch bool
	// viewPosition is the latest tip of a view that continued the store.
	viewPosition atomic.Pointer[branch.Position]
	// needsBarrier is Options.ReplacesWriter until minBarrierRound is set.
	needsBarrier    bool
	minBarrierRound uint64
}

// openOutbox opens the outbox on the store's branch, if the store can tell that yet.
func (g *branchGuard) openOutbox(options outbox.Options) (*outbox.Outbox, error) {
	options.GetPosition = g.getPosition
	box, err := outbox.Open(options)
	if err != nil {
		return nil, err
	}
	g.loaded, g.fitsAnyBranch = box.GetPosition(), false
	if g.loaded.Height > 0 && getLoadedHeight(box.GetCursor()) == 0 {
		hasLocation, err := box.HasLocation()
		g.fitsAnyBranch = err == nil && !hasLocation // A damaged history may have a location.
	}
	if err := g.verifyBranch(); errors.Is(err, branch.ErrBranchUnknown) {
		return nil, errors.Join(err, box.Close())
	} else if !errors.Is(err, ErrDiscardedBranch) {
		return box, nil // Advance reports any other error.
	}
	r := rollback{store: g.store, lastHeight: g.loaded.Height, cursor: box.GetCursor(), directory: options.FS}
	err = box.RollBack(outbox.Rollback{
		FindLocation: r.findLocation, BuildCursor: r.buildCursor, Position: toPosition(g.store.Tip()),
		Failure: outbox.Failure{
			Reason: string(ReasonBranchDiscarded),
			Detail: "it was saved only on a branch of the ledger that the operators have discarded; submit it again",
		},
	})
	if err != nil {
		return nil, fmt.Errorf("roll the outbox back: %w", err)
	}
	return g.openOutbox(options)
}

// getLoadedHeight returns the height of a stored cursor, or 0 if its outbox has never passed a barrier.
func getLoadedHeight(cursor outbox.Cursor) uint64 {
	if gaps := cursor.Coverage.Gaps; len(gaps) > 0 && gaps[0].FirstHeight == 1 && gaps[0].LastHeight == 0 {
		return 0
	}
	return cursor.Height
}

func toPosition(tip ledger.Tip) branch.Position {
	return branch.Position{Height: tip.Height, Hash: tip.Hash}
}

func (g *branchGuard) verifyBranch() error {
	if g.isVerified.Load() {
		return nil
	}
	relation, err := g.loaded.CompareLatest(g.store)
	if relation == branch.RelationDiverged {
		return ErrDiscardedBranch
	} else if g.fitsAnyBranch && errors.Is(err, branch.ErrBranchUnknown) {
		relation, err = branch.RelationUnknown, nil
	}
	g.isVerified.Store(relation != branch.RelationPending)
	return err
}

// restrictView verifies the branch. It delays the barrier of view while the chain may be shorter
// than the outbox's, and until the attempts of a replaced Writer have ended.
func (g *branchGuard) restrictView(view *mailbox.View) error {
	if err := g.verifyBranch(); errors.Is(err, branch.ErrBranchUnknown) {
		return errors.Join(ErrDiscardedBranch, err) // An open Writer would accept submissions that it never sends.
	} else if err != nil {
		return err
	}
	if g.needsBarrier {
		g.needsBarrier = false
		g.minBarrierRound = view.GetWindowEnd()
	}
	if !g.isVerified.Load() && view.Tip.Height <= g.loaded.Height {
		view.BarrierRound = 0
	} else if view.BarrierRound != 0 {
		view.BarrierRound = max(view.BarrierRound, g.minBarrierRound)
	}
	// Beyond a gap, the view can be on another branch than the store.
	tip := g.store.Tip()
	if next := view.FindSummary(tip.Height + 1); next != nil && next.Header.PreviousHash == tip.Hash {
		g.viewPosition.Store(new(toPosition(view.Tip)))
	}
	return nil
}

// getPosition implements outbox.Options.GetPosition.
func (g *branchGuard) getPosition() branch.Position {
	if !g.isVerified.Load() {
		return branch.Position{}
	}
	stored := toPosition(g.store.Tip())
	if viewed := g.viewPosition.Load(); viewed != nil && viewed.Height > stored.Height {
		return *viewed
	}
	return stored
}

// limitRelease keeps the block that verifyBranch needs.
func (g *branchGuard) limitRelease(height uint64) uint64 {
	if g.isVerified.Load() {
		return height
	}
	return min(height, g.loaded.Height)
}

// mayBeDiscarded reports whether the store contradicts a location that no rollback has examined yet.
func (g *branchGuard) mayBeDiscarded(stored *outbox.Request) bool {
	if g.isVerified.Load() {
		return false
	}
	isDiscarded, err := branch.IsEntryDiscarded(g.store, stored.Progress.Location.Height, stored.Progress.EntryID)
	return isDiscarded || err != nil
}

// rollback compares an outbox with the store.
type rollback struct {
	store     *store.Store
	directory vfs.FS
	cursor    outbox.Cursor
	// lastHeight is the last block that the outbox knows of the discarded branch.
	lastHeight uint64
	// sharedHeight is the highest location that the store has confirmed.
	sharedHeight      uint64
	hasPrunedLocation bool
}

func (r *rollback) findLocation(id ledger.Hash, stored outbox.Location) (outbox.Location, error) {
	found, isFound, err := r.store.FindEntry(id)
	switch location := toStoredLocation(found); {
	case err != nil || stored.Height > r.lastHeight:
		return stored, err
	case stored.Height < r.store.FirstHeight():
		r.hasPrunedLocation = true
	case !isFound:
		return outbox.Location{}, nil
	case location != stored:
		return location, nil
	default:
		r.sharedHeight = max(r.sharedHeight, stored.Height)
	}
	return stored, nil
}

// buildCursor returns to sharedHeight, so that the later blocks become a gap.
func (r *rollback) buildCursor() (outbox.Cursor, error) {
	if r.hasPrunedLocation && r.sharedHeight == 0 {
		return outbox.Cursor{}, branch.ErrForkPointPruned
	}
	height, coverage := min(r.cursor.Height, r.sharedHeight), r.cursor.Coverage
	if max(coverage.IndexedHeight, coverage.ReleasedHeight) > height {
		truncateIndex := func(index *hashindex.Index) error { return index.Truncate(height) }
		if err := errors.Join(newPrunedIndex(r.directory, 0).useIndex(truncateIndex), newPermanentIndex(r.directory).useIndex(truncateIndex)); err != nil {
			return outbox.Cursor{}, err
		}
	}
	coverage.ReleasedHeight = min(coverage.ReleasedHeight, height)
	return outbox.Cursor{Height: height, RecoveryHeight: height, Release: r.cursor.Release, Coverage: coverage}, nil
}
