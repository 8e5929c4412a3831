// Package attempt encrypts an entry so that it is readable only with decryption shares from all
// three groups, and so that every byte string of the right size is a valid attempt. A random
// string is therefore a perfect decoy.
//
// A member calls [NewEncrypter] once a round, and [Encrypter.Encrypt] for each entry. For a
// candidate, each replica calls [NewBatch], [Batch.CreateShares] for its own group,
// [Batch.AddShares] for the other two, and [Batch.Decrypt].
//
// # Format
//
// The curve is edwards25519 with the generator G. Integers and scalars are little-endian. Map(r)
// is 8 times the Elligator 2 image of 32 bytes, so it has prime order or is the identity.
// Hash(label, ...) is curve.ComputeHash with the label "attempt/" + label, cut to the size of its
// use. A scalar takes all 64 bytes.
//
//	round     = ledger ID || configuration hash || round number (8 bytes)
//	x_g       = Hash("session-key", secret of group g, round, nonce), X_g = x_g G
//	context   = Hash("context", round, X_0, X_1, X_2), 32 bytes, over compressed points
//
//	attempt   = head (32) || body (1,096)
//	r         = head XOR Hash("head", context, body)
//	key       = Hash("cipher-key", context, r, 8 x_0 Map(r) || 8 x_1 Map(r) || 8 x_2 Map(r)), 32 bytes
//	t (32) || s (32) || length (8) || data (1,024) = body XOR AES-256-CTR(key), from a zero block
//	c         = Hash("challenge", context, t, length || data)
//	entry key = (s mod 2^252) G + c Map(t), compressed
//	payload   = the first length bytes of data if length is 1 to 1,023, and otherwise all of data
//
// The points in key are hashed as curve.AppendAffine encodes them. The entry key is recovered from
// a Schnorr signature, so producing a given entry in another context means forging one.
//
// # What callers must ensure
//
// Nothing proves knowledge of the logarithm of Map(r). Whoever has seen an attempt can therefore
// build another whose shares open the first. The shares of one session key may be released for one
// batch only, and all attempts of that batch must be fixed before anybody sees an attempt under
// that key. [KeyStore] and package combine enforce that.
package attempt

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/crypto/keystream"
	"meridian.example/meridian/internal/must"
)

const (
	// MaxPayloadSize is the largest payload in bytes. The smallest is 1 byte.
	MaxPayloadSize = 1024
	// Size is the size of an Attempt in bytes.
	Size = representativeSize + bodySize
	// EncryptedPayloadSize is the size of an EncryptedPayload in bytes.
	EncryptedPayloadSize = bodySize - lengthOffset
	// GroupCount is the number of groups whose shares decrypt an attempt.
	GroupCount = 3

	// These offsets are within the body.
	responseOffset = representativeSize
	lengthOffset   = responseOffset + curve.ScalarSize
	dataOffset     = lengthOffset + 8
	bodySize       = dataOffset + MaxPayloadSize

	// responseMask has the bits of the response's last byte that count.
	responseMask = 0x0f
	hashSize     = 32
)

// Attempt is an encrypted entry. Every value decrypts to an entry.
type Attempt [Size]byte

// EncryptedPayload is the part of an attempt that members receive before the decision. It has
// neither the head nor the signature, so it cannot be put into another table.
type EncryptedPayload [EncryptedPayloadSize]byte

// CipherKey decrypts one attempt.
type CipherKey [32]byte

// Plaintext is the content of an attempt.
type Plaintext struct {
	// PublicKey is the entry's one-time key. It has prime order or is the identity.
	PublicKey [32]byte
	Payload   []byte
	CipherKey CipherKey
}

// body is the part of an attempt after its head, encrypted or not.
type body [bodySize]byte

func (a *Attempt) getBody() *body { return (*body)(a[representativeSize:]) }

// GetEncryptedPayload returns a pointer into a.
func (a *Attempt) GetEncryptedPayload() *EncryptedPayload {
	return (*EncryptedPayload)(a.getBody()[lengthOffset:])
}

// Decrypt returns the payload of e as a part of buffer, which may be e. It does not authenticate
// the result: a wrong key gives a wrong payload.
func (e *EncryptedPayload) Decrypt(key *CipherKey, buffer *EncryptedPayload) []byte {
	key.applyKeystream(buffer[:], e[:], lengthOffset)
	return decodePayload(buffer[:])
}

// Encrypt sets e so that Decrypt returns payload, of 1 to MaxPayloadSize bytes. The result belongs to no attempt.
func (e *EncryptedPayload) Encrypt(key *CipherKey, payload []byte) {
	*e = EncryptedPayload{}
	binary.LittleEndian.PutUint64(e[:], uint64(len(payload)))
	copy(e[dataOffset-lengthOffset:], payload)
	key.applyKeystream(e[:], e[:], lengthOffset)
}

// decodePayload takes the plaintext of an EncryptedPayload.
func decodePayload(plaintext []byte) []byte {
	length, data := binary.LittleEndian.Uint64(plaintext), plaintext[dataOffset-lengthOffset:]
	if length == 0 || length > MaxPayloadSize {
		length = MaxPayloadSize
	}
	return data[:length:length]
}

// applyKeystream encrypts or decrypts input, which starts at the block boundary bodyOffset.
func (k *CipherKey) applyKeystream(output, input []byte, bodyOffset int) {
	keystream.Apply((*[32]byte)(k), bodyOffset, output, input)
}

// newKeystream returns the AES-256-CTR keystream of the start of seed.
func newKeystream(seed [64]byte) cipher.Stream {
	return cipher.NewCTR(must.Get(aes.NewCipher(seed[:32])), make([]byte, aes.BlockSize))
}

// readKeystream overwrites output with the next bytes of stream.
func readKeystream(stream cipher.Stream, output []byte) {
	clear(output)
	stream.XORKeyStream(output, output)
}
