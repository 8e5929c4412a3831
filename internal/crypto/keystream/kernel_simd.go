//go:build goexperiment.simd && amd64

package keystream

import (
	"crypto/aes"
	"crypto/subtle"
	"simd/archsimd"
	"slices"
)

const (
	roundCount = 14
	// A stripe is six vectors of two blocks, which keep both AES units busy.
	vectorSize = 32
	stripeSize = 6 * vectorSize
)

var (
	isSupported = archsimd.X86.AVX2() && archsimd.X86.VAES()
	// counterBlocks is the plaintext of the stream, and the padding of its last stripe.
	counterBlocks = func() (blocks [MaxSize + stripeSize]byte) {
		for index := range MaxSize / aes.BlockSize {
			blocks[(index+1)*aes.BlockSize-1] = byte(index)
		}
		return blocks
	}()
	// These shuffles copy a round key's last word, with and without RotWord, to all words. AESENCLAST
	// then computes SubWord, because ShiftRows has no effect on equal columns.
	lastWordShuffles = [2][vectorSize]int8{
		[vectorSize]int8(slices.Repeat([]int8{13, 14, 15, 12}, 8)), [vectorSize]int8(slices.Repeat([]int8{12, 13, 14, 15}, 8)),
	}
	// secondWordShuffle moves word 1 to words 2 and 3, and clears the others.
	secondWordShuffle = [vectorSize]int8(slices.Repeat([]int8{-1, -1, -1, -1, -1, -1, -1, -1, 4, 5, 6, 7, 4, 5, 6, 7}, 2))
	// roundConstants[r] is added to each word of round key r.
	roundConstants = [roundCount + 1]uint32{2: 1, 4: 2, 6: 4, 8: 8, 10: 16, 12: 32, 14: 64}
)

// roundKeys holds each round key in both halves of a vector.
type roundKeys [roundCount + 1][vectorSize / 4]uint32

// applyVector reports whether the processor has the instructions for it.
func applyVector(key *[32]byte, offset int, output, input []byte) bool {
	if !isSupported {
		return false
	}
	var (
		keys roundKeys
		tail [stripeSize]byte
	)
	keys.expandKey(key)
	counters := counterBlocks[offset:]
	for ; len(input) >= stripeSize; output, input, counters = output[stripeSize:], input[stripeSize:], counters[stripeSize:] {
		keys.applyStripe((*[stripeSize]byte)(output), (*[stripeSize]byte)(input), (*[stripeSize]byte)(counters))
	}
	keys.applyStripe(&tail, &tail, (*[stripeSize]byte)(counters))
	archsimd.ClearAVXUpperBits()
	subtle.XORBytes(output, input, tail[:])
	return true
}

// expandKey is the key expansion of FIPS 197, section 5.2.
func (k *roundKeys) expandKey(key *[32]byte) {
	whole := archsimd.LoadUint8x32(key).AsUint32x8()
	earlier, latest := whole.Select128FromPair(0, 0, whole), whole.Select128FromPair(1, 1, whole)
	earlier.Store(&k[0])
	latest.Store(&k[1])
	for round := 2; round <= roundCount; round++ {
		substituted := latest.AsUint8x32().PermuteOrZeroGrouped(archsimd.LoadInt8x32(&lastWordShuffles[round%2])).
			AESEncryptLastRound(archsimd.BroadcastUint32x8(roundConstants[round]))
		// Each word becomes the XOR of itself and the words before it.
		prefixes := earlier.AsUint8x32().Xor(earlier.AsUint64x4().ShiftAllLeft(32).AsUint8x32())
		prefixes = prefixes.Xor(prefixes.PermuteOrZeroGrouped(archsimd.LoadInt8x32(&secondWordShuffle)))
		earlier, latest = latest, prefixes.Xor(substituted).AsUint32x8()
		latest.Store(&k[round])
	}
}

func (k *roundKeys) applyStripe(output, input, counters *[stripeSize]byte) {
	first := archsimd.LoadUint32x8(&k[0]).AsUint8x32()
	a := archsimd.LoadUint8x32((*[vectorSize]byte)(counters[:])).Xor(first)
	b := archsimd.LoadUint8x32((*[vectorSize]byte)(counters[vectorSize:])).Xor(first)
	c := archsimd.LoadUint8x32((*[vectorSize]byte)(counters[2*vectorSize:])).Xor(first)
	d := archsimd.LoadUint8x32((*[vectorSize]byte)(counters[3*vectorSize:])).Xor(first)
	e := archsimd.LoadUint8x32((*[vectorSize]byte)(counters[4*vectorSize:])).Xor(first)
	f := archsimd.LoadUint8x32((*[vectorSize]byte)(counters[5*vectorSize:])).Xor(first)
	for round := 1; round < roundCount; round++ {
		key := archsimd.LoadUint32x8(&k[round])
		a, b, c = a.AESEncryptOneRound(key), b.AESEncryptOneRound(key), c.AESEncryptOneRound(key)
		d, e, f = d.AESEncryptOneRound(key), e.AESEncryptOneRound(key), f.AESEncryptOneRound(key)
	}
	last := archsimd.LoadUint32x8(&k[roundCount])
	a.AESEncryptLastRound(last).Xor(archsimd.LoadUint8x32((*[vectorSize]byte)(input[:]))).Store((*[vectorSize]byte)(output[:]))
	b.AESEncryptLastRound(last).Xor(archsimd.LoadUint8x32((*[vectorSize]byte)(input[vectorSize:]))).Store((*[vectorSize]byte)(output[vectorSize:]))
	c.AESEncryptLastRound(last).Xor(archsimd.LoadUint8x32((*[vectorSize]byte)(input[2*vectorSize:]))).Store((*[vectorSize]byte)(output[2*vectorSize:]))
	d.AESEncryptLastRound(last).Xor(archsimd.LoadUint8x32((*[vectorSize]byte)(input[3*vectorSize:]))).Store((*[vectorSize]byte)(output[3*vectorSize:]))
	e.AESEncryptLastRound(last).Xor(archsimd.LoadUint8x32((*[vectorSize]byte)(input[4*vectorSize:]))).Store((*[vectorSize]byte)(output[4*vectorSize:]))
	f.AESEncryptLastRound(last).Xor(archsimd.LoadUint8x32((*[vectorSize]byte)(input[5*vectorSize:]))).Store((*[vectorSize]byte)(output[5*vectorSize:]))
}
