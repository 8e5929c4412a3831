package padding

import (
	"crypto/sha3"
	"encoding/binary"
	"math/bits"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/ledger"
)

// sampleSize is the number of uniform bytes that sampleBelow reads.
const sampleSize = 8

// pair holds the secrets that this group shares with one other group.
type pair struct {
	// contribution is this group's half of seed.
	contribution [secretSize]byte
	seed         [secretSize]byte
	mask         count.Mask
	input        selection.Input
}

// deriveSecrets expands the contributions of both groups, in group order.
func (p *pair) deriveSecrets(context [32]byte, contributions [][]byte, positionCount int) {
	p.seed = ledger.ComputeHash("padding/pair-seed", context[:], contributions[0], contributions[1])
	p.mask = count.DeriveMask(p.seed)
	stream := expandSeed("padding/pair-input", p.seed, sampleSize+positionCount)
	p.input = selection.Input{Mask: p.mask.GetLowBits(), Rotation: uint32(sampleBelow(stream, positionCount)), Pad: stream[sampleSize:]}
	clear(stream[:sampleSize])
	for position := range p.input.Pad {
		p.input.Pad[position] &= 1
	}
}

// chooseDecoys returns the first positionCount elements of a Fisher-Yates
// shuffle of the indices below decoyCount.
func chooseDecoys(transcript [32]byte, positionCount, decoyCount int) []uint32 {
	indices := make([]uint32, decoyCount)
	for index := range indices {
		indices[index] = uint32(index)
	}
	stream := expandSeed("padding/decoys", transcript, sampleSize*positionCount)
	for position := range positionCount {
		chosen := position + sampleBelow(stream[sampleSize*position:], decoyCount-position)
		indices[position], indices[chosen] = indices[chosen], indices[position]
	}
	return indices[:positionCount:positionCount]
}

func expandSeed(label string, seed [32]byte, size int) []byte {
	key := ledger.ComputeHash(label, seed[:])
	return sha3.SumSHAKE128(key[:], size)
}

// sampleBelow maps uniform bytes to an integer below limit, in constant time.
// The bias is below limit / 2^64.
func sampleBelow(uniform []byte, limit int) int {
	high, _ := bits.Mul64(binary.LittleEndian.Uint64(uniform), uint64(limit))
	return int(high)
}
