//go:build goexperiment.simd && amd64

package dpf

import "simd/archsimd"

const (
	stripeSize512 = stripeVectorCount * 64
	// scheduleCellCount512 is the number of cells in two vectors of seeds.
	scheduleCellCount512 = 4
)

type (
	roundKeys512 [roundCount + 1][16]uint32
	stripe512    [stripeSize512]byte
	states512    struct{ a, b, c archsimd.Uint8x64 }
	// cellKeys512 holds the counter blocks 0 and 1, XORed with the first round keys, and the XOR
	// of the last round keys of both seeds.
	cellKeys512 struct{ first, swapped, last [16]uint32 }
)

var (
	// These permutations move whole 128-bit lanes.
	repeatLowPair512  = [16]uint32{0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3, 4, 5, 6, 7}
	repeatHighPair512 = [16]uint32{8, 9, 10, 11, 12, 13, 14, 15, 8, 9, 10, 11, 12, 13, 14, 15}
	duplicateLow512   = [16]uint32{0, 1, 2, 3, 0, 1, 2, 3, 4, 5, 6, 7, 4, 5, 6, 7}
	duplicateHigh512  = [16]uint32{8, 9, 10, 11, 8, 9, 10, 11, 12, 13, 14, 15, 12, 13, 14, 15}
	evenLanes512      = [16]uint32{0, 1, 2, 3, 8, 9, 10, 11, 16, 17, 18, 19, 24, 25, 26, 27}
	oddLanes512       = [16]uint32{4, 5, 6, 7, 12, 13, 14, 15, 20, 21, 22, 23, 28, 29, 30, 31}
	swapLanes512      = [16]uint32{4, 5, 6, 7, 0, 1, 2, 3, 12, 13, 14, 15, 8, 9, 10, 11}

	counterUnit512 = [16]uint32{3: counterUnit, 7: counterUnit, 11: counterUnit, 15: counterUnit}
)

// expandAVX512 implements expansion with 512-bit VAES instructions.
func expandAVX512(e *expansion) {
	var keys [scheduleCellCount512]roundKeys512
	var cellKeys cellKeys512
	cellCount := len(e.pairs) / pairSize
	for start := 0; start < cellCount; start += len(keys) {
		if start+len(keys) <= cellCount {
			scheduleKeys512(&keys, (*[len(keys) * pairSize]byte)(e.pairs[start*pairSize:]), (*[len(keys) * blockSize]byte)(e.hashes[start*blockSize:]))
		} else {
			scheduleLastKeys512(&keys, e, start)
		}
		for index := start; index < min(start+len(keys), cellCount) && e.cells != nil; index++ {
			expandCell512(&keys[index-start], &cellKeys, &e.counter, (*Cell)(e.cells[index*CellSize:]))
		}
	}
	archsimd.ClearAVXUpperBits()
}

// scheduleLastKeys512 is scheduleKeys512 for the cells from start on. The copies
// compile to SSE instructions, which are slow while the upper vector bits are in use.
func scheduleLastKeys512(keys *[scheduleCellCount512]roundKeys512, e *expansion, start int) {
	archsimd.ClearAVXUpperBits()
	var pairs [len(keys) * pairSize]byte
	var hashes [len(keys) * blockSize]byte
	copy(pairs[:], e.pairs[start*pairSize:])
	copy(hashes[:], e.hashes[start*blockSize:])
	scheduleKeys512(keys, &pairs, &hashes)
	archsimd.ClearAVXUpperBits()
	copy(e.hashes[start*blockSize:], hashes[:])
}

// scheduleKeys512 computes round keys and hashes. One vector alone would be limited by its latency.
func scheduleKeys512(keys *[scheduleCellCount512]roundKeys512, pairs *[scheduleCellCount512 * pairSize]byte, hashes *[scheduleCellCount512 * blockSize]byte) {
	rotate, carry := archsimd.LoadInt8x64(&rotateShuffle), archsimd.LoadInt8x64(&carryShuffle)
	lowPair, highPair := archsimd.LoadUint32x16(&repeatLowPair512), archsimd.LoadUint32x16(&repeatHighPair512)
	advanceKey := func(key archsimd.Uint8x64, constant archsimd.Uint32x16) archsimd.Uint8x64 {
		substituted := key.PermuteOrZeroGrouped(rotate).AESEncryptLastRound(constant)
		key = key.Xor(key.AsUint64x8().ShiftAllLeft(32).AsUint8x64())
		return key.Xor(substituted).Xor(key.PermuteOrZeroGrouped(carry))
	}
	storeKeys := func(round int, x, y archsimd.Uint32x16) {
		x.Permute(lowPair).Store(&keys[0][round])
		x.Permute(highPair).Store(&keys[1][round])
		y.Permute(lowPair).Store(&keys[2][round])
		y.Permute(highPair).Store(&keys[3][round])
	}
	x, y, inputs := archsimd.LoadUint8x64Slice(pairs[:]), archsimd.LoadUint8x64Slice(pairs[64:]), archsimd.LoadUint8x64(hashes).AsUint32x16()
	storeKeys(0, x.AsUint32x16(), y.AsUint32x16())
	xState := inputs.Permute(archsimd.LoadUint32x16(&duplicateLow512)).AsUint8x64().Xor(x)
	yState := inputs.Permute(archsimd.LoadUint32x16(&duplicateHigh512)).AsUint8x64().Xor(y)
	for round := 1; round <= roundCount; round++ {
		constant := archsimd.LoadUint32x16(&roundConstants[round-1])
		x, y = advanceKey(x, constant), advanceKey(y, constant)
		storeKeys(round, x.AsUint32x16(), y.AsUint32x16())
		if round < roundCount {
			xState, yState = xState.AESEncryptOneRound(x.AsUint32x16()), yState.AESEncryptOneRound(y.AsUint32x16())
		}
	}
	low, high := xState.AESEncryptLastRound(x.AsUint32x16()).AsUint32x16(), yState.AESEncryptLastRound(y.AsUint32x16()).AsUint32x16()
	low.ConcatPermute(high, archsimd.LoadUint32x16(&evenLanes512)).Xor(low.ConcatPermute(high, archsimd.LoadUint32x16(&oddLanes512))).AsUint8x64().Store(hashes)
}

