// Package multihash computes SHA-256 of many short messages. With AVX-512 it hashes 16 at once,
// which is about 1.7 times as fast as the SHA instructions, whose rounds wait for each other.
package multihash

import (
	"crypto/sha256"

	"meridian.example/meridian/internal/avx"
)

// MaxMessageSize is the largest message in bytes that the vector kernel takes.
const MaxMessageSize = 18*sha256.BlockSize - paddingSize

// paddingSize is the least padding of a message: one byte, and the length.
const paddingSize = 1 + 8

// SumMessages sets digests[i] to the SHA-256 of what appendMessage appends for index i. It writes a digest
// only after appendMessage has returned for that index and all lower ones. The messages
// must be public: they stay in reused memory, and their lengths decide the timing.
func SumMessages[Digest ~[sha256.Size]byte](digests []Digest, appendMessage func(buffer []byte, index int) []byte) {
	var buffer []byte
	for index := sumVector(digests, appendMessage); index < len(digests); index++ {
		buffer = appendMessage(buffer[:0], index)
		avx.ClearUpperBits()
		digests[index] = sha256.Sum256(buffer)
	}
}
