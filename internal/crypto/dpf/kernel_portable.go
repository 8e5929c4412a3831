package dpf

import (
	"crypto/cipher"
	"crypto/subtle"
)

// expandPortable implements expansion with the standard library's AES.
func expandPortable(e *expansion) {
	for index := range len(e.pairs) / pairSize {
		pair := getElement(e.pairs, index, pairSize)
		first, second := newCipher(pair[:blockSize]), newCipher(pair[blockSize:])
		hash := getElement(e.hashes, index, blockSize)
		first.Encrypt(e.scratch[:], hash)
		second.Encrypt(hash, hash)
		loadBlock(hash).xor(loadBlock(e.scratch[:])).store(hash)
		if e.cells == nil {
			continue
		}
		cell := getElement(e.cells, index, CellSize)
		cipher.NewCTR(first, e.counter[:]).XORKeyStream(cell, cell)
		cipher.NewCTR(second, e.counter[:]).XORKeyStream(cell, cell)
		low, high := e.corrections.getSums(e.controls[index])
		xorCellsPortable((*Cell)(cell), low, high)
	}
}

func xorCellsPortable(cell, low, high *Cell) {
	subtle.XORBytes(cell[:], cell[:], low[:])
	subtle.XORBytes(cell[:], cell[:], high[:])
}
