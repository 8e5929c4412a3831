//go:build goexperiment.simd && amd64

package gf128

import (
	"simd/archsimd"

	"golang.org/x/sys/cpu"
)

// modulusTail is X^128 modulo the field's polynomial.
var modulusTail = Element{0x87}

// hasCLMUL selects the kernel. A function variable would move every operand to the heap.
var hasCLMUL = archsimd.X86.AVX() && cpu.X86.HasPCLMULQDQ

func addProducts(sums, left, right []Element) {
	if hasCLMUL {
		addProductsCLMUL(sums, left, right)
	} else {
		addProductsPortable(sums, left, right)
	}
}

func sumProducts(left, right []Element) Element {
	if hasCLMUL {
		return sumProductsCLMUL(left, right)
	}
	return sumProductsPortable(left, right)
}

func loadElement(e *Element) archsimd.Uint64x2 { return archsimd.LoadUint64x2((*[2]uint64)(e)) }

// reduceProduct returns low + middle * X^64 + high * X^128 as an element.
func reduceProduct(low, middle, high, tail archsimd.Uint64x2) archsimd.Uint64x2 {
	var zero archsimd.Uint64x2
	middle = middle.Xor(high.CarrylessMultiply(1, 0, tail))
	return low.Xor(zero.InterleaveLo(middle)).Xor(high.Xor(middle.InterleaveHi(zero)).CarrylessMultiply(0, 0, tail))
}

func addProductsCLMUL(sums, left, right []Element) {
	tail := loadElement(&modulusTail)
	for index := range sums {
		a, b := loadElement(&left[index]), loadElement(&right[index])
		product := reduceProduct(a.CarrylessMultiply(0, 0, b), a.CarrylessMultiply(0, 1, b).Xor(a.CarrylessMultiply(1, 0, b)), a.CarrylessMultiply(1, 1, b), tail)
		product.Xor(loadElement(&sums[index])).Store((*[2]uint64)(&sums[index]))
	}
}

func sumProductsCLMUL(left, right []Element) (sum Element) {
	var low, middle, high archsimd.Uint64x2
	for index := range left {
		a, b := loadElement(&left[index]), loadElement(&right[index])
		low, high = low.Xor(a.CarrylessMultiply(0, 0, b)), high.Xor(a.CarrylessMultiply(1, 1, b))
		middle = middle.Xor(a.CarrylessMultiply(0, 1, b)).Xor(a.CarrylessMultiply(1, 0, b))
	}
	reduceProduct(low, middle, high, loadElement(&modulusTail)).Store((*[2]uint64)(&sum))
	return sum
}
