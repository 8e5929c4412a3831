package seal

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/subtle"
	"fmt"

	"github.com/cloudflare/circl/dh/x25519"

	"meridian.example/meridian/ledger"
)

// trial holds the hashes of an entry that all attempts to decrypt it share.
type trial struct {
	ledgerID        ledger.Hash
	entry           ledger.Entry
	binding, digest ledger.Hash
}

// newTrial returns false if entry is too short to be sealed.
func newTrial(ledgerID ledger.Hash, entry ledger.Entry) (trial, bool) {
	if len(entry.Payload) != ledger.MaxPayloadSize {
		return trial{}, false
	}
	binding := ledger.ComputeSealBinding(ledgerID, entry.PublicKey, entry.Payload[:slotsSize])
	return trial{ledgerID, entry, binding, computeCiphertextDigest(binding, entry.Payload[slotsSize:macOffset])}, true
}

// openEntryLayer returns the fragment without its pack layer, or nil if key is not the entry's key.
func (t *trial) openEntryLayer(key Key) *Fragment {
	// Unlike Poly1305 and GHASH, HMAC commits to its key: all recipients and verifiers that
	// accept an entry obtain the same plaintext.
	if mac := authenticateDigest(key[:], t.digest); !hmac.Equal(mac[:], t.entry.Payload[macOffset:]) {
		return nil
	}
	fragment := &Fragment{ID: t.entry.ID(), Binding: t.binding, Plaintext: Plaintext(t.entry.Payload[slotsSize:]), Keys: Keys{Entry: key}}
	entryLayer.applyKeystream(key, t.binding, fragment.Plaintext[:])
	if !fragment.hasValidHeader(formatVersion, MaxEntryCount) {
		return nil
	}
	return fragment
}

// tryKey returns the fragment, or nil if the entry's slots do not hold slotKey for layer l.
func (t *trial) tryKey(l layer, slotKey Key) *Fragment {
	return t.openEntryLayer(l.deriveKeys(slotKey, t.binding).Entry)
}

// trySlots returns the fragment, or nil if no slot is for recipient. privateKey and
// publicKey are the two halves of the exchange, from either side.
func (t *trial) trySlots(recipient ledger.PublicKey, privateKey, publicKey *x25519.Key) *Fragment {
	exchange := agreement{ledgerID: t.ledgerID, oneTimeKey: t.entry.PublicKey, recipient: recipient}
	if !x25519.Shared(&exchange.sharedSecret, privateKey, publicKey) {
		return nil // publicKey has small order.
	}
	return t.tryExchange(exchange)
}

// tryExchange is trySlots for a known shared secret.
func (t *trial) tryExchange(exchange agreement) *Fragment {
	candidates := exchange.deriveSlotMasks(slotsLabel)
	subtle.XORBytes(candidates, candidates, t.entry.Payload)
	for slot := range slotCount {
		key := Key(getSlot(candidates, slot))
		if fragment := t.tryKey(packLayer, key); fragment != nil {
			return fragment.openPackLayer(key)
		}
		if fragment := t.tryKey(entryLayer, key); fragment != nil {
			return fragment.openPackLayer(findVersion1PackKey(fragment, &exchange, slot))
		}
	}
	return nil
}

// tryAuthorSecret returns the fragment, or nil if secret is not the entry's Parties.AuthorSecret.
func (t *trial) tryAuthorSecret(secret [32]byte) *Fragment {
	for _, l := range layers {
		if fragment := t.tryKey(l, l.deriveAuthorKey(secret, t.ledgerID, t.entry.PublicKey)); fragment != nil {
			return fragment.openPackLayer(packLayer.deriveAuthorKey(secret, t.ledgerID, t.entry.PublicKey))
		}
	}
	return nil
}

// Opener decrypts the entries of one ledger.
type Opener struct {
	LedgerID ledger.Hash
	Yield    Yield
}

// OpenEntries returns the fragment of each entry that is sealed to one of keys, and nil for
// the others. It costs one X25519 operation for each entry and key.
func (o Opener) OpenEntries(keys []*ecdh.PrivateKey, entries []ledger.Entry) []*Fragment {
	return o.OpenExchangedEntries(ComputeExchanges(keys, entries, o.Yield), entries)
}

