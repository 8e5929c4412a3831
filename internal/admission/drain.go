package admission

import (
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/ledger"
)

// A speed is the number of paused rounds whose entries one block releases.
// journal/admission.md has the measurements behind these values.
const (
	// MinPauseRounds is the number of consecutive void rounds that makes a pause.
	MinPauseRounds = 10
	// targetFill is the share of RoundCapacity that a drain aims at. A fuller batch
	// would lower the allowance, which the members with the longest queues need.
	targetFill = 0.9
	// minSpeed bounds the duration of a drain, whoever fills the blocks.
	minSpeed = 0.5
	// maxSpeedGrowth is the largest factor by which one block raises the speed.
	maxSpeedGrowth = 1.25
	// Empty blocks within resumptionRounds of a pause release nothing, because members
	// send no attempts until they have a recent block.
	resumptionRounds = 6
)

// Drain is the pace at which all members release the entries that queued during a
// pause of the ledger. Each releases the same share of its backlog per block, so that
// all queues empty together. Sent at once, the backlogs would lower the allowance to 1,
// and the longest queues would grow until the others are empty.
//
// A Drain depends only on headers, and no header depends on it. It is an immutable
// value, and the zero value has seen no header.
type Drain struct {
	// height, round and admittedRate (allowance times probability) describe the latest header.
	height, round uint64
	admittedRate  float64
	// entryCounts are those of the latest blocks, indexed by height.
	entryCounts [HistoryLength]uint32
	// resumeRound is the round of the first block after the latest pause.
	resumeRound uint64
	// The entries of heldRounds of the pauseRounds are not released yet.
	pauseRounds, heldRounds float64
	speed                   float64
}

// Append returns d extended by the certified header h, after which p is in force.
func (d Drain) Append(h *ledger.Header, p ledger.Parameters) Drain {
	targetCount := targetFill * float64(p.RoundCapacity)
	admittedRate := float64(h.Admission.Allowance) * float64(h.Admission.Probability)
	switch {
	case d.height == 0 || h.Height != d.height+1:
		d = Drain{}
	case h.Round > d.round+MinPauseRounds:
		d.resumeRound, d.pauseRounds = h.Round, d.heldRounds+float64(h.Round-d.round)
		d.heldRounds = 0
		if arrivalRate := float64(slices.Max(d.entryCounts[:])); arrivalRate > 0 {
			d.heldRounds = d.pauseRounds
			d.releaseRounds(targetCount/arrivalRate - 1)
		}
	case d.heldRounds > 0 && (h.EntryCount > 0 || h.Round > d.resumeRound+resumptionRounds):
		growth := min(targetCount/float64(max(h.EntryCount, 1)), maxSpeedGrowth)
		if admittedRate < d.admittedRate {
			// An overloaded table yields few entries too.
			growth = min(growth, admittedRate/d.admittedRate)
		}
		d.releaseRounds(d.speed * growth)
	}
	d.height, d.round, d.admittedRate = h.Height, h.Round, admittedRate
	d.entryCounts[h.Height%HistoryLength] = h.EntryCount
	return d
}

func (d *Drain) releaseRounds(speed float64) {
	d.speed = max(speed, minSpeed)
	d.heldRounds = max(d.heldRounds-d.speed, 0)
}

// ForgetReleased returns d for a member whose queue holds only what d has not released.
func (d Drain) ForgetReleased() Drain {
	d.pauseRounds = d.heldRounds
	return d
}

// GetSpeed returns the number of paused rounds whose entries the latest block has
// released, or 0 if nothing is held.
func (d Drain) GetSpeed() float64 {
	if d.heldRounds == 0 {
		return 0
	}
	return d.speed
}

// Backlog is one member's part of a Drain. The zero value is ready for use.
type Backlog struct {
	resumeRound uint64
	// entryCount is the length of the queue at the first call after the pause.
	entryCount int
	// initialRounds is the number of paused rounds that those entries stand for.
	initialRounds float64
	// roundingOffset is uniform in [0, 1), so a single entry leaves at a random point of the drain.
	roundingOffset float64
}

// GetLimit returns how many of a member's queuedCount entries d has released. The
// member must call it in every round in which it can send, also with an empty queue.
func (b *Backlog) GetLimit(d Drain, queuedCount int, generator *rand.Rand) int {
	if d.heldRounds == 0 {
		return queuedCount
	}
	if b.resumeRound != d.resumeRound {
		*b = Backlog{resumeRound: d.resumeRound, entryCount: queuedCount, roundingOffset: generator.Float64()}
		// A member that starts or catches up during the drain gets one block's share at once, not all so far.
		b.initialRounds = min(d.pauseRounds, d.heldRounds+d.speed)
	}
	heldCount := int(float64(b.entryCount)*d.heldRounds/b.initialRounds + b.roundingOffset)
	return max(queuedCount-heldCount, 0)
}
