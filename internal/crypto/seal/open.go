package seal

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/subtle"
	"fmt"

	"github.com/cloudflare/circl/dh/x25519"

	"meridian.example/meridian/internal/gate"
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

// tryKey returns the fragment, without a pack key, or nil if key is not the entry's key.
func (t *trial) tryKey(key Key) *Fragment {
	// Unlike Poly1305 and GHASH, HMAC commits to its key: all recipients and verifiers that
	// accept an entry obtain the same plaintext.
	if mac := authenticateDigest(key[:], t.digest); !hmac.Equal(mac[:], t.entry.Payload[macOffset:]) {
		return nil
	}
	fragment := &Fragment{ID: t.entry.ID(), Binding: t.binding, Plaintext: Plaintext(t.entry.Payload[slotsSize:]), Keys: Keys{Entry: key}}
	entryLayer.applyKeystream(key, t.binding, fragment.Plaintext[:])
	if !fragment.hasValidHeader() {
		return nil
	}
	return fragment
}

// trySlots returns the fragment, or nil if no slot is for recipient. privateKey and
// publicKey are the two halves of the exchange, from either side.
func (t *trial) trySlots(recipient ledger.PublicKey, privateKey, publicKey *x25519.Key) *Fragment {
	exchange := agreement{ledgerID: t.ledgerID, oneTimeKey: t.entry.PublicKey, recipient: recipient}
	if !x25519.Shared(&exchange.sharedSecret, privateKey, publicKey) {
		return nil // publicKey has small order.
	}
	candidates := entryLayer.deriveSlotMasks(&exchange)
	subtle.XORBytes(candidates, candidates, t.entry.Payload)
	for slot := range slotCount {
		fragment := t.tryKey(Key(getSlot(candidates, slot)))
		if fragment == nil {
			continue
		}
		if fragment.IsFirst() {
			subtle.XORBytes(fragment.Keys.Pack[:], getSlot(packLayer.deriveSlotMasks(&exchange), slot), getSlot(fragment.getData()[packSlotsOffset:], slot))
		}
		return fragment
	}
	return nil
}

// OpenEntries returns the fragment of each entry that is sealed to one of keys, and nil for
// the others. It costs one X25519 operation for each entry and key.
func OpenEntries(ledgerID ledger.Hash, keys []*ecdh.PrivateKey, entries []ledger.Entry) []*Fragment {
	fragments := make([]*Fragment, len(entries))
	for index, oneTimeKey := range gate.All(convertPublicKeys(entries)) {
		attempt, canBeSealed := newTrial(ledgerID, entries[index])
		for _, key := range keys {
			if canBeSealed && fragments[index] == nil {
				fragments[index] = attempt.trySlots(ledger.PublicKey(key.PublicKey().Bytes()), (*x25519.Key)(key.Bytes()), &oneTimeKey)
			}
		}
	}
	return fragments
}

// OpenOwnEntries returns the fragment of each entry whose Parties.AuthorSecret is one of
// secrets, and nil for the others. It only computes hashes.
func OpenOwnEntries(ledgerID ledger.Hash, secrets [][32]byte, entries []ledger.Entry) []*Fragment {
	fragments := make([]*Fragment, len(entries))
	for index, entry := range gate.All(entries) {
		attempt, canBeSealed := newTrial(ledgerID, entry)
		if !canBeSealed {
			continue
		}
		for _, secret := range secrets {
			if fragment := attempt.tryKey(entryLayer.deriveAuthorKey(secret, ledgerID, entry.PublicKey)); fragment != nil {
				fragment.Keys.Pack = packLayer.deriveAuthorKey(secret, ledgerID, entry.PublicKey)
				fragments[index] = fragment
			}
		}
	}
	return fragments
}

// OpenWithKeys returns the fragment of entry, or nil if keys.Entry is not its key.
func OpenWithKeys(ledgerID ledger.Hash, entry ledger.Entry, keys Keys) (fragment *Fragment) {
	if attempt, canBeSealed := newTrial(ledgerID, entry); canBeSealed {
		fragment = attempt.tryKey(keys.Entry)
	}
	if fragment != nil {
		fragment.Keys = keys
	}
	return fragment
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
func RecoverRecord(ledgerID ledger.Hash, entries []Entry, candidates []ledger.PublicKey) (body []byte, tag RequestTag, recipients []ledger.PublicKey, err error) {
	for _, candidate := range gate.All(candidates) {
		if len(entries) > 0 && OpenWithKeySeed(ledgerID, entries[0], candidate) != nil {
			recipients = append(recipients, candidate)
		}
	}
	if len(recipients) == 0 {
		return nil, tag, nil, fmt.Errorf("record is sealed to none of the %d candidate keys", len(candidates))
	}
	fragments := make([]*Fragment, len(entries))
	for index, entry := range gate.All(entries) {
		fragments[index] = OpenWithKeySeed(ledgerID, entry, recipients[0])
	}
	message, err := AssembleMessage(ledgerID, fragments)
	if err != nil {
		return nil, tag, nil, err
	}
	body, err = decodeBody(message.encoding, message.data)
	return body, message.tag, recipients, err
}
