//go:build goexperiment.simd && amd64

package dpf

import "simd/archsimd"

// This kernel runs on CPUs without AVX-512, so it must not compile to any
// EVEX-encoded instruction. TestAVX2KernelHasNoEVEXInstruction checks that.

const stripeSize256 = stripeVectorCount * 32

type (
	stripe256 [stripeSize256]byte
	states256 struct{ a, b, c, d archsimd.Uint8x32 }
)

var (
	firstIncrements256 = [8]uint32{0: 1, 4: 2}
	counterStride256   = [8]uint32{0: 2, 4: 2}
)

// expandAVX2 expands seeds with 256-bit VAES instructions.
func expandAVX2(e *expansion) {
	var keys roundKeys
	var inputs [chunkCellCount]cellInputs
	keys.setKey(&e.key)
	hasher := newNonceHasher(&keys)
	for index, control := range e.controls {
		if index%chunkCellCount == 0 {
			hasher.computeInputs(inputs[:min(chunkCellCount, len(e.controls)-index)], e.pairs[index*pairSize:])
		}
		low, high := e.corrections.getSums(control)
		expandCell256(&keys, &inputs[index%chunkCellCount], (*Cell)(e.cells[index*CellSize:]), low, high)
	}
	archsimd.ClearAVXUpperBits()
}

func expandCell256(keys *roundKeys, inputs *cellInputs, cell, low, high *Cell) {
	increments := archsimd.LoadUint32x8(&firstIncrements256)
	first, second := broadcastBlock256(&inputs.first).Add(increments), broadcastBlock256(&inputs.second).Add(increments)
	seedSum := broadcastBlock256(&inputs.seedSum)
	for offset := 0; offset <= CellSize-stripeSize256; offset += stripeSize256 {
		first, second = expandStripe256(keys[:], first, second, seedSum, (*stripe256)(cell[offset:]), (*stripe256)(low[offset:]), (*stripe256)(high[offset:]))
	}
}

// expandStripe256 is expandStripe512 with two lanes per vector.
func expandStripe256(keys [][16]uint32, first, second, seedSum archsimd.Uint32x8, cell, low, high *stripe256) (nextFirst, nextSecond archsimd.Uint32x8) {
	key, stride, reverse := archsimd.LoadUint32x8Slice(keys[0][:]), archsimd.LoadUint32x8(&counterStride256), archsimd.LoadInt8x32Slice(reverseShuffle[:])
	startVector := func(counters archsimd.Uint32x8) (archsimd.Uint8x32, archsimd.Uint32x8) {
		return counters.AsUint8x32().PermuteOrZeroGrouped(reverse).Xor(key.AsUint8x32()), counters.Add(stride)
	}
	var x, y states256
	x.a, first = startVector(first)
	y.a, second = startVector(second)
	x.b, first = startVector(first)
	y.b, second = startVector(second)
	x.c, first = startVector(first)
	y.c, second = startVector(second)
	x.d, first = startVector(first)
	y.d, second = startVector(second)
	key = archsimd.LoadUint32x8Slice(keys[1][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8Slice(keys[2][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8Slice(keys[3][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8Slice(keys[4][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8Slice(keys[5][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8Slice(keys[6][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8Slice(keys[7][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8Slice(keys[8][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8Slice(keys[9][:])
	x, y = x.encryptRound(key), y.encryptRound(key)
	finishVector := func(x, y archsimd.Uint8x32, offset int) {
		sum := archsimd.LoadUint8x32Slice(cell[offset:]).
			Xor(archsimd.LoadUint8x32Slice(low[offset:])).
			Xor(archsimd.LoadUint8x32Slice(high[offset:]))
		x.AESEncryptLastRound(sum.AsUint32x8()).Xor(y.AESEncryptLastRound(seedSum)).StoreSlice(cell[offset:])
	}
	finishVector(x.a, y.a, 0)
	finishVector(x.b, y.b, 32)
	finishVector(x.c, y.c, 64)
	finishVector(x.d, y.d, 96)
	return first, second
}

func (s states256) encryptRound(key archsimd.Uint32x8) states256 {
	return states256{s.a.AESEncryptOneRound(key), s.b.AESEncryptOneRound(key), s.c.AESEncryptOneRound(key), s.d.AESEncryptOneRound(key)}
}

func broadcastBlock256(source *[blockSize]byte) archsimd.Uint32x8 {
	lane := archsimd.LoadUint8x16(source).AsUint32x4()
	return archsimd.Uint32x8{}.SetLo(lane).SetHi(lane)
}

// hashAVX2 hashes both seeds of a cell in one vector, with all round keys in registers.
func hashAVX2(e *expansion) {
	var keys roundKeys
	keys.setKey(&e.key)
	loadKey := func(round int) archsimd.Uint32x8 { return archsimd.LoadUint32x8Slice(keys[round][:]) }
	key0, key1, key2, key3, key4, key5 := loadKey(0), loadKey(1), loadKey(2), loadKey(3), loadKey(4), loadKey(5)
	key6, key7, key8, key9, key10 := loadKey(6), loadKey(7), loadKey(8), loadKey(9), loadKey(10)
	for pairs, hashes := e.pairs, e.hashes; len(pairs) >= pairSize; pairs, hashes = pairs[pairSize:], hashes[blockSize:] {
		pair, hash := archsimd.LoadUint8x32Slice(pairs), (*[blockSize]byte)(hashes)
		sums := broadcastBlock256(hash).Xor(key0).AsUint8x32().Xor(pair).
			AESEncryptOneRound(key1).AESEncryptOneRound(key2).AESEncryptOneRound(key3).
			AESEncryptOneRound(key4).AESEncryptOneRound(key5).AESEncryptOneRound(key6).
			AESEncryptOneRound(key7).AESEncryptOneRound(key8).AESEncryptOneRound(key9).
			AESEncryptLastRound(key10).Xor(pair)
		sums.GetLo().Xor(sums.GetHi()).Store(hash)
	}
	archsimd.ClearAVXUpperBits()
}
