package seal

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"slices"

	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/dh/x25519" // Faster than crypto/ecdh; see journal/seal.md.
	"golang.org/x/crypto/chacha20"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// computeMAC is HMAC-SHA-256 of a labelled hash. It also derives keys.
func computeMAC(key []byte, label string, parts ...[]byte) [32]byte {
	return authenticateDigest(key, ledger.ComputeHash(label, parts...))
}

func authenticateDigest(key []byte, digest ledger.Hash) [32]byte { return computeHMAC(key, digest[:]) }

// computeHMAC is HMAC-SHA-256 for a key of at most 64 bytes. A trial decryption needs 29 of
// them, and crypto/hmac would allocate for each.
func computeHMAC(key, message []byte) [32]byte {
	hashWithPad := func(pad, data []byte) [32]byte {
		input := append(make([]byte, 0, 3*sha256.BlockSize), pad...)
		subtle.XORBytes(input, input[:len(key):len(pad)], key)
		return sha256.Sum256(append(input, data...))
	}
	inner := hashWithPad(innerPad, message)
	return hashWithPad(outerPad, inner[:])
}

var innerPad, outerPad = bytes.Repeat([]byte{0x36}, sha256.BlockSize), bytes.Repeat([]byte{0x5c}, sha256.BlockSize)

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

// Key is an entry key or a pack key.
type Key [entryKeySize]byte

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

// convertPrivateKey returns the X25519 key with the scalar of the Ed25519 key of
// seed (RFC 8032, section 5.1.5). The entry's one-time key thus serves as the
// ephemeral key, and the payload contains no recognizable curve point.
// journal/seal.md gives the argument for this joint use.
func convertPrivateKey(seed [32]byte) *x25519.Key {
	digest := sha512.Sum512(seed[:])
	return (*x25519.Key)(digest[:x25519.Size])
}

// convertPublicKeys returns the X25519 form (1+y)/(1-y) of each entry's one-time key, with
// one inversion for all. It computes no square root: a y that is not on the curve gives a
// point of the twist, on which X25519 is safe. The identity gives zero.
func convertPublicKeys(entries []ledger.Entry) [][32]byte {
	one := new(field.Element).One()
	fractions := make([]struct{ numerator, denominator field.Element }, len(entries))
	product := new(field.Element).One() // of the denominators so far
	for index := range entries {
		y, fraction := must.Get(new(field.Element).SetBytes(entries[index].PublicKey[:])), &fractions[index]
		if y.Equal(one) == 1 {
			y.Negate(one) // This also gives zero, without a zero denominator.
		}
		fraction.numerator.Multiply(fraction.numerator.Add(one, y), product)
		product.Multiply(product, fraction.denominator.Subtract(one, y))
	}
	inverse := new(field.Element).Invert(product)
	keys := make([][32]byte, len(entries))
	for index, fraction := range slices.Backward(fractions) {
		keys[index] = [32]byte(new(field.Element).Multiply(&fraction.numerator, inverse).Bytes())
		inverse.Multiply(inverse, &fraction.denominator)
	}
	return keys
}