// OpenExchangedEntries is OpenEntries for a result of ComputeExchanges.
func (o Opener) OpenExchangedEntries(exchanges []Exchange, entries []ledger.Entry) []*Fragment {
	return tryEntries(o, entries, exchanges, func(attempt trial, index int, exchange Exchange) *Fragment {
		if exchange.SharedSecrets[index] == [32]byte{} {
			return nil
		}
		return attempt.tryExchange(agreement{o.LedgerID, attempt.entry.PublicKey, exchange.SealKey, exchange.SharedSecrets[index]})
	})
}

// OpenOwnEntries returns the fragment of each entry whose Parties.AuthorSecret is one of
// secrets, and nil for the others. It only computes hashes.
func (o Opener) OpenOwnEntries(secrets [][32]byte, entries []ledger.Entry) []*Fragment {
	return tryEntries(o, entries, secrets, func(attempt trial, _ int, secret [32]byte) *Fragment { return attempt.tryAuthorSecret(secret) })
}

// tryEntries returns, for each entry, the first fragment that open obtains with one of secrets.
func tryEntries[Secret any](o Opener, entries []ledger.Entry, secrets []Secret, open func(attempt trial, entryIndex int, secret Secret) *Fragment) []*Fragment {
	fragments := make([]*Fragment, len(entries))
	for index, entry := range entries {
		o.Yield.call()
		attempt, canBeSealed := newTrial(o.LedgerID, entry)
		for _, secret := range secrets {
			if canBeSealed && fragments[index] == nil {
				fragments[index] = open(attempt, index, secret)
			}
		}
	}
	return fragments
}

// OpenEntryLayer returns what a disclosed key shows of entry, or nil if it is not its key. An
// entry of a pack of version 2 is then a message by itself.
func OpenEntryLayer(ledgerID ledger.Hash, entry ledger.Entry, key Key) *Fragment {
	attempt, canBeSealed := newTrial(ledgerID, entry)
	if !canBeSealed {
		return nil
	}
	return attempt.openEntryLayer(key)
}

// OpenWithKeys returns the fragment of entry that had keys, or nil if keys.Entry is not its key.
func OpenWithKeys(ledgerID ledger.Hash, entry ledger.Entry, keys Keys) *Fragment {
	return OpenEntryLayer(ledgerID, entry, keys.Entry).openPackLayer(keys.Pack)
}

// OpenWithKeySeed decrypts an entry as its author, from entry.KeySeed. It returns nil if
// the entry is not sealed to recipient.
func OpenWithKeySeed(ledgerID ledger.Hash, entry Entry, recipient ledger.PublicKey) *Fragment {
	attempt, canBeSealed := newTrial(ledgerID, entry.Entry)
	if !canBeSealed {
		return nil
	}
	return attempt.trySlots(recipient, convertPrivateKey(entry.KeySeed), (*x25519.Key)(&recipient))
}

// RecoverRecord reverses EncryptRecord from the entries and their key seeds. recipients are
// the seal keys among candidates that the record is sealed to; there must be one.
func (o Opener) RecoverRecord(entries []Entry, candidates []ledger.PublicKey) (body []byte, tag RequestTag, recipients []ledger.PublicKey, err error) {
	for _, candidate := range candidates {
		o.Yield.call()
		if len(entries) > 0 && OpenWithKeySeed(o.LedgerID, entries[0], candidate) != nil {
			recipients = append(recipients, candidate)
		}
	}
	if len(recipients) == 0 {
		return nil, tag, nil, fmt.Errorf("record is sealed to none of the %d candidate keys", len(candidates))
	}
	fragments := make([]*Fragment, len(entries))
	for index, entry := range entries {
		o.Yield.call()
		fragments[index] = OpenWithKeySeed(o.LedgerID, entry, recipients[0])
	}
	message, err := o.AssembleMessage(fragments)
	if err != nil {
		return nil, tag, nil, err
	}
	signed := message.streams[0]
	body, err = decodeBody(signed.encoding, signed.data, o.Yield)
	return body, signed.tag, recipients, err
}
