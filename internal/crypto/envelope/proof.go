package envelope

import (
	"errors"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
)

const (
	formatVersion = 1
	elementSize   = curve.RistrettoSize
	scalarSize    = curve.ScalarSize
	// proofSize is the size of an encoded proof: the challenge, then the response.
	proofSize = 2 * scalarSize
	// uniformSize is the number of random bytes that are reduced to one scalar.
	uniformSize = 64
)

func computeHash(label string, parts ...[]byte) []byte {
	digest := curve.ComputeHash("envelope/"+label, parts...)
	return digest[:]
}

func hashToScalar(label string, parts ...[]byte) *edwards25519.Scalar {
	return curve.ReduceScalar(computeHash(label, parts...))
}

// multiplyGenerator runs in constant time.
func multiplyGenerator(factor *edwards25519.Scalar) *edwards25519.Point {
	return new(edwards25519.Point).ScalarBaseMult(factor)
}

// decodeElement accepts the canonical encoding of any element but the identity.
func decodeElement(encoded []byte) (*edwards25519.Point, error) {
	element, err := curve.DecodeRistretto(encoded)
	if err != nil {
		return nil, err
	}
	if curve.HasSmallOrder(element) {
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
	base       *edwards25519.Point
	// Only the verifier needs public and product.
	public, product *edwards25519.Point
}

// appendProof appends a proof for secret. The nonce is a function of secret
// and transcript, as is the challenge, so no nonce meets two challenges.
func (s statement) appendProof(output []byte, secret *edwards25519.Scalar) []byte {
	nonce := hashToScalar("nonce", curve.AppendScalars(nil, secret), s.transcript)
	commitments := curve.AppendRistretto(nil, multiplyGenerator(nonce))
	if s.base != nil {
		commitments = curve.AppendRistretto(commitments, new(edwards25519.Point).ScalarMult(nonce, s.base))
	}
	challenge := hashToScalar("challenge", s.transcript, commitments)
	response := edwards25519.NewScalar().Subtract(nonce, edwards25519.NewScalar().Multiply(challenge, secret))
	return curve.AppendScalars(output, challenge, response)
}

// verifyProof checks a proof of proofSize bytes, in variable time.
func (s statement) verifyProof(proof []byte) error {
	challenge, response := edwards25519.NewScalar(), edwards25519.NewScalar()
	if curve.DecodeScalars(proof, challenge, response) != nil {
		return errors.New("proof has a non-canonical scalar")
	}
	commitments := curve.AppendRistretto(nil, new(edwards25519.Point).VarTimeDoubleScalarBaseMult(challenge, s.public, response))
	if s.base != nil {
		commitments = curve.AppendRistretto(commitments, new(edwards25519.Point).VarTimeMultiScalarMult(
			[]*edwards25519.Scalar{challenge, response},
			[]*edwards25519.Point{s.product, s.base},
		))
	}
	if hashToScalar("challenge", s.transcript, commitments).Equal(challenge) != 1 {
		return errors.New("proof is invalid")
	}
	return nil
}
