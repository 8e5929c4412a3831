package curve

import (
	"errors"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/curve/radix"
)

// RistrettoSize is the size of an encoded ristretto255 element in bytes.
const RistrettoSize = fieldSize

var (
	minusOne              = new(field.Element).Negate(one)
	sqrtMinusOne, _       = new(field.Element).SqrtRatio(minusOne, one)
	inverseSqrtAMinusD, _ = new(field.Element).SqrtRatio(one, new(field.Element).Subtract(minusOne, radix.CurveD))

	errInvalidRistretto = errors.New("not a canonical ristretto255 element")
)

// DecodeRistretto returns a point that represents a ristretto255 element (RFC 9496,
// section 4.3.1). The representatives of one element differ by a point of small order.
func DecodeRistretto(encoded []byte) (*edwards25519.Point, error) {
	var s, u1, u2, u2Squared, v, inverseSqrt, xDenominator, x, y, t field.Element
	if !decodeCanonical(&s, encoded) || s.IsNegative() == 1 {
		return nil, errInvalidRistretto
	}
	t.Square(&s)
	u1.Subtract(one, &t)
	u2Squared.Square(u2.Add(one, &t))
	v.Multiply(radix.CurveD, v.Square(&u1))
	v.Negate(v.Add(&v, &u2Squared))
	_, isSquare := inverseSqrt.SqrtRatio(one, t.Multiply(&v, &u2Squared))

	xDenominator.Multiply(&inverseSqrt, &u2)
	x.Absolute(x.Multiply(x.Add(&s, &s), &xDenominator))
	y.Multiply(&inverseSqrt, &xDenominator)
	y.Multiply(y.Multiply(&y, &v), &u1)
	t.Multiply(&x, &y)
	if isSquare == 0 || t.IsNegative() == 1 || y.Equal(new(field.Element)) == 1 {
		return nil, errInvalidRistretto
	}
	return new(edwards25519.Point).SetExtendedCoordinates(&x, &y, one, &t)
}

// AppendRistretto appends the encoding of RFC 9496, section 4.3.2, in constant time.
// point must be a linear combination of the generator and results of DecodeRistretto.
func AppendRistretto(output []byte, point *edwards25519.Point) []byte {
	x, y, z, t := point.ExtendedCoordinates()
	var u1, u2, inverseSqrt, denominator1, denominator2, zInverse, scratch field.Element
	u1.Multiply(u1.Add(z, y), scratch.Subtract(z, y))
	u2.Multiply(x, y)
	inverseSqrt.SqrtRatio(one, scratch.Multiply(&u1, scratch.Square(&u2)))
	denominator1.Multiply(&inverseSqrt, &u1)
	denominator2.Multiply(&inverseSqrt, &u2)
	zInverse.Multiply(zInverse.Multiply(&denominator1, &denominator2), t)

	var rotatedX, rotatedY, denominator, s field.Element
	isRotated := scratch.Multiply(t, &zInverse).IsNegative()
	rotatedX.Select(scratch.Multiply(y, sqrtMinusOne), x, isRotated)
	rotatedY.Select(scratch.Multiply(x, sqrtMinusOne), y, isRotated)
	denominator.Select(scratch.Multiply(&denominator1, inverseSqrtAMinusD), &denominator2, isRotated)
	isNegated := scratch.Multiply(&rotatedX, &zInverse).IsNegative()
	rotatedY.Select(scratch.Negate(&rotatedY), &rotatedY, isNegated)
	s.Absolute(s.Multiply(&denominator, s.Subtract(z, &rotatedY)))
	return append(output, s.Bytes()...)
}
