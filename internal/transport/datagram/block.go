package datagram

import (
	"math"
	"slices"

	"github.com/klauspost/reedsolomon"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
)

const (
	// shardAlignment divides every shard size, as the code requires.
	shardAlignment = 64
	// The code has at most 256 shards.
	maxDataCount, maxParityCount = 224, 32
	maxBlockSize                 = 1 << 20
	// A block has about preferredDataCount data shards if datagrams can be larger than preferredShardSize.
	// Fewer would need a larger share of parity, and more would cost more packets.
	preferredDataCount, preferredShardSize = 40, 2048
	// The parity assumes a loss between minAssumedLoss and maxRandomLoss.
	minAssumedLoss = 0.005
)

// geometry is the division of a block, which is a part of one frame, into shards.
type geometry struct{ size, shardSize, parityCount int }

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// selectGeometry returns the next block of a frame with remainingSize bytes. If datagrams are lost
// independently with lossFraction, about one block in 10,000 needs a repair.
func selectGeometry(remainingSize, datagramSize int, lossFraction float64) geometry {
	maxShardSize := (datagramSize - shardOverhead) / shardAlignment * shardAlignment
	size := divideUp(remainingSize, divideUp(remainingSize, min(maxBlockSize, maxDataCount*maxShardSize)))
	dataCount := divideUp(size, min(max(size/preferredDataCount, preferredShardSize), maxShardSize))
	meanLossCount := float64(dataCount) * min(max(lossFraction, minAssumedLoss), maxRandomLoss)
	parityCount := int(math.Ceil(meanLossCount + 3.7*math.Sqrt(meanLossCount) + 1))
	return geometry{size, divideUp(size, dataCount*shardAlignment) * shardAlignment, parityCount}
}

func (g geometry) countDataShards() int { return divideUp(g.size, g.shardSize) }
func (g geometry) countShards() int     { return g.countDataShards() + g.parityCount }

func (g geometry) isValid() bool {
	return g.shardSize%shardAlignment == 0 && g.shardSize <= MaxSize && 1 <= g.size && g.size <= maxBlockSize &&
		g.countDataShards() <= maxDataCount && 1 <= g.parityCount && g.parityCount <= min(maxParityCount, g.countDataShards()+2)
}

// newCoder returns an FFT code, which inverts no matrix. One goroutine may use it.
func (g geometry) newCoder() reedsolomon.Encoder {
	return must.Get(reedsolomon.New(g.countDataShards(), g.parityCount, reedsolomon.WithLeopardGF(true),
		reedsolomon.WithInversionCache(false), reedsolomon.WithWorkAllocator(&workAllocator{shardSize: g.shardSize})))
}

// workAllocator erases the coder's temporary copies of a frame. The coder requests 32 KiB for each
// shard and uses only shardSize bytes, so the unused parts overlap. A repair would otherwise take 8 MiB.
type workAllocator struct {
	shardSize int
	buffer    []byte
}

// Get implements reedsolomon.WorkAllocator.
func (a *workAllocator) Get(count, size int) [][]byte {
	a.buffer = node.AcquireBuffer(count*a.shardSize + size)
	work := make([][]byte, count)
	for index := range work {
		work[index] = a.buffer[index*a.shardSize:][:size]
	}
	return work
}

// Put implements reedsolomon.WorkAllocator.
func (a *workAllocator) Put([][]byte) { node.ReleaseBuffer(a.buffer) }

// encodeShards returns the shards of the block whose bytes are head and then body. If canReferToBody,
// those that lie within body are slices of it. All others are in buffer, a node buffer.
func (g geometry) encodeShards(head, body []byte, canReferToBody bool) (shards [][]byte, buffer []byte) {
	shards, copiedCount := make([][]byte, g.countShards()), g.countShards()
	for index := divideUp(len(head), g.shardSize); canReferToBody && (index+1)*g.shardSize <= g.size; index++ {
		shards[index] = body[index*g.shardSize-len(head):][:g.shardSize]
		copiedCount--
	}
	buffer = node.AcquireBuffer(copiedCount * g.shardSize)
	unused := buffer
	for index := range shards {
		if shards[index] != nil {
			continue
		}
		shards[index], unused = unused[:g.shardSize], unused[g.shardSize:]
		if offset := index * g.shardSize; offset < g.size {
			headCount := copy(shards[index], head[min(offset, len(head)):])
			copy(shards[index][headCount:], body[max(offset-len(head), 0):])
		}
	}
	must.Succeed(g.newCoder().Encode(shards))
	return shards, buffer
}

// Block is a received part of the stream of frames.
type Block struct {
	geometry
	// buffer is a node buffer with all shards. Those that isPresent lacks are zeros.
	buffer       []byte
	isPresent    [maxDataCount + maxParityCount]bool
	presentCount int
}

func newBlock(g geometry) *Block {
	return &Block{geometry: g, buffer: node.AcquireBuffer(g.countShards() * g.shardSize)}
}

func (b *Block) isComplete() bool { return b.presentCount >= b.countDataShards() }

func (b *Block) addShard(s shard) {
	if !b.isComplete() && !b.isPresent[s.index] {
		b.isPresent[s.index] = true
		b.presentCount++
		copy(b.buffer[s.index*b.shardSize:], s.data)
	}
}

// Decode returns the block's bytes, which are valid until Release. It uses no state of the session.
func (b *Block) Decode() []byte {
	if slices.Contains(b.isPresent[:b.countDataShards()], false) {
		shards := slices.Collect(slices.Chunk(b.buffer, b.shardSize))
		for index := range shards {
			if !b.isPresent[index] {
				shards[index] = shards[index][:0] // The coder fills the capacity.
			}
		}
		must.Succeed(b.newCoder().ReconstructData(shards))
	}
	return b.buffer[:b.size]
}

// Release erases the block.
func (b *Block) Release() { node.ReleaseBuffer(b.buffer) }
