package datagram

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// A peer chooses the geometry and the missing shards, and an error of the coder would end the process.
func TestEveryValidGeometryDecodes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for dataCount := 1; dataCount <= maxDataCount; dataCount++ {
		for parityCount := 1; parityCount <= min(maxParityCount, dataCount+2); parityCount++ {
			shardSize := shardAlignment
			if dataCount%31 == 1 && parityCount%15 <= 2 {
				shardSize = min(MaxSize-shardOverhead, maxBlockSize/dataCount/shardAlignment*shardAlignment)
			}
			g, expected := geometry{dataCount * shardSize, shardSize, parityCount}, make([]byte, dataCount*shardSize)
			if _, _ = random.Read(expected); !g.isValid() {
				t.Fatalf("geometry %v is invalid", g)
			}
			shards, _ := g.encodeShards(nil, expected, false)
			b := newBlock(g)
			for index := parityCount; index < len(shards); index++ {
				b.addShard(shard{geometry: g, index: index, data: shards[index]})
			}
			if !bytes.Equal(b.Decode(), expected) {
				t.Fatalf("a block with geometry %v decodes to other bytes", g)
			}
			b.Release()
		}
	}
}
