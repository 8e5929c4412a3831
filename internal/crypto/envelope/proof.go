package envelope

import (
	"crypto/sha512"
	"encoding/binary"
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"meridian.example/meridian/internal/must"
)

const (
	formatVersion = 1
	elementSize   = 32
	scalarSize    = 32
	// proofSize is the size of an encoded proof: the challenge, then the response.
	proofSize = 2 * scalarSize
	// uniformSize is the number of random bytes that are reduced to one scalar.
	uniformSize = 64
)

// computeHash returns SHA-512 over the versioned label and parts, each
// preceded by its length as a big-endian uint64.
func computeHash(label string, parts ...[]byte) []byte {
	state := sha512.New()
	var length [8]byte
	writePart := func(part []byte) {
		binary.BigEndian.PutUint64(length[:], uint64(len(part)))
		state.Write(length[:])
		state.Write(part)
	}
	writePart([]byte("meridian/v1/envelope/" + label))
	for _, part := range parts {
		writePart(part)
	}
	return state.Sum(nil)
}

func hashToScalar(label string, parts ...[]byte) *scalar.Scalar {
	return reduceScalar(computeHash(label, parts...))
}

// reduceScalar converts uniformSize bytes to a scalar.
func reduceScalar(uniform []byte) *scalar.Scalar {
	return must.Get(scalar.NewFromBytesModOrderWide(uniform))
}

func appendScalar(output []byte, value *scalar.Scalar) []byte {
	return append(output, must.Get(value.MarshalBinary())...)
}

// multiplyGenerator runs in constant time.
func multiplyGenerator(factor *scalar.Scalar) *curve.RistrettoPoint {
	return curve.NewRistrettoPoint().MulBasepoint(curve.RISTRETTO_BASEPOINT_TABLE, factor)
}

func appendElement(output []byte, element *curve.RistrettoPoint) []byte {
	return append(output, new(curve.CompressedRistretto).SetRistrettoPoint(element)[:]...)
}

// decodeElement accepts the canonical encoding of any element but the identity.
func decodeElement(encoded []byte) (*curve.RistrettoPoint, error) {
	element, err := curve.NewRistrettoPoint().SetCompressed((*curve.CompressedRistretto)(encoded))
	if err != nil {
		return nil, errors.New("not a canonical ristretto255 element")
	}
	if element.IsIdentity() {
		return nil, errors.New("the identity element is not allowed")
	}
	return element, nil
}

// statement is the claim of a Schnorr proof: the prover knows x such that
// public = x * generator. If base is set, it is the claim of a Chaum-Pedersen
// (DLEQ) proof: product = x * base holds too.
type statement struct {
	// transcript is a labelled hash that determines public, base and product.
	transcript []byte
	base       *curve.RistrettoPoint
	// Only the verifier needs public and product.
	public, product *curve.RistrettoPoint
}

// appendProof appends a proof for secret. The nonce is a function of secret
// and transcript, as is the challenge, so no nonce meets two challenges.
func (s statement) appendProof(output []byte, secret *scalar.Scalar) []byte {
	nonce := hashToScalar("nonce", appendScalar(nil, secret), s.transcript)
	commitments := appendElement(nil, multiplyGenerator(nonce))
	if s.base != nil {
		commitments = appendElement(commitments, curve.NewRistrettoPoint().Mul(s.base, nonce))
	}
	challenge := hashToScalar("challenge", s.transcript, commitments)
	response := scalar.New().Sub(nonce, scalar.New().Mul(challenge, secret))
	return appendScalar(appendScalar(output, challenge), response)
}

// verifyProof checks a proof of proofSize bytes, in variable time.
func (s statement) verifyProof(proof []byte) error {
	challenge, response := scalar.New(), scalar.New()
	if challenge.UnmarshalBinary(proof[:scalarSize]) != nil || response.UnmarshalBinary(proof[scalarSize:]) != nil {
		return errors.New("proof has a non-canonical scalar")
	}
	commitments := appendElement(nil, curve.NewRistrettoPoint().DoubleScalarMulBasepointVartime(challenge, s.public, response))
	if s.base != nil {
		commitments = appendElement(commitments, curve.NewRistrettoPoint().MultiscalarMulVartime(
			[]*scalar.Scalar{challenge, response},
			[]*curve.RistrettoPoint{s.product, s.base},
		))
	}
	if hashToScalar("challenge", s.transcript, commitments).Equal(challenge) != 1 {
		return errors.New("proof is invalid")
	}
	return nil
}
