package keystream

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/must"
)

func TestApplyAgreesWithStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	plaintext, expected := make([]byte, MaxSize), make([]byte, MaxSize)
	for size := 0; size <= MaxSize; size += 1 + size/500 {
		var key [32]byte
		must.Get(random.Read(key[:]))
		must.Get(random.Read(plaintext))
		cipher.NewCTR(must.Get(aes.NewCipher(key[:])), make([]byte, aes.BlockSize)).XORKeyStream(expected, plaintext)
		for _, offset := range []int{0, (MaxSize - size) / 2 &^ 15, (MaxSize - size) &^ 15} {
			separate, inPlace := make([]byte, size+1), bytes.Clone(plaintext[offset:][:size])
			Apply(&key, offset, separate, inPlace)
			Apply(&key, offset, inPlace, inPlace)
			if !bytes.Equal(inPlace, expected[offset:][:size]) || !bytes.Equal(separate, append(inPlace, 0)) {
				t.Fatalf("the result for %d bytes at offset %d differs from that of crypto/cipher", size, offset)
			}
		}
	}
}

func TestApplyRefusesToRepeatTheStream(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("input beyond MaxSize is accepted")
		}
	}()
	Apply(new([32]byte), MaxSize-16, make([]byte, 17), make([]byte, 17))
}

func BenchmarkApply(b *testing.B) {
	key, message := [32]byte{1}, make([]byte, 1122)
	b.Run("selected", func(b *testing.B) {
		for b.Loop() {
			Apply(&key, 0, message, message)
		}
	})
	b.Run("portable", func(b *testing.B) {
		for b.Loop() {
			applyPortable(key, 0, message, message)
		}
	})
}
