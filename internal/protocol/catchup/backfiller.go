package catchup

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	// chunkSize is the size of a response with full blocks.
	chunkSize = 700 << 10
	// maxLaneCount bounds the connections. At 250 ms and 0.5% loss, one carries less
	// than the chain grows.
	maxLaneCount = 8
	// maxPendingCount bounds the unanswered requests of one connection. At 56 MiB/s, a
	// response can thus take a third of a second without delaying any request.
	maxPendingCount = 4
	// maxChunkCount bounds the responses that are requested or wait for an earlier one.
	maxChunkCount = 2 * maxLaneCount * maxPendingCount
	// minHedgeDelay is the least time after which a request is repeated on another connection.
	minHedgeDelay = 500 * time.Millisecond
	// sectionLength is the number of blocks that are fetched again together if one is dropped.
	// Each repetition halves the rate, up to maxRateShift times.
	sectionLength = 8192
	maxRateShift  = 4
)

// Gap is an inclusive range of missing heights. It is empty if First exceeds Last.
type Gap struct {
	First, Last    uint64
	BytesPerSecond int
	// IsBlocked means that Keep would soon drop blocks. It defers the start of a transfer, or
	// of a repetition, and has no effect on one that is in progress.
	IsBlocked bool
}

// IsEmpty reports whether no height is missing.
func (g Gap) IsEmpty() bool { return g.First > g.Last }

// VerifiedBlock is a certified block with the position after it.
type VerifiedBlock struct {
	Block *ledger.Block
	Tip   ledger.Tip
}

// BackfillerOptions are the dependencies of a Backfiller.
type BackfillerOptions struct {
	Host node.Host
	// Seed selects the first replica, so that nodes spread over all of them.
	Seed uint64
	// ListResponsive is as in FetcherOptions. Such replicas are dialed first.
	ListResponsive func() []ledger.Server
	// GetGap must not block.
	GetGap func() Gap
	// Verify checks all of a block but the link to its predecessor, and returns the position after
	// it. Calls are concurrent and in any order, on the connections' goroutines.
	Verify func(block *ledger.Block) (ledger.Tip, error)
	// Keep checks that link and takes the block, or drops it for lack of memory. Calls are
	// sequential, and must not block.
	Keep func(block VerifiedBlock) error
}

// Backfiller fetches the blocks below a known tip in ascending order, from several replicas
// at once. No slow or silent replica delays it for long. It is safe for concurrent use.
//
// Requests have a fixed size, leave at a fixed rate, and go to the connections in turn. Neither
// the node's disk nor the time at which it reads a response, within maxPendingCount, changes them.
type Backfiller struct {
	options BackfillerOptions

	mutex sync.Mutex
	// lanes are in the order of their latest requests.
	lanes []*lane
	// startHeight is where the transfer of the present gap began, or 0 if there is none.
	// nextHeight is the first block that is in no chunk yet.
	startHeight, nextHeight uint64
	// lastHeight is the end of the gap at the latest Poll.
	lastHeight uint64
	// chunks are consecutive, end before nextHeight, and have not been passed to Keep.
	chunks    []*chunk
	limiter   *rate.Limiter
	rateShift int
	// requestTime is that of the latest request.
	requestTime time.Duration
	// redialTimes delays the next dial of each replica that has failed.
	redialTimes map[ledger.Server]time.Duration
}

// chunk is the blocks of one request.
type chunk struct {
	first, count uint64
	// pendingCount is the number of its unanswered requests, the latest of which left at requestTime.
	pendingCount int
	requestTime  time.Duration
	// blocks is nil until source has sent them.
	blocks []VerifiedBlock
	source *lane
}

// NewBackfiller returns an idle backfiller.
func NewBackfiller(options BackfillerOptions) *Backfiller {
	return &Backfiller{options: options, limiter: rate.NewLimiter(rate.Inf, maxLaneCount*chunkSize), redialTimes: map[ledger.Server]time.Duration{}}
}

