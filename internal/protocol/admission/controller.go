package admission

import (
	"cmp"
	"math"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// After a rise, a Controller tries the next lower gap after minProbeCount timely rounds. Each
	// attempt that fails doubles that number, up to maxProbeCount.
	minProbeCount, maxProbeCount = 2, 8
	// stableCount timely rounds without a gap end an overload, and what was learned from it.
	stableCount = 8
	// headroom is the factor by which the requested gap exceeds the measured need.
	headroom = 1.1
	// maxHealthyRatio is the factor by which the pipeline of a ledger with its usual capacity can be slower than usual.
	maxHealthyRatio = 1.25
	// minStalledRatio is the factor from which a slower pipeline is too distinct from the usual one to be noise.
	minStalledRatio = 1.6
	// minLeadDuration is the least time that members get from a header to a round that it adds.
	minLeadDuration = 500 * time.Millisecond
)

// Controller derives one worker's Request from the delays of the rounds. Its inputs are public,
// since every member sends the same parts and every table has the same size.
//
// It measures queues and not latency, so a ledger that is distant or has paused keeps its rate.
// The zero value requests every round.
type Controller struct {
	gap ledger.Gap
	// timelyCount rounds have been timely since gap last changed.
	timelyCount int
	// failedProbeCount decreases of gap have been followed by a rise in the present overload.
	failedProbeCount int
	isProbing        bool
	// jumpPipeline is 0, or the BlockTiming.Pipeline at which the present overload has last seemed to be over.
	jumpPipeline time.Duration
	// hasStalled means that a pipeline of the present overload has exceeded minStalledRatio times usualPipeline.
	hasStalled bool
	// collectDelay is the latest argument of RecordCollection.
	collectDelay time.Duration
	// block is the latest argument of RecordBlock.
	block BlockTiming
	// usualPipeline is the moving average of BlockTiming.Pipeline outside overloads.
	usualPipeline time.Duration
}

// BlockTiming describes the arrival of a block at a worker.
type BlockTiming struct {
	// PreviousRound is the used round before Round.
	Round, PreviousRound uint64
	// Delay is measured from the round's start, and Pipeline from the audit's verdict.
	Delay, Pipeline time.Duration
}

// GetGap returns the requested gap.
func (c *Controller) GetGap() ledger.Gap { return c.gap }

// GetRequest returns the request for an audit list that leaves at elapsed after its round's start.
func (c *Controller) GetRequest(p ledger.Parameters, elapsed time.Duration) Request {
	lead := elapsed + min(c.block.Pipeline, 2*p.RoundDuration) + max(p.RoundDuration*5/4, minLeadDuration)
	return Request{Gap: c.gap, LeadRounds: uint8(min((lead+p.RoundDuration-1)/p.RoundDuration, ledger.MaxNamedDistance))}
}

// GetMaxCollectDelay returns the highest argument of RecordCollection that is timely.
func GetMaxCollectDelay(p ledger.Parameters) time.Duration {
	return max(p.SubmissionDeadline*3/4, time.Duration(GetWindow(p.RoundDuration))*p.RoundDuration/10)
}

// IsTimely reports whether the latest argument of RecordCollection was timely.
func (c *Controller) IsTimely(p ledger.Parameters) bool {
	return c.collectDelay <= GetMaxCollectDelay(p)
}

// RecordCollection takes the time for which a worker has been busy receiving parts, from the start of
// a round until it had those of most members. The round is distance after the previous used one.
func (c *Controller) RecordCollection(p ledger.Parameters, distance uint64, delay time.Duration) {
	growth := delay - c.collectDelay
	c.collectDelay = delay
	switch {
	case delay > GetMaxCollectDelay(p) && growth > 0:
		c.raiseGap(p, distance, growth)
	case delay > GetMaxCollectDelay(p):
		c.timelyCount = 0
	case float64(distance) <= c.gap.GetRounds() || c.gap == 0:
		c.countTimelyRound()
	}
}

