//go:build goexperiment.simd && amd64

package dpf

import "simd/archsimd"

// This kernel runs on CPUs without AVX-512, so it must not compile to any
// EVEX-encoded instruction. TestKernelMachineCode checks that.

const stripeSize256 = stripeVectorCount * 32

type (
	roundKeys256 [roundCount + 1][8]uint32
	stripe256    = [stripeSize256]byte
	states256    struct{ a, b, c, d archsimd.Uint8x32 }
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
	var keys [chunkCellCount]roundKeys256
	cellCount := len(e.pairs) / pairSize
	for start := 0; start < cellCount; start += chunkCellCount {
		end := min(start+chunkCellCount, cellCount)
		for index := start; index < end; index += 2 {
			scheduleKeys256((*[2]roundKeys256)(keys[index-start:]), e, index, min(index+1, end-1))
		}
		for index := start; index < end && e.cells != nil; index++ {
			low, high := e.corrections.getSums(e.controls[index])
			expandCell256(keys[index-start][:], &e.counter, (*Cell)(e.cells[index*CellSize:]), low, high)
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
		return key.Xor(key.PermuteOrZeroGrouped(carry)).Xor(substituted)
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

func expandCell256(keys [][8]uint32, counter *[blockSize]byte, cell, low, high *Cell) {
	first := broadcastBlock256(counter).Xor(archsimd.LoadUint32x8(&keys[0]).AsUint8x32())
	swapped := first.Xor(archsimd.LoadUint32x8(&counterUnit256).AsUint8x32())
	lastKeys := archsimd.LoadUint32x8(&keys[:roundCount+1][roundCount])
	lastKeys = lastKeys.Xor(lastKeys.Select128FromPair(1, 0, lastKeys))
	indices := (*Cell)(blockIndices)
	for offset := 0; offset <= CellSize-stripeSize256; offset += stripeSize256 {
		expandStripe256(keys, first, swapped, lastKeys,
			(*stripe256)(indices[offset:]), (*stripe256)(cell[offset:]), (*stripe256)(low[offset:]), (*stripe256)(high[offset:]))
	}
}

// expandStripe256 is expandStripe512 with two lanes per vector. first and swapped are counter
// blocks 0 and 1, XORed with the first round keys.
func expandStripe256(keys [][8]uint32, first, swapped archsimd.Uint8x32, lastKeys archsimd.Uint32x8, indices, cell, low, high *stripe256) {
	x := loadStripe256(indices)
	y := x.xor(states256{swapped, swapped, swapped, swapped})
	x = x.xor(states256{first, first, first, first})
	key := archsimd.LoadUint32x8(&keys[1])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[2])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[3])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[4])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[5])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[6])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[7])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[8])
	x, y = x.encryptRound(key), y.encryptRound(key)
	key = archsimd.LoadUint32x8(&keys[9])
	x, y = x.encryptRound(key), y.encryptRound(key)
	finishVector := func(x, y archsimd.Uint8x32, offset int) {
		sum := archsimd.LoadUint8x32Slice(cell[offset:]).
			Xor(archsimd.LoadUint8x32Slice(low[offset:])).
			Xor(archsimd.LoadUint8x32Slice(high[offset:]))
		last := y.AESEncryptLastRound(lastKeys).AsUint32x8()
		x.AESEncryptLastRound(sum.AsUint32x8()).Xor(last.Select128FromPair(1, 0, last).AsUint8x32()).StoreSlice(cell[offset:])
	}
	finishVector(x.a, y.a, 0)
	finishVector(x.b, y.b, 32)
	finishVector(x.c, y.c, 64)
	finishVector(x.d, y.d, 96)
}

func (s states256) encryptRound(key archsimd.Uint32x8) states256 {
	return states256{s.a.AESEncryptOneRound(key), s.b.AESEncryptOneRound(key), s.c.AESEncryptOneRound(key), s.d.AESEncryptOneRound(key)}
}

func loadStripe256(s *stripe256) states256 {
	return states256{
		archsimd.LoadUint8x32((*[32]byte)(s[:])), archsimd.LoadUint8x32((*[32]byte)(s[32:])),
		archsimd.LoadUint8x32((*[32]byte)(s[64:])), archsimd.LoadUint8x32((*[32]byte)(s[96:])),
	}
}

func (s states256) xor(other states256) states256 {
	return states256{s.a.Xor(other.a), s.b.Xor(other.b), s.c.Xor(other.c), s.d.Xor(other.d)}
}
