// Package keystream is AES-256-CTR for a short message with its own key. A block has hundreds of
// those, and crypto/cipher spends more on allocating each key schedule than on the message.
package keystream

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"

	"meridian.example/meridian/internal/must"
)

// MaxSize is the length of a key's stream in bytes.
const MaxSize = 256 * aes.BlockSize

// Apply sets output to input XOR the stream of key from the byte offset on, which is a multiple of
// 16. The counter of the stream starts at 0. output and input overlap entirely or not at all.
func Apply(key *[32]byte, offset int, output, input []byte) {
	if offset%aes.BlockSize != 0 || offset < 0 || offset+len(input) > MaxSize || len(output) < len(input) {
		panic(fmt.Sprintf("keystream: offset is %d, input has %d bytes and output %d; the stream has %d", offset, len(input), len(output), MaxSize))
	}
	if !applyVector(key, offset, output, input) {
		applyPortable(*key, offset, output, input)
	}
}

func applyPortable(key [32]byte, offset int, output, input []byte) {
	counter := [aes.BlockSize]byte{aes.BlockSize - 1: byte(offset / aes.BlockSize)}
	cipher.NewCTR(must.Get(aes.NewCipher(key[:])), counter[:]).XORKeyStream(output, input)
}
