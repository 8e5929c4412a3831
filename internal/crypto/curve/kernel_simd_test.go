//go:build goexperiment.simd && amd64

package curve

import (
	"bytes"
	"math/rand/v2"
	"simd/archsimd"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// evaluateLimbs returns the value of one lane of any magnitude, by the library's arithmetic.
func evaluateLimbs(v *vectorElement, lane int) *field.Element {
	value := new(field.Element)
	for index := limbCount - 1; index >= 0; index-- {
		value.Mult32(value, 1<<(evenBits-index%2))
		value.Add(value, new(field.Element).Mult32(one, uint32(v[index][lane])))
	}
	return value
}

func getLimbLimit(index int, magnitude uint64) uint64 {
	return magnitude << (evenBits - index%2) * 101 / 100
}

func TestVectorMultiplicationAtMagnitudeLimits(t *testing.T) {
	if !archsimd.X86.AVX2() {
		t.Skip("the CPU lacks AVX2")
	}
	source := rand.New(rand.NewPCG(1, 2))
	generateElement := func(magnitude uint64) (element vectorElement) {
		for index := range element {
			limit := getLimbLimit(index, magnitude)
			element[index] = lanes{limit, limit * source.Uint64N(2), limit - source.Uint64N(64), source.Uint64N(limit)}
		}
		return element
	}
	for range 5000 {
		a, b := generateElement(4), generateElement(3)
		var product vectorElement
		new(multiplier).multiply(&product, &a, &b)
		unreduced := generateElement(1)
		for lane := range laneCount {
			var actual field.Element
			product.extractLane(lane, &actual)
			if actual.Equal(new(field.Element).Multiply(evaluateLimbs(&a, lane), evaluateLimbs(&b, lane))) != 1 {
				t.Fatalf("wrong product in lane %d of %v and %v", lane, a, b)
			}
			unreduced.extractLane(lane, &actual)
			if actual.Equal(evaluateLimbs(&unreduced, lane)) != 1 {
				t.Fatalf("extractLane is wrong for lane %d of %v", lane, unreduced)
			}
			for index, limb := range product {
				if limb[lane] > getLimbLimit(index, 1) {
					t.Fatalf("limb %d of a product is %d, expected magnitude 1", index, limb[lane])
				}
			}
		}
	}
}

// generateProducts includes extreme digits, short scalars, and points with torsion or of small order.
func generateProducts(count int) (scalars []*edwards25519.Scalar, points []*edwards25519.Point) {
	for counter := 0; len(points) < count; counter++ {
		digest := ComputeHash("test", []byte{byte(count), byte(counter), byte(counter >> 8)})
		integer := [][]byte{digest[:], digest[32:48], bytes.Repeat(digest[63:], 31), digest[40:56], digest[1:], nil}[len(points)%6]
		scalar := ReduceScalar(integer)
		if counter%17 == 0 {
			scalar.Negate(ReduceScalar([]byte{1}))
			clear(digest[:])
		}
		if point, err := new(edwards25519.Point).SetBytes(digest[:32]); err == nil {
			scalars, points = append(scalars, scalar), append(points, point)
		}
	}
	return scalars, points
}

func TestKernelsAgreeWithLibrary(t *testing.T) {
	defer func(original kernel) { activeKernel = original }(activeKernel)
	for kernelIndex, candidate := range []kernel{portableKernel, selectKernel()} {
		activeKernel = candidate
		for _, count := range []int{1, 2, minBucketPointCount - 1, minBucketPointCount, 101, 256} {
			scalars, points := generateProducts(count)
			terms := make([]Term, count)
			for index := range terms {
				terms[index] = Term{scalars[index], NewTable(points[index])}
			}
			expected := new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points)
			for index, actual := range []*edwards25519.Point{SumTerms(terms...), SumPublicTerms(terms...), SumPublicProducts(scalars, points)} {
				if actual.Equal(expected) != 1 {
					t.Errorf("kernel %d: sum %d of %d products differs from the library's", kernelIndex, index, count)
				}
			}
		}
	}
}

func BenchmarkKernels(b *testing.B) {
	defer func(original kernel) { activeKernel = original }(activeKernel)
	scalars, points := generateProducts(256)
	for name, candidate := range map[string]kernel{"portable": portableKernel, "selected": selectKernel()} {
		activeKernel = candidate
		term := Term{scalars[4], NewTable(points[4])}
		for operation, run := range map[string]func(){
			"secret":   func() { SumTerms(term, term) },
			"public":   func() { SumPublicTerms(term, term) },
			"products": func() { SumPublicProducts(scalars, points) },
		} {
			b.Run(operation+"/"+name, func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
	}
}
