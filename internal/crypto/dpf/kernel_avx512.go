//go:build goexperiment.simd && amd64

package dpf

import "simd/archsimd"

const stripeSize512 = stripeVectorCount * 64

type (
	roundKeys512 [roundCount + 1][16]uint32
	stripe512    [stripeSize512]byte
	states512    struct{ a, b, c, d archsimd.Uint8x64 }
)

var (
	// These permutations move whole 128-bit lanes.
	repeatLowPair512  = [16]uint32{0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3, 4, 5, 6, 7}
	repeatHighPair512 = [16]uint32{8, 9, 10, 11, 12, 13, 14, 15, 8, 9, 10, 11, 12, 13, 14, 15}
	duplicateLanes512 = [16]uint32{0, 1, 2, 3, 0, 1, 2, 3, 4, 5, 6, 7, 4, 5, 6, 7}
	packEvenLanes512  = [16]uint32{0, 1, 2, 3, 8, 9, 10, 11}
	swapLanes512      = [16]uint32{4, 5, 6, 7, 0, 1, 2, 3, 12, 13, 14, 15, 8, 9, 10, 11}

	laneIndices512 = [16]uint32{7: counterUnit, 11: 2 * counterUnit, 15: 3 * counterUnit}
	counterUnit512 = [16]uint32{3: counterUnit, 7: counterUnit, 11: counterUnit, 15: counterUnit}
)

// expandAVX512 implements expansion with 512-bit VAES instructions.
func expandAVX512(e *expansion) {
	var keys [chunkCellCount]roundKeys512
	cellCount := len(e.pairs) / pairSize
	for start := 0; start < cellCount; start += chunkCellCount {
		end := min(start+chunkCellCount, cellCount)
		for index := start; index+1 < end; index += 2 {
			scheduleKeys512((*[2]roundKeys512)(keys[index-start:]),
				(*[2 * pairSize]byte)(e.pairs[index*pairSize:]), (*[2 * blockSize]byte)(e.hashes[index*blockSize:]))
		}
		if end%2 != 0 {
			scheduleLastKeys512((*[2]roundKeys512)(keys[end-1-start:]), e, end-1)
		}
		for index := start; index < end && e.cells != nil; index++ {
			low, high := e.corrections.getSums(e.controls[index])
			expandCell512(&keys[index-start], &e.counter, (*Cell)(e.cells[index*CellSize:]), low, high)
		}
	}
	archsimd.ClearAVXUpperBits()
}

// scheduleLastKeys512 is scheduleKeys512 for the single cell at index. The copies
// compile to SSE instructions, which are slow while the upper vector bits are in use.
func scheduleLastKeys512(keys *[2]roundKeys512, e *expansion, index int) {
	archsimd.ClearAVXUpperBits()
	var pairs [2 * pairSize]byte
	var hashes [2 * blockSize]byte
	hash := getElement(e.hashes, index, blockSize)
	copy(pairs[:], getElement(e.pairs, index, pairSize))
	copy(hashes[:], hash)
	scheduleKeys512(keys, &pairs, &hashes)
	archsimd.ClearAVXUpperBits()
	copy(hash, hashes[:])
}

// scheduleKeys512 computes the round keys and the hashes of two cells.
func scheduleKeys512(keys *[2]roundKeys512, pairs *[2 * pairSize]byte, hashes *[2 * blockSize]byte) {
	rotate, carry := archsimd.LoadInt8x64(&rotateShuffle), archsimd.LoadInt8x64(&carryShuffle)
	lowPair, highPair := archsimd.LoadUint32x16(&repeatLowPair512), archsimd.LoadUint32x16(&repeatHighPair512)
	key := archsimd.LoadUint8x64(pairs)
	key.AsUint32x16().Permute(lowPair).Store(&keys[0][0])
	key.AsUint32x16().Permute(highPair).Store(&keys[1][0])
	inputs := key.SetLo(archsimd.LoadUint8x32(hashes)).AsUint32x16()
	state := inputs.Permute(archsimd.LoadUint32x16(&duplicateLanes512)).AsUint8x64().Xor(key)
	for round := 1; round <= roundCount; round++ {
		substituted := key.PermuteOrZeroGrouped(rotate).AESEncryptLastRound(archsimd.LoadUint32x16(&roundConstants[round-1]))
		key = key.Xor(key.AsUint64x8().ShiftAllLeft(32).AsUint8x64())
		key = key.Xor(key.PermuteOrZeroGrouped(carry)).Xor(substituted)
		key.AsUint32x16().Permute(lowPair).Store(&keys[0][round])
		key.AsUint32x16().Permute(highPair).Store(&keys[1][round])
		if round < roundCount {
			state = state.AESEncryptOneRound(key.AsUint32x16())
		}
	}
	outputs := state.AESEncryptLastRound(key.AsUint32x16()).AsUint32x16()
	sums := outputs.Xor(outputs.Permute(archsimd.LoadUint32x16(&swapLanes512)))
	sums.Permute(archsimd.LoadUint32x16(&packEvenLanes512)).AsUint8x64().GetLo().Store(hashes)
}

