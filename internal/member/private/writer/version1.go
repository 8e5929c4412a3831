package writer

import (
	"cmp"
	"compress/flate"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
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

// findUpgradeTime returns the time of the first submission after those of format version 1,
// math.MaxInt64 if it is unknown, or 0 if the outbox has none of that format.
func (l *lister) findUpgradeTime() (upgradeTime int64, _ error) {
	if cached := l.upgradeTime.Load(); cached > 0 || !l.outbox.IsUpgraded() {
		return cached, nil
	}
	lastSequence, err := l.findLastMigratedSequence()
	if err == nil && lastSequence > 0 {
		var first outbox.Item
		if first, err = l.outbox.FindSequence(lastSequence + 1); err == nil {
			upgradeTime = first.GetSubmissionTime()
			l.upgradeTime.Store(upgradeTime)
		}
	}
	if errors.Is(err, ErrNotFound) || errors.Is(err, outbox.ErrDamaged) {
		return math.MaxInt64, nil
	}
	return upgradeTime, err
}

// boundUntrackedHorizon returns a time that none of that release's blocks before the first gap follows, or 0 if none is
// pruned. Its outbox recorded no gaps, so a restored one can lack the entries of any of them. The next two releases
// stored no time of the conversion, but every stored time follows it. upgradeTime is the result of findUpgradeTime.
func (c *coverageMap) boundUntrackedHorizon(upgradeTime int64) int64 {
	coverage, admissionHeight := c.getStored(), c.roster.getTrace().admissionHeight
	if coverage.Version1Time == 0 && upgradeTime == 0 || c.store.FirstHeight() <= admissionHeight+1 || len(coverage.Gaps) > 0 && coverage.Gaps[0].FirstHeight <= admissionHeight+1 {
		return 0
	}
	bound := min(cmp.Or(upgradeTime, math.MaxInt64), cmp.Or(coverage.Version1Time, math.MaxInt64), cmp.Or(coverage.PrunedHorizon, math.MaxInt64))
	if len(coverage.Gaps) > 0 {
		bound = min(bound, getLastTime(coverage.Gaps[0]))
	}
	return bound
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
