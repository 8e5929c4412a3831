//go:build goexperiment.simd && amd64

package dpf

import (
	"simd/archsimd"
	"slices"
)

// In the vector kernels, a round key vector holds a cell's first seed in its even
// 128-bit lanes and its second seed in its odd lanes. Each vector of counter blocks
// is encrypted twice: in order, and with adjacent lanes swapped. Swapping the second
// result back and XORing both gives the sum of the two keystreams.

const (
	// roundCount is the number of rounds of AES-128.
	roundCount = 10
	// stripeVectorCount is the number of vectors per seed that are encrypted together. Twelve
	// states and a round key nearly fill the 15 registers that Go uses for AES.
	stripeVectorCount = 6
	// counterUnit is a block index of 1 in the last little-endian word of a counter block.
	counterUnit = 1 << 24
)

// The AES-128 key schedule (FIPS 197, section 5.2), in every 128-bit lane at once:
//
//	next = prefixXOR(key) ^ AESENCLAST(rotateShuffle(key), roundConstant)
//
// All four columns of the AESENCLAST input are equal, so its ShiftRows step has no effect.
var (
	// rotateShuffle copies RotWord(word 3) to all four words.
	rotateShuffle = [64]int8(slices.Repeat([]int8{13, 14, 15, 12}, 16))
	// carryShuffle copies word 1 to words 2 and 3 and clears words 0 and 1. It
	// completes the prefix XOR after a 32-bit shift within each 64-bit half.
	carryShuffle = [64]int8(slices.Repeat([]int8{-1, -1, -1, -1, -1, -1, -1, -1, 4, 5, 6, 7, 4, 5, 6, 7}, 4))
	// roundConstants has each constant in every word of a vector.
	roundConstants = func() (vectors [roundCount][16]uint32) {
		for round, constant := range [...]uint32{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36} {
			vectors[round] = [16]uint32(slices.Repeat([]uint32{constant}, 16))
		}
		return vectors
	}()
)

// listVectorKernels returns the vector kernels that this CPU supports, fastest first.
func listVectorKernels() []kernel {
	if !archsimd.X86.AVX2() || !archsimd.X86.AVXAES() || !archsimd.X86.VAES() {
		return nil
	}
	kernels := []kernel{{"avx512-vaes", expandAVX512, addMaskedAVX2}, {"avx2-vaes", expandAVX2, addMaskedAVX2}}
	if !archsimd.X86.AVX512() || !archsimd.X86.AVX512VAES() {
		return kernels[1:]
	}
	return kernels
}