func expandCell512(keys *roundKeys512, counter *[blockSize]byte, cell, low, high *Cell) {
	lane := archsimd.LoadUint8x16(counter).AsUint32x4()
	half := archsimd.Uint32x8{}.SetLo(lane).SetHi(lane)
	counters := archsimd.Uint32x16{}.SetLo(half).SetHi(half).Xor(archsimd.LoadUint32x16(&laneIndices512))
	for offset := 0; offset <= CellSize-stripeSize512; offset += stripeSize512 {
		counters = expandStripe512(keys[:], counters, (*stripe512)(cell[offset:]), (*stripe512)(low[offset:]), (*stripe512)(high[offset:]))
	}
}

// expandStripe512 XORs both keystreams, low and high into cell. It takes the
// stripe's first four counter blocks and returns those of the next stripe.
func expandStripe512(keys [][16]uint32, counters archsimd.Uint32x16, cell, low, high *stripe512) archsimd.Uint32x16 {
	unit := archsimd.LoadUint32x16(&counterUnit512)
	one, four, eight := unit.AsUint8x64(), unit.ShiftAllLeft(2).AsUint8x64(), unit.ShiftAllLeft(3).AsUint8x64()
	first := counters.Xor(archsimd.LoadUint32x16(&keys[0])).AsUint8x64()
	x := states512{first, first.Xor(four), first.Xor(eight), first.Xor(four).Xor(eight)}
	y := states512{x.a.Xor(one), x.b.Xor(one), x.c.Xor(one), x.d.Xor(one)}
	// The rounds are unrolled because a busy sibling thread halves the instruction rate.
	// The bounds checks of keys keep the compiler from hoisting and spilling the loads.
	key := archsimd.LoadUint32x16(&keys[1])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[2])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[3])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[4])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[5])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[6])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[7])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[8])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[9])
	x, y = x.encryptRound(key), y.encryptRound(key)
	// AESENCLAST ends in an XOR with its operand. The x states use it to add the cell
	// and the corrections, and the y states to add the last round keys of both seeds.
	swap := archsimd.LoadUint32x16(&swapLanes512)
	lastKeys := archsimd.LoadUint32x16(&keys[roundCount])
	lastKeys = lastKeys.Xor(lastKeys.Permute(swap))
	finishVector := func(x, y archsimd.Uint8x64, offset int) {
		sum := archsimd.LoadUint8x64Slice(cell[offset:]).
			Xor(archsimd.LoadUint8x64Slice(low[offset:])).
			Xor(archsimd.LoadUint8x64Slice(high[offset:]))
		y = y.AESEncryptLastRound(lastKeys).AsUint32x16().Permute(swap).AsUint8x64()
		x.AESEncryptLastRound(sum.AsUint32x16()).Xor(y).StoreSlice(cell[offset:])
	}
	finishVector(x.a, y.a, 0)
	finishVector(x.b, y.b, 64)
	finishVector(x.c, y.c, 128)
	finishVector(x.d, y.d, 192)
	return counters.Add(unit.ShiftAllLeft(4))
}

func (s states512) encryptRound(key archsimd.Uint32x16) states512 {
	return states512{s.a.AESEncryptOneRound(key), s.b.AESEncryptOneRound(key), s.c.AESEncryptOneRound(key), s.d.AESEncryptOneRound(key)}
}
