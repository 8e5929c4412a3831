package compressor

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/testutil"
)

func skipYield() {}

func compress(data []byte) Stream {
	encoder := new(Encoder)
	defer encoder.Close()
	return encoder.Append(data, skipYield)
}

// generateText returns an event, random bytes, a repetition, or a part of the dictionary.
func generateText(random *rand.Rand) []byte {
	text := make([]byte, 1+random.IntN(1<<random.IntN(13)))
	switch random.IntN(4) {
	case 0:
		return sealtest.GenerateEvent(random.IntN(1e6))
	case 1:
		alphabetSize := 1 + random.IntN(256)
		for index := range text {
			text[index] = byte(random.IntN(alphabetSize))
		}
	case 2:
		return bytes.Repeat([]byte{byte(random.IntN(256)), '"', '0'}[:1+random.IntN(3)], len(text))
	default:
		copy(text, dictionary[random.IntN(len(dictionary)):])
	}
	return text
}

func TestEveryPrefixOfAStreamDecompresses(t *testing.T) {
	seedCount := uint64(300)
	if testing.Short() {
		seedCount = 30
	}
	for seed := range seedCount {
		random, encoder := rand.New(rand.NewPCG(seed, 0)), new(Encoder)
		var text []byte
		var streams []Stream
		for range 1 + random.IntN(6) {
			part := generateText(random)
			text, streams = append(text, part...), append(streams, encoder.Append(part, skipYield))
		}
		encoder.Close()
		for _, stream := range append(streams, NewStoredStream(text)) {
			budget := Budget{stream.ExpandedSize, stream.Cost}
			data, remainder, err := Decompress(append(stream.Encode(), 0xff, 0xff), &budget, skipYield)
			if err != nil || !bytes.Equal(data, text[:stream.ExpandedSize]) || len(remainder) != 2 || budget != (Budget{}) || len(stream.Encode()) != stream.Size() {
				t.Fatalf("seed %d: a stream of %d bytes gives %d, and leaves %d bytes and the budget %v: %v", seed, stream.ExpandedSize, len(data), len(remainder), budget, err)
			}
		}
	}
}

func TestInvalidStreamIsRefused(t *testing.T) {
	stream := compress(sealtest.GenerateEvent(1))
	encoded, budget := stream.Encode(), Budget{stream.ExpandedSize, stream.Cost}
	for name, test := range map[string]struct {
		input         []byte
		budget        Budget
		expectedError string
	}{
		"no header":       {nil, budget, "truncated"},
		"empty":           {[]byte{0, 0}, budget, "expand to 0"},
		"truncated":       {encoded[:len(encoded)-1], budget, "expected at most"},
		"too large":       {encoded, Budget{budget.ExpandedSize - 1, budget.Cost}, "expand to 1 to"},
		"too slow":        {encoded, Budget{budget.ExpandedSize, budget.Cost - 1}, "cost limit"},
		"size of 64 bits": {appendHeader(-1, -1), budget, "expected at most"},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, err := Decompress(test.input, &test.budget, skipYield)
			testutil.RequireErrorContains(t, err, test.expectedError)
		})
	}
}

// Saved records depend on every probability of the model, on every platform. Never update this hash.
func TestModelIsUnchanged(t *testing.T) {
	noise := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	text := bytes.Repeat(dictionary, 4)
	for index, value := range noise { // This changes values, lengths and delimiters.
		text[index*len(text)/len(noise)] = dictionary[int(value)*len(dictionary)/256]
	}
	decoded, _ := decodeBytes(noise, 1<<16, math.MaxInt, skipYield)
	testutil.RequireEqual(t, "hash", fmt.Sprintf("%.16x", sha256.Sum256(slices.Concat(compress(append(text, noise...)).Encode(), decoded))), "baa32e73a81f413a1cf97bd65c9a04dc")
}

func FuzzCompress(f *testing.F) {
	f.Add(sealtest.GenerateEvent(1))
	f.Add(compress(sealtest.GenerateEvent(1)).Encode())
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _, _ = Decompress(text, &Budget{1 << 16, 1 << 17}, skipYield)
		if data, _, err := Decompress(compress(text).Encode(), &Budget{math.MaxInt, math.MaxInt}, skipYield); len(text) > 0 && (err != nil || !bytes.Equal(data, text)) {
			t.Fatalf("%q decompresses to %q: %v", text, data, err)
		}
	})
}

func BenchmarkDecompress(b *testing.B) {
	var events []byte
	for index := range 200 {
		events = append(events, sealtest.GenerateEvent(index)...)
	}
	random := make([]byte, 1<<16)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for name, text := range map[string][]byte{"event": sealtest.GenerateEvent(1), "events": events, "random": random} {
		b.Run(name, func(b *testing.B) {
			encoded := compress(text).Encode()
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				_, _, _ = Decompress(encoded, &Budget{math.MaxInt, math.MaxInt}, skipYield)
			}
			b.ReportMetric(float64(len(encoded))/float64(len(text)), "ratio")
		})
	}
}