// Poll sends the requests that are due to replicas of configuration, and reports whether a transfer
// is in progress. Requests and dials leave only from Poll, so their timing is the caller's schedule.
func (b *Backfiller) Poll(configuration *ledger.Configuration, key ed25519.PrivateKey) (isActive bool) {
	var responsive []ledger.Server
	if !b.options.GetGap().IsEmpty() {
		responsive = b.options.ListResponsive()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	gap, now := b.options.GetGap(), b.options.Host.Now()
	isFetching := b.updateTransfer(gap)
	b.lastHeight = gap.Last
	for _, l := range slices.Clone(b.lanes) {
		if !isFetching && now-b.requestTime >= minHedgeDelay {
			l.close(0)
		} else if len(l.pending) > 0 && now-l.waitTime > maxTimeout {
			l.close(redialDelay)
		}
	}
	if isFetching {
		chunkLength := min(max(chunkSize/ledger.MaxBlockSize(configuration.Parameters.GetAttemptCount()), 1), maxBatchLength)
		b.sendRequests(gap, uint64(chunkLength), now, func() *lane { return b.dialLane(configuration, key, responsive) })
	}
	return isFetching || len(b.lanes) > 0
}

// updateTransfer starts, repeats or ends the transfer of gap, and reports whether it goes on.
func (b *Backfiller) updateTransfer(gap Gap) bool {
	switch {
	case gap.IsEmpty() || b.startHeight == 0 && gap.IsBlocked:
		b.startHeight, b.chunks, b.rateShift = 0, nil, 0
		return false
	case b.startHeight == 0 || gap.First > b.lastHeight:
		b.startHeight, b.nextHeight, b.chunks = gap.First, gap.First, nil
	case len(b.chunks) == 0 && b.isRepetitionDue(gap):
		if gap.IsBlocked {
			return false
		}
		// The height of the first dropped block would show when the disk stalled.
		b.nextHeight = gap.First - (gap.First-b.startHeight)%sectionLength
		b.startHeight, b.rateShift = b.nextHeight, min(b.rateShift+1, maxRateShift)
	}
	return true
}

func (b *Backfiller) isAtSectionEnd() bool {
	return b.nextHeight > b.startHeight && (b.nextHeight-b.startHeight)%sectionLength == 0
}

// isRepetitionDue reports whether Keep has dropped a block, and all of a section has been requested.
func (b *Backfiller) isRepetitionDue(gap Gap) bool {
	expectedHeight := b.nextHeight
	if len(b.chunks) > 0 {
		expectedHeight = b.chunks[0].first
	}
	return gap.First < expectedHeight && (b.nextHeight > gap.Last || b.isAtSectionEnd())
}

// sendRequests spends the rate limit on failed and overdue chunks first, and then on new ones.
func (b *Backfiller) sendRequests(gap Gap, chunkLength uint64, now time.Duration, dialLane func() *lane) {
	limiterTime := time.Unix(0, 0).Add(now)
	b.limiter.SetLimitAt(limiterTime, rate.Limit(gap.BytesPerSecond>>b.rateShift))
	for index := 0; b.limiter.TokensAt(limiterTime) >= chunkSize && (index < len(b.chunks) || b.addChunk(gap, chunkLength)); index++ {
		c := b.chunks[index]
		if c.blocks != nil {
			continue
		}
		if l := b.selectLane(c, now, dialLane); l != nil {
			b.limiter.ReserveN(limiterTime, chunkSize)
			l.requestChunk(c, now)
		} else if c.pendingCount == 0 {
			return
		}
	}
}

// addChunk appends the next chunk of gap, or reports false if there is none to request now.
func (b *Backfiller) addChunk(gap Gap, chunkLength uint64) bool {
	if b.nextHeight > gap.Last || len(b.chunks) >= maxChunkCount || b.isRepetitionDue(gap) {
		return false
	}
	if b.isAtSectionEnd() {
		b.rateShift = max(b.rateShift-1, 0)
	}
	count := min(chunkLength, gap.Last+1-b.nextHeight, sectionLength-(b.nextHeight-b.startHeight)%sectionLength)
	b.chunks = append(b.chunks, &chunk{first: b.nextHeight, count: count})
	b.nextHeight += count
	return true
}

// selectLane returns the connection on which to request c now, or nil. A second request for a
// chunk goes only to an idle connection.
func (b *Backfiller) selectLane(c *chunk, now time.Duration, dialLane func() *lane) *lane {
	isHedge := c.pendingCount > 0
	if age := now - c.requestTime; isHedge && (age < minHedgeDelay || b.isRateLimited() || age < b.getHedgeDelay(c)) {
		return nil
	}
	if l := dialLane(); l != nil {
		return l
	}
	for _, l := range b.lanes {
		if l.canTakeRequest(now) && (!isHedge || len(l.pending) == 0 && now-c.requestTime >= 2*l.responseDuration) {
			return l
		}
	}
	return nil
}

// isRateLimited reports whether most connections have had an empty response last. A second copy
// of a chunk would then displace another member's first.
func (b *Backfiller) isRateLimited() bool {
	limitedCount := 0
	for _, l := range b.lanes {
		limitedCount += min(l.emptyCount, 1)
	}
	return 2*limitedCount > len(b.lanes)
}

// getHedgeDelay allows for the transfer of c over a long path, and doubles with each pending
// request. If a congested link delays a response, further copies delay all others. It takes the
// shortest round trip, because a replica can lengthen its own.
func (b *Backfiller) getHedgeDelay(c *chunk) time.Duration {
	var roundTrip time.Duration
	for _, l := range b.lanes {
		if measured := getRoundTrip(l.connection); measured > 0 {
			roundTrip = min(cmp.Or(roundTrip, measured), measured)
		}
	}
	return (minHedgeDelay + transferRoundTrips*roundTrip) << (c.pendingCount - 1)
}

// dialLane connects to a further replica, or returns nil if there is none.
func (b *Backfiller) dialLane(configuration *ledger.Configuration, key ed25519.PrivateKey, responsive []ledger.Server) *lane {
	if len(b.lanes) >= maxLaneCount {
		return nil
	}
	ids := configuration.ListReplicas()
	var candidates []ledger.Server
	for offset := range uint64(len(ids)) {
		replica, _ := configuration.GetServer(ids[(b.options.Seed%uint64(len(ids))+offset)%uint64(len(ids))])
		if b.options.Host.Now() >= b.redialTimes[replica] && !slices.ContainsFunc(b.lanes, func(l *lane) bool { return l.replica == replica }) {
			candidates = append(candidates, replica)
		}
	}
	if len(candidates) == 0 {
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

// addResponse takes the first blocks of c from source, and passes the leading chunks that have
// arrived to Keep. The caller holds the mutex.
func (b *Backfiller) addResponse(c *chunk, blocks []VerifiedBlock, source *lane) {
	index := slices.Index(b.chunks, c)
	if index < 0 || c.blocks != nil {
		return // A hedged request has delivered the chunk.
	}
	if count := uint64(len(blocks)); count < c.count {
		b.chunks = slices.Insert(b.chunks, index+1, &chunk{first: c.first + count, count: c.count - count})
		c.count = count
	}
	c.blocks, c.source = blocks[:c.count], source
	for len(b.chunks) > 0 && b.chunks[0].blocks != nil {
		leading := b.chunks[0]
		for _, block := range leading.blocks {
			if b.options.Keep(block) != nil {
				leading.blocks = nil
				leading.source.close(maxTimeout)
				return
			}
		}
		leading.blocks, b.chunks = nil, slices.Delete(b.chunks, 0, 1)
	}
}
