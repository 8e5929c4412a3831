package seal

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"slices"

	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/dh/x25519" // Faster than crypto/ecdh; see journal/seal.md.

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// computeMAC is HMAC-SHA-256 of a labelled hash. It also derives keys.
func computeMAC(key []byte, label string, parts ...[]byte) [32]byte {
	return authenticateDigest(key, ledger.ComputeHash(label, parts...))
}

func authenticateDigest(key []byte, digest ledger.Hash) [32]byte { return computeHMAC(key, digest[:]) }

// computeHMAC is HMAC-SHA-256 for a key of at most 64 bytes. A trial decryption of an old entry
// needs 29 of them, and crypto/hmac would allocate for each.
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

// Key is a symmetric key.
type Key [16]byte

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
