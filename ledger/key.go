package ledger

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"

	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/curve"
)

// PublicKey is an Ed25519 public key or, in [Member.SealKey], an X25519 public
// key. Its text form is hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature. Its text form is hexadecimal.
type Signature [ed25519.SignatureSize]byte

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) PublicKey { return PublicKey(key[ed25519.SeedSize:]) }

// Sign signs digest, whose [ComputeHash] label separates the signature's domain.
func Sign(key ed25519.PrivateKey, digest Hash) Signature {
	return Signature(ed25519.Sign(key, digest[:]))
}

// Verify reports whether s is k's signature of digest, by the cofactored equation
// of RFC 8032. No signature is valid under a key that fails [PublicKey.ValidateSigningKey].
func (k PublicKey) Verify(digest Hash, s Signature) bool {
	key, err := curve.NewVerifyingKey(k)
	return err == nil && key.Verify(digest[:], s)
}

// ValidateSigningKey checks that k canonically encodes an Ed25519 point that is
// not of small order. Anyone can forge signatures under a small-order key.
func (k PublicKey) ValidateSigningKey() error {
	if _, err := curve.NewVerifyingKey(k); err != nil {
		return fmt.Errorf("key %s %w", k, err)
	}
	return nil
}

// smallOrderSealKeys are the canonical u-coordinates of the points of order 2,
// 4 and 8 on Curve25519 and its twist.
var smallOrderSealKeys = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
}

// ValidateSealKey checks that k canonically encodes an X25519 point that is not
// of small order. Every secret shared with a small-order key is public.
func (k PublicKey) ValidateSealKey() error {
	if !isCanonicalFieldElement(k) {
		return fmt.Errorf("key %s is not a canonical X25519 point", k)
	}
	if slices.Contains(smallOrderSealKeys, k.String()) {
		return fmt.Errorf("key %s has small order", k)
	}
	return nil
}

func isCanonicalFieldElement(encoded PublicKey) bool {
	var element field.Element
	_, err := element.SetBytes(encoded[:])
	return err == nil && bytes.Equal(element.Bytes(), encoded[:])
}

func compareKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

// String returns the key in hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// String returns the signature in hexadecimal.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }
