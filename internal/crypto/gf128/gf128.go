// Package gf128 is arithmetic in GF(2^128), modulo X^128 + X^7 + X^2 + X + 1. Every operation
// runs in constant time.
package gf128

import (
	"encoding/binary"
	"math/bits"
)

// Size is the size of an encoded Element in bytes.
const Size = 16

// Element has the coefficient of X^i in bit i%64 of word i/64. Its encoding is little-endian.
type Element [2]uint64

// Decode returns the element in the first Size bytes of encoded.
func Decode(encoded []byte) Element {
	return Element{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:Size])}
}

// DecodeAll sets elements from the first len(elements)*Size bytes of encoded.
func DecodeAll(elements []Element, encoded []byte) {
	for index := range elements {
		elements[index] = Decode(encoded[index*Size:])
	}
}

// Append appends the encoding of each element.
func Append(output []byte, elements ...Element) []byte {
	for index := range elements {
		output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, elements[index][0]), elements[index][1])
	}
	return output
}

// Add returns e + other.
func (e Element) Add(other Element) Element { return Element{e[0] ^ other[0], e[1] ^ other[1]} }

// Multiply returns e * other.
func (e Element) Multiply(other Element) Element { return SumProducts([]Element{e}, []Element{other}) }

// GetBit returns the coefficient of X^exponent.
func (e *Element) GetBit(exponent int) uint64 { return e[exponent>>6&1] >> (exponent & 63) & 1 }

// AddAll adds terms[i] to sums[i], for each index of sums.
func AddAll(sums, terms []Element) {
	for index := range terms[:len(sums)] {
		sums[index][0] ^= terms[index][0]
		sums[index][1] ^= terms[index][1]
	}
}

// AddProducts adds left[i] * right[i] to sums[i], for each index of sums.
func AddProducts(sums, left, right []Element) {
	addProducts(sums, left[:len(sums)], right[:len(sums)])
}

// SumProducts returns the sum of left[i] * right[i], over the indices of left.
func SumProducts(left, right []Element) Element {
	return sumProducts(left, right[:len(left)])
}

func addProductsPortable(sums, left, right []Element) {
	for index := range sums {
		sums[index] = sums[index].Add(sumProductsPortable(left[index:][:1], right[index:][:1]))
	}
}

// sumProductsPortable adds the three Karatsuba terms of each product, and reduces once.
func sumProductsPortable(left, right []Element) Element {
	var words [4]uint64
	for index := range left {
		a, b := &left[index], &right[index]
		low0, low1 := multiplyWords(a[0], b[0])
		middle0, middle1 := multiplyWords(a[0]^a[1], b[0]^b[1])
		high0, high1 := multiplyWords(a[1], b[1])
		words[0] ^= low0
		words[1] ^= low1 ^ middle0 ^ low0 ^ high0
		words[2] ^= high0 ^ middle1 ^ low1 ^ high1
		words[3] ^= high1
	}
	for index := 3; index >= 2; index-- {
		word := words[index]
		words[index-2] ^= word ^ word<<1 ^ word<<2 ^ word<<7
		words[index-1] ^= word>>63 ^ word>>62 ^ word>>57
	}
	return Element{words[0], words[1]}
}

// Mask r has the bits of a word whose index is r modulo 5.
const (
	mask0 = 0x1084210842108421
	mask1 = mask0 << 1
	mask2 = mask0 << 2
	mask3 = mask0 << 3
	mask4 = mask0 >> 1
)

// residueMasks[r] has the exponents that are r modulo 5. The high word starts at 64, which is -1.
var residueMasks = [...]Element{{mask0, mask1}, {mask1, mask2}, {mask2, mask3}, {mask3, mask4}, {mask4, mask0}}

// multiplyWords returns the product of two polynomials of degree below 64. It splits each by
// exponent modulo 5. A coefficient of the integer product of two parts is then at most 13, so
// its carries stay within the four unused bits above it.
func multiplyWords(a, b uint64) (low, high uint64) {
	a0, a1, a2, a3, a4 := a&mask0, a&mask1, a&mask2, a&mask3, a&mask4
	b0, b1, b2, b3, b4 := b&mask0, b&mask1, b&mask2, b&mask3, b&mask4
	for _, masks := range &residueMasks {
		high0, low0 := bits.Mul64(a0, b0)
		high1, low1 := bits.Mul64(a1, b4)
		high2, low2 := bits.Mul64(a2, b3)
		high3, low3 := bits.Mul64(a3, b2)
		high4, low4 := bits.Mul64(a4, b1)
		low |= (low0 ^ low1 ^ low2 ^ low3 ^ low4) & masks[0]
		high |= (high0 ^ high1 ^ high2 ^ high3 ^ high4) & masks[1]
		b0, b1, b2, b3, b4 = b1, b2, b3, b4, b0
	}
	return low, high
}
