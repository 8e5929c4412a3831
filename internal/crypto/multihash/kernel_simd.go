//go:build goexperiment.simd && amd64

package multihash

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"simd/archsimd"
	"sync"
	"unsafe"
)

const (
	laneCount  = 16
	roundCount = 64
	// minMessageCount is the number of messages from which one pass is faster than the SHA instructions.
	minMessageCount = 8
)

// vector is one word of every message. The compiler fuses logical operations only on signed vectors.
type vector = archsimd.Int32x16

// viewLanes lets code without vector instructions access v.
func viewLanes(v *vector) *[laneCount]uint32 { return (*[laneCount]uint32)(unsafe.Pointer(v)) }

// hasher holds no pointers and consists of whole cache lines, so the allocator aligns it.
type hasher struct {
	roundConstants [roundCount]vector
	initialState   [8]vector
	// zipIndices interleave the lower and the upper halves of two vectors.
	zipIndices      [2]vector
	byteSwapIndices [64]int8

	messages [laneCount][MaxMessageSize + paddingSize]byte
	schedule [roundCount]vector
	state    [8]vector
}

var hasherPool = sync.Pool{New: func() any {
	h := new(hasher)
	*h = *getTemplate()
	return h
}}

// getTemplate derives the constants as FIPS 180-4, sections 4.2.2 and 5.3.3, defines them.
var getTemplate = sync.OnceValue(func() *hasher {
	h := new(hasher)
	for index, prime := 0, int64(2); index < roundCount; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		for lane := range laneCount {
			viewLanes(&h.roundConstants[index])[lane] = uint32(uint64(math.Cbrt(float64(prime)) * (1 << 32)))
			if index < len(h.initialState) {
				viewLanes(&h.initialState[index])[lane] = uint32(uint64(math.Sqrt(float64(prime)) * (1 << 32)))
			}
		}
		index++
	}
	for lane := range uint32(laneCount) {
		viewLanes(&h.zipIndices[0])[lane] = lane/2 + lane%2*laneCount
		viewLanes(&h.zipIndices[1])[lane] = lane/2 + lane%2*laneCount + laneCount/2
	}
	for index := range h.byteSwapIndices {
		h.byteSwapIndices[index] = int8(index%16 ^ 3)
	}
	return h
})

// sumVector computes the first digests, and returns their number.
func sumVector[Digest ~[sha256.Size]byte](digests []Digest, appendMessage func([]byte, int) []byte) (start int) {
	if len(digests) < minMessageCount || !archsimd.X86.AVX512() {
		return 0
	}
	h := hasherPool.Get().(*hasher)
	defer hasherPool.Put(h)
	for len(digests)-start >= minMessageCount {
		var blockCounts [laneCount]int
		chunk, maxBlockCount := digests[start:min(start+laneCount, len(digests))], 0
		for lane := range chunk {
			if message := appendMessage(h.messages[lane][:0], start+lane); len(message) > MaxMessageSize {
				chunk[lane] = sha256.Sum256(message)
			} else {
				blockCounts[lane] = h.padMessage(lane, message)
			}
			maxBlockCount = max(maxBlockCount, blockCounts[lane])
		}
		h.state = h.initialState
		for block := range maxBlockCount {
			h.compressBlock(block)
			for lane := range chunk {
				if blockCounts[lane] == block+1 {
					chunk[lane] = h.getDigest(lane)
				}
			}
		}
		start += len(chunk)
	}
	return start
}

// padMessage returns the number of blocks.
func (h *hasher) padMessage(lane int, message []byte) int {
	blockCount := (len(message) + paddingSize + sha256.BlockSize - 1) / sha256.BlockSize
	padded := h.messages[lane][:blockCount*sha256.BlockSize]
	clear(padded[copy(padded, message):])
	padded[len(message)] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(len(message)))
	return blockCount
}

func (h *hasher) getDigest(lane int) (digest [sha256.Size]byte) {
	for index := range h.state {
		binary.BigEndian.PutUint32(digest[4*index:], viewLanes(&h.state[index])[lane])
	}
	return digest
}

// compressBlock is FIPS 180-4, section 6.2.2, in every lane.
func (h *hasher) compressBlock(block int) {
	w := &h.schedule
	rows, spare := (*[laneCount]vector)(w[:]), (*[laneCount]vector)(w[laneCount:])
	byteSwap := archsimd.LoadInt8x64(&h.byteSwapIndices)
	for lane := range rows {
		rows[lane] = archsimd.LoadUint8x64Slice(h.messages[lane][block*sha256.BlockSize:]).PermuteOrZeroGrouped(byteSwap).AsInt32x16()
	}
	// Four perfect shuffles transpose 16 by 16 words.
	lower, upper := h.zipIndices[0].AsUint32x16(), h.zipIndices[1].AsUint32x16()
	for range 4 {
		for index := range laneCount / 2 {
			first, second := rows[index], rows[index+laneCount/2]
			spare[2*index], spare[2*index+1] = first.ConcatPermute(second, lower), first.ConcatPermute(second, upper)
		}
		rows, spare = spare, rows
	}
	runRounds(&h.state, w, &h.roundConstants)
	archsimd.ClearAVXUpperBits()
}

