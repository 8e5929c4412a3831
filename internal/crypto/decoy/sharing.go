package decoy

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"meridian.example/meridian/internal/crypto/gf128"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Side names one of the other two groups, and the component or seed that is shared with it.
type Side int

// For group g, these are the groups g-1 and g+1, modulo 3.
const (
	Previous Side = iota
	Next
	// SideCount is the number of sides.
	SideCount
)

// vector is one party's two components of a vector of secrets.
type vector [SideCount][]gf128.Element

func newVector(length int) vector {
	elements := make([]gf128.Element, 2*length)
	return vector{elements[:length:length], elements[length:]}
}

func (v vector) erase() {
	clear(v[Previous])
	clear(v[Next])
}

// addTerms adds this party's terms of left * right. Those of the three parties add up to the product.
func addTerms(terms []gf128.Element, left, right vector) {
	gf128.AddProducts(terms, left[Previous], right[Previous])
	gf128.AddProducts(terms, left[Previous], right[Next])
	gf128.AddProducts(terms, left[Next], right[Previous])
}

// secret is one party's two components of one secret.
type secret [SideCount]gf128.Element

// addWeighted adds the sum of weights[i] * v[i].
func (s *secret) addWeighted(weights []gf128.Element, v vector) {
	for side := range s {
		s[side] = s[side].Add(gf128.SumProducts(weights, v[side]))
	}
}

// addScaled adds factor * other.
func (s *secret) addScaled(factor gf128.Element, other secret) {
	for side := range s {
		s[side] = s[side].Add(factor.Multiply(other[side]))
	}
}

func (s *secret) sumComponents() gf128.Element { return s[Previous].Add(s[Next]) }

// generator is the AES-256-CTR keystream, from a zero block, of the key ledger.ComputeHash(label, seed).
type generator struct {
	stream cipher.Stream
	buffer [256 * gf128.Size]byte
}

func newGenerator(label string, seed []byte) *generator {
	key := ledger.ComputeHash(label, seed)
	defer clear(key[:])
	return &generator{stream: cipher.NewCTR(must.Get(aes.NewCipher(key[:])), make([]byte, aes.BlockSize))}
}

// addElements adds the next elements of the keystream to sums.
func (g *generator) addElements(sums []gf128.Element) {
	for chunk := range slices.Chunk(sums, len(g.buffer)/gf128.Size) {
		encoded := gf128.Append(g.buffer[:0], chunk...)
		g.stream.XORKeyStream(encoded, encoded)
		gf128.DecodeAll(chunk, encoded)
		clear(encoded)
	}
}

func (g *generator) generateElements(count int) []gf128.Element {
	elements := make([]gf128.Element, count)
	g.addElements(elements)
	return elements
}
