// Package radix converts field elements and scalars to and from the forms of the vector
// kernels. It uses no vector instruction, and every function runs in constant time.
package radix

import (
	"encoding/binary"
	"math"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/must"
)

const (
	// LimbCount is the number of limbs of an Element.
	LimbCount = 6
	// WrapFactor is 2^255 modulo the prime.
	WrapFactor = 19

	// DigitBits is the width of a scalar's signed digit.
	DigitBits = 4
	// DigitCount is the number of digits of a scalar.
	DigitCount = 256 / DigitBits
	// MaxDigit bounds the digits, which are from -MaxDigit to MaxDigit-1.
	MaxDigit = 1 << (DigitBits - 1)

	// maxExcess bounds the multiples of 2^255 in an element of magnitude 4.
	maxExcess = 3
)

// Offsets holds the position of the lowest bit of each limb, and then 255.
var Offsets = [LimbCount + 1]uint{0, 43, 85, 128, 170, 213, 255}

// Element is a field element as the bit patterns of float64 values, whose sum it is. Limb i is a
// multiple of 2^Offsets[i]. The element has magnitude m if no limb i exceeds m*2^(Offsets[i+1]-1)
// in absolute value by more than one part in 2^20. No limb is subnormal, so floating-point
// instructions take constant time.
type Element [LimbCount]uint64

// Row holds 1 to MaxDigit times a point as y+x, y-x and 2dxy. Its indices are coordinate, limb and multiple.
type Row [3][LimbCount][MaxDigit]uint64

// Digits is a scalar, least significant digit first.
type Digits [DigitCount]int8

// Term is a scalar, and the table of its point. A kernel of n lanes looks up digit i in Rows[i/n].
type Term struct {
	Digits Digits
	Rows   []Row
}

var (
	one          = new(field.Element).One()
	excessOffset = new(field.Element).Mult32(one, WrapFactor*maxExcess)

	// CurveD is the constant d = -121665/121666 of the curve equation.
	CurveD = func() *field.Element {
		d := new(field.Element).Mult32(one, 121666)
		return d.Negate(d.Mult32(d.Invert(d), 121665))
	}()
)

func getPowerOfTwo(exponent int) float64 {
	const exponentBias, fractionBits = 1023, 52
	return math.Float64frombits(uint64(exponent+exponentBias) << fractionBits)
}

// SplitElement returns element with magnitude 1.
func SplitElement(element *field.Element) (limbs Element) {
	var encoded [40]byte
	var values [LimbCount]int64
	var carry int64
	copy(encoded[:], element.Bytes())
	for index := range values {
		offset, width := Offsets[index], Offsets[index+1]-Offsets[index]
		value := int64(binary.LittleEndian.Uint64(encoded[offset/8:])>>(offset%8)&(1<<width-1)) + carry
		carry = (value + 1<<(width-1)) >> width
		values[index] = value - carry<<width
	}
	values[0] += WrapFactor * carry
	for index, value := range values {
		limbs[index] = math.Float64bits(float64(value) * getPowerOfTwo(int(Offsets[index])))
	}
	return limbs
}

// JoinElement sets output to limbs, whose magnitude is at most 4.
func JoinElement(output *field.Element, limbs Element) {
	var encoded [40]byte
	var carry int64
	for index, limb := range limbs {
		offset, width := Offsets[index], Offsets[index+1]-Offsets[index]
		value := int64(math.Float64frombits(limb)*getPowerOfTwo(-int(offset))) + carry
		binary.LittleEndian.PutUint64(encoded[offset/8:], uint64(encoded[offset/8])|uint64(value&(1<<width-1))<<(offset%8))
		carry = value >> width
	}
	must.Get(output.SetBytes(encoded[:32]))
	output.Add(output, new(field.Element).Mult32(one, uint32(WrapFactor*(carry+maxExcess))))
	output.Subtract(output, excessOffset)
}

// ComputeDigits returns the digits of scalar. No carry remains, because it is below 2^253.
func ComputeDigits(scalar *edwards25519.Scalar) (digits Digits) {
	encoded := scalar.Bytes()
	var carry int8
	for index := range digits {
		digit := int8(encoded[index/2]>>(index%2*DigitBits)&0xf) + carry
		carry = (digit + MaxDigit) >> DigitBits
		digits[index] = digit - carry<<DigitBits
	}
	return digits
}
