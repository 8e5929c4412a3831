package gf128

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

var kernels = map[string]struct {
	addProducts func(sums, left, right []Element)
	sumProducts func(left, right []Element) Element
}{"active": {addProducts, sumProducts}, "portable": {addProductsPortable, sumProductsPortable}}

// multiplyBitwise is the definition of the product, by Horner's rule.
func multiplyBitwise(a, b Element) (product Element) {
	for exponent := 127; exponent >= 0; exponent-- {
		product = Element{product[0]<<1 ^ product[1]>>63*0x87, product[1]<<1 | product[0]>>63}
		if b.GetBit(exponent) == 1 {
			product = product.Add(a)
		}
	}
	return product
}

func generateElements(seed uint64, count int) []Element {
	random, elements := rand.NewPCG(seed, 0), make([]Element, count)
	for index := range elements {
		elements[index] = Element{random.Uint64(), random.Uint64()}
	}
	return elements
}

func TestKernelsMatchTheDefinition(t *testing.T) {
	operands := append(generateElements(1, 30), Element{}, Element{1}, Element{0, 1 << 63}, Element{^uint64(0), ^uint64(0)}, Element{^uint64(0)})
	for name, k := range kernels {
		for _, factor := range operands {
			factors, sums, expectedSum := slices.Repeat([]Element{factor}, len(operands)), slices.Clone(operands), Element{}
			k.addProducts(sums, operands, factors)
			for index, operand := range operands {
				product := multiplyBitwise(operand, factor)
				testutil.RequireEqual(t, name+" addProducts", sums[index], operand.Add(product))
				expectedSum = expectedSum.Add(product)
			}
			testutil.RequireEqual(t, name+" sumProducts", k.sumProducts(operands, factors), expectedSum)
		}
	}
}

func TestEncodingIsLittleEndian(t *testing.T) {
	element, encoded := Element{0x87, 1 << 63}, [Size]byte{0: 0x87, 15: 0x80}
	testutil.RequireEqual(t, "encoding", [Size]byte(Append(nil, element)), encoded)
	testutil.RequireEqual(t, "decoded element", Decode(encoded[:]), element)
}

func BenchmarkProducts(b *testing.B) {
	const count = 1000
	sums, left, right := make([]Element, count), generateElements(1, count), generateElements(2, count)
	for name, k := range kernels {
		b.Run("Add1000/"+name, func(b *testing.B) {
			for b.Loop() {
				k.addProducts(sums, left, right)
			}
		})
		b.Run("Sum1000/"+name, func(b *testing.B) {
			for b.Loop() {
				k.sumProducts(left, right)
			}
		})
	}
}
