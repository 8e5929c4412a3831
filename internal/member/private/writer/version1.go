package writer

import (
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// The archive cannot recognize a record that the release with version 1 headers sealed, since
// that has no author secret. Without its outbox entry, only sealing it again in that way finds it.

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
	block, err := c.store.ReadBlock(max(gaps[0].FirstHeight, c.store.FirstHeight()))
	isLater := err == nil && !block.Header.IsVersion1
	c.hasOnlyLaterGaps.Store(isLater)
	return !isLater
}

// listVersion1Parties returns each set of keys with which that release can have sealed a record.
func (t *tracker) listVersion1Parties(author uint32, recipients []string) (listed []seal.Parties) {
	tip := t.store.Tip()
	if int(author) >= len(tip.Configuration.Members) || !t.coverage.hasVersion1Gap() {
		return nil
	}
	names := append([]string{tip.Configuration.Members[author].Name}, recipients...)
	members := make([]ledger.Member, len(names))
	updateMembers := func(updates []ledger.Member) {
		previous := slices.Clone(members)
		for index, name := range names {
			if found := slices.IndexFunc(updates, func(update ledger.Member) bool { return update.Name == name }); found >= 0 {
				members[index] = updates[found]
			}
		}
		p := seal.Parties{LedgerID: t.keys.ledgerID, Author: author, Yield: gate.Wait, AuthorKey: t.roster.keyring.FindSigningKey(members[0].PublicKey)}
		for _, recipient := range members[1:] {
			p.Recipients = append(p.Recipients, recipient.SealKey)
		}
		if p.AuthorKey != nil && !slices.Equal(previous, members) && !slices.Contains(members, ledger.Member{}) {
			listed = append(listed, p)
		}
	}
	updateMembers(t.roster.genesis.Configuration.Members)
	for _, block := range t.store.GetTransitions(tip.Height) {
		if block.Header.IsVersion1 {
			updateMembers(slices.Concat(block.Change.Admit, block.Change.Rotate))
		}
	}
	return listed
}

// findVersion1Record returns a certified request for submission if the ledger copy has all
// entries that it gets with one of candidates, and otherwise nil.
func (t *tracker) findVersion1Record(template *outbox.Request, submission outbox.StoredSubmission, candidates []seal.Parties) (saved *outbox.Request, err error) {
	for _, p := range candidates {
		entries, err := p.EncryptRecord(getSealDraft(&submission))
		if err != nil {
			return nil, err
		}
		found := deriveRequest(template, nil, []outbox.StoredSubmission{submission}, entries[0].ID())
		for _, entry := range entries {
			location, isFound, err := t.coverage.findEntry(entry.ID())
			if err != nil {
				return nil, err
			}
			if !isFound {
				break
			}
			found.Entries = append(found.Entries, outbox.Entry{ID: entry.ID(), KeySeed: entry.KeySeed})
			found.Progress.Locations = append(found.Progress.Locations, toStoredLocation(location))
			found.Progress.Time = max(found.Progress.Time, t.roster.getTimeline().GetTime(location.Round).UnixMilli())
		}
		if len(found.Entries) == len(entries) {
			saved = found
			break
		}
	}
	return saved, nil
}