func expandCell512(keys *roundKeys512, cellKeys *cellKeys512, counter *[blockSize]byte, cell *Cell) {
	lane := archsimd.LoadUint8x16(counter).AsUint32x4()
	half := archsimd.Uint32x8{}.SetLo(lane).SetHi(lane)
	first, last := archsimd.Uint32x16{}.SetLo(half).SetHi(half).Xor(archsimd.LoadUint32x16(&keys[0])), archsimd.LoadUint32x16(&keys[roundCount])
	first.Store(&cellKeys.first)
	first.Xor(archsimd.LoadUint32x16(&counterUnit512)).Store(&cellKeys.swapped)
	last.Xor(last.Permute(archsimd.LoadUint32x16(&swapLanes512))).Store(&cellKeys.last)
	indices := (*Cell)(blockIndices)
	for offset := 0; offset <= CellSize-stripeSize512; offset += stripeSize512 {
		expandStripe512(keys[:], cellKeys, (*stripe512)(indices[offset:]), (*stripe512)(cell[offset:]))
	}
}

// expandStripe512 XORs both keystreams into cell. w and x encrypt the counter blocks in order,
// and y and z with adjacent lanes swapped.
func expandStripe512(keys [][16]uint32, cellKeys *cellKeys512, indices, cell *stripe512) {
	first, swapped := archsimd.LoadUint32x16(&cellKeys.first).AsUint8x64(), archsimd.LoadUint32x16(&cellKeys.swapped).AsUint8x64()
	w, x := loadStates512((*[stripeSize512 / 2]byte)(indices[:])), loadStates512((*[stripeSize512 / 2]byte)(indices[stripeSize512/2:]))
	y, z := w.xor(swapped), x.xor(swapped)
	w, x = w.xor(first), x.xor(first)
	// The rounds are unrolled because a busy sibling thread halves the instruction rate.
	// The bounds checks of keys keep the compiler from hoisting and spilling the loads.
	key := archsimd.LoadUint32x16(&keys[1])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[2])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[3])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[4])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[5])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[6])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[7])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[8])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x16(&keys[9])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	// AESENCLAST ends in an XOR with its operand. It adds the cell to one state of each pair, and
	// the last round keys to the other.
	_ = keys[roundCount]
	key, swap := archsimd.LoadUint32x16(&cellKeys.last), archsimd.LoadUint32x16(&swapLanes512)
	finishVector := func(inOrder, swapped archsimd.Uint8x64, offset int) {
		swapped = swapped.AESEncryptLastRound(key).AsUint32x16().Permute(swap).AsUint8x64()
		inOrder.AESEncryptLastRound(archsimd.LoadUint8x64Slice(cell[offset:]).AsUint32x16()).Xor(swapped).StoreSlice(cell[offset:])
	}
	finishVector(w.a, y.a, 0)
	finishVector(w.b, y.b, 64)
	finishVector(w.c, y.c, 128)
	finishVector(x.a, z.a, 192)
	finishVector(x.b, z.b, 256)
	finishVector(x.c, z.c, 320)
}

func loadStates512(source *[stripeSize512 / 2]byte) states512 {
	return states512{archsimd.LoadUint8x64((*[64]byte)(source[:])), archsimd.LoadUint8x64((*[64]byte)(source[64:])), archsimd.LoadUint8x64((*[64]byte)(source[128:]))}
}

func (s states512) xor(other archsimd.Uint8x64) states512 {
	return states512{s.a.Xor(other), s.b.Xor(other), s.c.Xor(other)}
}

func (s states512) encryptRound(key archsimd.Uint32x16) states512 {
	return states512{s.a.AESEncryptOneRound(key), s.b.AESEncryptOneRound(key), s.c.AESEncryptOneRound(key)}
}
