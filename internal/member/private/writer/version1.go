package writer

import (
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// The archive cannot recognize a record that the release with version 1 headers sealed, since
// that has no author secret. Without its outbox entry, only sealing it again in that way finds it.

// hasVersion1Gap reports whether the outbox may lack a submission of that release.
func (w *Writer) hasVersion1Gap() bool {
	coverage := w.getCoverage()
	gaps := coverage.Gaps
	if coverage.Version1Time > coverage.PrunedHorizon {
		return true
	}
	if len(gaps) == 0 || w.hasOnlyLaterGaps.Load() {
		return false
	}
	block, err := w.store.ReadBlock(max(gaps[0].FirstHeight, w.store.FirstHeight()))
	isLater := err == nil && !block.Header.IsVersion1
	w.hasOnlyLaterGaps.Store(isLater)
	return !isLater
}

// listVersion1Parties returns each set of keys with which that release can have sealed a record.
func (w *Writer) listVersion1Parties(author uint32, recipients []string) (listed []seal.Parties) {
	tip := w.store.Tip()
	if int(author) >= len(tip.Configuration.Members) || !w.hasVersion1Gap() {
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
		p := seal.Parties{LedgerID: w.keys.ledgerID, Author: author, AuthorKey: w.options.Keyring.FindSigningKey(members[0].PublicKey)}
		for _, recipient := range members[1:] {
			p.Recipients = append(p.Recipients, recipient.SealKey)
		}
		if p.AuthorKey != nil && !slices.Equal(previous, members) && !slices.Contains(members, ledger.Member{}) {
			listed = append(listed, p)
		}
	}
	updateMembers(w.options.Genesis.Configuration.Members)
	for _, block := range w.store.GetTransitions(tip.Height) {
		if block.Header.IsVersion1 {
			updateMembers(slices.Concat(block.Change.Admit, block.Change.Rotate))
		}
	}
	return listed
}

// findVersion1Record returns a certified request for submission if the ledger copy has all
// entries that it gets with one of candidates, and otherwise nil.
func (w *Writer) findVersion1Record(template *outbox.Request, submission outbox.Submission, candidates []seal.Parties) (saved *outbox.Request, err error) {
	for _, p := range candidates {
		entries, err := p.EncryptRecord(getSealDraft(&submission))
		if err != nil {
			return nil, err
		}
		found := deriveRequest(template, nil, []outbox.Submission{submission}, entries[0].ID())
		for _, entry := range entries {
			location, isFound, err := w.findEntry(entry.ID())
			if err != nil {
				return nil, err
			}
			if !isFound {
				break
			}
			found.Entries = append(found.Entries, outbox.Entry{ID: entry.ID(), KeySeed: entry.KeySeed})
			found.Progress.Locations = append(found.Progress.Locations, toStoredLocation(location))
			found.Progress.Time = max(found.Progress.Time, w.getTimeline().GetTime(location.Round).UnixMilli())
		}
		if len(found.Entries) == len(entries) {
			saved = found
			break
		}
	}
	return saved, nil
}
