// Package pacing limits what public entry counts reveal about a member whose
// outage an observer knows. The outage moves the count twice: down while it
// lasts, and up when the backlog is sent. A [Pacer] spreads the backlog over a
// long interval, and every member's [DecoySource] adds a secret, slowly varying
// rate that masks both changes.
//
// Time is measured in rounds. The generator must be cryptographically strong.
// No type is safe for concurrent use. journal/count-leak.md explains the constants.
package pacing

import (
	"math"
	"math/rand/v2"
)

const (
	// MinOutageBlocks is the number of consecutive blocks without this member
	// that makes an outage. A failover or a quick restart misses fewer, and a
	// pause of the ledger produces no block at all.
	MinOutageBlocks = 30
	// assumedOutageBlocks is the outage of a member without a past that joins a ledger at
	// least this long. Its arrival is public, whether it is new or has lost its disk.
	assumedOutageBlocks = 600

	// Pacing lasts recoveryFactor rounds per missed block, at most maxRecoveryRounds.
	recoveryFactor    = 3
	maxRecoveryRounds = 3600
	// rateFactor is the release rate over the mean arrival rate since the outage began.
	rateFactor = 1.5
	// A backlog of n entries is released at smallBacklogRate/n a round or faster,
	// so that a few entries take a few rounds. This starts smallBacklogDelay rounds
	// after the outage, because a large backlog is small while clients begin to post it.
	smallBacklogRate  = 3.0
	smallBacklogDelay = 3
	// maxPacedRate is far above any allowance; a higher rate limits nothing.
	maxPacedRate = 32
)

// Recovery is the interval from the start of an outage to the end of its pacing.
// The outbox stores it, so that a restart does not release the backlog at once.
type Recovery struct {
	StartRound, EndRound uint64
}

// Pacer detects this member's own outages, and limits its writes after one.
type Pacer struct {
	generator *rand.Rand

	// height and round are the last observed tip. missedCount blocks up to it lacked
	// this member, which last took part in presentRound (0: never).
	height, round uint64
	presentRound  uint64
	missedCount   uint64

	stall stall
	// newMissedCount is the number of blocks less that of acceptances since the last
	// ObserveQueue. A late report of an acceptance makes it negative.
	newMissedCount int

	recovery       Recovery
	outageEndRound uint64
	releasedCount  int

	// draw is the uniform variate of drawRound.
	drawRound uint64
	draw      float64
}

// NewPacer returns the Pacer of a member whose ledger copy ends at the given
// height and round. With height 0 the member is new, or has lost its disk.
func NewPacer(generator *rand.Rand, height, round uint64, restored Recovery) *Pacer {
	return &Pacer{generator: generator, height: height, round: round, presentRound: round, stall: stall{startRound: round}, recovery: restored}
}

// ObserveChain reports the verified tip, and the recent rounds in which this
// member's share was accepted.
func (p *Pacer) ObserveChain(height, round uint64, acceptedRounds []uint64) {
	if height < p.height {
		return
	}
	presentCount, lastPresentRound := uint64(0), p.presentRound
	for _, accepted := range acceptedRounds {
		if accepted > p.presentRound && accepted <= round {
			presentCount++
			lastPresentRound = max(lastPresentRound, accepted)
		}
	}
	p.missedCount += height - p.height
	p.missedCount -= min(p.missedCount, presentCount)
	p.newMissedCount += int(height-p.height) - int(presentCount)
	p.height, p.round = height, round

	if p.missedCount >= MinOutageBlocks && p.presentRound > 0 {
		p.extendRecovery(p.presentRound, 0, p.missedCount)
	}
	if p.missedCount >= assumedOutageBlocks && p.presentRound == 0 {
		// The outage ends at the tip, which moves during catch-up.
		p.recovery = Recovery{}
		p.extendRecovery(round-min(round, assumedOutageBlocks), 0, assumedOutageBlocks)
	}
	if presentCount > 0 {
		p.presentRound, p.missedCount = lastPresentRound, 0
	}
}

// extendRecovery paces the member after an outage of roundCount rounds that has lasted from
// startRound to the tip, and in which releasedCount entries were saved.
func (p *Pacer) extendRecovery(startRound uint64, releasedCount int, roundCount uint64) {
	if startRound >= p.recovery.EndRound {
		p.recovery.StartRound, p.releasedCount = startRound, releasedCount
	}
	p.outageEndRound = p.round
	p.recovery.EndRound = max(p.recovery.EndRound, p.round+min(recoveryFactor*roundCount, maxRecoveryRounds))
}

// CountRelease reports that the block of round holds one of this member's entries.
func (p *Pacer) CountRelease(round uint64) {
	p.stall.countRelease(round)
	if p.isPaced(round) {
		p.releasedCount++
	}
}

// GetLimit returns the number of entries that may be sent in round, of the
// queuedCount that are not certified; outside a recovery, all of them. The limit
// is Poisson distributed, since a regular release would be a detectable pattern.
// All calls for one round use the same random draw.
func (p *Pacer) GetLimit(round uint64, queuedCount int) int {
	if queuedCount == 0 || !p.isPaced(round) {
		return queuedCount
	}
	// Entries that arrive after the outage count as backlog too: while the
	// member's process is down, the backlog is in its clients.
	arrivalCount := float64(p.releasedCount + queuedCount)
	rate := max(
		rateFactor*arrivalCount/float64(round-p.recovery.StartRound),
		float64(queuedCount)/float64(p.recovery.EndRound-round),
	)
	if round > p.outageEndRound+smallBacklogDelay {
		rate = max(rate, smallBacklogRate/arrivalCount)
	}
	if rate > maxPacedRate {
		return queuedCount
	}
	if p.drawRound != round {
		p.drawRound, p.draw = round, p.generator.Float64()
	}
	return min(queuedCount, computePoissonQuantile(rate, p.draw))
}

// GetRecovery returns the current or last recovery interval.
func (p *Pacer) GetRecovery() Recovery {
	return p.recovery
}

func (p *Pacer) isPaced(round uint64) bool {
	return p.recovery.StartRound < round && round < p.recovery.EndRound
}

// computePoissonQuantile inverts the distribution function of a Poisson variable
// whose mean is at most 500. A uniform probability in [0, 1) yields a sample.
func computePoissonQuantile(mean, probability float64) int {
	count := 0
	for mass := math.Exp(-mean); probability >= mass && mass > 0; {
		probability -= mass
		count++
		mass *= mean / float64(count)
	}
	return count
}
