package seal

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"

	"github.com/cloudflare/circl/dh/x25519" // Faster than crypto/ecdh; see journal/seal.md.
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/crypto/chacha20"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// computeMAC is HMAC-SHA-256 of a labelled hash. It also derives keys.
func computeMAC(key []byte, label string, parts ...[]byte) [32]byte {
	return authenticateDigest(key, ledger.ComputeHash(label, parts...))
}

func authenticateDigest(key []byte, digest ledger.Hash) [32]byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(digest[:])
	return [32]byte(mac.Sum(nil))
}

// computeCiphertextDigest returns the input of an entry's MAC. It does not depend on
// the entry key, so trial decryption hashes a payload once for all slots.
func computeCiphertextDigest(binding ledger.Hash, ciphertext []byte) ledger.Hash {
	return ledger.ComputeHash("seal/mac", binding[:], ciphertext)
}

// applyKeystream encrypts or decrypts text in place. The nonce is zero because an
// entry key encrypts exactly one plaintext.
func applyKeystream(entryKey []byte, binding ledger.Hash, text []byte) {
	key := computeMAC(entryKey, "seal/cipher-key", binding[:])
	var nonce [chacha20.NonceSize]byte
	must.Get(chacha20.NewUnauthenticatedCipher(key[:], nonce[:])).XORKeyStream(text, text)
}

// deriveSlotMasks returns one mask for each slot. The masks differ, so two members
// that registered the same seal key do not produce equal slots.
func deriveSlotMasks(sharedSecret []byte, ledgerID ledger.Hash, oneTimeKey, recipient ledger.PublicKey) []byte {
	info := ledger.ComputeHash("seal/slot-masks", ledgerID[:], oneTimeKey[:], recipient[:])
	return must.Get(hkdf.Key(sha256.New, sharedSecret, nil, string(info[:]), slotsSize))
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

// decodeOneTimeKey returns the curve point of an Ed25519 public key.
func decodeOneTimeKey(key ledger.PublicKey) (*curve.EdwardsPoint, error) {
	return curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
}

// computeSharedSecret returns X25519 of key and the Montgomery form of point, and false
// if point has small order. It multiplies in Edwards form, in constant time, which uses
// vector instructions and saves an inversion. The clamped scalar is not reduced, so it
// still clears the cofactor.
func computeSharedSecret(key *ecdh.PrivateKey, point *curve.EdwardsPoint) (secret curve.MontgomeryPoint, isValid bool) {
	clamped := key.Bytes()
	clamped[0], clamped[31] = clamped[0]&248, clamped[31]&127|64 // RFC 7748, section 5
	product := curve.NewEdwardsPoint().Mul(point, must.Get(scalar.NewFromBits(clamped)))
	secret.SetEdwards(product)
	return secret, !product.IsIdentity()
}
