//go:build goexperiment.simd && amd64

package dpf

import (
	"simd/archsimd"
	"slices"

	"golang.org/x/sys/cpu"
)

// The vector kernels keep counter blocks with their bytes reversed. GCM's 32-bit
// counter is then word 0 of a lane, and GHASH becomes POLYVAL (RFC 8452, appendix A).
// Both kernels call the functions of this file, so those must not use AVX-512.

const (
	// roundCount is the number of rounds of AES-128.
	roundCount = 10
	// chunkCellCount is the number of cells whose counter blocks are computed
	// before their keystreams.
	chunkCellCount = 8
	// stripeVectorCount is the number of vectors per seed that are encrypted together.
	// Two seeds give the eight independent states that two AES units of latency 4 need.
	stripeVectorCount = 4
)

// roundKeys holds each round key in all four lanes of a 512-bit vector.
type roundKeys [roundCount + 1][16]uint32

// cellInputs holds a cell's reversed counter blocks J0 and the XOR of its seeds.
type cellInputs struct{ first, second, seedSum [blockSize]byte }

var (
	// rotateShuffle copies RotWord(word 3) to all four words.
	rotateShuffle  = [16]int8(slices.Repeat([]int8{13, 14, 15, 12}, 4))
	reverseShuffle = [64]int8(slices.Repeat([]int8{15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0}, 4))
	roundConstants = [roundCount]uint32{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}
	// fieldModulus is POLYVAL's polynomial without the term x^128.
	fieldModulus = [2]uint64{1, 0xc2 << 56}
	// lengthBlock is the reversed last block of the GHASH of a 128-bit nonce.
	lengthBlock = [2]uint64{8 * blockSize}
)

// listVectorKernels returns the vector kernels that this CPU supports, fastest first.
func listVectorKernels() []kernel {
	if !archsimd.X86.AVX2() || !archsimd.X86.AVXAES() || !archsimd.X86.VAES() || !cpu.X86.HasPCLMULQDQ {
		return nil
	}
	kernels := []kernel{{"avx512-vaes", expandAVX512, hashAVX2}, {"avx2-vaes", expandAVX2, hashAVX2}}
	if !archsimd.X86.AVX512() || !archsimd.X86.AVX512VAES() {
		return kernels[1:]
	}
	return kernels
}

// setKey computes the AES-128 key schedule (FIPS 197, section 5.2):
//
//	next = prefixXOR(key) ^ AESENCLAST(rotateShuffle(key), roundConstant)
//
// All four columns of the AESENCLAST input are equal, so its ShiftRows step has no effect.
func (keys *roundKeys) setKey(cipherKey *[blockSize]byte) {
	var zero archsimd.Uint8x16
	key := archsimd.LoadUint8x16(cipherKey)
	for round := range keys {
		if round > 0 {
			constant := archsimd.BroadcastUint32x4(roundConstants[round-1])
			substituted := key.PermuteOrZero(archsimd.LoadInt8x16(&rotateShuffle)).AESEncryptLastRound(constant)
			key = key.Xor(key.ConcatShiftBytesRight(12, zero))
			key = key.Xor(key.ConcatShiftBytesRight(8, zero)).Xor(substituted)
		}
		for lane := range 4 {
			key.AsUint32x4().StoreSlice(keys[round][4*lane:])
		}
	}
}

// nonceHasher computes GCM's J0 = seed*h^2 ^ lengthBlock*h, where h is the hash subkey.
// The fields are arrays because the compiler spills 128-bit vectors with SSE
// instructions, which are slow while the upper vector bits are in use.
type nonceHasher struct{ factor, offset [2]uint64 }

func newNonceHasher(keys *roundKeys) (h nonceHasher) {
	state := archsimd.LoadUint32x4Slice(keys[0][:]).AsUint8x16()
	for round := 1; round < roundCount; round++ {
		state = state.AESEncryptOneRound(archsimd.LoadUint32x4Slice(keys[round][:]))
	}
	subkey := reverseBytes(state.AESEncryptLastRound(archsimd.LoadUint32x4Slice(keys[roundCount][:])))
	// The equivalent POLYVAL key is the reversed subkey times x.
	low, high := subkey.GetElem(0), subkey.GetElem(1)
	carryMask := -(high >> 63)
	subkey = subkey.SetElem(0, low<<1^fieldModulus[0]&carryMask).SetElem(1, (high<<1|low>>63)^fieldModulus[1]&carryMask)
	multiplyElements(subkey, subkey).Store(&h.factor)
	multiplyElements(archsimd.LoadUint64x2(&lengthBlock), subkey).Store(&h.offset)
	return h
}

// computeInputs fills inputs from the first len(inputs) elements of pairs.
func (h *nonceHasher) computeInputs(inputs []cellInputs, pairs []byte) {
	factor, offset := archsimd.LoadUint64x2(&h.factor), archsimd.LoadUint64x2(&h.offset)
	for index := range inputs {
		pair := (*[pairSize]byte)(pairs[index*pairSize:])
		first, second := archsimd.LoadUint8x16Slice(pair[:]), archsimd.LoadUint8x16Slice(pair[blockSize:])
		multiplyElements(reverseBytes(first), factor).Xor(offset).AsUint8x16().Store(&inputs[index].first)
		multiplyElements(reverseBytes(second), factor).Xor(offset).AsUint8x16().Store(&inputs[index].second)
		first.Xor(second).Store(&inputs[index].seedSum)
	}
}

func reverseBytes(x archsimd.Uint8x16) archsimd.Uint64x2 {
	return x.PermuteOrZero(archsimd.LoadInt8x16Slice(reverseShuffle[:])).AsUint64x2()
}

// multiplyElements returns POLYVAL's product x * y / x^128, by two Montgomery
// reductions of 64 bits each.
func multiplyElements(x, y archsimd.Uint64x2) archsimd.Uint64x2 {
	modulus := archsimd.LoadUint64x2(&fieldModulus)
	sum := x.CarrylessMultiply(0, 0, y)
	sum = sum.SelectFromPair(1, 0, sum).Xor(sum.CarrylessMultiply(0, 1, modulus)).Xor(x.CarrylessMultiply(0, 1, y)).Xor(x.CarrylessMultiply(1, 0, y))
	return sum.SelectFromPair(1, 0, sum).Xor(sum.CarrylessMultiply(0, 1, modulus)).Xor(x.CarrylessMultiply(1, 1, y))
}
