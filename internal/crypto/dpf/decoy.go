package dpf

import (
	"fmt"
	"sync"
)

// decoderPool holds erased decoders for the two keys of a decoy.
var decoderPool = sync.Pool{New: func() any { return new(decoderPair) }}

// AddDecoy XORs keys of decoy index of s into the table: the group's own key if
// keyBits[0] is 1, and the next group's if keyBits[1] is 1. Each bit must be 0 or 1.
// Its branches and memory accesses do not depend on keyBits.
//
// In each cell the keys have the seeds {common, own} and {common, next}, so one
// expansion suffices: an omitted key contributes common in place of its other seed,
// and a zero word for its control bit.
func (a *Accumulator) AddDecoy(s *Share, index int, keyBits [2]int) {
	if index < 0 || index >= s.GetDecoyCount() {
		panic(fmt.Sprintf("dpf: decoy index is %d, but the share has %d decoys", index, s.GetDecoyCount()))
	}
	f, ownMask, nextMask := s.getFunction(1+index), -uint64(keyBits[0]), -uint64(keyBits[1])
	for projection := range a.geometry.ProjectionCount {
		ownPairs, ownControls := a.decoders[0].decodeProjection(a.kernel, f.getKey(0), projection)
		nextPairs, nextControls := a.decoders[1].decodeProjection(a.kernel, f.getKey(1), projection)
		for cellIndex := range a.geometry.CellCount {
			common, own, next, _ := matchSeeds(ownPairs, nextPairs, cellIndex)
			storePair(a.decoyPairs[cellIndex*pairSize:], selectBlock(ownMask, own, common), selectBlock(nextMask, next, common))
			a.decoyControls[cellIndex] = ownControls[cellIndex] | nextControls[cellIndex]<<1
		}
		var words [2 * CellSize]byte
		word, _ := f.getCorrectionWords(projection)
		xorMasked(words[:CellSize], word, ownMask)
		xorMasked(words[CellSize:], word, nextMask)
		a.expandProjection(&f, projection, words[:], expansion{pairs: a.decoyPairs, hashes: a.unusedHashes, controls: a.decoyControls})
	}
}

// checkCommonSeeds verifies that the two keys of decoy f have a common seed in every cell.
func checkCommonSeeds(f *function) error {
	decoders := decoderPool.Get().(*decoderPair)
	defer decoderPool.Put(decoders)
	defer decoders.erase()
	for projection := range f.geometry.ProjectionCount {
		ownPairs, _ := decoders[0].decodeProjection(supportedKernels[0], f.getKey(0), projection)
		nextPairs, _ := decoders[1].decodeProjection(supportedKernels[0], f.getKey(1), projection)
		for cellIndex := range f.geometry.CellCount {
			if _, _, _, hasCommon := matchSeeds(ownPairs, nextPairs, cellIndex); !hasCommon {
				return fmt.Errorf("%w: projection %d", ErrCommonSeed, projection)
			}
		}
	}
	return nil
}

// matchSeeds returns the seed that two keys share in a cell, and the other seed of each.
// It takes constant time: another group that learned the seed's position could
// recognize the target cell.
func matchSeeds(ownPairs, nextPairs []byte, cellIndex int) (common, own, next block, hasCommon bool) {
	ownPair, nextPair := (*[pairSize]byte)(ownPairs[cellIndex*pairSize:]), (*[pairSize]byte)(nextPairs[cellIndex*pairSize:])
	a, b := loadBlock(ownPair[:]), loadBlock(ownPair[blockSize:])
	c, d := loadBlock(nextPair[:]), loadBlock(nextPair[blockSize:])
	maskA, maskB := a.compare(c)|a.compare(d), b.compare(c)|b.compare(d)
	common = selectBlock(maskA, a, b)
	return common, a.xor(b).xor(common), c.xor(d).xor(common), maskA|maskB != 0
}
