//go:build goexperiment.simd && amd64

package dpf

import "simd/archsimd"

// This kernel runs on CPUs without AVX-512, so it must not compile to any
// EVEX-encoded instruction. TestKernelMachineCode checks that.

const stripeSize256 = stripeVectorCount * 32

type (
	roundKeys256 [roundCount + 1][8]uint32
	stripe256    = [stripeSize256]byte
	states256    struct{ a, b, c archsimd.Uint8x32 }
	cellKeys256  struct{ first, swapped, last [8]uint32 }
)

var counterUnit256 = [8]uint32{3: counterUnit, 7: counterUnit}

// blockIndices has the index of each block of a cell in that block's last byte. The heap
// aligns it to a cache line.
var blockIndices = func() []byte {
	indices := make([]byte, CellSize)
	for index := range CellSize / blockSize {
		indices[(index+1)*blockSize-1] = byte(index)
	}
	return indices
}()

// expandAVX2 implements expansion with 256-bit VAES instructions.
func expandAVX2(e *expansion) {
	var keys [2]roundKeys256
	var cellKeys cellKeys256
	cellCount := len(e.pairs) / pairSize
	for start := 0; start < cellCount; start += len(keys) {
		end := min(start+len(keys), cellCount)
		scheduleKeys256(&keys, e, start, end-1)
		for index := start; index < end && e.cells != nil; index++ {
			expandCell256(&keys[index-start], &cellKeys, &e.counter, (*Cell)(e.cells[index*CellSize:]))
		}
	}
	archsimd.ClearAVXUpperBits()
}

// scheduleKeys256 computes the round keys and the hashes of two cells, which may be the
// same. One schedule alone would be limited by its latency.
func scheduleKeys256(keys *[2]roundKeys256, e *expansion, xIndex, yIndex int) {
	xHash, yHash := (*[blockSize]byte)(e.hashes[xIndex*blockSize:]), (*[blockSize]byte)(e.hashes[yIndex*blockSize:])
	x, y := archsimd.LoadUint8x32Slice(e.pairs[xIndex*pairSize:]), archsimd.LoadUint8x32Slice(e.pairs[yIndex*pairSize:])
	x.AsUint32x8().Store(&keys[0][0])
	y.AsUint32x8().Store(&keys[1][0])
	xState, yState := broadcastBlock256(xHash).Xor(x), broadcastBlock256(yHash).Xor(y)
	rotate, carry := archsimd.LoadInt8x32Slice(rotateShuffle[:]), archsimd.LoadInt8x32Slice(carryShuffle[:])
	advanceKey := func(key archsimd.Uint8x32, constant archsimd.Uint32x8) archsimd.Uint8x32 {
		substituted := key.PermuteOrZeroGrouped(rotate).AESEncryptLastRound(constant)
		key = key.Xor(key.AsUint64x4().ShiftAllLeft(32).AsUint8x32())
		return key.Xor(substituted).Xor(key.PermuteOrZeroGrouped(carry))
	}
	for round := 1; round <= roundCount; round++ {
		constant := archsimd.LoadUint32x8Slice(roundConstants[round-1][:])
		x, y = advanceKey(x, constant), advanceKey(y, constant)
		x.AsUint32x8().Store(&keys[0][round])
		y.AsUint32x8().Store(&keys[1][round])
		if round < roundCount {
			xState, yState = xState.AESEncryptOneRound(x.AsUint32x8()), yState.AESEncryptOneRound(y.AsUint32x8())
		}
	}
	xState, yState = xState.AESEncryptLastRound(x.AsUint32x8()), yState.AESEncryptLastRound(y.AsUint32x8())
	xState.GetLo().Xor(xState.GetHi()).Store(xHash)
	yState.GetLo().Xor(yState.GetHi()).Store(yHash)
}

func broadcastBlock256(source *[blockSize]byte) archsimd.Uint8x32 {
	lane := archsimd.LoadUint8x16(source)
	return archsimd.Uint8x32{}.SetLo(lane).SetHi(lane)
}

