//go:build goexperiment.simd && amd64

package avx512

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/curve/radix"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(radix.WrapFactor))

// getLimbLimit returns the largest limb of an element of magnitude, in units of the limb.
func getLimbLimit(index int, magnitude int64) int64 {
	limit := magnitude << (radix.Offsets[index+1] - radix.Offsets[index] - 1)
	return limit + limit>>20
}

// generateElement returns limbs near the limit with one sign in lanes 0 and 1, with random signs
// in lane 2, and random limbs in the others.
func generateElement(random *rand.Rand, magnitude int64) *element {
	v := new(element)
	for index := range v {
		limit := getLimbLimit(index, magnitude)
		for lane := range LaneCount {
			value := random.Int64N(2*limit+1) - limit
			if lane < 3 {
				value = (limit - random.Int64N(1<<random.UintN(30))) * [...]int64{1, -1, 1 - 2*random.Int64N(2)}[lane]
			}
			viewLanes(&v[index])[lane] = math.Float64bits(math.Ldexp(float64(value), int(radix.Offsets[index])))
		}
	}
	return v
}

// evaluateLane returns the residue of a lane, and fails unless its limbs are valid for magnitude.
func evaluateLane(t *testing.T, v *element, lane int, magnitude int64) *big.Int {
	t.Helper()
	total := new(big.Int)
	for index := range v {
		units := math.Ldexp(math.Float64frombits(viewLanes(&v[index])[lane]), -int(radix.Offsets[index]))
		if units != math.Trunc(units) || math.Abs(units) > float64(getLimbLimit(index, magnitude)) {
			t.Fatalf("limb %d has %v units, expected an integer of magnitude %d", index, units, magnitude)
		}
		total.Add(total, new(big.Int).Lsh(big.NewInt(int64(units)), radix.Offsets[index]))
	}
	return total.Mod(total, prime)
}

func TestArithmeticAtMagnitudeLimits(t *testing.T) {
	if !IsSupported() {
		t.Skip("the processor lacks the kernel's instructions")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		four, three, two, unit := generateElement(random, 4), generateElement(random, 3), generateElement(random, 2), generateElement(random, 1)
		var product, commuted, square, ladderSum, restored element
		product.multiply(four, three)
		commuted.multiply(three, four)
		square.square(three)
		ladderSum.addLadderMultiple(unit, two)
		for lane := range LaneCount {
			var joined field.Element
			four.getLane(lane, &joined)
			restored.setLane(lane, &joined)
			encoded := joined.Bytes()
			slices.Reverse(encoded)
			a, b := evaluateLane(t, four, lane, 4), evaluateLane(t, three, lane, 3)
			multiple := new(big.Int).Mul(evaluateLane(t, two, lane, 2), big.NewInt(121665))
			for name, test := range map[string]struct{ actual, expected *big.Int }{
				"product":    {evaluateLane(t, &product, lane, 1), new(big.Int).Mul(a, b)},
				"commuted":   {evaluateLane(t, &commuted, lane, 1), new(big.Int).Mul(a, b)},
				"square":     {evaluateLane(t, &square, lane, 1), new(big.Int).Mul(b, b)},
				"ladder sum": {evaluateLane(t, &ladderSum, lane, 2), multiple.Add(multiple, evaluateLane(t, unit, lane, 1))},
				"joined":     {new(big.Int).SetBytes(encoded), a},
				"restored":   {evaluateLane(t, &restored, lane, 1), a},
			} {
				if test.actual.Cmp(new(big.Int).Mod(test.expected, prime)) != 0 {
					t.Fatalf("%s is wrong in lane %d of %x and %x", name, lane, four, three)
				}
			}
		}
	}
}

func BenchmarkField(b *testing.B) {
	if !IsSupported() {
		b.Skip("the processor lacks the kernel's instructions")
	}
	s, random := newAligned[adder](), rand.New(rand.NewPCG(1, 2))
	s.a.set(generateElement(random, 1))
	s.b.set(generateElement(random, 1))
	b.Run("multiply", func(b *testing.B) {
		for b.Loop() {
			s.c.multiply(&s.a, &s.b)
		}
	})
	b.Run("square", func(b *testing.B) {
		for b.Loop() {
			s.c.square(&s.a)
		}
	})
}
