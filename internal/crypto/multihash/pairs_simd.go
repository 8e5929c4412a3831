//go:build goexperiment.simd && amd64

package multihash

import (
	"crypto/sha256"
	"encoding/binary"
	"simd/archsimd"
	"sync"
)

// pairConstants are those of getTemplate, in the layout of the SHA instructions.
type pairConstants struct {
	rounds          [roundCount / 4][4]uint32
	initialState    pairState
	byteSwapIndices [16]int8
}

// pairState holds the words f, e, b, a and h, g, d, c of one message.
type pairState [2][4]uint32

// stateIndices[i] is the index of word i of FIPS 180-4 in a flattened pairState.
var stateIndices = [8]int{3, 2, 7, 6, 1, 0, 5, 4}

var getPairConstants = sync.OnceValue(func() *pairConstants {
	template := getTemplate()
	c := &pairConstants{byteSwapIndices: [16]int8(template.byteSwapIndices[:])}
	for index := range template.roundConstants {
		c.rounds[index/4][index%4] = viewLanes(&template.roundConstants[index])[0]
	}
	for word, index := range stateIndices {
		c.initialState[index/4][index%4] = viewLanes(&template.initialState[word])[0]
	}
	return c
})

// sumPairs is sumVector for two messages at a time. A SHA instruction waits for the previous one's
// result, so those of a second message are nearly free.
func sumPairs[Digest ~[sha256.Size]byte](digests []Digest, appendMessage func([]byte, int) []byte) (start int) {
	if len(digests) < 2 || !archsimd.X86.SHA() || !archsimd.X86.AVX2() {
		return 0
	}
	h, constants := hasherPool.Get().(*hasher), getPairConstants()
	defer hasherPool.Put(h)
	for ; start+1 < len(digests); start += 2 {
		first, second := appendMessage(h.messages[0][:0], start), appendMessage(h.messages[1][:0], start+1)
		archsimd.ClearAVXUpperBits()
		if len(first) > MaxMessageSize || countBlocks(len(first)) != countBlocks(len(second)) {
			digests[start], digests[start+1] = sha256.Sum256(first), sha256.Sum256(second)
			continue
		}
		states, size := [2]pairState{constants.initialState, constants.initialState}, h.padMessage(0, first)*sha256.BlockSize
		h.padMessage(1, second)
		for offset := 0; offset < size; offset += sha256.BlockSize {
			compressPair(&states, (*[sha256.BlockSize]byte)(h.messages[0][offset:]), (*[sha256.BlockSize]byte)(h.messages[1][offset:]), constants)
		}
		for lane, state := range &states {
			var digest [sha256.Size]byte
			for word, index := range stateIndices {
				binary.BigEndian.PutUint32(digest[4*word:], state[index/4][index%4])
			}
			digests[start+lane] = digest
		}
	}
	return start
}

// compressPair is FIPS 180-4, section 6.2.2, for one block of each message. v and w are their next 16 words of the schedule.
func compressPair(states *[2]pairState, first, second *[sha256.BlockSize]byte, c *pairConstants) {
	byteSwap := archsimd.LoadInt8x16(&c.byteSwapIndices)
	v0, v1, v2, v3 := loadWords(first[:], byteSwap), loadWords(first[16:], byteSwap), loadWords(first[32:], byteSwap), loadWords(first[48:], byteSwap)
	w0, w1, w2, w3 := loadWords(second[:], byteSwap), loadWords(second[16:], byteSwap), loadWords(second[32:], byteSwap), loadWords(second[48:], byteSwap)
	firstABEF, firstCDGH := archsimd.LoadUint32x4(&states[0][0]), archsimd.LoadUint32x4(&states[0][1])
	secondABEF, secondCDGH := archsimd.LoadUint32x4(&states[1][0]), archsimd.LoadUint32x4(&states[1][1])
	for index := range c.rounds {
		sum := v0.Add(archsimd.LoadUint32x4(&c.rounds[index]))
		firstCDGH = firstCDGH.SHA256TwoRounds(firstABEF, sum)
		firstABEF = firstABEF.SHA256TwoRounds(firstCDGH, sum.PermuteScalars(2, 3, 0, 1))
		sum = w0.Add(archsimd.LoadUint32x4(&c.rounds[index]))
		secondCDGH = secondCDGH.SHA256TwoRounds(secondABEF, sum)
		secondABEF = secondABEF.SHA256TwoRounds(secondCDGH, sum.PermuteScalars(2, 3, 0, 1))
		if index < len(c.rounds)-4 {
			v0 = v0.SHA256Message1(v1).Add(v3.AsUint8x16().ConcatShiftBytesRight(4, v2.AsUint8x16()).AsUint32x4()).SHA256Message2(v3)
			w0 = w0.SHA256Message1(w1).Add(w3.AsUint8x16().ConcatShiftBytesRight(4, w2.AsUint8x16()).AsUint32x4()).SHA256Message2(w3)
		}
		v0, v1, v2, v3 = v1, v2, v3, v0
		w0, w1, w2, w3 = w1, w2, w3, w0
	}
	firstABEF.Add(archsimd.LoadUint32x4(&states[0][0])).Store(&states[0][0])
	firstCDGH.Add(archsimd.LoadUint32x4(&states[0][1])).Store(&states[0][1])
	secondABEF.Add(archsimd.LoadUint32x4(&states[1][0])).Store(&states[1][0])
	secondCDGH.Add(archsimd.LoadUint32x4(&states[1][1])).Store(&states[1][1])
}

func loadWords(data []byte, byteSwap archsimd.Int8x16) archsimd.Uint32x4 {
	return archsimd.LoadUint8x16((*[16]byte)(data)).PermuteOrZero(byteSwap).AsUint32x4()
}
