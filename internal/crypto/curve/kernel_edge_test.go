//go:build goexperiment.simd && amd64

package curve

import (
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/testutil"
)

func TestKernelMachineCode(t *testing.T) {
	const prefix = "meridian.example/meridian/internal/crypto/curve."
	binary := testutil.BuildVectorBinary(t)
	for _, name := range []string{"sumPassesAVX2", "sumProductsAVX2"} {
		testutil.VectorKernel{Symbol: prefix + name, ExpectedInstruction: "vpmuludq"}.CheckMachineCode(t, binary)
	}
}

// listEdgeScalars returns each power of two, its predecessor and its negation, and each
// digit of both signed representations repeated in every position.
func listEdgeScalars() (scalars []*scalar) {
	const scalarBits = 252
	unit := ReduceScalar([]byte{1})
	for exponent, power := 0, unit; exponent <= scalarBits; exponent, power = exponent+1, new(scalar).Add(power, power) {
		scalars = append(scalars, power, new(scalar).Subtract(power, unit), new(scalar).Negate(power))
	}
	for _, width := range []uint{digitBits, windowBits} {
		for digit := range int64(1) << width {
			integer := new(big.Int)
			for range scalarBits / width {
				integer.Lsh(integer, width).Add(integer, big.NewInt(digit))
			}
			encoded := integer.Bytes()
			slices.Reverse(encoded)
			scalars = append(scalars, ReduceScalar(encoded))
		}
	}
	return scalars
}

// listEdgePoints returns the points of small order, one point with each torsion component,
// and the points whose y is near 0 or the prime, which have extreme limbs.
func listEdgePoints() (points []*point) {
	for multiple := range 8 {
		points = append(points, newTorsionPoint(multiple), new(point).Add(newPoint(0), newTorsionPoint(multiple)))
	}
	for value := uint32(2); value < 10; value++ {
		y := new(field.Element).Mult32(one, value)
		for _, encoded := range [][]byte{y.Bytes(), new(field.Element).Negate(y).Bytes()} {
			if decoded, err := new(point).SetBytes(encoded); err == nil {
				points = append(points, decoded)
			}
		}
	}
	return points
}

func TestKernelsOnEdgeValues(t *testing.T) {
	defer func(original kernel) { activeKernel = original }(activeKernel)
	scalars, points := listEdgeScalars(), listEdgePoints()
	for kernelIndex, candidate := range []kernel{portableKernel, selectKernel()} {
		activeKernel = candidate
		for pointIndex, base := range points {
			table := NewTable(base)
			// The stride is coprime to 3, so every point meets each kind of scalar.
			const stride = 7
			for index := pointIndex % stride; index < len(scalars); index += stride {
				term, expected := Term{scalars[index], table}, new(point).ScalarMult(scalars[index], base)
				if SumTerms(term).Equal(expected) != 1 || SumPublicTerms(term).Equal(expected) != 1 {
					t.Fatalf("kernel %d: scalar %d times point %d differs from the library's product", kernelIndex, index, pointIndex)
				}
			}
		}
	}
}

// Equal scalars put all points in one bucket, so the additions include doublings and
// sums that are the identity.
func TestBucketsOnEdgeValues(t *testing.T) {
	scalars, points := listEdgeScalars(), listEdgePoints()
	for index, factor := range scalars {
		base := points[index%len(points)]
		pattern := []*point{base, new(point).Negate(base), base, base, edwards25519.NewIdentityPoint(), points[index/len(points)%len(points)]}
		operands, total := slices.Repeat(pattern, minBucketPointCount/len(pattern)+1), edwards25519.NewIdentityPoint()
		for _, operand := range operands {
			total.Add(total, operand)
		}
		actual := SumPublicProducts(slices.Repeat([]*scalar{factor}, len(operands)), operands)
		if actual.Equal(total.ScalarMult(factor, total)) != 1 {
			t.Fatalf("sum of %d products with scalar %d differs from the library's", len(operands), index)
		}
	}
}
