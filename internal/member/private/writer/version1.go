package writer

import (
	"compress/flate"
	"crypto/sha256"
	"fmt"
	"sync"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
)

// The archive cannot recognize a record that the release with version 1 headers sealed, since
// that has no author secret. Without its outbox entry, only sealing it again in that way finds it.

// canReproduceVersion1 reports whether compress/flate, whose output Go does not keep stable, still
// compresses a sample as it did in that release.
var canReproduceVersion1 = sync.OnceValue(func() bool {
	digest := sha256.New()
	compressor := must.Get(flate.NewWriter(digest, flate.DefaultCompression))
	for row := range 300 {
		must.Get(fmt.Fprintf(compressor, "TSTU%07d;NLRTM;%d kg\n", row*7919, row*row))
	}
	must.Succeed(compressor.Close())
	return fmt.Sprintf("%.8x", digest.Sum(nil)) == "383ef8f3581e83ab"
})

// version1AcceptanceMilliseconds is how long after its last block that release accepted sealed records.
const version1AcceptanceMilliseconds = 10 * 60 * 1000

// markVersion1Cursor raises Version1Time if the loaded cursor, at height, is in a block of that
// release. The gap that follows need not have such a block.
func (c *coverageMap) markVersion1Cursor(height uint64) {
	if height > 0 && height+1 == c.store.FirstHeight() { // skipPrunedBlocks covers a lower cursor
		height++
	}
	if block, err := c.store.ReadBlock(height); err == nil && block.Header.IsVersion1 {
		blockTime := c.roster.getTimeline().GetTime(block.Header.Round).UnixMilli()
		c.stored.Version1Time = max(c.stored.Version1Time, blockTime+version1AcceptanceMilliseconds)
	}
}

// getUntrackedHorizon returns the horizon of the pruned blocks of that release before the first gap.
// Its outbox recorded no gaps, so a restored one can lack the entries of any of them.
func (c *coverageMap) getUntrackedHorizon() int64 {
	coverage, firstHeight, admissionHeight := c.getStored(), c.store.FirstHeight(), c.roster.getTrace().admissionHeight
	if coverage.Version1Time == 0 || firstHeight <= admissionHeight+1 || len(coverage.Gaps) > 0 && coverage.Gaps[0].FirstHeight <= admissionHeight+1 {
		return 0
	}
	return min(c.getPrunedTime(firstHeight-1), coverage.Version1Time-version1AcceptanceMilliseconds)
}

// getVersion1Horizon returns the horizon of the gaps in which findVersion1Record can miss a record.
func (c *coverageMap) getVersion1Horizon(coverage *outbox.Coverage) int64 {
	if canReproduceVersion1() || !c.hasVersion1Gap() {
		return min(coverage.PrunedHorizon, coverage.Version1Time)
	}
	horizon := coverage.Version1Time
	if len(coverage.Gaps) > 0 {
		horizon = max(horizon, min(getLastTime(coverage.Gaps[0]), c.store.Tip().GetTime().UnixMilli()))
	}
	return horizon
}

// hasVersion1Gap reports whether the outbox may lack a submission of that release.
func (c *coverageMap) hasVersion1Gap() bool {
	coverage := c.getEffective()
	gaps := coverage.Gaps
	if coverage.Version1Time > coverage.PrunedHorizon {
		return true
	}
	if len(gaps) == 0 || c.hasOnlyLaterGaps.Load() {
		return false
	}
	// The block before the gap tells which release last had the outbox. Its queue is saved in any later block.
	block, err := c.store.ReadBlock(max(gaps[0].FirstHeight-1, 1))
	isLater := err == nil && !block.Header.IsVersion1
	c.hasOnlyLaterGaps.Store(isLater)
	return !isLater
}

// findVersion1Record returns a certified request for submission if the ledger copy has all entries
// that it gets with any keys of that release, and otherwise nil.
func (q *pastQuery) findVersion1Record(submission *outbox.StoredSubmission) (saved *outbox.Request, err error) {
	if !q.coverage.hasVersion1Gap() {
		return nil, nil
	}
	for _, p := range q.listKeyPeriods() {
		if !p.isVersion1 {
			break
		}
		entries, err := p.EncryptRecord(getSealDraft(submission))
		if err != nil {
			return nil, err
		}
		found := deriveRequest(q.request, nil, []outbox.StoredSubmission{*submission}, entries[0].ID())
		for _, entry := range entries {
			location, isFound, err := q.coverage.findEntry(entry.ID())
			if err != nil {
				return nil, err
			}
			if !isFound {
				break
			}
			found.Entries = append(found.Entries, outbox.Entry{ID: entry.ID(), KeySeed: entry.KeySeed})
			found.Progress.Locations = append(found.Progress.Locations, toStoredLocation(location))
			found.Progress.Time = max(found.Progress.Time, q.roster.getTimeline().GetTime(location.Round).UnixMilli())
		}
		if len(found.Entries) == len(entries) {
			saved = found
			break
		}
	}
	return saved, nil
}
