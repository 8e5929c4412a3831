package attempt

import (
	"crypto/cipher"

	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/must"
)

const representativeSize = 32

// representative encodes a curve point by Elligator 2. Its low 255 bits are a field element r.
// The point's Montgomery coordinate is w = -A / (1 + 2 r^2) if that is on the curve, and otherwise
// 2 r^2 w. The top bit is the least significant bit of its Edwards coordinate x.
//
// Half of all points have representatives, and apart from a few each of them has four.
type representative [representativeSize]byte

var (
	fieldOne    = new(field.Element).One()
	montgomeryA = new(field.Element).Mult32(fieldOne, 486662)
	// edwardsFactor is -(A + 2): with it, x^2 = edwardsFactor u / (u^2 + A u + 1).
	edwardsFactor = new(field.Element).Negate(new(field.Element).Mult32(fieldOne, 486664))
	// branchFactor is the square root of 2/i. For a non-square v, SqrtRatio returns that of i v.
	branchFactor = func() *field.Element {
		two := new(field.Element).Add(fieldOne, fieldOne)
		root, _ := new(field.Element).SqrtRatio(two, fieldOne)
		return root.Multiply(two, root.Invert(root))
	}()
	// torsionPoints have the orders 8, 4 and 2.
	torsionPoints = func() (points [3]point) {
		must.Get(points[0].SetBytes([]byte(
			"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a")))
		points[2].Double(points[1].Double(&points[0]))
		return points
	}()
	cofactor = curve.ReduceScalar([]byte{8})
)

// decodePoint sets output to the point of r, with one exponentiation and in constant time.
// No denominator can be zero, because -1/2, A^2 - 4 and A - 2 are not squares.
func (r *representative) decodePoint(output *point) *point {
	var element, twiceSquare, numerator, denominator, top, bottom, scratch, x, y, z field.Element
	must.Get(element.SetBytes(r[:]))
	twiceSquare.Square(&element)
	twiceSquare.Add(&twiceSquare, &twiceSquare)
	numerator.Negate(montgomeryA)
	denominator.Add(fieldOne, &twiceSquare)

	top.Multiply(&numerator, &denominator)
	bottom.Add(bottom.Square(&numerator), scratch.Square(&denominator))
	bottom.Add(&bottom, scratch.Multiply(montgomeryA, &top))
	_, isFirstBranch := x.SqrtRatio(top.Multiply(&top, edwardsFactor), &bottom)
	// In the second branch, both u and x^2 are 2 r^2 times those of the first.
	x.Select(&x, scratch.Multiply(scratch.Multiply(&x, &element), branchFactor), isFirstBranch)
	numerator.Select(&numerator, scratch.Multiply(&numerator, &twiceSquare), isFirstBranch)
	x.Select(scratch.Negate(&x), &x, x.IsNegative()^int(r[representativeSize-1]>>7))

	y.Subtract(&numerator, &denominator)
	z.Add(&numerator, &denominator)
	return must.Get(output.SetExtendedCoordinates(top.Multiply(&x, &z), &y, &z, scratch.Multiply(&x, &y)))
}

// mapToSubgroup sets output to Map(r).
func (r *representative) mapToSubgroup(output *point) *point {
	return output.MultByCofactor(r.decodePoint(output))
}

// generateRepresentative returns a uniform string r, and the logarithm of Map(r). It draws a
// uniform point of the whole curve and one of its four representatives, until that exists.
// Only the number of draws affects its duration, and that is independent of the result.
func generateRepresentative(stream cipher.Stream) (r representative, logarithm *scalar) {
	var random [2*curve.ScalarSize + 1]byte
	defer clear(random[:])
	for {
		readKeystream(stream, random[:])
		logarithm = curve.ReduceScalar(random[1:])
		choices, candidate := int(random[0]), new(point).ScalarBaseMult(logarithm)
		for bit := range torsionPoints {
			candidate.Select(new(point).Add(candidate, &torsionPoints[bit]), candidate, choices>>bit&1)
		}

		// With u = (z + y) / (z - y), the branches have r^2 = -(u + A) / 2u and -u / 2(u + A).
		var top, bottom, root, negated field.Element
		_, y, z, _ := candidate.ExtendedCoordinates()
		bottom.Add(z, y)
		top.Add(&bottom, top.Multiply(montgomeryA, top.Subtract(z, y)))
		top.Swap(&bottom, choices>>3&1)
		if _, exists := root.SqrtRatio(top.Negate(&top), bottom.Add(&bottom, &bottom)); exists == 1 {
			r = representative(root.Select(negated.Negate(&root), &root, choices>>4&1).Bytes())
			r[representativeSize-1] |= candidate.Bytes()[representativeSize-1] & 0x80
			return r, logarithm.Multiply(logarithm, cofactor)
		}
	}
}
