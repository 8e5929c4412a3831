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

// migratedReader decrypts migrated records.
type migratedReader struct {
	opener seal.Opener
	roster *roster
	keys   *keySource
	// recentRecipients holds the seal keys that last opened a migrated record.
	recentRecipients atomic.Pointer[[]ledger.PublicKey]
}

// migratedRecord is the plaintext of a request of outbox.KindMigrated.
type migratedRecord struct {
	body       []byte
	tag        seal.RequestTag
	recipients []string
}

// decryptRecord tries the recipients of the previous record first. The fingerprint shows whether they are all.
func (m *migratedReader) decryptRecord(stored *outbox.Request, configuration *ledger.Configuration, needsRecipients bool) (record migratedRecord, err error) {
	entries := make([]seal.Entry, len(stored.Entries))
	for index, entry := range stored.Entries {
		entries[index] = seal.Entry{Entry: ledger.Entry{PublicKey: derivePublicKey(entry.KeySeed), Payload: entry.Payload}, KeySeed: entry.KeySeed}
	}
	names := m.roster.listSealKeyOwners(configuration)
	tryKeys := func(candidates []ledger.PublicKey) bool {
		var keys []ledger.PublicKey
		record = migratedRecord{}
		if record.body, record.tag, keys, err = m.opener.RecoverRecord(entries, candidates); err != nil {
			return false
		}
		for _, key := range keys {
			record.recipients = append(record.recipients, names[key])
		}
		slices.Sort(record.recipients)
		m.recentRecipients.Store(&keys)
		return !needsRecipients || computeFingerprint(record.body, record.recipients) == stored.Fingerprint
	}
	if recent := m.recentRecipients.Load(); recent == nil || !tryKeys(*recent) {
		tryKeys(slices.Collect(maps.Keys(names)))
	}
	if err != nil {
		return record, fmt.Errorf("decrypt a migrated record: %w", err)
	}
	return record, nil
}

// readBody decrypts a migrated record whose entries still have their payloads.
func (m *migratedReader) readBody(stored *outbox.Request) ([]byte, error) {
	record, err := m.decryptRecord(stored, m.roster.store.Tip().Configuration, false)
	return record.body, err
}

// convertRecord turns stored into a request of outbox.KindSealed with the same tag.
func (m *migratedReader) convertRecord(stored *outbox.Request, configuration *ledger.Configuration) error {
	record, err := m.decryptRecord(stored, configuration, true)
	if err != nil {
		return err
	}
	seed, err := m.keys.drawNonce()
	stored.Kind, stored.Body, stored.Tag, stored.Recipients = outbox.KindSealed, record.body, record.tag, record.recipients
	stored.Seeds, stored.Entries = [][32]byte{seed}, nil
	return err
}
