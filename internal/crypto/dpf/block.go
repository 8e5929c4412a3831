package dpf

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// blockSize is the size of a seed, an audit word and a tag.
const blockSize = aes.BlockSize

// block is a 128-bit string in a form that the compiler keeps in registers.
type block struct{ low, high uint64 }

func loadBlock(source []byte) block {
	return block{binary.LittleEndian.Uint64(source), binary.LittleEndian.Uint64(source[8:blockSize])}
}

func (b block) store(destination []byte) {
	binary.LittleEndian.PutUint64(destination, b.low)
	binary.LittleEndian.PutUint64(destination[8:blockSize], b.high)
}

func (b block) xor(other block) block {
	return block{b.low ^ other.low, b.high ^ other.high}
}

// selectBlock returns x if mask is all ones and y if mask is zero.
func selectBlock(mask uint64, x, y block) block {
	return block{x.low&mask | y.low&^mask, x.high&mask | y.high&^mask}
}

// getElement returns element index of an array of size-byte elements.
func getElement(array []byte, index, size int) []byte {
	return array[index*size:][:size:size]
}

// resizeBuffer returns size bytes of unspecified content. It reuses buffer, or else erases it.
func resizeBuffer(buffer []byte, size int) []byte {
	if cap(buffer) < size {
		eraseBuffers(buffer)
		return make([]byte, size)
	}
	return buffer[:size]
}

// eraseBuffers overwrites each buffer up to its capacity.
func eraseBuffers(buffers ...[]byte) {
	for _, buffer := range buffers {
		clear(buffer[:cap(buffer)])
	}
}

// newCipher returns AES under key, which must have 16 or 32 bytes.
func newCipher(key []byte) cipher.Block {
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	return blockCipher
}
