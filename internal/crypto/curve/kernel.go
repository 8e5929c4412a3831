package curve

import "filippo.io/edwards25519"

// The vector kernel computes with laneCount field elements at once, of limbCount limbs each.
const (
	laneCount = 4
	limbCount = 10
)

// kernel is an implementation of the sums of products. All kernels return equal points.
type kernel struct {
	newTable func(rows *tableRows) *Table
	// sumPasses takes tables of the same kernel. It runs in constant time if isSecret is set.
	sumPasses   func(terms []Term, isSecret bool) [passCount]accumulator
	sumProducts func(scalars []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point
}

var (
	portableKernel = kernel{func(rows *tableRows) *Table { return &Table{rows: rows} }, sumPassesPortable, sumProductsPortable}
	activeKernel   = selectKernel()
)

// SumPublicProducts returns the sum of scalars[i] * points[i], for slices of equal length.
// Its timing depends on scalars.
func SumPublicProducts(scalars []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point {
	return activeKernel.sumProducts(scalars, points)
}

func sumProductsPortable(scalars []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point {
	return new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points)
}
