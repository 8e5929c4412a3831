// Package count shares a member's number of used writes among the three
// groups, so that they can total it without learning it.
//
// A member calls Prove. A worker calls NewClaim and Verifier.Verify, and adds
// accepted claims to a Sum. An aggregator opens its Sum only under a mask.
// docs/padding.md specifies the scheme and defines the symbols in the comments.
//
// The group is edwards25519 modulo its points of small order: every equation is
// checked after multiplication by the cofactor.
package count

import (
	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
)

const (
	// ShareSize is the size of a Share in bytes.
	ShareSize = 2 * curve.ScalarSize

	groupCount = 3
)

type (
	scalar = edwards25519.Scalar
	point  = edwards25519.Point
)

// Share is the encoded opening of one commitment: the value, then the blinding factor.
type Share [ShareSize]byte

// generator is a point of prime order whose discrete logarithm nobody knows.
type generator struct {
	point *point
	table *curve.Table
}

var (
	valueGenerator    = deriveGenerators("value", 1)[0]       // G
	blindingGenerator = deriveGenerators("blinding", 1)[0]    // H
	bitGenerators     = deriveGenerators("bit", bitCount)     // G_i
	productGenerators = deriveGenerators("product", bitCount) // H_i
)

// deriveGenerators returns 8 times each of the first generatorCount hashes of
// name and a counter that encode a point.
func deriveGenerators(name string, generatorCount int) []generator {
	var generators []generator
	for counter := byte(0); len(generators) < generatorCount; counter++ {
		digest := curve.ComputeHash("count/generator", []byte(name), []byte{counter})
		if candidate, err := new(point).SetBytes(digest[:32]); err == nil {
			candidate.MultByCofactor(candidate)
			generators = append(generators, generator{point: candidate, table: curve.NewTable(candidate)})
		}
	}
	return generators
}

func (g generator) scaleBy(factor *scalar) curve.Term {
	return curve.Term{Scalar: factor, Table: g.table}
}

// opening opens the Pedersen commitment value*G + blinding*H.
type opening struct{ value, blinding scalar }

func (o *opening) listTerms() []curve.Term {
	return []curve.Term{valueGenerator.scaleBy(&o.value), blindingGenerator.scaleBy(&o.blinding)}
}

// computeCommitment runs in constant time.
func (o *opening) computeCommitment() *point { return curve.SumTerms(o.listTerms()...) }

func (o *opening) matchesCommitment(commitment *point) bool {
	return curve.HasSmallOrder(new(point).Subtract(commitment, o.computeCommitment()))
}

func (o *opening) add(other *opening) {
	o.value.Add(&o.value, &other.value)
	o.blinding.Add(&o.blinding, &other.blinding)
}

// addScaled adds factor * other.
func (o *opening) addScaled(factor *scalar, other *opening) {
	o.value.MultiplyAdd(factor, &other.value, &o.value)
	o.blinding.MultiplyAdd(factor, &other.blinding, &o.blinding)
}

func (o *opening) encodeShare() (share Share) {
	curve.AppendScalars(share[:0], &o.value, &o.blinding)
	return share
}

func (o *opening) decodeShare(share *Share) error {
	return curve.DecodeScalars(share[:], &o.value, &o.blinding)
}
