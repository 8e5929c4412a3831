package envelope

// Only earlier releases encrypted. The tests need their side of the scheme.

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
)

// Encrypt signs payload with oneTimeKey for c.Round, pads it, and encrypts it
// to c.Key. Ciphertexts of the same entry are unlinkable.
func Encrypt(c Context, oneTimeKey ed25519.PrivateKey, payload []byte, random io.Reader) ([]byte, error) {
	switch {
	case c.Key == nil:
		return nil, errMissingKey
	case len(oneTimeKey) != ed25519.PrivateKeySize:
		return nil, fmt.Errorf("envelope: oneTimeKey has %d bytes, expected %d", len(oneTimeKey), ed25519.PrivateKeySize)
	case len(payload) == 0 || len(payload) > MaxPayloadSize:
		return nil, fmt.Errorf("envelope: payload has %d bytes, expected 1 to %d", len(payload), MaxPayloadSize)
	}
	seed, err := readSeed(random)
	if err != nil {
		return nil, err
	}
	return encryptBody(c, encodeBody(c, oneTimeKey, payload), seed), nil
}

func encodeBody(c Context, oneTimeKey ed25519.PrivateKey, payload []byte) []byte {
	body := make([]byte, bodySize)
	copy(body, oneTimeKey[ed25519.SeedSize:])
	copy(body[signatureOffset:], ed25519.Sign(oneTimeKey, c.computeAttemptDigest(payload)))
	binary.BigEndian.PutUint16(body[lengthOffset:], uint16(len(payload)))
	copy(body[payloadOffset:], payload)
	return body
}

// encryptBody derives the ephemeral key from the context and body as well as
// seed. A repeated seed, as after restoring a virtual machine snapshot, thus
// neither links two attempts nor lets the shares of one decrypt the other.
func encryptBody(c Context, body, seed []byte) []byte {
	secret := curve.ReduceScalar(c.computeTranscript("ephemeral", seed, body))
	ciphertext := append(make([]byte, 0, CiphertextSize), formatVersion)
	ciphertext = curve.AppendRistretto(ciphertext, multiplyGenerator(secret))
	shared := new(edwards25519.Point).ScalarMult(secret, c.Key.sum)
	ciphertext = append(ciphertext, applyKeystream(deriveCipherKey(c, ciphertext[ephemeralOffset:], shared), body)...)
	return statement{transcript: c.computeTranscript("ciphertext", ciphertext)}.appendProof(ciphertext, secret)
}

// VerifyCiphertext checks that the creator of ciphertext knew its ephemeral
// key and created it for c. The body may still decrypt to an invalid plaintext.
func VerifyCiphertext(c Context, ciphertext []byte) error {
	if c.Key == nil {
		return errMissingKey
	}
	if _, err := decodeVerifiedEphemeral(c, ciphertext); err != nil {
		return fmt.Errorf("envelope: ciphertext of round %d: %w", c.Round, err)
	}
	return nil
}
