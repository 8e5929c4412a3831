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
type Recovery struct {
	_                    struct{} `cbor:",toarray"`
	StartRound, EndRound uint64
}

// State is what a Pacer has concluded from the blocks up to Height. A Pacer that resumes
// from it counts all later blocks as missed, so a restart is an outage like any other,
// and an outdated State overestimates that outage. The zero value is a member without a
// past. The fields are part of the outbox format.
type State struct {
	_ struct{} `cbor:",toarray"`
	// Height and Round are the last observed tip. MissedCount blocks up to it lacked
	// this member, which last took part in PresentRound (0: never).
	Height, Round uint64
	PresentRound  uint64
	MissedCount   uint64

	Stall Stall

	// Recovery is the current or last one. Its outage ended in OutageEndRound, and
	// ReleasedCount entries have been saved during it.
	Recovery       Recovery
	OutageEndRound uint64
	ReleasedCount  int
}

// Pacer detects this member's own outages, and limits its writes after one.
type Pacer struct {
	generator *rand.Rand
	state     State

	// draw is the uniform variate of drawRound.
	drawRound uint64
	draw      float64
}

// NewPacer returns a Pacer that resumes from state.
func NewPacer(generator *rand.Rand, state State) *Pacer {
	return &Pacer{generator: generator, state: state}
}

// ObserveChain reports the verified tip, and the recent rounds in which this
// member's share was accepted. drainSpeed is the rounds of backlog that the other
// members release per block, or 0 if nothing limits them.
func (p *Pacer) ObserveChain(height, round uint64, acceptedRounds []uint64, drainSpeed float64) {
	s := &p.state
	if height < s.Height {
		return
	}
	presentCount, lastPresentRound := uint64(0), s.PresentRound
	for _, accepted := range acceptedRounds {
		if accepted > s.PresentRound && accepted <= round {
			presentCount++
			lastPresentRound = max(lastPresentRound, accepted)
		}
	}
	s.MissedCount += height - s.Height
	s.MissedCount -= min(s.MissedCount, presentCount)
	s.Stall.countMissedBlocks(int(height-s.Height)-int(presentCount), drainSpeed)
	s.Height, s.Round = height, round

	if s.MissedCount >= MinOutageBlocks && s.PresentRound > 0 {
		s.extendRecovery(s.PresentRound, 0, s.MissedCount)
	}
	if s.MissedCount >= assumedOutageBlocks && s.PresentRound == 0 {
		// The outage ends at the tip, which moves during catch-up.
		s.Recovery = Recovery{}
		s.extendRecovery(round-min(round, assumedOutageBlocks), 0, assumedOutageBlocks)
	}
	if presentCount > 0 {
		s.PresentRound, s.MissedCount = lastPresentRound, 0
	}
}

// extendRecovery paces the member after an outage of roundCount rounds that has lasted from
// startRound to the tip, and in which releasedCount entries were saved. Overlapping recoveries merge.
func (s *State) extendRecovery(startRound uint64, releasedCount int, roundCount uint64) {
	if startRound >= s.Recovery.EndRound || startRound < s.Recovery.StartRound {
		s.Recovery.StartRound, s.ReleasedCount = startRound, releasedCount
	}
	s.OutageEndRound = s.Round
	s.Recovery.EndRound = max(s.Recovery.EndRound, s.Round+min(recoveryFactor*roundCount, maxRecoveryRounds))
}

// CountRelease reports that the block of round holds one of this member's entries.
func (p *Pacer) CountRelease(round uint64) {
	p.state.Stall.countRelease(round)
	if p.isPaced(round) {
		p.state.ReleasedCount++
	}
}

// CountEarlierRelease is CountRelease for an entry that an earlier process has sent. It
// does not raise the rate of a recovery, which may have begun too early for lack of state.
func (p *Pacer) CountEarlierRelease(round uint64) {
	p.state.Stall.countRelease(round)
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
	arrivalCount := float64(p.state.ReleasedCount + queuedCount)
	rate := max(
		rateFactor*arrivalCount/float64(round-p.state.Recovery.StartRound),
		float64(queuedCount)/float64(p.state.Recovery.EndRound-round),
	)
	if round > p.state.OutageEndRound+smallBacklogDelay {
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

// GetState returns the value from which a later Pacer can resume.
func (p *Pacer) GetState() State {
	return p.state
}

func (p *Pacer) isPaced(round uint64) bool {
	return p.state.Recovery.StartRound < round && round < p.state.Recovery.EndRound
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
