// Package envelope has the groups' long-term keys, and the attempts of earlier releases. A replica
// still decrypts those in a candidate that was locked before an upgrade: it calls NewBatch,
// CreateShares for its own group, AddShares for the other two, and Decrypt. The scheme is
// Schnorr-signed hashed ElGamal over ristretto255.
package envelope

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/crypto/keystream"
)

const (
	// MaxPayloadSize is the largest payload in bytes. The smallest is 1 byte.
	MaxPayloadSize = 1024
	// CiphertextSize is the size of every ciphertext in bytes.
	CiphertextSize = proofOffset + proofSize

	// Body: one-time public key, signature, payload length, zero-padded payload.
	signatureOffset = ed25519.PublicKeySize
	lengthOffset    = signatureOffset + ed25519.SignatureSize
	payloadOffset   = lengthOffset + 2
	bodySize        = payloadOffset + MaxPayloadSize

	// Ciphertext: version, ephemeral element, encrypted body, proof.
	ephemeralOffset = 1
	bodyOffset      = ephemeralOffset + elementSize
	proofOffset     = bodyOffset + bodySize

	// CipherKeySize is the size of the key that encrypts one body.
	CipherKeySize = 32
)

var errMissingKey = errors.New("envelope: Context.Key is nil")

// Context names the only ledger, round and key for which a ciphertext is valid.
type Context struct {
	LedgerID [32]byte
	Round    uint64
	Key      *JointKey
}

// Plaintext is a decrypted entry whose signature has been verified.
type Plaintext struct {
	PublicKey [32]byte
	Payload   []byte
}

// computeTranscript hashes the context followed by parts.
func (c Context) computeTranscript(label string, parts ...[]byte) []byte {
	prefix := [][]byte{c.LedgerID[:], binary.BigEndian.AppendUint64(nil, c.Round), c.Key.encoded}
	return computeHash(label, append(prefix, parts...)...)
}

// computeAttemptDigest returns the message that the one-time key signs.
func (c Context) computeAttemptDigest(payload []byte) []byte {
	return c.computeTranscript("attempt", payload)
}

// decodeBody is the rule by which every replica drops invalid plaintexts.
func decodeBody(c Context, body []byte) (plaintext Plaintext, isValid bool) {
	publicKey, payload := splitBody(body)
	if payload == nil || !ed25519.Verify(publicKey[:], c.computeAttemptDigest(payload), body[signatureOffset:lengthOffset]) {
		return Plaintext{}, false
	}
	return Plaintext{PublicKey: publicKey, Payload: payload}, true
}

// splitBody returns a nil payload if the length in body is out of range.
func splitBody(body []byte) (publicKey [ed25519.PublicKeySize]byte, payload []byte) {
	if length := int(binary.BigEndian.Uint16(body[lengthOffset:])); length > 0 && length <= MaxPayloadSize &&
		!slices.ContainsFunc(body[payloadOffset+length:], func(value byte) bool { return value != 0 }) {
		payload = slices.Clip(body[payloadOffset : payloadOffset+length])
	}
	return [ed25519.PublicKeySize]byte(body), payload
}

func deriveCipherKey(c Context, ephemeral []byte, shared *edwards25519.Point) [CipherKeySize]byte {
	return [CipherKeySize]byte(c.computeTranscript("cipher-key", ephemeral, curve.AppendRistretto(nil, shared)))
}

// applyKeystream encrypts or decrypts input with AES-256-CTR. Each key is used
// once, so the IV is zero. The proof of knowledge authenticates the result.
func applyKeystream(key [CipherKeySize]byte, input []byte) []byte {
	output := make([]byte, len(input))
	keystream.Apply(&key, 0, output, input)
	return output
}

func decodeVerifiedEphemeral(c Context, ciphertext []byte) (*edwards25519.Point, error) {
	if err := checkFormat(ciphertext, CiphertextSize); err != nil {
		return nil, err
	}
	ephemeral, err := decodeElement(ciphertext[ephemeralOffset:bodyOffset])
	if err != nil {
		return nil, fmt.Errorf("ephemeral key: %w", err)
	}
	knowledge := statement{transcript: c.computeTranscript("ciphertext", ciphertext[:proofOffset]), public: ephemeral}
	return ephemeral, knowledge.verifyProof(ciphertext[proofOffset:])
}

func checkFormat(encoded []byte, expectedSize int) error {
	if len(encoded) != expectedSize {
		return fmt.Errorf("size is %d bytes, expected %d", len(encoded), expectedSize)
	}
	if encoded[0] != formatVersion {
		return fmt.Errorf("version is %d, expected %d", encoded[0], formatVersion)
	}
	return nil
}
