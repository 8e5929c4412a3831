package envelope

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
)

const (
	// SecretKeySize is the size of a SecretKey in binary form.
	SecretKeySize = scalarSize
	// PublicKeySize is the size of a PublicKey.
	PublicKeySize = elementSize + proofSize

	groupCount = 3
)

// SecretKey is one group's decryption key. The zero value is not a valid key:
// use GenerateKey, UnmarshalBinary or UnmarshalText.
type SecretKey struct {
	scalar    *edwards25519.Scalar
	publicKey PublicKey
}

// GenerateKey creates a group key from random, which must be a CSPRNG.
func GenerateKey(random io.Reader) (*SecretKey, error) {
	seed, err := readSeed(random)
	if err != nil {
		return nil, err
	}
	return newSecretKey(hashToScalar("secret-key", seed)), nil
}

func readSeed(random io.Reader) ([]byte, error) {
	seed := make([]byte, uniformSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, fmt.Errorf("envelope: read %d random bytes: %w", len(seed), err)
	}
	return seed, nil
}

func newSecretKey(secret *edwards25519.Scalar) *SecretKey {
	encoded := curve.AppendRistretto(nil, multiplyGenerator(secret))
	encoded = statement{transcript: computeHash("possession", encoded)}.appendProof(encoded, secret)
	return &SecretKey{scalar: secret, publicKey: PublicKey(encoded)}
}

// PublicKey returns the public key, which is a deterministic function of k.
func (k *SecretKey) PublicKey() PublicKey { return k.publicKey }

// Format implements fmt.Formatter. Every verb prints only the public element.
func (k *SecretKey) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "secret key of %x", k.publicKey[:elementSize])
}

// MarshalBinary returns the scalar as SecretKeySize little-endian bytes.
func (k *SecretKey) MarshalBinary() ([]byte, error) {
	if k.scalar == nil {
		return nil, errors.New("envelope: secret key is not initialized")
	}
	return curve.AppendScalars(nil, k.scalar), nil
}

// UnmarshalBinary accepts the canonical encoding of a nonzero scalar.
func (k *SecretKey) UnmarshalBinary(data []byte) error {
	if len(data) != SecretKeySize {
		return fmt.Errorf("envelope: secret key has %d bytes, expected %d", len(data), SecretKeySize)
	}
	secret := edwards25519.NewScalar()
	if curve.DecodeScalars(data, secret) != nil || secret.Equal(edwards25519.NewScalar()) == 1 {
		return errors.New("envelope: secret key is not a canonical nonzero scalar")
	}
	*k = *newSecretKey(secret)
	return nil
}

// MarshalText returns the binary form in hexadecimal.
func (k *SecretKey) MarshalText() ([]byte, error) {
	data, err := k.MarshalBinary()
	return hex.AppendEncode(nil, data), err
}

// UnmarshalText parses the output of MarshalText. Errors do not quote text.
func (k *SecretKey) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("envelope: secret key is not %d hexadecimal digits", 2*SecretKeySize)
	}
	return k.UnmarshalBinary(data)
}

// PublicKey is a group's ristretto255 element followed by a proof of
// possession, which prevents a group from cancelling the other groups' keys.
type PublicKey [PublicKeySize]byte

// Verify checks the element and the proof of possession.
func (k PublicKey) Verify() error {
	if _, err := k.decodeVerifiedElement(); err != nil {
		return fmt.Errorf("envelope: public key %x: %w", k[:elementSize], err)
	}
	return nil
}

func (k PublicKey) decodeVerifiedElement() (*edwards25519.Point, error) {
	element, err := decodeElement(k[:elementSize])
	if err != nil {
		return nil, err
	}
	possession := statement{transcript: computeHash("possession", k[:elementSize]), public: element}
	return element, possession.verifyProof(k[elementSize:])
}

// hasSameElement ignores the proofs, because one element has many valid proofs.
func (k PublicKey) hasSameElement(other PublicKey) bool {
	return [elementSize]byte(k[:]) == [elementSize]byte(other[:])
}

// String returns the key in hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalBinary returns a copy of the key's bytes.
func (k PublicKey) MarshalBinary() ([]byte, error) { return k[:], nil }

// UnmarshalBinary checks only the length of data. Verify checks the content.
func (k *PublicKey) UnmarshalBinary(data []byte) error {
	if len(data) != PublicKeySize {
		return fmt.Errorf("envelope: public key has %d bytes, expected %d", len(data), PublicKeySize)
	}
	*k = PublicKey(data)
	return nil
}

// MarshalText returns the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText parses the output of MarshalText. Verify checks the content.
func (k *PublicKey) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("envelope: public key is not hexadecimal: %w", err)
	}
	return k.UnmarshalBinary(data)
}

// JointKey is the sum of the three groups' public keys. It is immutable.
type JointKey struct {
	publicKeys [groupCount]PublicKey
	elements   [groupCount]*edwards25519.Point
	sum        *edwards25519.Point
	// encoded is the concatenation of the three elements, in group order.
	encoded []byte
}

// NewJointKey verifies the groups' keys, which must be distinct, and sums them.
func NewJointKey(publicKeys [groupCount]PublicKey) (*JointKey, error) {
	key := &JointKey{publicKeys: publicKeys, sum: edwards25519.NewIdentityPoint()}
	for group, publicKey := range publicKeys {
		element, err := publicKey.decodeVerifiedElement()
		if err != nil {
			return nil, fmt.Errorf("envelope: public key of group %d: %w", group, err)
		}
		if other := slices.IndexFunc(publicKeys[:group], publicKey.hasSameElement); other >= 0 {
			return nil, fmt.Errorf("envelope: groups %d and %d have the same public key", other, group)
		}
		key.elements[group] = element
		key.sum.Add(key.sum, element)
		key.encoded = append(key.encoded, publicKey[:elementSize]...)
	}
	if curve.HasSmallOrder(key.sum) {
		return nil, errors.New("envelope: the public keys sum to the identity element")
	}
	return key, nil
}