// RecordBlock takes the timing of the next block.
func (c *Controller) RecordBlock(p ledger.Parameters, block BlockTiming) {
	previous, distance := c.block, block.Round-block.PreviousRound
	c.block = block
	// From this delay on, the headers are about to miss the rounds that they should name.
	maxDelay := time.Duration(GetWindow(p.RoundDuration)) * p.RoundDuration * 2 / 3
	isQueued := previous.Round == block.PreviousRound && previous.Delay > max(maxDelay, time.Duration(distance)*p.RoundDuration)
	c.hasStalled = c.hasStalled || c.usualPipeline > 0 && float64(block.Pipeline) > minStalledRatio*float64(c.usualPipeline)
	switch {
	case c.hasStalled && block.Delay > maxDelay && block.Pipeline > 0 && c.isUsual(block.Pipeline):
		// The capacity has returned, and only the backlog of the stall delays this block.
		c.gap, c.timelyCount = 0, 0
	case isQueued && block.Delay >= previous.Delay:
		c.raiseGap(p, distance, block.Delay-previous.Delay)
	case isQueued:
		c.timelyCount = 0
	case block.Delay > maxDelay || block.Pipeline == 0 || !c.IsTimely(p):
	case c.gap == 0 && (c.timelyCount >= stableCount || c.usualPipeline == 0):
		c.usualPipeline = cmp.Or(c.usualPipeline, block.Pipeline)
		c.usualPipeline += (block.Pipeline - c.usualPipeline) / 8
	case c.gap > 0 && c.usualPipeline == 0 && c.jumpPipeline == 0 && block.Delay <= p.RoundDuration*2/3:
		// The worker started during the overload, so isUsual cannot hold. An early block replaces it, once.
		fallthrough
	case c.gap > 0 && c.isUsual(block.Pipeline):
		// Tables and votes move as fast as before the overload, so the capacity has probably returned.
		c.gap, c.timelyCount, c.jumpPipeline = 0, 0, block.Pipeline
	}
}

// isUsual reports whether pipeline is as short as before the overload, and clearly shorter than when that has last misled.
func (c *Controller) isUsual(pipeline time.Duration) bool {
	return float64(pipeline) <= maxHealthyRatio*float64(c.usualPipeline) && (c.jumpPipeline == 0 || maxHealthyRatio*float64(pipeline) < float64(c.jumpPipeline))
}

// RecordCongestion states that a round, which is distance after the previous used one, has shown
// a queue of unknown growth: between the servers, or at most members.
func (c *Controller) RecordCongestion(p ledger.Parameters, distance uint64) {
	c.raiseGap(p, distance, p.RoundDuration/2)
}

// raiseGap follows a late round that is distance after the previous used one, and has lengthened a queue by growth.
func (c *Controller) raiseGap(p ledger.Parameters, distance uint64, growth time.Duration) {
	triedRounds := min(float64(distance), c.gap.GetRounds())
	neededRounds := triedRounds + float64(growth)/float64(p.RoundDuration)
	// Rounds that share a processor end together, so one sample can be far too high. It at most doubles what has been tried.
	rounds := min(headroom*neededRounds, 2*triedRounds, ledger.MaxGap.GetRounds())
	gap := ledger.Gap(math.Ceil(2 * (rounds - 1)))
	if gap > c.gap && c.isProbing {
		c.failedProbeCount, c.isProbing = c.failedProbeCount+1, false
	}
	c.gap, c.timelyCount = max(c.gap, gap), 0
}

func (c *Controller) countTimelyRound() {
	c.timelyCount++
	switch {
	case c.gap > 0 && c.timelyCount >= min(minProbeCount<<min(c.failedProbeCount, maxProbeCount), maxProbeCount):
		c.gap, c.timelyCount, c.isProbing = c.gap*2/3, 0, true
	case c.gap == 0 && c.timelyCount >= stableCount:
		c.failedProbeCount, c.isProbing, c.jumpPipeline, c.hasStalled = 0, false, 0, false
	}
}
