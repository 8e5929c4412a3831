package multihash

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/must"
)

func TestSumMessagesAgreesWithStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, data := rand.New(source), make([]byte, 2*MaxMessageSize)
	must.Get(source.Read(data))
	// The last count has every length once, also those above MaxMessageSize.
	for _, count := range []int{0, 1, 7, 8, 15, 16, 17, 24, 100, MaxMessageSize + 70} {
		messages, digests := make([][]byte, count), make([][sha256.Size]byte, count)
		for index, size := range random.Perm(MaxMessageSize + 70)[:count] {
			messages[index] = data[random.IntN(len(data)-size):][:size]
		}
		SumMessages(digests, func(buffer []byte, index int) []byte { return append(buffer, messages[index]...) })
		for index, message := range messages {
			if digests[index] != sha256.Sum256(message) {
				t.Fatalf("digest %d of %d, of %d bytes, differs from that of crypto/sha256", index, count, len(message))
			}
		}
	}
}

func BenchmarkSum160Entries(b *testing.B) {
	message, digests := make([]byte, 1097), make([][sha256.Size]byte, 160)
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			SumMessages(digests, func(buffer []byte, _ int) []byte { return append(buffer, message...) })
		}
	})
	b.Run("separately", func(b *testing.B) {
		for b.Loop() {
			for index := range digests {
				digests[index] = sha256.Sum256(message)
			}
		}
	})
}
