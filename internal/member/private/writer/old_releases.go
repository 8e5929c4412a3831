package writer

import (
	"cmp"
	"compress/flate"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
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
		var first *outbox.Request
		if first, err = l.outbox.FindSequence(lastSequence + 1); err == nil {
			upgradeTime = first.SubmittedAt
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

// hasEarlierReleaseGap reports whether a lookup can reach a block of the gaps that an earlier release wrote.
// All nodes upgraded together, so no later block has an entry of such a release.
func (c *coverageMap) hasEarlierReleaseGap() bool {
	coverage, firstHeight := c.getStored(), c.store.FirstHeight()
	if len(coverage.Gaps) == 0 || c.hasOnlyCurrentGaps.Load() {
		return false
	} else if coverage.Gaps[0].FirstHeight < firstHeight && coverage.Gaps[0].FirstHeight <= coverage.IndexedHeight {
		return true // The index of pruned gaps has no headers.
	}
	block, err := c.store.ReadBlock(max(coverage.Gaps[0].FirstHeight, firstHeight))
	isCurrent := err == nil && !block.Header.IsVersion1 && !block.Header.IsVersion2
	c.hasOnlyCurrentGaps.Store(isCurrent)
	return !isCurrent
}

// listUntaggedTombstoneIDs returns the tombstones that the second and the third release can have posted for the
// request. The third derived them from keys.
func (q *pastQuery) listUntaggedTombstoneIDs(keys []ledger.Hash) (ids []ledger.Hash, _ error) {
	if !q.request.PredatesFields && !q.coverage.hasEarlierReleaseGap() {
		return nil, nil
	}
	version2Keys, err := q.listVersion2TombstoneKeys()
	for _, secret := range q.keys.secrets {
		for _, key := range slices.Concat(keys, version2Keys) {
			ids = append(ids, q.keys.deriveEntry(secret, key, false).ID)
		}
	}
	return ids, err
}

// findVersion1Record returns a certified copy of the request if the ledger copy has all entries
// that it gets with any keys of that release, and otherwise nil.
func (q *pastQuery) findVersion1Record() (saved *outbox.Request, err error) {
	if !q.coverage.hasEarlierReleaseGap() || !q.coverage.hasVersion1Gap() {
		return nil, nil
	}
	for _, p := range q.roster.listKeyPeriods(q.author, q.request.Recipients) {
		if !p.isVersion1 || saved != nil || err != nil {
			break
		}
		var entries []outbox.Entry
		if entries, err = q.sealAsEarlierRelease(p.Parties); err == nil {
			saved, err = q.findSavedEntries(entries)
		}
	}
	return saved, err
}

// sealAsEarlierRelease returns the entries, without payloads, that the first two releases gave the request by itself.
func (q *pastQuery) sealAsEarlierRelease(p seal.Parties) (entries []outbox.Entry, _ error) {
	sealed, err := p.EncryptRecord(seal.Draft{Seed: q.request.Seeds[0], Tag: q.request.Tag, Body: q.request.Body})
	for _, next := range sealed {
		entries = append(entries, outbox.Entry{ID: next.ID(), KeySeed: next.KeySeed})
	}
	return entries, err
}

// keyPeriod is a range of blocks in which the keys of an author and its recipients did not change.
type keyPeriod struct {
	seal.Parties
	// firstHeight is the block that began the period, and lastHeight the one that ended it.
	firstHeight, lastHeight uint64
	// isVersion1 means that the period began before the first header of version 2.
	isVersion1 bool
}

// listKeyPeriods returns, in order, the periods whose signing key the key file has.
func (r *roster) listKeyPeriods(author uint32, recipients []string) (periods []keyPeriod) {
	tip := r.store.Tip()
	if int(author) >= len(tip.Configuration.Members) {
		return nil
	}
	names := append([]string{tip.Configuration.Members[author].Name}, recipients...)
	members := make([]ledger.Member, len(names))
	r.visitMemberKeys(func(member *ledger.Member, header *ledger.Header, _ bool) {
		if !slices.Contains(names, member.Name) {
			return
		}
		for index, name := range names {
			if name == member.Name {
				members[index] = *member
			}
		}
		if slices.Contains(members, ledger.Member{}) {
			return
		}
		if len(periods) > 0 {
			periods[len(periods)-1].lastHeight = header.Height
		}
		p := seal.Parties{LedgerID: tip.LedgerID, Author: author, Yield: gate.Wait, AuthorKey: r.keyring.FindSigningKey(members[0].PublicKey)}
		for _, recipient := range members[1:] {
			p.Recipients = append(p.Recipients, recipient.SealKey)
		}
		periods = append(periods, keyPeriod{p, header.Height, math.MaxUint64, header.Height == 0 || header.IsVersion1})
	})
	return slices.DeleteFunc(periods, func(period keyPeriod) bool { return period.AuthorKey == nil || period.firstHeight == period.lastHeight })
}

// listVersion2TombstoneKeys returns the IDs that a keyed request had in an outbox of format version 2, whose
// tombstones derive from them. A lost one can have written only in the gaps of an upgraded outbox, or
// before this one was created.
func (q *pastQuery) listVersion2TombstoneKeys() (ids []ledger.Hash, _ error) {
	r := q.request
	if !r.HasIdempotencyKey() {
		return nil, nil
	}
	if r.Kind == outbox.KindPublic {
		for _, seed := range q.keys.listPublicSeeds(&r.Submission) {
			ids = append(ids, newEntry(seed, r.Body).ID)
		}
	}
	if r.ID != (ledger.Hash{}) && !slices.Contains(ids, r.ID) {
		ids = append(ids, r.ID)
	}
	gaps := slices.DeleteFunc(slices.Clone(q.coverage.getStored().Gaps), func(gap outbox.Gap) bool { return gap.FirstHeight > 1 && !q.outbox.IsUpgraded() })
	if len(gaps) == 0 || r.Kind != outbox.KindSealed {
		return ids, nil
	}
	for _, period := range q.roster.listKeyPeriods(q.author, r.Recipients) {
		if !slices.ContainsFunc(gaps, func(gap outbox.Gap) bool {
			return gap.FirstHeight <= period.lastHeight && period.firstHeight < getLastHeight(gap)
		}) {
			continue
		}
		for _, period.AuthorSecret = range q.keys.secrets {
			entries, err := q.sealAsEarlierRelease(period.Parties)
			if err != nil {
				return nil, err
			}
			ids = append(ids, entries[0].ID)
		}
	}
	return append(ids, seal.Record{Tag: r.GetRecord().Tag, Body: r.Body}.ComputeID(q.keys.ledgerID, q.author)), nil
}
