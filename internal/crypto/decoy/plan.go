// Package decoy lets the three aggregators of a round compute K decoys that none of them can
// recognize.
//
// A decoy is a valid cell of package cell with a uniform attempt and slot. The decoys form the
// bundles of package selection, each with a secret bit. Everything is in replicated secret sharing
// over GF(2^128): a secret is the sum of three components, and each pair of groups holds one.
//
// Each aggregator creates a [Party] from the seeds that it shares with the other two, and
// exchanges messages until [Party.Advance] returns [Decoys]. Those give the pair's parts of the
// secret bits to the selection circuit, and then add the selected bundles to one table.
//
// # Protocol
//
// The seeds give sharings of the first 71 elements of each cell, of the secret bits, and of a MAC
// key a. The products of [Plan] compute each cell's tag, and each projection's one-hot vector of
// the cell index, alone and times the secret bit. For each left operand x they also compute a x.
//
//	Step          To        Body
//	layer 1 to L  previous  this group's terms of the layer's MACs and then products, plus a sharing of zero
//	challenge     next      the missing component of a random element, which seeds the weights v and w
//	inner product previous  a term of the sum of w (a x) y over all products x y, plus a sharing of zero
//	MAC key       next      the missing component of a
//	MAC check     both      a hash of the missing component of the sum of v ((a x) + a x)
//	product check both      the same for the inner product plus a times the sum of w (x y)
//
// Both sums must be zero. A group sends a step only after it has received the previous one. An
// opening travels opposite to the terms, so a group learns the challenge and the MAC key only once
// its own terms have arrived. The hashes also cover both opened values.
//
// A deviating group can only add errors that it knows to the products, and any error fails a check
// with a probability of at least 1 - 2^-127. The checks are separate because in their sum a group
// could cancel an error in a MAC by guessing a secret bit, and learn that bit when nobody aborts.
package decoy

import (
	"fmt"

	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/gf128"
	"meridian.example/meridian/internal/crypto/selection"
)

const (
	// MaxAttemptCount is the largest K.
	MaxAttemptCount = 4096
	// elementIndexBitCount is the number of bits of a cell index that one element covers.
	elementIndexBitCount = 7
	checkSize            = 32
)

// wire is the index of a shared vector. The wires of the tag have one element for each decoy.
// The others have one for each projection and decoy, ordered by projection.
type wire int

const (
	// Wire i below cell.ElementCount is m[i] of the cells.
	squareWire wire = cell.ElementCount + iota
	tagWire
	// secretBitWire is followed by one wire for each bit of the cell index.
	secretBitWire
	firstIndexWire

	// unitWire is the constant 1, which needs no storage and no multiplication.
	unitWire wire = -1
)

// gate computes the sum of lefts[i] * rights[i], element by element.
type gate struct {
	lefts, rights []wire
	output        wire
}

// layer is the multiplications of one message.
type layer struct {
	// authenticated are the left operands that have no MAC yet.
	authenticated []wire
	gates         []gate
	elementCount  int
}

// Plan is the public circuit for one table geometry and K. It is immutable.
//
// An element holds a one-hot vector of 128 cells. For index bit b of value 2^i, up to 64, the
// factor 1 + b (1 + X^(2^i)) is X^(b 2^i), so the product of those factors is X^index. Higher
// index bits and the secret bit are multiplied in as monomials.
type Plan struct {
	geometry     cell.Geometry
	attemptCount int
	wireCount    int
	layers       []layer
	// monomials[s] is X^(index mod 128) times the bits in the subset s. Its lowest bits stand for
	// the higher index bits, and its top bit for the secret bit.
	monomials []wire
}

// NewPlan fails if g is invalid or attemptCount is out of range.
func NewPlan(g cell.Geometry, attemptCount int) (*Plan, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	if attemptCount < 1 || attemptCount > MaxAttemptCount {
		return nil, fmt.Errorf("decoy: attemptCount is %d, expected 1 to %d", attemptCount, MaxAttemptCount)
	}
	p := &Plan{geometry: g, attemptCount: attemptCount}
	p.wireCount = int(firstIndexWire) + p.countIndexBits()
	var factors [][]wire
	for bit := range p.countIndexBits() {
		factor := []wire{firstIndexWire + wire(bit)}
		if bit >= elementIndexBitCount {
			factor = []wire{unitWire, factor[0]}
		}
		factors = append(factors, factor)
	}
	factors = append(factors, []wire{unitWire, secretBitWire})

	gates, hasMAC := []gate{newTagGate()}, map[wire]bool{}
	for ; len(factors) > 1; gates = nil {
		var merged [][]wire
		for ; len(factors) > 1; factors = factors[2:] {
			merged = append(merged, p.multiplyFactors(factors[0], factors[1], &gates))
		}
		factors = append(merged, factors...)
		p.addLayer(gates, hasMAC)
	}
	p.monomials = factors[0]
	return p, nil
}

func newTagGate() gate {
	tag := gate{output: tagWire}
	for product := range cell.ProductCount {
		left, right := cell.GetFactors(product)
		tag.lefts, tag.rights = append(tag.lefts, wire(left)), append(tag.rights, wire(right))
	}
	tag.rights[cell.ProductCount-1] = squareWire
	return tag
}

// multiplyFactors returns the tensor product of lefts and rights, and appends its gates.
func (p *Plan) multiplyFactors(lefts, rights []wire, gates *[]gate) (products []wire) {
	for _, right := range rights {
		for _, left := range lefts {
			product := max(left, right)
			if left != unitWire && right != unitWire {
				product = wire(p.wireCount)
				p.wireCount++
				*gates = append(*gates, gate{[]wire{left}, []wire{right}, product})
			}
			products = append(products, product)
		}
	}
	return products
}

func (p *Plan) addLayer(gates []gate, hasMAC map[wire]bool) {
	l := layer{gates: gates}
	for _, g := range gates {
		l.elementCount += p.getLength(g.output)
		for _, left := range g.lefts {
			if !hasMAC[left] {
				hasMAC[left], l.authenticated = true, append(l.authenticated, left)
				l.elementCount += p.getLength(left)
			}
		}
	}
	p.layers = append(p.layers, l)
}

func (p *Plan) countIndexBits() int { return p.geometry.CountIndexBits() }

func (p *Plan) countBundles() int { return selection.CountBundles(p.attemptCount) }

func (p *Plan) getLength(w wire) int {
	if w < secretBitWire {
		return p.attemptCount
	}
	return p.geometry.ProjectionCount * p.attemptCount
}

// The steps after the layers, in order.
const (
	stepChallenge = iota
	stepInnerProduct
	stepMACKey
	stepMACCheck
	stepProductCheck
	verificationStepCount
)

// GetStepCount returns the number of message rounds.
func (p *Plan) GetStepCount() int { return len(p.layers) + verificationStepCount }

// GetMessageSize returns the only valid size of the message of step from sender, or 0 if there is none.
func (p *Plan) GetMessageSize(step int, sender Side) int {
	switch verificationStep := step - len(p.layers); {
	case step < 0 || step >= p.GetStepCount():
		return 0
	case verificationStep >= stepMACCheck:
		return checkSize
	case (verificationStep == stepChallenge || verificationStep == stepMACKey) != (sender == Previous):
		return 0
	case verificationStep < 0:
		return p.layers[step].elementCount * gf128.Size
	}
	return gf128.Size
}
