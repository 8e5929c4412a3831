package dpf

import (
	"crypto/cipher"
	"encoding/binary"
)

// expandPortable expands seeds with the standard library. Seal is its only parallel
// AES mode that takes a new counter without an allocation; the tags are discarded.
func expandPortable(e *expansion) {
	gcm, err := cipher.NewGCMWithNonceSize(newCipher(e.key[:]), blockSize)
	if err != nil {
		panic(err)
	}
	for index, control := range e.controls {
		pair, cell := getElement(e.pairs, index, pairSize), getElement(e.cells, index, CellSize)
		first, second := pair[:blockSize], pair[blockSize:]
		sum := gcm.Seal(e.scratch[:0], first, cell, nil)
		sum = gcm.Seal(sum[:0], second, sum[:CellSize], nil)
		low, high := e.corrections.getSums(control)
		storeSum((*Cell)(cell), (*Cell)(sum), low, high, loadBlock(first).xor(loadBlock(second)))
	}
}

// storeSum sets each block of cell to the XOR of seedSum and that block of a, b and c.
func storeSum(cell, a, b, c *Cell, seedSum block) {
	storeWord := func(offset int, word uint64) {
		order, end := binary.LittleEndian, offset+8
		order.PutUint64(cell[offset:end:end], word^order.Uint64(a[offset:end:end])^order.Uint64(b[offset:end:end])^order.Uint64(c[offset:end:end]))
	}
	for offset := 0; offset <= CellSize-blockSize; offset += blockSize {
		storeWord(offset, seedSum.low)
		storeWord(offset+8, seedSum.high)
	}
}

// hashPortable hashes seeds with the standard library.
func hashPortable(e *expansion) {
	blockCipher, scratch := newCipher(e.key[:]), e.scratch[:blockSize]
	for index := range len(e.pairs) / pairSize {
		pair, hash := getElement(e.pairs, index, pairSize), getElement(e.hashes, index, blockSize)
		first, second, tweak := loadBlock(pair), loadBlock(pair[blockSize:]), loadBlock(hash)
		first.xor(tweak).store(scratch)
		second.xor(tweak).store(hash)
		blockCipher.Encrypt(scratch, scratch)
		blockCipher.Encrypt(hash, hash)
		loadBlock(hash).xor(loadBlock(scratch)).xor(first).xor(second).store(hash)
	}
}
