package curve

import (
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"slices"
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

// NewExpandedKey is NewVerifyingKey with a Table, which makes each verification several times faster.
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
	return FindInvalidSignature([]*VerifyingKey{k}, message, [][ed25519.SignatureSize]byte{signature}) < 0
}

// FindInvalidSignature returns the lowest i for which keys[i].Verify refuses signatures[i], or -1.
// A nil key accepts nothing. Expanded keys share most of the cost of a verification.
func FindInvalidSignature(keys []*VerifyingKey, message []byte, signatures [][ed25519.SignatureSize]byte) int {
	// commitments[i] is the R with which signatures[i] is valid.
	commitments, lists, invalidIndex := make([]*edwards25519.Point, 0, len(keys)), [][]Term(nil), -1
	for index, key := range keys {
		response, signature := new(edwards25519.Scalar), signatures[index][:]
		if key == nil || DecodeScalars(signature[fieldSize:], response) != nil {
			invalidIndex = index
			break
		}
		digest := sha512.Sum512(slices.Concat(signature[:fieldSize], key.encoded[:], message))
		if challenge := ReduceScalar(digest[:]); key.table == nil {
			commitments = append(commitments, new(edwards25519.Point).VarTimeDoubleScalarBaseMult(challenge, &key.negated, response))
		} else {
			commitments, lists = append(commitments, nil), append(lists, []Term{{challenge, key.table}, {response, getGeneratorTable()}})
		}
	}
	if len(lists) > 0 {
		for _, sum := range activeKernel.sumTerms(lists, false) {
			commitments[slices.Index(commitments, nil)] = sum
		}
	}
	for index, expected := range convertToAffine(commitments) {
		// An honest signer's R has no small-order component, and so needs no square root.
		var actual edwards25519.Point
		encoded := [fieldSize]byte(signatures[index][:])
		if encoded != expected.compress() && (!decodeCompressed(&actual, encoded) || !HasSmallOrder(actual.Subtract(&actual, commitments[index]))) {
			return index
		}
	}
	return invalidIndex
}

// compress returns the canonical encoding of RFC 8032, section 5.1.2.
func (p *affinePoint) compress() [fieldSize]byte {
	encoded := [fieldSize]byte(p.y.Bytes())
	encoded[fieldSize-1] |= byte(p.x.IsNegative() << 7)
	return encoded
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
