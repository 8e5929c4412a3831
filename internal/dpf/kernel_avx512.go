//go:build goexperiment.simd && amd64

package dpf

import "simd/archsimd"

const stripeSize512 = stripeVectorCount * 64

type (
	stripe512 [stripeSize512]byte
	states512 struct{ a, b, c, d archsimd.Uint8x64 }
)

var (
	firstIncrements512 = [16]uint32{0: 1, 4: 2, 8: 3, 12: 4}
	counterStride512   = [16]uint32{0: 4, 4: 4, 8: 4, 12: 4}
)

// expandAVX512 expands seeds with 512-bit VAES instructions.
func expandAVX512(e *expansion) {
	var keys roundKeys
	var inputs [chunkCellCount]cellInputs
	keys.setKey(&e.key)
	hasher := newNonceHasher(&keys)
	for index, control := range e.controls {
		if index%chunkCellCount == 0 {
			hasher.computeInputs(inputs[:min(chunkCellCount, len(e.controls)-index)], e.pairs[index*pairSize:])
		}
		low, high := e.corrections.getSums(control)
		expandCell512(&keys, &inputs[index%chunkCellCount], (*Cell)(e.cells[index*CellSize:]), low, high)
	}
	archsimd.ClearAVXUpperBits()
}

func expandCell512(keys *roundKeys, inputs *cellInputs, cell, low, high *Cell) {
	increments := archsimd.LoadUint32x16(&firstIncrements512)
	first, second := broadcastBlock512(&inputs.first).Add(increments), broadcastBlock512(&inputs.second).Add(increments)
	seedSum := broadcastBlock512(&inputs.seedSum)
	for offset := 0; offset <= CellSize-stripeSize512; offset += stripeSize512 {
		first, second = expandStripe512(keys[:], first, second, seedSum, (*stripe512)(cell[offset:]), (*stripe512)(low[offset:]), (*stripe512)(high[offset:]))
	}
}

// expandStripe512 XORs both keystreams, seedSum, low and high into cell. It takes the
// stripe's first four counter blocks of each seed and returns those of the next stripe.
func expandStripe512(keys [][16]uint32, first, second, seedSum archsimd.Uint32x16, cell, low, high *stripe512) (nextFirst, nextSecond archsimd.Uint32x16) {
	key, stride, reverse := archsimd.LoadUint32x16Slice(keys[0][:]), archsimd.LoadUint32x16(&counterStride512), archsimd.LoadInt8x64Slice(reverseShuffle[:])
	startVector := func(counters archsimd.Uint32x16) (archsimd.Uint8x64, archsimd.Uint32x16) {
		return counters.AsUint8x64().PermuteOrZeroGrouped(reverse).Xor(key.AsUint8x64()), counters.Add(stride)
	}
	var x, y states512
	x.a, first = startVector(first)
	y.a, second = startVector(second)
	x.b, first = startVector(first)
	y.b, second = startVector(second)
	x.c, first = startVector(first)
	y.c, second = startVector(second)
	x.d, first = startVector(first)
	y.d, second = startVector(second)
	// The rounds are unrolled because a busy sibling thread halves the instruction rate.
	// The bounds checks of keys keep the compiler from hoisting and spilling the loads.
	key = archsimd.LoadUint32x16Slice(keys[1][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16Slice(keys[2][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16Slice(keys[3][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16Slice(keys[4][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16Slice(keys[5][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16Slice(keys[6][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16Slice(keys[7][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16Slice(keys[8][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16Slice(keys[9][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	// AESENCLAST ends in an XOR with its operand. The last round key cancels between the
	// two seeds, so the operands are free for the other terms.
	finishVector := func(x, y archsimd.Uint8x64, offset int) {
		sum := archsimd.LoadUint8x64Slice(cell[offset:]).
			Xor(archsimd.LoadUint8x64Slice(low[offset:])).
			Xor(archsimd.LoadUint8x64Slice(high[offset:]))
		x.AESEncryptLastRound(sum.AsUint32x16()).Xor(y.AESEncryptLastRound(seedSum)).StoreSlice(cell[offset:])
	}
	finishVector(x.a, y.a, 0)
	finishVector(x.b, y.b, 64)
	finishVector(x.c, y.c, 128)
	finishVector(x.d, y.d, 192)
	return first, second
}

func (s states512) encryptRound(key archsimd.Uint32x16) states512 {
	return states512{s.a.AESEncryptOneRound(key), s.b.AESEncryptOneRound(key), s.c.AESEncryptOneRound(key), s.d.AESEncryptOneRound(key)}
}

func broadcastBlock512(source *[blockSize]byte) archsimd.Uint32x16 {
	half := broadcastBlock256(source)
	return archsimd.Uint32x16{}.SetLo(half).SetHi(half)
}
