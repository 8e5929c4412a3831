package attempt

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"io"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/must"
)

// Encrypter encrypts the attempts of one context. It is immutable.
type Encrypter struct {
	context *Context
	// tables hold the multiples of 8 X_g.
	tables [GroupCount]*curve.Table
}

// NewEncrypter precomputes multiples of the keys of c. It depends on no entry.
func NewEncrypter(c *Context) *Encrypter {
	e := &Encrypter{context: c}
	for group := range e.tables {
		e.tables[group] = curve.NewTable(new(point).MultByCofactor(&c.points[group]))
	}
	return e
}

// Encrypt returns an attempt that decrypts to payload and the public key of oneTimeKey. It reads
// 32 bytes from random. The attempt is indistinguishable from a uniform string, and remains so
// after decryption if payload is MaxPayloadSize pseudorandom bytes.
//
// Every random choice is a function of oneTimeKey, the context, payload and those 32 bytes. If
// random repeats, as after the restoration of a virtual machine, then either the whole attempt
// repeats or nothing does. One nonce with two challenges would reveal oneTimeKey.
func (e *Encrypter) Encrypt(oneTimeKey ed25519.PrivateKey, payload []byte, random io.Reader) (attempt Attempt, err error) {
	if len(oneTimeKey) != ed25519.PrivateKeySize {
		return attempt, fmt.Errorf("attempt: oneTimeKey has %d bytes, expected %d", len(oneTimeKey), ed25519.PrivateKeySize)
	}
	if len(payload) == 0 || len(payload) > MaxPayloadSize {
		return attempt, fmt.Errorf("attempt: payload has %d bytes, expected 1 to %d", len(payload), MaxPayloadSize)
	}
	var fresh [32]byte
	defer clear(fresh[:])
	if _, err := io.ReadFull(random, fresh[:]); err != nil {
		return attempt, fmt.Errorf("attempt: read %d random bytes: %w", len(fresh), err)
	}
	seed := oneTimeKey[:ed25519.SeedSize]
	stream := newKeystream(curve.ComputeHash("attempt/randomness", seed, fresh[:], e.context.digest[:], payload))
	e.signPayload(attempt.getBody(), seed, payload, stream)
	e.encryptBody(&attempt, stream)
	return attempt, nil
}

// signPayload overwrites plaintext. Every bit that carries nothing is random. With a probability
// below 2^-54, the random length of a full payload is from 1 to 1,023, and is then replaced.
func (e *Encrypter) signPayload(plaintext *body, seed, payload []byte, stream cipher.Stream) {
	readKeystream(stream, plaintext[:])
	if len(decodePayload(plaintext[lengthOffset:])) != len(payload) {
		binary.LittleEndian.PutUint64(plaintext[lengthOffset:], uint64(len(payload)))
	}
	copy(plaintext[dataOffset:], payload)
	commitment, nonce := generateRepresentative(stream)
	copy(plaintext[:], commitment[:])

	// The secret scalar is that of RFC 8032, section 5.1.5.
	digest := sha512.Sum512(seed)
	defer clear(digest[:])
	response := must.Get(new(scalar).SetBytesWithClamping(digest[:curve.ScalarSize]))
	response.Subtract(response, nonce.Multiply(nonce, e.context.computeChallenge(plaintext)))
	*nonce = scalar{}
	// The response is below 2^252, except with a probability of 2^-127.
	spareBits := plaintext[lengthOffset-1] &^ responseMask
	copy(plaintext[responseOffset:], response.Bytes())
	plaintext[lengthOffset-1] |= spareBits
}

// encryptBody encrypts the body of attempt in place, and sets its head.
func (e *Encrypter) encryptBody(attempt *Attempt, stream cipher.Stream) {
	ephemeral, logarithm := generateRepresentative(stream)
	var terms [GroupCount][]curve.Term
	for group, table := range e.tables {
		terms[group] = []curve.Term{{Scalar: logarithm, Table: table}}
	}
	shares := curve.SumTermLists(terms[:]...)
	*logarithm = scalar{}
	key, encrypted := e.context.deriveCipherKey(&ephemeral, curve.AppendAffine(nil, shares...)), attempt.getBody()
	key.applyKeystream(encrypted[:], encrypted[:], 0)
	head := e.context.maskHead(&ephemeral, encrypted)
	copy(attempt[:], head[:])
}
