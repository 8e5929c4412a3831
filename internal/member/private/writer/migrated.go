package writer

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// Format version 1 stored a queued record only as sealed entries. Their seeds decrypt
// them, given the seal key of a recipient, at one X25519 operation per candidate key.

// convertMigratedRecord turns stored into a record with recipients and a body, if it is
// sealed to a retired key or may be signed with one.
func (v *verification) convertMigratedRecord() error {
	stored, configuration := v.stored, v.view.Tip.Configuration
	names := v.roster.listSealKeyOwners(configuration)
	var retiredKeys []ledger.PublicKey
	for key, name := range names {
		if index, isMember := configuration.FindMemberByName(name); !isMember || configuration.Members[index].SealKey != key {
			retiredKeys = append(retiredKeys, key)
		}
	}
	entries := listSealedEntries(stored)
	_, _, retiredRecipients, _ := v.migrated.opener.RecoverRecord(entries, retiredKeys) // fails if there is none
	author, isAuthorRotated := &configuration.Members[v.roster.getTrace().index], false
	v.roster.visitMemberKeys(func(member *ledger.Member, _ *ledger.Header, _ bool) {
		isAuthorRotated = isAuthorRotated || member.Name == author.Name && member.PublicKey != author.PublicKey
	})
	if len(retiredRecipients) == 0 && !isAuthorRotated {
		return nil
	}
	body, tag, recipients, err := v.migrated.opener.RecoverRecord(entries, slices.Collect(maps.Keys(names)))
	if err != nil {
		return fmt.Errorf("decrypt a migrated record: %w", err)
	}
	for _, key := range recipients {
		stored.Recipients = append(stored.Recipients, names[key])
	}
	slices.Sort(stored.Recipients)
	seed, err := v.keys.drawNonce()
	submission := &stored.Submissions[0]
	stored.Kind, submission.Body, submission.Origin, submission.Seeds = outbox.KindRecord, body, tag[:], [][32]byte{seed}
	return err
}

// migratedReader decrypts the bodies of migrated records.
type migratedReader struct {
	opener seal.Opener
	roster *roster
	// recentRecipients holds the seal keys that last opened a migrated record.
	recentRecipients atomic.Pointer[[]ledger.PublicKey]
}

// readBody decrypts a migrated record whose entries still have their payloads.
func (m *migratedReader) readBody(stored *outbox.Request) ([]byte, error) {
	entries := listSealedEntries(stored)
	if recent := m.recentRecipients.Load(); recent != nil {
		if body, _, _, err := m.opener.RecoverRecord(entries, *recent); err == nil {
			return body, nil
		}
	}
	candidates := slices.Collect(maps.Keys(m.roster.listSealKeyOwners(m.roster.store.Tip().Configuration)))
	body, _, recipients, err := m.opener.RecoverRecord(entries, candidates)
	if err != nil {
		return nil, fmt.Errorf("decrypt a migrated record: %w", err)
	}
	m.recentRecipients.Store(&recipients)
	return body, nil
}

func listSealedEntries(stored *outbox.Request) []seal.Entry {
	entries := make([]seal.Entry, len(stored.Entries))
	for index, entry := range stored.Entries {
		entries[index] = seal.Entry{Entry: ledger.Entry{PublicKey: derivePublicKey(entry.KeySeed), Payload: entry.Payload}, KeySeed: entry.KeySeed}
	}
	return entries
}
