package dpf

import "crypto/cipher"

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
	}
}

func addMaskedPortable(sum, rows, masks []byte) {
	for offset := 0; offset < len(sum); offset += pairSize {
		first, second := loadBlock(sum[offset:]), loadBlock(sum[offset+blockSize:])
		for row, maskByte := range masks {
			pair, mask := (*[pairSize]byte)(rows[row*len(sum)+offset:]), uint64(int8(maskByte))
			first, second = first.xor(selectBlock(mask, loadBlock(pair[:]), block{})), second.xor(selectBlock(mask, loadBlock(pair[blockSize:]), block{}))
		}
		storePair(sum[offset:], first, second)
	}
}
