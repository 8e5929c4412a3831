package curve

import (
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

var (
	errInvalidPoint = errors.New("is not a canonical Ed25519 point")
	errSmallOrder   = errors.New("has small order")

	getGeneratorTable = sync.OnceValue(func() *Table { return NewTable(edwards25519.NewGeneratorPoint()) })
)

// VerifyingKey is a valid Ed25519 public key. It is immutable.
type VerifyingKey struct {
	encoded [ed25519.PublicKeySize]byte
	negated edwards25519.Point
	// table is nil, or holds the multiples of negated.
	table *Table
}

// NewVerifyingKey accepts the canonical encoding of a point that is not of small
// order. The text of an error is a predicate whose subject is the key.
func NewVerifyingKey(encoded [ed25519.PublicKeySize]byte) (*VerifyingKey, error) {
	key := &VerifyingKey{encoded: encoded}
	if !decodeCompressed(&key.negated, encoded) {
		return nil, errInvalidPoint
	}
	if HasSmallOrder(key.negated.Negate(&key.negated)) {
		return nil, errSmallOrder
	}
	return key, nil
}

// NewExpandedKey is NewVerifyingKey with a Table, which halves the time of each verification.
func NewExpandedKey(encoded [ed25519.PublicKeySize]byte) (*VerifyingKey, error) {
	key, err := NewVerifyingKey(encoded)
	if err == nil {
		key.table = NewTable(&key.negated)
	}
	return key, err
}

// Verify checks the cofactored equation of RFC 8032, section 5.1.7, and that R and S
// are canonical. crypto/ed25519 omits the cofactor, so it accepts fewer signatures.
func (k *VerifyingKey) Verify(message []byte, signature [ed25519.SignatureSize]byte) bool {
	var (
		commitment edwards25519.Point
		response   edwards25519.Scalar
		buffer     [sha512.BlockSize]byte
	)
	if !decodeCompressed(&commitment, [fieldSize]byte(signature[:])) || DecodeScalars(signature[fieldSize:], &response) != nil {
		return false
	}
	digest := sha512.Sum512(append(append(append(buffer[:0], signature[:fieldSize]...), k.encoded[:]...), message...))
	challenge := ReduceScalar(digest[:])
	expected := new(edwards25519.Point)
	if k.table == nil {
		expected.VarTimeDoubleScalarBaseMult(challenge, &k.negated, &response)
	} else {
		expected = SumPublicTerms(Term{challenge, k.table}, Term{&response, getGeneratorTable()})
	}
	return HasSmallOrder(expected.Subtract(expected, &commitment))
}

// decodeCompressed sets point, and reports whether encoded is its canonical form.
func decodeCompressed(point *edwards25519.Point, encoded [fieldSize]byte) bool {
	if _, err := point.SetBytes(encoded[:]); err != nil {
		return false
	}
	x, _, _, _ := point.ExtendedCoordinates()
	hasNegativeZero := encoded[fieldSize-1] >= 0x80 && x.Equal(new(field.Element)) == 1
	encoded[fieldSize-1] &= 0x7f
	return !hasNegativeZero && decodeCanonical(new(field.Element), encoded[:])
}
