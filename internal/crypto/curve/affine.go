// Package curve holds what Meridian needs beyond filippo.io/edwards25519: point
// encodings, multiplication tables for points that are used many times, and vector
// kernels for many products at once. The library does all other arithmetic.
package curve

import (
	"bytes"
	"errors"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	// ScalarSize is the size of an encoded scalar in bytes.
	ScalarSize = 32
	// AffineSize is the size of an uncompressed point in bytes: x, then y.
	AffineSize = 2 * fieldSize

	fieldSize = 32
)

var (
	one      = new(field.Element).One()
	identity = edwards25519.NewIdentityPoint()

	errInvalidAffine = errors.New("coordinates are not those of a curve point in canonical form")
)

type affinePoint struct{ x, y field.Element }

// invertElements replaces each element by its inverse, and leaves 0 unchanged. It runs in constant
// time, with one inversion for all.
func invertElements(elements []field.Element) {
	var zero, factor field.Element
	prefixes, product := make([]field.Element, len(elements)), *one
	for index := range elements {
		isZero := elements[index].Equal(&zero)
		prefixes[index].Select(&zero, &product, isZero)
		product.Multiply(&product, elements[index].Select(one, &elements[index], isZero))
	}
	inverse := product.Invert(&product)
	for index := len(elements) - 1; index >= 0; index-- {
		factor = elements[index]
		elements[index].Multiply(&prefixes[index], inverse)
		inverse.Multiply(inverse, &factor)
	}
}

// convertToAffine runs in constant time.
func convertToAffine(points []*edwards25519.Point) []affinePoint {
	converted, inverses := make([]affinePoint, len(points)), make([]field.Element, len(points))
	for index, point := range points {
		x, y, z, _ := point.ExtendedCoordinates()
		converted[index], inverses[index] = affinePoint{*x, *y}, *z
	}
	invertElements(inverses)
	for index := range converted {
		converted[index].x.Multiply(&converted[index].x, &inverses[index])
		converted[index].y.Multiply(&converted[index].y, &inverses[index])
	}
	return converted
}

// AppendAffine appends AffineSize bytes for each point, in constant time.
func AppendAffine(output []byte, points ...*edwards25519.Point) []byte {
	for _, point := range convertToAffine(points) {
		output = append(append(output, point.x.Bytes()...), point.y.Bytes()...)
	}
	return output
}

// DecodeAffine sets points from the first len(points)*AffineSize bytes of
// encoded. It computes no square root. A point may have a small-order
// component, so callers compare points with HasSmallOrder on their difference.
func DecodeAffine(encoded []byte, points ...*edwards25519.Point) error {
	for index, point := range points {
		var x, y, t field.Element
		coordinates := encoded[index*AffineSize:][:AffineSize]
		if !decodeCanonical(&x, coordinates[:fieldSize]) || !decodeCanonical(&y, coordinates[fieldSize:]) {
			return errInvalidAffine
		}
		if _, err := point.SetExtendedCoordinates(&x, &y, one, t.Multiply(&x, &y)); err != nil {
			return errInvalidAffine
		}
	}
	return nil
}

// decodeCanonical sets element, and reports whether encoded is its canonical form.
func decodeCanonical(element *field.Element, encoded []byte) bool {
	_, err := element.SetBytes(encoded)
	return err == nil && bytes.Equal(element.Bytes(), encoded)
}

// HasSmallOrder reports whether 8 * point is the identity.
func HasSmallOrder(point *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(point).Equal(identity) == 1
}
