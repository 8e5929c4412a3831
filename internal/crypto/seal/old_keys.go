package seal

import (
	"crypto/sha256"

	"github.com/cloudflare/circl/dh/x25519"
	"golang.org/x/crypto/chacha20"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// computeCiphertextDigest returns the input of an entry's MAC. It does not depend on
// the entry key, so trial decryption hashes a payload once for all slots.
func computeCiphertextDigest(binding ledger.Hash, ciphertext []byte) ledger.Hash {
	return ledger.ComputeHash("seal/mac", binding[:], ciphertext)
}

// layer holds the labels of one of the two layers of encryption. The entry layer covers
// each entry's plaintext. Inside it, the pack layer covers the records of a pack, so that
// the entry keys can be disclosed without them.
type layer struct{ authorLabel, cipherLabel string }

var (
	entryLayer = layer{"seal/author-entry-key", "seal/cipher-key"}
	packLayer  = layer{"seal/author-pack-key", "seal/pack-cipher-key"}
	layers     = [...]layer{entryLayer, packLayer}
)

// deriveAuthorKey returns the key that the holder of authorSecret uses for oneTimeKey.
func (l layer) deriveAuthorKey(authorSecret [32]byte, ledgerID ledger.Hash, oneTimeKey ledger.PublicKey) Key {
	mac := computeMAC(authorSecret[:], l.authorLabel, ledgerID[:], oneTimeKey[:])
	return Key(mac[:])
}

// deriveKeys returns the keys of an entry whose slots hold the key of layer l. The entry key of a
// pack is a one-way function of its pack key.
func (l layer) deriveKeys(slotKey Key, binding ledger.Hash) Keys {
	if l == entryLayer {
		return Keys{Entry: slotKey}
	}
	mac := authenticateDigest(slotKey[:], binding)
	return Keys{Entry: Key(mac[:]), Pack: slotKey}
}

// applyKeystream encrypts or decrypts text in place. The nonce is zero because a key
// encrypts exactly one plaintext.
func (l layer) applyKeystream(key Key, binding ledger.Hash, text []byte) {
	cipherKey := computeMAC(key[:], l.cipherLabel, binding[:])
	var nonce [chacha20.NonceSize]byte
	must.Get(chacha20.NewUnauthenticatedCipher(cipherKey[:], nonce[:])).XORKeyStream(text, text)
}

// agreement is a Diffie-Hellman exchange between an entry and one recipient.
type agreement struct {
	ledgerID              ledger.Hash
	oneTimeKey, recipient ledger.PublicKey
	sharedSecret          x25519.Key
}

// The labels of the slots at the start of a payload, and of those inside a pack of version 1.
const (
	slotsLabel         = "seal/slot-masks"
	version1SlotsLabel = "seal/pack-slot-masks"
)

// deriveSlotMasks returns one mask for each slot. The masks differ, so two members
// that registered the same seal key do not produce equal slots.
func (a *agreement) deriveSlotMasks(label string) []byte {
	info := ledger.ComputeHash(label, a.ledgerID[:], a.oneTimeKey[:], a.recipient[:])
	// HKDF-SHA-256 without a salt (RFC 5869).
	key, masks := computeHMAC(nil, a.sharedSecret[:]), make([]byte, 0, slotsSize)
	for counter := byte(1); len(masks) < slotsSize; counter++ {
		input := append(make([]byte, 0, 2*sha256.Size+1), masks[max(0, len(masks)-sha256.Size):]...)
		block := computeHMAC(key[:], append(append(input, info[:]...), counter))
		masks = append(masks, block[:]...)
	}
	return masks
}

func getSlot(slots []byte, index int) []byte {
	return slots[index*entryKeySize:][:entryKeySize]
}
