package datagram

import (
	"fmt"
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// shardSize is a multiple of 64, as the code requires.
	shardSize         = 1408
	maxDataShardCount = 224
	// MaxMessageSize is the largest message. A sender splits a larger one.
	MaxMessageSize = maxDataShardCount * shardSize
)

func countDataShards(size int) int { return (size + shardSize - 1) / shardSize }

// countParityShards returns a count with which at most 1 in 5,000 messages needs a repair at an
// independent loss of 0.5%.
func countParityShards(dataCount int) int { return 3 + dataCount/40 }

// coders holds a function that returns the coder for each number of data shards.
var coders = func() (coders [maxDataShardCount + 1]func() reedsolomon.Encoder) {
	for dataCount := range coders {
		coders[dataCount] = sync.OnceValue(func() reedsolomon.Encoder {
			// The FFT code inverts no matrix. A cache of loss patterns would let a peer fill the memory.
			coder, err := reedsolomon.New(dataCount, countParityShards(dataCount), reedsolomon.WithLeopardGF(true), reedsolomon.WithInversionCache(false))
			if err != nil {
				panic(fmt.Sprintf("create the coder for %d data shards: %v", dataCount, err))
			}
			return coder
		})
	}
	return coders
}()

// shards is the data of a message, padded to whole shards, followed by its parity.
type shards struct {
	size   int
	buffer []byte
}

func newShards(size int) shards {
	dataCount := countDataShards(size)
	return shards{size, make([]byte, (dataCount+countParityShards(dataCount))*shardSize)}
}

func (s shards) getCount() int             { return len(s.buffer) / shardSize }
func (s shards) getShard(index int) []byte { return s.buffer[index*shardSize:][:shardSize:shardSize] }

func (s shards) listShards() [][]byte {
	list := make([][]byte, s.getCount())
	for index := range list {
		list[index] = s.getShard(index)
	}
	return list
}

// reconstructData fills in the data shards that present lacks. It needs as many shards as there are data shards.
func (s shards) reconstructData(present shardSet) ([]byte, error) {
	dataCount, list, isComplete := countDataShards(s.size), s.listShards(), true
	for index := range list {
		if !present.contains(index) {
			list[index], isComplete = list[index][:0], isComplete && index >= dataCount
		}
	}
	if isComplete {
		return s.buffer[:s.size], nil
	}
	// The coder writes each missing shard into the capacity of its empty slice.
	return s.buffer[:s.size], coders[dataCount]().ReconstructData(list)
}

// Message is an encoded message. It is immutable, so any number of sessions can send it.
type Message struct{ shards }

// EncodeMessage copies data, which has 1 to [MaxMessageSize] bytes, and computes its parity.
func EncodeMessage(data []byte) (*Message, error) {
	if len(data) < 1 || len(data) > MaxMessageSize {
		return nil, fmt.Errorf("message has %d bytes, expected 1 to %d", len(data), MaxMessageSize)
	}
	m := &Message{newShards(len(data))}
	copy(m.buffer, data)
	return m, coders[countDataShards(len(data))]().Encode(m.listShards())
}

// shardSet is a set of shard indices.
type shardSet [4]uint64

func (s *shardSet) add(index int)           { s[index/64] |= 1 << (index % 64) }
func (s *shardSet) contains(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

func (s *shardSet) countShards() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}
