package catchup

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	// chunkSize is the intended size of one response, and maxChunkCount bounds the
	// responses that are requested or wait for an earlier one.
	chunkSize     = 560 << 10
	maxChunkCount = 10
	// maxLaneCount bounds the connections. At 250 ms and 0.5% loss, one carries less
	// than the chain grows.
	maxLaneCount = 8
	// The first missing chunk is requested again on an idle connection after twice that
	// connection's latest response time, but at least minHedgeDelay, and on a new connection
	// after dialHedgeDelay.
	minHedgeDelay  = 100 * time.Millisecond
	dialHedgeDelay = 500 * time.Millisecond
)

// Gap is an inclusive range of missing heights. It is empty if First exceeds Last.
type Gap struct {
	First, Last uint64
	// BytesPerSecond limits the transfer. No request leaves while it is 0.
	BytesPerSecond int
}

// IsEmpty reports whether no height is missing.
func (g Gap) IsEmpty() bool { return g.First > g.Last }

// BackfillerOptions are the dependencies of a Backfiller.
type BackfillerOptions struct {
	Host node.Host
	// Seed selects the first replica, so that nodes spread over all of them.
	Seed uint64
	// ListResponsive is as in FetcherOptions. Such replicas are dialed first.
	ListResponsive func() []ledger.Server
	// GetGap must not block.
	GetGap func() Gap
	// Apply verifies a block and keeps it. Calls are sequential, on a connection's goroutine.
	Apply func(block *ledger.Block) error
}

// Backfiller fetches the blocks below a known tip in ascending order, from several replicas
// at once. No slow or silent replica delays it for long. It is safe for concurrent use.
type Backfiller struct {
	options BackfillerOptions

	mutex sync.Mutex
	lanes []*lane
	// chunks are consecutive, and start at the gap's first height or below.
	chunks     []*chunk
	isApplying bool
	// blockSize is the mean size of the blocks in the latest applied chunk, or 0.
	blockSize int
	limiter   *rate.Limiter
	// redialTimes delays the next dial of each replica that has failed.
	redialTimes map[ledger.Server]time.Duration
}

// chunk is the blocks of one request.
type chunk struct {
	first, count uint64
	// requestTime is that of the latest request.
	requestTime time.Duration
	// blocks is nil until source has sent at least one, and at most count.
	blocks []aliasedBytes
	source *lane
}

// NewBackfiller returns an idle backfiller.
func NewBackfiller(options BackfillerOptions) *Backfiller {
	return &Backfiller{options: options, limiter: rate.NewLimiter(rate.Inf, maxChunkCount*chunkSize), redialTimes: map[ledger.Server]time.Duration{}}
}

