//go:build goexperiment.simd && amd64

package dpf

import (
	"simd/archsimd"
	"slices"
)

// This kernel runs on CPUs without AVX-512, so it must not compile to any
// EVEX-encoded instruction. TestKernelMachineCode checks that.

const stripeSize256 = stripeVectorCount * 32

type (
	roundKeys256 [roundCount + 1][8]uint32
	stripe256    = [stripeSize256]byte
	states256    struct{ a, b, c, d archsimd.Uint8x32 }
)

var (
	laneIndices256 = [8]uint32{7: counterUnit}
	counterUnit256 = [8]uint32{3: counterUnit, 7: counterUnit}
)

// expandAVX2 implements expansion with 256-bit VAES instructions.
func expandAVX2(e *expansion) {
	var keys [chunkCellCount]roundKeys256
	cellCount := len(e.pairs) / pairSize
	for start := 0; start < cellCount; start += chunkCellCount {
		end := min(start+chunkCellCount, cellCount)
		for index := start; index < end; index++ {
			scheduleKeys256(&keys[index-start], (*[pairSize]byte)(e.pairs[index*pairSize:]), (*[blockSize]byte)(e.hashes[index*blockSize:]))
		}
		for index := start; index < end && e.cells != nil; index++ {
			low, high := e.corrections.getSums(e.controls[index])
			expandCell256(&keys[index-start], &e.counter, (*Cell)(e.cells[index*CellSize:]), low, high)
		}
	}
	archsimd.ClearAVXUpperBits()
}

// scheduleKeys256 computes the round keys and the hash of one cell.
func scheduleKeys256(keys *roundKeys256, pair *[pairSize]byte, hash *[blockSize]byte) {
	rotate, carry := archsimd.LoadInt8x32Slice(rotateShuffle[:]), archsimd.LoadInt8x32Slice(carryShuffle[:])
	key := archsimd.LoadUint8x32(pair)
	key.AsUint32x8().Store(&keys[0])
	state := broadcastBlock256(hash).Xor(key)
	for round := 1; round <= roundCount; round++ {
		substituted := key.PermuteOrZeroGrouped(rotate).AESEncryptLastRound(archsimd.BroadcastUint32x8(roundConstants[round-1]))
		key = key.Xor(key.AsUint64x4().ShiftAllLeft(32).AsUint8x32())
		key = key.Xor(key.PermuteOrZeroGrouped(carry)).Xor(substituted)
		key.AsUint32x8().Store(&keys[round])
		if round < roundCount {
			state = state.AESEncryptOneRound(key.AsUint32x8())
		}
	}
	state = state.AESEncryptLastRound(key.AsUint32x8())
	state.GetLo().Xor(state.GetHi()).Store(hash)
}

func broadcastBlock256(source *[blockSize]byte) archsimd.Uint8x32 {
	lane := archsimd.LoadUint8x16(source)
	return archsimd.Uint8x32{}.SetLo(lane).SetHi(lane)
}

func expandCell256(keys *roundKeys256, counter *[blockSize]byte, cell, low, high *Cell) {
	counters := broadcastBlock256(counter).AsUint32x8().Xor(archsimd.LoadUint32x8(&laneIndices256))
	for offset := 0; offset <= CellSize-stripeSize256; offset += stripeSize256 {
		counters = expandStripe256(keys[:], counters, (*stripe256)(cell[offset:]), (*stripe256)(low[offset:]), (*stripe256)(high[offset:]))
	}
}

// expandStripe256 is expandStripe512 with two lanes per vector.
func expandStripe256(keys [][8]uint32, counters archsimd.Uint32x8, cell, low, high *stripe256) archsimd.Uint32x8 {
	unit := archsimd.LoadUint32x8(&counterUnit256)
	one, two, four := unit.AsUint8x32(), unit.ShiftAllLeft(1).AsUint8x32(), unit.ShiftAllLeft(2).AsUint8x32()
	first := counters.Xor(archsimd.LoadUint32x8(&keys[0])).AsUint8x32()
	x := states256{first, first.Xor(two), first.Xor(four), first.Xor(two).Xor(four)}
	y := states256{x.a.Xor(one), x.b.Xor(one), x.c.Xor(one), x.d.Xor(one)}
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
	lastKeys := archsimd.LoadUint32x8(&keys[roundCount])
	lastKeys = lastKeys.Xor(lastKeys.Select128FromPair(1, 0, lastKeys))
	finishVector := func(x, y archsimd.Uint8x32, offset int) {
		sum := archsimd.LoadUint8x32Slice(cell[offset:]).
			Xor(archsimd.LoadUint8x32Slice(low[offset:])).
			Xor(archsimd.LoadUint8x32Slice(high[offset:]))
		y = y.AESEncryptLastRound(lastKeys)
		x.AESEncryptLastRound(sum.AsUint32x8()).Xor(y.Select128FromPair(1, 0, y)).StoreSlice(cell[offset:])
	}
	finishVector(x.a, y.a, 0)
	finishVector(x.b, y.b, 32)
	finishVector(x.c, y.c, 64)
	finishVector(x.d, y.d, 96)
	return counters.Add(unit.ShiftAllLeft(3))
}

func (s states256) encryptRound(key archsimd.Uint32x8) states256 {
	return states256{s.a.AESEncryptOneRound(key), s.b.AESEncryptOneRound(key), s.c.AESEncryptOneRound(key), s.d.AESEncryptOneRound(key)}
}

// correctAVX2 implements correctionPass with 256-bit vectors. It adds stripePartCount parts to
// one stripe of all cells at a time, so that their subset sums stay in the L1 cache.
func correctAVX2(pass *correctionPass) {
	cellCount := len(pass.cells) / CellSize
	pass.stripeControls = slices.Grow(pass.stripeControls[:0], cellCount)[:cellCount]
	for parts := range slices.Chunk(pass.parts, stripePartCount) {
		clear(pass.stripeControls)
		for partIndex, part := range parts {
			for index, control := range part.controls {
				pass.stripeControls[index][partIndex] = control
			}
		}
		for offset := 0; offset < CellSize; offset += stripeSize256 {
			for index := range parts {
				setStripeSums256(&pass.stripeSums[index], parts[index].words, offset)
			}
			correctStripe256(pass, offset)
		}
		archsimd.ClearAVXUpperBits()
	}
}

// setStripeSums256 is correctionTable.setWords for the stripe at offset.
func setStripeSums256(table *stripeSums, words []byte, offset int) {
	for point := range len(words) / CellSize {
		sums, bit, word := &table[point/nibbleBitCount], 1<<(point%nibbleBitCount), loadStripe256((*stripe256)(words[point*CellSize+offset:]))
		for subset := range bit {
			word.xor(loadStripe256(&sums[subset])).store(&sums[bit+subset])
		}
	}
}

func correctStripe256(pass *correctionPass, offset int) {
	for index := range pass.stripeControls {
		cell, controls := (*stripe256)(pass.cells[index*CellSize+offset:]), &pass.stripeControls[index]
		sum := loadStripe256(cell)
		for part, control := range controls {
			table := &pass.stripeSums[part]
			sum = sum.xor(loadStripe256(&table[0][control%(1<<nibbleBitCount)]).xor(loadStripe256(&table[1][control>>nibbleBitCount])))
		}
		sum.store(cell)
	}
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

func (s states256) store(target *stripe256) {
	s.a.Store((*[32]byte)(target[:]))
	s.b.Store((*[32]byte)(target[32:]))
	s.c.Store((*[32]byte)(target[64:]))
	s.d.Store((*[32]byte)(target[96:]))
}
