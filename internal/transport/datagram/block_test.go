package datagram

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/node"
)

func checkRepair(t *testing.T, g geometry, random *rand.Rand) {
	data := make([]byte, g.size)
	_, _ = rand.NewChaCha8([32]byte{byte(g.size)}).Read(data)
	headSize := random.IntN(min(g.size, 3*g.shardSize) + 1)
	shards, buffer := g.encodeShards(data[:headSize], data[headSize:], random.IntN(2) == 0)
	defer node.ReleaseBuffer(buffer)
	b := newBlock(g)
	defer b.Release()
	for _, index := range random.Perm(len(shards))[:g.countDataShards()] {
		b.addShard(shard{index: index, data: shards[index]})
	}
	if !b.isComplete() || !bytes.Equal(b.Decode(), data) {
		t.Fatalf("a block of %+v differs after the loss of %d shards", g, g.parityCount)
	}
}

// A peer selects the geometry, and the coder's errors are panics.
func TestEveryValidGeometryIsRepaired(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for dataCount := 1; dataCount <= maxDataCount; dataCount++ {
		for parityCount := 1; parityCount <= maxParityCount; parityCount++ {
			if g := (geometry{dataCount*shardAlignment - random.IntN(shardAlignment), shardAlignment, parityCount}); g.isValid() {
				checkRepair(t, g, random)
			}
		}
	}
}

func TestSelectedGeometryIsValidAndFitsTheDatagram(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for index := range 200_000 {
		size, datagramSize := 1+random.IntN(1<<random.IntN(27)), MinSize+random.IntN(MaxSize-MinSize+1)>>random.IntN(8)
		g := selectGeometry(size, datagramSize, random.Float64()*random.Float64()/4)
		if !g.isValid() || g.size > size || g.shardSize+shardOverhead > datagramSize {
			t.Fatalf("%d bytes in datagrams of %d give %+v", size, datagramSize, g)
		}
		if index < 100 {
			checkRepair(t, g, random)
		}
	}
}