// Poll sends the requests that are due to replicas of configuration, and reports whether a gap
// remains. Requests and dials leave only from Poll, so their timing is the caller's schedule.
func (b *Backfiller) Poll(configuration *ledger.Configuration, key ed25519.PrivateKey) (hasGap bool) {
	var responsive []ledger.Server
	if !b.options.GetGap().IsEmpty() {
		responsive = b.options.ListResponsive()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	gap, now := b.options.GetGap(), b.options.Host.Now()
	for _, l := range slices.Clone(b.lanes) {
		if gap.IsEmpty() {
			l.close(0)
		} else if l.chunk != nil && now-l.requestTime > maxTimeout {
			l.close(redialDelay)
		}
	}
	b.planChunks(gap, ledger.MaxBlockSize(configuration.Parameters.GetAttemptCount()))
	if gap.IsEmpty() || gap.BytesPerSecond == 0 {
		return !gap.IsEmpty()
	}
	limiterTime := time.Unix(0, 0).Add(now)
	b.limiter.SetLimitAt(limiterTime, rate.Limit(gap.BytesPerSecond))
	missing := slices.DeleteFunc(slices.Clone(b.chunks), func(c *chunk) bool { return c.blocks != nil })
	for index, c := range missing {
		isRequested := slices.ContainsFunc(b.lanes, func(l *lane) bool { return l.chunk == c })
		if isRequested && index > 0 || b.limiter.TokensAt(limiterTime) < chunkSize {
			continue
		}
		l := b.findIdleLane(now)
		if isRequested && now-c.requestTime < l.getHedgeDelay() {
			continue
		}
		if l == nil {
			l = b.dialLane(configuration, key, responsive)
		}
		if l != nil {
			b.limiter.ReserveN(limiterTime, chunkSize)
			l.requestChunk(c, now)
		}
	}
	return true
}

// planChunks makes b.chunks cover the start of gap.
func (b *Backfiller) planChunks(gap Gap, defaultBlockSize int) {
	b.chunks = slices.DeleteFunc(b.chunks, func(c *chunk) bool { return gap.IsEmpty() || c.first+c.count <= gap.First })
	if len(b.chunks) > 0 && b.chunks[0].first > gap.First {
		// Apply has not kept some blocks.
		b.chunks = nil
	}
	if b.blockSize == 0 {
		b.blockSize = defaultBlockSize
	}
	next := gap.First
	if count := len(b.chunks); count > 0 {
		next = b.chunks[count-1].first + b.chunks[count-1].count
	}
	for next <= gap.Last && len(b.chunks) < maxChunkCount {
		count := min(uint64(min(max(chunkSize/b.blockSize, 1), maxBatchLength)), gap.Last+1-next)
		b.chunks = append(b.chunks, &chunk{first: next, count: count})
		next += count
	}
}

// findIdleLane returns the fastest connection that can take a request, or nil.
func (b *Backfiller) findIdleLane(now time.Duration) (best *lane) {
	for _, l := range b.lanes {
		if l.chunk == nil && now >= l.resumeTime && (best == nil || l.responseDuration < best.responseDuration) {
			best = l
		}
	}
	return best
}

// dialLane connects to a further replica, or returns nil if there is none.
func (b *Backfiller) dialLane(configuration *ledger.Configuration, key ed25519.PrivateKey, responsive []ledger.Server) *lane {
	ids := configuration.ListReplicas()
	var candidates []ledger.Server
	for offset := range uint64(len(ids)) {
		replica, _ := configuration.GetServer(ids[(b.options.Seed%uint64(len(ids))+offset)%uint64(len(ids))])
		if b.options.Host.Now() >= b.redialTimes[replica] && !slices.ContainsFunc(b.lanes, func(l *lane) bool { return l.replica == replica }) {
			candidates = append(candidates, replica)
		}
	}
	if len(candidates) == 0 || len(b.lanes) >= maxLaneCount {
		return nil
	}
	// A replica that has failed comes after every one that has not, so all get their turn.
	getRank := func(replica ledger.Server) time.Duration {
		if redialTime := b.redialTimes[replica]; redialTime > 0 || !slices.Contains(responsive, replica) {
			return redialTime
		}
		return -1
	}
	l := &lane{backfiller: b, replica: slices.MinFunc(candidates, func(x, y ledger.Server) int { return cmp.Compare(getRank(x), getRank(y)) })}
	l.connection = b.options.Host.Dial(node.Endpoint{Address: l.replica.Address, LocalKey: key, RemoteKey: l.replica.PublicKey}, l)
	b.lanes = append(b.lanes, l)
	return l
}

// applyChunks applies the leading chunks that have arrived, unless another call does. The
// caller holds the mutex, which is released during verification.
func (b *Backfiller) applyChunks() {
	for !b.isApplying && len(b.chunks) > 0 && b.chunks[0].blocks != nil {
		c := b.chunks[0]
		b.isApplying = true
		b.mutex.Unlock()
		size, err := b.applyBlocks(c)
		b.mutex.Lock()
		blockCount := len(c.blocks)
		b.isApplying, c.blocks = false, nil
		if err != nil {
			c.source.close(maxTimeout)
			continue
		}
		b.blockSize = size / blockCount
		c.first, c.count = c.first+uint64(blockCount), c.count-uint64(blockCount)
		if c.count == 0 {
			b.chunks = slices.DeleteFunc(b.chunks, func(other *chunk) bool { return other == c })
		}
	}
}

func (b *Backfiller) applyBlocks(c *chunk) (size int, err error) {
	for index, encoded := range c.blocks {
		block := new(ledger.Block)
		if err := block.UnmarshalBinaryNoCopy(encoded.data); err != nil {
			return 0, err
		}
		if expected := c.first + uint64(index); block.Header.Height != expected {
			return 0, fmt.Errorf("block has height %d, expected %d", block.Header.Height, expected)
		}
		if err := b.options.Apply(block); err != nil {
			return 0, err
		}
		size += len(encoded.data)
	}
	return size, nil
}
