package writer

import (
	"errors"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// permanentIndex keeps for ever the entries of pruned gaps that are visibly public, and this member's
// tombstones. A lookup of those needs no decision whether a gap was downtime or a restore.
type permanentIndex struct {
	prunedIndex
	// state is valid while the cursor is stateHeight. prunedIndex.mutex guards both.
	state       permanentState
	stateHeight uint64
}

func newPermanentIndex(parent vfs.FS) *permanentIndex {
	return &permanentIndex{prunedIndex: prunedIndex{parent: parent, directoryName: datadir.PermanentIndexName}}
}

// permanentState is stored with every addition, so it falls back when the index loses its end.
type permanentState struct {
	// The index covers the released gaps after horizon and up to lastTime, in Unix milliseconds.
	horizon, lastTime int64
	tombstoneCount    int64
}

// mapFields returns the fields by their keys in the index.
func (s *permanentState) mapFields() map[ledger.Hash]*int64 {
	return map[ledger.Hash]*int64{
		ledger.ComputeHash("permanent-horizon"):         &s.horizon,
		ledger.ComputeHash("permanent-last-time"):       &s.lastTime,
		ledger.ComputeHash("permanent-tombstone-count"): &s.tombstoneCount,
	}
}

// computeHorizon returns the horizon of the released gaps of coverage that the index lacks.
func (s *permanentState) computeHorizon(coverage *outbox.Coverage) int64 {
	if releasedTime := max(coverage.PrunedHorizon, coverage.IndexedTime); releasedTime > s.lastTime {
		return releasedTime
	}
	return max(s.horizon, coverage.Version1Time) // markUnread raises Version1Time
}

func (p *permanentIndex) readState() (state permanentState, err error) {
	err = p.useIndex(func(index *hashindex.Index) error {
		for p.stateHeight != index.GetCursor() { // damage lowers the cursor
			height := index.GetCursor()
			for key, field := range state.mapFields() {
				value, _, err := index.Find(key)
				if err != nil && !errors.Is(err, hashindex.ErrCorrupt) {
					return err
				}
				*field = int64(value)
			}
			p.state, p.stateHeight = state, height
		}
		state = p.state
		return nil
	})
	return state, err
}

// getPermanentHorizon returns the horizon of the pruned gaps in which findPublicEntry can miss a
// visibly public entry.
func (c *coverageMap) getPermanentHorizon(coverage *outbox.Coverage) int64 {
	if coverage.PrunedHorizon == 0 {
		return 0
	}
	state, err := c.permanent.readState()
	if err != nil {
		return coverage.PrunedHorizon
	}
	return min(coverage.PrunedHorizon, state.computeHorizon(coverage))
}

// addPermanentEntries indexes a block of a gap and updates state. Unless isLast, it stores nothing
// for a block without such entries.
func (c *coverageMap) addPermanentEntries(state *permanentState, block *ledger.Block, isLast bool) error {
	entries := listIndexEntries(block, func(entry ledger.Entry) bool {
		if archive.IsVisiblyPublic(entry.Payload) {
			return true
		}
		isTombstone := c.keys.isOwnTombstone(entry)
		if isTombstone {
			state.tombstoneCount++
		}
		return isTombstone
	})
	if len(entries) == 0 && !isLast {
		return nil
	}
	for key, field := range state.mapFields() {
		entries = append(entries, hashindex.Entry{Key: key, Value: uint64(*field)})
	}
	return c.permanent.addEntries(entries, block.Header.Height)
}

// findPublicEntry is findEntry for an entry that the permanent index may have.
func (c *coverageMap) findPublicEntry(id ledger.Hash) (store.Location, bool, error) {
	if location, isFound, err := c.findEntry(id); isFound || err != nil || c.store.FirstHeight() <= 1 {
		return location, isFound, err
	}
	if _, err := c.permanent.readState(); err != nil { // getPermanentHorizon would take it for a loss
		return store.Location{}, false, err
	}
	return c.permanent.findEntry(id)
}

// findSavedTombstone reads no file of a permanent index without tombstones, which is the usual case.
func (c *coverageMap) findSavedTombstone(id ledger.Hash) (store.Location, bool, error) {
	if location, isFound, err := c.findEntry(id); isFound || err != nil || c.store.FirstHeight() <= 1 {
		return location, isFound, err
	}
	if state, err := c.permanent.readState(); err != nil || state.tombstoneCount == 0 {
		return store.Location{}, false, err
	}
	return c.permanent.findEntry(id)
}
