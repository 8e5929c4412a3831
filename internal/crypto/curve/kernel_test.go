package curve

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// forEachKernel calls run with each kernel active. Index 0 is the fastest, and the last is portable.
func forEachKernel(run func(name string)) {
	defer func(original kernel) { activeKernel = original }(activeKernel)
	for index, candidate := range listKernels() {
		activeKernel = candidate
		run(fmt.Sprint("kernel ", index))
	}
}

// listEdgeScalars returns each power of two, its predecessor and its negation, and each
// digit repeated in every position.
func listEdgeScalars() (scalars []*scalar) {
	const scalarBits = 252
	unit := ReduceScalar([]byte{1})
	for exponent, power := 0, unit; exponent <= scalarBits; exponent, power = exponent+1, new(scalar).Add(power, power) {
		scalars = append(scalars, power, new(scalar).Subtract(power, unit), new(scalar).Negate(power))
	}
	for digit := range byte(16) {
		scalars = append(scalars, ReduceScalar(append(bytes.Repeat([]byte{0x11 * digit}, scalarBits/8), digit)))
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
	scalars, points := listEdgeScalars(), listEdgePoints()
	forEachKernel(func(name string) {
		for pointIndex, base := range points {
			table := NewTable(base)
			var factors []*scalar
			// The stride is coprime to 3, so every point meets each kind of scalar.
			const stride = 7
			for index := pointIndex % stride; index < len(scalars); index += stride {
				factors = append(factors, scalars[index])
			}
			for index, product := range MultiplyPoints(factors, slices.Repeat([]*point{base}, len(factors))) {
				term, expected := Term{factors[index], table}, new(point).ScalarMult(factors[index], base)
				if product.Equal(expected) != 1 || SumTerms(term).Equal(expected) != 1 || SumPublicTerms(term).Equal(expected) != 1 {
					t.Fatalf("%s: scalar %x times point %d differs from the library's product", name, factors[index].Bytes(), pointIndex)
				}
			}
		}
	})
}

// With equal scalars, the additions within a lane include doublings and sums that are the identity.
func TestSumsOfEqualProducts(t *testing.T) {
	scalars, points := listEdgeScalars(), listEdgePoints()
	forEachKernel(func(name string) {
		for index, factor := range scalars {
			base := points[index%len(points)]
			pattern := []*point{base, new(point).Negate(base), base, base, edwards25519.NewIdentityPoint(), points[index/len(points)%len(points)]}
			operands, total := slices.Repeat(pattern, 4), edwards25519.NewIdentityPoint()
			for _, operand := range operands {
				total.Add(total, operand)
			}
			actual := SumPublicProducts(slices.Repeat([]*scalar{factor}, len(operands)), operands)
			if actual.Equal(total.ScalarMult(factor, total)) != 1 {
				t.Fatalf("%s: sum of %d products with scalar %d differs from the library's", name, len(operands), index)
			}
		}
	})
}

// generateProducts includes extreme digits, short scalars, and points with torsion or of small order.
func generateProducts(count int) (scalars []*scalar, points []*point) {
	for counter := 0; len(points) < count; counter++ {
		digest := ComputeHash("test", []byte{byte(count), byte(counter), byte(counter >> 8)})
		integer := [][]byte{digest[:], digest[32:48], bytes.Repeat(digest[63:], 31), digest[40:56], digest[1:], nil}[len(points)%6]
		factor := ReduceScalar(integer)
		if counter%17 == 0 {
			factor.Negate(ReduceScalar([]byte{1}))
			clear(digest[:])
		}
		if decoded, err := new(point).SetBytes(digest[:32]); err == nil {
			scalars, points = append(scalars, factor), append(points, decoded)
		}
	}
	return scalars, points
}

func TestKernelsAgreeWithLibrary(t *testing.T) {
	forEachKernel(func(name string) {
		for _, count := range []int{0, 1, 2, 7, 8, 9, 101, 256} {
			scalars, points := generateProducts(count)
			terms := make([]Term, count)
			for index := range terms {
				terms[index] = Term{scalars[index], NewTable(points[index])}
			}
			expected := new(point).VarTimeMultiScalarMult(scalars, points)
			for index, actual := range []*point{SumTerms(terms...), SumPublicTerms(terms...), SumPublicProducts(scalars, points)} {
				if actual.Equal(expected) != 1 {
					t.Errorf("%s: sum %d of %d products differs from the library's", name, index, count)
				}
			}
			products, sums := MultiplyPoints(scalars, points), SumTermLists(slices.Collect(slices.Chunk(terms, 1))...)
			for index := range count {
				if expected.ScalarMult(scalars[index], points[index]); products[index].Equal(expected) != 1 || sums[index].Equal(expected) != 1 {
					t.Errorf("%s: product %d of %d differs from the library's", name, index, count)
				}
			}
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	scalars, points := generateProducts(512)
	publicKeys := make([][32]byte, SharedSecretBatchSize)
	for index := range publicKeys {
		publicKeys[index] = [32]byte(points[index].BytesMontgomery())
	}
	forEachKernel(func(name string) {
		term := Term{scalars[4], NewTable(points[4])}
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"2 secret terms", func() { SumTerms(term, term) }},
			{"8 lists of 2 terms", func() { SumTermLists(slices.Repeat([][]Term{{term, term}}, 8)...) }},
			{"sum of 512 products", func() { SumPublicProducts(scalars, points) }},
			{"32 products", func() { MultiplyPoints(scalars[:32], points[:32]) }},
			{"32 shared secrets", func() { ComputeSharedSecrets(&publicKeys[1], publicKeys) }},
		} {
			b.Run(operation.name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					operation.run()
				}
			})
		}
	})
}