// runRounds renames the working variables instead of moving them, so they return after eight rounds.
// The schedule grows in between, which fills the time that the rounds wait for their own results.
func runRounds(state *[8]vector, schedule, roundConstants *[roundCount]vector) {
	a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
	for round := 0; round < roundCount; round += 8 {
		words, constants := (*[8]vector)(schedule[round:]), (*[8]vector)(roundConstants[round:])
		h = h.Add(words[0]).Add(constants[0]).Add(f.Xor(g).And(e).Xor(g)).Add(e.RotateAllRight(6).Xor(e.RotateAllRight(11)).Xor(e.RotateAllRight(25)))
		d, h = d.Add(h), h.Add(a.Or(b).And(c).Or(a.And(b))).Add(a.RotateAllRight(2).Xor(a.RotateAllRight(13)).Xor(a.RotateAllRight(22)))
		g = g.Add(words[1]).Add(constants[1]).Add(e.Xor(f).And(d).Xor(f)).Add(d.RotateAllRight(6).Xor(d.RotateAllRight(11)).Xor(d.RotateAllRight(25)))
		c, g = c.Add(g), g.Add(h.Or(a).And(b).Or(h.And(a))).Add(h.RotateAllRight(2).Xor(h.RotateAllRight(13)).Xor(h.RotateAllRight(22)))
		f = f.Add(words[2]).Add(constants[2]).Add(d.Xor(e).And(c).Xor(e)).Add(c.RotateAllRight(6).Xor(c.RotateAllRight(11)).Xor(c.RotateAllRight(25)))
		b, f = b.Add(f), f.Add(g.Or(h).And(a).Or(g.And(h))).Add(g.RotateAllRight(2).Xor(g.RotateAllRight(13)).Xor(g.RotateAllRight(22)))
		e = e.Add(words[3]).Add(constants[3]).Add(c.Xor(d).And(b).Xor(d)).Add(b.RotateAllRight(6).Xor(b.RotateAllRight(11)).Xor(b.RotateAllRight(25)))
		a, e = a.Add(e), e.Add(f.Or(g).And(h).Or(f.And(g))).Add(f.RotateAllRight(2).Xor(f.RotateAllRight(13)).Xor(f.RotateAllRight(22)))
		d = d.Add(words[4]).Add(constants[4]).Add(b.Xor(c).And(a).Xor(c)).Add(a.RotateAllRight(6).Xor(a.RotateAllRight(11)).Xor(a.RotateAllRight(25)))
		h, d = h.Add(d), d.Add(e.Or(f).And(g).Or(e.And(f))).Add(e.RotateAllRight(2).Xor(e.RotateAllRight(13)).Xor(e.RotateAllRight(22)))
		c = c.Add(words[5]).Add(constants[5]).Add(a.Xor(b).And(h).Xor(b)).Add(h.RotateAllRight(6).Xor(h.RotateAllRight(11)).Xor(h.RotateAllRight(25)))
		g, c = g.Add(c), c.Add(d.Or(e).And(f).Or(d.And(e))).Add(d.RotateAllRight(2).Xor(d.RotateAllRight(13)).Xor(d.RotateAllRight(22)))
		b = b.Add(words[6]).Add(constants[6]).Add(h.Xor(a).And(g).Xor(a)).Add(g.RotateAllRight(6).Xor(g.RotateAllRight(11)).Xor(g.RotateAllRight(25)))
		f, b = f.Add(b), b.Add(c.Or(d).And(e).Or(c.And(d))).Add(c.RotateAllRight(2).Xor(c.RotateAllRight(13)).Xor(c.RotateAllRight(22)))
		a = a.Add(words[7]).Add(constants[7]).Add(g.Xor(h).And(f).Xor(h)).Add(f.RotateAllRight(6).Xor(f.RotateAllRight(11)).Xor(f.RotateAllRight(25)))
		e, a = e.Add(a), a.Add(b.Or(c).And(d).Or(b.And(c))).Add(b.RotateAllRight(2).Xor(b.RotateAllRight(13)).Xor(b.RotateAllRight(22)))
		for index := round + 16; index < min(round+24, roundCount); index++ {
			early, late := schedule[index-15], schedule[index-2]
			early = early.RotateAllRight(7).Xor(early.RotateAllRight(18)).Xor(early.AsUint32x16().ShiftAllRight(3).AsInt32x16())
			late = late.RotateAllRight(17).Xor(late.RotateAllRight(19)).Xor(late.AsUint32x16().ShiftAllRight(10).AsInt32x16())
			schedule[index] = schedule[index-16].Add(schedule[index-7]).Add(early).Add(late)
		}
	}
	state[0], state[1], state[2], state[3] = state[0].Add(a), state[1].Add(b), state[2].Add(c), state[3].Add(d)
	state[4], state[5], state[6], state[7] = state[4].Add(e), state[5].Add(f), state[6].Add(g), state[7].Add(h)
}