func expandCell256(keys *roundKeys256, cellKeys *cellKeys256, counter *[blockSize]byte, cell *Cell) {
	first, last := broadcastBlock256(counter).AsUint32x8().Xor(archsimd.LoadUint32x8(&keys[0])), archsimd.LoadUint32x8(&keys[roundCount])
	first.Store(&cellKeys.first)
	first.Xor(archsimd.LoadUint32x8(&counterUnit256)).Store(&cellKeys.swapped)
	last.Xor(last.Select128FromPair(1, 0, last)).Store(&cellKeys.last)
	indices := (*Cell)(blockIndices)
	for offset := 0; offset <= CellSize-stripeSize256; offset += stripeSize256 {
		expandStripe256(keys[:], cellKeys, (*stripe256)(indices[offset:]), (*stripe256)(cell[offset:]))
	}
}

// expandStripe256 is expandStripe512 with two lanes per vector.
func expandStripe256(keys [][8]uint32, cellKeys *cellKeys256, indices, cell *stripe256) {
	first, swapped := archsimd.LoadUint32x8(&cellKeys.first).AsUint8x32(), archsimd.LoadUint32x8(&cellKeys.swapped).AsUint8x32()
	w, x := loadStates256((*[stripeSize256 / 2]byte)(indices[:])), loadStates256((*[stripeSize256 / 2]byte)(indices[stripeSize256/2:]))
	y, z := w.xor(swapped), x.xor(swapped)
	w, x = w.xor(first), x.xor(first)
	key := archsimd.LoadUint32x8(&keys[1])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[2])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[3])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[4])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[5])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[6])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[7])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[8])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[9])
	w, x, y, z = w.encryptRound(key), x.encryptRound(key), y.encryptRound(key), z.encryptRound(key)
	_ = keys[roundCount]
	key = archsimd.LoadUint32x8(&cellKeys.last)
	finishVector := func(inOrder, swapped archsimd.Uint8x32, offset int) {
		last := swapped.AESEncryptLastRound(key).AsUint32x8()
		inOrder.AESEncryptLastRound(archsimd.LoadUint8x32Slice(cell[offset:]).AsUint32x8()).Xor(last.Select128FromPair(1, 0, last).AsUint8x32()).StoreSlice(cell[offset:])
	}
	finishVector(w.a, y.a, 0)
	finishVector(w.b, y.b, 32)
	finishVector(w.c, y.c, 64)
	finishVector(x.a, z.a, 96)
	finishVector(x.b, z.b, 128)
	finishVector(x.c, z.c, 160)
}

func loadStates256(source *[stripeSize256 / 2]byte) states256 {
	return states256{archsimd.LoadUint8x32((*[32]byte)(source[:])), archsimd.LoadUint8x32((*[32]byte)(source[32:])), archsimd.LoadUint8x32((*[32]byte)(source[64:]))}
}

func (s states256) xor(other archsimd.Uint8x32) states256 {
	return states256{s.a.Xor(other), s.b.Xor(other), s.c.Xor(other)}
}

func (s states256) encryptRound(key archsimd.Uint32x8) states256 {
	return states256{s.a.AESEncryptOneRound(key), s.b.AESEncryptOneRound(key), s.c.AESEncryptOneRound(key)}
}

func addMaskedAVX2(sum, rows, masks []byte) {
	for offset := 0; offset < len(sum); offset += quadrupleSize {
		target := (*[quadrupleSize]byte)(sum[offset:])
		first, second := archsimd.LoadUint8x32Slice(target[:]), archsimd.LoadUint8x32Slice(target[32:])
		for row, maskByte := range masks {
			source, mask := (*[quadrupleSize]byte)(rows[row*len(sum)+offset:]), archsimd.BroadcastUint8x32(maskByte)
			first, second = first.Xor(archsimd.LoadUint8x32Slice(source[:]).And(mask)), second.Xor(archsimd.LoadUint8x32Slice(source[32:]).And(mask))
		}
		first.StoreSlice(target[:])
		second.StoreSlice(target[32:])
	}
	archsimd.ClearAVXUpperBits()
}
